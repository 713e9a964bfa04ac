package dev.furrow.server.kafka.reader;

import dev.furrow.server.kafka.client.Topic;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Brings a session's feeds the partitions that its reader has gained since they were opened, while
 * they read on in the others. Each shard is asked where those stand, as for a new feed. If that
 * fails, or they are far from the cursor, the feed is given up, and opened again with them all.
 */
final class GainedPartitions {
  /** The cursor would go back for each shard that came later than the others. */
  private static final long GATHER_NANOS = Duration.ofMillis(200).toNanos();

  private final Cursor.Context context;
  private final Nearness near;
  private final Map<ShardFeed, CompletableFuture<ShardFeed>> opening = new HashMap<>();
  private long gathersUntil;

  GainedPartitions(Cursor.Context context, Nearness near) {
    this.context = context;
    this.near = near;
  }

  /** Whether some feed is still without them. */
  boolean areAwaited() {
    return !opening.isEmpty();
  }

  /** Call it between rounds, with the session's shard count. */
  void bringTo(List<Cursor> cursors, int among, long now) {
    Topic topic = context.topic();
    long nanos = System.nanoTime();
    boolean mayAdopt =
        nanos - gathersUntil > 0 || opening.values().stream().allMatch(CompletableFuture::isDone);
    Map<ShardFeed, CompletableFuture<ShardFeed>> before = Map.copyOf(opening);
    opening.clear();
    for (Cursor cursor : cursors) {
      for (ShardFeed feed : cursor.feeds()) {
        CompletableFuture<ShardFeed> further = before.get(feed);
        if (further != null && further.isDone() && mayAdopt) {
          adopt(cursor, feed, further, now);
        } else if (further != null) {
          opening.put(feed, further);
          continue;
        }
        if (feed.partitionCount() < topic.own().size() && !feed.isBroken()) {
          List<Integer> lacking = topic.own().stream().filter(one -> !feed.takes(one)).toList();
          var part = new ShardFeed.Part(feed.shard(), topic.withOnly(lacking), among);
          gathersUntil = before.isEmpty() ? nanos + GATHER_NANOS : gathersUntil;
          opening.put(
              feed,
              CompletableFuture.supplyAsync(
                  () -> context.destination().open(part), Thread::startVirtualThread));
        }
      }
    }
  }

  private void adopt(
      Cursor cursor, ShardFeed feed, CompletableFuture<ShardFeed> further, long now) {
    if (further.isCompletedExceptionally() || cursor.distanceTo(further.join()) >= near.records()) {
      feed.abandon();
    } else {
      cursor.extend(feed, further.join(), now);
    }
  }
}
