package dev.furrow.timeline.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ColdNodesTest {
  private static final List<String> NODES = List.of("a", "b", "c");

  private final Roster roster = new Roster();

  /** Lets some seconds pass, in which only some nodes are heard. */
  private List<String> coldAfterHearing(List<String> heard, String... cold) {
    for (int beat = 0; beat < 30; beat++) {
      roster.advance(Duration.ofMillis(100));
      for (String node : heard) {
        roster.heard(node, 1, 1, /* follows= */ true, List.of());
        roster.heard(
            node,
            List.of(cold).contains(node)
                ? Map.of(Symptom.COLD, Wait.of(Duration.ofSeconds(1)))
                : Map.of());
      }
      roster.review(NODES);
    }
    return roster.coldNodes(NODES);
  }

  @Test
  void oneThatWarmsUpIsColdButNotSlow() {
    assertThat(coldAfterHearing(NODES, "c")).containsExactly("c");
    assertThat(roster.slowNodes()).isEmpty();
    assertThat(coldAfterHearing(NODES)).isEmpty();
  }

  @Test
  void noneIsSparedUnlessMostCanStandIn() {
    assertThat(coldAfterHearing(NODES, "b", "c")).isEmpty();
    assertThat(coldAfterHearing(List.of("b", "c"), "c")).isEmpty();
  }
}
