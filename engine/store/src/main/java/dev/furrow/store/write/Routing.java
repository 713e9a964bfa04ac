package dev.furrow.store.write;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Murmur2;
import dev.furrow.core.Times;
import dev.furrow.core.rows.LaneMark;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.Texts;
import dev.furrow.store.block.Part;
import dev.furrow.store.table.StoreTable;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Knows since when each of a source's entities has had all its events from one partition. A record
 * that keeps to that has no rival, and needs no look-up. Nor does one whose entity has had no row
 * of its time since it was written. This only saves work, so copies may differ.
 */
final class Routing {
  private enum Partitioner {
    FURROW,
    KAFKA;

    int partitionOf(RowBatch rows, int row, int partitions) {
      Texts keys = rows.entities();
      return this == FURROW
          ? EntityKey.shardOf(rows.entityHash(row), partitions)
          : Murmur2.partitionOf(keys.bytes(), keys.offset(row), keys.length(row), partitions);
    }
  }

  /** For each, a time after which no row was accepted that it would have put elsewhere. */
  private final Map<Partitioner, Long> keptSince = new EnumMap<>(Partitioner.class);

  private int partitions = 1;
  private long lastAcceptedAt;

  /** No record that was written later has a rival in another partition. */
  private long mixedUntil;

  /** Null until the rows have followed neither partitioner. */
  private @Nullable RecentPlaces places;

  Routing(StoreTable table) {
    lastAcceptedAt =
        table.streamedParts().stream().mapToLong(Part::maxAccepted).max().orElse(Times.BEGINNING);
  }

  /** Takes a write in. Each of its records must then be {@linkplain #mayHaveRivals asked about}. */
  void admit(ShardWrite write, long acceptedAt) {
    int count =
        write.marks().stream()
            .filter(LaneMark::hasOffsets)
            .mapToInt(LaneMark::laneCount)
            .findFirst()
            .orElse(partitions);
    long least = Times.NEVER;
    for (Partitioner rule : Partitioner.values()) {
      long since =
          count == partitions ? keptSince.getOrDefault(rule, lastAcceptedAt) : lastAcceptedAt;
      since = follows(rule, write.rows(), count) ? since : acceptedAt;
      keptSince.put(rule, since);
      least = Math.min(least, since);
    }
    if (places == null && least == acceptedAt) {
      places = new RecentPlaces(lastAcceptedAt, acceptedAt);
    }
    partitions = count;
    lastAcceptedAt = acceptedAt;
    mixedUntil = least;
  }

  /** Whether another partition may have had a row of this one's entity and time, from a time on. */
  boolean mayHaveRivals(RowBatch rows, int row, long acceptedFrom) {
    boolean mayShareItsPlace =
        places == null
            || places.add(rows.entityHash(row), rows.eventTime(row), lastAcceptedAt, acceptedFrom);
    return mayShareItsPlace && acceptedFrom <= mixedUntil;
  }

  long bytes() {
    return places == null ? 0 : places.bytes();
  }

  private static boolean follows(Partitioner rule, RowBatch rows, int count) {
    for (int row = 0; row < rows.size(); row++) {
      if (rows.provenance(row) instanceof Provenance record
          && record.partition() != rule.partitionOf(rows, row, count)) {
        return false;
      }
    }
    return true;
  }
}
