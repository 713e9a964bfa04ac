package dev.furrow.timeline.placement;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.timeline.recovery.Voter;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeatingTest {
  @ParameterizedTest
  @CsvSource({"n5, n6", "n6, n5"})
  void aLostMembersSeatGoesToAnotherSpareIfOneCannotTakeIt(String full, String sound) {
    var cluster = new PlacedCluster(7, 0, 14);
    List<Voter> voters = voters("n0", "n1", "n2", "n3", "n4");
    cluster.kill("n4");
    cluster.run(ofSeconds(2));
    Seating seating = new Seating(ofSeconds(1));

    seating.failedToEnlist(full);

    assertThat(seating.next(voters, cluster.catalog(), cluster.roster(), _ -> true))
        .contains(new Seating.Change(sound, voters.getLast()));
  }

  @Test
  void aVacancyDoesNotWaitForTheOnlySpareOfAZone() {
    var cluster = new PlacedCluster(6, 3, 12);
    List<Voter> voters = voters("n0", "n1", "n3", "n4");
    Seating seating = new Seating(PlacedCluster.REPLACE_AFTER);
    cluster.kill("n5");
    cluster.join("n6", "z0");
    cluster.run(ofSeconds(6));
    assertThat(seating.next(voters, cluster.catalog(), cluster.roster(), _ -> true))
        .contains(new Seating.Change("n2", null));

    seating.failedToEnlist("n2");

    assertThat(seating.next(voters, cluster.catalog(), cluster.roster(), _ -> true))
        .contains(new Seating.Change("n6", null));
  }

  @Test
  void aVacancyDoesNotWaitForAnEmptiedMemberThatCannotBeSeated() {
    var cluster = new PlacedCluster(5, 0, 10);
    Voter oldDisk = new Voter("n3", 1);
    List<Voter> voters =
        Stream.concat(voters("n0", "n1", "n2").stream(), Stream.of(oldDisk)).toList();
    Seating seating = new Seating(PlacedCluster.REPLACE_AFTER);
    assertThat(seating.next(voters, cluster.catalog(), cluster.roster(), not(oldDisk::equals)))
        .contains(new Seating.Change("n3", oldDisk));

    seating.failedToEnlist("n3");

    assertThat(seating.next(voters, cluster.catalog(), cluster.roster(), not(oldDisk::equals)))
        .contains(new Seating.Change("n4", null));
  }

  @Test
  void aSpareThatFailedIsNotCalledForHavingSettledAMomentSooner() {
    var cluster = new PlacedCluster(7, 0, 14);
    List<Voter> voters = voters("n0", "n1", "n2", "n3");
    Seating seating = new Seating(PlacedCluster.REPLACE_AFTER);
    List.of("n4", "n6").forEach(cluster::kill);
    seating.failedToEnlist("n5");
    cluster.elect(_ -> Duration.ZERO);
    cluster.run(ofSeconds(1));
    cluster.start("n6");

    cluster.run(ofMillis(4_500));
    assertThat(seating.next(voters, cluster.catalog(), cluster.roster(), _ -> true)).isEmpty();

    cluster.run(ofSeconds(1));
    assertThat(seating.next(voters, cluster.catalog(), cluster.roster(), _ -> true))
        .contains(new Seating.Change("n6", null));
  }

  private static List<Voter> voters(String... nodes) {
    return Stream.of(nodes).map(node -> new Voter(node, 0)).toList();
  }
}
