package dev.furrow.server.loads;

import dev.furrow.core.StreamBeat;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Holds loaders back while the node answers requests, so that some of its CPU stays free. Staged
 * rows are logged and applied in line with the streams, so no thread further on can yield for them.
 */
final class Pace {
  /** Beyond this share of the cores, requests start to queue for one. */
  private static final double MOST_BUSY = 0.75;

  /** In cells a second for each core. It takes about a fortieth of them. */
  private static final double FLOOR = 200_000;

  private static final long REVIEW_NANOS = Duration.ofMillis(250).toNanos();
  private static final long MOST_SAVED_NANOS = Duration.ofMillis(10).toNanos();
  private static final double SLOW_DOWN = 0.8;
  private static final double MOST_SPEED_UP = 1.25;

  /** What the pace depends on. */
  interface Machine {
    int cores();

    long nanos();

    /** The share of the cores that was busy since the last call. */
    double busy();

    /** Whether a request was evaluated since the last call. */
    boolean hasServed();

    void sleep(long nanos) throws InterruptedException;
  }

  private final Machine machine;
  private final Lock turn = new ReentrantLock(/* fair= */ true);
  private double cellsPerSecond;
  private volatile boolean serving;
  private long admitted;
  private long reviewedAt;
  private long nextAt;

  Pace(Machine machine) {
    this.machine = machine;
    reviewedAt = machine.nanos();
    nextAt = reviewedAt;
    cellsPerSecond = FLOOR * machine.cores();
  }

  /** Waits until so many cells may be written, or until a time by the machine's clock. */
  void admit(long cells, long deadline) {
    try {
      if (turn.tryLock(deadline - machine.nanos(), TimeUnit.NANOSECONDS)) {
        try {
          takeTurn(cells, deadline);
        } finally {
          turn.unlock();
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** If the node serves, waits until it is time to write for the streams' beat, or until a time. */
  void awaitBeat(long deadline) {
    long now = machine.nanos();
    long until = Math.min(deadline, StreamBeat.beforeBeat(now, 2 * StreamBeat.DELIVERY_NANOS));
    try {
      if (serving && until > now) {
        machine.sleep(until - now);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void takeTurn(long cells, long deadline) throws InterruptedException {
    review();
    long now = machine.nanos();
    long start = serving ? Math.min(nextAt, deadline) : now;
    if (start > now) {
      machine.sleep(start - now);
    }
    admitted += cells;
    nextAt = Math.max(start, now - MOST_SAVED_NANOS) + (long) (1e9 * cells / cellsPerSecond);
  }

  private void review() {
    long elapsed = machine.nanos() - reviewedAt;
    if (elapsed < REVIEW_NANOS) {
      return;
    }
    double spare = MOST_BUSY - machine.busy();
    double wanted = cellsPerSecond * (spare < 0 ? SLOW_DOWN : Math.min(1 + spare, MOST_SPEED_UP));
    // A pace that is far above what is used has not been shown to be safe.
    double proven = 2e9 * admitted / elapsed;
    cellsPerSecond = Math.max(FLOOR * machine.cores(), Math.min(wanted, proven));
    serving = machine.hasServed();
    admitted = 0;
    reviewedAt += elapsed;
  }
}
