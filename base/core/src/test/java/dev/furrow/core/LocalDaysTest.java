package dev.furrow.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LocalDaysTest {
  @Test
  void noResultMovesBackAroundAnyChangeOfAnyZonesClocks() {
    for (String zone : ZoneId.getAvailableZoneIds()) {
      LocalDays days = LocalDays.of(zone);
      ZoneOffsetTransition change =
          days.zone().getRules().nextTransition(Instant.parse("2011-01-01T00:00:00Z"));
      while (change != null && change.getDateTimeAfter().getYear() < 2028) {
        assertMonotonic(days, change);
        change = days.zone().getRules().nextTransition(change.getInstant());
      }
    }
  }

  private static void assertMonotonic(LocalDays days, ZoneOffsetTransition change) {
    List<LongUnaryOperator> rules =
        List.of(
            time -> days.minus(time, Times.DAY),
            time -> days.firstOf(Times.DAY, time),
            time -> days.floor(time, Times.DAY));
    for (LongUnaryOperator rule : rules) {
      long[] results =
          LongStream.range(-6, 54)
              .map(step -> change.toEpochSecond() * Times.SECOND + step * 30 * Times.MINUTE)
              .flatMap(time -> LongStream.of(time - 1, time, time + 1))
              .map(rule)
              .toArray();
      assertThat(results).as("%s in %s", change, days).isSorted();
    }
  }
}
