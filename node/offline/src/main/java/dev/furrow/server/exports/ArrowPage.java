package dev.furrow.server.exports;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/** Rows of typed columns, as an Arrow IPC stream of one batch. */
final class ArrowPage implements AutoCloseable {
  private static final int DECIMAL_DIGITS = 38;

  private final BufferAllocator memory = new RootAllocator();
  private final VectorSchemaRoot batch;
  private final FieldVector[] vectors;
  private int rows;
  private int column;
  private long bytes;

  ArrowPage(List<Field> columns) {
    vectors =
        columns.stream()
            .map(
                one ->
                    org.apache.arrow.vector.types.pojo.Field.nullable(
                            one.name(), typeOf(one.type()))
                        .createVector(memory))
            .toArray(FieldVector[]::new);
    batch = VectorSchemaRoot.of(vectors);
  }

  private static ArrowType typeOf(FieldType type) {
    return switch (type.kind()) {
      case STRING -> new ArrowType.Utf8();
      case LONG -> new ArrowType.Int(Long.SIZE, true);
      case DOUBLE -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
      case BOOLEAN -> new ArrowType.Bool();
      case TIMESTAMP -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC");
      case DECIMAL -> new ArrowType.Decimal(DECIMAL_DIGITS, type.scale(), 2 * Long.SIZE);
    };
  }

  /** Sets the next cell, row by row, to null, a String, or a Long in its type's encoding. */
  void add(@Nullable Object value) {
    bytes += 2 * Long.BYTES;
    if (value instanceof String text) {
      byte[] utf8 = text.getBytes(UTF_8);
      ((VarCharVector) vectors[column]).setSafe(rows, utf8);
      bytes += utf8.length;
    } else if (value instanceof Long bits) {
      switch (vectors[column]) {
        case BigIntVector longs -> longs.setSafe(rows, bits);
        case TimeStampVector times -> times.setSafe(rows, bits);
        case DecimalVector decimals -> decimals.setSafe(rows, bits);
        case Float8Vector doubles -> doubles.setSafe(rows, Double.longBitsToDouble(bits));
        default -> ((BitVector) vectors[column]).setSafe(rows, bits.intValue());
      }
    }
    if (++column == vectors.length) {
      column = 0;
      rows++;
    }
  }

  byte[] stream() {
    assert column == 0 : "a row is unfinished";
    batch.setRowCount(rows);
    ByteArrayOutputStream out = new ByteArrayOutputStream(Math.toIntExact(bytes));
    try (ArrowStreamWriter writer = new ArrowStreamWriter(batch, null, out)) {
      writer.writeBatch();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  @Override
  public void close() {
    batch.close();
    memory.close();
  }
}
