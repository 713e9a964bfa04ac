package dev.furrow.replication.node;

import dev.furrow.replication.protocol.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs the protocol's blocking work, and brings each outcome back in a turn.
 *
 * <p>A cut gives most shards a few kilobytes to apply. A thread for each would cost as much as the
 * work, and scatter the answers over as many packets, so the small jobs of one turn share threads.
 */
final class BlockingJobs {
  /** About 10 ms of applying. More threads at once would take the cores of the event loops. */
  private static final long SHARED_BYTES = 1 << 20;

  /** Returns what to do in a turn afterwards. */
  private interface Job {
    Runnable run();
  }

  /** A shard has one job at a time, so this grows no further than the shards that are busy. */
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("shard-job-", 0).daemon().factory());

  /**
   * More would replay no faster. On a node that has just started, they would take the cores from
   * the compilers, and so keep their own code slow.
   */
  private final ExecutorService replaying =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(),
          Thread.ofPlatform().name("shard-job-replay-", 0).daemon().factory());

  private final Executor turns;
  private final Runnable afterJobs;
  private final List<Job> gathered = new ArrayList<>();
  private long gatheredBytes;

  BlockingJobs(Executor turns, Runnable afterJobs) {
    this.turns = turns;
    this.afterJobs = afterJobs;
  }

  /** Call in a turn. A small job starts at the next {@link #flush}. */
  <T> void add(long bytes, Callable<T> work, Consumer<T> done, Consumer<Throwable> failed) {
    Job job =
        () -> {
          try {
            T result = work.call();
            return () -> done.accept(result);
          } catch (Throwable failure) {
            return () -> failed.accept(failure);
          }
        };
    if (bytes >= SHARED_BYTES) {
      start(List.of(job), bytes == Environment.BACKLOG ? replaying : threads);
      return;
    }
    gathered.add(job);
    gatheredBytes += bytes;
    if (gatheredBytes >= SHARED_BYTES) {
      flush();
    }
  }

  void flush() {
    if (!gathered.isEmpty()) {
      start(List.copyOf(gathered), threads);
      gathered.clear();
      gatheredBytes = 0;
    }
  }

  private void start(List<Job> jobs, Executor executor) {
    executor.execute(
        () -> {
          List<Runnable> outcomes = jobs.stream().map(Job::run).toList();
          turns.execute(
              () -> {
                outcomes.forEach(Runnable::run);
                afterJobs.run();
              });
        });
  }

  void stop() throws InterruptedException {
    for (ExecutorService pool : List.of(replaying, threads)) {
      pool.shutdown();
      if (!pool.awaitTermination(1, TimeUnit.SECONDS)) {
        pool.shutdownNow();
        pool.awaitTermination(5, TimeUnit.SECONDS);
      }
    }
  }
}
