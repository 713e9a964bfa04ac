package dev.furrow.core.rows;

import dev.furrow.core.Times;

/**
 * Watches a row's timestamps whose years have two digits and no declared century. In a row of 2026,
 * the year 56 may be that of a birth or of a mortgage's end.
 */
final class AssumedCenturies {
  /** As long as a card lasts. A century earlier, such a birth would be of someone over 94. */
  private static final long LIKELY_LEAD = 5 * 366 * Times.DAY;

  private long latest = Long.MIN_VALUE;
  private String column = "";

  void begin() {
    latest = Long.MIN_VALUE;
  }

  void note(String field, long micros) {
    if (micros > latest) {
      latest = micros;
      column = field;
    }
  }

  boolean isEmpty() {
    return latest == Long.MIN_VALUE;
  }

  void requireLikelyAt(long rowTime) {
    if (latest > rowTime + LIKELY_LEAD) {
      throw RowChecks.inField(
          column,
          "its two-digit year gives %.10s, long after the row, and may mean a century earlier; write the first possible year into the time format, as in dd.MM.yy{1930}"
              .formatted(Times.format(latest)));
    }
  }
}
