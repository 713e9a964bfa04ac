package dev.furrow.replication.node;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.core.rows.LaneMark;
import dev.furrow.core.rows.ShardWrite;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps the late writes of a node that has just lost partitions out of the log. They would do no
 * wrong, since offsets are compared. But one that is stored after the new reader has looked its
 * offsets up breaks that reader's feed, just when the stream is furthest behind.
 */
final class FormerReaders {
  /** The new reader's own writes have moved the offsets on by then. */
  private static final long WATCHED_NANOS = Duration.ofSeconds(10).toNanos();

  private final Map<String, Long> lostAt = new ConcurrentHashMap<>();
  private volatile Catalog catalog = Catalog.EMPTY;

  @SuppressWarnings("ReferenceEquality") // Most updates change no catalog, and few a topic.
  void follow(Catalog next, long now) {
    Catalog before = catalog;
    catalog = next;
    lostAt.values().removeIf(at -> now - at > WATCHED_NANOS);
    if (next == before) {
      return;
    }
    for (Partitions was : before.partitions()) {
      if (next.findPartitions(was.tableId()) instanceof Partitions is && is != was) {
        was.owners()
            .forEach(
                (partition, owner) -> {
                  if (!owner.equals(is.owners().get(partition))) {
                    lostAt.put(owner, now);
                  }
                });
      }
    }
  }

  /** Whether the write moves another node's offsets. Only those of watched nodes are decoded. */
  boolean isOverstepping(String writer, byte[] payload) {
    if (!lostAt.containsKey(writer)) {
      return false;
    }
    ShardWrite write = ShardWrite.decode(payload);
    return movesOthers(writer, write.tableId(), write.marks())
        || write.riders().stream()
            .anyMatch(rider -> movesOthers(writer, rider.tableId(), rider.marks()));
  }

  private boolean movesOthers(String writer, int tableId, List<LaneMark> marks) {
    return catalog.findPartitions(tableId) instanceof Partitions topic
        && marks.stream()
            .filter(LaneMark::hasOffsets)
            .anyMatch(mark -> !topic.owners().getOrDefault(mark.lane(), writer).equals(writer));
  }
}
