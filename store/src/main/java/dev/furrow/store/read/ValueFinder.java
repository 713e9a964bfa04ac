package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Stamp;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.Part;
import dev.furrow.store.table.LoadIndex;
import dev.furrow.store.table.Table;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the row that gives a stored view's values: the latest, unless that stands for a deletion. A
 * deletion hides what came before it, and gives way to what came after, whatever its event time. No
 * load hides one, but a load that ran past it has the last word on the rows in its own range.
 */
public final class ValueFinder {
  private static final long NONE = -1;

  private final LatestFinder latest;
  private final LatestFinder underLoads;
  private final LatestFinder sinceDeletion;
  private final LatestFinder beneathDeletions;

  // Of the deletions that were passed: when the last came, the last tombstone, and what they meant.
  private long deletedAt;
  private long tombstone;
  private long tombstoneAt;
  private boolean wholeEntity;

  public ValueFinder(boolean residentOnly) {
    latest = new LatestFinder(residentOnly);
    underLoads = new LatestFinder(residentOnly, slice -> !isDeletion(slice));
    sinceDeletion = new LatestFinder(residentOnly, this::noteIfDeletion);
    beneathDeletions = new LatestFinder(residentOnly, ValueFinder::isDeletion);
  }

  /** As {@link LatestFinder#find}. */
  public @Nullable Slice find(
      Table table, EntityKey entity, long eventTime, Sight sight, Runnable onLongWork) {
    BlockSlice top = latest.find(table, entity, eventTime, sight, onLongWork);
    LoadIndex loads = table.loads(sight.loads());
    BlockSlice deletion = null;
    if (loads.withoutOwners() instanceof LoadIndex patches) {
      long first = top == null ? Times.BEGINNING : timeOf(top) + 1;
      deletion =
          underLoads.findWithoutLoads(table, entity, first, eventTime, patches, sight, onLongWork);
    }
    if (deletion == null && top != null && isDeletion(top)) {
      deletion = top;
    }
    if (deletion == null || (top != null && ranPast(loads, top, timeOf(deletion), sight))) {
      return top;
    }
    BlockSlice since = rowSince(deletion, table, entity, sight, onLongWork);
    return since != null || top == null ? since : deletion;
  }

  /** Whether the row is from a load that ran past a time, or from a batch on top of one. */
  private static boolean ranPast(LoadIndex loads, BlockSlice row, long time, Sight sight) {
    return Stream.concat(
            Stream.ofNullable(loads.find(row.block().loadId)),
            loads.ownersOf(timeOf(row), sight.acceptedBy()))
        .anyMatch(load -> load.ownsRange() && load.range().to() > time);
  }

  /** The row that counts despite a deletion, if any. */
  private @Nullable BlockSlice rowSince(
      BlockSlice deletion, Table table, EntityKey entity, Sight sight, Runnable onLongWork) {
    deletedAt = Times.BEGINNING;
    tombstone = NONE;
    tombstoneAt = Times.BEGINNING;
    wholeEntity = false;
    long time = timeOf(deletion);
    LoadIndex loads = table.loads(sight.loads());
    LoadIndex patches = loads.patchesAfter(deletion.acceptedAt(deletion.from()));
    BlockSlice back =
        sinceDeletion.findWithoutLoads(
            table, entity, Times.BEGINNING, time, patches, sight, onLongWork);
    if (back == null) {
      return null;
    }
    BlockSlice usual = beneathDeletions.find(table, entity, time, sight, onLongWork);
    if (!cameAfterDeletions(back, sight)) {
      // A deleted row is null at its own time, so one with values is a later one.
      return !wholeEntity && standsFor(usual, back, table) ? usual : null;
    }
    if (!wholeEntity && usual != null && timeOf(usual) > timeOf(back)) {
      return usual;
    }
    // The entity is back, so a load that is published afterwards corrects it like any other.
    long cameAt = back.acceptedAt(back.from());
    if (loads
        .ownersOf(timeOf(back), sight.acceptedBy())
        .anyMatch(load -> load.publishedAt() > cameAt)) {
      return usual != null
              && usual.acceptedAt(usual.from()) > cameAt
              && standsFor(usual, back, table)
          ? usual
          : null;
    }
    return back;
  }

  /** Whether the row that the usual rules give is a live row, or has replaced it. */
  private static boolean standsFor(@Nullable BlockSlice usual, BlockSlice row, Table table) {
    return usual != null && timeOf(usual) >= timeOf(row) && hasValues(table, row);
  }

  /** See {@link LatestFinder#release}. */
  public long release() {
    return latest.release()
        + underLoads.release()
        + sinceDeletion.release()
        + beneathDeletions.release();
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
    return Stamp.follows(stampOf(block, row), tombstone)
        && block.columns().cell(Columns.ACCEPTED, row) <= sight.acceptedBy();
  }

  /** Of the slice's last row. */
  private static boolean isDeletion(BlockSlice slice) {
    return Stamp.isDeletion(stampOf(slice.block(), slice.to() - 1));
  }

  private static long stampOf(BlockView block, int row) {
    return block.loadId == LoadState.STREAMED && block.columns().isPresent(Columns.AVAILABLE, row)
        ? block.columns().cell(Columns.AVAILABLE, row)
        : NONE;
  }

  private static boolean hasValues(Table table, Slice row) {
    int fields = Part.widest(List.of(table.parts())) - Columns.FIRST_FIELD;
    return IntStream.range(0, fields).anyMatch(field -> !row.block().isNull(field, row.from()));
  }

  private static long timeOf(Slice row) {
    return row.block().time(row.from());
  }
}
