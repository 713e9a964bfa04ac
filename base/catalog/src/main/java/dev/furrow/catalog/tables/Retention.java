package dev.furrow.catalog.tables;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How much of a table's history is kept.
 *
 * <ul>
 *   <li>The horizon never goes back, and only the registry moves it.
 *   <li>A shorter period moves it at once. Otherwise it follows the time in steps.
 *   <li>A step counts from the time of the step before, and goes at most twice as far as usual. So
 *       a leap of time costs nothing for one step, and little for each after that.
 * </ul>
 *
 * @param period null once everything from the horizon on is kept
 * @param horizon the event time before which rows are gone
 * @param steppedAt when this was last decided
 */
public record Retention(
    int tableId, @Nullable Duration period, @Micros long horizon, @Micros long steppedAt) {
  /** In a definition, it ends a retention. */
  public static final Duration FOREVER = Duration.ZERO;

  /** Each step rewrites the runs that it cuts. */
  private static final int STEPS_IN_PERIOD = 32;

  private static final long LONGEST_STEP = 8 * Times.DAY;

  public boolean isDueAt(long time) {
    return period != null && time - steppedAt >= step(period);
  }

  /** Where the next step may take the horizon. */
  public long nextHorizon() {
    return period == null
        ? horizon
        : Math.min(
            steppedAt - Times.of(period), horizon + Math.max(2 * step(period), Times.MINUTE));
  }

  private static long step(Duration period) {
    return Math.clamp(Times.of(period) / STEPS_IN_PERIOD, Times.SECOND, LONGEST_STEP);
  }

  /** Throws GONE if a read needs a table's rows from an event time before a horizon. */
  public static void require(Table table, long from, long horizon) {
    if (Math.max(from, table.origin()) < horizon) {
      throw FurrowException.gone(
          "this needs rows of %s from before %s, which its retention has ended"
              .formatted(table.name(), Times.format(horizon)));
    }
  }
}
