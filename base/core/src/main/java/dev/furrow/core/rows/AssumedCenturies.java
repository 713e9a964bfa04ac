package dev.furrow.core.rows;

import dev.furrow.core.Times;
import java.util.regex.Pattern;

/**
 * Watches a row's timestamps whose years have two digits and no declared century. In a row of 2026,
 * the year 56 may be that of a birth or of a mortgage's end.
 */
final class AssumedCenturies {
  /** As long as a card lasts. A century earlier, such a birth would be of someone over 94. */
  private static final long LIKELY_LEAD = 5 * 366 * Times.DAY;

  /** A century earlier, an older birth than this would be of someone over 115. */
  private static final long SURE_AGE = 15 * 366 * Times.DAY;

  private static final Pattern NAMES_A_BIRTH =
      Pattern.compile("(?i)birth|(^|_)(born|dob|bday)($|_)");

  /** The earliest time of a row in which all that was noted is likely. */
  private long likelyFrom = Long.MIN_VALUE;

  private long latest;
  private String column = "";

  /** How long after its row a field's time may lie. */
  static long leadOf(String field) {
    return NAMES_A_BIRTH.matcher(field).find() ? -SURE_AGE : LIKELY_LEAD;
  }

  void begin() {
    likelyFrom = Long.MIN_VALUE;
  }

  void note(String field, long micros, long lead) {
    if (micros - lead > likelyFrom) {
      likelyFrom = micros - lead;
      latest = micros;
      column = field;
    }
  }

  boolean isEmpty() {
    return likelyFrom == Long.MIN_VALUE;
  }

  void requireLikelyAt(long rowTime) {
    if (rowTime < likelyFrom) {
      throw RowChecks.inField(
          column,
          "its two-digit year gives %.10s, and may mean a century earlier; write the first possible year into the time format, as in dd.MM.yy{1930}"
              .formatted(Times.format(latest)));
    }
  }
}
