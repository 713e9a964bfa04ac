package dev.furrow.timeline.placement;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.registry.Command;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

class PlacerTest {
  private static long spread(PlacedCluster cluster, ToLongFunction<String> count) {
    LongSummaryStatistics counts = cluster.running().stream().mapToLong(count).summaryStatistics();
    return counts.getMax() - counts.getMin();
  }

  private static void assertOneCopyPerZone(PlacedCluster cluster) {
    for (ShardPlacement placement : cluster.placements()) {
      assertThat(placement.members())
          .extracting(node -> cluster.catalog().node(node).zone())
          .hasSize(3)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void theFirstPlacementIsEvenAndSpreadOverZones() {
    var cluster = new PlacedCluster(12, 3, 48);
    assertOneCopyPerZone(cluster);
    assertThat(spread(cluster, cluster::hosted)).isZero();
    assertThat(spread(cluster, cluster::led)).isZero();
    assertThat(cluster.isAtRest()).isTrue();
  }

  @Test
  void theFirstPlacementWaitsWhileNodesKeepComingUp() {
    var cluster = new PlacedCluster(12, 3, 48, ofSeconds(2));
    assertThat(spread(cluster, cluster::led)).isZero();
    assertThat(cluster.placements()).allMatch(placement -> placement.epochNumber() == 1);
  }

  @Test
  void aDeadNodesShardsAreSharedAmongManyNodes() {
    var cluster = new PlacedCluster(12, 3, 96);
    List<ShardPlacement> hosted = cluster.placements().stream().filter(p -> p.hosts("n0")).toList();
    assertThat(hosted.stream().flatMap(p -> p.members().stream()).distinct()).hasSizeGreaterThan(6);
  }

  @Test
  void aSilentPrimaryIsReplacedByTheCopyThatHoldsMostButNotForAShortPause() {
    var cluster = new PlacedCluster(3, 0, 12);
    cluster.write();
    cluster.holdsOnly.put("n1", 0L);
    cluster.kill("n0");
    cluster.run(ofMillis(1_400));
    assertThat(cluster.led("n0")).isEqualTo(4);

    cluster.run(ofMillis(300));
    assertThat(cluster.led("n0")).isZero();
    assertThat(cluster.led("n2")).isEqualTo(8);
  }

  @Test
  void aRestartedPrimaryGetsNewEpochsAtOnceAndItsShareLater() {
    var cluster = new PlacedCluster(3, 0, 12);
    cluster.write();
    cluster.start("n0");
    cluster.holdsOnly.put("n0", 0L);
    cluster.run(ofMillis(100));
    assertThat(cluster.everyPrimaryRuns()).isTrue();
    cluster.run(ofSeconds(20));
    assertThat(cluster.led("n0")).as("while it is behind").isZero();

    cluster.holdsOnly.clear();
    cluster.lags.put("n0", 60_000L);
    cluster.run(ofSeconds(30));
    assertThat(cluster.led("n0")).as("while it applies its log").isZero();
    assertThat(cluster.placements()).allMatch(placement -> placement.epochNumber() <= 2);

    cluster.lags.clear();
    cluster.run(ofSeconds(20));
    assertThat(spread(cluster, cluster::led)).isZero();
    assertThat(cluster.isAtRest()).isTrue();
  }

  @Test
  void aCopyThatHasNotAppliedItsLogLeadsOnlyIfNoOtherHas() {
    var cluster = new PlacedCluster(3, 0, 12);
    cluster.write();
    cluster.lags.putAll(Map.of("n0", 5_000L, "n1", 5_000L, "n2", 5_000L));
    assertThat(cluster.isAtRest()).isTrue();

    cluster.lags.putAll(Map.of("n0", 0L, "n1", 1_000L, "n2", 0L));
    cluster.kill("n0");
    cluster.run(ofSeconds(2));
    assertThat(cluster.led("n2")).isEqualTo(8);

    cluster.lags.put("n1", 2_000L);
    cluster.run(ofMillis(100));
    assertThat(cluster.led("n2")).isEqualTo(12);
  }

  @Test
  void aPrimaryThatIsCutOffFromItsCopiesOrLacksDataIsReplaced() {
    var cluster = new PlacedCluster(3, 0, 12);
    cluster.write();
    cluster.unhealthy.add("n0");
    cluster.run(ofMillis(100));
    assertThat(cluster.led("n0")).isZero();

    cluster.holdsOnly.put("n1", 0L);
    cluster.run(ofSeconds(3));
    assertThat(cluster.placements())
        .filteredOn(placement -> placement.currentEpoch().start() > 0)
        .isNotEmpty()
        .allMatch(placement -> placement.primary().equals("n2"));
  }

  @Test
  void aLostNodesCopiesAreRebuiltInItsZoneAfterTheGrace() {
    var cluster = new PlacedCluster(6, 3, 12);
    cluster.kill("n0");
    cluster.run(PlacedCluster.REPLACE_AFTER.minusSeconds(1));
    assertThat(cluster.placements()).allMatch(placement -> placement.learners().isEmpty());

    cluster.run(ofSeconds(20));
    assertThat(cluster.hosted("n0")).isZero();
    assertOneCopyPerZone(cluster);
  }

  @Test
  void aLearnerBecomesAMemberOnlyOnceItHasCaughtUp() {
    var cluster = new PlacedCluster(3, 0, 12);
    cluster.write();
    cluster.holdsOnly.put("new", 0L);
    cluster.join("new", "");
    cluster.run(ofSeconds(30));
    assertThat(cluster.hosted("new")).isEqualTo(2);
    assertThat(cluster.placements()).noneMatch(placement -> placement.members().contains("new"));

    cluster.holdsOnly.clear();
    cluster.run(ofSeconds(40));
    assertThat(cluster.hosted("new")).isEqualTo(9);
    assertThat(spread(cluster, cluster::led)).isLessThanOrEqualTo(1);
  }

  @Test
  void anyRunOfJoinsDrainsAndDeathsComesToRestEvenly() {
    for (int seed = 0; seed < 12; seed++) {
      Random random = new Random(seed);
      var cluster = new PlacedCluster(7, 0, 24);
      for (int event = 0; event < 6; event++) {
        String node = "n" + event;
        switch (random.nextInt(3)) {
          case 0 -> cluster.apply(new Command.DrainNode(node, true));
          case 1 -> cluster.start(node);
          default -> cluster.kill(event == 0 ? node : "nobody");
        }
        cluster.join("added" + event, "");
        cluster.write();
        cluster.run(ofMillis(random.nextInt(8_000)));
      }
      cluster.run(ofSeconds(90));
      for (NodeRecord node : cluster.catalog().nodes()) {
        if (node.draining() || !cluster.running().contains(node.name())) {
          cluster.apply(new Command.RemoveNode(node.name()));
          cluster.kill(node.name());
        }
      }
      assertThat(cluster.isAtRest()).as("seed %d", seed).isTrue();
      assertThat(cluster.everyPrimaryRuns()).isTrue();
      assertThat(cluster.placements()).allMatch(placement -> placement.members().size() == 3);
      assertThat(spread(cluster, cluster::hosted)).as("seed %d", seed).isLessThanOrEqualTo(1);
    }
  }
}
