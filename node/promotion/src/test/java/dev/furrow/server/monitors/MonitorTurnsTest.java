package dev.furrow.server.monitors;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MonitorTurnsTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void slowTeamsHoldUpNoQuickOneAndAllEnd() {
    MonitorTurns turns = new MonitorTurns(2);
    List<String> longestDueFirst = new ArrayList<>(List.of("a", "b", "c", "d", "quick"));
    Map<String, Long> began = new HashMap<>();
    Map<String, Long> lastResults = new HashMap<>();
    Set<String> cancelled = new HashSet<>();
    for (long now = 0; now < 3_000; now++) {
      for (String name : List.copyOf(longestDueFirst)) {
        if (began.get(name) instanceof Long since) {
          boolean isDone = now - since >= (name.equals("quick") ? 1 : 600);
          if (cancelled.remove(name) || isDone) {
            turns.end(name, now * SECOND, isDone);
            began.remove(name);
          }
          if (isDone) {
            lastResults.put(name, now);
            longestDueFirst.remove(name);
            longestDueFirst.add(name);
          }
        } else if (turns.begin(name, name, now * SECOND, () -> cancelled.add(name))) {
          began.put(name, now);
        }
      }
      assertThat(began).hasSizeLessThanOrEqualTo(2);
      assertThat(now - lastResults.getOrDefault("quick", 0L)).isLessThan(45);
    }
    assertThat(lastResults).hasSize(5);
  }
}
