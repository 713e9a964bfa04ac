package dev.furrow.timeline.feed;

import dev.furrow.catalog.models.ModelSpec;

/**
 * A node's evidence of being current. At a moment on its steady clock the node sent a nonce, and
 * the leader echoed it with an entry proposed afterwards. So that entry, and any later one, shows
 * everything that was committed before that moment. One thread adds; any may read, without locks.
 */
public final class Proofs {
  /** The age when there is no proof: beyond any limit, yet safe to add to. */
  public static final long NONE = Long.MAX_VALUE / 4;

  /** Proofs this much older than the newest are past the limit on lag, like no proof at all. */
  private static final long KEPT_NANOS = ModelSpec.STRICT_LAG.toNanos();

  /** Pairs of entry time and sending moment, newest first. */
  private volatile long[] pairs = {};

  public void add(long entryTime, long sentNanos) {
    long[] before = pairs;
    int kept = before.length;
    while (kept > 0 && sentNanos - before[kept - 1] > KEPT_NANOS) {
      kept -= 2;
    }
    long[] after = new long[kept + 2];
    after[0] = entryTime;
    after[1] = sentNanos;
    System.arraycopy(before, 0, after, 2, kept);
    pairs = after;
  }

  /** How long ago {@code asOf} was last known to be current, or {@link #NONE}. */
  public long ageNanos(long asOf, long nowNanos) {
    long[] known = pairs;
    for (int i = 0; i < known.length; i += 2) {
      if (known[i] <= asOf) {
        return nowNanos - known[i + 1];
      }
    }
    return NONE;
  }
}
