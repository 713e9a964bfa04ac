package dev.furrow.server.exports;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.Bytes;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.server.training.ArrowLayout;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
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
      addText(text.getBytes(UTF_8));
    } else {
      columns[next].nulls.set(rows);
      addBits(columns[next].texts.size());
    }
  }

  void addText(byte[] utf8) {
    Bytes.Writer texts = columns[next].texts.raw(utf8, 0, utf8.length);
    textBytes += utf8.length;
    addBits(texts.size());
  }

  void addBits(long bits) {
    columns[next].cells.add(bits);
    if (++next == columns.length) {
      next = 0;
      rows++;
    }
  }

  long bytes() {
    return textBytes + (long) Long.BYTES * rows * columns.length;
  }

  byte[] stream() {
    assert next == 0 : "a row is unfinished";
    ArrowLayout layout = new ArrowLayout(rows);
    List<Column> all = List.of(columns);
    all.forEach(column -> column.layOut(layout));
    return layout.stream(
        new Schema(all.stream().map(Column::described).toList()),
        (_, places) -> all.forEach(column -> column.fill(places)));
  }

  private final class Column {
    final Field field;
    final BitSet nulls = new BitSet();

    /** For a text, where it ends. */
    final LongArrayList cells = new LongArrayList();

    final Bytes.Writer texts = new Bytes.Writer();

    Column(Field field) {
      this.field = field;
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
        case STRING -> layout.addColumn(absent, bitmap, (rows + 1L) * Integer.BYTES, texts.size());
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
      long[] words = cells.elements();
      switch (field.type().kind()) {
        case STRING -> {
          for (int row = 0; row < rows; row++) {
            values.putInt((row + 1) * Integer.BYTES, (int) words[row]);
          }
          places.next().put(texts.toArray());
        }
        case BOOLEAN -> {
          for (int row = 0; row < rows; row++) {
            values.put(row >> 3, (byte) (values.get(row >> 3) | words[row] << (row & 7)));
          }
        }
        case DECIMAL -> {
          for (int row = 0; row < rows; row++) {
            values.putLong(words[row]).putLong(words[row] >> 63);
          }
        }
        case LONG, DOUBLE, TIMESTAMP -> values.asLongBuffer().put(words, 0, rows);
      }
    }
  }
}
