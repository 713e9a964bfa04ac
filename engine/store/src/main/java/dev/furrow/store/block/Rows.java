package dev.furrow.store.block;

import dev.furrow.store.bytes.Buffer;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;

/**
 * A reusable buffer of unpacked rows, for sorting and merging. A row is its cells followed by a bit
 * for each that is present.
 */
public final class Rows extends Columns {
  private final Buffer texts = new Buffer();
  private final IntComparator byVersion = this::compareVersions;
  private Dictionaries dictionaries = Dictionaries.NONE;
  private long[] cells = new long[128];
  private long[] spareCells = {};
  private int[] sources = new int[16];
  private int[] order = {};
  private int[] spareOrder = {};
  private int width;
  private int stride;
  private int size;

  public static int strideOf(int width) {
    return width + ((width + 63) >>> 6);
  }

  /** How many rows of a width take about so many bytes, within some bounds. */
  public static int fitting(int bytes, int width, int least, int most) {
    return Math.clamp(bytes / Long.BYTES / strideOf(width), least, most);
  }

  public void reset(int newWidth, Dictionaries tableDictionaries) {
    width = newWidth;
    stride = strideOf(newWidth);
    dictionaries = tableDictionaries;
    size = 0;
    texts.truncate(0);
  }

  /** Adds rows for the caller to fill, and returns the first. */
  public int claim(int count, int source) {
    int first = size;
    size += count;
    if (Math.multiplyExact(size, stride) > cells.length) {
      cells = Arrays.copyOf(cells, Math.max(size * stride, 2 * cells.length));
    }
    if (size > sources.length) {
      sources = Arrays.copyOf(sources, 2 * size);
    }
    Arrays.fill(sources, first, size, source);
    return first;
  }

  /** Appends a block, which may have fewer columns. */
  public void append(BlockView block) {
    append(block.columns(), 0, block.rows, block.logOrder());
  }

  public void append(Columns block) {
    append(block, 0, block.size(), 0);
  }

  public void append(Rows other, int row) {
    append(other, row, row + 1);
  }

  /** Appends the rows {@code [from, to)} of another buffer. */
  public void append(Rows other, int from, int to) {
    int first = claim(to - from, 0);
    System.arraycopy(other.sources, from, sources, first, to - from);
    copyRows(other, from, first);
    adoptTexts(other, first);
  }

  /** Appends one row's time and some of its columns. Its other cells are absent. */
  public void appendWithoutId(Columns block, int row, int[] columns) {
    int at = claim(1, 0) * stride;
    Arrays.fill(cells, at, at + stride, 0);
    cells[at + TIME] = block.cell(TIME, row);
    cells[at + width] = 1L << TIME;
    for (int column : columns) {
      if (column < block.width() && block.isPresent(column, row)) {
        long cell = block.cell(column, row);
        cells[at + column] =
            cell < 0 && dictionaries.isString(column) ? block.copyText(cell, texts) : cell;
        cells[at + width + (column >>> 6)] |= 1L << column;
      }
    }
  }

  /**
   * Appends the rows {@code [from, to)} of a block.
   *
   * @param source the block's {@link BlockView#logOrder}
   */
  void append(Columns block, int from, int to, int source) {
    int first = claim(to - from, source);
    switch (block) {
      case Rows rows -> copyRows(rows, from, first);
      case PackedRows packed -> unpack(packed, from, first);
      case PackedColumns packed -> unpack(packed, from, first);
    }
    adoptTexts(block, first);
  }

  private void copyRows(Rows other, int from, int first) {
    if (other.width == width) {
      System.arraycopy(other.cells, from * stride, cells, first * stride, (size - first) * stride);
      return;
    }
    Arrays.fill(cells, first * stride, size * stride, 0);
    for (int row = first, at = from * other.stride; row < size; row++, at += other.stride) {
      System.arraycopy(other.cells, at, cells, row * stride, other.width);
      System.arraycopy(
          other.cells, at + other.width, cells, row * stride + width, other.stride - other.width);
    }
  }

  private void unpack(PackedRows block, int from, int first) {
    int presenceWords = strideOf(block.width()) - block.width();
    for (int row = first, at = first * stride; row < size; row++, at += stride) {
      block.unpackRow(from + row - first, cells, at);
      if (block.width() < width) {
        System.arraycopy(cells, at + block.width(), cells, at + width, presenceWords);
        Arrays.fill(cells, at + block.width(), at + width, 0);
        Arrays.fill(cells, at + width + presenceWords, at + stride, 0);
      }
    }
  }

  private void unpack(PackedColumns block, int from, int first) {
    int start = first * stride;
    int end = size * stride;
    if (block.width() < width) {
      Arrays.fill(cells, start, end, 0);
    }
    if (block.size() == 1) {
      block.spreadOnlyRow(cells, start, start + width);
      return;
    }
    for (int word = 0; Long.SIZE * word < block.width(); word++) {
      long everywhere = 0;
      long somewhere = 0;
      for (int column = Long.SIZE * word, last = Math.min(block.width(), column + Long.SIZE);
          column < last;
          column++) {
        block.spread(column, from, from + size - first, cells, start + column, stride);
        everywhere |= block.hasAbsent(column) ? 0 : 1L << column;
        somewhere |= block.hasBitmap(column) ? 1L << column : 0;
      }
      for (int at = start + width + word; at < end; at += stride) {
        cells[at] = everywhere;
      }
      for (; somewhere != 0; somewhere &= somewhere - 1) {
        markPresent(block, Long.SIZE * word + Long.numberOfTrailingZeros(somewhere), from, first);
      }
    }
  }

  private void markPresent(PackedColumns block, int column, int from, int first) {
    for (int row = first; row < size; row++) {
      long present = block.isPresent(column, from + row - first) ? 1 : 0;
      cells[row * stride + width + (column >>> 6)] |= present << column;
    }
  }

  /** Makes the newest rows refer to texts of their own. */
  private void adoptTexts(Columns block, int first) {
    for (int column = ID; block.hasTexts() && column < block.width(); column++) {
      if (column == ID || dictionaries.isString(column)) {
        for (int row = first; row < size; row++) {
          if (isText(column, row)) {
            setCell(column, row, block.copyText(cell(column, row), texts));
          }
        }
      }
    }
  }

  /** Sorts by identity, then from the oldest version to the newest. */
  public void sort() {
    int sorted = 1;
    while (sorted < size
        && (cell(TIME, sorted - 1) < cell(TIME, sorted)
            || compareVersions(sorted - 1, sorted) <= 0)) {
      sorted++;
    }
    if (sorted >= size) {
      return;
    }
    if (order.length < size) {
      order = new int[sources.length];
      spareOrder = new int[sources.length];
    }
    for (int row = 0; row < size; row++) {
      order[row] = row;
      spareOrder[row] = row;
    }
    IntArrays.mergeSort(order, 0, size, byVersion, spareOrder);
    rearrange();
  }

  private void rearrange() {
    long[] arranged = spareCells.length < size * stride ? new long[cells.length] : spareCells;
    for (int row = 0; row < size; row++) {
      System.arraycopy(cells, order[row] * stride, arranged, row * stride, stride);
      spareOrder[row] = sources[order[row]];
    }
    System.arraycopy(spareOrder, 0, sources, 0, size);
    spareCells = cells;
    cells = arranged;
  }

  /**
   * Within one instant, a lower {@link BlockView#logOrder} is later; within a block, the sort is
   * stable.
   */
  private int compareVersions(int row, int other) {
    int byIdentity = compareIdentities(row, this, other);
    if (byIdentity != 0) {
      return byIdentity;
    }
    int byAcceptance = Long.compare(cell(ACCEPTED, row), cell(ACCEPTED, other));
    return byAcceptance != 0 ? byAcceptance : Integer.compare(sources[other], sources[row]);
  }

  public boolean sameIdentity(int row, int other) {
    return cell(TIME, row) == cell(TIME, other) && compareIds(row, this, other) == 0;
  }

  /** For fields. A text equals the code that it got later. */
  public boolean sameCell(int column, int row, int other) {
    return isPresent(column, row) == isPresent(column, other)
        && hasSameCell(column, row, this, other, dictionaries);
  }

  /** Whether a cell is a reference to text. */
  public boolean isText(int column, int row) {
    return column == ID
        ? (cell(KIND, row) & TEXT_ID) != 0
        : cell(column, row) < 0 && dictionaries.isString(column);
  }

  /** The value of a string column that is present. */
  public String string(int column, int row) {
    long cell = cell(column, row);
    return cell < 0 ? text(cell) : dictionaries.of(column).text((int) cell);
  }

  /** Which block a row came from: its place in its {@link BlockSet}. */
  public int source(int row) {
    return sources[row] & BlockView.INDEX_BITS;
  }

  public void setCell(int column, int row, long value) {
    cells[row * stride + column] = value;
  }

  /** What its rows take. */
  public long bytes() {
    return (long) Long.BYTES * size * stride + texts.size();
  }

  /** What it keeps even when it is empty. */
  public long heldBytes() {
    return (long) Long.BYTES * (cells.length + spareCells.length) + texts.bytes().length;
  }

  public long[] cells() {
    return cells;
  }

  public int stride() {
    return stride;
  }

  public Buffer texts() {
    return texts;
  }

  public Dictionaries dictionaries() {
    return dictionaries;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public int width() {
    return width;
  }

  @Override
  public long cell(int column, int row) {
    return cells[row * stride + column];
  }

  @Override
  public boolean isPresent(int column, int row) {
    return (cells[row * stride + width + (column >>> 6)] & (1L << column)) != 0;
  }

  @Override
  boolean hasAbsent(int column) {
    for (int row = 0; row < size; row++) {
      if (!isPresent(column, row)) {
        return true;
      }
    }
    return false;
  }

  @Override
  long presentBits(int column, int word) {
    long bits = 0;
    for (int row = Long.SIZE * word; row < Math.min(size, Long.SIZE * (word + 1)); row++) {
      bits |= isPresent(column, row) ? 1L << row : 0;
    }
    return bits;
  }

  @Override
  public void copy(int column, int from, int to, long[] target, int offset) {
    for (int row = from; row < to; row++) {
      target[offset + row - from] = cells[row * stride + column];
    }
  }

  @Override
  public boolean hasTexts() {
    return texts.size() > 0;
  }

  @Override
  byte[] textBytes(long reference) {
    return texts.bytes();
  }

  @Override
  int textAt(long reference) {
    return (int) ~reference;
  }
}
