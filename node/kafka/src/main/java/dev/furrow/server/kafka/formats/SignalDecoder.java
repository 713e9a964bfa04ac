package dev.furrow.server.kafka.formats;

import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.catalog.definitions.KafkaSettings;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.server.kafka.client.Assignment;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads a connector's heartbeats, notifications or DDL, which are encoded as its changes are. */
public final class SignalDecoder implements AutoCloseable {
  /**
   * A step of a whole snapshot.
   *
   * @param table the one that it is about, or else empty
   * @param rows how many of those it has read, or 0 if it does not say
   */
  public record Notification(
      String connector, String type, String table, boolean hasSucceeded, long at, long rows) {}

  /**
   * One statement of DDL.
   *
   * @param isOfSnapshot whether it only describes a table as a snapshot found it
   */
  public record SchemaChange(
      String connector,
      String database,
      List<String> tables,
      String statement,
      boolean isOfSnapshot,
      long sentAt) {}

  /** A column of a heartbeat's old or new row. */
  private record Cell(String row, String column) {}

  private final @Nullable SchemaRegistry registry;
  private final RecordFormat format;
  private final Map<Cell, RecordFormat> cells = new HashMap<>();

  public SignalDecoder(Assignment assignment, String topic, Map<String, String> properties) {
    KafkaSettings kafka = assignment.kafka();
    registry =
        kafka.format() == KafkaSettings.Format.JSON
            ? null
            : new SchemaRegistry(kafka.schemaRegistry(), topic, properties);
    format = new RecordFormat(assignment, RowReader.Scope.ENTITY, registry);
    for (Cell cell :
        List.of(
            new Cell("after", Connector.UNLOGGED_AT),
            new Cell("after", Connector.BEATS),
            new Cell("before", Connector.BEATS))) {
      // As a key it is the one column that a row needs, in any encoding and type.
      RowReader reader =
          new RowReader(
              TableSchema.view(0, "heartbeat", cell.column, List.of()), RowReader.Scope.ENTITY);
      reader.alias(cell.column.toUpperCase(Locale.ROOT), cell.column);
      cells.put(cell, new RecordFormat(assignment, reader, registry).ofEnvelopes(cell.row));
    }
  }

  /** See {@link Envelope#heartbeat}. Throws BAD_INPUT for a record that is no change. */
  public @Nullable Heartbeat heartbeat(ByteBuffer value, Connector connector) {
    RecordOutline outline = format.outline(value);
    return new Envelope(outline.tree())
        .heartbeat(connector, (row, column) -> numberIn(outline, row, column));
  }

  /** That of a record of the table's own topic, or null if its reader will reject it. */
  public @Nullable ChangeStamp stamp(ByteBuffer value, Connector connector) {
    try {
      return new Envelope(format.outline(value).tree()).stamp(connector);
    } catch (FurrowException e) {
      if (e.code() != ErrorCode.BAD_INPUT) {
        throw e;
      }
      return null;
    }
  }

  private @Nullable Long numberIn(RecordOutline outline, String row, String column) {
    if (!outline.tree().path(row).isObject()) {
      return null;
    }
    try {
      RecordFormat cell = requireNonNull(cells.get(new Cell(row, column)));
      return Long.parseLong(cell.read(outline.rows().apply(row)).entityText());
    } catch (FurrowException e) {
      if (e.code() != ErrorCode.BAD_INPUT) {
        throw e;
      }
      return null;
    } catch (NumberFormatException _) {
      return null;
    }
  }

  /** Throws BAD_INPUT for any other record, which may have been one. */
  public SchemaChange schemaChange(ByteBuffer value) {
    JsonNode tree = format.outline(value).tree();
    JsonNode source = tree.path("source");
    return new SchemaChange(
        source.path("name").asString(""),
        source.path("db").asString(""),
        List.of(source.path("table").asString("").split(",")),
        tree.path("ddl").asString(""),
        source.hasNonNull("snapshot") && !source.path("snapshot").asString("").equals("false"),
        Envelope.micros(tree.path("ts_ms")));
  }

  /** Null for any other record. It throws if the record may be one, but can't be read. */
  public @Nullable Notification notification(ByteBuffer value) {
    JsonNode tree;
    try {
      tree = format.outline(value).tree();
    } catch (FurrowException e) {
      if (registry != null && value.hasRemaining() && value.get(value.position()) == 0) {
        throw e;
      }
      return null;
    }
    if (!tree.path("aggregate_type").asString("").equals("Initial Snapshot")) {
      return null;
    }
    JsonNode data = tree.path("additional_data");
    return new Notification(
        data.path("connector_name").asString(""),
        tree.path("type").asString(""),
        data.path("scanned_collection")
            .asString(data.path("current_collection_in_progress").asString("")),
        data.path("status").asString("").equals("SUCCEEDED"),
        Envelope.micros(tree.path("timestamp")),
        data.path("total_rows_scanned").asLong(0));
  }

  @Override
  public void close() {
    if (registry != null) {
      registry.close();
    }
  }
}
