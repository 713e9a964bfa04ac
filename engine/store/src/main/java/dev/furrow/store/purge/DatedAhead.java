package dev.furrow.store.purge;

import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.EntityWalk;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.table.StoreTable;

/** See {@link dev.furrow.store.ShardStore#newestDatedAhead}. */
public final class DatedAhead {
  private DatedAhead() {}

  public static long newest(StoreTable table, long instant, Health health) {
    long newest = instant;
    try (StoreTable.Pinned pinned =
        table.pin(health, part -> part.maxTime() > instant && part.minAccepted() <= instant)) {
      var later = new TimeRange(instant + 1, Times.NEVER);
      for (var walk = new EntityWalk(pinned.parts(), table.dictionaries(), later); walk.next(); ) {
        health.check();
        for (int i = 0; i < walk.blocks().size(); i++) {
          BlockView block = walk.blocks().get(i);
          for (int row = 0; row < block.rows; row++) {
            if (block.columns().cell(Columns.ACCEPTED, row) <= instant) {
              newest = Math.max(newest, block.time(row));
            }
          }
        }
      }
    }
    return newest;
  }
}
