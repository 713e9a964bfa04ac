package dev.furrow.server.node;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A function that runs beside a shard's data. It may run on several copies, so it only reads. */
public interface ShardCall<Q, R> {
  /** Runs on a copy that is readable at {@code time}; pass 0 for any copy. */
  CompletableFuture<R> on(int shard, long time, Q request);

  /** The same for whichever shard has a hash, even if that splits meanwhile. */
  CompletableFuture<R> onHash(long hash, long time, Q request);

  default CompletableFuture<R> on(EntityKey entity, long time, Q request) {
    return onHash(entity.hash(), time, request);
  }

  /** Runs on another node's copy. */
  CompletableFuture<R> elsewhere(int shard, long time, Q request);

  /** Starts on one copy of every shard. The children of one that splits answer in its place. */
  List<CompletableFuture<List<R>>> startOnAll(long time, Q request);

  /** Waits for {@link #startOnAll}, whose results cover each hash once. */
  default List<R> onAll(long time, Q request) {
    return Futures.awaitAll(startOnAll(time, request)).stream().flatMap(List::stream).toList();
  }
}
