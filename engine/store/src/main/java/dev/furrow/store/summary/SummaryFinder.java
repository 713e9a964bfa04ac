package dev.furrow.store.summary;

import dev.furrow.core.EntityKey;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.store.Block;
import dev.furrow.store.CorruptStoreException;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.SummaryRecord;
import dev.furrow.store.TimeSet;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Part;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.read.BlockSlice;
import dev.furrow.store.read.EventFinder;
import dev.furrow.store.table.StoreTable;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads an entity's record and what has changed since. Where a summarised row has been replaced,
 * hidden or uncovered, it finds the rows of that event time twice: as they were, and as they are.
 */
public final class SummaryFinder implements SummaryRecord {
  /** Beyond this many late rows, comparing all the rows among them is no slower than look-ups. */
  private static final int MAX_LOOK_UPS = 24;

  /** With more changed than this, the entity's runs and their checkpoints are cheaper to read. */
  private static final int MAX_OUTDATED_ROWS = 16 << 10;

  private final BlockSet record;
  private final BlockSet patched;
  private final EventFinder newer;
  private final EventFinder older;

  private final TimeSet changed = new TimeSet();
  private long horizon;
  private boolean isPatched;
  private int notesAt;
  private int newerSlices;
  private int outdatedSlices;

  /** The newer rows are found with the reader's own finder, whose slices they then are. */
  public SummaryFinder(boolean residentOnly, EventFinder newer) {
    this.record = new BlockSet(residentOnly, null);
    this.patched = new BlockSet(residentOnly, null);
    this.older = new EventFinder(residentOnly);
    this.newer = newer;
  }

  public @Nullable SummaryRecord find(
      StoreTable table, SummaryRun summary, EntityKey entity, long from, long to, Sight sight) {
    if (!read(table, summary, entity) || (horizon > to && to > summary.serves().from())) {
      return null;
    }
    horizon = Math.min(horizon, to);
    summary.findReloaded(table.loads(sight.loads()), sight, from, horizon, changed);
    if (isPatched) {
      addRevertedPatches(table, summary, entity, from, sight);
    }
    Sight now = sight.withoutEchoes();
    Sight then = summary.sight(sight.loads());
    int winners;
    do {
      if (changed.isLongerThan(SummaryRun.MAX_CHANGED_TIME)) {
        return null;
      }
      winners = newer.findWinners(table, entity, from, to, now, summary.asOf(), changed);
    } while (!reconcile(table, entity, from, then, winners));
    newerSlices = newer.keepVisible(winners);
    return findOutdated(table, entity, then) ? this : null;
  }

  /** See {@link BlockSet#release}. */
  public long release() {
    return record.release() + patched.release() + older.release();
  }

  private boolean findOutdated(StoreTable table, EntityKey entity, Sight then) {
    outdatedSlices = 0;
    if (!changed.isEmpty()) {
      long from = changed.firstInside(Times.BEGINNING);
      outdatedSlices =
          older.keepVisible(
              older.findWinners(
                  table, entity, from, changed.end(), then, EventFinder.NEVER, changed));
    }
    long rows = 0;
    for (int i = 0; i < outdatedSlices; i++) {
      rows += older.slice(i).to() - older.slice(i).from();
    }
    return rows <= MAX_OUTDATED_ROWS;
  }

  private boolean read(StoreTable table, SummaryRun summary, EntityKey entity) {
    record.reset(table.dictionaries(), Long.MIN_VALUE, Long.MAX_VALUE);
    try {
      if (!summary.recordsOf(entity.hash()).find(entity, record)) {
        return false;
      }
    } catch (CorruptStoreException _) {
      return false;
    }
    Buffer.Cursor in = record.cursor;
    horizon = Buffer.unzigzag(in.varint());
    isPatched = in.bytes()[in.skip(1)] != 0;
    for (int left = in.count(); left > 0; left--) {
      BlockView block = record.draft();
      block.rows = in.count();
      block.minTime = Buffer.unzigzag(in.varint());
      block.maxTime = block.minTime + in.varint();
      int length = in.count();
      block.ofArray(null, in.bytes(), in.skip(length), length);
      record.offer();
    }
    notesAt = in.position();
    return true;
  }

  /** A new patch only adds rows, which are reconciled like any others. */
  private void addRevertedPatches(
      StoreTable table, SummaryRun summary, EntityKey entity, long from, Sight sight) {
    patched.reset(table.dictionaries(), from, horizon);
    for (LoadState load : summary.changedLoads(table.loads(sight.loads()))) {
      if (!load.ownsRange() && load.visibleAt(summary.asOf()) && summary.differs(load, sight)) {
        for (Part part : table.parts()) {
          if (part.holds(load.id()) && part.maxTime() >= from) {
            part.find(entity, patched);
          }
        }
      }
    }
    for (int i = 0; i < patched.size(); i++) {
      BlockView block = patched.get(i);
      changed.add(Math.max(from, block.minTime), Math.min(horizon, block.maxTime + 1));
    }
  }

  /**
   * Squares the newer rows with the summarised ones. Returns false if that showed more times to
   * have changed, whose rows must then be found.
   */
  private boolean reconcile(
      StoreTable table, EntityKey entity, long from, Sight then, int winners) {
    boolean isDone = true;
    int lookUps = 0;
    for (int i = 0; i < winners; i++) {
      BlockSlice slice = newer.winners(i);
      BlockView block = slice.block();
      if (block.minTime >= horizon
          || changed.firstOutside(block.minTime) > block.maxTime
          || (!isPatched && slice.isSettledAfter(then.acceptedBy()))) {
        continue;
      }
      int end = Math.min(slice.to(), block.firstRowFrom(horizon));
      for (int row = Math.max(slice.from(), block.firstRowFrom(from)); row < end; row++) {
        if (!slice.isLive(row)
            || changed.contains(block.time(row))
            || (!isPatched && slice.isSettledAfter(then.acceptedBy(), row))) {
          continue;
        }
        boolean isTooMany = ++lookUps > MAX_LOOK_UPS;
        if (isTooMany || !reconcile(table, entity, then, slice, row)) {
          changed.add(block.time(row), block.time(isTooMany ? end - 1 : row) + 1);
          isDone = false;
        }
      }
    }
    return isDone;
  }

  /**
   * Drops a newer row if a summarised one of its identity beats it or is the same. Returns false if
   * it replaces that row.
   */
  private boolean reconcile(
      StoreTable table, EntityKey entity, Sight then, BlockSlice slice, int row) {
    long time = slice.block().time(row);
    int winners = older.findWinners(table, entity, time, time + 1, then);
    for (int i = 0; i < winners; i++) {
      BlockSlice old = older.winners(i);
      for (int oldRow = Math.max(old.from(), old.block().firstRowFrom(time));
          oldRow < old.to();
          oldRow++) {
        if (old.isLive(oldRow) && old.hasSameIdentity(oldRow, slice, row)) {
          if (old.beats(oldRow, slice, row)
              || old.block().hasSameValues(oldRow, slice.block(), row)) {
            slice.drop(row);
            return true;
          }
          return old.block().columns().isRetraction(oldRow);
        }
      }
    }
    return true;
  }

  @Override
  public int blockCount() {
    return record.size();
  }

  @Override
  public Block block(int index) {
    return record.get(Objects.checkIndex(index, record.size()));
  }

  @Override
  public byte[] bytes() {
    return record.cursor.bytes();
  }

  @Override
  public int notesAt() {
    return notesAt;
  }

  @Override
  public int newerSlices() {
    return newerSlices;
  }

  @Override
  public TimeSet changed() {
    return changed;
  }

  @Override
  public int outdatedSlices() {
    return outdatedSlices;
  }

  @Override
  public Slice outdated(int index) {
    return older.slice(index);
  }
}
