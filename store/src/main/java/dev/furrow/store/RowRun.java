package dev.furrow.store;

import java.util.Arrays;

/**
 * A few rows on their way into a {@link MemTable}, a column at a time, so few that they stay in the
 * processor's cache. The words of presence bits follow the columns, as if they were more of them.
 */
final class RowRun {
  static final int MAX_ROWS = 128;
  private static final int MAX_CELLS = 4096;

  /** How much text each row keeps outside the dictionaries. */
  final long[] textBytes = new long[MAX_ROWS];

  private long[] cells = {};
  private int width;
  private int size;

  static int mostRows(int width) {
    return Math.clamp(MAX_CELLS / Rows.strideOf(width), 1, MAX_ROWS);
  }

  /** Starts over with rows whose first {@code present} columns are present and hold 0. */
  void reset(int newWidth, int rows, int present) {
    width = newWidth;
    size = rows;
    if (cells.length < start(stride())) {
      cells = new long[Math.max(MAX_CELLS, start(stride()))];
    }
    Arrays.fill(cells, 0, start(stride()), 0);
    Arrays.fill(textBytes, 0, rows, 0);
    for (int word = 0; Long.SIZE * word < present; word++) {
      int from = start(width + word);
      Arrays.fill(cells, from, from + rows, Columns.rowBits(present, word));
    }
    for (int row = 0; row < rows; row++) {
      clear(Columns.AVAILABLE, row);
    }
  }

  void set(int column, int row, long value) {
    cells[start(column) + row] = value;
  }

  void setPresent(int column, int row, long value) {
    set(column, row, value);
    cells[start(width + (column >>> 6)) + row] |= 1L << column;
  }

  void clear(int column, int row) {
    set(column, row, 0);
    cells[start(width + (column >>> 6)) + row] &= ~(1L << column);
  }

  long[] cells() {
    return cells;
  }

  /** Where a column is among the {@link #cells}. */
  int start(int column) {
    return column * size;
  }

  int stride() {
    return Rows.strideOf(width);
  }

  int size() {
    return size;
  }
}
