package dev.furrow.backup;

import java.time.Duration;

/** Keeps a node's logs small enough that the leader never gives up on one, and asks for it anew. */
final class ObjectSize {
  private static final long LEAST = 64 << 10;
  private static final long MOST = 64 << 20;
  private static final long GOAL_MILLIS = 10_000;

  private long limit = 4 << 20;

  synchronized long limit() {
    return limit;
  }

  synchronized void note(long bytes, Duration upload) {
    // A small object that was quick says nothing of the bandwidth.
    if (bytes >= limit || upload.toMillis() > GOAL_MILLIS) {
      long fitting = bytes * GOAL_MILLIS / Math.max(1, upload.toMillis());
      limit = Math.clamp(fitting, LEAST, Math.min(MOST, 4 * limit));
    }
  }
}
