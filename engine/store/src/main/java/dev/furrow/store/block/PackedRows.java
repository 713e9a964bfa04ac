package dev.furrow.store.block;

import static dev.furrow.store.block.RowLayout.LAST_NUMBER;
import static dev.furrow.store.block.RowLayout.NUMBER_BITS;

import dev.furrow.store.Block;
import dev.furrow.store.NarrowColumns;
import dev.furrow.store.block.Predecessors.Verdict;
import dev.furrow.store.bytes.Buffer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * A reusable copy of some rows from memory, each still in its {@link RowLayout}. Sorting moves only
 * their entries, and a column is unpacked when it is asked for. An entry is where a row starts,
 * above its layout's number.
 */
public final class PackedRows extends Columns {
  private static final RowLayout[] NO_LAYOUTS = {};
  private static final int NO_LAYOUT = -1;
  private static final int SEVERAL_LAYOUTS = -2;

  private final Buffer ownBytes = new Buffer();
  private final Buffer texts = new Buffer();
  private final RowWords words = new RowWords();
  private final Long2IntOpenHashMap textPlaces = new Long2IntOpenHashMap(0);

  /** Whose bytes and texts it reads: its own, unless it was {@linkplain #startPartOf split off}. */
  private PackedRows whole = this;

  private RowLayout[] layouts = NO_LAYOUTS;
  private int[] entries = {};
  private long[] times = {};
  private long[] scratch = {};

  /** The number of the whole's layout, or one of the two constants. */
  private int onlyLayout;

  private int width;
  private int size;

  // Of the whole's last row to arrive.
  private int lastEntry;
  private long lastTime;

  /** Where each span of rows with one layout ends. It is empty until that is worked out. */
  private final IntArrayList spanEnds = new IntArrayList();

  // Those of a word of presence bits that every row has. A part may start with the whole's.
  private int presenceWord;
  private long everywhere;

  /** Those of a {@link BlockHeader} for the whole. */
  private int flags;

  /** Starts on rows that are then each {@linkplain #place placed}, in any order. */
  public void reset(RowLayout[] known, int newWidth, int mostRows) {
    whole = this;
    layouts = known;
    width = newWidth;
    forgetRows();
    flags = 0;
    presenceWord = 0;
    everywhere = -1;
    onlyLayout = NO_LAYOUT;
    ownBytes.truncate(0);
    if (texts.size() > 0) {
      texts.truncate(0);
      textPlaces.clear();
    }
    if (entries.length < mostRows) {
      entries = new int[2 * mostRows];
      times = new long[2 * mostRows];
      scratch = new long[2 * mostRows];
    }
  }

  /** Makes room for some rows, and returns where in {@link #array} they belong. */
  public int claim(int bytes) {
    return ownBytes.claim(bytes);
  }

  /** Gives the rows that were put there their places in the order of arrival. */
  public void place(int start, RowLayout layout, int firstRow, int count) {
    byte[] bytes = ownBytes.bytes();
    RowLayout.Cell time = layout.cell(TIME);
    RowLayout.Cell presence = layout.cell(width);
    long somewhere = 0;
    long all = -1;
    for (int row = firstRow, at = start; row < firstRow + count; row++, at += layout.rowBytes()) {
      entries[row] = at << NUMBER_BITS | layout.number();
      times[row] = time.of(bytes, at);
      long present = presence.of(bytes, at);
      somewhere |= present;
      all &= present;
    }
    long kinds = 0;
    for (int row = layout.isConstant(KIND) ? 0 : count - 1; row >= 0; row--) {
      kinds |= layout.cell(bytes, start + row * layout.rowBytes(), KIND);
    }
    flags |= BlockHeader.flagsOf(kinds, somewhere);
    everywhere &= all;
    size += count;
    onlyLayout =
        onlyLayout == NO_LAYOUT || onlyLayout == layout.number()
            ? layout.number()
            : SEVERAL_LAYOUTS;
  }

  public byte[] array() {
    return whole.ownBytes.bytes();
  }

  /** Returns a buffer, to which the caller appends the text that a cell refers to. */
  public Buffer placeText(long reference, int length) {
    textPlaces.put(reference, (int) ~beginText(length, texts));
    return texts;
  }

  /** Call it once all rows are in place, in order of arrival. They are nearly sorted already. */
  public void sort() {
    lastEntry = entries[size - 1];
    lastTime = times[size - 1];
    for (int row = 1; row < size; row++) {
      if (times[row] <= times[row - 1]) {
        insert(row);
      }
    }
  }

  private void insert(int row) {
    long time = times[row];
    int low = firstRowFrom(time, 0, row);
    for (int high = times[low] == time ? row : low; low < high; ) {
      int middle = (low + high) >>> 1;
      if (times[middle] == time && compareIds(middle, this, row) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    flags |= low > 0 && sameIdentity(low - 1, row) ? BlockHeader.REPEATS : 0;
    int entry = entries[row];
    System.arraycopy(entries, low, entries, low + 1, row - low);
    System.arraycopy(times, low, times, low + 1, row - low);
    entries[low] = entry;
    times[low] = time;
  }

  /** Starts with no rows, to {@link #take} some of another's. That may be itself. */
  public void startPartOf(PackedRows other) {
    if (!other.equals(this)) {
      reset(other.layouts, other.width, other.size);
      whole = other;
      onlyLayout = other.onlyLayout;
      presenceWord = other.presenceWord;
      everywhere = other.everywhere;
    }
    forgetRows();
  }

  private void forgetRows() {
    size = 0;
    spanEnds.clear();
  }

  /** Takes the rows {@code [from, to)} of the whole. Call it in their order. */
  public void take(int from, int to) {
    System.arraycopy(whole.entries, from, entries, size, to - from);
    System.arraycopy(whole.times, from, times, size, to - from);
    size += to - from;
  }

  /** Like {@link BlockHeader#describe}, for all its rows. A part has the flags of the whole. */
  public void describe(BlockHeader header, long loadId) {
    header.loadId = loadId;
    header.rows = size;
    header.minTime = times[0];
    header.maxTime = times[size - 1];
    header.maxAccepted = maxAccepted();
    header.flags = whole.flags;
  }

  private long maxAccepted() {
    for (int row = size - 1; row >= 0 && times[row] >= whole.lastTime; row--) {
      if (entries[row] == whole.lastEntry) {
        return cell(ACCEPTED, row);
      }
    }
    long greatest = Long.MIN_VALUE;
    for (int row = 0; row < size; row++) {
      greatest = Math.max(greatest, cell(ACCEPTED, row));
    }
    return greatest;
  }

  @Override
  public int firstRowFrom(long time, int from, int to) {
    int before = from - 1;
    for (int step = Integer.highestOneBit(to - from); step > 0; step >>= 1) {
      before += step & (int) less(times[Math.min(before + step, to - 1)], time);
    }
    return Math.min(before + 1, to);
  }

  @Override
  public int nextTie(int after, int to) {
    int row = after + 1;
    while (row < to && times[row] != times[row - 1]) {
      row++;
    }
    return row;
  }

  public boolean sameIdentity(int row, int other) {
    return times[row] == times[other] && compareIds(row, this, other) == 0;
  }

  /** Puts enough cells into the scratch to show all of a column's values, and counts them. */
  private int unpackDistinct(int column) {
    int count = 0;
    for (int span = 0, start = 0; start < size; start = spanEnd(span++)) {
      int end = layoutOf(start).isConstant(column) ? start + 1 : spanEnd(span);
      layoutOf(start).copy(array(), entries, start, end, column, scratch, count);
      count += end - start;
    }
    return count;
  }

  private void unpack(int column, int from, int to, long[] target, int offset) {
    for (int span = 0, start = from; start < to; start = Math.max(start, spanEnd(span++))) {
      int end = Math.min(to, spanEnd(span));
      layoutOf(start).copy(array(), entries, start, end, column, target, offset + start - from);
    }
  }

  private int spanEnd(int span) {
    if (onlyLayout != SEVERAL_LAYOUTS) {
      return size;
    }
    if (spanEnds.isEmpty()) {
      for (int row = 1; row < size; row++) {
        if (((entries[row] ^ entries[row - 1]) & LAST_NUMBER) != 0) {
          spanEnds.add(row);
        }
      }
      spanEnds.add(size);
    }
    return spanEnds.getInt(span);
  }

  /** Unpacks one row, to every {@code step}th place. */
  void unpackRow(int row, long[] cells, int start, int step) {
    layoutOf(row).unpack(array(), entries[row] >>> NUMBER_BITS, cells, start, step);
  }

  private RowLayout layoutOf(int row) {
    return layouts[entries[row] & LAST_NUMBER];
  }

  /** How a row of a tail relates to the parts before it, as far as a save has found out. */
  public Verdict verdict(int row) {
    return Verdict.ofMark(RowLayout.markOf(array(), entries[row] >>> NUMBER_BITS));
  }

  /** What its rows take, at most. */
  public long bytes() {
    return (long) whole.ownBytes.size() + whole.texts.size();
  }

  /** Lets go of its table's layouts, and returns the size of the buffers that it keeps. */
  public long release() {
    layouts = NO_LAYOUTS;
    return ownBytes.bytes().length + texts.bytes().length + 7L * Integer.BYTES * entries.length;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  int width() {
    return width;
  }

  /** Past the {@link #width}, the columns are the words of presence bits. */
  @Override
  public long cell(int column, int row) {
    return column == TIME
        ? times[row]
        : layoutOf(row).cell(array(), entries[row] >>> NUMBER_BITS, column);
  }

  @Override
  public void copy(int column, int from, int to, long[] target, int offset) {
    if (column == TIME) {
      System.arraycopy(times, from, target, offset, to - from);
    } else {
      unpack(column, from, to, target, offset);
    }
  }

  /** A span at a time, so that the columns in one word of its rows follow each other. */
  @Override
  void copyNarrow(NarrowColumns target, Dictionaries codes, int from, int to, int offset) {
    for (int span = 0, start = from; start < to; start = Math.max(start, spanEnd(span++))) {
      int end = Math.min(to, spanEnd(span));
      if (start < end) {
        words.clear();
        super.copyNarrow(target, codes, start, end, offset + start - from);
      }
    }
  }

  /** The rows have one layout. */
  @Override
  boolean copyNarrow(int column, int least, int from, int to, int[] target, int offset) {
    RowLayout layout = layoutOf(from);
    if (!Vectors.ENABLED || !layout.isWithin(column, least, Block.NARROW)) {
      return super.copyNarrow(column, least, from, to, target, offset);
    }
    words.copy(layout.cell(column), array(), entries, from, to, target, offset);
    return true;
  }

  @Override
  public boolean isPresent(int column, int row) {
    return (cell(width + (column >>> 6), row) & (1L << column)) != 0;
  }

  @Override
  boolean hasAbsent(int column) {
    if (presenceWord != column >>> 6) {
      presenceWord = column >>> 6;
      everywhere = -1;
      for (int row = unpackDistinct(width + presenceWord) - 1; row >= 0; row--) {
        everywhere &= scratch[row];
      }
    }
    return (everywhere & (1L << column)) == 0;
  }

  @Override
  long presentBits(int column, int word) {
    int from = Long.SIZE * word;
    int count = Math.clamp(size - from, 0, Long.SIZE);
    unpack(width + (column >>> 6), from, from + count, scratch, 0);
    long bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= ((scratch[i] >>> column) & 1) << i;
    }
    return bits;
  }

  @Override
  public boolean hasTexts() {
    return whole.texts.size() > 0;
  }

  @Override
  byte[] textBytes(long reference) {
    return whole.texts.bytes();
  }

  @Override
  int textAt(long reference) {
    return whole.textPlaces.get(reference);
  }
}
