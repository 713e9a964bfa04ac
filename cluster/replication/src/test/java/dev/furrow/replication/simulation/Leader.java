package dev.furrow.replication.simulation;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.shards.Epoch;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.shards.ShardReport;
import dev.furrow.catalog.shards.Splits;
import dev.furrow.core.ShardMap;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import dev.furrow.registry.Outcome;
import dev.furrow.registry.PlacementStep;
import dev.furrow.registry.Registry;
import dev.furrow.registry.Result;
import dev.furrow.registry.ShardProgress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Drives the real {@link Registry}. Its placement is as unwise as the registry allows: it makes
 * empty copies primary and swaps in learners that hold nothing, because safety must not depend on
 * good choices.
 */
final class Leader {
  private static final long START = Times.parse("2027-01-01T00:00:00Z");
  private static final long DEAD_AFTER_MILLIS = 400;

  final Registry registry = new Registry();
  long clockError;

  private final Cluster cluster;
  private final World world;
  private final Reports reports = new Reports();
  private final Map<String, Long> processIds = new HashMap<>();
  private final Map<String, Long> heardAt = new HashMap<>();

  Leader(Cluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world;
  }

  void found(int shards, int copies) {
    List<NodeRecord> founders =
        cluster.nodes.stream()
            .map(node -> new NodeRecord(node.name, "host", 1, "", false))
            .toList();
    commit(new Command.CreateCluster("simulated", shards, copies, founders, "0".repeat(64)));
    for (ShardPlacement placement : placements()) {
      List<String> members = new ArrayList<>();
      for (int copy = 0; copy < copies; copy++) {
        members.add(founders.get((placement.shard() + copy) % founders.size()).name());
      }
      startEpoch(placement, members);
    }
    world.every(25, this::tick);
    world.every(100, () -> placements().forEach(this::repair));
    world.every(100, this::split);
  }

  void wantASplit() {
    commit(new Command.SplitShards(cluster.shards + registry.catalog().splits().wanted() + 1))
        .result(Result.Done.class);
  }

  /** Closes a shard whether or not any child is ready. */
  private void split() {
    Splits splits = registry.catalog().splits();
    ShardMap map = registry.catalog().shardMap();
    if (splits.retired() < splits.done()) {
      commit(
          new Command.RetireParent(
              splits.retired(),
              map.childrenOf(splits.retired()).stream()
                  .map(this::placement)
                  .map(
                      child ->
                          cluster.bug == Bug.RETIRE_PARENTS_AT_ONCE
                              ? falseRelease(child)
                              : reports.release(child))
                  .toList()));
    }
    if (splits.mayBegin(map)) {
      commit(new Command.BeginSplit(splits.begun()));
    }
    if (splits.done() < registry.catalog().splits().begun() && world.chance(40)) {
      commit(new Command.CommitSplit(splits.done()));
      cluster.history.onSplit(splits.done(), map.childrenOf(splits.done()));
    }
  }

  ShardPlacement placement(int shard) {
    return registry.catalog().placement(shard);
  }

  List<ShardPlacement> placements() {
    return registry.catalog().placements();
  }

  void onReports(String node, long processId, List<ShardReport> latest) {
    reports.put(node, latest);
    processIds.put(node, processId);
    heardAt.put(node, world.now());
  }

  Outcome commit(Command command) {
    long clock = START + world.now() * Times.MILLISECOND + clockError;
    List<ShardPlacement> before = command instanceof Command.Place ? placements() : List.of();
    Outcome outcome = registry.apply(clock, Actor.CLUSTER, null, command);
    for (ShardPlacement old : before) {
      old.hosts().stream()
          .filter(node -> !placement(old.shard()).hosts(node))
          .forEach(cluster.history::onCopyLost);
    }
    outcome.cuts().forEach(cluster.history::onCut);
    for (SimulatedNode node : cluster.nodes) {
      if (node.isUp() && cluster.connects(Cluster.REGISTRY, node.name)) {
        node.process.enqueue(node.process.feed.next(node.name, registry, outcome.cuts()));
      } else if (node.isUp()) {
        node.process.feed.interrupt();
      }
    }
    return outcome;
  }

  private void tick() {
    commit(new Command.Tick(placements().stream().map(this::progress).toList()));
  }

  private ShardProgress progress(ShardPlacement placement) {
    ShardProgress honest = reports.progress(placement);
    long durable = honest.durablePosition();
    if (cluster.bug == Bug.OLD_EPOCHS_ARE_HEARD) {
      for (String member : placement.members()) {
        for (ShardReport report : reports.from(member)) {
          durable =
              Math.max(durable, report.shard() == honest.shard() ? report.durablePosition() : 0);
        }
      }
    }
    long times =
        cluster.bug == Bug.FORGET_CUTS_AT_ONCE ? Long.MAX_VALUE : honest.timesSyncedThrough();
    return new ShardProgress(honest.shard(), honest.epoch(), durable, times);
  }

  private void repair(ShardPlacement placement) {
    Epoch epoch = placement.currentEpoch();
    if (placement.members().stream().filter(this::isHeard).count() < placement.majority()) {
      reform(placement);
    } else if (!isAble(epoch.primary(), placement)
        || processIdOf(epoch.primary()) != epoch.processId()) {
      if (placement.members().stream().anyMatch(member -> isAble(member, placement))) {
        startEpoch(placement, placement.members());
      }
    } else if (!placement.learners().isEmpty() && world.chance(15)) {
      List<String> members = new ArrayList<>(placement.members());
      members.set(world.between(0, members.size() - 1), placement.learners().getFirst());
      startEpoch(placement, members);
    } else if (!placement.retiring().isEmpty()) {
      place(
          cluster.bug == Bug.RETIRE_AT_ONCE ? falseRelease(placement) : reports.release(placement));
    }
  }

  /** Asks for it whether or not the copies are ready, and late, so that the registry must judge. */
  private void reform(ShardPlacement placement) {
    List<String> heard =
        cluster.nodes.stream().map(node -> node.name).filter(this::isHeard).toList();
    if (heard.isEmpty()) {
      return;
    }
    if (!heard.stream().allMatch(placement::hosts)) {
      List<String> learners =
          Stream.concat(placement.learners().stream(), heard.stream()).distinct().toList();
      place(new PlacementStep.SetLearners(placement.shard(), placement.epochNumber(), learners));
      return;
    }
    Map<String, Long> held = new HashMap<>();
    for (String node : heard) {
      boolean trusted = cluster.bug == Bug.REFORM_ON_TRUST;
      held.put(node, trusted ? Long.MAX_VALUE : reports.of(node, placement).heldThrough());
    }
    if (cluster.bug == Bug.LEARNERS_ARE_NOT_HEARD) {
      placement.learners().forEach(held::remove);
    }
    List<String> members =
        placement.hosts().stream()
            .sorted(Comparator.comparingLong(node -> -held.getOrDefault(node, -1L)))
            .limit(placement.members().size())
            .toList();
    String primary = world.oneOf(members);
    var step =
        new PlacementStep.Reform(
            placement.shard(),
            placement.epochNumber(),
            primary,
            processIdOf(primary),
            members,
            held);
    world.after(
        world.latency(),
        () -> {
          int before = placement(step.shard()).epochNumber();
          place(step);
          if (placement(step.shard()).epochNumber() > before) {
            cluster.history.onReform(placement(step.shard()));
          }
        });
  }

  private static PlacementStep.ReleaseRetiring falseRelease(ShardPlacement placement) {
    return new PlacementStep.ReleaseRetiring(
        placement.shard(),
        placement.epochNumber(),
        placement.members().stream().collect(Collectors.toMap(node -> node, _ -> Long.MAX_VALUE)));
  }

  void startEpoch(ShardPlacement placement, List<String> members) {
    List<String> able = members.stream().filter(member -> isAble(member, placement)).toList();
    String primary = world.oneOf(able.isEmpty() || world.mishap(10) ? members : able);
    cluster.tally("epochs");
    place(
        new PlacementStep.NewEpoch(
            placement.shard(), placement.epochNumber(), primary, processIdOf(primary), members));
  }

  void place(PlacementStep step) {
    commit(new Command.Place(List.of(step)));
  }

  private long processIdOf(String node) {
    return processIds.getOrDefault(node, 0L);
  }

  private boolean isAble(String node, ShardPlacement placement) {
    return isHeard(node) && reports.of(node, placement).healthy();
  }

  private boolean isHeard(String node) {
    return world.now() - heardAt.getOrDefault(node, -DEAD_AFTER_MILLIS) < DEAD_AFTER_MILLIS;
  }
}
