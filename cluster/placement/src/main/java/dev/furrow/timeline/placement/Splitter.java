package dev.furrow.timeline.placement;

import dev.furrow.catalog.AuditLog;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.shards.ShardReport;
import dev.furrow.catalog.shards.Splits;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import dev.furrow.registry.PlacementStep;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Proposes the next steps of the splits that are wanted. The registry checks that each is safe. */
public final class Splitter {
  /**
   * A child's first writer waits for as long as it lags, so it may add only this to its parent's.
   */
  private static final long READY_LAG_MILLIS = 200;

  /** Busy nodes may always lag somewhat, and more so while they apply a shard three times. */
  private static final long MOST_LAG_MILLIS = 2_000;

  /** A closed shard goes on answering the nodes that have yet to hear of its split. */
  private static final long LINGER = 2 * Times.SECOND;

  /** A backup needs one map from its start until the instant that it chooses. */
  private static final long BACKUP_START = 10 * Times.SECOND;

  private final Catalog catalog;
  private final Roster roster;

  public Splitter(Catalog catalog, Roster roster) {
    this.catalog = catalog;
    this.roster = roster;
  }

  /** The commands to put in the log, whose newest entry has this time. */
  public List<Command> propose(long time) {
    Splits splits = catalog.splits();
    List<Command> commands = new ArrayList<>();
    if (!splits.underWay() || isBackupStarting(time)) {
      return commands;
    }
    if (time - LINGER > splits.endOf(splits.retired())) {
      List<PlacementStep.ReleaseRetiring> words =
          catalog.shardMap().childrenOf(splits.retired()).stream().map(this::holders).toList();
      if (words.stream()
          .allMatch(
              word -> word.heldThrough().size() >= catalog.placement(word.shard()).majority())) {
        commands.add(new Command.RetireParent(splits.retired(), words));
      }
    }
    if (splits.done() < splits.begun() && isReady(catalog.placement(splits.done()))) {
      commands.add(new Command.CommitSplit(splits.done()));
    }
    // One at a time, since a node applies a begun shard's writes three times.
    if (splits.begun() == splits.done() && splits.mayBegin(catalog.shardMap())) {
      commands.add(new Command.BeginSplit(splits.begun()));
    }
    return commands;
  }

  private boolean isBackupStarting(long time) {
    return catalog.audit().reversed().stream()
        .takeWhile(entry -> entry.time() > time - BACKUP_START)
        .anyMatch(entry -> entry.action().equals(AuditLog.BACKUP));
  }

  /** Whether the children keep up wherever the parent does, and that is enough to take writes. */
  private boolean isReady(ShardPlacement parent) {
    List<String> able =
        parent.members().stream()
            .filter(node -> lag(node, parent.shard()) <= MOST_LAG_MILLIS)
            .toList();
    return able.size() >= parent.majority()
        && able.contains(parent.primary())
        && catalog.shardMap().childrenOf(parent.shard()).stream()
            .allMatch(child -> able.stream().allMatch(node -> keepsUp(node, child, parent)));
  }

  private boolean keepsUp(String node, int child, ShardPlacement parent) {
    return lag(node, child) <= lag(node, parent.shard()) + READY_LAG_MILLIS;
  }

  /** Endless for a copy that is not healthy. */
  private long lag(String node, int shard) {
    return roster.report(node, shard) instanceof ShardReport report && report.healthy()
        ? report.lagMillis()
        : Long.MAX_VALUE;
  }

  private PlacementStep.ReleaseRetiring holders(int child) {
    ShardPlacement placement = catalog.placement(child);
    Map<String, Long> held = new HashMap<>();
    for (String member : placement.members()) {
      if (roster.report(member, child) instanceof ShardReport report
          && report.healthy()
          && report.epoch() == placement.epochNumber()
          && report.heldThrough() >= placement.epochs().getLast().start()) {
        held.put(member, report.heldThrough());
      }
    }
    return new PlacementStep.ReleaseRetiring(child, placement.epochNumber(), held);
  }
}
