package dev.furrow.server.scheduling;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Says which new requests an event loop passes to a spare one. Requests cost least on one busy
 * loop, but alone it takes ten times a stall's length to make up for it. See journal/spare-loop.md.
 */
final class Relief {
  /** The work that a loop keeps for itself. */
  static final long KEPT_NANOS = Duration.ofNanos(1_200_000).toNanos();

  /** Nothing that was passed on can be shed, so an overload must queue at home. */
  static final int MOST_PASSED_ON = 32;

  /** A turn that takes longer has met a pause, and says nothing of the next. */
  private static final long LONGEST_TURN_NANOS = Duration.ofMillis(1).toNanos();

  /** About so many requests make up what is usual. */
  private static final int SMOOTHING = 64;

  private final AtomicInteger passedOn = new AtomicInteger();

  /** The time of the last {@link #SMOOTHING} requests that stayed. */
  private long recentNanos;

  /** For each turn of the loop's own. */
  void noteTurn(long nanos) {
    recentNanos += Math.min(nanos, LONGEST_TURN_NANOS);
  }

  void noteKept() {
    recentNanos -= recentNanos / SMOOTHING;
  }

  /**
   * If so, the request counts as passed on until {@link #noteReturn}.
   *
   * @param inHand the loop's other requests that await their first turn or the disk
   */
  boolean passesOn(int inHand) {
    int away = passedOn.get();
    // A spare that is awake has warm caches, and costs no more than this loop.
    long kept = away == 0 ? KEPT_NANOS : KEPT_NANOS / 2;
    boolean passes =
        inHand * (recentNanos / SMOOTHING) > kept && away < Math.min(inHand, MOST_PASSED_ON);
    if (passes) {
      passedOn.incrementAndGet();
    }
    return passes;
  }

  /** On any thread. */
  void noteReturn() {
    passedOn.decrementAndGet();
  }
}
