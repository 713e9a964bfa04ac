package dev.furrow.catalog.tables;

import dev.furrow.catalog.views.Window;
import org.jspecify.annotations.Nullable;

/**
 * The event times that one value needs of its table. Only {@link Extent#needs} works them out.
 *
 * @param first the earliest of a row that it can come from
 * @param end the last that it counts
 * @param last the last that the table must cover. A load's end is not in its range, but no row of
 *     that instant is due yet.
 */
public record Needed(long first, long end, long last) {
  /** A window or a ttl. */
  public interface Reach {
    /** The earliest event time that counts, if the last is {@code end}. */
    long reach(long end);

    @Nullable Window window();

    /** See {@link Window#end}. */
    default long end(long time, long loadedTo) {
      return window() instanceof Window window ? window.end(time, loadedTo) : time;
    }
  }
}
