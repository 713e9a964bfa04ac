package dev.furrow.server.kafka.reader;

import dev.furrow.core.ShardMap;
import dev.furrow.server.kafka.client.Topic;
import java.util.List;

/**
 * Which shards a session writes to. A partition that is a range of hashes has its <em>homes</em>,
 * the shards of that range. The model is {@code ranges}.
 *
 * <ul>
 *   <li>A lane is <em>cleared</em> only if no record before its offset is still owed to a shard
 *       other than the homes. Those others may therefore skip to that offset.
 *   <li>No offset of {@link #HOMES} or {@link #CLEARING} passes a record outside its range. That
 *       ends the registry's trust in the ranges, and every reader then writes to {@link #ALL}.
 *   <li>{@link #HOMES} carries on only from cleared lanes and from unread ones. Otherwise it gives
 *       way to {@link #CLEARING}.
 *   <li>A cleared lane's watermark holds for the other shards too. {@link Floors} tells them.
 *   <li>The other two begin with a {@link Widening}, since their writes overwrite the clearance.
 * </ul>
 */
public enum Recipients {
  ALL,

  /** All, until one cursor has caught up with every shard, and so can clear their lanes. */
  CLEARING,

  HOMES;

  List<Integer> shards(Topic topic, ShardMap map) {
    if (this != HOMES) {
      return topic.own().isEmpty() ? List.of() : map.ids();
    }
    ShardMap ranges = ShardMap.of(topic.partitionCount());
    return topic.own().stream()
        .flatMap(partition -> map.overlapping(ranges.rangeOf(partition)).stream())
        .distinct()
        .toList();
  }

  /** The topic with only those of the node's partitions that go to the shard. */
  Topic partOf(Topic topic, ShardMap map, int shard) {
    if (this != HOMES) {
      return topic;
    }
    List<Integer> all = ShardMap.of(topic.partitionCount()).overlapping(map.rangeOf(shard));
    return topic.withOnly(all.stream().filter(topic.own()::contains).toList());
  }
}
