package dev.furrow.catalog.tables;

import dev.furrow.core.LocalDays;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The event times at which a batch source's loads end.
 *
 * @param every absent for a calendar month
 * @param endsAt one of those times; {@link Times#NEVER} for the midnight that began 1970
 * @param days absent for UTC
 */
public record LoadSchedule(
    @Nullable Duration every, @Micros long endsAt, @Nullable LocalDays days) {
  public static final String MONTH = "month";

  public LoadSchedule in(@Nullable LocalDays zone) {
    return new LoadSchedule(every, endsAt, zone);
  }

  /** Where the load begins that has an event time. */
  public long startOfLoadWith(long time) {
    return border(time, 0);
  }

  public long endOfLoadWith(long time) {
    return border(time, 1);
  }

  private long border(long time, int later) {
    LocalDays zone = Objects.requireNonNullElse(days, LocalDays.UTC);
    if (every != null && Times.of(every) <= Times.HOUR) {
      // Such loads go on through the hour that the clocks repeat.
      long first = endsAt != Times.NEVER ? endsAt : zone.floor(time, Times.DAY);
      return time - Math.floorMod(time - first, Times.of(every)) + later * Times.of(every);
    }
    long first = endsAt != Times.NEVER ? zone.shownAt(endsAt) : 0;
    long shown = zone.shownAt(time);
    if (every != null) {
      long step = Times.of(every);
      return zone.whenShown(shown - Math.floorMod(shown - first, step) + later * step);
    }
    long months =
        ChronoUnit.MONTHS.between(LocalDays.dateTime(first), LocalDays.dateTime(shown)) + 1;
    while (monthsAfter(first, months) > shown) {
      months--;
    }
    return zone.whenShown(monthsAfter(first, months + later));
  }

  private static long monthsAfter(long shown, long months) {
    LocalDateTime from = LocalDays.dateTime(shown);
    return shown + ChronoUnit.MICROS.between(from, from.plusMonths(months));
  }
}
