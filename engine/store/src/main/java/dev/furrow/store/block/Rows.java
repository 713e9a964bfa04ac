package dev.furrow.store.block;

import dev.furrow.store.bytes.Buffer;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable buffer of unpacked rows, for sorting and merging. It lies a column at a time, as
 * blocks do. The words of presence bits follow the columns, as if they were more of them.
 */
public final class Rows extends Columns {
  /** Fewer rows are unpacked faster one by one than column by column. */
  private static final int MANY_ROWS = 32;

  private final Buffer texts = new Buffer();
  private final ColumnSurvey survey = new ColumnSurvey();
  private final IntComparator byVersion = this::compareVersions;
  private Dictionaries dictionaries = Dictionaries.NONE;
  private long[] cells = new long[128];
  private long[] spareCells = {};
  private int[] sources = new int[16];
  private int[] order = {};
  private int[] spareOrder = {};
  private int width;
  private int stride;

  /**
   * The rows that each column has room for. It is odd, or a row's cells would share a cache set.
   */
  private int capacity;

  private int size;

  public static int strideOf(int width) {
    return width + ((width + 63) >>> 6);
  }

  /** How many rows of a width take about so many bytes, within some bounds. */
  public static int fitting(int bytes, int width, int least, int most) {
    return Math.clamp(bytes / Long.BYTES / strideOf(width), least, most);
  }

  public void reset(int newWidth, Dictionaries tableDictionaries) {
    if (newWidth != width) {
      width = newWidth;
      stride = strideOf(newWidth);
      capacity = (cells.length / stride - 1) | 1;
    }
    dictionaries = tableDictionaries;
    size = 0;
    texts.truncate(0);
  }

  /** Adds rows for the caller to fill, and returns the first. */
  public int claim(int count, int source) {
    int first = size;
    size += count;
    if (size > capacity) {
      grow(first);
    }
    if (size > sources.length) {
      sources = Arrays.copyOf(sources, 2 * size);
    }
    Arrays.fill(sources, first, size, source);
    return first;
  }

  private void grow(int filled) {
    int roomier = Math.max(size, 2 * capacity) | 1;
    long[] grown = new long[Math.multiplyExact(roomier, stride)];
    for (int column = 0; filled > 0 && column < stride; column++) {
      System.arraycopy(cells, start(column), grown, column * roomier, filled);
    }
    cells = grown;
    capacity = roomier;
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
    copyColumns(other, from, first);
    adoptTexts(other, first);
  }

  /**
   * Appends the times of some rows, and some columns. Their other cells are absent. A buffer that
   * takes rows in this way must take no others, nor other columns, since it leaves those at zero.
   */
  public void appendWithoutIds(Columns block, int from, int to, int[] columns) {
    int first = claim(to - from, 0);
    block.copy(TIME, from, to, cells, first);
    clear(width + 1, stride, first);
    long everywhere = 1L << TIME;
    for (int column : columns) {
      if (column >= block.width()) {
        clear(column, column + 1, first);
      } else if (to - from == 1) {
        setCell(column, first, block.cell(column, from));
      } else {
        block.copy(column, from, to, cells, start(column) + first);
      }
      everywhere |= isSurelyPresent(block, column) ? 1L << column : 0;
    }
    Arrays.fill(cells, start(width) + first, start(width) + size, everywhere);
    for (int column : columns) {
      if (column < block.width() && !isSurelyPresent(block, column)) {
        markPresent(block, column, from, first);
      }
      if (column < block.width() && block.hasTexts() && dictionaries.isString(column)) {
        adoptTexts(block, column, first);
      }
    }
  }

  /** For the columns of the first word of presence bits. */
  private static boolean isSurelyPresent(Columns block, int column) {
    return column < Math.min(Long.SIZE, block.width()) && !block.hasAbsent(column);
  }

  /**
   * Appends the rows {@code [from, to)} of a block.
   *
   * @param source the block's {@link BlockView#logOrder}
   */
  void append(Columns block, int from, int to, int source) {
    int first = claim(to - from, source);
    switch (block) {
      case PackedColumns packed -> unpack(packed, from, first);
      case PackedRows packed when to - from < MANY_ROWS && packed.width() == width -> {
        for (int row = from; row < to; row++) {
          packed.unpackRow(row, cells, first + row - from, capacity);
        }
      }
      default -> copyColumns(block, from, first);
    }
    adoptTexts(block, first);
  }

  /** From rows whose words of presence bits are columns too. */
  private void copyColumns(Columns other, int from, int first) {
    int otherWidth = other.width();
    int otherStride = strideOf(otherWidth);
    for (int column = 0; column < otherStride; column++) {
      int own = column < otherWidth ? column : column - otherWidth + width;
      other.copy(column, from, from + size - first, cells, start(own) + first);
    }
    clear(otherWidth, width, first);
    clear(width + otherStride - otherWidth, stride, first);
  }

  /** Zeroes some columns of the newest rows. */
  private void clear(int firstColumn, int endColumn, int first) {
    for (int column = firstColumn; column < endColumn; column++) {
      Arrays.fill(cells, start(column) + first, start(column) + size, 0);
    }
  }

  private void unpack(PackedColumns block, int from, int first) {
    clear(block.width(), stride, first);
    if (block.size() == 1) {
      block.spreadOnlyRow(cells, first, start(width) + first, capacity);
      return;
    }
    for (int word = 0; Long.SIZE * word < block.width(); word++) {
      long everywhere = 0;
      long somewhere = 0;
      for (int column = Long.SIZE * word, last = Math.min(block.width(), column + Long.SIZE);
          column < last;
          column++) {
        block.copy(column, from, from + size - first, cells, start(column) + first);
        everywhere |= block.hasAbsent(column) ? 0 : 1L << column;
        somewhere |= block.hasBitmap(column) ? 1L << column : 0;
      }
      Arrays.fill(cells, start(width + word) + first, start(width + word) + size, everywhere);
      for (; somewhere != 0; somewhere &= somewhere - 1) {
        markPresent(block, Long.SIZE * word + Long.numberOfTrailingZeros(somewhere), from, first);
      }
    }
  }

  private void markPresent(Columns block, int column, int from, int first) {
    long[] all = cells;
    int shift = start(width + (column >>> 6)) + first - from;
    int to = from + size - first;
    long bit = 1L << column;
    for (int row = from; row < to; row++) {
      all[shift + row] |= bit;
    }
    for (int word = from >>> 6; Long.SIZE * word < to && block.hasAbsent(column); word++) {
      long absent = rowBits(to, word) & ~rowBits(from, word) & ~block.presentBits(column, word);
      for (; absent != 0; absent &= absent - 1) {
        all[shift + Long.SIZE * word + Long.numberOfTrailingZeros(absent)] &= ~bit;
      }
    }
  }

  /** Makes the newest rows refer to texts of their own. */
  private void adoptTexts(Columns block, int first) {
    for (int column = ID; block.hasTexts() && column < block.width(); column++) {
      if (column == ID || dictionaries.isString(column)) {
        adoptTexts(block, column, first);
      }
    }
  }

  private void adoptTexts(Columns block, int column, int first) {
    for (int row = first; row < size; row++) {
      if (isText(column, row)) {
        setCell(column, row, block.copyText(cell(column, row), texts));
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
    long[] arranged = spareCells.length == cells.length ? spareCells : new long[cells.length];
    for (int column = 0; column < stride; column++) {
      gather(cells, order, size, start(column), arranged);
    }
    for (int row = 0; row < size; row++) {
      spareOrder[row] = sources[order[row]];
    }
    System.arraycopy(spareOrder, 0, sources, 0, size);
    spareCells = cells;
    cells = arranged;
  }

  private static void gather(long[] cells, int[] order, int count, int start, long[] target) {
    for (int row = 0; row < count; row++) {
      target[start + row] = cells[start + order[row]];
    }
  }

  /**
   * Within one instant, a lower {@link BlockView#logOrder} is later; within a block, the sort is
   * stable.
   */
  private int compareVersions(int row, int other) {
    int byTime = Long.compare(cells[row], cells[other]);
    int byIdentity = byTime != 0 ? byTime : compareIds(row, this, other);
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

  /** Null, a text or a number. */
  public @Nullable Object value(int column, int row) {
    if (!isPresent(column, row)) {
      return null;
    }
    return dictionaries.isString(column) ? string(column, row) : (Object) cell(column, row);
  }

  /** Which block a row came from: its place in its {@link BlockSet}. */
  public int source(int row) {
    return sources[row] & BlockView.INDEX_BITS;
  }

  public void setCell(int column, int row, long value) {
    cells[start(column) + row] = value;
  }

  /** A text's bytes stay in the buffer, but no copy of the row has them. */
  public void setNull(int column, int row) {
    setCell(column, row, 0);
    cells[start(width + (column >>> 6)) + row] &= ~(1L << column);
  }

  /** Replaces a string that is present. */
  public void setText(int column, int row, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    setCell(column, row, beginText(bytes.length, texts));
    texts.append(bytes, 0, bytes.length);
  }

  /** Of a column in the rows {@code [from, to)}. */
  long greatest(int column, int from, int to) {
    return to - from == 1
        ? cell(column, from)
        : survey.ofRange(cells, start(column) + from, start(column) + to).greatest;
  }

  long union(int column, int from, int to) {
    return to - from == 1
        ? cell(column, from)
        : survey.ofBits(cells, start(column) + from, start(column) + to).somewhere;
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

  /** Where a column is among the {@link #cells}. Adding rows may move it. */
  public int start(int column) {
    return column * capacity;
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
    return cells[start(column) + row];
  }

  @Override
  public boolean isPresent(int column, int row) {
    return (cell(width + (column >>> 6), row) & (1L << column)) != 0;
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
    System.arraycopy(cells, start(column) + from, target, offset, to - from);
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
