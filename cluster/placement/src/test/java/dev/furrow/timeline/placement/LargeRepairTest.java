package dev.furrow.timeline.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The placer with 10 TB on each of twelve nodes, where one copy takes many minutes to arrive. */
class LargeRepairTest {
  private static final int NODES = 12;
  private static final int SHARDS = 96;
  private static final int COPIES_A_NODE = 3 * SHARDS / NODES;
  private static final double COPY_GB = 10_000.0 / COPIES_A_NODE;

  /** What a node takes in, shared among its new copies. */
  private static final double GB_A_SECOND = 1;

  /** With longer steps, nodes would count as dead between their heartbeats. */
  private static final Duration STEP = Duration.ofSeconds(1);

  private record Copy(String node, int shard) {}

  private final PlacedCluster cluster = new PlacedCluster(NODES, 3, SHARDS);
  private final Map<Copy, Double> arrived = new HashMap<>();
  private double movedGb;
  private long mostCopies;

  @BeforeEach
  void fill() {
    cluster.write();
    cluster.isCopying = (node, shard) -> arrived.getOrDefault(new Copy(node, shard), 0.0) < COPY_GB;
  }

  @Test
  void aLostNodesZoneRebuildsEachOfItsCopiesOnce() {
    cluster.kill("n5");
    Duration took =
        runUntil(
            () -> cluster.placements().stream().noneMatch(shard -> shard.members().contains("n5")));
    assertThat(took).isLessThan(Duration.ofMinutes(70));
    runUntilRest();
    assertThat(movedGb).isBetween(10_000.0, 10_300.0);
    assertThat(mostCopies).isEqualTo(COPIES_A_NODE * 4 / 3);
  }

  @Test
  void doublingTheNodesMovesHalfOfTheCopies() {
    IntStream.range(NODES, 2 * NODES).forEach(i -> cluster.join("n" + i, "z" + i % 3));
    assertThat(runUntilRest()).isLessThan(Duration.ofMinutes(100));
    assertThat(movedGb).isBetween(60_000.0, 61_800.0);
    assertThat(mostCopies).isEqualTo(COPIES_A_NODE / 2);
  }

  private Duration runUntilRest() {
    return runUntil(() -> learners().isEmpty() && cluster.isAtRest());
  }

  private List<Copy> learners() {
    return cluster.placements().stream()
        .flatMap(shard -> shard.learners().stream().map(node -> new Copy(node, shard.shard())))
        .toList();
  }

  private Duration runUntil(BooleanSupplier isDone) {
    Duration took = Duration.ZERO;
    for (; !isDone.getAsBoolean(); took = took.plus(STEP)) {
      assertThat(took).isLessThan(Duration.ofHours(24));
      cluster.run(STEP, STEP);
      List<Copy> coming = learners();
      arrived.keySet().retainAll(coming);
      for (Copy copy : coming) {
        double share =
            GB_A_SECOND
                * STEP.toSeconds()
                / coming.stream().filter(one -> one.node.equals(copy.node)).count();
        arrived.merge(copy, share, Double::sum);
        movedGb += share;
        mostCopies = Math.max(mostCopies, cluster.hosted(copy.node));
      }
      assertThat(cluster.placements()).allMatch(cluster::takesWrites);
    }
    return took;
  }
}
