package dev.furrow.core;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneOffsetTransitionRule.TimeDefinition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** A zone's rules in Base64: its first offset, each listed change, and then the yearly ones. */
final class ZoneRulesText {
  private static final int ANY_WEEKDAY = 0;

  private ZoneRulesText() {}

  static String format(ZoneRules rules) {
    List<ZoneOffsetTransition> changes = rules.getTransitions();
    Bytes.Writer out = new Bytes.Writer();
    write(rules.getOffset(Instant.MIN), out);
    out.varint(changes.size());
    long second = 0;
    for (ZoneOffsetTransition change : changes) {
      out.varint(change.toEpochSecond() - second);
      second = change.toEpochSecond();
      write(change.getOffsetAfter(), out);
    }
    rules.getTransitionRules().forEach(yearly -> write(yearly, out));
    return Base64.getEncoder().encodeToString(out.toArray());
  }

  static ZoneRules parse(String text) {
    Bytes.Reader in = new Bytes.Reader(Base64.getDecoder().decode(text));
    ZoneOffset first = readOffset(in);
    List<ZoneOffsetTransition> changes = new ArrayList<>();
    long second = 0;
    for (int left = in.count(); left > 0; left--) {
      second += in.varint();
      ZoneOffset before =
          changes.isEmpty() ? first : changes.get(changes.size() - 1).getOffsetAfter();
      LocalDateTime shown = LocalDateTime.ofEpochSecond(second, 0, before);
      changes.add(ZoneOffsetTransition.of(shown, before, readOffset(in)));
    }
    List<ZoneOffsetTransitionRule> yearly = new ArrayList<>();
    while (in.remaining() > 0) {
      yearly.add(readYearly(in));
    }
    return ZoneRules.of(first, first, List.of(), changes, yearly);
  }

  private static void write(ZoneOffsetTransitionRule yearly, Bytes.Writer out) {
    out.int8(yearly.getMonth().getValue())
        .int32(yearly.getDayOfMonthIndicator())
        .int8(yearly.getDayOfWeek() == null ? ANY_WEEKDAY : yearly.getDayOfWeek().getValue())
        .int32(yearly.getLocalTime().toSecondOfDay())
        .int8(yearly.isMidnightEndOfDay() ? 1 : 0)
        .string(yearly.getTimeDefinition().name());
    write(yearly.getStandardOffset(), out);
    write(yearly.getOffsetBefore(), out);
    write(yearly.getOffsetAfter(), out);
  }

  private static ZoneOffsetTransitionRule readYearly(Bytes.Reader in) {
    Month month = Month.of(in.int8());
    int day = in.int32();
    int weekday = in.int8();
    return ZoneOffsetTransitionRule.of(
        month,
        day,
        weekday == ANY_WEEKDAY ? null : DayOfWeek.of(weekday),
        LocalTime.ofSecondOfDay(in.int32()),
        in.int8() == 1,
        TimeDefinition.valueOf(in.string()),
        readOffset(in),
        readOffset(in),
        readOffset(in));
  }

  private static void write(ZoneOffset offset, Bytes.Writer out) {
    out.varint(offset.getTotalSeconds() - ZoneOffset.MIN.getTotalSeconds());
  }

  private static ZoneOffset readOffset(Bytes.Reader in) {
    return ZoneOffset.ofTotalSeconds((int) in.varint() + ZoneOffset.MIN.getTotalSeconds());
  }
}
