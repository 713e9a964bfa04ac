package dev.furrow.core.rows;

import dev.furrow.core.Bytes;
import dev.furrow.core.FieldType;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** One field of a batch. A null row holds 0, or an empty text. */
final class Column {
  private static final long[] NO_VALUES = {};
  private static final byte[] NO_TEXT = {};
  private static final TextColumn NO_TEXTS = TextColumn.empty(1);

  final boolean textual;
  final BitSet nulls;
  final TextColumn texts;

  /** A decoded column's numbers stay in the input, since a store reads each only once. */
  private final @Nullable PackedNumbers packed;

  private long[] values = NO_VALUES;

  Column(BitSet nulls, PackedNumbers packed) {
    this.textual = false;
    this.nulls = nulls;
    this.texts = NO_TEXTS;
    this.packed = packed;
  }

  Column(BitSet nulls, TextColumn texts) {
    this.textual = true;
    this.nulls = nulls;
    this.texts = texts;
    this.packed = null;
  }

  private Column(int capacity) {
    this.textual = false;
    this.nulls = new BitSet();
    this.texts = NO_TEXTS;
    this.packed = null;
    this.values = new long[capacity];
  }

  static Column empty(FieldType type, int capacity) {
    return type.kind() == FieldType.Kind.STRING
        ? new Column(new BitSet(), TextColumn.empty(capacity))
        : new Column(capacity);
  }

  /** An empty one for more rows of the same field. */
  Column successor(int capacity) {
    return textual ? new Column(new BitSet(), texts.successor(capacity)) : new Column(capacity);
  }

  Column withNulls(BitSet rows, int size) {
    Column copy = successor(size);
    for (int row = 0; row < size; row++) {
      if (rows.get(row) || nulls.get(row)) {
        copy.addNull(row);
      } else if (textual) {
        copy.texts.add(texts.bytes(), texts.offset(row), texts.length(row));
      } else {
        copy.set(row, value(row));
      }
    }
    return copy;
  }

  long value(int row) {
    return packed == null ? values[row] : packed.get(row);
  }

  void copyValues(int from, int to, long[] target, int offset) {
    if (packed == null) {
      System.arraycopy(values, from, target, offset, to - from);
    } else {
      packed.copy(from, to, target, offset);
    }
  }

  void writeValues(int size, Bytes.Writer out) {
    PackedNumbers.write(packed == null ? values : packed.toArray(size), size, out);
  }

  void set(int row, long value) {
    values[row] = value;
  }

  void grow(int capacity) {
    if (!textual) {
      values = Arrays.copyOf(values, capacity);
    }
  }

  void addNull(int row) {
    nulls.set(row);
    if (textual) {
      texts.add(NO_TEXT, 0, 0);
    }
  }
}
