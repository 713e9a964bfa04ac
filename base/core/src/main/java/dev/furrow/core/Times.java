package dev.furrow.core;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Instants as microseconds since 1970 in UTC. */
public final class Times {
  /** Later than every instant: the time of something that has not happened. */
  public static final long NEVER = Long.MAX_VALUE;

  /** Earlier than every instant. */
  public static final long BEGINNING = Long.MIN_VALUE;

  public static final long MILLISECOND = 1_000;
  public static final long SECOND = 1_000_000;
  public static final long MINUTE = 60 * SECOND;
  public static final long HOUR = 60 * MINUTE;
  public static final long DAY = 24 * HOUR;

  private static final long FIRST_SECOND = Instant.parse("0001-01-01T00:00:00Z").getEpochSecond();
  private static final long LAST_SECOND = Instant.parse("9999-12-31T23:59:59Z").getEpochSecond();
  private static final DateTimeFormatter WITH_MICROS =
      new DateTimeFormatterBuilder().appendInstant(6).toFormatter(Locale.ROOT);

  private Times() {}

  /** This machine's clock, which no answer may depend on. */
  public static long wallClock() {
    return of(Instant.now());
  }

  /** Drops what is finer than a microsecond. */
  public static long of(Instant instant) {
    if (instant.getEpochSecond() < FIRST_SECOND || instant.getEpochSecond() > LAST_SECOND) {
      throw FurrowException.badInput(instant + " is outside the years 1 to 9999");
    }
    return instant.getEpochSecond() * SECOND + instant.getNano() / 1_000;
  }

  public static long of(Duration duration) {
    return TimeUnit.MICROSECONDS.convert(duration);
  }

  public static Instant instant(long micros) {
    return Instant.ofEpochSecond(
        Math.floorDiv(micros, SECOND), Math.floorMod(micros, SECOND) * 1_000);
  }

  /** Parses RFC 3339, which requires a zone and allows a space in place of the T. */
  public static long parse(String text) {
    try {
      return of(OffsetDateTime.parse(text.replace(' ', 'T')).toInstant());
    } catch (DateTimeException e) {
      throw FurrowException.badInput(
          "'" + text + "' is not an RFC 3339 time with a zone, such as 2027-01-31T09:30:00Z");
    }
  }

  public static String format(long micros) {
    return WITH_MICROS.format(instant(micros));
  }
}
