package dev.furrow.timeline.placement;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.registry.Command;
import dev.furrow.registry.PlacementStep;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node shares its shards with two others, however the cluster came to be. */
class GroupsTest {
  private final Set<String> copied = new HashSet<>();
  private long mostAtOnce;
  private long mostHosted;

  private PlacedCluster counting(PlacedCluster cluster) {
    cluster.afterEachChange =
        () -> {
          List<String> moves =
              cluster.placements().stream()
                  .flatMap(p -> p.learners().stream().map(node -> p.shard() + " to " + node))
                  .toList();
          copied.addAll(moves);
          mostAtOnce = Math.max(mostAtOnce, moves.size());
          cluster
              .running()
              .forEach(node -> mostHosted = Math.max(mostHosted, cluster.hosted(node)));
        };
    return cluster;
  }

  private static void assertInEvenGroups(PlacedCluster cluster, int nodes) {
    List<Set<String>> groups =
        cluster.placements().stream().map(p -> Set.copyOf(p.hosts())).distinct().toList();
    assertThat(groups).hasSize(nodes / 3);
    assertThat(groups.stream().flatMap(Set::stream))
        .doesNotHaveDuplicates()
        .allMatch(node -> cluster.hosted(node) == 3 * cluster.placements().size() / nodes);
  }

  private static String zone(int node, int zones) {
    return zones == 0 ? "" : "z" + node % zones;
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "3, 0", "0, 40", "3, 40"})
  void threeNewNodesBecomeAGroupAndLittleElseMoves(int zones, int secondsApart) {
    var cluster = counting(new PlacedCluster(9, zones, 48));
    assertInEvenGroups(cluster, 9);
    for (int node = 9; node < 12; node++) {
      cluster.join("n" + node, zone(node, zones));
      cluster.run(ofSeconds(secondsApart));
    }
    cluster.run(ofSeconds(60));

    assertInEvenGroups(cluster, 12);
    assertThat(copied.size()).isBetween(36, secondsApart == 0 ? 36 : 45);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aLostNodesCopiesAreRebuiltOnManyAndThenGoToItsSuccessor(int zones) {
    var cluster = counting(new PlacedCluster(24, zones, 48));
    cluster.kill("n4");
    cluster.run(PlacedCluster.REPLACE_AFTER.plusSeconds(20));
    assertThat(copied).hasSize(6);
    assertThat(mostHosted).isEqualTo(7);

    cluster.join("new", zone(4, zones));
    cluster.run(ofSeconds(30));
    assertInEvenGroups(cluster, 24);
    assertThat(copied).hasSize(12);
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 48, 96})
  void aRangedPartitionIsReadInItsGroupThroughADeathAndAReturn(int partitions) {
    var cluster = new PlacedCluster(12, 3, 48);
    cluster.defineRangedTopic(partitions);
    Supplier<Partitions> topic = () -> cluster.catalog().partitions().iterator().next();
    cluster.afterEachChange =
        () ->
            topic
                .get()
                .owners()
                .forEach(
                    (at, owner) ->
                        assertThat(cluster.catalog().placement(at * 48 / partitions).members())
                            .contains(owner));
    cluster.run(ofSeconds(2));
    assertThat(cluster.running()).allMatch(n -> topic.get().ownedBy(n).size() == partitions / 12);

    cluster.kill("n4");
    cluster.run(ofSeconds(3));
    cluster.start("n4");
    cluster.run(ofSeconds(30));
    assertThat(topic.get().ownedBy("n4")).isEmpty();

    long process = cluster.roster().processId("n4");
    cluster.apply(new Command.ReportTrialPassed(topic.get().tableId(), "n4", process));
    cluster.run(ofSeconds(2));
    assertThat(cluster.running()).allMatch(n -> topic.get().ownedBy(n).size() == partitions / 12);
    assertThat(topic.get().trials()).isEmpty();
  }

  @Test
  void aDrainedGroupsCopiesMoveOnce() {
    var cluster = counting(new PlacedCluster(12, 3, 48));
    for (String node : cluster.placements().getLast().members()) {
      cluster.apply(new Command.DrainNode(node, true));
    }
    cluster.run(ofSeconds(60));

    assertInEvenGroups(cluster, 9);
    assertThat(copied).hasSize(36);
  }

  @Test
  void scatteredCopiesDriftIntoGroupsAFewAtATime() {
    var cluster = new PlacedCluster(24, 3, 96);
    for (ShardPlacement p : cluster.placements()) {
      int shard = p.shard();
      List<String> members =
          IntStream.range(0, 3)
              .mapToObj(z -> "n" + (3 * ((shard + z * (shard / 8)) % 8) + z))
              .toList();
      String primary = members.get(shard % 3);
      long process = cluster.roster().processId(primary);
      cluster.apply(
          new Command.Place(
              List.of(
                  new PlacementStep.SetLearners(shard, p.epochNumber(), members),
                  new PlacementStep.NewEpoch(shard, p.epochNumber(), primary, process, members),
                  new PlacementStep.ReleaseRetiring(
                      shard,
                      p.epochNumber() + 1,
                      Map.of(members.get(0), 0L, members.get(1), 0L)))));
    }
    cluster.running().forEach(node -> cluster.apply(new Command.GroupNodes(Map.of(node, 0))));

    counting(cluster).run(ofMinutes(5));

    assertInEvenGroups(cluster, 24);
    assertThat(copied.size()).as("of 288").isLessThan(180);
    assertThat(mostAtOnce).isLessThanOrEqualTo(4);
    assertThat(mostHosted).isLessThanOrEqualTo(14);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3, 4})
  void anyComingsAndGoingsEndAtRestWithEachGroupKeepingItsShare(int zones) {
    for (int seed = 0; seed < 5; seed++) {
      Random random = new Random(seed);
      var cluster = new PlacedCluster(12, zones, 36);
      for (int event = 0; event < 8; event++) {
        switch (random.nextInt(5)) {
          case 0, 1 -> cluster.join("added" + event, zone(random.nextInt(12), zones));
          case 2 -> cluster.elect(_ -> ofSeconds(0));
          default -> cluster.apply(new Command.DrainNode("n" + random.nextInt(12), true));
        }
        cluster.run(ofMillis(random.nextInt(8_000)));
      }
      cluster.run(ofMinutes(2));

      assertThat(cluster.isAtRest()).as("seed %d", seed).isTrue();
      cluster.catalog().nodes().stream()
          .collect(groupingBy(NodeRecord::group, mapping(NodeRecord::name, toList())))
          .forEach(
              (number, group) ->
                  assertThat(cluster.placements())
                      .filteredOn(p -> p.hosts().containsAll(group))
                      .as("group %d, %s", number, group)
                      .hasSizeBetween(number == 0 ? 0 : 4, number == 0 ? 0 : 18));
    }
  }
}
