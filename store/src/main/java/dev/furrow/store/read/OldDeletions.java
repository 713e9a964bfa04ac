package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.table.LoadIndex;
import dev.furrow.store.table.Table;

/**
 * Releases before 0.3.0 stored a view's deletion as an ordinary row of nulls. Where such a row ends
 * an entity's stream, this tells whether a deletion would have given another value.
 */
public final class OldDeletions {
  private final LatestFinder streamed;
  private final ArrivalFinder arrivals;

  public OldDeletions(boolean residentOnly) {
    streamed = new LatestFinder(residentOnly);
    arrivals = new ArrivalFinder(residentOnly);
  }

  /**
   * Whether a deletion would change the value.
   *
   * @param found what {@link ValueFinder} gave for this read
   */
  public boolean castDoubtOn(
      Slice found,
      long upgradedAt,
      Table table,
      EntityKey entity,
      long eventTime,
      Sight sight,
      Runnable onLongWork) {
    int fields = ArrivalFinder.fieldsOf(table);
    Arrival served = Arrival.lastOf((BlockSlice) found, fields);
    BlockSlice last =
        streamed.findAmong(
            LoadIndex.EMPTY, table, entity, served.time(), eventTime, sight, onLongWork);
    Arrival nulls = last == null ? null : Arrival.lastOf(last, fields);
    if (nulls == null || nulls.hasValues() || nulls.acceptedAt() >= upgradedAt) {
      return false;
    }
    if (served.hasValues()) {
      // A batch hides the nulls, and the value may be the deleted one.
      return knownUntil(served, table.loads(sight.loads())) <= nulls.acceptedAt();
    }
    // The entity may be back with an older time. Nothing orders the rows of one instant.
    return served.isStreamed()
        && arrivals
            .since(nulls.acceptedAt(), table, entity, nulls.time() - 1, sight, onLongWork)
            .stream()
            .anyMatch(
                row ->
                    row.isStreamed() && row.hasValues() && row.acceptedAt() >= nulls.acceptedAt());
  }

  /** See {@link LatestFinder#release}. */
  public long release() {
    return streamed.release() + arrivals.release();
  }

  /** The last moment whose deletions the row can have known of. */
  private static long knownUntil(Arrival row, LoadIndex loads) {
    LoadState load = loads.find(row.loadId());
    return Math.min(row.acceptedAt(), load == null ? Times.NEVER : load.range().to());
  }
}
