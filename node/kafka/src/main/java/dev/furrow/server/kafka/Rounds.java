package dev.furrow.server.kafka;

import dev.furrow.core.Cadence;

/**
 * Times a reader's rounds to end just before each {@link Cadence beat}, so that an event waits for
 * one beat at most. All times are {@code nanoTime}s.
 */
final class Rounds {
  private long usualNanos;
  private long spreadNanos;

  /** Takes in a round, and returns when the next should start. */
  long next(long startedAt, long endedAt) {
    long error = Math.min(endedAt - startedAt, Cadence.PERIOD_NANOS / 2) - usualNanos;
    usualNanos += error / 8;
    spreadNanos += (Math.abs(error) - spreadNanos) / 8;
    long lead = usualNanos + 2 * spreadNanos + Cadence.DELIVERY_NANOS;
    return Cadence.beforeBeat(startedAt + Cadence.PERIOD_NANOS / 4, lead);
  }
}
