package dev.furrow.store.segment;

import dev.furrow.core.LoadState;
import dev.furrow.store.Block;
import dev.furrow.store.block.BlockHeader;
import dev.furrow.store.block.BlockView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Picks the blocks of one entity and load that a merge can copy without unpacking: those that are
 * large enough already, and among whose times no other row falls.
 */
final class KeptBlocks {
  private static final Comparator<BlockView> BY_MIN_TIME =
      Comparator.comparingLong(block -> block.minTime);

  /** A day is cut anew when it closes, so until then smaller blocks will do. */
  private static final int OPEN_ROWS = 128;

  private static final int CLOSED_ROWS = Block.MAX_ROWS / 2;

  private final boolean isClosed;
  private final List<BlockView> kept = new ArrayList<>();
  private boolean[] keeps = {};

  KeptBlocks(boolean isClosed) {
    this.isClosed = isClosed;
  }

  /** Moves them out of the list, and returns them in order of time. */
  List<BlockView> takeFrom(List<BlockView> blocks) {
    kept.clear();
    if (!hasLarge(blocks)) {
      return kept;
    }
    blocks.sort(BY_MIN_TIME);
    keeps = keeps.length < blocks.size() ? Arrays.copyOf(keeps, 2 * blocks.size()) : keeps;
    long latestDay = Long.MIN_VALUE;
    for (int i = 0; i < blocks.size(); i++) {
      keeps[i] = isGrown(blocks, i, latestDay);
      latestDay = Math.max(latestDay, BlockCutter.dayOf(blocks.get(i).maxTime));
    }
    for (int i = 0; i < blocks.size(); i++) {
      BlockView block = blocks.get(i);
      for (int j = i + 1; j < blocks.size() && blocks.get(j).minTime <= block.maxTime; j++) {
        keeps[i] = false;
        keeps[j] = keeps[j] && !hasRowDuring(block, blocks.get(j));
      }
    }
    int left = 0;
    for (int i = 0; i < blocks.size(); i++) {
      if (keeps[i]) {
        kept.add(blocks.get(i));
      } else {
        blocks.set(left++, blocks.get(i));
      }
    }
    blocks.subList(left, blocks.size()).clear();
    return kept;
  }

  private static boolean hasLarge(List<BlockView> blocks) {
    for (BlockView block : blocks) {
      if (block.rows >= BlockCutter.BUSY_DAY_ROWS) {
        return true;
      }
    }
    return false;
  }

  private boolean isGrown(List<BlockView> blocks, int index, long latestDayBefore) {
    BlockView block = blocks.get(index);
    long day = BlockCutter.dayOf(block.minTime);
    if (block.segment() == null
        || block.role() != BlockHeader.MAIN
        || block.has(BlockHeader.REPEATS)
        || (block.loadId == LoadState.STREAMED && !block.isSettled())
        || block.rows < BlockCutter.BUSY_DAY_ROWS
        || BlockCutter.dayOf(block.maxTime) != day) {
      return false;
    }
    boolean sharesDay =
        latestDayBefore >= day
            || (index + 1 < blocks.size()
                && BlockCutter.dayOf(blocks.get(index + 1).minTime) == day);
    return !sharesDay || block.rows >= (isClosed ? CLOSED_ROWS : OPEN_ROWS);
  }

  private static boolean hasRowDuring(BlockView block, BlockView period) {
    return block.maxTime <= period.maxTime
        || block.firstRowFrom(period.minTime) < block.firstRowFrom(period.maxTime + 1);
  }
}
