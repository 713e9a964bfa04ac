package dev.furrow.replication;

import dev.furrow.core.rows.ShardWrite;
import dev.furrow.store.ShardStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A node's way to the shards: writes to any of them, and reads from the copies that it holds.
 *
 * <p>No method blocks. Futures complete on threads that all shards share, so what is chained to
 * them must not block either.
 */
public interface Shards {
  /**
   * Appends one entry to a shard's log, wherever its primary is. Completes once a majority of the
   * copies and any other prompt one has synced it, a cut has accepted it and the primary has
   * applied it. While nothing fails, one caller's writes to a shard keep their order, so they may
   * be pipelined.
   *
   * <p>A write known not to be stored is retried for some seconds, which covers a failover. It
   * fails with OVERLOADED, UNAVAILABLE or TOO_LARGE (not stored), or OUTCOME_UNKNOWN, which may be
   * a {@link SupersededException}.
   */
  CompletableFuture<Receipt> write(int shard, ShardWrite write);

  /** Holds back the {@link #write}s that a task makes until it ends, so that they share packets. */
  void together(Runnable writes);

  /**
   * This node's copy, or null if it has none to read. A copy that is catching up is right as of its
   * older {@link ShardStore#readableAt()}. Repair replaces stores, so ask anew for each job.
   */
  @Nullable ShardStore local(int shard);

  /**
   * This node's copy once it is readable at {@code time}. Fails with UNAVAILABLE after the timeout,
   * or at once if the node is not meant to hold the shard.
   */
  CompletableFuture<ShardStore> awaitReadable(int shard, long time, Duration timeout);

  /** The copies that this node is meant to hold, in shard order. */
  List<CopyStatus> status();
}
