package dev.furrow.server.kafka;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Where a reader puts what it reads. */
interface Destination {
  /** Waits, and throws while the shard cannot take writes. Any thread may call it. */
  ShardFeed open(int shard);

  /** Completes once the bad records are durable. */
  CompletableFuture<?> quarantine(List<Reject> rejects);

  /** Notes that so many new rows went to the feeds. */
  void count(int rows);
}
