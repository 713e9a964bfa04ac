package dev.furrow.server.kafka;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Row;
import dev.furrow.server.ingest.Heartbeat;
import dev.furrow.server.ingest.Watermarks;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One place in a node's partitions, and the feeds of the shards that are at or near that place. */
final class Cursor implements AutoCloseable {
  /** What the cursors of one reader share. */
  record Context(
      Assignment assignment,
      TopicWatch watch,
      RecordDecoder decoder,
      LogSampler sampler,
      Holes holes,
      Destination destination,
      ReaderStatus status) {
    Topic topic() {
      return watch.topic();
    }
  }

  private final Context context;
  private final Topic topic;
  private final LaneClocks clocks;
  private final @Nullable ShardFeed[] byShard;
  private final List<ShardFeed> feeds = new ArrayList<>();
  private final Bookmarks place;
  private final long[] watermarks;
  private final RejectTally tally;
  private final FieldWatch fields;

  /** By partition, the last row's key if Debezium had deleted that row. */
  private final @Nullable ByteBuffer[] deletedKeys;

  /** The partitions whose last row had a key other than its entity, such as a wrapped one. */
  private final BitSet otherKeys = new BitSet();

  private final List<Reject> rejects = new ArrayList<>();

  /** What has been rejected since the cursor last waited for the quarantine. */
  private long rejectBytes;

  private CompletableFuture<?> rejectsStored = CompletableFuture.completedFuture(null);

  Cursor(Context context, Consumer<ByteBuffer, ByteBuffer> consumer, int shards) {
    this.context = context;
    topic = context.topic();
    clocks =
        new LaneClocks(
            context.assignment().rule(), topic.partitionCount(), context.watch().confirmations());
    place = new Bookmarks(context, consumer, feeds, clocks);
    byShard = new ShardFeed[shards];
    watermarks = new long[topic.partitionCount()];
    deletedKeys = new ByteBuffer[topic.partitionCount()];
    tally = new RejectTally(topic.partitionCount());
    fields = new FieldWatch(context.decoder().names(), context.destination(), context.status());
  }

  List<ShardFeed> feeds() {
    return feeds;
  }

  /** How many records lie between this cursor and the given offsets. */
  long distanceTo(long[] offsets) {
    return topic.own().stream().mapToLong(p -> Math.abs(place.offsets()[p] - offsets[p])).sum();
  }

  long distanceTo(Cursor other) {
    return distanceTo(other.place.offsets());
  }

  /**
   * Steps back to where the feed is, if need be. The feeds that are further on skip the repeats.
   */
  void add(ShardFeed feed, long now) {
    for (int partition : topic.own()) {
      place.stepBackTo(
          partition, new Position(feed.nextOffsets()[partition], feed.epoch(partition)));
    }
    feeds.add(feed);
    byShard[feed.shard()] = feed;
    for (int partition : topic.own()) {
      if (feed.takeFoundByTime(partition)) {
        place.lookBehind(partition, feed.nextOffsets()[partition], now);
      }
    }
  }

  /** Moves every feed's writes along, and drops the broken feeds, naming their shards. */
  void pump(IntConsumer brokenShards) {
    long nanos = System.nanoTime();
    for (ShardFeed feed : feeds) {
      feed.pump(nanos);
      if (feed.isBroken()) {
        byShard[feed.shard()] = null;
        brokenShards.accept(feed.shard());
      }
    }
    feeds.removeIf(ShardFeed::isBroken);
  }

  /** How many records the broker had beyond this cursor, when it last said. */
  long backlog() {
    return place.backlog();
  }

  boolean hasRoom() {
    return feeds.stream().noneMatch(ShardFeed::isFull);
  }

  /** Whether writes are held back for the quarantine, and so need prompt pumping. */
  boolean awaitsQuarantine() {
    return rejectsStored.state() != CompletableFuture.State.SUCCESS;
  }

  ConsumerRecords<ByteBuffer, ByteBuffer> poll(Duration wait) {
    place.checkLeaders();
    return place.poll(wait);
  }

  /** Hands each record to its shard's feed, and returns how many rows were new. */
  int take(ConsumerRecords<ByteBuffer, ByteBuffer> records, long now) {
    int taken = 0;
    fields.refresh();
    for (TopicPartition at : records.partitions()) {
      for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records.records(at)) {
        taken += take(record, now) ? 1 : 0;
      }
    }
    place.passRest(records, now);
    return taken;
  }

  private boolean take(ConsumerRecord<ByteBuffer, ByteBuffer> record, long now) {
    place.reach(record, now);
    int rejected = rejects.size();
    Row row = decode(record, now);
    place.pass(record);
    if (row != null || rejects.size() > rejected) {
      long writtenAt = Math.min(now, LogSampler.timeOf(record));
      tally.count(record.partition(), record.offset(), writtenAt, row == null);
    }
    if (row == null) {
      if (rejectBytes > ShardFeed.LARGE_WRITE) {
        // A flood of bad records is read only as fast as the quarantine takes it.
        endRound();
        Futures.await(rejectsStored);
        rejectBytes = 0;
      }
      return false;
    }
    // A tombstone has no event time to show how far its producer has got.
    if (record.value() != null) {
      clocks.event(record.partition(), row.eventTime(), record.timestamp(), now);
    }
    ShardFeed feed = byShard[EntityKey.shardOf(row.entityHash(), byShard.length)];
    if (feed == null || !feed.offer(record.partition(), record.offset(), row)) {
      return false;
    }
    if (feed.holdsLargeWrite()) {
      endRound();
    }
    return true;
  }

  /** Turns what was taken into one write for each shard. */
  void endRound() {
    if (!rejects.isEmpty()) {
      rejectsStored = CompletableFuture.allOf(rejectsStored, quarantine(List.copyOf(rejects)));
      rejects.clear();
    }
    boolean sameTopic = context.watch().isSameTopic();
    for (int partition : topic.own()) {
      watermarks[partition] =
          sameTopic && place.isSound(partition)
              ? clocks.watermark(partition, place.offsets()[partition])
              : Times.BEGINNING;
    }
    long nanos = System.nanoTime();
    for (ShardFeed feed : feeds) {
      feed.endRound(place, watermarks, rejectsStored, nanos);
    }
  }

  private CompletableFuture<?> quarantine(List<Reject> bad) {
    long floodSince = tally.takeFlood();
    if (floodSince == Times.NEVER) {
      return context.destination().quarantine(bad);
    }
    long watermark = topic.own().stream().mapToLong(place::watermark).min().orElseThrow();
    return context.destination().quarantineInGap(bad, Math.min(watermark, floodSince));
  }

  boolean lostRejects() {
    return rejectsStored.isCompletedExceptionally();
  }

  @Override
  public void close() {
    place.close();
  }

  /** Null for a heartbeat, a needless tombstone or a bad record. */
  private @Nullable Row decode(ConsumerRecord<ByteBuffer, ByteBuffer> record, long now) {
    ByteBuffer value = record.value();
    try {
      Heartbeat beat = context.decoder().heartbeat(value, now);
      if (beat != null) {
        clocks.heartbeat(record.partition(), beat, record.timestamp());
        return null;
      }
      if (value == null) {
        return followsDeletion(record)
            ? null
            : context.decoder().tombstone(record, otherKeys.get(record.partition()), now);
      }
      Row row = context.decoder().row(value, now);
      deletedKeys[record.partition()] = context.decoder().saidDeleted() ? record.key() : null;
      if (context.assignment().kafka().keyedByEntity()) {
        checkKeying(row.entityKey(), record);
      }
      if (!context.decoder().deletes(row)) {
        fields.judge(Math.min(now, LogSampler.timeOf(record)));
      }
      return row;
    } catch (FurrowException e) {
      if (e.code() != ErrorCode.BAD_INPUT) {
        throw e;
      }
      reject(Reject.of(record, e.getMessage()));
      return null;
    }
  }

  private void reject(Reject reject) {
    rejects.add(reject);
    rejectBytes += reject.size() + reject.reason().length();
  }

  /** Debezium sends a tombstone after each deletion, only for compaction's sake. */
  private boolean followsDeletion(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    return record.key() != null && record.key().equals(deletedKeys[record.partition()]);
  }

  private void checkKeying(EntityKey entity, ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    int partition = record.partition();
    otherKeys.set(partition, !ByteBuffer.wrap(entity.bytes()).equals(record.key()));
    if (Watermarks.partitionOf(entity, topic.partitionCount()) != partition) {
      context.status().noteMisKeying();
    }
  }
}
