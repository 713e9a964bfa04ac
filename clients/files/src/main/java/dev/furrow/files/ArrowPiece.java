package dev.furrow.files;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.jspecify.annotations.Nullable;

/**
 * A node's Arrow IPC stream of one batch, read where it lies. It has the columns up to the first
 * that is nested. Any thread may read it.
 */
public final class ArrowPiece {
  /**
   * @param values for a text, its offsets
   */
  record Column(int nulls, ByteBuffer validity, ByteBuffer values, ByteBuffer texts) {
    boolean isPresent(int row) {
      return nulls == 0 || isSet(validity, row);
    }
  }

  private final int rows;
  private final int bytes;
  private final List<Column> columns = new ArrayList<>();
  private final Map<String, Column> byName = new HashMap<>();
  private final Map<String, String> notes = new HashMap<>();

  public ArrowPiece(byte[] stream) {
    bytes = stream.length;
    Schema schema = new Schema();
    RecordBatch batch = new RecordBatch();
    int bodyStart;
    try (var in = new ReadChannel(Channels.newChannel(new ByteArrayInputStream(stream)))) {
      MessageSerializer.readMessage(in).getMessage().header(schema);
      MessageSerializer.readMessage(in).getMessage().header(batch);
      bodyStart = (int) in.bytesRead();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    rows = (int) batch.length();
    for (int index = 0; index < schema.customMetadataLength(); index++) {
      notes.put(schema.customMetadata(index).key(), schema.customMetadata(index).value());
    }
    IntFunction<ByteBuffer> buffers =
        index ->
            ByteBuffer.wrap(stream)
                .slice(
                    bodyStart + (int) batch.buffers(index).offset(),
                    (int) batch.buffers(index).length())
                .order(ByteOrder.LITTLE_ENDIAN);
    for (int index = 0, next = 0;
        index < schema.fieldsLength() && schema.fields(index).childrenLength() == 0;
        index++) {
      boolean isText = schema.fields(index).typeType() == Type.Utf8;
      Column column =
          new Column(
              (int) batch.nodes(index).nullCount(),
              buffers.apply(next++),
              buffers.apply(next++),
              isText ? buffers.apply(next++) : ByteBuffer.allocate(0));
      columns.add(column);
      byName.put(schema.fields(index).name(), column);
    }
  }

  static boolean isSet(ByteBuffer bits, int row) {
    return (bits.get(row >> 3) >> (row & 7) & 1) != 0;
  }

  public int rows() {
    return rows;
  }

  /** From the schema's metadata. */
  public @Nullable String note(String key) {
    return notes.get(key);
  }

  int bytes() {
    return bytes;
  }

  Column column(int index) {
    return columns.get(index);
  }

  private Column column(String name) {
    return Objects.requireNonNull(byName.get(name), name);
  }

  public int nulls(String column) {
    return column(column).nulls;
  }

  /** Of booleans without nulls. */
  public long countTrue(String column) {
    ByteBuffer bits = column(column).values;
    return IntStream.range(0, rows).filter(row -> isSet(bits, row)).count();
  }

  /** Of longs without nulls. */
  public long sum(String column) {
    ByteBuffer values = column(column).values;
    long sum = 0;
    for (int row = 0; row < rows; row++) {
      sum += values.getLong(row * Long.BYTES);
    }
    return sum;
  }
}
