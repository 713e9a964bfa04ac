package dev.furrow.server.scheduling;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Queues at most one job for each key, so that callers who give up and ask again leave no backlog.
 * Only a job that has yet to begin is shared, so nobody gets work from before they asked.
 */
public final class SharedJobs<K, V> {
  private final Executor threads;
  private final Map<K, CompletableFuture<V>> waiting = new HashMap<>();

  /**
   * @param threads must not run a job on its caller's thread
   */
  public SharedJobs(Executor threads) {
    this.threads = threads;
  }

  /** All jobs of one key must do the same. */
  public synchronized CompletableFuture<V> run(K key, Supplier<V> job) {
    return waiting
        .computeIfAbsent(key, _ -> CompletableFuture.supplyAsync(() -> begin(key, job), threads))
        .copy();
  }

  private V begin(K key, Supplier<V> job) {
    synchronized (this) {
      var _ = waiting.remove(key);
    }
    return job.get();
  }
}
