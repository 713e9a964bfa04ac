package dev.furrow.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.flatbuffers.Table;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.Cell;
import dev.furrow.core.rows.ColumnValues;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.UndeclaredNames;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.nio.DoubleBuffer;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.nio.charset.CharsetDecoder;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.Date;
import org.apache.arrow.flatbuf.DateUnit;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/**
 * An Arrow IPC stream of one batch, read where it lies. Arrow's own reader allocates whatever a
 * length in the stream asks for, before it looks whether the bytes are there.
 */
public final class ArrowBody implements ColumnValues {
  public static final String MEDIA_TYPE = "application/vnd.apache.arrow.stream";

  private static final int CONTINUATION = -1;
  private static final int MAX_COLUMNS = 10_000;
  private static final int DECIMAL_BYTES = 16;
  private static final int MAX_DECIMAL_DIGITS = 38;

  private interface Transfer {
    void move(int row, Cell to);
  }

  private final ByteBuffer stream;
  private final List<String> names = new ArrayList<>();
  private final List<Transfer> transfers = new ArrayList<>();

  /** By column, for those of texts. */
  private final Map<Integer, IntFunction<@Nullable String>> words = new HashMap<>();

  private final CharsetDecoder utf8 = UTF_8.newDecoder();
  private final RecordBatch batch = new RecordBatch();
  private final ByteBuffer body;
  private final int size;
  private CharBuffer chars = CharBuffer.allocate(0);
  private int nextBuffer;
  private long textBytes;

  /** Throws BAD_INPUT for a stream of any other shape. */
  public static ArrowBody of(byte[] bytes) {
    try {
      return new ArrowBody(bytes);
    } catch (IndexOutOfBoundsException
        | IllegalArgumentException
        | BufferUnderflowException
        | ArithmeticException _) {
      throw damaged();
    }
  }

  private ArrowBody(byte[] bytes) {
    stream = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    Schema schema = new Schema();
    next(MessageHeader.Schema, schema);
    body = next(MessageHeader.RecordBatch, batch);
    size = Math.toIntExact(batch.length());
    if (size < 0
        || schema.endianness() != Endianness.Little
        || batch.compression() != null
        || schema.fieldsLength() > MAX_COLUMNS
        || (stream.hasRemaining()
            && (stream.getInt() != CONTINUATION
                || stream.getInt() != 0
                || stream.hasRemaining()))) {
      throw damaged();
    }
    long nameBytes = 0;
    for (int column = 0; column < schema.fieldsLength(); column++) {
      Field field = schema.fields(column);
      // Fields may share their bytes, and so claim far more than the stream has.
      ByteBuffer name = field.nameAsByteBuffer();
      if (name == null
          || (nameBytes += name.remaining()) > bytes.length
          || batch.nodesLength() <= column
          || batch.nodes(column).length() != size) {
        throw damaged();
      }
      names.add(UTF_8.decode(name).toString());
      transfers.add(transferOf(field));
    }
  }

  /** Reads a message's header, and returns its body. */
  private ByteBuffer next(byte type, Table header) {
    if (stream.getInt() != CONTINUATION) {
      throw damaged();
    }
    Message message = Message.getRootAsMessage(take(stream.getInt()));
    if (message.headerType() != type || message.header(header) == null) {
      throw damaged();
    }
    return take(Math.toIntExact(message.bodyLength()));
  }

  private ByteBuffer take(int length) {
    ByteBuffer part = stream.slice(stream.position(), length);
    stream.position(stream.position() + length);
    return part;
  }

  private ByteBuffer buffer(long leastBytes) {
    if (nextBuffer >= batch.buffersLength()) {
      throw damaged();
    }
    Buffer place = batch.buffers(nextBuffer++);
    if (place.length() < leastBytes) {
      throw damaged();
    }
    return body.slice(Math.toIntExact(place.offset()), Math.toIntExact(place.length()))
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  private Transfer transferOf(Field field) {
    if (field.typeType() == Type.Null) {
      return (_, _) -> {};
    }
    boolean hasNulls = batch.nodes(transfers.size()).nullCount() > 0;
    ByteBuffer validity = buffer(hasNulls ? Math.ceilDiv(size, Byte.SIZE) : 0);
    Transfer value = field.dictionary() == null ? valuesOf(field) : null;
    if (value == null) {
      throw FurrowException.badInput(
          "the column '%.100s' must be int64, float64, decimal128, bool, string, date32, timestamp or null, without a dictionary"
              .formatted(names.getLast()));
    }
    if (hasNulls) {
      words.computeIfPresent(
          transfers.size(), (_, word) -> row -> isSet(validity, row) ? word.apply(row) : null);
    }
    return !hasNulls
        ? value
        : (row, to) -> {
          if (isSet(validity, row)) {
            value.move(row, to);
          }
        };
  }

  private @Nullable Transfer valuesOf(Field field) {
    return switch (field.typeType()) {
      case Type.Int ->
          field.type(new Int()) instanceof Int type
                  && type.bitWidth() == Long.SIZE
                  && type.isSigned()
              ? longs()
              : null;
      case Type.FloatingPoint ->
          field.type(new FloatingPoint()) instanceof FloatingPoint type
                  && type.precision() == Precision.DOUBLE
              ? doubles()
              : null;
      case Type.Decimal ->
          field.type(new Decimal()) instanceof Decimal type
                  && type.bitWidth() == Byte.SIZE * DECIMAL_BYTES
                  && Math.abs((long) type.scale()) <= MAX_DECIMAL_DIGITS
              ? decimals(type.scale())
              : null;
      case Type.Date ->
          field.type(new Date()) instanceof Date type && type.unit() == DateUnit.DAY
              ? dates()
              : null;
      case Type.Timestamp ->
          field.type(new Timestamp()) instanceof Timestamp type ? times(type) : null;
      case Type.Bool -> booleans();
      case Type.Utf8 -> texts();
      default -> null;
    };
  }

  private Transfer longs() {
    LongBuffer values = buffer((long) size * Long.BYTES).asLongBuffer();
    return (row, to) -> to.number(values.get(row));
  }

  /** NaN is how data frames spell null. */
  private Transfer doubles() {
    DoubleBuffer values = buffer((long) size * Double.BYTES).asDoubleBuffer();
    return (row, to) -> {
      if (!Double.isNaN(values.get(row))) {
        to.number(values.get(row));
      }
    };
  }

  private Transfer decimals(int scale) {
    LongBuffer halves = buffer((long) size * DECIMAL_BYTES).asLongBuffer();
    return (row, to) -> {
      long low = halves.get(2 * row);
      // Read as signed, the low half lacks one of the high half's units if its top bit is set.
      BigInteger high =
          BigInteger.valueOf(halves.get(2 * row + 1)).add(BigInteger.valueOf(low >>> 63));
      to.number(new BigDecimal(high.shiftLeft(Long.SIZE).add(BigInteger.valueOf(low)), scale));
    };
  }

  private Transfer dates() {
    IntBuffer days = buffer((long) size * Integer.BYTES).asIntBuffer();
    return (row, to) -> to.date(LocalDate.ofEpochDay(days.get(row)));
  }

  private @Nullable Transfer times(Timestamp type) {
    if (type.unit() < TimeUnit.SECOND || type.unit() > TimeUnit.NANOSECOND) {
      return null;
    }
    long perSecond = Math.powExact(1_000L, type.unit());
    boolean isInstant =
        type.timezoneAsByteBuffer() instanceof ByteBuffer zone && zone.hasRemaining();
    LongBuffer values = buffer((long) size * Long.BYTES).asLongBuffer();
    return (row, to) -> {
      long seconds = Math.floorDiv(values.get(row), perSecond);
      if (seconds < LocalDateTime.MIN.toEpochSecond(ZoneOffset.UTC)
          || seconds > LocalDateTime.MAX.toEpochSecond(ZoneOffset.UTC)) {
        throw to.refusal("is no time of any year");
      }
      Instant time =
          Instant.ofEpochSecond(
              seconds, Math.floorMod(values.get(row), perSecond) * (1_000_000_000 / perSecond));
      if (isInstant) {
        to.instant(time);
      } else {
        to.localTime(LocalDateTime.ofInstant(time, ZoneOffset.UTC));
      }
    };
  }

  private Transfer booleans() {
    ByteBuffer bits = buffer(Math.ceilDiv(size, Byte.SIZE));
    return (row, to) -> to.bool(isSet(bits, row));
  }

  /** Each column's offsets must rise, and columns must not share their texts. */
  private Transfer texts() {
    IntBuffer offsets = buffer(size == 0 ? 0 : (size + 1L) * Integer.BYTES).asIntBuffer();
    ByteBuffer bytes = buffer(0);
    textBytes += bytes.capacity() + (long) size * Integer.BYTES;
    for (int row = 0; row < size && textBytes <= body.capacity(); row++) {
      Objects.checkFromToIndex(offsets.get(row), offsets.get(row + 1), bytes.capacity());
    }
    if (textBytes > body.capacity()) {
      throw damaged();
    }
    ByteBuffer whole = bytes.duplicate();
    words.put(
        transfers.size(),
        row -> {
          int length = offsets.get(row + 1) - offsets.get(row);
          return length > 0 && UndeclaredNames.maySayDelete(length, whole.get(offsets.get(row)))
              ? UTF_8.decode(whole.slice(offsets.get(row), length)).toString()
              : null;
        });
    return (row, to) -> {
      bytes.limit(offsets.get(row + 1)).position(offsets.get(row));
      if (bytes.remaining() <= RowReader.MAX_TEXT_BYTES && isAscii(bytes)) {
        to.utf8(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
        return;
      }
      int room = Math.min(bytes.remaining(), RowReader.MAX_TEXT_BYTES + 2);
      chars = chars.capacity() < room ? CharBuffer.allocate(2 * room) : chars.clear();
      if (utf8.reset().decode(bytes, chars, true).isError()) {
        throw to.refusal("is not UTF-8");
      }
      if (bytes.hasRemaining()) {
        throw to.refusal("is over " + RowReader.MAX_TEXT_BYTES + " bytes");
      }
      to.text(chars.array(), 0, chars.position());
    };
  }

  private static boolean isAscii(ByteBuffer text) {
    int signs = 0;
    for (int at = text.position(); at < text.limit(); at++) {
      signs |= text.get(at);
    }
    return signs >= 0;
  }

  private static boolean isSet(ByteBuffer bits, int row) {
    return (bits.get(row >> 3) >> (row & 7) & 1) != 0;
  }

  private static FurrowException damaged() {
    return FurrowException.badInput(
        "the body must be a whole Arrow IPC stream of one uncompressed batch");
  }

  @Override
  public List<String> names() {
    return names;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public @Nullable String wordAt(int column, int row) {
    return words.get(column) instanceof IntFunction<@Nullable String> word ? word.apply(row) : null;
  }

  @Override
  public void put(int column, int row, Cell cell) {
    transfers.get(column).move(row, cell);
  }
}
