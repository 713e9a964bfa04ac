package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.ClusterRecord;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.shards.Epoch;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.shards.UsualFields;
import dev.furrow.catalog.tables.LagRules;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Which moves of shards and partitions are safe. Which are wise is for their proposer to say. */
final class PlacementRules {
  private static final int MAX_PARTITIONS = 10_000;
  private static final long ONE_FAILOVER = 5 * Times.SECOND;

  private PlacementRules() {}

  static Result place(Deliberation deliberation, CutLedger ledger, Command.Place command) {
    Catalog catalog = deliberation.catalog;
    Map<Integer, ShardPlacement> placed = new TreeMap<>();
    for (PlacementStep step : command.steps()) {
      ShardPlacement shard = placed.computeIfAbsent(step.shard(), catalog::placement);
      if (step.expectedEpoch() == shard.epochNumber()) {
        placed.put(
            step.shard(),
            switch (step) {
              case PlacementStep.NewEpoch epoch ->
                  startEpoch(catalog, shard, epoch, ledger.position(step.shard()));
              case PlacementStep.Reform reform ->
                  reform(deliberation, shard, reform, ledger.position(step.shard()));
              case PlacementStep.SetLearners learners -> setLearners(catalog, shard, learners);
              case PlacementStep.ReleaseRetiring release -> release(shard, release);
            });
      }
    }
    placed.values().stream()
        .filter(shard -> !shard.equals(catalog.placement(shard.shard())))
        .forEach(shard -> deliberation.change(new Change.PutPlacement(shard)));
    if (deliberation.since(Level.V0_5)
        && placed.values().stream().anyMatch(shard -> changesPrimary(catalog, shard))) {
      noteFailover(deliberation);
    }
    return deliberation.done();
  }

  private static boolean changesPrimary(Catalog catalog, ShardPlacement next) {
    return catalog.placement(next.shard()).currentEpoch() instanceof Epoch was
        && next.currentEpoch() instanceof Epoch is
        && is.processId() != was.processId();
  }

  /** As an outage of no length, which marks no value, but tells gates why a feed lagged. */
  private static void noteFailover(Deliberation deliberation) {
    ClusterRecord cluster = deliberation.soFar().cluster();
    long now = deliberation.time;
    if (cluster.outages().isEmpty() || now - cluster.outages().getLast().to() > ONE_FAILOVER) {
      deliberation.change(new Change.PutCluster(cluster.withOutage(new TimeRange(now, now))));
    }
  }

  static Result recordStalled(Deliberation deliberation, Command.RecordStalledShards command) {
    ClusterRecord cluster = deliberation.catalog.cluster();
    long now = deliberation.time;
    if (deliberation.since(Level.V0_6) && !command.shards().equals(cluster.stalledShards())) {
      // The leader sees it about as late as it sees a failover.
      deliberation.change(
          new Change.PutCluster(cluster.withStalled(command.shards(), now - ONE_FAILOVER, now)));
    }
    return deliberation.done();
  }

  private static ShardPlacement startEpoch(
      Catalog catalog, ShardPlacement shard, PlacementStep.NewEpoch step, long cutPosition) {
    List<String> members = step.members();
    boolean allHaveCopies = shard.epochs().isEmpty() || members.stream().allMatch(shard::hosts);
    if (!members.contains(step.primary()) || !distinctNodes(catalog, members) || !allHaveCopies) {
      return shard;
    }
    int number = Math.toIntExact(catalog.cluster().numberAfter(shard.epochNumber()));
    Epoch epoch = new Epoch(number, step.primary(), step.processId(), cutPosition);
    List<String> holders =
        Stream.concat(shard.retiring().stream(), shard.members().stream()).toList();
    return new ShardPlacement(
        shard.shard(),
        members,
        without(shard.learners(), members),
        without(holders, members),
        shard.with(epoch).epochs());
  }

  /** The lost members may have returned and earned another cut since the step was proposed. */
  private static ShardPlacement reform(
      Deliberation deliberation,
      ShardPlacement shard,
      PlacementStep.Reform step,
      long cutPosition) {
    ShardPlacement next =
        startEpoch(
            deliberation.catalog,
            shard,
            new PlacementStep.NewEpoch(
                step.shard(),
                step.expectedEpoch(),
                step.primary(),
                step.processId(),
                step.members()),
            cutPosition);
    List<String> holders = holders(next, step.heldThrough(), cutPosition);
    if (next.equals(shard)
        || !holders.contains(step.primary())
        || holders.size() < next.majority()) {
      return shard;
    }
    deliberation.audit(
        "reform_shard",
        "shard " + shard.shard(),
        "%s to %s, at position %d".formatted(shard.members(), next.members(), cutPosition),
        null);
    return next;
  }

  private static List<String> holders(ShardPlacement shard, Map<String, Long> held, long position) {
    return shard.members().stream()
        .filter(member -> held.getOrDefault(member, -1L) >= position)
        .toList();
  }

  private static ShardPlacement setLearners(
      Catalog catalog, ShardPlacement shard, PlacementStep.SetLearners step) {
    if (!distinctNodes(catalog, step.learners())) {
      return shard;
    }
    List<String> learners = without(without(step.learners(), shard.members()), shard.retiring());
    return new ShardPlacement(
        shard.shard(), shard.members(), learners, shard.retiring(), shard.epochs());
  }

  /** What was accepted before the epoch may be on only a minority of its members until then. */
  private static ShardPlacement release(ShardPlacement shard, PlacementStep.ReleaseRetiring step) {
    return holdsItsStart(shard, step)
        ? new ShardPlacement(
            shard.shard(), shard.members(), shard.learners(), List.of(), shard.epochs())
        : shard;
  }

  /**
   * Whether a majority of the members have said, in the current epoch, that they hold its start.
   */
  static boolean holdsItsStart(ShardPlacement shard, PlacementStep.ReleaseRetiring word) {
    return shard.currentEpoch() instanceof Epoch epoch
        && epoch.epoch() == word.expectedEpoch()
        && holders(shard, word.heldThrough(), epoch.start()).size() >= shard.majority();
  }

  static Result report(Deliberation deliberation, Command.ReportPartitions command) {
    Table table = deliberation.catalog.table(command.tableId());
    if (table.kafka() == null) {
      throw FurrowException.refused(table.name() + " has no topic");
    }
    if (command.count() < 1 || command.count() > MAX_PARTITIONS) {
      throw FurrowException.badInput("a topic has 1 to " + MAX_PARTITIONS + " partitions");
    }
    Partitions before = deliberation.catalog.findPartitions(table.id());
    String id = command.topicId();
    boolean isOtherTopic = before != null && id != null && !id.equals(before.topicId());
    if (before == null || before.count() < command.count() || isOtherTopic) {
      if (before != null
          && before.count() != command.count()
          && deliberation.since(Level.V0_2_LATE)) {
        LagRules ended = table.rules(before, deliberation.time);
        boolean grew = deliberation.since(Level.V0_3) && before.count() < command.count();
        deliberation.change(
            new Change.PutTable(table.withFormer(grew ? ended.endedByGrowth() : ended)));
      }
      Partitions known =
          before == null
              ? Partitions.unowned(
                  table.id(), command.count(), deliberation.catalog.cluster().level())
              : before;
      Partitions next = known.withCount(command.count(), id);
      // The old partitions may still hold, or get, records of the new ones' ranges.
      if (known.count() < next.count() && deliberation.catalog.isRanged(table)) {
        next = distrust(deliberation, next, "its topic has gained partitions");
      }
      deliberation.change(
          new Change.PutPartitions(next.count() < known.count() ? next.keeping(_ -> true) : next));
    }
    return deliberation.done();
  }

  static Result report(Deliberation deliberation, Command.ReportUsualFields command) {
    Partitions before = deliberation.catalog.findPartitions(command.tableId());
    Table table = deliberation.catalog.table(command.tableId());
    if (before != null) {
      UsualFields usual =
          deliberation.since(Level.V0_3) ? before.usual().plus(command.usual()) : command.usual();
      deliberation.change(new Change.PutPartitions(before.withUsual(usual)));
    } else if (table.stream() instanceof StreamSettings stream && stream.kafka() == null) {
      UsualFields known = deliberation.catalog.usualFields(table.id());
      UsualFields usual = known.plusPosted(command.usual());
      if (!usual.equals(known)) {
        deliberation.change(new Change.PutTable(table.withStream(stream.withUsual(usual))));
      }
    }
    return deliberation.done();
  }

  static Result report(Deliberation deliberation, Command.ReportMisKeying command) {
    Partitions before = deliberation.catalog.findPartitions(command.tableId());
    if (before != null && before.misKeyedAt() == Times.NEVER) {
      deliberation.change(new Change.PutPartitions(distrust(deliberation, before, "")));
    }
    return deliberation.done();
  }

  private static Partitions distrust(Deliberation deliberation, Partitions topic, String detail) {
    deliberation.audit(
        "distrust_keying", deliberation.catalog.table(topic.tableId()).name(), detail, null);
    return topic.withMisKeyedAt(deliberation.time);
  }

  static Result report(Deliberation deliberation, Command.ReportTrialPassed command) {
    return changeReaders(
        deliberation,
        command.tableId(),
        topic -> topic.withTrialPassedBy(command.node(), command.processId()));
  }

  static Result report(Deliberation deliberation, Command.ReportReaderLoad command) {
    return changeReaders(
        deliberation,
        command.tableId(),
        topic ->
            topic.withLoad(command.node(), command.load(), deliberation.catalog.cluster().level()));
  }

  static Result report(Deliberation deliberation, Command.ReportReach command) {
    return changeReaders(
        deliberation,
        command.tableId(),
        topic -> topic.withReach(command.node(), command.reaches(), deliberation.time));
  }

  static Result assign(Deliberation deliberation, Command.AssignPartitions command) {
    if (deliberation.since(Level.V0_5)
        && deliberation.catalog.findPartitions(command.tableId()) instanceof Partitions before
        && losesAReader(before, command.proven())) {
      noteFailover(deliberation);
    }
    return changeReaders(
        deliberation,
        command.tableId(),
        topic ->
            topic
                .withReaders(command.owners(), command.trials(), command.proven())
                .keeping(node -> deliberation.catalog.findNode(node) != null));
  }

  /** One that can't reach the brokers does not count, since the feed itself may have died. */
  private static boolean losesAReader(Partitions before, Map<String, Long> processes) {
    return before.owners().values().stream()
        .filter(owner -> !before.cutOffAt().containsKey(owner))
        .anyMatch(
            owner ->
                before.proven().get(owner) instanceof Long was
                    && !was.equals(processes.get(owner)));
  }

  private static Result changeReaders(
      Deliberation deliberation, int tableId, UnaryOperator<Partitions> change) {
    Partitions before = deliberation.catalog.findPartitions(tableId);
    if (before == null) {
      throw FurrowException.refused("no partitions are known for table " + tableId);
    }
    Partitions after = change.apply(before);
    if (!after.equals(before)) {
      deliberation.change(new Change.PutPartitions(after));
    }
    return deliberation.done();
  }

  private static boolean distinctNodes(Catalog catalog, List<String> names) {
    return names.stream().filter(name -> catalog.findNode(name) != null).distinct().count()
        == names.size();
  }

  private static List<String> without(List<String> nodes, List<String> excluded) {
    return nodes.stream().filter(node -> !excluded.contains(node)).toList();
  }
}
