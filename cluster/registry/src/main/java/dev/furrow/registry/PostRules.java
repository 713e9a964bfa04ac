package dev.furrow.registry;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.tables.Table;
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
    if (table.awaitsFirstPost()) {
      long from = table.unposted() == null ? deliberation.time : table.unposted().from();
      table = table.withUnposted(new TimeRange(from, deliberation.time));
    }
    if (!table.equals(before)) {
      deliberation.change(new Change.PutTable(table));
    }
    return deliberation.done();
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
