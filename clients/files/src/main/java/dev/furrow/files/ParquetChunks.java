package dev.furrow.files;

import dev.furrow.core.Bytes;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.xerial.snappy.Snappy;

/**
 * Encodes the columns of one Parquet row group, each as one page: with a dictionary if it has few
 * values, and otherwise plain. It uses only what the first version of the format has.
 */
final class ParquetChunks {
  /** The rows {@code [from, to)} of a piece. */
  record Rows(ArrowPiece piece, int from, int to) {}

  /** The metadata's offsets count from the first of the bytes. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Chunk(ColumnMetaData metadata, byte[] bytes) {}

  private static final int DECIMAL_DIGITS = 38;
  private static final int DECIMAL_BYTES = 16;
  private static final int MOST_CODES = 2048;
  private static final int SLOT_BITS = 13;
  private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The longest run of packed values that other writers make, and so that every reader takes. */
  private static final int RUN_VALUES = 504;

  private final List<Rows> group;
  private final int rows;

  /** Of each row, 1 if it is not null. */
  private final int[] levels;

  /**
   * Of each row that is not null: its bits. A text of under eight bytes is those, below its length.
   * A longer one is negative, and says where it is in {@link #longTexts}.
   */
  private final long[] values;

  private final int[] codes;
  private int count;

  /** Open addressing. A slot is a code plus one, or 0. */
  private final short[] slots = new short[1 << SLOT_BITS];

  private final long[] dictionary = new long[MOST_CODES];
  private final Bytes.Writer longTexts = new Bytes.Writer();
  private final Bytes.Writer page = new Bytes.Writer();

  ParquetChunks(List<Rows> group) {
    this.group = group;
    rows = group.stream().mapToInt(part -> part.to - part.from).sum();
    levels = new int[rows];
    values = new long[rows];
    codes = new int[rows];
  }

  static SchemaElement describe(Field field) {
    SchemaElement column =
        new SchemaElement(field.name()).setRepetition_type(FieldRepetitionType.OPTIONAL);
    int scale = field.type().scale();
    return switch (field.type().kind()) {
      case LONG -> column.setType(Type.INT64);
      case DOUBLE -> column.setType(Type.DOUBLE);
      case BOOLEAN -> column.setType(Type.BOOLEAN);
      case STRING ->
          column
              .setType(Type.BYTE_ARRAY)
              .setConverted_type(ConvertedType.UTF8)
              .setLogicalType(LogicalType.STRING(new StringType()));
      case TIMESTAMP ->
          column
              .setType(Type.INT64)
              .setConverted_type(ConvertedType.TIMESTAMP_MICROS)
              .setLogicalType(
                  LogicalType.TIMESTAMP(
                      new TimestampType(true, TimeUnit.MICROS(new MicroSeconds()))));
      case DECIMAL ->
          column
              .setType(Type.FIXED_LEN_BYTE_ARRAY)
              .setType_length(DECIMAL_BYTES)
              .setConverted_type(ConvertedType.DECIMAL)
              .setPrecision(DECIMAL_DIGITS)
              .setScale(scale)
              .setLogicalType(LogicalType.DECIMAL(new DecimalType(scale, DECIMAL_DIGITS)));
    };
  }

  Chunk encode(int index, Field field) throws IOException {
    FieldType.Kind kind = field.type().kind();
    gather(index, kind);
    Type type = describe(field).getType();
    ColumnMetaData metadata =
        new ColumnMetaData()
            .setType(type)
            .setPath_in_schema(List.of(field.name()))
            .setCodec(CompressionCodec.SNAPPY)
            .setNum_values(rows)
            .setStatistics(statistics(type));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    int distinct = kind == FieldType.Kind.BOOLEAN ? 0 : findCodes(kind == FieldType.Kind.STRING);
    if (distinct > 0) {
      page.clear();
      writePlain(dictionary, distinct, kind);
      PageHeader header =
          new PageHeader()
              .setType(PageType.DICTIONARY_PAGE)
              .setDictionary_page_header(
                  new DictionaryPageHeader(distinct, Encoding.PLAIN_DICTIONARY));
      endPage(header, metadata.setDictionary_page_offset(0), out);
    }
    page.clear();
    writeLevels();
    if (distinct > 0) {
      int width = Math.max(1, Integer.SIZE - Integer.numberOfLeadingZeros(distinct - 1));
      pack(codes, count, width, page.int8(width));
    } else {
      writePlain(values, count, kind);
    }
    Encoding encoding = distinct > 0 ? Encoding.PLAIN_DICTIONARY : Encoding.PLAIN;
    metadata.setEncodings(List.of(encoding, Encoding.RLE)).setData_page_offset(out.size());
    endPage(
        new PageHeader()
            .setType(PageType.DATA_PAGE)
            .setData_page_header(new DataPageHeader(rows, encoding, Encoding.RLE, Encoding.RLE)),
        metadata,
        out);
    return new Chunk(metadata.setTotal_compressed_size(out.size()), out.toByteArray());
  }

  private void gather(int index, FieldType.Kind kind) {
    longTexts.clear();
    count = 0;
    int level = 0;
    for (Rows part : group) {
      ArrowPiece.Column column = part.piece.column(index);
      int length = part.to - part.from;
      if (column.nulls() == 0 && isWord(kind)) {
        column.values().asLongBuffer().get(part.from, values, count, length);
        Arrays.fill(levels, level, level + length, 1);
        count += length;
        level += length;
        continue;
      }
      for (int row = part.from; row < part.to; row++) {
        levels[level++] = column.isPresent(row) ? 1 : 0;
        if (column.isPresent(row)) {
          values[count++] = take(column, row, kind);
        }
      }
    }
  }

  private static boolean isWord(FieldType.Kind kind) {
    return kind == FieldType.Kind.LONG
        || kind == FieldType.Kind.DOUBLE
        || kind == FieldType.Kind.TIMESTAMP;
  }

  private static int offsetOf(int row, ByteBuffer offsets) {
    return offsets.getInt(row * Integer.BYTES);
  }

  private long take(ArrowPiece.Column column, int row, FieldType.Kind kind) {
    return switch (kind) {
      case LONG, DOUBLE, TIMESTAMP -> column.values().getLong(row * Long.BYTES);
      case BOOLEAN -> ArrowPiece.isSet(column.values(), row) ? 1 : 0;
      case DECIMAL -> column.values().getLong(row * DECIMAL_BYTES); // A field's fits in a long.
      case STRING -> takeText(column, row);
    };
  }

  private long takeText(ArrowPiece.Column column, int row) {
    int start = offsetOf(row, column.values());
    int length = offsetOf(row + 1, column.values()) - start;
    byte[] stream = column.texts().array();
    int at = column.texts().arrayOffset() + start;
    if (length < Long.BYTES) {
      // A stream ends with eight bytes that belong to no column.
      long bytes = (long) WORDS.get(stream, at) & ((1L << (Byte.SIZE * length)) - 1);
      return (long) length << LENGTH_SHIFT | bytes;
    }
    long place = longTexts.size();
    longTexts.raw(stream, at, length);
    return ~(place << Integer.SIZE | length);
  }

  /** A range lets a query of some times or numbers skip the group. */
  private Statistics statistics(Type type) {
    Statistics statistics = new Statistics().setNull_count(rows - count);
    if (type != Type.INT64 || count == 0) {
      return statistics;
    }
    long least = values[0];
    long most = values[0];
    for (int i = 0; i < count; i++) {
      least = Math.min(least, values[i]);
      most = Math.max(most, values[i]);
    }
    return statistics.setMin_value(littleEndian(least)).setMax_value(littleEndian(most));
  }

  private static byte[] littleEndian(long value) {
    return ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(value).array();
  }

  /** Returns the size of the dictionary, or 0 if it would be too large. */
  private int findCodes(boolean areTexts) {
    Arrays.fill(slots, (short) 0);
    int distinct = 0;
    for (int i = 0; i < count; i++) {
      long value = values[i];
      boolean isLongText = areTexts && value < 0;
      long hash = isLongText ? hashOfText(value) : value ^ (value >>> Integer.SIZE);
      int slot = (int) ((hash * 0x9E3779B97F4A7C15L) >>> -SLOT_BITS);
      while (slots[slot] != 0
          && !(isLongText
              ? isSameText(dictionary[slots[slot] - 1], value)
              : dictionary[slots[slot] - 1] == value)) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] == 0) {
        if (distinct == MOST_CODES) {
          return 0;
        }
        dictionary[distinct++] = value;
        slots[slot] = (short) distinct;
      }
      codes[i] = slots[slot] - 1;
    }
    return distinct;
  }

  private static int startOf(long longText) {
    return (int) (~longText >>> Integer.SIZE);
  }

  private static int endOf(long longText) {
    return startOf(longText) + (int) ~longText;
  }

  private byte[] textBytes() {
    return longTexts.reserve(0).array();
  }

  private long hashOfText(long longText) {
    return EntityKey.hash(textBytes(), startOf(longText), endOf(longText) - startOf(longText));
  }

  private boolean isSameText(long any, long longText) {
    byte[] bytes = textBytes();
    return any < 0
        && Arrays.equals(
            bytes, startOf(any), endOf(any), bytes, startOf(longText), endOf(longText));
  }

  private void writePlain(long[] some, int length, FieldType.Kind kind) {
    switch (kind) {
      case LONG, DOUBLE, TIMESTAMP -> {
        claim(length * Long.BYTES, page).asLongBuffer().put(some, 0, length);
      }
      case DECIMAL -> {
        ByteBuffer target = claim(length * DECIMAL_BYTES, page).order(ByteOrder.BIG_ENDIAN);
        for (int i = 0; i < length; i++) {
          target.putLong(some[i] >> 63).putLong(some[i]);
        }
      }
      case STRING -> {
        for (int i = 0; i < length; i++) {
          writeText(some[i]);
        }
      }
      case BOOLEAN -> {
        byte[] bits = new byte[Math.ceilDiv(length, Byte.SIZE)];
        for (int i = 0; i < length; i++) {
          bits[i >> 3] |= (byte) (some[i] << (i & 7));
        }
        page.raw(bits, 0, bits.length);
      }
    }
  }

  private void writeText(long text) {
    if (text < 0) {
      page.int32(endOf(text) - startOf(text))
          .raw(textBytes(), startOf(text), endOf(text) - startOf(text));
    } else {
      int length = (int) (text >>> LENGTH_SHIFT);
      ByteBuffer out = page.int32(length).reserve(Long.BYTES);
      out.putLong(out.position(), text).position(out.position() + length);
    }
  }

  private static ByteBuffer claim(int length, Bytes.Writer out) {
    ByteBuffer all = out.reserve(length);
    ByteBuffer part = all.slice(all.position(), length).order(ByteOrder.LITTLE_ENDIAN);
    all.position(all.position() + length);
    return part;
  }

  private void writeLevels() {
    Bytes.Writer runs = new Bytes.Writer();
    if (count == rows) {
      runs.varint((long) rows << 1).int8(1);
    } else {
      pack(levels, rows, 1, runs);
    }
    claim(Integer.BYTES, page).putInt(runs.size());
    page.raw(runs.toArray(), 0, runs.size());
  }

  /** As runs of the format's hybrid encoding, whose values come in eights, the lowest bit first. */
  private static void pack(int[] numbers, int length, int width, Bytes.Writer out) {
    byte[] run = new byte[RUN_VALUES / Byte.SIZE * width + Long.BYTES];
    ByteBuffer words = ByteBuffer.wrap(run).order(ByteOrder.LITTLE_ENDIAN);
    for (int first = 0; first < length; first += RUN_VALUES) {
      int end = Math.min(length, first + RUN_VALUES);
      long bits = 0;
      int held = 0;
      int at = 0;
      for (int i = first; i < end; i++) {
        bits |= (long) numbers[i] << held;
        held += width;
        if (held >= Integer.SIZE) {
          words.putInt(at, (int) bits);
          at += Integer.BYTES;
          bits >>>= Integer.SIZE;
          held -= Integer.SIZE;
        }
      }
      Arrays.fill(run, at, run.length, (byte) 0);
      words.putInt(at, (int) bits);
      int eights = Math.ceilDiv(end - first, Byte.SIZE);
      out.varint(eights << 1 | 1).raw(run, 0, eights * width);
    }
  }

  private void endPage(PageHeader header, ColumnMetaData metadata, ByteArrayOutputStream out)
      throws IOException {
    byte[] packed = new byte[Snappy.maxCompressedLength(page.size())];
    int length = Snappy.compress(page.reserve(0).array(), 0, page.size(), packed, 0);
    CRC32 checksum = new CRC32();
    checksum.update(packed, 0, length);
    header.setUncompressed_page_size(page.size()).setCompressed_page_size(length);
    int before = out.size();
    Util.writePageHeader(header.setCrc((int) checksum.getValue()), out);
    metadata.setTotal_uncompressed_size(
        metadata.getTotal_uncompressed_size() + out.size() - before + page.size());
    out.write(packed, 0, length);
  }
}
