package dev.furrow.server.kafka.reader;

import dev.furrow.core.ShardMap;
import dev.furrow.core.rows.LaneMark;
import dev.furrow.server.kafka.client.Topic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Brings the shards that {@link Recipients#HOMES} left out up to a cleared lane. They would
 * otherwise read all that time again, and take what Kafka no longer has for lost.
 */
final class Widening {
  private Widening() {}

  /** The marks that do so, by shard. */
  static Map<Integer, List<LaneMark>> marks(
      Topic topic, ShardMap map, Map<Integer, Map<Integer, StoredLane>> byShard) {
    Map<Integer, List<LaneMark>> marks = new TreeMap<>();
    for (int lane : topic.own()) {
      StoredLane cleared =
          byShard.values().stream()
              .map(lanes -> lanes.get(lane))
              .filter(stored -> Topic.clearedAmong(stored.lineage()) > 0)
              .max(
                  Comparator.comparing((StoredLane stored) -> topic.isNamedBy(stored.lineage()))
                      .thenComparingLong(stored -> Topic.offsetOf(stored.offset()))
                      .thenComparingLong(stored -> stored.watermark()))
              .orElse(null);
      if (cleared == null) {
        continue;
      }
      long lineage = cleared.lineage();
      List<Integer> homes = map.overlapping(ShardMap.of(Topic.clearedAmong(lineage)).rangeOf(lane));
      byShard.forEach(
          (shard, lanes) -> {
            StoredLane stored = Objects.requireNonNull(lanes.get(lane));
            if (!homes.contains(shard) && isBehind(stored, cleared)) {
              long from = stored.offset();
              long to = cleared.offset();
              marks
                  .computeIfAbsent(shard, _ -> new ArrayList<>())
                  .add(
                      new LaneMark(
                              lane, topic.partitionCount(), from, to, cleared.watermark(), lineage)
                          .withPrint(cleared.print()));
            }
          });
    }
    return marks;
  }

  /** A lane of another topic, or one from after a truncation, is safely left where it is. */
  private static boolean isBehind(StoredLane stored, StoredLane cleared) {
    long own = stored.lineage();
    long other = cleared.lineage();
    long ahead = Topic.offsetOf(cleared.offset()) - Topic.offsetOf(stored.offset());
    return stored.offset() == LaneMark.NO_OFFSET
        || (Topic.areOfOneTopic(own, other)
            && Topic.epochOf(own) <= Topic.epochOf(other)
            && (ahead > 0 || (ahead == 0 && stored.watermark() < cleared.watermark())));
  }
}
