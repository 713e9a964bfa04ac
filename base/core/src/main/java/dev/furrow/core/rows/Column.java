package dev.furrow.core.rows;

import dev.furrow.core.FieldType;
import java.util.Arrays;
import java.util.BitSet;

/** One field of a batch. A null row holds 0, or an empty text. */
final class Column {
  private static final long[] NO_VALUES = {};
  private static final byte[] NO_TEXT = {};
  private static final TextColumn NO_TEXTS = TextColumn.empty(1);

  final boolean textual;
  final BitSet nulls;
  final TextColumn texts;
  long[] values;

  Column(BitSet nulls, long[] values) {
    this.textual = false;
    this.nulls = nulls;
    this.texts = NO_TEXTS;
    this.values = values;
  }

  Column(BitSet nulls, TextColumn texts) {
    this.textual = true;
    this.nulls = nulls;
    this.texts = texts;
    this.values = NO_VALUES;
  }

  static Column empty(FieldType type, int capacity) {
    return type.kind() == FieldType.Kind.STRING
        ? new Column(new BitSet(), TextColumn.empty(capacity))
        : new Column(new BitSet(), new long[capacity]);
  }

  /** An empty one for more rows of the same field. */
  Column successor(int capacity) {
    return textual
        ? new Column(new BitSet(), texts.successor(capacity))
        : new Column(new BitSet(), new long[capacity]);
  }

  Column withNulls(BitSet rows, int size) {
    Column copy = successor(size);
    for (int row = 0; row < size; row++) {
      if (rows.get(row) || nulls.get(row)) {
        copy.addNull(row);
      } else if (textual) {
        copy.texts.add(texts.bytes(), texts.offset(row), texts.length(row));
      } else {
        copy.values[row] = values[row];
      }
    }
    return copy;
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
