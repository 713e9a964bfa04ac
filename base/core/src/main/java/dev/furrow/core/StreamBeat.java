package dev.furrow.core;

import java.time.Duration;

/**
 * The beat on which every node's streams write, so that they share one sync on each node and one
 * cut. Beats go by the wall clock. They decide only who shares, so a wrong clock costs some CPU and
 * nothing else. All times are {@code nanoTime}s.
 */
public final class StreamBeat {
  /** An event waits for up to this long, of the 150 ms in which it should be readable. */
  public static final Duration PERIOD = Duration.ofMillis(64);

  public static final long PERIOD_NANOS = PERIOD.toNanos();

  /** A write should be made this long before a beat, to reach its copies in time. */
  public static final long DELIVERY_NANOS = Duration.ofMillis(5).toNanos();

  private StreamBeat() {}

  /** The first beat at or after a time. */
  public static long beatAfter(long nanos) {
    return beatAfter(nanos, 1);
  }

  /** The same among every so many beats. */
  public static long beatAfter(long nanos, int every) {
    long beat = System.nanoTime() - Times.wallClock() % (every * Times.of(PERIOD)) * 1_000;
    return nanos + Math.floorMod(beat - nanos, every * PERIOD_NANOS);
  }

  /** The first moment, at or after a time, that is {@code lead} before a beat. */
  public static long beforeBeat(long nanos, long lead) {
    return beatAfter(nanos + lead) - lead;
  }
}
