package dev.furrow.server.scheduling;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.LongStream;

/**
 * A histogram of how long answers took. It is two cache lines, where a Micrometer timer is a dozen
 * objects, and a score is counted for its route, its team and its model.
 */
public final class Latencies {
  /** The buckets' upper bounds. One more bucket takes the rest. */
  public static final List<Long> BOUNDS_MILLIS =
      List.of(1L, 2L, 5L, 15L, 50L, 250L, 1_000L, 5_000L);

  private static final long[] BOUNDS_NANOS =
      BOUNDS_MILLIS.stream().mapToLong(millis -> millis * 1_000_000).toArray();

  /** The sum in microseconds, since nanoseconds could overflow, and then the buckets. */
  private final AtomicLongArray cells = new AtomicLongArray(1 + BOUNDS_NANOS.length + 1);

  public void record(long nanos) {
    int bucket = 0;
    while (bucket < BOUNDS_NANOS.length && nanos > BOUNDS_NANOS[bucket]) {
      bucket++;
    }
    cells.addAndGet(0, (nanos + 500) / 1_000);
    cells.incrementAndGet(1 + bucket);
  }

  public double totalSeconds() {
    return cells.get(0) / 1e6;
  }

  /** Each bucket's own count. */
  public long[] counts() {
    return LongStream.range(1, cells.length()).map(cell -> cells.get((int) cell)).toArray();
  }
}
