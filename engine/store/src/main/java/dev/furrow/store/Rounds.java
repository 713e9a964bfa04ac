package dev.furrow.store;

import dev.furrow.core.TestSwitches;
import dev.furrow.core.Times;

/**
 * The instants at which every copy of a shard flushes, and those that end its tiers of runs. They
 * follow from the shard's id, so copies agree on them unasked. Shards take even turns, so a node
 * holds on average half a round of events, and never writes them all at once.
 *
 * @param origin an instant that ends a period of every length
 * @param flushes whether a store flushes as it passes the end of a round
 */
public record Rounds(long origin, boolean flushes) {
  /** Tests of real nodes shorten it, and with it all periods of runs. */
  public static final long LENGTH = TestSwitches.OF_PROCESS.roundLength(6 * Times.HOUR);

  /** For a store that has no other copies. */
  public static final Rounds NONE = new Rounds(0, false);

  /** A summary serves for this long past the next round's start, in case that is held up. */
  private static final long GRACE = Times.HOUR;

  /** By then nearly all of yesterday's events have come. */
  private static final long FIRST_OF_DAY = 30 * Times.MINUTE;

  /** So that a save for another reason is not followed by a tiny one. */
  private static final long LEAST_SAVE_WAIT = 10 * Times.SECOND;

  /** Ids fill each third of a round by halving, so 3, 6, 12, 24 or more are spread evenly. */
  public static Rounds of(int shard) {
    long third = LENGTH / 3;
    long turn = third * (shard % 3) + ((third * (Integer.reverse(shard / 3) >>> 16)) >> 16);
    return new Rounds(FIRST_OF_DAY + turn + shard * Times.DAY, true);
  }

  /** The last time, up to another, at which a round ended. */
  public long lastDue(long time) {
    return time - Math.floorMod(time - origin, LENGTH);
  }

  /** The last instant of the period of some length that has an instant. */
  public long endOf(long time, long length) {
    return time + Math.floorMod(origin - time, length);
  }

  /** The first flush of all copies that has a row accepted at a time. */
  public long flushOf(long time) {
    return flushes ? endOf(time, LENGTH) : Times.NEVER;
  }

  /**
   * When a store saves the late rows that it has had since a time. Shards take turns within each
   * minute, since all get such rows at once, and would otherwise all save at once for good.
   */
  public long saveOf(long lateRowsSince) {
    if (!flushes) {
      return lateRowsSince + Times.MINUTE;
    }
    long turn = (long) ((double) Math.floorMod(origin, LENGTH) / LENGTH * Times.MINUTE);
    long earliest = lateRowsSince + LEAST_SAVE_WAIT;
    return earliest + Math.floorMod(turn - earliest, Times.MINUTE);
  }

  public long servedUntil(long asOf) {
    return lastDue(asOf) + LENGTH + GRACE;
  }
}
