package dev.furrow.server.kafka.reader;

import dev.furrow.core.ShardMap;
import dev.furrow.core.Times;
import dev.furrow.core.rows.LaneMark;
import dev.furrow.server.kafka.client.Topic;
import dev.furrow.server.kafka.reader.Floors.Lanes;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** How far one session's partitions are read, for {@link Floors} to ask from its own threads. */
final class ReaderProgress {
  private final Lanes lanes;
  private final List<Integer> partitions;
  private final Recipients recipients;
  private final boolean ofStraysOnly;
  private final Map<Integer, LongSupplier> stored = new HashMap<>();
  private final Map<Integer, LongSupplier> scouted = new HashMap<>();
  private List<Integer> fed = List.of();

  /** The homes of each of its partitions. */
  private List<List<Integer>> homes = List.of();

  private Map<Integer, List<Integer>> shardsToTell = Map.of();

  /**
   * @param ofStraysOnly see {@link Floors.Report}
   */
  ReaderProgress(int tableId, Topic topic, Recipients recipients, boolean ofStraysOnly) {
    lanes = new Lanes(tableId, topic.partitionCount());
    partitions = topic.own();
    this.recipients = recipients;
    this.ofStraysOnly = ofStraysOnly;
  }

  int tableId() {
    return lanes.tableId();
  }

  /** Names the shards that the session writes to. No other may be owed any of its records. */
  synchronized void follow(ShardMap map, List<Integer> shards) {
    fed = shards;
    ShardMap ranges = ShardMap.of(lanes.count());
    homes = partitions.stream().map(one -> map.overlapping(ranges.rangeOf(one))).toList();
    shardsToTell =
        fed.stream()
            .filter(one -> partitions.contains(ranges.shardOf(map.rangeOf(one).first())))
            .collect(Collectors.toMap(one -> one, one -> ranges.overlapping(map.rangeOf(one))));
  }

  synchronized void add(ShardFeed feed) {
    stored.put(feed.shard(), feed.storedThrough());
  }

  synchronized void addStandIn(ShardFeed feed) {
    scouted.put(feed.shard(), feed.storedThrough());
  }

  /**
   * The mark that tells a floor to each shard whose hashes begin in one of its partitions, so that
   * each has one teller.
   */
  synchronized Map<Integer, LaneMark> marksOf(long floor) {
    Map<Integer, LaneMark> marks = new HashMap<>();
    shardsToTell.forEach(
        (shard, own) ->
            marks.put(
                shard,
                ofStraysOnly
                    ? LaneMark.floorBeside(
                        Collections.min(own), Collections.max(own), lanes.count(), floor)
                    : LaneMark.floor(lanes.count(), floor)));
    return marks;
  }

  /** Any one feed that clears a partition's lanes shows that it has no stray so far. */
  synchronized long through() {
    LongStream each =
        ofStraysOnly && recipients == Recipients.HOMES
            ? homes.stream()
                .mapToLong(its -> its.stream().mapToLong(this::cleared).max().orElseThrow())
            : fed.stream().mapToLong(shard -> of(stored, shard));
    return each.min().orElse(Times.BEGINNING);
  }

  private long cleared(int shard) {
    return Math.max(of(stored, shard), of(scouted, shard));
  }

  private static long of(Map<Integer, LongSupplier> feeds, int shard) {
    return feeds.get(shard) instanceof LongSupplier feed ? feed.getAsLong() : Times.BEGINNING;
  }

  Floors.Report report() {
    return new Floors.Report(lanes, partitions, through(), ofStraysOnly);
  }
}
