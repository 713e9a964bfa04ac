package dev.furrow.server.http;

import dev.furrow.core.FurrowException;
import java.time.Duration;

/**
 * Tells when a change's body has stalled. Its sender may have given up and made later changes,
 * which this one must not undo. All times are {@code nanoTime}s.
 */
final class BodyWatch {
  static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final int SLOWEST_KIB_PER_SECOND = 16;
  private static final long NANOS_PER_BYTE = 1_000_000_000 / (SLOWEST_KIB_PER_SECOND << 10);

  private long dueAt;

  BodyWatch(long now) {
    restart(now);
  }

  void restart(long now) {
    dueAt = now + PATIENCE.toNanos();
  }

  /** Bytes buy time, so that a trickle stalls too. */
  void received(int bytes, long now) {
    if (hasStalled(now)) {
      throw refusal();
    }
    dueAt = now + Math.min(dueAt - now + bytes * NANOS_PER_BYTE, PATIENCE.toNanos());
  }

  boolean hasStalled(long now) {
    return nanosLeft(now) <= 0;
  }

  long nanosLeft(long now) {
    return dueAt - now;
  }

  static FurrowException refusal() {
    return FurrowException.unavailable(
        "the body stopped for %ds, or came at under %d KiB/s, so nothing was stored; send it again"
            .formatted(PATIENCE.toSeconds(), SLOWEST_KIB_PER_SECOND));
  }
}
