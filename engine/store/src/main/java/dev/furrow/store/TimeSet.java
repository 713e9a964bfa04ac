package dev.furrow.store;

import dev.furrow.core.Times;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** A few ranges of event time. It is reused, so that reads allocate nothing. */
public final class TimeSet {
  /** The starts and ends of separate ranges, in order. */
  private final LongArrayList bounds = new LongArrayList();

  public void clear() {
    bounds.clear();
  }

  public boolean isEmpty() {
    return bounds.isEmpty();
  }

  /** Adds {@code [from, to)}, if that holds any time. */
  public void add(long from, long to) {
    if (from >= to) {
      return;
    }
    int first = from == Long.MIN_VALUE ? 0 : rangeEndingAfter(from - 1);
    int end = first;
    while (end < bounds.size() && bounds.getLong(end) <= to) {
      end += 2;
    }
    long start = end > first ? Math.min(from, bounds.getLong(first)) : from;
    long stop = end > first ? Math.max(to, bounds.getLong(end - 1)) : to;
    bounds.removeElements(first, end);
    bounds.add(first, stop);
    bounds.add(first, start);
  }

  /** The first of its times from the one given, or {@link Times#NEVER}. */
  public long firstInside(long from) {
    int range = rangeEndingAfter(from);
    return range == bounds.size() ? Times.NEVER : Math.max(from, bounds.getLong(range));
  }

  /** The first time that it lacks, from the one given. */
  public long firstOutside(long from) {
    int range = rangeEndingAfter(from);
    return range == bounds.size() || bounds.getLong(range) > from
        ? from
        : bounds.getLong(range + 1);
  }

  public boolean contains(long time) {
    return overlaps(time, time);
  }

  /** Whether it has any time from {@code first} to {@code last}. */
  public boolean overlaps(long first, long last) {
    return !isEmpty() && firstInside(first) <= last;
  }

  /** The end of its last range. It must not be empty. */
  public long end() {
    return bounds.getLong(bounds.size() - 1);
  }

  /** Whether its ranges together last longer than a limit. */
  public boolean isLongerThan(long limit) {
    long duration = 0;
    for (int range = 0; range < bounds.size(); range += 2) {
      duration += bounds.getLong(range + 1) - bounds.getLong(range);
    }
    return Long.compareUnsigned(duration, limit) > 0;
  }

  private int rangeEndingAfter(long time) {
    int low = 0;
    for (int high = bounds.size() / 2; low < high; ) {
      int middle = (low + high) >>> 1;
      if (bounds.getLong(2 * middle + 1) <= time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return 2 * low;
  }
}
