package dev.furrow.server.kafka;

import dev.furrow.core.StreamBeat;

/**
 * Times a reader's rounds to end just before each {@link StreamBeat beat}, so that an event waits
 * for one beat at most. All times are {@code nanoTime}s.
 */
final class Rounds {
  private long usualNanos;
  private long spreadNanos;

  /** Takes in a round, and returns when the next should start. */
  long next(long startedAt, long endedAt) {
    long error = Math.min(endedAt - startedAt, StreamBeat.PERIOD_NANOS / 2) - usualNanos;
    usualNanos += error / 8;
    spreadNanos += (Math.abs(error) - spreadNanos) / 8;
    return startAfter(startedAt + StreamBeat.PERIOD_NANOS / 4);
  }

  long startAfter(long time) {
    return StreamBeat.beforeBeat(time, usualNanos + 2 * spreadNanos + StreamBeat.DELIVERY_NANOS);
  }
}
