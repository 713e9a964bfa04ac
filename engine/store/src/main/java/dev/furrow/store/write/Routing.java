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
import dev.furrow.store.bytes.Health;
import dev.furrow.store.memory.MemTable;
import dev.furrow.store.memory.MemoryBudget;
import dev.furrow.store.table.StoreTable;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of a source's records can have no rival in another partition, and so need no look-up.
 * It asks, each at a higher cost, whether a known partitioner has placed all rows since the record
 * was written, whether its entity's rows since then are all from its own partition, and whether its
 * entity has had no row of its time. This only saves work, so copies may differ.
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

  /** Filtering so many rows costs about as much as looking one up. */
  private static final int ROWS_PER_LOOK_UP = 8;

  private static final List<Partitioner> PARTITIONERS = List.of(Partitioner.values());

  /** For each, a time after which no row was accepted that it would have put elsewhere. */
  private final Map<Partitioner, Long> keptSince = new EnumMap<>(Partitioner.class);

  private final StoreTable table;
  private final MemoryBudget budget;
  private final Health health;
  private int partitions = 1;
  private long lastAcceptedAt;

  /** When a write last had many rows that only a filter could spare the look-up. */
  private long mixedAt = Times.BEGINNING;

  /** Null unless that was lately. */
  private @Nullable RecentPlaces places;

  Routing(StoreTable table, MemoryBudget budget, Health health) {
    this.table = table;
    this.health = health;
    this.budget = budget;
    lastAcceptedAt =
        table.streamedParts().stream().mapToLong(Part::maxAccepted).max().orElse(Times.BEGINNING);
  }

  /** Takes a write in, and says which of its plain rows may have rivals in other partitions. */
  BitSet admit(ShardWrite write, ProvenanceColumn records, BitSet plain, long acceptedAt) {
    RowBatch rows = write.rows();
    long mixedUntil = follow(write, records, acceptedAt);
    long earliest = Times.NEVER;
    for (int row = plain.nextSetBit(0); row >= 0; row = plain.nextSetBit(row + 1)) {
      // A posted row comes after whatever the shard has had.
      if (records.partition(row) >= 0) {
        earliest = Math.min(earliest, PlainEvents.rivalsAcceptedFrom(records, row, acceptedAt));
      }
    }
    BitSet contested =
        earliest <= mixedUntil ? ofSeveralPartitions(rows, records, plain, earliest) : new BitSet();
    if (contested.cardinality() > rows.size() / ROWS_PER_LOOK_UP) {
      mixedAt = acceptedAt;
      places = places == null ? new RecentPlaces(lastAcceptedAt, acceptedAt, budget) : places;
    } else if (mixedAt < acceptedAt - MIXED_FOR) {
      dropPlaces();
    }
    lastAcceptedAt = acceptedAt;
    if (places != null) {
      places.prefetch(rows);
    }
    BitSet asked = places == null ? contested : plain;
    for (int row = asked.nextSetBit(0); row >= 0; row = asked.nextSetBit(row + 1)) {
      long from = PlainEvents.rivalsAcceptedFrom(records, row, acceptedAt);
      boolean mayShareItsPlace =
          places == null || places.add(rows.entityHash(row), rows.eventTime(row), acceptedAt, from);
      if (!mayShareItsPlace || from > mixedUntil || records.partition(row) < 0) {
        contested.clear(row);
      }
    }
    return contested;
  }

  /**
   * The rows whose entity may have had one from another partition, since a time or in this write.
   */
  private BitSet ofSeveralPartitions(
      RowBatch rows, ProvenanceColumn records, BitSet plain, long since) {
    BitSet foreign = new BitSet();
    BitSet unsure = new BitSet();
    try (StoreTable.Pinned recent =
        table.pin(health, part -> part.isStreamed() && part.maxAccepted() >= since)) {
      for (Part part : recent.parts()) {
        if (!(part instanceof MemTable memory)) {
          return (BitSet) plain.clone();
        }
        memory.compareOrigins(rows, records, plain, since, unsure, foreign);
      }
      unsure.or(recent.parts().isEmpty() ? plain : foreign);
    }
    // The others have the partition of their entity's stored rows, and so that of each other.
    foreign.or(SharedPlaces.outOfOrder(rows, unsure));
    foreign.and(plain);
    return foreign;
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
    partitions = count;
    return least;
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
