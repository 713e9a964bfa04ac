package dev.furrow.server.scheduling;

import java.time.Duration;

/**
 * How many requests one event loop may have under way. More would only queue on other nodes, where
 * it is too late to refuse them.
 *
 * <p>There is no limit until admitted requests are found to queue for a loop, here or elsewhere.
 * Their whole time is no guide: a durable score, or one that waits for a frozen node, is slow
 * without anything being busy.
 */
final class DoorWindow {
  /** What a request may wait, on average, in the longest of its queues. */
  static final long TARGET_NANOS = Duration.ofMillis(3).toNanos();

  static final int NARROWEST = 4;

  private static final long REVIEW_NANOS = Duration.ofMillis(25).toNanos();

  /** So that a few requests to one sick node don't close the window on all others. */
  private static final long LONGEST_COUNTED_NANOS = Duration.ofMillis(50).toNanos();

  /** A request keeps its place for one or two of these, or the stuck would shut the door. */
  private static final long GENERATION_NANOS = Duration.ofMillis(100).toNanos();

  /** Fewer late reviews in a row may all be of one pause. */
  private static final int LATE_REVIEWS_BORNE = 2;

  private static final double OPEN = Double.POSITIVE_INFINITY;

  private double limit = OPEN;
  private long generation;
  private long generationBeganAt;
  private int young;
  private int old;

  private long reviewedAt;
  private int mostInside;
  private int ended;
  private long queuedNanos;
  private int lateReviews;

  DoorWindow(long now) {
    generationBeganAt = now;
    reviewedAt = now;
  }

  boolean hasRoom(long now) {
    if (now - reviewedAt >= REVIEW_NANOS) {
      review(now);
    }
    return young + old < limit;
  }

  /** Whether requests queue somewhere, so that it holds new ones back. */
  boolean isNarrowed() {
    return limit != OPEN;
  }

  /** Returns what to give to {@link #leave}. */
  long enter() {
    young++;
    mostInside = Math.max(mostInside, young + old);
    return generation;
  }

  void leave(long place, long longestQueueNanos) {
    if (place == generation) {
      young--;
    } else if (place == generation - 1) {
      old--;
    }
    ended++;
    queuedNanos += Math.min(longestQueueNanos, LONGEST_COUNTED_NANOS);
  }

  private void review(long now) {
    boolean isLate = queuedNanos > ended * TARGET_NANOS;
    lateReviews = isLate ? lateReviews + 1 : 0;
    if (isLate && (isNarrowed() || lateReviews > LATE_REVIEWS_BORNE)) {
      double fit = Math.sqrt((double) ended * TARGET_NANOS / queuedNanos);
      limit = Math.max(NARROWEST, Math.min(limit, mostInside) * Math.max(fit, 0.7));
    } else if (isNarrowed()) {
      limit += 1 + limit / 8;
      limit = limit > 8 * Math.max(mostInside, NARROWEST) ? OPEN : limit;
    }
    if (now - generationBeganAt >= GENERATION_NANOS) {
      generationBeganAt = now;
      generation++;
      old = young;
      young = 0;
    }
    reviewedAt = now;
    mostInside = young + old;
    ended = 0;
    queuedNanos = 0;
  }
}
