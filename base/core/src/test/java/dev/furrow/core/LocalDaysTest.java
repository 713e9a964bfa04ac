package dev.furrow.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LocalDaysTest {
  @Test
  void noResultMovesBackAroundAnyChangeOfAnyZonesClocks() {
    for (String zone : ZoneId.getAvailableZoneIds()) {
      LocalDays days = LocalDays.of(zone);
      ZoneOffsetTransition change =
          ZoneId.of(zone).getRules().nextTransition(Instant.parse("2011-01-01T00:00:00Z"));
      while (change != null && change.getDateTimeAfter().getYear() < 2028) {
        assertMonotonic(days, change);
        change = ZoneId.of(zone).getRules().nextTransition(change.getInstant());
      }
    }
  }

  @Test
  void storedDaysOutlastAnUpdateOfJavasRules() {
    AmendedZone java = new AmendedZone();
    ZoneRulesProvider.registerProvider(java);
    String stored = Json.MAPPER.writeValueAsString(LocalDays.of(AmendedZone.ID));
    java.isAmended = true;

    long noon = Times.parse("2027-01-09T12:00:00Z");
    assertThat(Json.MAPPER.readValue(stored, LocalDays.class).floor(noon, Times.DAY))
        .isEqualTo(Times.parse("2027-01-09T00:00:00+01:00"));
    assertThat(LocalDays.of(AmendedZone.ID).floor(noon, Times.DAY))
        .isEqualTo(Times.parse("2027-01-09T00:00:00Z"));
  }

  @Test
  void everyZonesStoredRulesHaveJavasChanges() {
    for (String zone : ZoneId.getAvailableZoneIds()) {
      ZoneRules rules = ZoneId.of(zone).getRules();
      ZoneRules stored = ZoneRulesText.parse(ZoneRulesText.format(rules));
      assertThat(stored.getTransitions()).as(zone).isEqualTo(rules.getTransitions());
      assertThat(stored.getTransitionRules()).as(zone).isEqualTo(rules.getTransitionRules());
      assertThat(stored.getOffset(Instant.EPOCH))
          .as(zone)
          .isEqualTo(rules.getOffset(Instant.EPOCH));
    }
  }

  private static final class AmendedZone extends ZoneRulesProvider {
    static final String ID = "Europe/Amended";
    volatile boolean isAmended;

    @Override
    protected Set<String> provideZoneIds() {
      return Set.of(ID);
    }

    @Override
    protected @Nullable ZoneRules provideRules(String zone, boolean forCaching) {
      return forCaching
          ? null
          : ZoneId.of(isAmended ? "Europe/London" : "Europe/Prague").getRules();
    }

    @Override
    protected NavigableMap<String, ZoneRules> provideVersions(String zone) {
      return new TreeMap<>();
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
