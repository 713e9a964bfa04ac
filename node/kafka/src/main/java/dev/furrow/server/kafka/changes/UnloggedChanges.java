package dev.furrow.server.kafka.changes;

import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.server.kafka.formats.Heartbeat;
import dev.furrow.server.kafka.formats.SignalDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Judges whether a heartbeat or the DDL reports a change of a mirror's rows that no snapshot has
 * brought.
 */
final class UnloggedChanges {
  private final Connector connector;
  private final SchemaLog statements;

  /** By column, from when the table has read it. The whole table is the empty name. */
  private final Map<String, Long> readSince = new HashMap<>(Map.of("", Times.BEGINNING));

  UnloggedChanges(Table table) {
    connector = requireNonNull(table.connector());
    statements = new SchemaLog(connector, column -> readSince.containsKey(adjusted(column)));
    TableSchema schema = table.schema();
    Map<String, Long> byName = new HashMap<>();
    for (int field = 0; field < schema.fields().size(); field++) {
      byName.put(schema.fields().get(field).name(), table.fieldsAddedAt().get(field));
    }
    schema.keyColumns().forEach(column -> byName.put(column, Times.BEGINNING));
    byName.put(schema.timeColumn(), Times.BEGINNING);
    byName.put(
        requireNonNull(schema.hasIds() ? schema.idColumn() : connector.viewId()), Times.BEGINNING);
    byName.forEach((column, since) -> read(schema.stepsTo(column).getFirst(), since));
    requireNonNull(table.kafka())
        .renamed()
        .forEach((alias, column) -> read(alias, byName.getOrDefault(column, Times.BEGINNING)));
  }

  /** Takes each record of the connector's topic of DDL, in order. */
  void add(SignalDecoder.SchemaChange change) {
    statements.add(change);
  }

  boolean hadStatement(long from, long to) {
    return statements.mayHaveTakenRows(from, to);
  }

  /** Whether it is about the whole table, or a column that the definition reads. */
  boolean matters(Heartbeat.Unlogged change) {
    return readSince.containsKey(adjusted(change.column()));
  }

  private void read(String column, long since) {
    readSince.merge(adjusted(column), since, Math::min);
  }

  /** As a connector spells a name for Avro, and in one case, which MySQL's statements ignore. */
  private static String adjusted(String column) {
    return column.replaceAll("\\W", "_").replaceFirst("^\\d", "_$0").toLowerCase(Locale.ROOT);
  }

  /**
   * Why the heartbeat vouches for nothing, or null if it does.
   *
   * @param dates gives the time from which a reset makes up for each of its reports
   * @param resetAt when the last snapshot or truncation began, by the connector's clock
   * @param snapshotEndedAt the last one's, since a blocking snapshot's DDL may pass for the log's
   * @param truncatedAt when the last truncation that is known was sent. MySQL's DDL lacks it.
   */
  @Nullable String objection(
      Heartbeat beat,
      ToLongFunction<Heartbeat.Unlogged> dates,
      long resetAt,
      long snapshotEndedAt,
      long truncatedAt) {
    if (beat.unlogged() == null && beat.isRow()) {
      return "the heartbeats' row has no number in `%s`, so the table is stale; set the heartbeat up as docs/guides/kafka.md says"
          .formatted(Connector.UNLOGGED_AT);
    }
    if (beat.unlogged() == null) {
      return "the heartbeats say nothing of %s, so the table is stale; run `SELECT furrow.follow('%1$s')` from deploy/postgres-heartbeat.sql, with the connector's publication, and have the connector take a snapshot"
          .formatted(connector.table());
    }
    // A statement's time is rounded down to the millisecond.
    long emptiedAt = truncatedAt < beat.sentAt() ? truncatedAt - Times.MILLISECOND : resetAt;
    if (connector.schemaChanges() != null
        && objectionOfStatements(Math.max(Math.max(resetAt, snapshotEndedAt), emptiedAt))
            instanceof String why) {
      return why;
    }
    String vouching =
        beat.isRow() ? "UPDATE heartbeat SET unlogged_at = 0" : "SELECT furrow.vouch('%s')";
    return firstSince(resetAt, beat.unlogged(), dates, vouching);
  }

  private @Nullable String objectionOfStatements(long resetAt) {
    return statements.fault() instanceof String fault
        ? fault
        : firstSince(
            resetAt,
            statements.changes(),
            Heartbeat.Unlogged::at,
            "ALTER TABLE /* furrow.vouch */ %s");
  }

  private @Nullable String firstSince(
      long resetAt,
      List<Heartbeat.Unlogged> changes,
      ToLongFunction<Heartbeat.Unlogged> dates,
      String vouching) {
    for (Heartbeat.Unlogged change : changes) {
      long at = dates.applyAsLong(change);
      if (at >= resetAt && at >= readSince.getOrDefault(adjusted(change.column()), Times.NEVER)) {
        return "%s%s %.200s at %s, so rows may have changed without a record, and the table is stale; have the connector take a snapshot now, or run `%s` if none did"
            .formatted(
                change.column().isEmpty() ? "" : "the column %.200s of ".formatted(change.column()),
                connector.table(),
                change.what(),
                Times.format(change.at()),
                vouching.replace("%s", connector.table()));
      }
    }
    return null;
  }
}
