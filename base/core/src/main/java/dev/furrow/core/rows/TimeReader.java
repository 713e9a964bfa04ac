package dev.furrow.core.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.LocalDays;
import dev.furrow.core.Times;
import dev.furrow.core.ZoneLaws;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Turns the times that writers send into instants, under a table's {@link TimeRules}. Not
 * thread-safe.
 */
final class TimeReader {
  private static final Instant FIRST_INSTANT = Instant.parse("0001-01-01T00:00:00Z");
  private static final Instant LAST_INSTANT = Instant.parse("9999-12-31T23:59:59.999999Z");
  private static final Duration LARGEST_OFFSET =
      Duration.ofSeconds(ZoneOffset.MAX.getTotalSeconds());

  static final long FIRST = Times.of(FIRST_INSTANT);
  static final long LAST = Times.of(LAST_INSTANT);

  /** Spellings that start with the year, so that day and month cannot be confused. */
  private static final Pattern YEAR_FIRST =
      Pattern.compile(
          "(?<year>\\d{4})[-/](?<month>\\d\\d?)[-/](?<day>\\d\\d?)"
              + "(?:[T ](?<time>\\d\\d?:\\d\\d(?::\\d\\d(?:[.,]\\d{1,9})?)?)"
              + " ?(?<zone>Z|UTC|GMT|[-+]\\d\\d(?::?\\d\\d)?)?)?");

  /** A bare offset counts only after a time of day, since a date may end in the same way. */
  private static final Pattern SPELT_ZONE =
      Pattern.compile(
          "(?<![A-Z])(?<name>Z|(?:UTC|GMT)(?:[-+]\\d\\d?(?::?\\d\\d)?)?)(?![A-Z])"
              + "|(?<=[:T])[\\d.,]+ ?(?<offset>[-+]\\d\\d(?::?\\d\\d)?)$");

  private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?([eE][-+]?\\d+)?");
  private static final int MAX_CHARS = 100;

  /** Spreadsheets count days since 1900, so these are in 1927 and 2119. */
  private static final int FIRST_LIKELY_SERIAL = 10_000;

  private static final int LAST_LIKELY_SERIAL = 80_000;

  /** A count of any coarser unit than the one declared lands within this of the start of 1970. */
  private static final long NEAR_1970 = 365 * Times.DAY;

  /** Midnight in any zone is a multiple of this, so such a time may well be a real date. */
  private static final long DATE_STEP = 15 * Times.MINUTE;

  /** How a time was given. */
  private enum Form {
    SPELT,
    FORMATTED,
    COUNTED,
    TYPED
  }

  private Form last = Form.SPELT;

  private final Map<ZoneId, Boolean> isAmended = new HashMap<>();
  private final TimeRules rules;
  private final @Nullable ZoneId zone;
  private final @Nullable DateTimeFormatter formatter;
  private final boolean mayQuoteZone;
  private final int microsExponent;
  private final boolean countsLocally;
  private final boolean assumesCentury;
  private final boolean declaresCentury;

  /** The width of a format such as yyMMdd, whose times arrive as numbers too; otherwise 0. */
  private final int formatDigits;

  private final boolean startsWithWholeYear;

  TimeReader(TimeRules rules) {
    this.rules = rules;
    String format = rules.format() == null ? null : TimeRules.withWholeYears(rules.format());
    formatter = format == null ? null : TimeRules.formatter(format);
    formatDigits =
        format != null && format.matches("[yuMdDHmsS]+") && !format.contains("MMM")
            ? format.length()
            : 0;
    startsWithWholeYear = format != null && (format.startsWith("yyy") || format.startsWith("uuu"));
    microsExponent = rules.unit() == null ? 0 : TimeRules.microsExponent(rules.unit());
    if (rules.zone() != null) {
      zone = TimeRules.zoneId(rules.zone());
    } else {
      zone = rules.lacksZone() ? ZoneOffset.UTC : null;
    }
    mayQuoteZone = format != null && format.replace("'T'", "").matches(".*['\\d].*");
    countsLocally = rules.countsLocally();
    assumesCentury = rules.assumesCentury();
    declaresCentury = rules.declaresCentury();
  }

  /** Whether the time that was read last is no event's, but in the wrong unit or century. */
  boolean isMistakenEventTime(long micros) {
    return isMistakenInAnyForm(micros)
        || isCenturyEarly(micros)
        || (Math.abs(micros) < NEAR_1970
            && (last == Form.COUNTED || (last == Form.TYPED && micros % DATE_STEP != 0)));
  }

  /** The same for a field, which may hold a date of birth. */
  boolean isMistakenValue(long micros) {
    return isMistakenInAnyForm(micros)
        || (Math.abs(micros) < NEAR_1970 && last == Form.COUNTED && micros % DATE_STEP != 0);
  }

  /** A writer may have misread the count itself. No real time there has a fraction of a second. */
  static boolean isMistakenInAnyForm(long micros) {
    return Math.abs(micros) < NEAR_1970 && micros % Times.SECOND != 0;
  }

  /** The hundred years that were declared for dates of birth run out, and events go on. */
  boolean isCenturyEarly(long micros) {
    return micros < 0 && declaresCentury && last == Form.FORMATTED;
  }

  boolean wasSpelt() {
    return last == Form.SPELT || last == Form.FORMATTED;
  }

  boolean wasCenturyAssumed() {
    return assumesCentury && last == Form.FORMATTED;
  }

  String describeMistaken(long micros) {
    if (isCenturyEarly(micros)) {
      return "its two-digit year gives %.10s, and may mean a century later; write a later first year into the time format, or spell such a time in RFC 3339"
          .formatted(Times.format(micros));
    }
    return describeMistaken(
        micros, last == Form.COUNTED ? "time_unit " + rules.unit() : "it was taken for");
  }

  static String describeMistaken(long micros, String unit) {
    return "lands on %s, so it is probably a count in another unit than %s; mend the writer or the unit, or spell such a time in RFC 3339, in whole seconds"
        .formatted(Times.format(micros), unit);
  }

  long read(Instant instant) {
    last = Form.TYPED;
    return withinYears(instant);
  }

  /**
   * Warehouses write 9999-12-31 for "never" and 0001-01-01 for "unknown". Where a zone has moved
   * such a time just out of those years, it is their last or first instant.
   */
  private static long withinYears(Instant instant) {
    if (instant.isAfter(LAST_INSTANT) && !instant.minus(LARGEST_OFFSET).isAfter(LAST_INSTANT)) {
      return LAST;
    }
    if (instant.isBefore(FIRST_INSTANT) && !instant.plus(LARGEST_OFFSET).isBefore(FIRST_INSTANT)) {
      return FIRST;
    }
    return Times.of(instant);
  }

  long read(byte[] text, int offset, int length) {
    last = Form.SPELT;
    if (formatter == null) {
      long micros = Rfc3339.parse(text, offset, length);
      if (micros == Rfc3339.OTHER_SPELLING
          && rules.unit() != null
          && microsExponent >= 0
          && !countsLocally) {
        micros = Decimals.plain(text, offset, length, microsExponent);
        last = FIRST <= micros && micros <= LAST ? Form.COUNTED : last;
      }
      if (FIRST <= micros && micros <= LAST) {
        return micros;
      }
    }
    return read(new String(text, offset, length, UTF_8).strip());
  }

  private long read(String text) {
    if (text.length() > MAX_CHARS) {
      throw Cell.bad(text, "is not a time");
    }
    // As a number, 000105 would lose its zeros.
    boolean isPadded = text.startsWith("0") && text.indexOf('.') < 0;
    if (NUMBER.matcher(text).matches() && (formatter == null || (formatDigits > 0 && !isPadded))) {
      return read(Decimals.parse(text));
    }
    try {
      return formatter == null ? yearFirst(text) : formatted(formatter, text);
    } catch (DateTimeException e) {
      throw Cell.bad(text, "is not a valid date and time");
    }
  }

  long read(BigDecimal number) {
    last = Form.SPELT;
    if (formatter != null && formatDigits > 0) {
      // A spreadsheet drops the zero of 050101. A whole year has none to drop.
      String digits = Decimals.wholeText(number);
      boolean lostZero = digits.length() == formatDigits - 1 && !startsWithWholeYear;
      return formatted(formatter, lostZero ? "0" + digits : digits);
    }
    if (rules.unit() == null) {
      throw Cell.bad(number, "is a bare number" + adviceFor(number.doubleValue()));
    }
    BigDecimal micros = number.movePointRight(microsExponent).setScale(0, RoundingMode.FLOOR);
    long slack = countsLocally ? 0 : Times.of(LARGEST_OFFSET);
    if (micros.compareTo(BigDecimal.valueOf(FIRST - slack)) < 0
        || micros.compareTo(BigDecimal.valueOf(LAST + slack)) > 0) {
      throw Cell.bad(number, "is outside the years 1 to 9999 with time_unit " + rules.unit());
    }
    last = Form.COUNTED;
    if (!countsLocally) {
      return withinYears(Times.instant(micros.longValue()));
    }
    LocalDateTime shown =
        LocalDate.EPOCH.atStartOfDay().plus(micros.longValue(), ChronoUnit.MICROS);
    return resolve(shown.toLocalDate(), shown.toLocalTime(), zone);
  }

  /** With a time_unit, the first two would be read as times in 1970. */
  private static String adviceFor(double number) {
    if (FIRST_LIKELY_SERIAL <= number && number <= LAST_LIKELY_SERIAL) {
      return ", and looks like a spreadsheet's serial date; format the column as"
          + " yyyy-mm-dd hh:mm:ss there, and save it again";
    }
    if (1900_01_01 <= number && number <= 2100_01_01) {
      return "; for a date, give the definition the time_format yyyyMMdd (for a file, --time-format)";
    }
    return "; give the definition a time_unit (s, ms, us, ns) or time_format"
        + " (for a file, --time-unit or --time-format)";
  }

  long read(LocalDateTime local) {
    last = Form.TYPED;
    return resolve(local.toLocalDate(), local.toLocalTime(), zone);
  }

  long read(LocalDate date) {
    last = Form.TYPED;
    return resolve(date, null, zone);
  }

  private long formatted(DateTimeFormatter format, String text) {
    TemporalAccessor parsed;
    try {
      parsed = format.parse(text);
    } catch (DateTimeException e) {
      Matcher parts = YEAR_FIRST.matcher(text);
      if (parts.matches() && parts.group("zone") != null) {
        return yearFirst(text);
      }
      if (rules.unit() != null && formatDigits == 0 && NUMBER.matcher(text).matches()) {
        return read(Decimals.parse(text));
      }
      throw Cell.bad(text, "is not a valid time in time_format " + rules.format());
    }
    last = Form.FORMATTED;
    ZoneId offset = parsed.query(TemporalQueries.offset());
    ZoneId named = parsed.query(TemporalQueries.zoneId());
    LocalDate date = LocalDate.from(parsed);
    LocalTime time = parsed.query(TemporalQueries.localTime());
    if (offset != null || named == null) {
      return resolve(date, time, offset != null ? offset : zoneOf(text));
    }
    String pattern = Objects.requireNonNull(rules.format());
    LocalDateTime local = time == null ? date.atStartOfDay() : date.atTime(time);
    return resolve(
        date,
        time,
        ZoneNames.meant(
            text, pattern, local, named, Objects.requireNonNullElse(zone, ZoneOffset.UTC)));
  }

  /** A format may have the zone as mere text, such as a quoted Z. */
  private @Nullable ZoneId zoneOf(String text) {
    if (mayQuoteZone) {
      Matcher spelt = SPELT_ZONE.matcher(text.toUpperCase(Locale.ROOT));
      if (spelt.find()) {
        String id = spelt.group(spelt.group("name") != null ? "name" : "offset");
        // Otherwise the digits are a field's, such as a year after a dash.
        if (Objects.requireNonNull(rules.format()).toUpperCase(Locale.ROOT).contains(id)) {
          return ZoneId.of(id);
        }
      }
    }
    return zone;
  }

  private long yearFirst(String text) {
    Matcher parts = YEAR_FIRST.matcher(text.toUpperCase(Locale.ROOT));
    if (!parts.matches()) {
      throw Cell.bad(
          text,
          "is not a time such as 2027-01-31T09:30:00Z; for another spelling, give the definition"
              + " a time_format such as dd/MM/yyyy (for a file, --time-format), since day and month"
              + " are never guessed");
    }
    LocalDate date =
        LocalDate.of(
            Integer.parseInt(parts.group("year")),
            Integer.parseInt(parts.group("month")),
            Integer.parseInt(parts.group("day")));
    String time = parts.group("time");
    String written = parts.group("zone");
    return resolve(
        date,
        time == null
            ? null
            : LocalTime.parse((time.charAt(1) == ':' ? "0" : "") + time.replace(',', '.')),
        written == null ? zone : ZoneId.of(written));
  }

  private ZoneRules ownRulesOf(ZoneId where) {
    ZoneLaws laws = rules.laws();
    if (laws != null
        && !(where instanceof ZoneOffset)
        && isAmended.computeIfAbsent(where, laws::amends)) {
      throw Cell.bad(
          where,
          "has a law of %s that this reader's Java lacks; update that Java, or write the offset"
              .formatted(laws.release()));
    }
    return where.getRules();
  }

  private long resolve(LocalDate date, @Nullable LocalTime time, @Nullable ZoneId where) {
    if (where == null) {
      throw Cell.bad(
          time == null ? date : date.atTime(time),
          "has no time zone; write one, or give the definition a time_zone such as UTC"
              + " (for a file, --time-zone)");
    }
    LocalDays kept = rules.calendar();
    ZoneRules clocks =
        kept != null && where.getId().equals(kept.zone()) ? kept.rules() : ownRulesOf(where);
    LocalDateTime local = time == null ? date.atStartOfDay() : date.atTime(time);
    ZoneOffsetTransition change = clocks.getTransition(local);
    if (change == null || (time == null && change.isOverlap())) {
      return withinYears(local.toInstant(clocks.getOffset(local)));
    }
    boolean isMidnight = local.toLocalTime().equals(LocalTime.MIDNIGHT);
    if (isMidnight && change.isGap()) {
      // No clock showed it, so it is a date, which pandas and spreadsheets save as midnight.
      return Times.of(change.getInstant());
    }
    throw Cell.bad(
        local,
        "%s in %s, where the clocks change; write its offset%s"
            .formatted(
                change.isGap() ? "does not exist" : "happens twice",
                where,
                isMidnight ? ", or save the column as dates if it has no times of day" : ""));
  }
}
