package dev.furrow.replication.simulation;

import static dev.furrow.replication.simulation.Invariant.IDLE_SHARDS_COST_NOTHING;
import static dev.furrow.replication.simulation.Invariant.ONE_COPY_IS_ENOUGH_TO_GO_ON;
import static dev.furrow.replication.simulation.Invariant.PROGRESS_ONCE_FAULTS_STOP;

import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.replication.Receipt;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * One run: a storm of faults under writes, then calm in which everything has to recover, and last
 * the loss of most of a shard's copies for good.
 */
final class Simulation {
  private static final long STORM_MILLIS = 6_000;
  private static final long RECOVERY_MILLIS = 20_000;

  private final Cluster cluster;
  private final World world;
  private Invariant awaited = PROGRESS_ONCE_FAULTS_STOP;
  private long deadline = STORM_MILLIS + RECOVERY_MILLIS;

  Simulation(long seed, Bug bug) {
    cluster = new Cluster(seed, bug);
    world = cluster.world;
  }

  /** Returns how often notable things happened. Throws if an invariant is violated. */
  Map<String, Long> run() {
    cluster.nodes.forEach(SimulatedNode::start);
    cluster.leader.found(cluster.shards, cluster.copies);
    Workload workload = new Workload(cluster);
    Faults faults = new Faults(cluster);
    duringStorm(world.between(5, 40), workload::writeSomething);
    duringStorm(world.between(200, 900), workload::advanceLoad);
    duringStorm(world.between(60, 600), faults::strike);
    duringStorm(100, cluster.history::checkNothingIsLost);

    world.stormy = true;
    world.run(STORM_MILLIS);
    world.stormy = false;
    world.run(1_600); // The longest fault, and the latest message.
    await("splits to end", () -> !cluster.leader.registry.catalog().splits().underWay());

    requireWrites(workload);
    await("copies to be current and moves to end", this::isSettledNow);
    await("every writer to be answered", workload::everyWriterWasAnswered);
    cluster.history.checkNothingIsLost();
    requireIdleToBeFree();
    writeBesideASlowDisk(workload);
    loseAMajorityForGood(workload);
    return cluster.tallies;
  }

  /** The disk is slow enough to be last, and fast enough to be waited for. */
  private void writeBesideASlowDisk(Workload workload) {
    cluster.nodes.forEach(SimulatedNode::mendClock);
    world.oneOf(cluster.nodes).syncMillis = 18;
    // A member that was late in the storm is waited for again after one prompt answer.
    requireWrites(workload);
    cluster.history.everyCopyIsPrompt = true;
    for (int write = 0; write < 15; write++) {
      workload.writeSomething();
      world.run(world.between(1, 20));
    }
  }

  private void loseAMajorityForGood(Workload workload) {
    ShardPlacement placement = world.oneOf(cluster.leader.placements());
    int most = Math.min(cluster.copies - 1, cluster.nodes.size() - placement.majority());
    int least = cluster.copies - placement.majority() + 1;
    if (least > most) {
      return;
    }
    List<String> lost = placement.members().subList(0, world.between(least, most));
    lost.forEach(node -> cluster.node(node).crash(0));
    // Cuts that are under way were promised on every copy; the later ones can't be.
    world.run(20);
    cluster.history.everyCopyIsPrompt = false;
    cluster.tally("majorities lost");
    awaited = ONE_COPY_IS_ENOUGH_TO_GO_ON;
    deadline = world.now() + RECOVERY_MILLIS;
    requireWrites(workload);
  }

  private void requireWrites(Workload workload) {
    for (int shard : cluster.leader.registry.catalog().shardMap().ids()) {
      requireWrite(workload, shard);
    }
  }

  private void duringStorm(long everyMillis, Runnable action) {
    for (long at = everyMillis; at < STORM_MILLIS; at += everyMillis) {
      world.after(at, action);
    }
  }

  private void requireWrite(Workload workload, int shard) {
    await(
        "a write to shard " + shard,
        () -> {
          String primary = cluster.leader.placement(shard).primary();
          CompletableFuture<Receipt> answer = workload.write(cluster.node(primary), shard, 0);
          world.run(150);
          return answer.isDone() && !answer.isCompletedExceptionally();
        });
  }

  private boolean isSettledNow() {
    long time = cluster.leader.registry.time();
    world.run(50);
    return cluster.leader.registry.catalog().allPlacements().stream()
        .allMatch(placement -> isSettled(placement, time));
  }

  private boolean isSettled(ShardPlacement placement, long time) {
    int shard = placement.shard();
    for (SimulatedNode node : cluster.nodes) {
      SimulatedStore store = node.process.store(shard);
      boolean asItShouldBe =
          placement.hosts(node.name)
              ? store.readableAt() >= time && !store.hasLeftovers()
              : !node.disk.stores.containsKey(shard);
      if (!asItShouldBe) {
        return false;
      }
    }
    return placement.learners().isEmpty()
        && placement.retiring().isEmpty()
        && cluster.leader.registry.retainedCuts(shard).isEmpty();
  }

  private void requireIdleToBeFree() {
    world.run(200);
    long before = cluster.activity;
    world.run(600);
    IDLE_SHARDS_COST_NOTHING.require(
        isSettledNow() && cluster.activity == before, this::describeCopies);
  }

  private void await(String what, BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      awaited.require(
          world.now() < deadline, () -> "waited in vain for " + what + describeCopies());
      world.run(50);
    }
  }

  private String describeCopies() {
    StringBuilder text = new StringBuilder();
    cluster.leader.placements().forEach(placement -> text.append("\n").append(placement));
    for (SimulatedNode node : cluster.nodes.stream().filter(SimulatedNode::isUp).toList()) {
      text.append("\n%s %s".formatted(node.name, node.process.replicas.status()));
      text.append("\n%s %s".formatted(node.name, node.process.replicas.reports()));
    }
    return text.toString();
  }
}
