package dev.furrow.store;

import dev.furrow.core.rows.Provenance;
import dev.furrow.store.block.RowId;
import java.util.Comparator;

/** A record that a shard has had, with the identity of its row. */
public record Note(long time, RowId id, long acceptedAt, Provenance provenance) {
  /** Copies find notes in different orders, and must decide alike. */
  public static final Comparator<Note> AS_ACCEPTED =
      Comparator.comparingLong(Note::acceptedAt)
          .thenComparing(Note::provenance, Provenance.BY_PARTITION);

  /** Whether it is of that record, or of a later one in its partition. */
  public boolean covers(Provenance record) {
    return provenance.sharesPartitionWith(record) && !record.follows(provenance);
  }

  /** Whether their order is unknown, and one has no timestamp that counts. */
  public boolean isUntimedBeside(Note other) {
    return (provenance.clock() == Provenance.Clock.DOUBTED
            || other.provenance.clock() == Provenance.Clock.DOUBTED)
        && !precedes(other)
        && !other.precedes(this);
  }

  /** See {@link Provenance#precedes}. */
  public boolean precedes(Note other) {
    return provenance.precedes(acceptedAt, other.provenance, other.acceptedAt);
  }
}
