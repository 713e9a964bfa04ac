package dev.furrow.core.rows;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.LocalDays;
import dev.furrow.core.Times;
import dev.furrow.core.ZoneLaws;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Period;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a table accepts as a time besides RFC 3339. Construction refuses rules that cannot work.
 *
 * @param zone {@code time_zone}: where a time without a zone is
 * @param unit {@code time_unit}: what a bare number counts since 1970; s, ms, us or ns. After
 *     {@code local_} it counts what a clock in the zone shows, and otherwise UTC, which {@code
 *     utc_} says outright
 * @param format {@code time_format}: a {@link DateTimeFormatter} pattern, in UTC where an old
 *     definition {@link #lacksZone}. A two-digit year may have its first year behind it, in braces
 * @param calendar the cluster's rules for the zone, if it keeps any. They go before the reader's
 *     Java
 * @param laws the newest that the cluster has known, if the format {@link #spellsZones}
 */
public record TimeRules(
    @Nullable String zone,
    @Nullable String unit,
    @Nullable String format,
    @Nullable LocalDays calendar,
    @Nullable ZoneLaws laws) {
  public static final TimeRules STRICT = new TimeRules(null, null, null);

  private static final List<String> UNITS = List.of("s", "ms", "us", "ns");

  /** As in POSIX, two-digit years run from 1969 to 2068. */
  private static final int FIRST_TWO_DIGIT_YEAR = 1969;

  private static final Pattern QUOTED_OR_YEAR =
      Pattern.compile("'[^']*+'|(?:y++|u++|Y++)(?:\\{(\\d{4})})?");

  private static final Pattern UNIT_PREFIX = Pattern.compile("^(local|utc)_");

  /** These take any number of digits, so they would read 1/2/26 as in the year 26. */
  private static final Pattern LOOSE_YEAR = Pattern.compile("([yuY])(\\1\\1)?");

  private static final ZonedDateTime SAMPLE = ZonedDateTime.parse("2027-11-23T19:30:45Z[UTC]");

  public TimeRules {
    if (zone != null) {
      zoneId(zone);
    }
    if (unit != null && !UNITS.contains(bare(unit))) {
      throw FurrowException.badInput(
          "time_unit is s, ms, us or ns, not '" + unit + "'; each may follow utc_ or local_");
    }
    if (format != null) {
      requireComplete(format);
    }
  }

  public TimeRules(@Nullable String zone, @Nullable String unit, @Nullable String format) {
    this(zone, unit, format, null, null);
  }

  public TimeRules withCalendar(LocalDays days) {
    return new TimeRules(zone, unit, format, days, laws);
  }

  public TimeRules withLaws(ZoneLaws newest) {
    return new TimeRules(zone, unit, format, calendar, newest);
  }

  /** Whether it needs the {@link #laws}, and has none or older ones. */
  public boolean lacksLawsOf(String release) {
    return spellsZones() && (laws == null || release.compareTo(laws.release()) > 0);
  }

  /** Whether a time in the format may name any region, as in {@code America/Asuncion}. */
  public boolean spellsZones() {
    return format != null && format.replaceAll("'[^']*+'", "").matches("(?s).*[Vzv].*");
  }

  /** Whether the format spells times without a zone, and nothing says which they are in. */
  public boolean lacksZone() {
    if (zone != null || format == null) {
      return false;
    }
    try {
      formatter(format).formatTo(SAMPLE.toLocalDateTime(), new StringBuilder());
      return true;
    } catch (DateTimeException spellsItsZone) {
      return false;
    }
  }

  /** The unit without its prefix. */
  public @Nullable String bareUnit() {
    return unit == null ? null : bare(unit);
  }

  private static String bare(String unit) {
    return UNIT_PREFIX.matcher(unit).replaceFirst("");
  }

  public boolean countsLocally() {
    return unit != null && unit.startsWith("local_");
  }

  /**
   * What is left unsaid about numbers, or null. Debezium and pandas count a time without a zone as
   * if it were in UTC, and no such number shows it.
   */
  public @Nullable String doubtAboutCounts() {
    if (zone == null) {
      return countsLocally() ? "the time unit " + unit + " needs a time zone" : null;
    }
    return unit != null && UNITS.contains(unit) && !zoneId(zone).normalized().equals(ZoneOffset.UTC)
        ? "with the time zone %1$s, give the time unit as utc_%2$s if numbers are true instants, or as local_%2$s if they count local time as if it were UTC, as Debezium and pandas do with a time that has no zone"
            .formatted(zone, unit)
        : null;
  }

  /** The first level whose nodes can read these rules. */
  public Level firstLevel() {
    return declaresCentury() || !Objects.equals(unit, bareUnit()) ? Level.V0_5 : Level.V0_2;
  }

  /** Whether a time in the format looks like a number. */
  public boolean spellsNumbers() {
    return format != null && formatter(format).format(SAMPLE).matches("\\d+(\\.\\d*)?");
  }

  boolean declaresCentury() {
    return format != null && twoDigitYears(format).anyMatch(year -> year.group(1) != null);
  }

  /** Only an event's time is read so, since it can't lie far from the present. */
  public boolean assumesCentury() {
    return format != null && twoDigitYears(format).anyMatch(year -> year.group(1) == null);
  }

  private static Stream<MatchResult> twoDigitYears(String format) {
    return QUOTED_OR_YEAR
        .matcher(format)
        .results()
        .filter(part -> part.group().matches("(yy|uu)(\\{.*)?"));
  }

  /** Catches patterns such as YYYY-MM-DD, or hh without am and pm, which lose part of a time. */
  private static void requireComplete(String format) {
    DateTimeFormatter formatter = formatter(format);
    try {
      TemporalAccessor parsed = formatter.parse(formatter.format(SAMPLE));
      LocalTime time = parsed.query(TemporalQueries.localTime());
      boolean timeKept =
          time == null
              ? formatter.format(SAMPLE).equals(formatter.format(SAMPLE.with(LocalTime.MIN)))
              : time.getHour() == SAMPLE.getHour();
      // A two-digit year may be declared to lie in any century.
      Period shift = Period.between(LocalDate.from(parsed), SAMPLE.toLocalDate());
      if (timeKept && shift.withYears(shift.getYears() % 100).isZero()) {
        return;
      }
    } catch (DateTimeException e) {
      // Refused below.
    }
    throw FurrowException.badInput(
        "time_format '%s' does not pin down a time; use yyyy, MM, dd, HH, mm and ss"
            .formatted(format));
  }

  /** Reads a time that has a zone, in any spelling that rows may use. */
  public static long parseZoned(String text) {
    try {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      return new TimeReader(STRICT).read(bytes, 0, bytes.length);
    } catch (FurrowException adviceForRows) {
      return Times.parse(text);
    }
  }

  /** The power of ten that turns a count of {@code unit} into microseconds. */
  static int microsExponent(String unit) {
    return 6 - 3 * UNITS.indexOf(bare(unit));
  }

  public static ZoneId zoneId(String zone) {
    try {
      return ZoneId.of(zone);
    } catch (DateTimeException e) {
      throw FurrowException.badInput(
          "time_zone '" + zone + "' is not a zone such as UTC, Europe/Prague or +01:00");
    }
  }

  static String withWholeYears(String format) {
    return QUOTED_OR_YEAR
        .matcher(format)
        .replaceAll(
            part ->
                LOOSE_YEAR.matcher(part.group()).matches()
                    ? part.group().substring(0, 1).repeat(4)
                    : "$0");
  }

  static DateTimeFormatter formatter(String format) {
    try {
      DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
      String pattern = withWholeYears(format);
      int copied = 0;
      for (MatchResult year : twoDigitYears(pattern).toList()) {
        int first = year.group(1) == null ? FIRST_TWO_DIGIT_YEAR : Integer.parseInt(year.group(1));
        builder.appendPattern(pattern.substring(copied, year.start()));
        builder.appendValueReduced(ChronoField.YEAR, 2, 2, first);
        copied = year.end();
      }
      // Strict, so that 31 February is refused and not moved; strict yyyy needs an era.
      return builder
          .appendPattern(pattern.substring(copied))
          .parseDefaulting(ChronoField.ERA, 1)
          .toFormatter(Locale.ENGLISH)
          .withResolverStyle(ResolverStyle.STRICT);
    } catch (IllegalArgumentException e) {
      throw FurrowException.badInput(
          "time_format '%s' is not a pattern such as dd.MM.yyyy HH:mm (%s)"
              .formatted(format, e.getMessage()));
    }
  }
}
