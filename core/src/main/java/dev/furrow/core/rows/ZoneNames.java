package dev.furrow.core.rows;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.regex.Pattern;

/** What a zone's name in a time means. The JDK takes any region that uses it, as for CST or IST. */
final class ZoneNames {
  private static final DateTimeFormatter SHORT = DateTimeFormatter.ofPattern("z", Locale.ENGLISH);
  private static final DateTimeFormatter LONG = DateTimeFormatter.ofPattern("zzzz", Locale.ENGLISH);

  private ZoneNames() {}

  /**
   * The zone of {@code text}, which the JDK read as {@code local} in {@code guessed}.
   *
   * @param declared the table's zone, whose own names are understood
   */
  static ZoneId meant(String text, LocalDateTime local, ZoneId guessed, ZoneId declared) {
    boolean isRegion = guessed.getId().contains("/") && has(text, guessed.getId());
    if (isRegion || guessed.getRules().isFixedOffset()) {
      return guessed;
    }
    if (has(text, "GMT")) {
      return ZoneOffset.UTC;
    }
    for (ZoneOffset offset : declared.getRules().getValidOffsets(local)) {
      ZonedDateTime time = ZonedDateTime.ofStrict(local, offset, declared);
      if (has(text, SHORT.format(time)) || has(text, LONG.format(time))) {
        return offset;
      }
    }
    throw Cell.bad(
        text,
        "has a zone's name, which several zones may share; write its offset, or give the definition"
            + " the time_zone that has this name on this day (for a file, --time-zone)");
  }

  private static boolean has(String text, String name) {
    return Pattern.compile("(?i)(?<![a-z])" + Pattern.quote(name) + "(?![a-z])")
        .matcher(text)
        .find();
  }
}
