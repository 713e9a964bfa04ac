package dev.furrow.store;

import dev.furrow.core.FurrowException;
import java.util.concurrent.atomic.AtomicLong;

/** Counts a node's unflushed rows: those being added to, and those frozen and being written. */
final class MemoryBudget {
  private static final long RECHECK_MILLIS = 100;

  private final long limit;
  private final AtomicLong filling = new AtomicLong();
  private final AtomicLong frozen = new AtomicLong();

  MemoryBudget(long limit) {
    this.limit = limit;
  }

  void filled(long bytes) {
    filling.addAndGet(bytes);
  }

  void froze(long bytes) {
    frozen.addAndGet(bytes);
    filling.addAndGet(-bytes);
  }

  synchronized void flushed(long bytes) {
    frozen.addAndGet(-bytes);
    notifyAll();
  }

  /** A quarter of the budget is slack, for what arrives while flushes run. */
  boolean wantsFlush() {
    return filling.get() > limit / 4 * 3;
  }

  /** False while nothing is being flushed, since waiting would then free nothing. */
  boolean isExceeded() {
    long flushing = frozen.get();
    return flushing > 0 && flushing + filling.get() > limit;
  }

  void awaitRoom(Health health) {
    while (isExceeded()) {
      health.check();
      awaitFlush();
    }
  }

  @SuppressWarnings("WaitNotInLoop") // the loop is the caller's, which also watches for closing
  private synchronized void awaitFlush() {
    try {
      if (isExceeded()) {
        wait(RECHECK_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw FurrowException.unavailable("interrupted while waiting for memory");
    }
  }
}
