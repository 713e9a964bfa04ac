package dev.furrow.timeline.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The roster by which member {@code a} judges the registry's leader. */
class CutOffListenerTest {
  private final Roster roster = new Roster();
  private List<String> members = List.of("a", "b", "c");

  private Map<String, Symptom> slowAfterHearing(int millis, String... heard) {
    for (int passed = 0; passed < millis; passed += 100) {
      roster.advance(Duration.ofMillis(100));
      for (String node : heard) {
        roster.heard(node, 1, 0, /* follows= */ true, List.of());
      }
      roster.forgetIfCutOff(members);
      roster.review(members);
    }
    return roster.slowNodes();
  }

  @Test
  void aMemberThatWasCutOffBlamesNobodyAsItsLinksReturn() {
    slowAfterHearing(2_000, "a", "b", "c");
    assertThat(slowAfterHearing(8_000, "a")).isEmpty();
    assertThat(slowAfterHearing(1_000, "a", "c")).isEmpty();
    assertThat(slowAfterHearing(100, "a", "b", "c")).isEmpty();
  }

  @Test
  void itJudgesAgainOnceItHasHeardThem() {
    members = List.of("a", "b", "c", "d", "e");
    slowAfterHearing(2_000, "a", "b", "c", "d", "e");
    slowAfterHearing(8_000, "a");
    slowAfterHearing(1_000, "a", "b");
    assertThat(slowAfterHearing(1_000, "a", "b", "c", "d")).isEmpty();
    assertThat(slowAfterHearing(2_000, "a", "b", "c")).containsOnlyKeys("d");
  }
}
