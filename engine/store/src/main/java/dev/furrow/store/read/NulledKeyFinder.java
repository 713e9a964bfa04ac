package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.FieldType;
import dev.furrow.core.KeyField;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.NulledKey;
import dev.furrow.store.Block;
import dev.furrow.store.Loads;
import dev.furrow.store.NulledKeys;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.TimeSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Rows;
import dev.furrow.store.table.StoreTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds an entity's {@link NulledKeys}, and shows its rows as they leave them. */
public final class NulledKeyFinder {
  private static final Sight ALL = Sight.at(Times.NEVER - 1, Loads.NONE);

  private static final TimeSet NO_TIMES = new TimeSet();

  private final EventFinder events;

  public NulledKeyFinder(boolean residentOnly) {
    events = new EventFinder(residentOnly);
  }

  /**
   * Those for some event times, but for any that go with the entity itself.
   *
   * @param after an acceptance time, or {@link EventFinder#EVER}
   */
  public NulledKeys find(
      StoreTable notes, StoreTable table, EntityKey entity, TimeRange times, long after) {
    int slices =
        events.keepVisible(
            events.findWinners(notes, entity, times.from(), times.to(), ALL, after, NO_TIMES));
    if (slices == 0) {
      return NulledKeys.NONE;
    }
    long erasedAt = table.erased().erasedAt(entity, Times.NEVER);
    List<NulledKeys.Noted> found = new ArrayList<>();
    for (int i = 0; i < slices; i++) {
      Slice slice = events.slice(i);
      Block block = slice.block();
      for (int row = slice.from(); row < slice.to(); row++) {
        if (slice.isLive(row)
            && block.value(NulledKey.TABLE, row) == table.id()
            && times.contains(block.time(row))
            && !ErasedRows.covers(erasedAt, block.time(row), slice.acceptedAt(row))) {
          found.add(
              new NulledKeys.Noted(
                  noteAt(block, row, slice.acceptedAt(row)), slice.acceptedAt(row)));
        }
      }
    }
    found.sort(Comparator.comparingLong(note -> note.key().eventTime()));
    return new NulledKeys(table.erased().keys(), found);
  }

  private static NulledKey noteAt(Block block, int row, long acceptedAt) {
    return new NulledKey(
        (int) block.value(NulledKey.TABLE, row),
        new KeyField(
            (int) block.value(NulledKey.FIELD, row),
            FieldType.parse(block.text(NulledKey.FIELD_TYPE, row)),
            block.text(NulledKey.ENTITY_TYPE, row)),
        block.time(row),
        block.value(NulledKey.ERASED_BY, row),
        acceptedAt,
        block.value(NulledKey.SEEN_FROM, row));
  }

  /** A block of its own if it loses a key, which no checkpoint covers. Otherwise the same one. */
  public static BlockView nulled(BlockView block, NulledKeys nulled) {
    if (!nulled.anyWithin(block.minTime, block.maxTime)) {
      return block;
    }
    Rows rows = new Rows();
    block.unpackTo(rows);
    boolean hasChanged = false;
    for (int row = 0; row < rows.size(); row++) {
      hasChanged |= nulled.applyTo(rows, row);
    }
    return hasChanged ? BlockView.of(rows, block.loadId) : block;
  }

  /** See {@link EventFinder#release}. */
  public long release() {
    return events.release();
  }
}
