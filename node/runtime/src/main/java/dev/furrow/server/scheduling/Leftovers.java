package dev.furrow.server.scheduling;

import dev.furrow.store.pacing.Allowance;
import java.time.Duration;

/**
 * Finds how much of one resource, the cores or the disk, background work may have. That shrinks
 * while requests wait for the resource, and otherwise grows. Upkeep has the first call on it.
 */
final class Leftovers {
  private static final double SLOW_DOWN = 0.7;
  private static final double SPEED_UP = 1.15;

  private final Allowance upkeep;
  private final Allowance bulk;
  private final double leastUpkeep;
  private final double leastBulk;
  private final boolean bulkYields;
  private final Lately bulkHindered = new Lately(Duration.ofSeconds(2).toNanos());
  private double total;

  static Leftovers ofCores(int cores, Allowance upkeep, Allowance bulk) {
    return new Leftovers(upkeep, cores * 1e9 / 8, bulk, cores * 1e9 / 16, /* bulkYields= */ true);
  }

  static Leftovers ofDisk(int cores, Allowance upkeep, Allowance bulk) {
    return new Leftovers(upkeep, cores * 8e6, bulk, cores * 4e6, /* bulkYields= */ false);
  }

  /**
   * The two floors are amounts a second.
   *
   * @param bulkYields whether the kernel puts bulk work behind requests. It is then limited only
   *     once it has hindered them, or a lone long score would be slow on an idle node.
   */
  private Leftovers(
      Allowance upkeep, double leastUpkeep, Allowance bulk, double leastBulk, boolean bulkYields) {
    this.bulkYields = bulkYields;
    this.upkeep = upkeep;
    this.bulk = bulk;
    this.leastUpkeep = leastUpkeep;
    this.leastBulk = leastBulk;
  }

  /** Renews the limits, given whether requests waited too long in the last {@code spanNanos}. */
  void review(boolean isLate, long spanNanos, long now) {
    double byUpkeep = 1e9 * upkeep.takeUsed() / spanNanos;
    double byBulk = 1e9 * bulk.takeUsed() / spanNanos;
    double byBoth = byUpkeep + byBulk;
    if (isLate && byBulk > (bulkHindered.holdsAt(now) ? leastBulk / 2 : 2 * leastBulk)) {
      bulkHindered.happened(now);
    }
    // A limit far above what is used has not been shown to be safe.
    total = isLate ? SLOW_DOWN * Math.min(total, byBoth) : Math.min(SPEED_UP * total, 2 * byBoth);
    total = Math.max(total, leastBulk);
    upkeep.limitTo(Math.max(leastUpkeep, total), now);
    boolean isFree = bulkYields && !bulkHindered.holdsAt(now);
    bulk.limitTo(isFree ? Double.POSITIVE_INFINITY : Math.max(leastBulk, total - byUpkeep), now);
  }
}
