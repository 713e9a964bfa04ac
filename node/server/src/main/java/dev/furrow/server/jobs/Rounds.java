package dev.furrow.server.jobs;

import dev.furrow.core.Times;

/**
 * When a shard flushes its tails and writes a new summary. Shards take even turns, so a node holds
 * on average half a round of events, and never writes them all at once.
 *
 * @param offset one of the times at which the shard is due
 */
record Rounds(long offset) {
  static final long LENGTH = 6 * Times.HOUR;

  /** A summary serves for this long past the next round's start, in case that is held up. */
  private static final long GRACE = Times.HOUR;

  /** The first shard is due at the start of the day. */
  static Rounds of(int shard, int shards, long dayStart) {
    return new Rounds(dayStart + LENGTH * shard / shards);
  }

  /** The last time, up to another, at which one came due. */
  long lastDue(long time) {
    return time - Math.floorMod(time - offset, LENGTH);
  }

  long servedUntil(long asOf) {
    return lastDue(asOf) + LENGTH + GRACE;
  }
}
