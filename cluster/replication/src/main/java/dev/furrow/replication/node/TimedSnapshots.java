package dev.furrow.replication.node;

import dev.furrow.core.FurrowException;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Snapshot;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Snapshots of one copy at exact acceptance times. Each is ordered in advance, and the store's
 * writer starts a save as it passes that time, without stopping.
 */
final class TimedSnapshots {
  /** Orders are placed a few seconds ahead at most, so a copy that takes longer is behind. */
  private static final int SECONDS_TO_REACH = 10;

  private static final int MINUTES_TO_FLUSH = 2;

  private record Order(long time, CompletableFuture<Snapshot> result) {}

  private final Queue<Order> orders =
      new PriorityBlockingQueue<>(1, Comparator.comparingLong(Order::time));
  private long lastAcceptedAt;

  CompletableFuture<Snapshot> order(long time) {
    Order order = new Order(time, new CompletableFuture<>());
    orders.add(order);
    CompletableFuture.delayedExecutor(SECONDS_TO_REACH, TimeUnit.SECONDS)
        .execute(
            () -> {
              if (orders.remove(order)) {
                order
                    .result()
                    .completeExceptionally(
                        FurrowException.unavailable(
                            "a copy did not reach the backup's instant; try again"));
              }
            });
    return order.result().orTimeout(MINUTES_TO_FLUSH, TimeUnit.MINUTES);
  }

  void beforeApply(ShardStore store, long acceptedAt) {
    beforeAdvance(store, acceptedAt - 1);
    lastAcceptedAt = acceptedAt;
  }

  /** The store has every entry accepted by {@code time}. */
  void beforeAdvance(ShardStore store, long time) {
    for (Order order; (order = orders.peek()) != null && order.time() <= time; ) {
      orders.remove(order);
      if (Math.max(store.readableAt(), lastAcceptedAt) > order.time()) {
        order.result().completeExceptionally(missed());
      } else {
        store.advance(order.time());
        fill(order, store);
      }
    }
  }

  private static void fill(Order order, ShardStore store) {
    var _ =
        store
            .save()
            .thenAccept(
                _ -> {
                  // The next save could have ended too by now.
                  Snapshot snapshot = store.snapshot();
                  if (snapshot.progress().time() != order.time()
                      || !order.result().complete(snapshot)) {
                    snapshot.close();
                    throw missed();
                  }
                })
            .exceptionally(
                failure -> {
                  order.result().completeExceptionally(failure);
                  return null;
                });
  }

  private static FurrowException missed() {
    return FurrowException.unavailable("a copy had already passed the backup's instant; try again");
  }
}
