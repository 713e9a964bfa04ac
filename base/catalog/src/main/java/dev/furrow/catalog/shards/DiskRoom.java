package dev.furrow.catalog.shards;

/**
 * What a node's disk has room for, from most to least. The last of it is kept for what must go on
 * if the cluster is to be rescued: the registry, flushes, and moves of copies.
 */
public enum DiskRoom {
  AMPLE,
  /** For streams and repair, but not for loads. */
  LOW,
  /** For decisions and disclosures, but not for streams. */
  FULL,
  EXHAUSTED;

  private static final long LEAST_RESERVE = 1L << 30;

  public boolean isAtLeast(DiskRoom needed) {
    return compareTo(needed) <= 0;
  }

  /**
   * What follows this state. It takes a quarter more room to leave one than to enter it.
   *
   * @param stored what the node's own files take. The reserve is a share of that, and not of a disk
   *     that others may have filled.
   */
  public DiskRoom next(long free, long stored, long capacity) {
    long reserve = Math.max(stored / 20, Math.min(LEAST_RESERVE, capacity / 8));
    if (free < reserve / 4 + (this == EXHAUSTED ? reserve / 16 : 0)) {
      return EXHAUSTED;
    }
    if (free < reserve + (isAtLeast(LOW) ? 0 : reserve / 4)) {
      return FULL;
    }
    return free < 2 * reserve + (this == AMPLE ? 0 : reserve / 2) ? LOW : AMPLE;
  }
}
