package dev.furrow.server.kafka.reader;

import dev.furrow.catalog.tables.Gap;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.ShardMap;
import dev.furrow.core.Times;
import dev.furrow.core.rows.LaneMark;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.net.Transport;
import dev.furrow.replication.Receipt;
import dev.furrow.replication.Shards;
import dev.furrow.replication.SupersededException;
import dev.furrow.server.ingest.RegistryContact;
import dev.furrow.server.kafka.client.Position;
import dev.furrow.server.kafka.client.Topic;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.timeline.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Starts a {@link ShardFeed} from the offsets that its shard holds. */
public final class FeedOpener {
  private final Timeline timeline;
  private final Shards shards;
  private final LaneMarkPool pool;
  private final LaneLookup lookup;

  public FeedOpener(Transport transport, Timeline timeline, Shards shards, ShardCalls calls) {
    this.timeline = timeline;
    this.shards = shards;
    pool = LaneMarkPool.of(shards);
    lookup = new LaneLookup(transport, timeline, shards, calls);
  }

  /** Waits, and throws {@link FurrowException} while the shard cannot take writes. */
  ShardFeed open(ShardFeed.Part part, TableSchema schema, TopicFacts watch, LossRecorder losses) {
    Topic topic = part.topic();
    int shard = part.shard();
    long time = Futures.await(knock(shard, schema.id())).acceptedAt();
    Map<Integer, StoredLane> stored = Futures.await(lookup.find(shard, time, schema.id(), topic));
    boolean allResume = stored.values().stream().allMatch(lane -> resumes(topic, lane.offset()));
    Map<Integer, TopicWatch.Start> starts = allResume ? Map.of() : watch.starts();
    ShardFeed.Lanes lanes = new ShardFeed.Lanes(topic.own());
    for (int partition : topic.own()) {
      StoredLane lane = Objects.requireNonNull(stored.get(partition));
      long offset = lane.offset();
      long lineage = lane.lineage();
      Position position = Topic.positionOf(offset, lineage).printed(lane.print());
      if (!resumes(topic, offset)) {
        TopicWatch.Start start = Objects.requireNonNull(starts.get(partition));
        // Reading a record again would undo whatever has corrected it since.
        if (!isPast(start, topic, offset, lineage)) {
          position = start.position();
          lossBefore(start, topic, lane, partition, losses.isOfFormerTopic(lineage))
              .ifPresent(losses::record);
          if (!start.isOldest()) {
            lanes.noteFoundByTime(partition);
          }
        }
      }
      lanes.set(partition, offset, position, lane.watermark());
    }
    // A home that has read nothing starts where any shard would, so nothing before is owed.
    if (stored.values().stream()
        .allMatch(lane -> lane.offset() == LaneMark.NO_OFFSET || isCleared(topic, lane))) {
      lanes.noteCleared();
    }
    return new ShardFeed(write -> pool.write(shard, write), part, schema, lanes);
  }

  private static boolean isCleared(Topic topic, StoredLane lane) {
    return resumes(topic, lane.offset())
        && Topic.clearedAmong(lane.lineage()) == topic.partitionCount();
  }

  /** Any copy will do, however far behind: a lane that was once cleared was so for good reason. */
  CompletableFuture<ShardFeed> openStandIn(ShardFeed.Part part, TableSchema schema) {
    Topic topic = part.topic();
    return lookup
        .find(part.shard(), 0, schema.id(), topic)
        .thenApply(
            stored -> {
              if (!stored.values().stream().allMatch(lane -> isCleared(topic, lane))) {
                throw FurrowException.unavailable("the shard's lanes are not cleared");
              }
              ShardFeed.Lanes lanes = new ShardFeed.Lanes(topic.own());
              stored.forEach(
                  (partition, lane) ->
                      lanes.set(
                          partition,
                          lane.offset(),
                          Topic.positionOf(lane.offset(), lane.lineage()),
                          lane.watermark()));
              var taken = CompletableFuture.completedFuture(new Receipt(Times.NEVER, true));
              return new ShardFeed(_ -> taken, part, schema, lanes);
            });
  }

  /** Stores a {@link Widening}. Waits, and throws unless every shard has it. */
  void widen(int tableId, Topic topic) {
    try {
      storeWidening(tableId, topic);
    } catch (SupersededException _) {
      // Readers start just as primaries fail, and to start again would add half a second of lag.
      storeWidening(tableId, topic);
    }
  }

  private void storeWidening(int tableId, Topic topic) {
    RegistryContact.require(timeline);
    long time = timeline.time();
    ShardMap map = timeline.shardMap();
    Map<Integer, Map<Integer, StoredLane>> stored = new ConcurrentHashMap<>();
    Futures.awaitAll(
        map.ids().stream()
            .map(
                shard ->
                    lookup
                        .find(shard, time, tableId, topic)
                        .thenAccept(its -> stored.put(shard, its)))
            .toList());
    List<CompletableFuture<Receipt>> writes = new ArrayList<>();
    Widening.marks(topic, map, stored)
        .forEach(
            (shard, marks) ->
                writes.add(
                    shards.write(shard, ShardWrite.streamed(tableId, RowBatch.EMPTY, marks))));
    if (!writes.stream().allMatch(write -> Futures.await(write).applied())) {
      throw FurrowException.unavailable("another node is still reading these partitions");
    }
  }

  /** An empty write proves that the shard is up, and lands after this node's earlier writes. */
  CompletableFuture<Receipt> knock(int shard, int tableId) {
    return shards.write(shard, ShardWrite.streamed(tableId, RowBatch.EMPTY, List.of()));
  }

  private static boolean resumes(Topic topic, long stored) {
    return topic.issued(stored) && Topic.offsetOf(stored) != Topic.TRUNCATED;
  }

  /** Whether a shard has read this very topic as far as {@code start_from} would take it. */
  private static boolean isPast(TopicWatch.Start start, Topic topic, long stored, long lineage) {
    return topic.isNamedBy(lineage)
        && Topic.offsetOf(stored) != Topic.TRUNCATED
        && Topic.offsetOf(stored) >= start.position().offset();
  }

  /** What a shard will never get of a partition that starts afresh, as {@code start_from} says. */
  private static Optional<Loss> lossBefore(
      TopicWatch.Start start, Topic topic, StoredLane lane, int partition, boolean hadOtherTopic) {
    long offset = lane.offset();
    boolean unread = hadOtherTopic || offset == LaneMark.NO_OFFSET;
    long resumesAt = start.position().offset();
    long watermark = lane.watermark();
    if (!unread && Topic.offsetOf(offset) == Topic.TRUNCATED) {
      return Optional.of(
          new Loss(Gap.Cause.TRUNCATION, partition, resumesAt, Times.BEGINNING, Times.NEVER));
    }
    Gap.Cause cause;
    if (!unread && !topic.isNamedBy(lane.lineage())) {
      cause = Gap.Cause.RECREATED;
    } else if (resumesAt > (unread ? 0 : Topic.offsetOf(offset))) {
      cause = start.isOldest() ? Gap.Cause.RETENTION : Gap.Cause.SKIPPED;
    } else {
      return Optional.empty();
    }
    return Optional.of(new Loss(cause, partition, resumesAt, watermark, start.time()));
  }
}
