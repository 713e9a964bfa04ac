package dev.furrow.server.kafka.changes;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.server.kafka.formats.Heartbeat.Unlogged;
import dev.furrow.server.kafka.formats.SignalDecoder.SchemaChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Works out from MySQL's or MariaDB's statements what may have changed a table's rows unlogged. Any
 * statement about the table counts, unless it is known to be harmless.
 */
final class SchemaLog {
  private static final String VOUCH = "furrow.vouch";

  /** InnoDB changes such rows below the log. */
  private static final Pattern CASCADE =
      Pattern.compile("\\bon (?:delete|update) (?:cascade|set) ");

  /** These change a second table too, of which the record says nothing. */
  private static final Pattern OF_TWO_TABLES = Pattern.compile("\\b(?:exchange|convert) ");

  private static final Pattern OF_DATABASE =
      Pattern.compile("\\b(?:drop|replace) (?:database|schema) ");

  private final Connector connector;
  private final String name;
  private final Predicate<String> isRead;
  private final Map<String, Unlogged> lastByColumn = new HashMap<>();

  /** When those were sent after which a snapshot may find rows gone, vouched for or not. */
  private final NavigableSet<Long> harmfulAt = new TreeSet<>();

  private boolean isDescribed;
  private boolean cascades;

  SchemaLog(Connector connector, Predicate<String> isRead) {
    this.connector = connector;
    this.isRead = isRead;
    name =
        connector
            .table()
            .substring(connector.table().lastIndexOf('.') + 1)
            .toLowerCase(Locale.ROOT);
  }

  void add(SchemaChange change) {
    Statement statement = new Statement(change.statement());
    if (!change.connector().equals(connector.name()) || !concernsTable(change, statement)) {
      return;
    }
    boolean creates = statement.startsWith("create") && statement.changes().contains("");
    if (change.isOfSnapshot() && !creates) {
      return;
    }
    if (cascades) {
      harmfulAt.add(change.sentAt());
    }
    cascades =
        ((cascades && !creates) || statement.has(CASCADE))
            && !statement.excusesCascades()
            && !statement.vouches();
    isDescribed |= creates;
    if (change.isOfSnapshot()) {
      return;
    }
    if (statement.vouches() || statement.startsWith("truncate")) {
      lastByColumn.clear();
    } else {
      String what = "was the subject of `%.120s`".formatted(change.statement().strip());
      for (String column : statement.changes()) {
        if (column.isEmpty() || isRead.test(column)) {
          harmfulAt.add(change.sentAt());
          lastByColumn.put(column, new Unlogged(column, change.sentAt(), what));
        }
      }
    }
  }

  private boolean concernsTable(SchemaChange change, Statement statement) {
    return change.tables().stream()
            .anyMatch(one -> connector.isOfTable(change.database() + "." + one))
        || (statement.has(OF_TWO_TABLES) && statement.names(name))
        || (!change.isOfSnapshot()
            && statement.has(OF_DATABASE)
            && connector.table().startsWith(change.database() + "."));
  }

  /** Their times are the connector's. */
  List<Unlogged> changes() {
    return new ArrayList<>(lastByColumn.values());
  }

  boolean mayHaveTakenRows(long from, long to) {
    return harmfulAt.ceiling(from) instanceof Long at && at < to;
  }

  /** What no snapshot alone makes up for, or null. */
  @Nullable String fault() {
    if (!isDescribed) {
      return "%s lacks the CREATE TABLE of %s, so the table is stale; have that topic keep its records for good, and the connector take a snapshot"
          .formatted(connector.schemaChanges(), connector.table());
    }
    return cascades
        ? "a foreign key of %s cascades, and the database does not log the rows that this changes, so the table is stale; drop its action and take a snapshot, or if it never fires, run `ALTER TABLE %1$s COMMENT '%2$s'`"
            .formatted(connector.table(), VOUCH)
        : null;
  }
}
