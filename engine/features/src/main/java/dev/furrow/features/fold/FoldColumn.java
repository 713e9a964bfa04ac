package dev.furrow.features.fold;

import dev.furrow.core.FieldType;
import dev.furrow.features.expr.Expr;
import dev.furrow.store.Block;
import dev.furrow.store.Dictionary;
import dev.furrow.store.NarrowColumns;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One column of a {@link Batch}. While all its values are {@linkplain Block#NARROW narrow} it holds
 * them as ints, of which a vector takes twice as many.
 */
final class FoldColumn {
  private final UncodedTexts uncoded;
  private final NarrowColumns narrow;
  private final int number;
  private final long[] longs = new long[Batch.CAPACITY];
  private final long[] nulls = new long[Batch.WORDS];
  private final long[] presentInBlock = new long[Batch.WORDS];
  private @Nullable Dictionary dictionary;
  private int field;

  /** Null if its values are stored. */
  private @Nullable Expr formula;

  private boolean isString;
  private boolean isNarrow;
  private boolean hasNulls;
  private int size;

  /** How many values are in {@link #longs}. */
  private int widened;

  FoldColumn(UncodedTexts uncoded, NarrowColumns narrow, int number) {
    this.narrow = narrow;
    this.number = number;
    this.uncoded = uncoded;
  }

  void hold(Expr column) {
    if (column instanceof Expr.Variable variable) {
      field = variable.slot();
      formula = null;
    } else {
      formula = column;
    }
    isString = column.type().kind() == FieldType.Kind.STRING;
  }

  void clear(boolean prefersNarrow) {
    if (hasNulls) {
      Arrays.fill(nulls, 0);
    }
    isNarrow = prefersNarrow;
    hasNulls = false;
    size = 0;
    widened = 0;
  }

  /**
   * Appends its variable of a block's rows {@code [from, to)}, once the narrow columns have them.
   */
  void append(Block block, int from, int to) {
    if (formula != null) {
      return;
    }
    if (size == 0 && isString) {
      dictionary = block.dictionary(field); // every block of a table has the same
    }
    isNarrow = narrow.field(number) != NarrowColumns.DROPPED;
    if (!isNarrow) {
      appendWide(block, from, to);
    }
    if (isNarrow ? narrow.hasNulls(number) : field >= 0 && block.hasNulls(field)) {
      for (int word = from >> 6; word <= (to - 1) >> 6; word++) {
        presentInBlock[word] = block.presentBits(field, word);
      }
      Bits.setWhereClear(presentInBlock, from, to, nulls, size);
      hasNulls = true;
    }
    size += to - from;
  }

  private void appendWide(Block block, int from, int to) {
    long[] target = longs();
    if (field == Measure.EVENT_TIME.slot()) {
      block.times(from, to, target, size);
    } else {
      block.values(field, from, to, target, size);
    }
    widened = size + to - from;
    if (isString) {
      for (int i = size; i < widened; i++) {
        if (target[i] < 0) {
          target[i] = uncoded.code(block.text(field, from + i - size));
        }
      }
    }
  }

  /** Works out its values if they are not stored, once the batch has all its rows. */
  void compute(Batch.WordFrame frame, int rows) {
    if (formula == null) {
      return;
    }
    long[] values = frame.borrow();
    long usedBits = 0;
    for (int word = 0; word < Bits.words(rows); word++) {
      long wanted = frame.begin(word);
      long absent =
          isString ? codeTexts(formula, frame, values) : formula.bitsOfRows(frame, wanted, values);
      nulls[word] = absent & wanted;
      hasNulls |= nulls[word] != 0;
      usedBits |= keep(word, frame.count(), values);
    }
    frame.giveBack(values);
    isNarrow &= usedBits < Block.NARROW && !isString;
    size = rows;
    widened = rows;
  }

  /** Returns the rows that are null. */
  private long codeTexts(Expr texts, Batch.WordFrame frame, long[] codes) {
    long absent = 0;
    for (int row = 0; row < frame.count(); row++) {
      frame.moveTo(row);
      String text = texts.text(frame);
      codes[row] = text == null ? 0 : uncoded.code(text);
      absent |= frame.takeNull() || text == null ? 1L << row : 0;
    }
    return absent;
  }

  /** Takes a word's values, with 0 for a null, and returns the bits that their sizes use. */
  private long keep(int word, int count, long[] values) {
    int first = word << 6;
    int[] ints = ints();
    long absent = nulls[word];
    long usedBits = 0;
    for (int row = 0; row < count; row++) {
      long value = values[row] & (((absent >>> row) & 1) - 1);
      longs[first + row] = value;
      ints[start() + first + row] = (int) value;
      usedBits |= value ^ (value >> 63);
    }
    return usedBits;
  }

  /** Makes whatever is in {@link #ints} its values, for a {@link KernelWarmUp}. */
  void pretend(int rows, boolean mayHaveNulls) {
    hasNulls = mayHaveNulls;
    size = rows;
  }

  int size() {
    return size;
  }

  boolean isString() {
    return isString;
  }

  boolean isNarrow() {
    return isNarrow;
  }

  /**
   * The values of a narrow column, from its {@link #start} on. Past its size they are undefined.
   */
  int[] ints() {
    return narrow.values();
  }

  int start() {
    return NarrowColumns.startOf(number);
  }

  long[] longs() {
    int[] ints = ints();
    for (int row = widened; row < size; row++) {
      longs[row] = ints[start() + row];
    }
    widened = size;
    return longs;
  }

  long value(int row) {
    return isNarrow ? ints()[start() + row] : longs[row];
  }

  /** Copies the values of so many rows to the start of an array. */
  void copy(int first, int count, long[] target) {
    if (!isNarrow) {
      System.arraycopy(longs, first, target, 0, count);
      return;
    }
    int[] ints = ints();
    for (int row = 0; row < count; row++) {
      target[row] = ints[start() + first + row];
    }
  }

  boolean isNull(int row) {
    return hasNulls && (nulls[row >> 6] >>> row & 1) != 0;
  }

  boolean hasNulls() {
    return hasNulls;
  }

  long present(int word) {
    return hasNulls ? ~nulls[word] : -1;
  }

  Dictionary dictionary() {
    return Objects.requireNonNull(dictionary);
  }

  /** The string that a value of this column stands for. */
  String text(int code) {
    return code < UncodedTexts.FIRST_CODE ? dictionary().text(code) : uncoded.text(code);
  }
}
