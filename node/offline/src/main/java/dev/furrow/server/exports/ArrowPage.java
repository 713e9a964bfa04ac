package dev.furrow.server.exports;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.server.training.ArrowLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Rows of typed columns, as an Arrow IPC stream of one batch. Cells are added row by row. */
final class ArrowPage {
  private static final int DECIMAL_DIGITS = 38;

  private final Column[] columns;
  private int rows;
  private int next;
  private long textBytes;

  ArrowPage(List<Field> fields) {
    columns = fields.stream().map(Column::new).toArray(Column[]::new);
  }

  /** Null, a String, or a Long in its type's encoding. */
  void add(@Nullable Object value) {
    if (value instanceof Long bits) {
      addBits(bits);
    } else if (value instanceof String text) {
      addText(text);
    } else {
      addNull();
    }
  }

  void addNull() {
    columns[next].nulls.set(rows);
    addBits(columns[next].textEnd);
  }

  void addText(String text) {
    Column column = columns[next];
    byte[] room = column.roomFor(text.length());
    int seen = 0;
    for (int i = 0; i < text.length(); i++) {
      seen |= text.charAt(i);
      room[column.textEnd + i] = (byte) text.charAt(i);
    }
    if (seen < 0x80) {
      endText(column, text.length());
    } else {
      addText(text.getBytes(UTF_8));
    }
  }

  void addText(byte[] utf8) {
    Column column = columns[next];
    System.arraycopy(utf8, 0, column.roomFor(utf8.length), column.textEnd, utf8.length);
    endText(column, utf8.length);
  }

  private void endText(Column column, int length) {
    column.textEnd += length;
    textBytes += length;
    addBits(column.textEnd);
  }

  void addBits(long bits) {
    Column column = columns[next];
    if (rows == column.cells.length) {
      column.cells = Arrays.copyOf(column.cells, 4 * rows);
    }
    column.cells[rows] = bits;
    if (++next == columns.length) {
      next = 0;
      rows++;
    }
  }

  int rows() {
    return rows;
  }

  /** Keeps only the first so many rows. */
  void truncate(int kept) {
    for (Column column : columns) {
      column.nulls.clear(kept, rows + 1);
      int end = kept == 0 || column.textEnd == 0 ? 0 : (int) column.cells[kept - 1];
      textBytes -= column.textEnd - end;
      column.textEnd = end;
    }
    rows = kept;
    next = 0;
  }

  long bytes() {
    return textBytes + (long) Long.BYTES * rows * columns.length;
  }

  /**
   * @param cursor the next page's, or empty after the last. It goes in the body, since a gateway
   *     may drop a header.
   */
  byte[] stream(String cursor) {
    assert next == 0 : "a row is unfinished";
    ArrowLayout layout = new ArrowLayout(rows);
    List<Column> all = List.of(columns);
    all.forEach(column -> column.layOut(layout));
    return layout.stream(
        new Schema(all.stream().map(Column::described).toList(), Map.of("furrow.next", cursor)),
        (_, places) -> all.forEach(column -> column.fill(places)));
  }

  private final class Column {
    final Field field;
    final BitSet nulls = new BitSet();

    /** For a text, where it ends. */
    long[] cells = new long[64];

    byte[] texts = {};
    int textEnd;

    Column(Field field) {
      this.field = field;
    }

    byte[] roomFor(int length) {
      if (texts.length - textEnd < length) {
        texts = Arrays.copyOf(texts, 2 * (textEnd + length));
      }
      return texts;
    }

    org.apache.arrow.vector.types.pojo.Field described() {
      FieldType type = field.type();
      return org.apache.arrow.vector.types.pojo.Field.nullable(
          field.name(),
          switch (type.kind()) {
            case STRING -> new ArrowType.Utf8();
            case LONG -> new ArrowType.Int(Long.SIZE, true);
            case DOUBLE -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
            case BOOLEAN -> new ArrowType.Bool();
            case TIMESTAMP -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC");
            case DECIMAL -> new ArrowType.Decimal(DECIMAL_DIGITS, type.scale(), 2 * Long.SIZE);
          });
    }

    void layOut(ArrowLayout layout) {
      int absent = nulls.cardinality();
      long bitmap = Math.ceilDiv(rows, Byte.SIZE);
      switch (field.type().kind()) {
        case STRING -> layout.addColumn(absent, bitmap, (rows + 1L) * Integer.BYTES, textEnd);
        case BOOLEAN -> layout.addColumn(absent, bitmap, bitmap);
        case DECIMAL -> layout.addColumn(absent, bitmap, 2L * Long.BYTES * rows);
        case LONG, DOUBLE, TIMESTAMP -> layout.addColumn(absent, bitmap, (long) Long.BYTES * rows);
      }
    }

    void fill(Iterator<ByteBuffer> places) {
      BitSet present = new BitSet();
      present.set(0, rows);
      present.andNot(nulls);
      places.next().put(present.toByteArray());
      ByteBuffer values = places.next();
      switch (field.type().kind()) {
        case STRING -> {
          for (int row = 0; row < rows; row++) {
            values.putInt((row + 1) * Integer.BYTES, (int) cells[row]);
          }
          places.next().put(texts, 0, textEnd);
        }
        case BOOLEAN -> {
          for (int row = 0; row < rows; row++) {
            values.put(row >> 3, (byte) (values.get(row >> 3) | cells[row] << (row & 7)));
          }
        }
        case DECIMAL -> {
          for (int row = 0; row < rows; row++) {
            values.putLong(cells[row]).putLong(cells[row] >> 63);
          }
        }
        case LONG, DOUBLE, TIMESTAMP -> values.asLongBuffer().put(cells, 0, rows);
      }
    }
  }
}
