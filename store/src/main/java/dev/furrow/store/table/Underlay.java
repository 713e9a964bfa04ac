package dev.furrow.store.table;

import dev.furrow.core.EntityKey;
import dev.furrow.core.LoadState;
import dev.furrow.core.LoadState.Kind;
import dev.furrow.core.TimeRange;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.Part;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;

/**
 * The event times at which an entity had a streamed, loaded or patched row by a sight's acceptance
 * time. An import's row at such a time stands in for one that had come, so it cannot be too early.
 */
final class Underlay {
  static final Underlay NONE = new Underlay(new long[0]);

  private final long[] times;

  private Underlay(long[] times) {
    this.times = times;
  }

  /** Reads the parts that the sight would pass over as hidden, too. */
  static Underlay find(
      Table table, EntityKey entity, TimeRange range, Visibility visibility, boolean residentOnly) {
    BlockSet blocks = new BlockSet(residentOnly, null);
    blocks.reset(table.dictionaries(), range.from(), range.to());
    for (Part part : table.parts()) {
      if (part.overlaps(range.from(), range.to())
          && Arrays.stream(part.loadIds()).anyMatch(id -> liesUnder(id, visibility))) {
        part.find(entity, blocks);
      }
    }
    return among(blocks, visibility);
  }

  static Underlay among(BlockSet blocks, Visibility visibility) {
    LongOpenHashSet found = new LongOpenHashSet();
    for (int i = 0; i < blocks.size(); i++) {
      BlockView block = blocks.get(i);
      if (liesUnder(block.loadId, visibility)) {
        LoadState load = visibility.load(block.loadId);
        Columns rows = block.columns();
        for (int row = 0; row < block.rows; row++) {
          if (visibility.acceptedAt(load, rows, row) <= visibility.acceptedBy()) {
            found.add(rows.cell(Columns.TIME, row));
          }
        }
      }
    }
    return new Underlay(found.longStream().sorted().toArray());
  }

  private static boolean liesUnder(long loadId, Visibility visibility) {
    return loadId == LoadState.STREAMED
        || (visibility.load(loadId) instanceof LoadState load
            && load.kind() != Kind.IMPORT
            && load.visibleAt(visibility.acceptedBy()));
  }

  /** The first of its times from the one given, or {@link Long#MAX_VALUE}. */
  long firstFrom(long time) {
    int index = Arrays.binarySearch(times, time);
    index = index < 0 ? -index - 1 : index;
    return index < times.length ? times[index] : Long.MAX_VALUE;
  }

  int size() {
    return times.length;
  }
}
