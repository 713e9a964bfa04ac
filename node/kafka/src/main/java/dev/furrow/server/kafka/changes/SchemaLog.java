package dev.furrow.server.kafka.changes;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.server.kafka.formats.Heartbeat.Unlogged;
import dev.furrow.server.kafka.formats.SignalDecoder.SchemaChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Works out from MySQL's or MariaDB's statements what may have changed a table's rows unlogged. Any
 * statement about the table counts, unless it is known to be harmless.
 */
final class SchemaLog {
  private static final String VOUCH = "furrow.vouch";
  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}_$]++");

  /** InnoDB changes such rows below the log. */
  private static final Pattern CASCADE =
      Pattern.compile("\\bon\\s++(?:delete|update)\\s++(?:cascade|set)\\b");

  private static final Pattern ALTERATION =
      Pattern.compile("\\balter\\s++(?:online\\s++)?table\\b");

  private static final Pattern OF_ALL_ROWS =
      Pattern.compile(
          "\\b(?:(?:drop|truncate|exchange)\\s++partition|rename\\s++(?!column\\b|index\\b|key\\b)|convert|tablespace|blackhole)\\b|\\brename\\s*+[`\"]");

  /** These change a second table too, of which the record says nothing. */
  private static final Pattern OF_TWO_TABLES = Pattern.compile("\\b(?:exchange|convert)\\b");

  /** They name a column, and leave it as it is. */
  private static final Pattern MENTION =
      Pattern.compile(
          "\\b(?:index|key|unique|references)\\b[^(),;]*+\\([^()]*+\\)|\\bafter\\s++[`\\w]++");

  private final Connector connector;
  private final String name;
  private final Predicate<String> isRead;
  private final Map<String, Unlogged> lastByColumn = new HashMap<>();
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
    String text = change.statement().toLowerCase(Locale.ROOT).strip();
    if (!change.connector().equals(connector.name()) || !concernsTable(change, text)) {
      return;
    }
    boolean isVouchedFor = text.contains(VOUCH);
    if (change.isOfSnapshot()) {
      if (text.startsWith("create")) {
        isDescribed = true;
        cascades = !isVouchedFor && CASCADE.matcher(text).find();
      }
    } else if (isVouchedFor) {
      lastByColumn.clear();
      cascades = false;
    } else {
      cascades |= CASCADE.matcher(text).find();
      String what = "was the subject of `%.120s`".formatted(change.statement().strip());
      for (String column : changedBy(text)) {
        lastByColumn.put(column, new Unlogged(column, change.sentAt(), what));
      }
    }
  }

  private boolean concernsTable(SchemaChange change, String text) {
    return change.tables().stream()
            .anyMatch(one -> connector.isOfTable(change.database() + "." + one))
        || (OF_TWO_TABLES.matcher(text).find() && wordsOf(text).contains(name))
        || (!change.isOfSnapshot()
            && text.matches("(?s).*\\b(?:drop|replace)\\s+(?:database|schema)\\b.*")
            && connector.table().startsWith(change.database() + "."));
  }

  /** The empty name stands for the whole table. */
  private List<String> changedBy(String text) {
    if (text.matches("(?s)(?:truncate|(?:create|drop)\\s+(?:\\w+\\s+)?index)\\b.*")) {
      return List.of();
    }
    if (!ALTERATION.matcher(text).find() || OF_ALL_ROWS.matcher(text).find()) {
      return List.of("");
    }
    return wordsOf(MENTION.matcher(text).replaceAll(" ")).stream().filter(isRead).toList();
  }

  private static List<String> wordsOf(String text) {
    return WORD.matcher(text).results().map(word -> word.group()).toList();
  }

  /** Their times are the connector's. */
  List<Unlogged> changes() {
    return new ArrayList<>(lastByColumn.values());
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
