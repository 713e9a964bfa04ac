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
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One place in a node's partitions, and the feeds of the shards that are at or near that place. */
final class Cursor implements AutoCloseable {
  /** What the cursors of one reader share. */
  record Context(
      Assignment assignment,
      Topic topic,
      RecordDecoder decoder,
      Destination destination,
      ReaderStatus status) {}

  private final Context context;
  private final Topic topic;
  private final Consumer<ByteBuffer, ByteBuffer> consumer;
  private final LaneClocks clocks;
  private final @Nullable ShardFeed[] byShard;
  private final List<ShardFeed> feeds = new ArrayList<>();
  private final long[] positions;
  private final long[] watermarks;
  private final BitSet halted = new BitSet();
  private final List<Reject> rejects = new ArrayList<>();

  /** What has been rejected since the cursor last waited for the quarantine. */
  private long rejectBytes;

  private CompletableFuture<?> rejectsStored = CompletableFuture.completedFuture(null);

  Cursor(
      Context context, Consumer<ByteBuffer, ByteBuffer> consumer, LaneClocks clocks, int shards) {
    this.context = context;
    this.topic = context.topic();
    this.consumer = consumer;
    this.clocks = clocks;
    byShard = new ShardFeed[shards];
    positions = new long[topic.partitionCount()];
    watermarks = new long[topic.partitionCount()];
    Arrays.fill(positions, Long.MAX_VALUE);
    consumer.assign(topic.own().stream().map(context.assignment()::topicPartition).toList());
  }

  List<ShardFeed> feeds() {
    return feeds;
  }

  /** How many records lie between this cursor and the given offsets. */
  long distanceTo(long[] offsets) {
    return topic.own().stream().mapToLong(p -> Math.abs(positions[p] - offsets[p])).sum();
  }

  long distanceTo(Cursor other) {
    return distanceTo(other.positions);
  }

  /**
   * Steps back to where the feed is, if need be. The feeds that are further on skip the repeats.
   */
  void add(ShardFeed feed) {
    for (int partition : topic.own()) {
      long offset = feed.nextOffsets()[partition];
      if (offset < positions[partition] && !isTruncated(partition)) {
        positions[partition] = offset;
        consumer.seek(context.assignment().topicPartition(partition), offset);
        clocks.forget(partition);
      }
    }
    feeds.add(feed);
    byShard[feed.shard()] = feed;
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
    return topic.own().stream()
        .filter(partition -> !halted.get(partition))
        .mapToLong(p -> consumer.currentLag(context.assignment().topicPartition(p)).orElse(0))
        .sum();
  }

  boolean hasRoom() {
    return feeds.stream().noneMatch(ShardFeed::isFull);
  }

  /** Whether writes are held back for the quarantine, and so need prompt pumping. */
  boolean awaitsQuarantine() {
    return rejectsStored.state() != CompletableFuture.State.SUCCESS;
  }

  ConsumerRecords<ByteBuffer, ByteBuffer> poll(Duration wait) {
    try {
      return consumer.poll(wait);
    } catch (OffsetOutOfRangeException e) {
      e.offsetOutOfRangePartitions().forEach((at, offset) -> halt(at, offset, e));
      return ConsumerRecords.empty();
    }
  }

  /** Hands each record to its shard's feed, and returns how many rows were new. */
  int take(ConsumerRecords<ByteBuffer, ByteBuffer> records, long now) {
    int taken = 0;
    for (TopicPartition at : records.partitions()) {
      for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records.records(at)) {
        taken += take(record, now) ? 1 : 0;
      }
    }
    // Transaction markers and aborted records take offsets too.
    records.nextOffsets().forEach((at, next) -> positions[at.partition()] = next.offset());
    return taken;
  }

  private boolean take(ConsumerRecord<ByteBuffer, ByteBuffer> record, long now) {
    Row row = decode(record, now);
    positions[record.partition()] = record.offset() + 1;
    if (row == null) {
      if (rejectBytes > ShardFeed.LARGE_WRITE) {
        // A flood of bad records is read only as fast as the quarantine takes it.
        endRound();
        Futures.await(rejectsStored);
        rejectBytes = 0;
      }
      return false;
    }
    clocks.event(record.partition(), row.eventTime(), record.timestamp(), now);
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
      CompletableFuture<?> stored = context.destination().quarantine(List.copyOf(rejects));
      rejectsStored = CompletableFuture.allOf(rejectsStored, stored);
      rejects.clear();
    }
    for (int partition : topic.own()) {
      watermarks[partition] =
          halted.get(partition)
              ? Times.BEGINNING
              : clocks.watermark(partition, positions[partition]);
    }
    long nanos = System.nanoTime();
    for (ShardFeed feed : feeds) {
      feed.endRound(positions, watermarks, rejectsStored, nanos);
    }
  }

  boolean lostRejects() {
    return rejectsStored.isCompletedExceptionally();
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }

  /** Null for a heartbeat or a bad record. */
  private @Nullable Row decode(ConsumerRecord<ByteBuffer, ByteBuffer> record, long now) {
    ByteBuffer value = record.value();
    try {
      Heartbeat beat = context.decoder().heartbeat(value, now);
      if (beat != null) {
        clocks.heartbeat(record.partition(), beat, record.timestamp());
        return null;
      }
      Row row = context.decoder().row(value, now);
      if (context.assignment().kafka().keyedByEntity()) {
        checkKeying(row.entityKey(), record.partition());
      }
      return row;
    } catch (FurrowException e) {
      if (e.code() != ErrorCode.BAD_INPUT) {
        throw e;
      }
      rejects.add(Reject.of(record, e.getMessage()));
      rejectBytes += rejects.getLast().size() + e.getMessage().length();
      return null;
    }
  }

  private void checkKeying(EntityKey entity, int partition) {
    if (Watermarks.partitionOf(entity, topic.partitionCount()) != partition) {
      context.status().noteMisKeying();
    }
  }

  /** Skipping ahead would pass a short window off as whole, so the partition stops and lags. */
  private void halt(TopicPartition at, long offset, OffsetOutOfRangeException cause) {
    consumer.pause(List.of(at));
    halted.set(at.partition());
    boolean expired = !(cause instanceof LogTruncationException) && hasExpired(at, offset);
    if (!expired) {
      positions[at.partition()] = Topic.TRUNCATED;
    }
    context
        .status()
        .problem(
            "partition " + at.partition(),
            ("partition %d is stopped, because the broker %s; load the missing events by batch,"
                    + " then set start_from to a time within that load")
                .formatted(
                    at.partition(),
                    expired
                        ? "no longer has offset " + offset
                        : "lost records that had been read"));
  }

  private boolean hasExpired(TopicPartition at, long offset) {
    try {
      return offset < consumer.beginningOffsets(List.of(at)).getOrDefault(at, 0L);
    } catch (KafkaException e) {
      return false; // Either way the partition stops, and the remedy is the same.
    }
  }

  private boolean isTruncated(int partition) {
    return halted.get(partition) && positions[partition] == Topic.TRUNCATED;
  }
}
