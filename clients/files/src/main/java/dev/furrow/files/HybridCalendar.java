package dev.furrow.files;

import dev.furrow.core.Times;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.NavigableMap;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads the times that Spark wrote by Java's old calendar, which is Julian before October 1582 and
 * knows no zone's offsets from before 1900. Each keeps the date and the time of day that it had.
 */
@SuppressWarnings("JavaUtilDate") // That calendar is the subject.
final class HybridCalendar {
  private static final LocalDateTime REFORM = LocalDate.of(1582, 10, 15).atStartOfDay();
  private static final Instant END = Instant.parse("1900-01-01T00:00:00Z");

  private HybridCalendar() {}

  /** The SQL for a column of dates. */
  static String dates(String column) {
    return shifted(column, ZoneOffset.UTC, "(make_timestamp(%s)::DATE)");
  }

  /** The SQL for a column of instants that were written in a zone. */
  static String instants(String column, ZoneId zone) {
    return shifted(column, zone, "(make_timestamp(%s)::TIMESTAMPTZ)");
  }

  private static String shifted(String column, ZoneId zone, String ofMicros) {
    String micros = "epoch_us(" + column + ")";
    return shiftsByEnd(zone).entrySet().stream()
        .map(
            span ->
                "WHEN %s < %d THEN %s"
                    .formatted(
                        micros,
                        span.getKey(),
                        ofMicros.formatted(micros + " + " + span.getValue())))
        .collect(
            Collectors.joining(
                " ",
                "CASE WHEN %s >= %d THEN %s ".formatted(micros, micros(END), column),
                " ELSE " + column + " END"));
  }

  /** The shift changes after each leap day that only one calendar has, and with the offset. */
  private static NavigableMap<Long, Long> shiftsByEnd(ZoneId zone) {
    Stream<LocalDateTime> leapDays =
        IntStream.rangeClosed(1, 15)
            .mapToObj(century -> LocalDateTime.of(100 * century, 3, 1, 0, 0));
    Stream<LocalDateTime> offsets =
        zone.getRules().getTransitions().stream()
            .filter(change -> change.getInstant().isBefore(END))
            .map(ZoneOffsetTransition::getDateTimeAfter);
    Stream<Instant> ends =
        Stream.of(leapDays, Stream.of(REFORM), offsets)
            .flatMap(times -> times)
            .map(local -> written(local, zone));
    NavigableMap<Long, Long> shifts = new TreeMap<>();
    Stream.concat(ends, Stream.of(END))
        .forEach(
            end -> {
              Instant within = end.minusSeconds(3 * Times.DAY / Times.SECOND);
              shifts.put(micros(end), micros(meant(within, zone)) - micros(within));
            });
    return shifts;
  }

  private static Instant written(LocalDateTime local, ZoneId zone) {
    Calendar old = new GregorianCalendar(TimeZone.getTimeZone(zone));
    old.clear();
    old.set(
        local.getYear(),
        local.getMonthValue() - 1,
        local.getDayOfMonth(),
        local.getHour(),
        local.getMinute(),
        local.getSecond());
    return old.toInstant();
  }

  private static Instant meant(Instant written, ZoneId zone) {
    Calendar old = new GregorianCalendar(TimeZone.getTimeZone(zone));
    old.setTimeInMillis(written.toEpochMilli());
    return LocalDateTime.of(
            old.get(Calendar.YEAR),
            old.get(Calendar.MONTH) + 1,
            old.get(Calendar.DAY_OF_MONTH),
            old.get(Calendar.HOUR_OF_DAY),
            old.get(Calendar.MINUTE),
            old.get(Calendar.SECOND))
        .atZone(zone)
        .toInstant();
  }

  private static long micros(Instant instant) {
    return instant.getEpochSecond() * Times.SECOND;
  }
}
