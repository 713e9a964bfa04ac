package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Stamp;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.table.Table;
import org.jspecify.annotations.Nullable;

/**
 * Finds the row that gives a stored view's values: the latest, unless that stands for a deletion. A
 * deletion hides what came before it, and gives way to what came after, whatever its event time.
 */
public final class ValueFinder {
  private static final long NONE = -1;

  private final LatestFinder latest;
  private final LatestFinder sinceDeletion;
  private final LatestFinder beneathDeletions;

  // Of the deletions that were passed: when the last came, the last tombstone, and what they meant.
  private long deletedAt;
  private long tombstone;
  private long tombstoneAt;
  private boolean wholeEntity;

  public ValueFinder(boolean residentOnly) {
    latest = new LatestFinder(residentOnly);
    sinceDeletion = new LatestFinder(residentOnly, this::noteIfDeletion);
    beneathDeletions = new LatestFinder(residentOnly, ValueFinder::isDeletion);
  }

  /** As {@link LatestFinder#find}. */
  public @Nullable Slice find(
      Table table, EntityKey entity, long eventTime, Sight sight, Runnable onLongWork) {
    BlockSlice top = latest.find(table, entity, eventTime, sight, onLongWork);
    if (top == null || !isDeletion(top)) {
      return top;
    }
    deletedAt = Times.BEGINNING;
    tombstone = NONE;
    tombstoneAt = Times.BEGINNING;
    wholeEntity = false;
    // A load that had run past the deletion would hide it. So none has a say in what came since.
    BlockSlice back =
        sinceDeletion.findWithoutLoads(
            table, entity, eventTime, sight, top.acceptedAt(top.from()), onLongWork);
    if (back == null || !cameAfterDeletions(back, sight)) {
      return top;
    }
    BlockSlice loaded =
        wholeEntity ? null : beneathDeletions.find(table, entity, eventTime, sight, onLongWork);
    return loaded != null && timeOf(loaded) > timeOf(back) ? loaded : back;
  }

  /** See {@link LatestFinder#release}. */
  public long release() {
    return latest.release() + sinceDeletion.release() + beneathDeletions.release();
  }

  private boolean noteIfDeletion(BlockSlice slice) {
    if (!isDeletion(slice)) {
      return false;
    }
    long stamp = stampOf(slice.block(), slice.to() - 1);
    long at = slice.acceptedAt(slice.to() - 1);
    deletedAt = Math.max(deletedAt, at);
    wholeEntity |= stamp != Stamp.ROW_DELETED;
    if (Stamp.isTombstone(stamp)
        && (at > tombstoneAt || (at == tombstoneAt && stamp > tombstone))) {
      tombstone = stamp;
      tombstoneAt = at;
    }
    return true;
  }

  /**
   * Other deletions null the rows that share their instant. A tombstone leaves earlier rows as
   * history, which may be corrected. So only a later record of its partition brings one back.
   */
  private boolean cameAfterDeletions(BlockSlice row, Sight sight) {
    return row.acceptedAt(row.from()) >= deletedAt
        && (tombstone == NONE
            || sinceDeletion.anyVersion(
                timeOf(row), (block, version) -> followsTombstone(block, version, sight)));
  }

  private boolean followsTombstone(BlockView block, int row, Sight sight) {
    long stamp = stampOf(block, row);
    return stamp != NONE
        && Stamp.follows(stamp, tombstone)
        && block.columns().cell(Columns.ACCEPTED, row) <= sight.acceptedBy();
  }

  /** Of the slice's last row. */
  private static boolean isDeletion(BlockSlice slice) {
    long stamp = stampOf(slice.block(), slice.to() - 1);
    return stamp != NONE && Stamp.isDeletion(stamp);
  }

  private static long stampOf(BlockView block, int row) {
    return block.loadId == LoadState.STREAMED && block.columns().isPresent(Columns.AVAILABLE, row)
        ? block.columns().cell(Columns.AVAILABLE, row)
        : NONE;
  }

  private static long timeOf(Slice row) {
    return row.block().time(row.from());
  }
}
