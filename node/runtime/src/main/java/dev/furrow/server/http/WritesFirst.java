package dev.furrow.server.http;

import dev.furrow.server.scheduling.LoopQueue;
import dev.furrow.server.scheduling.Ticket;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Holds reads back briefly while the node is starved of CPU and the registry's news comes late. A
 * write passes dozens of threads and a read one or two, so with equal turns the writes would stop,
 * and every score would then be stale. Callers that wait for their answers ask less often instead.
 */
final class WritesFirst {
  private static final long LATE_NANOS = Duration.ofMillis(400).toNanos();
  private static final long HOLD_NANOS = Duration.ofMillis(500).toNanos();

  /** The writes that piled up meanwhile have yet to get through. */
  private static final long AFTERMATH_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * Callers that send more than this are not waiting for answers, so holding would not slow them.
   */
  private static final int MOST_HELD = 256;

  private final LongSupplier proofAgeNanos;
  private final BooleanSupplier isStarved;
  private final Semaphore room = new Semaphore(MOST_HELD);
  private volatile long holdsUntil = System.nanoTime();

  WritesFirst(LongSupplier proofAgeNanos, BooleanSupplier isStarved) {
    this.proofAgeNanos = proofAgeNanos;
    this.isStarved = isStarved;
  }

  /** Starts the read now, or later on the same event loop. */
  <T> CompletableFuture<T> start(Ticket ticket, Supplier<CompletableFuture<T>> read) {
    long now = System.nanoTime();
    if (isStarved.getAsBoolean() && proofAgeNanos.getAsLong() > LATE_NANOS) {
      holdsUntil = now + AFTERMATH_NANOS;
    }
    if (now - holdsUntil >= 0
        || !(ThreadExecutorMap.currentExecutor() instanceof EventExecutor loop)
        || !room.tryAcquire()) {
      return read.get();
    }
    long patience = ticket.statedTimeoutAt(now);
    CompletableFuture<Boolean> due = new CompletableFuture<>();
    var _ =
        loop.schedule(
            () -> {
              room.release();
              LoopQueue.ofThisLoop().resume(ticket, () -> due.complete(true));
            },
            patience == 0 ? HOLD_NANOS : Math.min(HOLD_NANOS, patience / 4),
            TimeUnit.NANOSECONDS);
    return due.thenCompose(_ -> ticket.call(read));
  }
}
