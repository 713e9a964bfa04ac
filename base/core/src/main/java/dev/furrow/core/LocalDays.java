package dev.furrow.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A zone's calendar. A span of whole days goes by what its clocks show, and any other by the time
 * that passes. No result moves back as its argument moves on, which folds rely on.
 *
 * <p>It is stored with its rules, since those of Java differ between nodes and versions.
 */
public final class LocalDays {
  /** One instance for each text, so that identity is equality. */
  private static final Map<String, LocalDays> BY_TEXT = new ConcurrentHashMap<>();

  public static final LocalDays UTC = of("Z");

  private final String text;
  private final String zone;
  private final ZoneRules rules;
  private final @Nullable ZoneOffset fixed;

  private LocalDays(String text) {
    this.text = text;
    zone = text.substring(0, text.indexOf(' '));
    rules = ZoneRulesText.parse(text.substring(text.indexOf(' ') + 1));
    fixed = rules.isFixedOffset() ? rules.getOffset(Instant.EPOCH) : null;
  }

  /** As this process's Java knows the zone. */
  public static LocalDays of(String zone) {
    ZoneId id = ZoneId.of(zone).normalized();
    return parse(id.getId() + " " + ZoneRulesText.format(id.getRules()));
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static LocalDays parse(String text) {
    return BY_TEXT.computeIfAbsent(text, LocalDays::new);
  }

  /** The zone's name, a space, and its rules. */
  @JsonValue
  public String text() {
    return text;
  }

  public ZoneRules rules() {
    return rules;
  }

  public String zone() {
    return zone;
  }

  @Override
  public String toString() {
    return zone;
  }

  /** Whether the clocks of another calendar show anything else at some of these times. */
  public boolean differsWithin(TimeRange times, LocalDays other) {
    for (long time = times.from(); time < times.to(); ) {
      Instant at = Instant.ofEpochSecond(Math.floorDiv(time, Times.SECOND));
      if (!rules.getOffset(at).equals(other.rules.getOffset(at))) {
        return true;
      }
      time = Math.min(nextChangeAfter(at), other.nextChangeAfter(at));
    }
    return false;
  }

  private long nextChangeAfter(Instant at) {
    ZoneOffsetTransition next = rules.nextTransition(at);
    return next == null ? Times.NEVER : instantOf(next);
  }

  public static boolean areWhole(long span) {
    return span != 0 && span % Times.DAY == 0;
  }

  /** The time that lies a span earlier. */
  public long minus(long time, long span) {
    if (!areWhole(span)) {
      return time - span;
    }
    return whenShownThatDay(shownAt(time) - span);
  }

  /**
   * The same time of day some months earlier, on that month's last day if it is too short. Unlike
   * the others, this result can move back: the 30th's evening and the 31st's morning may share a
   * day.
   */
  public long minusMonths(long time, int months) {
    long shown = shownAt(time);
    return whenShownThatDay(
        midnightOf(dateOf(shown).minusMonths(months)) + Math.floorMod(shown, Times.DAY));
  }

  /** The start of the month that holds a time, or of one so many months later. */
  public long monthStart(long time, int monthsLater) {
    return whenShown(midnightOf(dateOf(shownAt(time)).withDayOfMonth(1).plusMonths(monthsLater)));
  }

  private static LocalDate dateOf(long shown) {
    return LocalDate.ofEpochDay(Math.floorDiv(shown, Times.DAY));
  }

  private static long midnightOf(LocalDate date) {
    return date.toEpochDay() * Times.DAY;
  }

  /** Where a day's last hour is skipped, its times stay on that day. */
  private long whenShownThatDay(long shown) {
    long nextMidnight = shown - Math.floorMod(shown, Times.DAY) + Times.DAY;
    return Math.min(whenShown(shown), whenShown(nextMidnight) - 1);
  }

  /** The first instant of the span that ends with {@code last}. */
  public long firstOf(long span, long last) {
    return areWhole(span) ? whenShown(shownAt(last) - span + 1) : last - span + 1;
  }

  /** Rounds down to a multiple of a step since 1970. */
  public long floor(long time, long step) {
    long shown = areWhole(step) ? shownAt(time) : time;
    long rounded = shown - Math.floorMod(shown, step);
    return areWhole(step) ? whenShown(rounded) : rounded;
  }

  /** The latest that the clocks have shown by a time, as if it were in UTC. */
  public long shownAt(long time) {
    if (fixed != null) {
      return time + micros(fixed);
    }
    Instant instant = Instant.ofEpochSecond(Math.floorDiv(time, Times.SECOND));
    long shown = time + micros(rules.getOffset(instant));
    ZoneOffsetTransition back = changeAround(shown);
    return back != null && time >= instantOf(back)
        ? instantOf(back) + micros(back.getOffsetBefore()) - 1
        : shown;
  }

  /** When the clocks first showed this, or skipped it. */
  public long whenShown(long shown) {
    if (fixed != null) {
      return shown - micros(fixed);
    }
    ZoneOffsetTransition skip = changeAround(shown - 1);
    if (skip != null && skip.isGap()) {
      // A skipped midnight's rows are dated at the change, so that day's other times follow it.
      long midnight = shown - Math.floorMod(shown, Times.DAY);
      boolean skipsMidnight =
          midnight >= instantOf(skip) + micros(skip.getOffsetBefore())
              && midnight + Times.DAY > instantOf(skip) + micros(skip.getOffsetAfter());
      return instantOf(skip) + (skipsMidnight && shown > midnight ? 1 : 0);
    }
    return shown - micros(rules.getOffset(dateTime(shown)));
  }

  private @Nullable ZoneOffsetTransition changeAround(long shown) {
    return rules.getTransition(dateTime(shown));
  }

  /** To the second. */
  public static LocalDateTime dateTime(long shown) {
    return LocalDateTime.ofEpochSecond(Math.floorDiv(shown, Times.SECOND), 0, ZoneOffset.UTC);
  }

  private static long instantOf(ZoneOffsetTransition change) {
    return change.toEpochSecond() * Times.SECOND;
  }

  private static long micros(ZoneOffset offset) {
    return offset.getTotalSeconds() * Times.SECOND;
  }
}
