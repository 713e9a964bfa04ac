package dev.furrow.timeline.placement;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.registry.Command;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void aDoublingMovesNothingUntilNewNodesTakeHalf() {
    var cluster = new PlacedCluster(6, 3, 48);
    cluster.run(ofSeconds(20));
    cluster.apply(new Command.SplitShards(96));
    cluster.run(ofSeconds(30));
    assertThat(cluster.catalog().splits().underWay()).isFalse();
    assertThat(cluster.placements()).hasSize(96).allMatch(child -> child.epochNumber() == 2);

    IntStream.range(6, 12).forEach(node -> cluster.join("n" + node, "z" + node % 3));
    cluster.run(Duration.ofMinutes(2));
    assertThat(spread(cluster, cluster::hosted)).isZero();
    assertOneCopyPerZone(cluster);
  }

  @Test
  void aSplitGoesOnWhileAllCopiesLagAlikeButWaitsForAChildThatLagsMore() {
    var cluster = new PlacedCluster(3, 0, 2);
    cluster.lags.putAll(Map.of("n0", 400L, "n1", 400L, "n2", 400L));
    cluster.isLate = (node, shard) -> node.equals("n2") && shard == 5;
    cluster.apply(new Command.SplitShards(4));
    cluster.run(ofSeconds(10));
    assertThat(cluster.placements()).hasSize(3);

    cluster.isLate = (_, _) -> false;
    cluster.run(ofSeconds(1));
    assertThat(cluster.placements()).hasSize(4);
  }

  @Test
  void theFirstPlacementWaitsWhileNodesKeepComingUp() {
    var cluster = new PlacedCluster(12, 3, 48, 3, ofSeconds(2));
    assertThat(spread(cluster, cluster::led)).isZero();
    assertThat(cluster.placements()).allMatch(placement -> placement.epochNumber() == 1);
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
  void aSlowNodesPrimariesAreSharedOutAtOnceAndComeBackOneByOne() {
    var cluster = new PlacedCluster(3, 0, 12);
    for (int write = 0; write < 30; write++) {
      cluster.write();
      cluster.run(ofMillis(100));
    }
    cluster.holdsOnly.put("n0", 29L); // Its heartbeat is only the older.
    cluster.starved.add("n1");
    cluster.run(ofMillis(500));
    assertThat(List.of("n0", "n1", "n2")).map(cluster::led).containsExactly(6L, 0L, 6L);
    cluster.holdsOnly.clear();

    cluster.run(ofSeconds(60));
    cluster.starved.clear();
    cluster.run(ofSeconds(15));
    assertThat(cluster.led("n1")).isZero();
    for (int second = 0; second < 15; second++) {
      long before = cluster.led("n1");
      cluster.run(ofSeconds(1));
      assertThat(cluster.led("n1")).isBetween(before, before + 1);
    }
    assertThat(spread(cluster, cluster::led)).isZero();
  }

  @Test
  void aNewLeaderDoesNotWaitToHearFromTheSlowOneBeforeIt() {
    var cluster = new PlacedCluster(3, 0, 12);
    cluster.elect(_ -> Duration.ZERO);
    cluster.roster().presumeSlow("n1", Symptom.SYNCS);
    cluster.pause("n1", ofMillis(200));
    assertThat(cluster.led("n1")).isZero();
  }

  @Test
  void oneThatOnlyLacksCpuHasHalfASecondToBeHeard() {
    for (int silence : List.of(200, 700)) {
      var cluster = new PlacedCluster(3, 0, 12);
      cluster.elect(_ -> Duration.ZERO);
      cluster.roster().presumeSlow("n1", Symptom.CPU);
      cluster.pause("n1", ofMillis(silence));
      assertThat(cluster.led("n1")).isEqualTo(silence < 500 ? 4 : 0);
    }
  }

  @Test
  void aSlowNodeKeepsItsPrimariesUntilItsReadersOrCopiesLagOrThatHasLasted() {
    List<Consumer<PlacedCluster>> reasons =
        List.of(
            cluster -> cluster.pinched.put("n1", ofMillis(1_100)),
            cluster -> cluster.lags.put("n1", 1_100L),
            cluster -> cluster.run(ofSeconds(21)));
    for (Consumer<PlacedCluster> reason : reasons) {
      var cluster = new PlacedCluster(3, 0, 12);
      cluster.write();
      cluster.pinched.put("n1", ofMillis(600));
      cluster.run(ofSeconds(10));
      assertThat(cluster.roster().isSlow("n1")).isTrue();
      assertThat(cluster.led("n1")).isEqualTo(4);

      reason.accept(cluster);
      cluster.run(ofMillis(200));
      assertThat(cluster.led("n1")).isZero();
    }
  }

  @Test
  void nothingMovesWhileManyNodesAreSlowOrHaveJustFallenSilent() {
    var cluster = new PlacedCluster(12, 3, 48);
    cluster.run(ofSeconds(30));
    List<ShardPlacement> before = cluster.placements();
    List<String> many = List.of("n1", "n3", "n4", "n5", "n7", "n10");
    cluster.starved.addAll(many);
    cluster.run(ofSeconds(20));
    cluster.starved.clear();
    cluster.run(ofSeconds(1));
    many.forEach(cluster::kill);
    cluster.run(ofSeconds(9));
    assertThat(cluster.placements()).isEqualTo(before);

    cluster.run(ofSeconds(3));
    assertThat(cluster.placements()).isNotEqualTo(before);
  }

  @Test
  void aNodeThatFailsOnlyWhileItLeadsIsTriedEverMoreRarely() {
    var cluster = new PlacedCluster(3, 0, 12);
    cluster.write();
    int tries = 0;
    for (int second = 0; second < 600; second++) {
      cluster.run(ofSeconds(1));
      if (cluster.led("n1") > 0) {
        tries++;
        cluster.unhealthy.add("n1");
        cluster.run(ofSeconds(8));
        cluster.unhealthy.clear();
      }
    }
    assertThat(tries).isLessThan(8);

    cluster.run(ofSeconds(1_000));
    assertThat(spread(cluster, cluster::led)).isZero();
  }

  @Test
  void aNodeWithASlowLinkGetsNoPrimaryBackUntilItIsMendedOrRestarted() {
    var cluster = new PlacedCluster(3, 0, 12);
    cluster.write();
    for (Runnable cure : List.<Runnable>of(cluster.slow::clear, () -> cluster.start("n1"))) {
      cluster.slow.add("n1");
      cluster.pause("n1", ofSeconds(2));
      cluster.run(ofSeconds(100));
      assertThat(cluster.led("n1")).isZero();
      assertThat(cluster.roster().isSlow("n1")).isTrue();

      cure.run();
      cluster.run(ofSeconds(60));
      assertThat(spread(cluster, cluster::led)).isZero();
    }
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
  void primariesStayWhileAllNodesLagByTurns() {
    var cluster = new PlacedCluster(3, 0, 12);
    cluster.write();
    List<ShardPlacement> before = cluster.placements();
    for (int turn = 0; turn < 30; turn++) {
      int shift = turn;
      cluster.isLate = (node, shard) -> (node.charAt(1) + shard / 3 + shift) % 3 == 0;
      cluster.run(ofSeconds(2));
    }
    assertThat(cluster.placements()).isEqualTo(before);
  }

  @Test
  void onBusyNodesAPrimaryGivesWayOnceItsCopyHasLongBeenTheLateOne() {
    var cluster = new PlacedCluster(3, 0, 12);
    cluster.write();
    String primary = cluster.catalog().placement(0).primary();
    cluster.isLate = (node, shard) -> shard == 1 || (shard == 0 && node.equals(primary));
    cluster.run(ofSeconds(9));
    assertThat(cluster.catalog().placement(0).primary()).isEqualTo(primary);
    cluster.run(ofSeconds(2));
    assertThat(cluster.catalog().placement(0).primary()).isNotEqualTo(primary);
  }

  @Test
  void primariesDoNotGoRoundAsAHerdWhereLeadingMakesANodeLate() {
    var cluster = new PlacedCluster(3, 0, 12);
    cluster.write();
    cluster.afterEachChange =
        () -> assertThat(List.of("n0", "n1", "n2")).allMatch(node -> cluster.led(node) <= 6);
    cluster.isLate = (node, shard) -> node.equals("n0") || (node.equals("n1") && shard == 0);
    cluster.run(ofSeconds(2));
    cluster.isLate = (node, _) -> cluster.led(node) > 6;
    cluster.run(ofSeconds(60));

    assertThat(spread(cluster, cluster::led)).isZero();
    assertThat(cluster.isAtRest()).isTrue();
    assertThat(cluster.placements().stream().mapToInt(shard -> shard.epochNumber() - 1).sum())
        .as("hand-overs")
        .isLessThanOrEqualTo(4);
  }

  @Test
  void aNodeThatAloneKeepsUpTakesMoreThanItsShareOneShardAtATime() {
    var cluster = new PlacedCluster(3, 0, 12);
    cluster.write();
    cluster.isLate = (node, _) -> !node.equals("n2");
    cluster.run(ofSeconds(9));
    assertThat(cluster.led("n2")).isEqualTo(6);
    cluster.run(ofSeconds(3));
    assertThat(cluster.led("n2")).isBetween(7L, 9L);
    cluster.run(ofSeconds(6));
    assertThat(cluster.led("n2")).isEqualTo(12);
  }

  @Test
  void afterARestartOfAllNodesEachShardGetsOnePrimaryAndEachNodeItsShare() {
    var cluster = new PlacedCluster(3, 0, 12);
    cluster.write();
    cluster.isOpening = (_, _) -> true;
    cluster.kill("n1");
    cluster.kill("n2");
    cluster.start("n0");
    cluster.elect(_ -> Duration.ZERO);
    cluster.run(ofMillis(500));
    cluster.start("n1");
    cluster.start("n2");
    for (int second = 0; second <= 12; second++) {
      int opened = second;
      cluster.isOpening = (node, shard) -> (node.charAt(1) * 4 + shard) % 12 >= opened;
      cluster.run(ofSeconds(1));
    }
    assertThat(spread(cluster, cluster::led)).isZero();
    assertThat(cluster.placements()).allMatch(placement -> placement.epochNumber() == 2);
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

  @ParameterizedTest
  @CsvSource({"5, 3, 2", "3, 2, 1", "9, 5, 3", "9, 5, 4"})
  void aShardThatLosesItsMajorityIsReformedBeforeTheGraceIsOver(int nodes, int copies, int lost) {
    var cluster = new PlacedCluster(nodes, 0, 40, copies, Duration.ZERO);
    cluster.write();
    List<String> dead = cluster.placements().getFirst().members().subList(0, lost);
    dead.forEach(cluster::kill);
    cluster.run(ofSeconds(9));
    assertThat(cluster.placements()).allMatch(placement -> placement.learners().isEmpty());

    cluster.run(ofSeconds(6));
    assertThat(cluster.placements()).allMatch(cluster::takesWrites);

    cluster.run(Duration.ofMinutes(2));
    dead.forEach(node -> cluster.apply(new Command.RemoveNode(node)));
    assertThat(cluster.placements()).allMatch(placement -> placement.members().size() == copies);
  }

  @Test
  void aCopyThatLacksTheLastCutReformsNothingAndHoldsUpNoOtherShard() {
    var cluster = new PlacedCluster(5, 0, 40);
    cluster.write();
    List<String> members = cluster.placements().getFirst().members();
    List<String> dead = members.subList(0, 2);
    cluster.holdsOnly.put(members.getLast(), 0L);
    dead.forEach(cluster::kill);
    IntStream.range(0, 2).forEach(i -> cluster.join("new" + i, ""));
    cluster.run(Duration.ofMinutes(2));
    assertThat(cluster.placements().getFirst().hosts()).isEqualTo(members);
    assertThat(cluster.placements())
        .filteredOn(placement -> !placement.hosts(members.getLast()))
        .isNotEmpty()
        .allMatch(placement -> cluster.running().containsAll(placement.hosts()));

    cluster.start(dead.getFirst());
    cluster.holdsOnly.clear();
    cluster.run(Duration.ofMinutes(2));
    assertThat(cluster.hosted(dead.getLast())).isZero();
  }

  @Test
  void theDeadMayReturnOrMoreMayDieAtAnyStepOfAReformation() {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      var cluster = new PlacedCluster(6, 0, 12);
      cluster.write();
      // The moves to this node are under way when the others die.
      cluster.join("new", "");
      cluster.run(ofMillis(random.nextInt(9_000)));
      List.of("n0", "n1").forEach(cluster::kill);
      cluster.run(ofMillis(9_000 + random.nextInt(6_000)));
      cluster.start("n0");
      cluster.run(ofMillis(random.nextInt(3_000)));
      cluster.kill(List.of("n0", "n2", "new").get(random.nextInt(3)));

      cluster.run(ofSeconds(150));
      assertThat(cluster.placements())
          .as("seed %d", seed)
          .allMatch(p -> p.hosts().size() == 3 && cluster.running().containsAll(p.hosts()));
    }
  }

  @Test
  void aMajorityWhoseDisksFailCanBeDrained() {
    var cluster = new PlacedCluster(5, 0, 20);
    cluster.write();
    for (String node : List.of("n0", "n1")) {
      cluster.unhealthy.add(node);
      cluster.apply(new Command.DrainNode(node, true));
    }
    cluster.run(ofSeconds(90));
    assertThat(cluster.hosted("n0") + cluster.hosted("n1")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"5, 0, 3", "6, 3, 3", "5, 0, 2", "5, 0, 5", "7, 0, 5"})
  void shardsWhoseMembersHaveLostEachOtherTurnToTheLeaderAndStay(int nodes, int zones, int copies) {
    var cluster = new PlacedCluster(nodes, zones, 2 * nodes, copies, Duration.ZERO);
    cluster.write();
    cluster.onlyTheLeaderIsReached = true;
    cluster.run(ofSeconds(60));
    for (int second = 0; second < 600; second++) {
      assertThat(cluster.placements()).allMatch(cluster::takesWrites);
      cluster.write();
      cluster.run(ofSeconds(1));
    }
    assertThat(cluster.isAtRest()).isTrue();
    if (zones > 0) {
      assertOneCopyPerZone(cluster);
    }

    cluster.onlyTheLeaderIsReached = false;
    cluster.run(Duration.ofHours(1));
    assertThat(spread(cluster, cluster::hosted)).isLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"5, 0, 3", "6, 3, 3", "7, 0, 5"})
  void theyDoNotWaitForADeadMemberToBeReplaced(int nodes, int zones, int copies) {
    var cluster = new PlacedCluster(nodes, zones, nodes, copies, Duration.ZERO);
    cluster.write();
    cluster.kill(
        cluster.placements().stream()
            .filter(placement -> !placement.hosts(PlacedCluster.LEADER))
            .findFirst()
            .orElseThrow()
            .primary());
    cluster.onlyTheLeaderIsReached = true;
    cluster.run(PlacedCluster.REPLACE_AFTER.minusSeconds(1));
    assertThat(cluster.placements()).allMatch(cluster::takesWrites);
  }

  @Test
  void noCopyMovesToTheLeaderWhileSomeWritesGetThroughOrForBrieflyFailingDisks() {
    var cluster = new PlacedCluster(5, 0, 10);
    long hosted = cluster.hosted(PlacedCluster.LEADER);
    cluster.onlyTheLeaderIsReached = true;
    for (int round = 0; round < 20; round++) {
      cluster.run(ofSeconds(9));
      cluster.write();
    }
    assertThat(cluster.hosted(PlacedCluster.LEADER)).isEqualTo(hosted);

    cluster.onlyTheLeaderIsReached = false;
    cluster.unhealthy.addAll(List.of("n1", "n2", "n3"));
    List<ShardPlacement> working =
        cluster.placements().stream().filter(cluster::takesWrites).toList();
    cluster.run(ofSeconds(29));
    assertThat(cluster.hosted(PlacedCluster.LEADER)).isEqualTo(hosted);

    cluster.run(ofSeconds(31));
    assertThat(cluster.placements()).allMatch(cluster::takesWrites);
    assertThat(working)
        .isNotEmpty()
        .allMatch(old -> cluster.catalog().placement(old.shard()).hosts().equals(old.hosts()));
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
