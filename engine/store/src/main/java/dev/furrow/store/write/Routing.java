package dev.furrow.store.write;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Murmur2;
import dev.furrow.core.Times;
import dev.furrow.core.rows.LaneMark;
import dev.furrow.core.rows.ProvenanceColumn;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.Texts;
import dev.furrow.store.block.Part;
import dev.furrow.store.memory.MemoryBudget;
import dev.furrow.store.table.StoreTable;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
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

  private static final long MIXED_FOR = Times.MINUTE;
  private static final List<Partitioner> PARTITIONERS = List.of(Partitioner.values());

  /** For each, a time after which no row was accepted that it would have put elsewhere. */
  private final Map<Partitioner, Long> keptSince = new EnumMap<>(Partitioner.class);

  private final MemoryBudget budget;
  private int partitions = 1;
  private long lastAcceptedAt;

  /** Null unless a topic's rows have lately followed neither partitioner. */
  private @Nullable RecentPlaces places;

  Routing(StoreTable table, MemoryBudget budget) {
    this.budget = budget;
    lastAcceptedAt =
        table.streamedParts().stream().mapToLong(Part::maxAccepted).max().orElse(Times.BEGINNING);
  }

  /** Takes a write in, and says which of its plain rows may have rivals in other partitions. */
  BitSet admit(ShardWrite write, ProvenanceColumn records, BitSet plain, long acceptedAt) {
    RowBatch rows = write.rows();
    long mixedUntil = follow(write, records, acceptedAt);
    BitSet contested = new BitSet();
    if (places != null) {
      places.prefetch(rows);
    }
    for (int row = plain.nextSetBit(0); row >= 0; row = plain.nextSetBit(row + 1)) {
      long from = PlainEvents.rivalsAcceptedFrom(records, row, acceptedAt);
      boolean mayShareItsPlace =
          places == null || places.add(rows.entityHash(row), rows.eventTime(row), acceptedAt, from);
      if (mayShareItsPlace && from <= mixedUntil && records.partition(row) >= 0) {
        contested.set(row);
      }
    }
    return contested;
  }

  /** Only the write's records that were written by the time returned can have rivals. */
  private long follow(ShardWrite write, ProvenanceColumn records, long acceptedAt) {
    int count = partitions;
    for (LaneMark mark : write.marks().reversed()) {
      count = mark.hasOffsets() ? mark.laneCount() : count;
    }
    BitSet recorded = records.rowsWith(_ -> true);
    long least = Times.NEVER;
    for (Partitioner rule : PARTITIONERS) {
      long since =
          count == partitions ? keptSince.getOrDefault(rule, lastAcceptedAt) : lastAcceptedAt;
      since = follows(rule, write.rows(), records, recorded, count) ? since : acceptedAt;
      keptSince.put(rule, since);
      least = Math.min(least, since);
    }
    if (least < acceptedAt - MIXED_FOR) {
      dropPlaces();
    } else if (places == null && isFromTopic(records, recorded)) {
      places = new RecentPlaces(lastAcceptedAt, acceptedAt, budget);
    }
    partitions = count;
    lastAcceptedAt = acceptedAt;
    return least;
  }

  /** Posted rows have no rivals, and a table that has only those needs no filter. */
  private static boolean isFromTopic(ProvenanceColumn records, BitSet recorded) {
    return records.partition(recorded.nextSetBit(0)) >= 0;
  }

  void dropPlaces() {
    if (places != null) {
      places.close();
      places = null;
    }
  }

  private static boolean follows(
      Partitioner rule, RowBatch rows, ProvenanceColumn records, BitSet recorded, int count) {
    for (int row = recorded.nextSetBit(0); row >= 0; row = recorded.nextSetBit(row + 1)) {
      if (records.partition(row) != rule.partitionOf(rows, row, count)) {
        return false;
      }
    }
    return true;
  }
}
