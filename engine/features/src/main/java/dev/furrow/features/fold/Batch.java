package dev.furrow.features.fold;

import dev.furrow.features.expr.Condition;
import dev.furrow.features.expr.RowsFrame;
import dev.furrow.store.NarrowColumns;
import dev.furrow.store.Slice;
import dev.furrow.store.block.Columns;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Decoded rows waiting to be folded. Pieces of slices are gathered end to end, so that thirty
 * blocks of three rows cost two words of filtering rather than thirty.
 */
final class Batch {
  static final int CAPACITY = 1024;
  static final int WORDS = CAPACITY / Long.SIZE;

  private final UncodedTexts uncoded;
  private final NarrowColumns narrow = new NarrowColumns();
  private final WordFrame frame = new WordFrame();
  private final long[] dead = new long[WORDS];
  private final int[] pieceStarts = new int[CAPACITY + 1];
  private final long[] piecePlaces = new long[CAPACITY];
  private FoldColumn[] columns = {};
  private ColumnNumbers variables = new ColumnNumbers();
  private boolean prefersNarrow;
  private boolean hasDead;
  private int pieces;
  private int size;

  Batch(UncodedTexts uncoded) {
    this.uncoded = uncoded;
  }

  void begin(ColumnNumbers next) {
    variables = next;
    if (columns.length < variables.size()) {
      columns =
          IntStream.range(0, variables.size())
              .mapToObj(column -> new FoldColumn(uncoded, narrow, column))
              .toArray(FoldColumn[]::new);
    }
    for (int column = 0; column < variables.size(); column++) {
      columns[column].hold(variables.get(column));
    }
    uncoded.clear();
    clear();
  }

  void clear() {
    prefersNarrow = KernelWarmUp.vectorsAreFast();
    variables.assignTo(narrow);
    for (int column = 0; column < variables.size(); column++) {
      columns[column].clear(prefersNarrow);
      if (!prefersNarrow) {
        narrow.drop(column);
      }
    }
    if (hasDead) {
      Arrays.fill(dead, 0);
      hasDead = false;
    }
    pieces = 0;
    size = 0;
  }

  /** Appends a slice's rows {@code [from, to)} as one piece. */
  void append(Slice slice, int from, int to, long firstPlace) {
    slice.block().narrowValues(narrow, from, to, size);
    for (int column = 0; column < variables.size(); column++) {
      columns[column].append(slice.block(), from, to);
    }
    if (slice.isMasked()) {
      Bits.setWhereClear(slice.liveMask(), from, to, dead, size);
      hasDead = true;
    }
    size += to - from;
    piecePlaces[pieces++] = firstPlace;
    pieceStarts[pieces] = size;
  }

  /** Fills the columns that are computed from others. Call it after the last piece. */
  void compute() {
    for (int column = 0; column < variables.size(); column++) {
      columns[column].compute(frame, size);
    }
  }

  int size() {
    return size;
  }

  long heldBytes() {
    return (long) columns.length * CAPACITY * (Integer.BYTES + Long.BYTES);
  }

  int words() {
    return Bits.words(size);
  }

  /** If not, it uses no vectors, and no column is narrow. */
  boolean prefersNarrow() {
    return prefersNarrow;
  }

  /** The values of all its narrow columns. */
  int[] ints() {
    return narrow.values();
  }

  FoldColumn column(int column) {
    return columns[column];
  }

  /** Takes the rows that are not visible out of a selection. */
  void dropDead(Selection rows) {
    for (int word = 0; hasDead && word < WORDS; word++) {
      rows.words[word] &= ~dead[word];
    }
  }

  int pieces() {
    return pieces;
  }

  /** The first row of a piece, which is also the end of the one before. */
  int startOf(int piece) {
    return pieceStarts[piece];
  }

  /** Where a row of a piece came from; see {@link Fold#place}. */
  long placeOf(int piece, int row) {
    return piecePlaces[piece] + row - pieceStarts[piece];
  }

  UncodedTexts uncoded() {
    return uncoded;
  }

  /** The rows of a word for which a condition holds. */
  long test(Condition condition, int word) {
    return frame.holding(condition, frame.begin(word));
  }

  /** The rows of one word at a time, as the variables of an expression. */
  final class WordFrame extends RowsFrame {
    private int word;
    private int row;

    /** Returns the word's rows. */
    long begin(int next) {
      word = next;
      return Columns.rowBits(size, word);
    }

    @Override
    protected int count() {
      return Bits.endOf(word, size) - (word << 6);
    }

    @Override
    protected void moveTo(int rowOfWord) {
      row = (word << 6) + rowOfWord;
    }

    @Override
    protected long copy(int slot, long[] values) {
      FoldColumn column = ofSlot(slot);
      column.copy(word << 6, count(), values);
      return ~column.present(word);
    }

    @Override
    protected long variable(int slot) {
      FoldColumn column = ofSlot(slot);
      return column.isNull(row) ? nullValue() : column.value(row);
    }

    @Override
    protected boolean isNull(int slot) {
      return ofSlot(slot).isNull(row);
    }

    @Override
    protected long bits(int slot) {
      return ofSlot(slot).value(row);
    }

    @Override
    protected String text(int slot) {
      return ofSlot(slot).text((int) bits(slot));
    }

    private FoldColumn ofSlot(int slot) {
      return columns[variables.ofSlot(slot)];
    }
  }
}
