package dev.furrow.store.read;

import static java.util.Objects.requireNonNull;

import dev.furrow.core.EntityKey;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Stamp;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.table.LoadIndex;
import dev.furrow.store.table.Table;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Releases before 0.3.0 stored a view's deletion as an ordinary row of nulls. This tells whether an
 * entity would have other values, had its last such row been a deletion.
 */
public final class OldDeletions {
  private static final Comparator<Arrival> BY_ARRIVAL =
      Comparator.comparingLong(Arrival::acceptedAt).thenComparingLong(Arrival::time);

  private final LatestFinder latest;
  private final LatestFinder sinceReturn;
  private final ArrivalFinder arrivals;

  // Of the search in progress.
  private @Nullable Arrival deletion;
  private int fields;

  public OldDeletions(boolean residentOnly) {
    latest = new LatestFinder(residentOnly);
    sinceReturn = new LatestFinder(residentOnly, this::isFromBeforeDeletion);
    arrivals = new ArrivalFinder(residentOnly);
  }

  /**
   * Whether a deletion would change the value.
   *
   * @param found what {@link ValueFinder} gave for this read
   * @param isKeyed whether a deletion was of the whole entity, and not just of one row
   */
  public boolean castDoubtOn(
      @Nullable Slice found,
      long upgradedAt,
      boolean isKeyed,
      Table table,
      EntityKey entity,
      long eventTime,
      Sight sight,
      Runnable onLongWork) {
    fields = ArrivalFinder.fieldsOf(table);
    LoadIndex loads = table.loads(sight.loads());
    Arrival served = arrivalOf(found);
    // Only a load can hide a row of nulls and leave nothing.
    long known = served != null ? knownUntil(served, loads) : loads.hasOwners() ? 0 : Times.NEVER;
    if (known >= upgradedAt) {
      return false;
    }
    List<Arrival> streamed =
        arrivals.since(known, table, entity, eventTime, sight, onLongWork).stream()
            .filter(row -> row.isStreamed() && row.acceptedAt() >= known)
            .toList();
    Arrival nulls =
        streamed.stream()
            .filter(row -> !row.hasValues() && !Stamp.isDeletion(row.stamp()))
            .filter(row -> row.acceptedAt() < upgradedAt)
            .filter(
                row ->
                    served == null
                        || row.time() >= served.time()
                        || (isKeyed && row.acceptedAt() > known))
            .max(BY_ARRIVAL)
            .orElse(null);
    if (nulls == null) {
      return false;
    }
    long time = nulls.time();
    Arrival inItsPlace =
        arrivalOf(latest.findAmong(LoadIndex.EMPTY, table, entity, time, time, sight, onLongWork));
    if (inItsPlace == null) {
      return false; // Retracted.
    }
    long backAt =
        streamed.stream()
            .filter(row -> follows(row, nulls) || (row.hasValues() && row.equals(inItsPlace)))
            .mapToLong(Arrival::acceptedAt)
            .min()
            .orElse(Times.NEVER);
    if (backAt != Times.NEVER) {
      deletion = nulls;
      LoadIndex later = loads.only(load -> load.publishedAt() >= backAt);
      Slice back =
          sinceReturn.findAmong(
              later, table, entity, Times.BEGINNING, eventTime, sight, onLongWork);
      return !Objects.equals(ifValued(arrivalOf(back)), ifValued(served));
    }
    if (ifValued(served) != null) {
      return true;
    }
    // Nothing orders the rows of one instant. If the entity had none before, they were the deleted.
    Sight before = Sight.at(nulls.acceptedAt() - 1, sight.loads());
    return streamed.stream()
            .anyMatch(row -> row.hasValues() && cameWith(row, nulls) && row.time() < time)
        && ifValued(arrivalOf(latest.find(table, entity, eventTime, before, onLongWork))) != null;
  }

  /** See {@link LatestFinder#release}. */
  public long release() {
    deletion = null;
    return latest.release() + sinceReturn.release() + arrivals.release();
  }

  /** The last moment whose deletions the row can have known of. */
  private static long knownUntil(Arrival row, LoadIndex loads) {
    LoadState load = loads.find(row.loadId());
    return Math.min(row.acceptedAt(), load == null ? Times.NEVER : load.range().to());
  }

  private static boolean follows(Arrival row, Arrival nulls) {
    return row.hasValues() && BY_ARRIVAL.compare(row, nulls) > 0;
  }

  private static boolean cameWith(Arrival row, Arrival nulls) {
    return row.acceptedAt() == nulls.acceptedAt();
  }

  private boolean isFromBeforeDeletion(BlockSlice slice) {
    Arrival row = Arrival.lastOf(slice, fields);
    int order = BY_ARRIVAL.compare(row, requireNonNull(deletion));
    return row.isStreamed() && (row.hasValues() ? order < 0 : order <= 0);
  }

  private @Nullable Arrival arrivalOf(@Nullable Slice row) {
    return row == null ? null : Arrival.lastOf((BlockSlice) row, fields);
  }

  private static @Nullable Arrival ifValued(@Nullable Arrival row) {
    return row != null && row.hasValues() ? row : null;
  }
}
