package dev.furrow.server.scheduling;

import java.time.Duration;

/** How fast all the loops together take one team's jobs: just now, and of late. */
final class Throughput {
  /** Jobs are counted so many at a time, so that the loops seldom meet here. */
  static final int LOT = 16;

  private static final double NOW_NANOS = Duration.ofMillis(50).toNanos();
  private static final double LATELY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final double NEARLY = 0.9;

  private double present;
  private double recent;
  private long countedAt = System.nanoTime();

  synchronized void addLot(long now) {
    long elapsed = Math.max(0, now - countedAt);
    countedAt += elapsed;
    present = present * Math.exp(-elapsed / NOW_NANOS) + LOT / NOW_NANOS;
    recent = recent * Math.exp(-elapsed / LATELY_NANOS) + LOT / LATELY_NANOS;
  }

  /** False while something slows the node down. */
  synchronized boolean holdsUp() {
    return present >= NEARLY * recent;
  }
}
