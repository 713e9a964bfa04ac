package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.shards.Epoch;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.shards.UsualFields;
import dev.furrow.catalog.tables.LagRules;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Which moves of shards and partitions are safe. Which are wise is for their proposer to say. */
final class PlacementRules {
  private static final int MAX_PARTITIONS = 10_000;

  private PlacementRules() {}

  static Result place(Decision decision, CutLedger ledger, Command.Place command) {
    Catalog catalog = decision.catalog;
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
                  reform(decision, shard, reform, ledger.position(step.shard()));
              case PlacementStep.SetLearners learners -> setLearners(catalog, shard, learners);
              case PlacementStep.ReleaseRetiring release -> release(shard, release);
            });
      }
    }
    placed.values().stream()
        .filter(shard -> !shard.equals(catalog.placement(shard.shard())))
        .forEach(shard -> decision.change(new Change.PutPlacement(shard)));
    return decision.done();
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
      Decision decision, ShardPlacement shard, PlacementStep.Reform step, long cutPosition) {
    ShardPlacement next =
        startEpoch(
            decision.catalog,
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
    decision.audit(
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

  static Result report(Decision decision, Command.ReportPartitions command) {
    Table table = decision.catalog.table(command.tableId());
    if (table.kafka() == null) {
      throw FurrowException.refused(table.name() + " has no topic");
    }
    if (command.count() < 1 || command.count() > MAX_PARTITIONS) {
      throw FurrowException.badInput("a topic has 1 to " + MAX_PARTITIONS + " partitions");
    }
    Partitions before = decision.catalog.findPartitions(table.id());
    String id = command.topicId();
    boolean isOtherTopic = before != null && id != null && !id.equals(before.topicId());
    if (before == null || before.count() < command.count() || isOtherTopic) {
      if (before != null && before.count() != command.count() && decision.since(Level.V0_2_LATE)) {
        LagRules ended = table.rules(before, decision.time);
        boolean grew = decision.since(Level.V0_3) && before.count() < command.count();
        decision.change(
            new Change.PutTable(table.withFormer(grew ? ended.endedByGrowth() : ended)));
      }
      Partitions known = before == null ? Partitions.unowned(table.id(), command.count()) : before;
      Partitions next = known.withCount(command.count(), id);
      // The old partitions may still hold, or get, records of the new ones' ranges.
      if (known.count() < next.count() && decision.catalog.isRanged(table)) {
        next = distrust(decision, next, "its topic has gained partitions");
      }
      decision.change(
          new Change.PutPartitions(next.count() < known.count() ? next.keeping(_ -> true) : next));
    }
    return decision.done();
  }

  static Result report(Decision decision, Command.ReportUsualFields command) {
    Partitions before = decision.catalog.findPartitions(command.tableId());
    Table table = decision.catalog.table(command.tableId());
    if (before != null) {
      UsualFields usual =
          decision.since(Level.V0_3) ? before.usual().plus(command.usual()) : command.usual();
      decision.change(new Change.PutPartitions(before.withUsual(usual)));
    } else if (table.stream() instanceof StreamSettings stream && stream.kafka() == null) {
      UsualFields known = decision.catalog.usualFields(table.id());
      UsualFields usual = known.plusPosted(command.usual());
      if (!usual.equals(known)) {
        decision.change(new Change.PutTable(table.withStream(stream.withUsual(usual))));
      }
    }
    return decision.done();
  }

  static Result report(Decision decision, Command.ReportMisKeying command) {
    Partitions before = decision.catalog.findPartitions(command.tableId());
    if (before != null && before.misKeyedAt() == Times.NEVER) {
      decision.change(new Change.PutPartitions(distrust(decision, before, "")));
    }
    return decision.done();
  }

  private static Partitions distrust(Decision decision, Partitions topic, String detail) {
    decision.audit("distrust_keying", decision.catalog.table(topic.tableId()).name(), detail, null);
    return topic.withMisKeyedAt(decision.time);
  }

  static Result report(Decision decision, Command.ReportTrialPassed command) {
    return changeReaders(
        decision,
        command.tableId(),
        topic -> topic.withTrialPassedBy(command.node(), command.processId()));
  }

  static Result report(Decision decision, Command.ReportReaderLoad command) {
    return changeReaders(
        decision, command.tableId(), topic -> topic.withLoad(command.node(), command.load()));
  }

  static Result report(Decision decision, Command.ReportReach command) {
    return changeReaders(
        decision,
        command.tableId(),
        topic -> topic.withReach(command.node(), command.reaches(), decision.time));
  }

  static Result assign(Decision decision, Command.AssignPartitions command) {
    return changeReaders(
        decision,
        command.tableId(),
        topic ->
            topic
                .withReaders(command.owners(), command.trials(), command.proven())
                .keeping(node -> decision.catalog.findNode(node) != null));
  }

  private static Result changeReaders(
      Decision decision, int tableId, UnaryOperator<Partitions> change) {
    Partitions before = decision.catalog.findPartitions(tableId);
    if (before == null) {
      throw FurrowException.refused("no partitions are known for table " + tableId);
    }
    Partitions after = change.apply(before);
    if (!after.equals(before)) {
      decision.change(new Change.PutPartitions(after));
    }
    return decision.done();
  }

  private static boolean distinctNodes(Catalog catalog, List<String> names) {
    return names.stream().filter(name -> catalog.findNode(name) != null).distinct().count()
        == names.size();
  }

  private static List<String> without(List<String> nodes, List<String> excluded) {
    return nodes.stream().filter(node -> !excluded.contains(node)).toList();
  }
}
