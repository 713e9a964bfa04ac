package dev.furrow.replication.simulation;

import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.core.Times;
import dev.furrow.registry.PlacementStep;
import dev.furrow.replication.simulation.Cluster.Link;
import java.util.ArrayList;
import java.util.List;

/** Strikes one random fault at a time. Each ends by itself, but they overlap. */
final class Faults {
  private enum Kind {
    KILL,
    POWER_CUT,
    POWER_CUT_EVERYWHERE,
    MAJORITY_AWAY,
    PAUSE,
    ISOLATE,
    BREAK_ONE_WAY,
    FAILING_DISK,
    BACK_UP,
    OLD_DISK,
    EMPTY_DISK,
    DAMAGED_STORE,
    DAMAGED_RECORD,
    NEEDLESS_EPOCH,
    MOVE,
    CALL_OFF_MOVE,
    SPLIT,
    WRONG_CLOCKS
  }

  private final Cluster cluster;
  private final World world;
  private final List<Kind> kinds = new ArrayList<>(List.of(Kind.BACK_UP));

  /** Each run leaves some kinds out, so that the others get to pile up. */
  Faults(Cluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world;
    for (Kind kind : Kind.values()) {
      if (world.chance(60)) {
        kinds.add(kind);
      }
    }
  }

  void strike() {
    SimulatedNode node = world.oneOf(cluster.nodes);
    ShardPlacement placement = world.oneOf(cluster.leader.placements());
    long length = world.chance(50) ? world.between(1, 100) : world.between(100, 1_500);
    switch (world.oneOf(kinds)) {
      case KILL -> crash(node, 100, length);
      case POWER_CUT -> crash(node, world.oneOf(List.of(0, 50)), length);
      case POWER_CUT_EVERYWHERE ->
          cluster.nodes.forEach(each -> crash(each, 0, world.between(1, 400)));
      case MAJORITY_AWAY ->
          placement.members().stream()
              .skip(placement.majority() - 1)
              .forEach(member -> crash(cluster.node(member), 0, world.between(500, 1_500)));
      case PAUSE -> node.strike(process -> process.pausedUntil = world.now() + length);
      case ISOLATE -> isolate(node, length);
      case BREAK_ONE_WAY -> breakLink(anyEnd(), anyEnd(), length);
      case FAILING_DISK -> node.strike(process -> process.journal.failFor(length));
      case BACK_UP -> cluster.nodes.forEach(each -> each.backup = each.disk.copy());
      case OLD_DISK -> loseData(node, () -> swapDisk(node, node.backup.copy(), length));
      case EMPTY_DISK -> loseData(node, () -> swapDisk(node, new SimulatedDisk(), length));
      case DAMAGED_STORE -> loseData(node, () -> damageStore(node, placement.shard()));
      case DAMAGED_RECORD -> loseData(node, () -> damageRecord(node, length));
      case NEEDLESS_EPOCH -> cluster.leader.startEpoch(placement, placement.members());
      case MOVE -> setLearners(placement, List.of(node.name));
      case CALL_OFF_MOVE -> setLearners(placement, List.of());
      case SPLIT -> cluster.leader.wantASplit();
      case WRONG_CLOCKS -> {
        cluster.leader.clockError = world.between(-10, 10) * Times.MINUTE;
        node.strike(process -> process.clockJump += world.between(0, 600_000));
      }
    }
    cluster.tally("faults");
  }

  private void crash(SimulatedNode node, int unsyncedSurvivingPercent, long length) {
    node.crash(unsyncedSurvivingPercent);
    world.after(length, node::start);
  }

  private void isolate(SimulatedNode node, long length) {
    List<String> others = new ArrayList<>(cluster.nodes.stream().map(each -> each.name).toList());
    if (world.chance(70)) {
      others.add(Cluster.REGISTRY);
    }
    for (String other : others) {
      breakLink(node.name, other, length);
      breakLink(other, node.name, length);
    }
  }

  private String anyEnd() {
    return world.chance(30) ? Cluster.REGISTRY : world.oneOf(cluster.nodes).name;
  }

  private void breakLink(String from, String to, long length) {
    Link link = new Link(from, to);
    cluster.brokenLinks.add(link);
    world.after(length, () -> cluster.brokenLinks.remove(link));
  }

  private void loseData(SimulatedNode node, Runnable loss) {
    if (cluster.history.tryToLoseData()) {
      cluster.tally("disks hurt");
      cluster.history.onCopyLost(node.name);
      loss.run();
    }
  }

  private void swapDisk(SimulatedNode node, SimulatedDisk disk, long length) {
    crash(node, 0, length);
    node.disk = disk;
  }

  private static void damageStore(SimulatedNode node, int shard) {
    if (node.disk.stores.containsKey(shard) && !node.disk.damagedStores.contains(shard)) {
      node.disk.damagedStores.add(shard);
    }
  }

  /** The process finds out when it reads the record, or at the latest when it restarts. */
  private void damageRecord(SimulatedNode node, long length) {
    if (!node.disk.journal.isEmpty()) {
      node.disk.journal.remove(node.disk.journal.lastKey() - world.between(0, 10));
      world.after(length, () -> crash(node, 100, 1));
    }
  }

  private void setLearners(ShardPlacement placement, List<String> learners) {
    cluster.leader.place(
        new PlacementStep.SetLearners(placement.shard(), placement.epochNumber(), learners));
  }
}
