package dev.furrow.features.expr;

import static java.util.stream.Collectors.joining;

import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LocalDays;
import dev.furrow.core.Times;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A part of a timestamp's date or time of day, numbered as in CEL.
 *
 * @param offset from UTC, in microseconds
 */
record TimePart(Unit unit, Expr time, long offset) implements Expr {
  /** The weekday of 1 January 1970, counting from Sunday. */
  private static final int THURSDAY = 4;

  enum Unit {
    YEAR("getFullYear"),
    MONTH("getMonth"),
    DAY_OF_YEAR("getDayOfYear"),
    DAY_OF_MONTH("getDayOfMonth"),
    DATE("getDate"),
    DAY_OF_WEEK("getDayOfWeek"),
    HOURS("getHours"),
    MINUTES("getMinutes"),
    SECONDS("getSeconds"),
    MILLISECONDS("getMilliseconds");

    private final String function;

    Unit(String function) {
      this.function = function;
    }
  }

  /** Empty if no part has a function of that name. */
  static Optional<Expr> call(String name, List<Expr> arguments, List<LocalDays> zones) {
    return Arrays.stream(Unit.values())
        .filter(unit -> unit.function.equals(name))
        .findFirst()
        .map(unit -> of(unit, arguments, zones));
  }

  private static Expr of(Unit unit, List<Expr> arguments, List<LocalDays> zones) {
    if (arguments.isEmpty() || arguments.size() > 2) {
      throw FurrowException.badInput(
          "write event_time.%1$s(), or event_time.%1$s('-05:00')".formatted(unit.function));
    }
    Expr time = arguments.getFirst();
    Types.require(time, Types.isTimestamp(time), unit.function + " needs a timestamp");
    if (arguments.size() == 2) {
      return new TimePart(unit, time, offsetOf(arguments.getLast()));
    }
    if (zones.size() > 1) {
      throw FurrowException.badInput(
          "%s() could be meant in the time zone %s; take it in a derived view that uses tables of only one, or give it an offset such as '-05:00'"
              .formatted(
                  unit.function, zones.stream().map(LocalDays::zone).collect(joining(" or "))));
    }
    boolean isUtc = zones.isEmpty() || zones.getFirst().equals(LocalDays.UTC);
    return new TimePart(unit, isUtc ? time : new ClockTime(time, zones.getFirst()), 0);
  }

  private static long offsetOf(Expr zone) {
    String text = zone instanceof Text(String literal) ? literal : "";
    try {
      return text.equals("UTC") ? 0 : ZoneOffset.of(text).getTotalSeconds() * Times.SECOND;
    } catch (DateTimeException _) {
      throw FurrowException.badInput(
          "a time zone is 'UTC' or an offset such as '-05:00'; for a named zone, leave it out, and"
              + " give the table that `time_zone`, whose rules the cluster stores");
    }
  }

  @Override
  public List<? extends Expr> operands() {
    return List.of(time);
  }

  @Override
  public FieldType type() {
    return FieldType.LONG;
  }

  @Override
  public long bits(ExpressionFrame frame) {
    return of(time.bits(frame));
  }

  @Override
  public long bitsOfRows(RowsFrame rows, long wanted, long[] values) {
    long nulls = time.bitsOfRows(rows, wanted, values);
    for (long rest = wanted; rest != 0; rest &= rest - 1) {
      int row = Long.numberOfTrailingZeros(rest);
      values[row] = of(values[row]);
    }
    return nulls;
  }

  private long of(long instant) {
    long local = instant + offset;
    long day = Math.floorDiv(local, Times.DAY);
    long inDay = local - day * Times.DAY;
    return switch (unit) {
      case YEAR -> LocalDate.ofEpochDay(day).getYear();
      case MONTH -> LocalDate.ofEpochDay(day).getMonthValue() - 1;
      case DAY_OF_YEAR -> LocalDate.ofEpochDay(day).getDayOfYear() - 1;
      case DAY_OF_MONTH -> LocalDate.ofEpochDay(day).getDayOfMonth() - 1;
      case DATE -> LocalDate.ofEpochDay(day).getDayOfMonth();
      case DAY_OF_WEEK -> Math.floorMod(day + THURSDAY, 7);
      case HOURS -> inDay / Times.HOUR;
      case MINUTES -> inDay % Times.HOUR / Times.MINUTE;
      case SECONDS -> inDay % Times.MINUTE / Times.SECOND;
      case MILLISECONDS -> inDay % Times.SECOND / 1000;
    };
  }
}
