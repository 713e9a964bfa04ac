package dev.furrow.catalog;

import dev.furrow.core.Times;
import java.util.Arrays;

/** Look-ups in a strictly ascending array of times. */
public final class SortedTimes {
  private SortedTimes() {}

  /** How many of the times are at or before {@code time}. */
  public static int countUpTo(long[] times, long time) {
    if (times.length == 0 || times[times.length - 1] <= time) {
      return times.length; // Nearly every question is about now.
    }
    int found = Arrays.binarySearch(times, time);
    return found >= 0 ? found + 1 : -found - 1;
  }

  /** The same array if it has the time, or that is {@link Times#NEVER}. */
  public static long[] plus(long[] times, long time) {
    int before = countUpTo(times, time);
    if (time == Times.NEVER || (before > 0 && times[before - 1] == time)) {
      return times;
    }
    long[] more = Arrays.copyOf(times, times.length + 1);
    System.arraycopy(times, before, more, before + 1, times.length - before);
    more[before] = time;
    return more;
  }
}
