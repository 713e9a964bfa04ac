package dev.furrow.registry;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.Restores;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.LostTimes;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.core.Level;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;

/**
 * Records whether a table is posted rows over HTTP. A restore loses those, and a stream that has
 * never had one can't vouch for what a source's loads leave out.
 */
final class PostRules {
  private PostRules() {}

  static Result report(Deliberation deliberation, Command.ReportHttpRows command) {
    Table before = deliberation.catalog.table(command.tableId());
    Table table = before;
    if (table.kafka() != null) {
      table = table.withHttpBesideKafka();
    }
    if (!before.takesHttpRows() && table.takesHttpRows() && deliberation.since(Level.V0_5)) {
      doubtRestores(deliberation, table);
    }
    if (table.awaitsFirstPost()) {
      long from = table.unposted() == null ? deliberation.time : table.unposted().from();
      table = table.withUnposted(new TimeRange(from, deliberation.time));
    }
    if (!table.equals(before)) {
      deliberation.change(new Change.PutTable(table));
    }
    return deliberation.done();
  }

  /** A Kafka table's first post may only be the first since those that a restore lost. */
  private static void doubtRestores(Deliberation deliberation, Table table) {
    long id = GapRules.nextId(deliberation);
    TableHistory history = deliberation.catalog.history(table.id());
    for (Restores.Restore restore : deliberation.catalog.restores().all()) {
      TimeRange lost = new TimeRange(restore.backupAsOf() + 1, restore.restoredAt());
      // One that needed no confirming lost nothing, or its archive knew of the posts.
      if (table.createdAt() < lost.from()
          && restore.confirmedAt() > restore.restoredAt()
          && history.gaps().stream()
              .noneMatch(gap -> gap.openedAt() == lost.to() && gap.cause() != Gap.Cause.UPGRADE)) {
        GapRules.add(
            deliberation,
            id++,
            table,
            Gap.POSTED_SINCE + lost.to(),
            Gap.Cause.RESTORE,
            LostTimes.ofPosts(table, lost),
            restore.backupAsOf(),
            "it now takes rows over HTTP, and any that it took between %s and the restore are not in the backup"
                .formatted(Times.format(restore.backupAsOf())));
      }
    }
  }

  static Result report(Deliberation deliberation, Command.ReportNoHttpRows command) {
    Table table = deliberation.catalog.table(command.tableId());
    if (table.hasUnknownPosts()) {
      deliberation.change(
          new Change.PutTable(table.withUnposted(new TimeRange(deliberation.time, Times.NEVER))));
    }
    return deliberation.done();
  }
}
