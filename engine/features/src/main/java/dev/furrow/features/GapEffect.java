package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Extent;
import dev.furrow.catalog.tables.Losses;
import dev.furrow.catalog.tables.Needed;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.catalog.views.View;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.store.Block;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.StoreReader;
import java.util.function.Function;

/** What the holes in a table's history do to one entity's value. */
enum GapEffect {
  NONE,
  DEGRADED,
  NOT_AVAILABLE;

  /** The read that is to be judged. */
  record Read(
      Catalog catalog,
      StoreReader reader,
      ShardStore store,
      EntityKey entity,
      long time,
      long asOf) {
    /**
     * @param definedBy the feature counts if it was published by then
     */
    GapEffect harm(
        Availability.Need need,
        long definedBy,
        Function<TableHistory, Extent> extent,
        Sight sight) {
      if (need.publishedAt() > definedBy) {
        return NOT_AVAILABLE;
      }
      return need.tableId() == View.NO_TABLE
          ? NONE
          : harm(need, extent.apply(catalog.history(need.tableId())), sight);
    }

    /**
     * @param extent what the need's table holds
     * @param sight which chooses those rows
     */
    private GapEffect harm(Availability.Need need, Extent extent, Sight sight) {
      Needed times = extent.needs(need, time, asOf);
      if (!need.isCovered(extent, times)) {
        return NOT_AVAILABLE;
      }
      long end = times.end();
      long reach = times.first();
      if (need.isWhole(extent, time, asOf) || extent.needsNoRows(reach, end)) {
        return NONE;
      }
      long first = reach;
      boolean inDoubt = extent.mayHaveRowsWithout(need.field(), reach);
      if (need.window() == null) {
        // A stored value is its newest row, so whatever is missing before that row is no loss.
        Slice found = reader.latest(store, need.tableId(), entity, time, sight);
        first = found == null ? reach : Math.max(reach, found.block().time(found.from()));
        long from = Math.max(first, extent.neededFrom(reach));
        inDoubt =
            (inDoubt
                    && found != null
                    && (lacksField(need, found, reach)
                        || cameLateWithout(need, found, reach, extent, sight)))
                || !extent.coverage(TableHistory.NO_FIELD).covers(from, time);
      } else {
        TimeRange window = new TimeRange(reach, end + 1);
        inDoubt =
            extent.isUnfed(reach, end)
                || extent.mayCutShort(times, asOf)
                || (inDoubt
                    && anyLacksField(need, window, extent.coveredRowsWithout(need.field()), sight));
      }
      Losses losses = extent.losses();
      long last = times.last();
      boolean countsNow = last >= time || need.window() == null || !need.window().isOfWholeMonths();
      if (losses.refused().touches(first, last)) {
        return NOT_AVAILABLE;
      }
      return inDoubt
              || losses.lasting().touches(first, last)
              || (countsNow && losses.all().touches(Math.max(first, time), last))
          ? DEGRADED
          : NONE;
    }

    private boolean anyLacksField(
        Availability.Need need, TimeRange window, TimeRange among, Sight sight) {
      long first = Math.max(window.from(), among.from());
      long end = Math.min(window.to(), among.to());
      int slices =
          first < end ? reader.events(store, need.tableId(), entity, first, end, sight) : 0;
      for (int i = 0; i < slices; i++) {
        if (lacksField(need, reader.slice(i), first)) {
          return true;
        }
      }
      return false;
    }

    /**
     * Whether a view's row is null, and from a backlog or a reject that is older than the field.
     * Such a record need not name it.
     */
    private boolean cameLateWithout(
        Availability.Need need, Slice found, long first, Extent extent, Sight sight) {
      Block block = found.block();
      long dated = block.time(found.from());
      long addedAt = catalog.table(need.tableId()).fieldsAddedAt().get(need.field());
      if (!extent.follows(Level.V0_7)
          || block.loadId() != LoadState.STREAMED
          || dated < first
          || dated >= addedAt
          || !block.isNull(need.field(), found.from())) {
        return false;
      }
      return reader.writtenAt(found, store, need.tableId(), entity, sight) < addedAt;
    }

    /** Whether a row from {@code first} on is null only because it came before the field did. */
    private boolean lacksField(Availability.Need need, Slice slice, long first) {
      Block block = slice.block();
      int field = need.field();
      boolean streamed = block.loadId() == LoadState.STREAMED;
      if (!streamed && !catalog.load(block.loadId()).lacks(field)) {
        return false;
      }
      long addedAt = catalog.table(need.tableId()).fieldsAddedAt().get(field);
      for (int row = Math.max(slice.from(), block.firstRowFrom(first)); row < slice.to(); row++) {
        if ((!slice.isMasked() || (slice.liveMask()[row >>> 6] & (1L << row)) != 0)
            && block.isNull(field, row)
            && (!streamed || slice.acceptedAt(row) < addedAt)) {
          return true;
        }
      }
      return false;
    }
  }
}
