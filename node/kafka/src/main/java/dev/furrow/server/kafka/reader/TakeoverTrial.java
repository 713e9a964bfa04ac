package dev.furrow.server.kafka.reader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.furrow.catalog.tables.UnnamedFields;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.core.rows.LaneMark;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.replication.Receipt;
import dev.furrow.replication.Shards;
import dev.furrow.server.kafka.client.Assignment;
import dev.furrow.server.kafka.client.Position;
import dev.furrow.server.kafka.client.Topic;
import dev.furrow.server.kafka.rejects.Reject;
import dev.furrow.server.kafka.rejects.RejectGap;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A node's proof that it could take over some partitions, while their owner reads on. It connects
 * to their shards, and then does all of a reader's work but throws the writes away. It starts some
 * way back, so that to pass it must read faster than the topic grows, by when its code is compiled.
 *
 * <p>A node that was cut off must then prove its link too. It sends the rows as an owner would, but
 * past their deadline, so that no shard stores them.
 */
public final class TakeoverTrial implements Destination {
  private static final long RECORDS_BEHIND = 200_000;

  /** Above what the intervals of marks and probes cause, and well under what scoring allows. */
  private static final long MOST_LAG = 2 * Times.SECOND;

  private static final long STEADY_NANOS = Duration.ofSeconds(2).toNanos();

  /** As long as it takes to find an owner slow. */
  private static final long SENDING_NANOS = Duration.ofSeconds(10).toNanos();

  private final Timeline timeline;
  private final Shards shards;
  private final Reach reach;
  private final TableSchema schema;
  private final Topic topic;
  private final long[] start;

  /** By partition. */
  private final long[] watermarks;

  private long laggedAt;
  private boolean isSending;

  /** Waits for the shards and the broker. */
  TakeoverTrial(
      Timeline timeline,
      Shards shards,
      Assignment assignment,
      TopicWatch watch,
      FeedOpener opener,
      Recipients recipients,
      Reach reach) {
    this.timeline = timeline;
    this.shards = shards;
    this.reach = reach;
    schema = assignment.table().schema();
    topic = watch.topic();
    // A shard that is down is just as down for the owner.
    Futures.awaitAll(
        recipients.shards(topic, timeline.shardMap()).stream()
            .map(shard -> opener.knock(shard, schema.id()).handle((_, _) -> shard))
            .toList());
    start = watch.nearEnds(RECORDS_BEHIND / Math.max(1, topic.own().size()));
    watermarks = new long[topic.partitionCount()];
    Arrays.fill(watermarks, Times.BEGINNING);
    laggedAt = System.nanoTime();
  }

  /** Ask after every round. */
  boolean isPassed(boolean reachesShards) {
    long oldestAllowed = timeline.now() - MOST_LAG;
    if (topic.own().stream().anyMatch(partition -> watermarks[partition] < oldestAllowed)
        || (reach.mustProveLink() && !reachesShards)) {
      laggedAt = System.nanoTime();
    }
    // A lag alone may be the brokers' doing, so only slow writes count against the link.
    if (!reachesShards) {
      reach.failTrialIfItSent();
    }
    long steady = System.nanoTime() - laggedAt;
    isSending = reach.mustProveLink() && steady > STEADY_NANOS;
    if (isSending) {
      reach.noteTrialSends();
    }
    return steady > STEADY_NANOS + (isSending ? SENDING_NANOS : 0);
  }

  @Override
  public ShardFeed open(ShardFeed.Part part) {
    ShardFeed.Lanes lanes = new ShardFeed.Lanes(part.topic().own());
    for (int partition : part.topic().own()) {
      Position position = new Position(start[partition], Position.NO_EPOCH);
      lanes.set(partition, LaneMark.NO_OFFSET, position, Times.BEGINNING);
    }
    lanes.noteCleared();
    return new ShardFeed(write -> discard(part.shard(), write), part, schema, lanes);
  }

  private CompletableFuture<Receipt> discard(int shard, ShardWrite write) {
    for (LaneMark mark : write.marks()) {
      watermarks[mark.lane()] = Math.max(watermarks[mark.lane()], mark.watermark());
    }
    Receipt receipt = new Receipt(Times.NEVER, true);
    if (isSending) {
      return shards.write(shard, write.withDeadline(Times.BEGINNING)).thenApply(_ -> receipt);
    }
    var _ = write.encode();
    return completedFuture(receipt);
  }

  @Override
  public CompletableFuture<?> quarantine(List<Reject> rejects, List<RejectGap.Untraced> untraced) {
    return completedFuture(null);
  }

  @Override
  public UnnamedFields unnamedFields() {
    return timeline.catalog().unnamedFields(schema.id());
  }

  @Override
  public boolean minds(Loss loss) {
    return false;
  }

  @Override
  public void lose(Loss loss) {}

  @Override
  public void count(int rows) {}
}
