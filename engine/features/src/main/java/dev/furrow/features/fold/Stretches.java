package dev.furrow.features.fold;

import dev.furrow.core.Times;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Divides all event time into stretches, numbered from 0, with about as many rows each. */
final class Stretches {
  /** Past so many, stretches grow with the rows. */
  private static final int MANY = 4096;

  private final LongArrayList starts = LongArrayList.of(Times.BEGINNING);
  private final int leastRows;
  private long rows;
  private long rowsBeforeLast;

  Stretches(int leastRows) {
    this.leastRows = leastRows;
  }

  /**
   * Counts more rows. If the last stretch is then full, another starts at a time after them all.
   */
  void extend(long moreRows, long end) {
    rows += moreRows;
    if (rows - rowsBeforeLast >= Math.max(leastRows, rows / MANY) && end > from(size() - 1)) {
      starts.add(end);
      rowsBeforeLast = rows;
    }
  }

  int size() {
    return starts.size();
  }

  int at(long time) {
    if (time >= from(size() - 1)) {
      return size() - 1;
    }
    int found = Arrays.binarySearch(starts.elements(), 0, size(), time);
    return found >= 0 ? found : -found - 2;
  }

  long from(int stretch) {
    return starts.getLong(stretch);
  }

  long to(int stretch) {
    return stretch + 1 < size() ? from(stretch + 1) : Times.NEVER;
  }
}
