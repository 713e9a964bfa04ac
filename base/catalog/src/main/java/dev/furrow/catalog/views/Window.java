package dev.furrow.catalog.views;

import static dev.furrow.catalog.definitions.WindowLength.Kind.SLIDING;
import static dev.furrow.catalog.definitions.WindowLength.Kind.THIS_MONTH;
import static dev.furrow.catalog.definitions.WindowLength.Kind.WHOLE_MONTHS;

import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.catalog.definitions.WindowLength;
import dev.furrow.core.LocalDays;
import dev.furrow.core.Months;
import dev.furrow.core.Times;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The event times that an aggregate covers.
 *
 * @param length in microseconds, of months at their longest, or {@link Times#NEVER} for all time
 *     since the origin
 * @param hop 0 for none
 * @param days present if it counts a zone's days or months
 */
public record Window(
    WindowLength.Kind kind,
    long length,
    long hop,
    long origin,
    @Nullable LocalDays days,
    Counting.Feed feed) {
  public static final Window ALL_TIME = sliding(Times.NEVER);

  public static Window of(Aggregate aggregate, Counting counting, long origin) {
    WindowLength declared = aggregate.window();
    WindowLength.Kind kind = declared == null ? SLIDING : declared.kind();
    long length = declared == null ? Times.NEVER : declared.micros();
    long hop = aggregate.hop() == null ? 0 : Times.of(aggregate.hop());
    boolean countsDays = LocalDays.areWhole(length) || LocalDays.areWhole(hop);
    return new Window(
        kind, length, hop, origin, countsDays ? counting.days() : null, counting.feed());
  }

  public static Window sliding(long length) {
    return new Window(SLIDING, length, 0, Times.BEGINNING, null, Counting.Feed.STREAM);
  }

  /** The most time that it spans while no clocks change, or {@link Times#NEVER} without a limit. */
  public long reach() {
    return length == Times.NEVER ? length : length + hop;
  }

  /** Likewise, the most time from its start to the time that is read. */
  public long furthestBack() {
    return kind == WHOLE_MONTHS ? length + Months.LONGEST : reach();
  }

  /** About the first time whose read needs nothing from before an instant. It must have a limit. */
  public long firstWithin(long instant) {
    if (kind != SLIDING) {
      return calendar().monthStart(instant - 1, kind == THIS_MONTH ? 1 : 1 + months());
    }
    return (hop == 0 ? instant : Math.ceilDiv(instant, hop) * hop) + length;
  }

  /** The next time after one at which its start passes a whole month, or {@link Times#NEVER}. */
  public long nextLeap(long time) {
    return kind == SLIDING ? Times.NEVER : calendar().monthStart(time, 1);
  }

  public boolean isOfWholeMonths() {
    return kind == WHOLE_MONTHS;
  }

  /**
   * The first instant in the window whose last is {@code end}. That is what {@link #end} gave, and
   * not the time that is read.
   */
  public long start(long end) {
    assert kind != WHOLE_MONTHS || calendar().monthStart(end + 1, 0) == end + 1 : "no month's end";
    if (length == Times.NEVER) {
      return origin;
    }
    if (kind != SLIDING) {
      return calendar().monthStart(end, 1 - months());
    }
    if (hop == 0) {
      return days == null ? end - length + 1 : days.firstOf(length, end);
    }
    long edge = isOverLoads() ? end + 1 : end;
    return days == null
        ? edge - length - Math.floorMod(edge - length, hop)
        : days.floor(days.minus(edge, length), hop);
  }

  /**
   * The last instant in the window of a read at {@code time}.
   *
   * @param loadedTo where a batch source's newest load ends, or else {@link Times#NEVER}
   */
  public long end(long time, long loadedTo) {
    long last = Math.min(time, isOverLoads() ? loadedTo - 1 : loadedTo);
    return switch (kind) {
      case SLIDING -> endsWithDay() ? calendar().floor(last + 1, Times.DAY) - 1 : last;
      // Until a load reaches it, the month has nothing, and the one before must not stand in.
      case THIS_MONTH -> last == time ? time : Math.max(last, calendar().monthStart(time, 0));
      case WHOLE_MONTHS -> calendar().monthStart(Math.min(time, loadedTo), 0) - 1;
    };
  }

  /** Equal for the windows that always have the same {@link #end}. */
  public record Ending(WindowLength.Kind kind, boolean overLoads, @Nullable LocalDays calendar) {}

  public Ending ending() {
    if (kind == THIS_MONTH && !isOverLoads()) {
      return new Ending(SLIDING, false, null);
    }
    return new Ending(kind, isOverLoads(), kind != SLIDING || endsWithDay() ? calendar() : null);
  }

  private boolean endsWithDay() {
    return feed == Counting.Feed.DAILY_LOADS && LocalDays.areWhole(hop);
  }

  private LocalDays calendar() {
    return Objects.requireNonNullElse(days, LocalDays.UTC);
  }

  private int months() {
    return (int) (length / Months.LONGEST);
  }

  private boolean isOverLoads() {
    return feed != Counting.Feed.STREAM;
  }
}
