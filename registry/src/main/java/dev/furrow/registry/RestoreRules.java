package dev.furrow.registry;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.Changes;
import dev.furrow.catalog.ClusterRecord;
import dev.furrow.catalog.access.Token;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.FurrowException;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A cluster's start from a backup, or from the one disk that outlived the others. */
final class RestoreRules {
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
    ClusterRules.found(
        decision,
        create,
        new ClusterRecord(
            create.id(),
            create.shards(),
            create.copies(),
            command.origin().createdAt(),
            lost,
            command.origin().clock(),
            Math.min(
                command.origin().upgradedAt(),
                decision.since(Edition.THIRD) ? decision.time : Times.NEVER)),
        unusedAdministratorName(decision));
    // Their writers may have been told of chunks that the backup does not have.
    for (Load load : decision.catalog.pendingLoads()) {
      decision.change(new Change.PutLoad(load.abandoned(decision.time)));
    }
    if (decision.since(Edition.SECOND)) {
      openGaps(decision, lost.getLast(), backupTime);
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
  static Result recover(Decision decision, Command.RecoverRegistry command) {
    if (!decision.catalog.created()) {
      return decision.done();
    }
    TimeRange lost = new TimeRange(command.after() + 1, decision.time);
    ClusterRecord cluster = decision.catalog.cluster();
    decision.change(new Change.PutCluster(cluster.without(lost)));
    for (Load load : decision.catalog.pendingLoads()) {
      decision.change(new Change.PutLoad(load.abandoned(decision.time)));
    }
    String detail =
        "what was acknowledged after %s may have been lost with most of the registry's disks"
            .formatted(Times.format(command.after()));
    long id = decision.catalog.gaps().size();
    for (Table table : decision.catalog.tables()) {
      if (table.takesHttpRows()) {
        TimeRange range = atRisk(table, lost);
        var word =
            new Gap.Acceptance(decision.time, range, decision.actor.name(), command.reason());
        var first = new Gap.Version(decision.time, range, command.after(), detail, word);
        String key = "recovery " + lost.to();
        decision.change(
            new Change.PutGap(
                new Gap(++id, table.id(), key, Gap.Cause.RESTORE, List.of(first), Times.NEVER)));
      }
    }
    decision.audit("recover_registry", cluster.id(), detail, command.reason());
    return decision.done();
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
  private static void openGaps(Decision decision, TimeRange lost, String backupTime) {
    long id = decision.catalog.gaps().size();
    String detail = "rows sent over HTTP after " + backupTime + " are not in the backup";
    for (Table table : decision.catalog.tables()) {
      if (table.takesHttpRows()) {
        GapRules.add(
            decision,
            ++id,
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
