package dev.furrow.features.fold;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TextCountsTest {
  private final TextCounts counts = new TextCounts();

  @Test
  void itCountsAsAMapDoesWhileTextsComeAndGo() {
    Random random = new Random(1);
    Map<String, Integer> expected = new HashMap<>();
    for (int i = 0; i < 50_000; i++) {
      String text =
          Integer.toString(i / 20 + random.nextInt(100), 3).replace("0", "é").substring(1);
      int had = expected.getOrDefault(text, 0);
      int change = random.nextInt(4) == 0 ? random.nextInt(-1, 3) : -had;
      expected.compute(text, (_, _) -> had + change == 0 ? null : had + change);

      counts.add(text, change);

      assertThat(counts.countOf(text)).isEqualTo(had + change);
      assertThat(counts.size()).isEqualTo(expected.size());
    }
    Map<String, Integer> found = new HashMap<>();
    counts.forEach(found::put);
    assertThat(found).isEqualTo(expected).isNotEmpty();
  }

  @Test
  void textsThatHaveLeftAWindowTakeNoRoom() {
    for (int i = 0; i < 100_000; i++) {
      counts.add("merchant-" + i, 1);
      counts.add("merchant-" + (i - 100), i < 100 ? 0 : -1);
    }

    assertThat(counts.size()).isEqualTo(100);
    assertThat(counts.allocatedBytes()).isLessThan(2 * counts.bytes());
  }
}
