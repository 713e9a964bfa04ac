package dev.furrow.timeline.placement;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.timeline.gate.Voter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeatingTest {
  @ParameterizedTest
  @CsvSource({"n5, n6", "n6, n5"})
  void aLostMembersSeatGoesToAnotherSpareIfOneCannotTakeIt(String full, String sound) {
    var cluster = new PlacedCluster(7, 0, 14);
    List<Voter> voters = IntStream.range(0, 5).mapToObj(i -> new Voter("n" + i, 0)).toList();
    cluster.kill("n4");
    cluster.run(ofSeconds(2));
    Seating seating = new Seating(ofSeconds(1));

    seating.failedToEnlist(full);

    assertThat(seating.next(voters, cluster.catalog(), cluster.roster(), _ -> true))
        .contains(new Seating.Change(sound, voters.getLast()));
  }
}
