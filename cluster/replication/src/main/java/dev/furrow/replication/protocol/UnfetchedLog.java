package dev.furrow.replication.protocol;

import java.util.Collection;

/**
 * Keeps a primary's journal for a member that is away or behind, for as long as a restart and its
 * catching up may take. A busy node writes its usual allowance in half a minute, after which the
 * member would have to copy its stores.
 */
final class UnfetchedLog {
  /** A new epoch knows of no late member until its first writes. */
  private static final long LINGERS_MILLIS = 10_000;

  private static final long NOTHING_KEPT = -1;

  private final Collection<Replica> replicas;
  private final long longestMillis;
  private long keptAfter = NOTHING_KEPT;
  private long keptSince;
  private long lateAt;
  private boolean hasGivenUp;

  UnfetchedLog(Collection<Replica> replicas, long longestMillis) {
    this.replicas = replicas;
    this.longestMillis = longestMillis;
  }

  /**
   * Whether all of the excess stays.
   *
   * @param mayGrow whether the disk has room, and no purge waits
   */
  boolean isKept(long excess, boolean mayGrow, long now) {
    if (replicas.stream().anyMatch(Replica::hasMemberFarBehind)) {
      lateAt = now;
      if (keptAfter == NOTHING_KEPT) {
        keptAfter = excess;
        keptSince = now;
        hasGivenUp = false;
      }
    } else if (now - lateAt > LINGERS_MILLIS) {
      keptAfter = NOTHING_KEPT;
    }
    // What follows a hole is of no use.
    hasGivenUp |=
        !mayGrow
            || now - keptSince >= longestMillis
            || excess - keptAfter >= UnshippedLog.MOST_RECORDS;
    return keptAfter != NOTHING_KEPT && !hasGivenUp;
  }
}
