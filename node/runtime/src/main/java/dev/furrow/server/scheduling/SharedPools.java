package dev.furrow.server.scheduling;

import dev.furrow.core.Repeated;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The JDK's common pool and the carriers of virtual threads, on which changes and health checks
 * run. If a yielding thread were the first to need one more of them, that would yield for good.
 */
public final class SharedPools {
  private static final long LONGEST_START = Duration.ofMillis(500).toNanos();

  /** The common pool shrinks once it has had no work for 30 s. */
  private static final Duration STIR_PAUSE = Duration.ofSeconds(10);

  private SharedPools() {}

  /** Starts all their threads, and keeps them. Call it before the node has any work. */
  public static void fill() {
    ForkJoinPool common = ForkJoinPool.commonPool();
    fill(common, common.getParallelism());
    fill(Thread::startVirtualThread, Runtime.getRuntime().availableProcessors());
    var _ = Repeated.on(common, "stir", STIR_PAUSE, () -> {});
    SpareCarriers.start();
  }

  private static void fill(Executor pool, int size) {
    CountDownLatch missing = new CountDownLatch(size);
    long deadline = System.nanoTime() + LONGEST_START;
    for (int i = 0; i < size; i++) {
      pool.execute(
          () -> {
            missing.countDown();
            // To wait in any other way would free the carrier for the next task.
            while (missing.getCount() > 0 && System.nanoTime() - deadline < 0) {
              Thread.onSpinWait();
            }
          });
    }
    while (missing.getCount() > 0 && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
  }
}
