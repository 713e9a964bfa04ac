package dev.furrow.store.read;

import dev.furrow.core.LoadState;
import dev.furrow.store.Block;
import dev.furrow.store.NulledKeys;
import dev.furrow.store.Slice;
import dev.furrow.store.TimeSet;
import dev.furrow.store.block.BlockHeader;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.PackedRows;
import dev.furrow.store.block.Predecessors.Verdict;
import dev.furrow.store.table.Visibility;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** A pooled slice. It starts as a range of a block, and loses rows as the rules are applied. */
public final class BlockSlice implements Slice {
  private static final long[] NO_MASK = {};

  private final Visibility visibility;

  private BlockView block;
  private @Nullable LoadState load;
  private long precedence;
  private int from;
  private int to;
  private boolean masked;

  /** Made when first needed, so that the slices of a long history lie close together. */
  private long[] live = NO_MASK;

  BlockSlice(Visibility visibility, BlockView block) {
    this.visibility = visibility;
    this.block = block;
  }

  /** A slice of one row, whatever hides it. */
  static BlockSlice ofRow(Visibility visibility, BlockView block, int row) {
    BlockSlice slice = new BlockSlice(visibility, block);
    slice.load = visibility.load(block.loadId);
    slice.from = row;
    slice.to = row + 1;
    return slice;
  }

  /**
   * Selects the block's rows in a time range that are accepted, not hidden by a load, and not
   * replaced within the block. The body is read only if the header does not settle that.
   *
   * @return false if it is already clear that there are none
   */
  @SuppressWarnings("ReferenceEquality")
  boolean select(BlockView source, long earliest, long end) {
    // These are mostly the same as last time, and the collector charges for storing a reference.
    if (block != source) {
      block = source;
    }
    precedence = visibility.precedence(source.loadId);
    if (precedence == Visibility.UNSEEN || visibility.firstKept(source.maxTime) > source.maxTime) {
      return false;
    }
    if (load != visibility.load(source.loadId)) {
      load = visibility.load(source.loadId);
    }
    masked = false;
    long fromTime = visibility.firstKept(earliest);
    long toTime = load == null ? end : Math.min(end, visibility.awaitedFrom(source));
    long first = Math.max(fromTime, source.minTime);
    long last = Math.min(toTime - 1, source.maxTime);
    if (toTime < end && last < first) {
      return false;
    }
    LongArrayList hidden = visibility.hiddenRanges(load, first, last);
    if (Visibility.covers(hidden, first, last)) {
      return false;
    }
    from = source.firstRowFrom(fromTime);
    to = source.firstRowFrom(toTime);
    for (int i = 0; i < hidden.size(); i += 2) {
      int stop = Math.min(to, source.firstRowFrom(hidden.getLong(i + 1)));
      for (int row = Math.max(from, source.firstRowFrom(hidden.getLong(i))); row < stop; row++) {
        drop(row);
      }
    }
    if (visibility.standsIn(load)) {
      dropTakenBack();
    }
    if (!visibility.acceptsAll(load, source, last)) {
      dropUnaccepted();
    }
    if (source.has(BlockHeader.REPEATS)) {
      dropReplaced();
    }
    return from < to;
  }

  /** Keeps the rows that became visible after a time, and all those at some event times. */
  void keepNewerThan(long time, TimeSet orAt) {
    boolean hasNone = maxAcceptedAt() <= time;
    if (!hasNone && (load != null || block.earliestAccepted() > time)) {
      return;
    }
    for (long start = orAt.firstOutside(block.minTime); start <= block.maxTime; ) {
      long end = orAt.firstInside(start);
      int last = Math.min(to, block.firstRowFrom(end));
      for (int row = Math.max(from, block.firstRowFrom(start)); row < last; row++) {
        if (hasNone || block.columns().cell(Columns.ACCEPTED, row) <= time) {
          drop(row);
        }
      }
      start = orAt.firstOutside(end);
    }
  }

  /** Whether it is known to share no identity with a streamed row accepted by some time. */
  public boolean isSettledAfter(long time) {
    return load == null && block.isSettled() && block.earliestAccepted() > time;
  }

  /** The same for one row. A busy entity's newest rows are in no settled block, but have marks. */
  public boolean isSettledAfter(long time, int row) {
    return load == null
        && block.earliestAccepted() > time
        && block.columns() instanceof PackedRows rows
        && rows.verdict(row) == Verdict.FIRST;
  }

  private void dropTakenBack() {
    Columns rows = block.columns();
    for (int row = from; row < to; row++) {
      if (isLive(row) && visibility.isTakenBack(load, rows, row)) {
        drop(row);
      }
    }
  }

  private void dropUnaccepted() {
    Columns rows = block.columns();
    for (int row = from; row < to; row++) {
      if (visibility.acceptedAt(load, rows, row) > visibility.acceptedBy()) {
        drop(row);
      }
    }
  }

  private void dropReplaced() {
    Columns rows = block.columns();
    int previous = -1;
    for (int row = rows.nextTie(from, to); row < to; row = rows.nextTie(row, to)) {
      previous = isLive(row - 1) ? row - 1 : previous;
      if (previous >= 0 && isLive(row) && rows.compareIdentities(previous, rows, row) == 0) {
        drop(rank(previous) > rank(row) ? row : previous);
      }
    }
  }

  private long rank(int row) {
    return Visibility.rank(load, block.columns(), row);
  }

  public boolean hasSameIdentity(int row, BlockSlice other, int otherRow) {
    block.loadWith(other.block);
    return block.columns().compareIdentities(row, other.block.columns(), otherRow) == 0;
  }

  /** Decides between two versions of one identity in different blocks. */
  public boolean beats(int row, BlockSlice other, int otherRow) {
    if (precedence != other.precedence) {
      return precedence > other.precedence;
    }
    if (rank(row) != other.rank(otherRow)) {
      return rank(row) > other.rank(otherRow);
    }
    long accepted = block.columns().cell(Columns.ACCEPTED, row);
    long otherAccepted = other.block.columns().cell(Columns.ACCEPTED, otherRow);
    return accepted != otherAccepted
        ? accepted > otherAccepted
        : block.logOrder() < other.block.logOrder();
  }

  /** The last step, because a retraction first has to beat the other versions of its row. */
  void dropRetractions() {
    if (block.has(BlockHeader.RETRACTIONS)) {
      Columns rows = block.columns();
      for (int row = from; row < to; row++) {
        if (rows.isRetraction(row)) {
          drop(row);
        }
      }
    }
  }

  /** Shrinks the range to its live rows, and returns whether there are any. */
  boolean trim() {
    if (masked) {
      while (from < to && !isLive(from)) {
        from++;
      }
      while (from < to && !isLive(to - 1)) {
        to--;
      }
      int count = 0;
      for (long word : live) {
        count += Long.bitCount(word);
      }
      masked = count < to - from;
    }
    return from < to;
  }

  /** Keeps only the rows before a time. */
  void keepBefore(long time) {
    int end = Math.clamp(block.firstRowFrom(time), from, to);
    for (; masked && to > end; to--) {
      drop(to - 1);
    }
    to = end;
  }

  /** Keeps only the last row of a trimmed slice. */
  void keepLast() {
    from = to - 1;
    masked = false;
  }

  public void drop(int row) {
    if (!masked) {
      masked = true;
      live = live.length == 0 ? new long[Block.MAX_ROWS / Long.SIZE] : live;
      for (int word = 0; word < live.length; word++) {
        live[word] = Columns.rowBits(to, word) & ~Columns.rowBits(from, word);
      }
    }
    live[row >>> 6] &= ~(1L << row);
  }

  /** For a slice whose rows are settled: shows them without some keys. False if none is left. */
  boolean nullKeys(NulledKeys nulled) {
    for (int row = from; row < to && nulled.anyWithin(block.minTime, block.maxTime); row++) {
      if (nulled.takesRow(block.columns(), row)) {
        drop(row);
      }
    }
    block = NulledKeyFinder.nulled(block, nulled);
    return trim();
  }

  /** Undoes a {@link #drop}. */
  void restore(int row) {
    live[row >>> 6] |= 1L << row;
  }

  @Override
  public BlockView block() {
    return block;
  }

  @Override
  public int from() {
    return from;
  }

  @Override
  public int to() {
    return to;
  }

  @Override
  public boolean isWhole() {
    return !masked && to - from == block.rows;
  }

  @Override
  public boolean isMasked() {
    return masked;
  }

  @Override
  public long[] liveMask() {
    return live;
  }

  @Override
  public long acceptedAt(int row) {
    return visibility.acceptedAt(load, block.columns(), row);
  }

  @Override
  public long maxAcceptedAt() {
    if (!isSimulated()) {
      return load == null ? block.maxAccepted : load.publishedAt();
    }
    long max = Long.MIN_VALUE;
    for (int row = 0; row < block.rows; row++) {
      max = Math.max(max, acceptedAt(row));
    }
    return max;
  }

  @Override
  public boolean isSimulated() {
    return visibility.isSimulated(load);
  }
}
