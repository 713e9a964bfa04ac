package dev.furrow.features.fold;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupMapTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itAgreesWithAHashMapAsItFillsAndEmpties(boolean ofTexts) {
    Random random = new Random(1);
    GroupMap map = new GroupMap();
    Map<Object, Long> truth = new HashMap<>();
    for (int round = 0; round < 8; round++) {
      for (long step = 0; step < 5_000; step++) {
        long number = random.nextInt(2_000) - 1_000L;
        Object key = ofTexts ? (number == 0 ? "" : "prêt " + number) : (Object) number;
        assertThat(map.get(key)).isEqualTo(truth.getOrDefault(key, GroupMap.ABSENT));
        boolean adds = random.nextInt(10) < (round % 2 == 0 ? 8 : 1);
        Long had = adds ? truth.put(key, step) : truth.remove(key);
        assertThat(adds ? map.put(key, step) : map.remove(key))
            .isEqualTo(Objects.requireNonNullElse(had, GroupMap.ABSENT));
      }
      Map<Object, Long> all = new HashMap<>();
      map.forEach(all::put);
      assertThat(all).isEqualTo(truth).hasSize(map.size());
    }
  }
}
