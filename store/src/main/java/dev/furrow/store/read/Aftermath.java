package dev.furrow.store.read;

import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Stamp;
import dev.furrow.core.rows.Stamp.Kind;
import dev.furrow.store.table.LoadIndex;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tells from the rows that came with and after a deletion whether its entity is back. */
final class Aftermath {
  private final Arrival deletion;
  private final LoadIndex loads;
  private final long acceptedBy;

  /** The event time of the row that a {@code __deleted} record named, or just after a tombstone. */
  private final long rowTime;

  private final long deletedAt;
  private final long backAt;

  /**
   * @param arrivals at least all since the deletion, those of one instant and time in their order
   */
  Aftermath(Arrival deletion, List<Arrival> arrivals, LoadIndex loads, long acceptedBy) {
    this.deletion = deletion;
    this.loads = loads;
    this.acceptedBy = acceptedBy;
    deletedAt = Math.min(deletion.time(), deletion.writtenAt());
    // The named row's nulls are written along with the deletion.
    rowTime =
        Stamp.is(Kind.TOMBSTONE, deletion.stamp())
            ? deletedAt + 1
            : arrivals.stream()
                .filter(this::cameWithIt)
                .filter(row -> !Stamp.isDeletion(row.stamp()) && !row.hasValues())
                .filter(row -> row.time() < deletion.time())
                .mapToLong(Arrival::time)
                .max()
                .orElse(Times.NEVER);
    // Where rows have no stamps, only those nulls show which rows of that instant came first.
    Map<Long, Arrival> lastWithIt = new HashMap<>();
    arrivals.stream().filter(this::cameWithIt).forEach(row -> lastWithIt.put(row.time(), row));
    backAt =
        arrivals.stream()
            .filter(row -> !cameWithIt(row) || row.equals(lastWithIt.get(row.time())))
            .filter(row -> bringsBack(row) && !isOverruled(row))
            .mapToLong(this::cameAt)
            .min()
            .orElse(Times.NEVER);
  }

  /** Whether the deletion was only of a row before this event time. */
  boolean spares(long time) {
    return isOfOneRow() && time > rowTime;
  }

  /** Whether a row at this event time is one that an earlier deletion of its key was meant for. */
  boolean repeats(Aftermath earlier, long time) {
    return Stamp.haveSameKey(deletion.stamp(), earlier.deletion.stamp()) && !earlier.spares(time);
  }

  boolean isBack() {
    return backAt != Times.NEVER;
  }

  /** The loads, imports and patches that have a say in an entity that is back. */
  LoadIndex batches() {
    return loads.only(load -> load.publishedAt() >= backAt);
  }

  /** Whether a streamed row has a say in it. */
  boolean counts(Arrival row) {
    return !Stamp.isDeletion(row.stamp())
        && row.acceptedAt() >= backAt
        && (row.acceptedAt() > deletion.acceptedAt() || bringsBack(row));
  }

  private boolean cameWithIt(Arrival row) {
    return row.isStreamed() && row.acceptedAt() == deletion.acceptedAt();
  }

  private boolean bringsBack(Arrival row) {
    if (loads.find(row.loadId()) instanceof LoadState load && load.ownsRange()) {
      return ranPast(load);
    }
    return row.acceptedAt() >= deletion.acceptedAt()
        && row.hasValues()
        && (row.time() >= rowTime || isInsertedAgain(row));
  }

  /** Whether a record is of what was deleted, and the later, so that its time does not matter. */
  private boolean isInsertedAgain(Arrival row) {
    if (Stamp.haveSameKey(row.stamp(), deletion.stamp())) {
      return !cameWithIt(row) || Stamp.writtenAt(row.stamp()) >= Stamp.writtenAt(deletion.stamp());
    }
    // The entity may have moved to another partition, and a replay knows no keys.
    return !isOfOneRow() && Stamp.is(Kind.RECORD, row.stamp()) && row.writtenAt() > deletedAt;
  }

  private boolean isOfOneRow() {
    return Stamp.is(Kind.ROW_DELETED, deletion.stamp());
  }

  /** A load that knew of the deletion has the last word on what came before it in its range. */
  private boolean isOverruled(Arrival row) {
    return loads
        .ownersOf(row.time(), acceptedBy)
        .anyMatch(load -> ranPast(load) && load.publishedAt() > cameAt(row));
  }

  /** A stream that is behind must not undo a batch, so its row counts from when it was written. */
  private long cameAt(Arrival row) {
    return row.isStreamed() ? Math.max(row.writtenAt(), deletedAt) : row.acceptedAt();
  }

  private boolean ranPast(LoadState load) {
    return load.range().to() > deletion.time();
  }
}
