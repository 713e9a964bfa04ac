package dev.furrow.store.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.Times;
import dev.furrow.store.memory.MemoryBudget;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentPlacesTest {
  private record Place(long entity, long time) {}

  private final MemoryBudget budget = new MemoryBudget(64 << 20, 0);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void neverDeniesAPlaceThatItHasHad(int seed) {
    Random random = new Random(seed);
    Map<Place, Long> lastAccepted = new HashMap<>(Map.of(new Place(0, 0), 100L));
    RecentPlaces places = new RecentPlaces(100, 100, budget);
    long now = 100;
    for (int i = 0; i < 50_000; i++) {
      // The rate changes, so that filters grow and shrink.
      now += random.nextInt(4) > 0 ? 0 : random.nextLong(1L << (i / 2_000 % 5 * 5));
      Place place = new Place(random.nextInt(1 + i / 500), random.nextInt(20));
      Long last = lastAccepted.put(place, now);
      long from = last == null ? now : last - random.nextInt(2);
      assertThat(places.add(place.entity(), place.time(), now, from) || last == null).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 1_000, 25_000})
  void seldomClaimsANewPlaceAtAnyRate(int rowsPerSecond) {
    Random random = new Random(1);
    RecentPlaces places = new RecentPlaces(0, 0, budget);
    int claimed = 0;
    int rows = 400_000;
    for (int i = 0; i < rows; i++) {
      long now = (i + 1) * Times.SECOND / rowsPerSecond + Times.SECOND;
      boolean claims = places.add(random.nextInt(100), now, now, now - Times.SECOND);
      // By then the filters have found their size.
      claimed += claims && i >= rows / 2 ? 1 : 0;
    }
    assertThat(claimed).isLessThan(rows / 2 / 100);
    assertThat(places.bytes()).isLessThanOrEqualTo(Math.min(512 << 10, 128L * rowsPerSecond));
  }

  @Test
  void remembersABacklogFromItsStart() {
    RecentPlaces places = new RecentPlaces(0, Times.MINUTE, budget);
    long claimed =
        IntStream.range(0, 100_000).filter(i -> places.add(i, 1, Times.MINUTE + i, 1)).count();
    assertThat(claimed).isLessThan(5_000);
  }

  @Test
  void manyTablesShareTheBudget() {
    long room = budget.roomForFilters();
    List<RecentPlaces> tables =
        Stream.generate(() -> new RecentPlaces(0, 1, budget)).limit(40).toList();
    tables.forEach(places -> IntStream.range(0, 100_000).forEach(i -> places.add(i, 1, 1, 1)));
    assertThat(tables.stream().mapToLong(RecentPlaces::bytes).sum())
        .isBetween(room / 2, room + 40 * 128);

    tables.forEach(RecentPlaces::close);
    assertThat(budget.roomForFilters()).isEqualTo(room);
  }

  @Test
  void claimsWhatIsOlderThanItsMemory() {
    assertThat(new RecentPlaces(100, 200, budget).add(1, 1, 200, 100)).isTrue();
    assertThat(new RecentPlaces(100, 200, budget).add(1, 1, 200, 101)).isFalse();
  }
}
