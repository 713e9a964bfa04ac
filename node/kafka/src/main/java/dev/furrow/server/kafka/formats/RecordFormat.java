package dev.furrow.server.kafka.formats;

import dev.furrow.catalog.definitions.KafkaSettings;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.JsonRows;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowReader;
import dev.furrow.server.kafka.client.Assignment;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the values of a topic's records into one {@link RowReader}. Not thread-safe. */
@SuppressWarnings("ByteBufferBackingArray") // With the buffer's own offset.
final class RecordFormat {
  private final RowReader reader;

  private final JsonRows json;
  private final @Nullable FramedRows framed;
  private @Nullable ConnectTimes times;

  /** The records are JSON unless there is a registry. */
  RecordFormat(Assignment assignment, RowReader.Scope scope, @Nullable SchemaRegistry registry) {
    this(assignment, new RowReader(assignment.table().schema(), scope), registry);
  }

  RecordFormat(Assignment assignment, RowReader reader, @Nullable SchemaRegistry registry) {
    this.reader = reader;
    assignment.kafka().renamed().forEach(reader::alias);
    json = new JsonRows(reader);
    if (registry == null) {
      framed = null;
    } else if (assignment.kafka().format() == KafkaSettings.Format.AVRO) {
      framed = new AvroRows(reader, registry);
    } else {
      framed = new ProtobufRows(reader, registry);
    }
  }

  /**
   * Has it {@link #read} one of the rows of Debezium's envelope, from the bytes that an outline
   * gives.
   */
  RecordFormat ofEnvelopes(String row) {
    if (framed != null) {
      framed.descendInto(row);
    } else {
      times = new ConnectTimes(json, row);
    }
    return this;
  }

  /** Call it before either row of that envelope is read. */
  void prepareFor(RecordOutline envelope) {
    if (times != null) {
      times.follow(envelope.schema());
    }
  }

  RecordOutline outline(ByteBuffer value) {
    if (framed == null) {
      return RecordOutline.ofJson(value);
    }
    int start = value.arrayOffset() + value.position();
    return new RecordOutline(
        framed.outline(value.array(), start, value.remaining()), _ -> value, null);
  }

  /**
   * The members of a record or of one of its rows, in their order. Equal values have equal texts.
   *
   * @param value in JSON, the bytes that an outline gives for that row
   */
  Map<String, String> columns(ByteBuffer value, @Nullable String row) {
    return framed == null
        ? JsonColumns.of(value)
        : framed.columns(
            value.array(), value.arrayOffset() + value.position(), value.remaining(), row);
  }

  RowReader reader() {
    return reader;
  }

  /** The fields that the last record named, if only as null. */
  BitSet named() {
    return framed != null ? framed.named : json.named();
  }

  /** The row is valid until the next call. */
  Row read(ByteBuffer value) {

    int start = value.arrayOffset() + value.position();
    if (framed != null) {
      reader.begin();
      return framed.read(value.array(), start, value.remaining());
    }
    try {
      return json.readOne(value.array(), start, value.remaining());
    } catch (FurrowException e) {
      throw e;
    } catch (RuntimeException e) {
      // Reading the same bytes again can't help.
      throw FurrowException.badInput("the record can't be read as JSON: " + e);
    }
  }

  /** Those of the last record. */
  List<String> undeclaredInRow() {
    return framed != null ? framed.undeclaredInRow : json.undeclaredInRow();
  }

  Set<String> undeclared() {
    return framed != null ? framed.undeclared : json.undeclared();
  }
}
