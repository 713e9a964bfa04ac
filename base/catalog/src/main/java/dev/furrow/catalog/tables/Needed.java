package dev.furrow.catalog.tables;

import dev.furrow.catalog.views.Window;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import org.jspecify.annotations.Nullable;

/**
 * The event times that one value needs of its table. A window need not end at the time that is
 * read, so whatever judges a value takes its times from here, by way of {@link Extent#needs}.
 *
 * @param first the earliest of a row that it can come from
 * @param end the last that it counts
 * @param last the last that the table must cover. A load's end is not in its range, but no row of
 *     that instant is due yet.
 */
public record Needed(long first, long end, long last) {
  /** A window or a ttl. */
  public interface Reach {
    @Nullable Window window();

    /** A stored view's, in microseconds, or {@link Times#NEVER}. */
    long ttl();
  }

  /**
   * Those of a read at {@code time}, of a table that must cover just what the value counts.
   *
   * @param loadedTo see {@link Window#end}
   */
  public static Needed of(Reach reach, long time, long loadedTo) {
    if (reach.window() instanceof Window window) {
      long end = window.end(time, loadedTo);
      return new Needed(window.start(end), end, end);
    }
    return new Needed(
        reach.ttl() == Times.NEVER ? Times.BEGINNING : time - reach.ttl(), time, time);
  }

  /** The same value, of a table that must cover all times up to another. */
  Needed through(long time) {
    return new Needed(first, end, time);
  }

  /** From {@link #first} through {@link #last}. */
  public TimeRange covered() {
    return new TimeRange(first, last + 1);
  }
}
