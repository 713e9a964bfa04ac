package dev.furrow.store.memory;

import dev.furrow.core.Level;
import dev.furrow.store.block.ColumnSurvey;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.Rows;
import java.util.Arrays;

/**
 * A few rows on their way into a {@link MemTable}, a column at a time, so few that they stay in the
 * processor's cache. The words of presence bits follow the columns, as if they were more of them.
 */
public final class RowRun {
  public static final int MAX_ROWS = 256;
  private static final int MAX_CELLS = 4096;
  private static final byte[] NO_KEYS = {};

  /** How much text each row keeps outside the dictionaries, and one more for each such text. */
  final long[] textBytes = new long[MAX_ROWS];

  /** See {@link Tail}. */
  final byte[] marks = new byte[MAX_ROWS];

  final long[] hashes = new long[MAX_ROWS];
  final int[] keyStarts = new int[MAX_ROWS + 1];
  byte[] keys = NO_KEYS;

  // Once a row is stored: its entity, and the head that it gave that.
  final int[] entities = new int[MAX_ROWS];
  final long[] heads = new long[MAX_ROWS];

  private final ColumnSurvey survey = new ColumnSurvey();
  private long[] cells = {};
  private int width;
  private int size;

  /** A run becomes one batch of a spill. */
  public static int mostRows(int width, Level level) {
    return Math.clamp(MAX_CELLS / Rows.strideOf(width), 1, SpilledBatch.mostRows(level));
  }

  /**
   * Starts over with rows of zeros. Their first so many columns are present, bar the availability.
   *
   * @param keyBytes where their entities' keys are, end to end
   */
  public void reset(int newWidth, int rows, int present, byte[] keyBytes) {
    keys = keyBytes;
    width = newWidth;
    size = rows;
    if (cells.length < start(stride())) {
      cells = new long[Math.max(MAX_CELLS, start(stride()))];
    }
    Arrays.fill(cells, 0, start(width), 0);
    Arrays.fill(textBytes, 0, rows, 0);
    Arrays.fill(marks, 0, rows, (byte) 0);
    for (int word = 0; word < stride() - width; word++) {
      long bits = Columns.rowBits(present, word) & ~(word == 0 ? 1L << Columns.AVAILABLE : 0);
      Arrays.fill(cells, start(width + word), start(width + word + 1), bits);
    }
  }

  public void set(int column, int row, long value) {
    cells[start(column) + row] = value;
  }

  public void fill(int column, long value) {
    Arrays.fill(cells, start(column), start(column + 1), value);
  }

  public void setEntity(int row, long hash, int keyOffset, int keyLength) {
    hashes[row] = hash;
    keyStarts[row] = keyOffset;
    keyStarts[row + 1] = keyOffset + keyLength;
  }

  int keyLength(int row) {
    return keyStarts[row + 1] - keyStarts[row];
  }

  public void setText(int column, int row, long reference, int length) {
    set(column, row, reference);
    textBytes[row] += length + 1L;
  }

  public void setPresent(int column, int row, long value) {
    set(column, row, value);
    cells[start(width + (column >>> 6)) + row] |= 1L << column;
  }

  public void clear(int column, int row) {
    set(column, row, 0);
    cells[start(width + (column >>> 6)) + row] &= ~(1L << column);
  }

  /** Lets go of the write that the rows came from. */
  void release() {
    keys = NO_KEYS;
  }

  long cell(int column, int row) {
    return cells[start(column) + row];
  }

  /** It is valid until the next call. */
  ColumnSurvey range(int column) {
    return survey.ofRange(cells, start(column), start(column + 1));
  }

  boolean hasRetractions() {
    ColumnSurvey kinds = survey.ofBits(cells, start(Columns.KIND), start(Columns.KIND + 1));
    return (kinds.somewhere & Columns.RETRACTION) != 0;
  }

  boolean hasIds() {
    long any = 0;
    for (int row = 0; row < size; row++) {
      any |= cell(Columns.ID, row) | (cell(Columns.KIND, row) & ~Columns.RETRACTION);
    }
    return any != 0;
  }

  public long[] cells() {
    return cells;
  }

  /** Where a column is among the {@link #cells}. */
  public int start(int column) {
    return column * size;
  }

  int stride() {
    return Rows.strideOf(width);
  }

  public int size() {
    return size;
  }
}
