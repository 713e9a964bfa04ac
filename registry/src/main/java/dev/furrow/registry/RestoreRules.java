package dev.furrow.registry;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.Changes;
import dev.furrow.catalog.ClusterRecord;
import dev.furrow.catalog.access.Token;
import dev.furrow.catalog.shards.Epoch;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.core.FurrowException;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A cluster's start from a backup, or from the one disk that outlived the others. */
final class RestoreRules {
  /** Keeps a gap's end within the years that can be written, whatever {@code max_future} is. */
  private static final long FURTHEST_AHEAD = 1_000 * 365 * Times.DAY;

  private RestoreRules() {}

  static Result addPart(Decision decision, Command.RestorePart part) {
    if (!decision.catalog.created() && decision.catalog.asChanges().size() == part.after()) {
      Changes.decode(part.changes()).forEach(decision::change);
    }
    return decision.done();
  }

  static Result finish(Decision decision, CutLedger ledger, Command.RestoreCluster command) {
    if (decision.catalog.created()) {
      return decision.done();
    }
    String backupTime = Times.format(command.time());
    if (decision.time <= command.time()) {
      throw FurrowException.refused("the nodes' clocks are before the backup, " + backupTime);
    }
    Command.CreateCluster create = command.create();
    if (create.shards() != command.positions().size()) {
      throw FurrowException.badInput("a restored cluster has as many shards as its backup");
    }
    List<TimeRange> lost = new ArrayList<>(command.origin().lost());
    lost.add(new TimeRange(command.time() + 1, decision.time));
    ClusterRecord cluster =
        new ClusterRecord(
            create.id(),
            create.shards(),
            create.copies(),
            command.origin().createdAt(),
            lost,
            command.origin().clock(),
            Math.min(
                command.origin().upgradedAt(),
                decision.since(Edition.THIRD) ? decision.time : Times.NEVER),
            null);
    if (command.thorough()) {
      // Programs count on a restored cluster's new models to start at version 1.
      cluster = cluster.withoutLostNumbers(/* ofNewModels= */ false);
    }
    ClusterRules.found(decision, create, cluster, unusedAdministratorName(decision));
    // Their writers may have been told of chunks that the backup does not have.
    for (Load load : decision.catalog.pendingLoads()) {
      decision.change(new Change.PutLoad(load.abandoned(decision.time)));
    }
    if (decision.since(Edition.SECOND)) {
      openGaps(decision, cluster, backupTime);
    }
    decision.audit(
        "restore",
        create.id(),
        "from cluster %s as of %s; %d unfinished loads abandoned"
            .formatted(command.origin().id(), backupTime, decision.catalog.pendingLoads().size()),
        null);
    ledger.startAt(command.positions());
    return decision.done();
  }

  /** As after a restore, but most often nothing is lost, so the gaps start accepted. */
  static Result recover(Decision decision, CutLedger ledger, Command.RecoverRegistry command) {
    if (!decision.catalog.created()) {
      return decision.done();
    }
    TimeRange lost = new TimeRange(command.after() + 1, decision.time);
    ClusterRecord cluster = decision.catalog.cluster().without(lost);
    if (command.thorough()) {
      cluster = cluster.withoutLostNumbers(/* ofNewModels= */ true);
      endEpochs(decision, ledger, cluster, lost);
    }
    decision.change(new Change.PutCluster(cluster));
    for (Load load : decision.catalog.pendingLoads()) {
      decision.change(new Change.PutLoad(load.abandoned(decision.time)));
    }
    String detail =
        "what was acknowledged after %s may have been lost with most of the registry's disks"
            .formatted(Times.format(command.after()));
    Gap.Cause cause = command.thorough() ? Gap.Cause.RECOVERY : Gap.Cause.RESTORE;
    long id = cluster.numberAfter(decision.catalog.lastGapId());
    for (Table table : decision.catalog.tables()) {
      if (command.thorough() || table.takesHttpRows()) {
        TimeRange range =
            command.thorough()
                ? anyRowsTime(decision.catalog.history(table.id()), lost)
                : atRisk(table, lost);
        var word =
            new Gap.Acceptance(decision.time, range, decision.actor.name(), command.reason());
        var first = new Gap.Version(decision.time, range, command.after(), detail, word);
        String key = "recovery " + lost.to();
        decision.change(
            new Change.PutGap(new Gap(id++, table.id(), key, cause, List.of(first), Times.NEVER)));
      }
    }
    decision.audit("recover_registry", cluster.id(), detail, command.reason());
    return decision.done();
  }

  /** Copies may hold entries and cuts from the lost time. This epoch has them drop those. */
  private static void endEpochs(
      Decision decision, CutLedger ledger, ClusterRecord cluster, TimeRange lost) {
    for (ShardPlacement shard : decision.catalog.placements()) {
      if (shard.currentEpoch() instanceof Epoch last) {
        int number = Math.toIntExact(cluster.numberAfter(last.epoch()));
        Epoch next =
            new Epoch(
                number, last.primary(), Epoch.NO_PROCESS, ledger.position(shard.shard()), lost);
        decision.change(new Change.PutPlacement(shard.with(next)));
      }
    }
  }

  /** Any table may have lost a load or a patch, or rows that were dated ahead. */
  private static TimeRange anyRowsTime(TableHistory history, TimeRange lost) {
    long ahead = Math.min(Times.of(history.table().schema().maxFuture()), FURTHEST_AHEAD);
    return new TimeRange(Math.min(history.start(lost.to()), lost.from()), lost.to() + ahead);
  }

  static Result report(Decision decision, Command.ReportHttpRows command) {
    Table table = decision.catalog.table(command.tableId());
    if (!table.takesHttpRows()) {
      decision.change(new Change.PutTable(table.withHttpBesideKafka()));
    }
    return decision.done();
  }

  /**
   * A topic is read again from the backup's offsets, but nothing repeats a request. Its rows may
   * have had any event time that the stream vouches for.
   */
  private static void openGaps(Decision decision, ClusterRecord cluster, String backupTime) {
    TimeRange lost = cluster.lost().getLast();
    long id = cluster.numberAfter(decision.catalog.lastGapId());
    String detail = "rows sent over HTTP after " + backupTime + " are not in the backup";
    for (Table table : decision.catalog.tables()) {
      if (table.takesHttpRows()) {
        GapRules.add(
            decision,
            id++,
            table,
            "restore " + lost.to(),
            Gap.Cause.RESTORE,
            decision.since(Edition.THIRD) ? atRisk(table, lost) : lost,
            lost.from() - 1,
            detail);
      }
    }
  }

  private static TimeRange atRisk(Table table, TimeRange lost) {
    long claimed = Math.max(Objects.requireNonNull(table.stream()).completeFrom(), table.origin());
    return new TimeRange(Math.min(claimed, lost.from()), lost.to());
  }

  private static String unusedAdministratorName(Decision decision) {
    for (int number = 2; ; number++) {
      String name = Token.FIRST_ADMINISTRATOR + "_" + number;
      if (decision.catalog.findToken(name) == null) {
        return name;
      }
    }
  }
}
