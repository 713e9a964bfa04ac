package dev.furrow.catalog.views;

import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.core.LocalDays;
import dev.furrow.core.Times;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The event times that an aggregate covers.
 *
 * @param length in microseconds, or {@link Times#NEVER} for all time since the origin
 * @param hop 0 for none
 * @param days present if the length or the hop counts a zone's days
 */
public record Window(
    long length, long hop, long origin, @Nullable LocalDays days, Counting.Feed feed) {
  public static final Window ALL_TIME = sliding(Times.NEVER);

  public static Window of(Aggregate aggregate, Counting counting, long origin) {
    long length = aggregate.window() == null ? Times.NEVER : Times.of(aggregate.window());
    long hop = aggregate.hop() == null ? 0 : Times.of(aggregate.hop());
    boolean countsDays = LocalDays.areWhole(length) || LocalDays.areWhole(hop);
    return new Window(length, hop, origin, countsDays ? counting.days() : null, counting.feed());
  }

  public static Window sliding(long length) {
    return new Window(length, 0, Times.BEGINNING, null, Counting.Feed.STREAM);
  }

  /** The most time that it spans while no clocks change, or {@link Times#NEVER} without a limit. */
  public long reach() {
    return length == Times.NEVER ? length : length + hop;
  }

  /** The first instant in the window whose last is {@code end}. */
  public long start(long end) {
    if (length == Times.NEVER) {
      return origin;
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
    return wholeDays() instanceof LocalDays whole ? whole.floor(last + 1, Times.DAY) - 1 : last;
  }

  /** Equal for the windows that always have the same {@link #end}. */
  public record Ending(boolean overLoads, @Nullable LocalDays wholeDays) {}

  public Ending ending() {
    return new Ending(isOverLoads(), wholeDays());
  }

  private @Nullable LocalDays wholeDays() {
    return feed == Counting.Feed.DAILY_LOADS && LocalDays.areWhole(hop)
        ? Objects.requireNonNullElse(days, LocalDays.UTC)
        : null;
  }

  private boolean isOverLoads() {
    return feed != Counting.Feed.STREAM;
  }
}
