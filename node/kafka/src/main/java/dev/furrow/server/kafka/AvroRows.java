package dev.furrow.server.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.Cell;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows from Avro records in the Confluent framing: a zero, the schema's id, then the record.
 * It walks the writer's schema itself, because Avro's readers allocate whatever length a damaged
 * record claims. Not thread-safe.
 */
final class AvroRows {
  private static final int HEADER_BYTES = 5;
  private static final int MOST_SCHEMAS = 1_000;
  private static final int MOST_NESTING = 64;
  private static final int LONGEST_DECIMAL = 64;

  /** A registry may be asked before it has heard of a new schema, so its refusals expire. */
  private static final long REFUSAL_NANOS = Duration.ofSeconds(1).toNanos();

  private interface Column {
    void read() throws IOException;
  }

  /**
   * @param named the table's fields that it fills
   */
  private record Layout(List<Column> columns, BitSet named) {}

  private record Refusal(FurrowException cause, long since) {}

  private final RowReader reader;
  private final SchemaRegistry registry;

  private final Map<Integer, Layout> layouts = new HashMap<>();
  private final Map<Integer, Refusal> unusable = new HashMap<>();
  private final Set<String> undeclared = new LinkedHashSet<>();
  private BinaryDecoder in = DecoderFactory.get().binaryDecoder(new byte[0], null);
  private int recordBytes;
  private BitSet named = new BitSet();

  /** Bounds the work on a record, since some values take no bytes however many there are. */
  private long skipsLeft;

  AvroRows(RowReader reader, SchemaRegistry registry) {
    this.reader = reader;
    this.registry = registry;
  }

  Row read(byte[] bytes, int offset, int length) {
    if (length < HEADER_BYTES || bytes[offset] != 0) {
      throw FurrowException.badInput("the record does not start with an Avro schema id");
    }
    Layout layout = layout(ByteBuffer.wrap(bytes).getInt(offset + 1));
    named = layout.named();
    recordBytes = length - HEADER_BYTES;
    skipsLeft = 8L * recordBytes + 1_024;
    in = DecoderFactory.get().binaryDecoder(bytes, offset + HEADER_BYTES, recordBytes, in);
    reader.begin();
    try {
      for (Column column : layout.columns()) {
        column.read();
      }
      if (!in.isEnd()) {
        throw mismatch();
      }
    } catch (FurrowException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      // Avro has no one exception for damage, and reading the same bytes again can't help.
      throw mismatch();
    }
    return reader.finish();
  }

  BitSet named() {
    return named;
  }

  Set<String> undeclared() {
    return undeclared;
  }

  private Layout layout(int id) {
    Layout known = layouts.get(id);
    if (known != null) {
      return known;
    }
    Refusal refusal = unusable.get(id);
    if (refusal != null && System.nanoTime() - refusal.since() < REFUSAL_NANOS) {
      throw refusal.cause();
    }
    if (layouts.size() + unusable.size() >= MOST_SCHEMAS) {
      layouts.clear();
      unusable.clear();
      undeclared.clear();
    }
    try {
      Schema schema = registry.schema(id);
      List<Column> columns =
          schema.getFields().stream().map(field -> column(schema, field)).toList();
      BitSet filled = new BitSet();
      schema.getFields().stream()
          .flatMap(field -> Stream.ofNullable(cellFor(schema, field)))
          .mapToInt(reader::fieldOf)
          .filter(field -> field >= 0)
          .forEach(filled::set);
      Layout layout = new Layout(columns, filled);
      layouts.put(id, layout);
      return layout;
    } catch (FurrowException e) {
      if (e.code() == ErrorCode.BAD_INPUT) {
        unusable.put(id, new Refusal(e, System.nanoTime()));
      }
      throw e;
    }
  }

  private Column column(Schema record, Schema.Field field) {
    Cell cell = cellFor(record, field);
    if (cell == null) {
      undeclared.add(field.name());
      return () -> skip(field.schema(), 0);
    }
    return filler(cell, field.schema());
  }

  /** A renamed field keeps its old name as an alias, unless another field has taken that. */
  private @Nullable Cell cellFor(Schema record, Schema.Field field) {
    return Stream.concat(
            Stream.of(field.name()),
            field.aliases().stream().filter(alias -> record.getField(alias) == null))
        .flatMap(name -> Stream.ofNullable(reader.cell(name)))
        .findFirst()
        .orElse(null);
  }

  private Column filler(Cell cell, Schema type) {
    return switch (type.getType()) {
      case UNION -> {
        List<Column> branches = type.getTypes().stream().map(one -> filler(cell, one)).toList();
        yield () -> branches.get(in.readIndex()).read();
      }
      case NULL -> () -> {};
      case BOOLEAN -> () -> cell.bool(in.readBoolean());
      case INT, LONG -> {
        LongConsumer target = AvroTimes.into(cell, type);
        yield () -> target.accept(in.readLong());
      }
      case FLOAT -> () -> cell.float32(in.readFloat());
      case DOUBLE -> () -> cell.number(in.readDouble());
      case ENUM -> () -> cell.text(type.getEnumSymbols().get(in.readEnum()));
      case STRING ->
          () ->
              cell.text(
                  UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes(in.readLong()))).toString());
      case BYTES, FIXED -> () -> fillDecimal(cell, type);
      case RECORD, ARRAY, MAP ->
          () -> {
            throw cell.refusal("holds a record or a list, not a single value");
          };
    };
  }

  private void fillDecimal(Cell cell, Schema type) throws IOException {
    byte[] digits =
        bytes(type.getType() == Schema.Type.FIXED ? type.getFixedSize() : in.readLong());
    if (!(type.getLogicalType() instanceof LogicalTypes.Decimal decimal)
        || digits.length > LONGEST_DECIMAL) {
      throw cell.refusal("holds bytes that are not a decimal");
    }
    cell.number(new BigDecimal(new BigInteger(digits), decimal.getScale()));
  }

  private byte[] bytes(long length) throws IOException {
    if (length < 0 || length > recordBytes) {
      throw mismatch();
    }
    byte[] bytes = new byte[(int) length];
    in.readFixed(bytes);
    return bytes;
  }

  private void skip(Schema type, int depth) throws IOException {
    if (depth > MOST_NESTING || --skipsLeft < 0) {
      throw mismatch();
    }
    switch (type.getType()) {
      case UNION -> skip(type.getTypes().get(in.readIndex()), depth + 1);
      case NULL -> {}
      case BOOLEAN -> in.readBoolean();
      case INT, LONG, ENUM -> in.readLong();
      case FLOAT -> in.readFloat();
      case DOUBLE -> in.readDouble();
      case STRING, BYTES -> in.skipBytes();
      case FIXED -> in.skipFixed(type.getFixedSize());
      case RECORD -> {
        for (Schema.Field field : type.getFields()) {
          skip(field.schema(), depth + 1);
        }
      }
      case ARRAY, MAP -> {
        boolean map = type.getType() == Schema.Type.MAP;
        for (long block = in.skipArray(); block != 0; block = in.skipArray()) {
          for (long item = 0; item < block; item++) {
            if (map) {
              in.skipString();
            }
            skip(map ? type.getValueType() : type.getElementType(), depth + 1);
          }
        }
      }
    }
  }

  private static FurrowException mismatch() {
    return FurrowException.badInput("the record does not match its Avro schema");
  }
}
