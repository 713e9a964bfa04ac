package dev.furrow.server.scheduling;

import java.time.Duration;

/**
 * Counts requests' waits for one thing, and those that were too long. One thread uses it at a time.
 */
final class Waits {
  /** A request waits more than once, and must be answered within 15 ms. */
  private static final long LATE_NANOS = Duration.ofMillis(3).toNanos();

  /** A collection or a stream's beat makes a few late whatever runs beside them. */
  private static final int LATE_ONE_IN = 20;

  private int all;
  private int late;

  void note(long nanos) {
    all++;
    late += nanos > LATE_NANOS ? 1 : 0;
  }

  int count() {
    return all;
  }

  boolean areLate() {
    return late * LATE_ONE_IN > all;
  }

  /** Takes over the other's counts, which starts again. */
  void takeFrom(Waits other) {
    all += other.all;
    late += other.late;
    other.clear();
  }

  void clear() {
    all = 0;
    late = 0;
  }
}
