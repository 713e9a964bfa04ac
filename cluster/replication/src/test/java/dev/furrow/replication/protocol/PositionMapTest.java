package dev.furrow.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PositionMapTest {
  @Test
  void agreesWithATree() {
    Random random = new Random(1);
    PositionMap<Long> map = new PositionMap<>(record -> record);
    TreeMap<Long, Long> tree = new TreeMap<>();
    for (int step = 0; step < 5_000; step++) {
      long position = Math.max(0, 128L * random.nextInt(12) + random.nextInt(-3, 4));
      long record = position + random.nextInt(200);
      if (random.nextInt(20) == 0) {
        int divisor = 1 + random.nextInt(3);
        map.removeIf(value -> value % divisor == 0);
        tree.values().removeIf(value -> value % divisor == 0);
      } else if (random.nextInt(20) == 0) {
        Journal.Stretch gone = new Journal.Stretch(record - random.nextInt(300), record);
        map.trimmed(gone);
        tree.values().removeIf(gone::contains);
      } else if (random.nextBoolean()) {
        map.set(position, record);
        tree.put(position, record);
      }
      assertThat(map.recordsAfter(position / 2, record).boxed().toList())
          .isEqualTo(
              tree.tailMap(position / 2, false).values().stream()
                  .filter(value -> value <= record)
                  .toList());
      assertThat(map.get(position)).isEqualTo(tree.get(position));
      assertThat(map.firstAfter(position))
          .isEqualTo(Objects.requireNonNullElse(tree.higherKey(position), PositionMap.NONE));
      assertThat(map.valuesAfter(position).toList())
          .isEqualTo(List.copyOf(tree.tailMap(position, false).values()));
    }
    assertThat(map.valuesAfter(Long.MAX_VALUE)).isEmpty();
  }
}
