package dev.furrow.store.block;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.store.NotResidentException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Looks up, for some new streamed rows of one entity, the last version of each that was accepted
 * before. It reads a block only if a row falls among its times, and its ids only at an equal time.
 */
public final class Predecessors {
  /** How a row relates to the last version before it. */
  public enum Verdict {
    /** There is none. */
    FIRST,

    SAME,

    /** Or not known. */
    DIFFERENT;

    /** How a row of a tail keeps it, once it has been compared with the parts before the tail. */
    public int mark() {
      return switch (this) {
        case FIRST -> 1;
        case SAME -> 2;
        case DIFFERENT -> 0;
      };
    }

    static Verdict ofMark(int mark) {
      return mark == FIRST.mark() ? FIRST : mark == SAME.mark() ? SAME : DIFFERENT;
    }
  }

  /**
   * A look-up may wait for the disk. So that a replay of old events cannot hold up the log, a spill
   * or an open run makes one for this many rows at most, and leaves the rest to a later merge.
   */
  public static final int ROWS_PER_LOOK_UP = 8;

  public static final int FREE_LOOK_UPS = 1024;

  /** The most that a look-up which may not wait reads, since the shard's log waits for it. */
  private static final long PROMPT_BYTES = 16 << 20;

  private final BlockSet blocks;
  private final IntArrayList asked = new IntArrayList();
  private Rows rows = new Rows();
  private long heldBytes;

  // For each row asked about, its latest version found so far.
  private Verdict[] verdicts = {};
  private long[] accepted = {};
  private int[] logOrders = {};

  public Predecessors(boolean residentOnly) {
    blocks = new BlockSet(residentOnly, null);
  }

  public void reset(Rows sorted) {
    rows = sorted;
    asked.clear();
    if (verdicts.length < rows.size()) {
      verdicts = new Verdict[2 * rows.size()];
      accepted = new long[verdicts.length];
      logOrders = new int[verdicts.length];
    }
    Arrays.fill(verdicts, 0, rows.size(), Verdict.DIFFERENT);
  }

  /** Call it in order of rows. */
  public void ask(int row) {
    asked.add(row);
  }

  /** Says, in place of asking, that a row has no earlier version. */
  public void ruleOut(int row) {
    verdicts[row] = Verdict.FIRST;
  }

  /** Goes on to a look-up of other rows, and keeps the verdicts so far. */
  public void askAnew() {
    asked.clear();
  }

  public boolean hasQuestions() {
    return !asked.isEmpty();
  }

  /** Starts a look-up. The caller may add blocks of the part that the rows will join. */
  public BlockSet begin() {
    blocks.reset(rows.dictionaries(), timeOf(0), timeOf(asked.size() - 1) + 1);
    for (int i = 0; i < asked.size(); i++) {
      verdicts[asked.getInt(i)] = Verdict.FIRST;
    }
    return blocks;
  }

  /** Ends the look-up with some earlier parts, from the newest to the oldest. */
  public void lookUp(EntityKey entity, List<? extends Part> earlier) {
    int own = blocks.size();
    for (Part part : earlier) {
      if (!isAskedWithin(part.minTime(), part.maxTime())) {
        continue;
      }
      if (part.isArchived()) {
        leaveUnsettled(part.minTime(), part.maxTime());
      } else {
        try {
          part.find(entity, blocks);
        } catch (NotResidentException | FurrowException e) {
          giveUp(part.minTime(), part.maxTime(), e);
        }
      }
    }
    if (blocks.residentOnly() && bytesToCompare() > PROMPT_BYTES) {
      leaveUnsettled(Long.MIN_VALUE, Long.MAX_VALUE);
    } else {
      compareAll(own);
    }
    heldBytes = blocks.release();
  }

  private long bytesToCompare() {
    long bytes = 0;
    for (int index = 0; index < blocks.size(); index++) {
      bytes += mayPrecede(blocks.get(index)) ? blocks.get(index).bytes() : 0;
    }
    return bytes;
  }

  private boolean mayPrecede(BlockView block) {
    return block.role() != BlockHeader.ECHO && isAskedWithin(block.minTime, block.maxTime);
  }

  private boolean isAskedWithin(long first, long last) {
    int question = firstAskedFrom(first);
    return question < asked.size() && timeOf(question) <= last;
  }

  /**
   * @param own how many of the first blocks are of the part that the rows will join
   */
  private void compareAll(int own) {
    for (int index = 0; index < blocks.size(); index++) {
      BlockView block = blocks.get(index);
      try {
        if (mayPrecede(block)) {
          // A memory table lists its echoes as older than its corrections, so none may echo one.
          compareWith(block, index >= own || block.isSettled());
        }
      } catch (NotResidentException | FurrowException e) {
        giveUp(block.minTime, block.maxTime, e);
      }
    }
  }

  /** The size of the buffers that its look-ups have left. */
  public long heldBytes() {
    return heldBytes;
  }

  /** A look-up that may not wait leaves the rows of some times unsettled, which is always safe. */
  private void giveUp(long first, long last, RuntimeException cause) {
    if (!blocks.residentOnly()) {
      throw cause;
    }
    leaveUnsettled(first, last);
  }

  private void leaveUnsettled(long first, long last) {
    for (int i = firstAskedFrom(first); i < asked.size() && timeOf(i) <= last; i++) {
      verdicts[asked.getInt(i)] = Verdict.DIFFERENT;
      accepted[asked.getInt(i)] = Long.MAX_VALUE;
    }
  }

  private void compareWith(BlockView block, boolean mayEcho) {
    Columns old = block.columns();
    // Many blocks may have the same times, and then only the ids tell which rows can be in one.
    int end = countAskedBefore(old, block.rows - 1, true);
    for (int i = countAskedBefore(old, 0, false); i < end; i++) {
      int row = asked.getInt(i);
      int found = lastVersionIn(old, row);
      if (found < 0) {
        continue;
      }
      long at = old.cell(Columns.ACCEPTED, found);
      if (verdicts[row] == Verdict.FIRST
          || at > accepted[row]
          || (at == accepted[row] && block.logOrder() < logOrders[row])) {
        accepted[row] = at;
        logOrders[row] = block.logOrder();
        boolean same = mayEcho && rows.hasSameValues(row, old, found, rows.dictionaries());
        verdicts[row] = same ? Verdict.SAME : Verdict.DIFFERENT;
      }
    }
  }

  /** Negative if the block has none. */
  private int lastVersionIn(Columns block, int row) {
    int last = block.countBefore(rows, row, /* orSame= */ true) - 1;
    return last >= 0 && block.compareIdentities(last, rows, row) == 0 ? last : -1;
  }

  /** {@link Verdict#DIFFERENT} for a row that was not looked up. */
  public Verdict of(int row) {
    return verdicts[row];
  }

  private long timeOf(int question) {
    return rows.cell(Columns.TIME, asked.getInt(question));
  }

  private int countAskedBefore(Columns block, int row, boolean orSame) {
    int low = 0;
    for (int high = asked.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      int order = block.compareIdentities(row, rows, asked.getInt(middle));
      if (order > 0 || (orSame && order == 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int firstAskedFrom(long time) {
    int low = 0;
    for (int high = asked.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (timeOf(middle) < time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
