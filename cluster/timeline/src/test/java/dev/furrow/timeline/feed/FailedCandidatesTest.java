package dev.furrow.timeline.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.timeline.recovery.LogPosition;
import dev.furrow.timeline.recovery.Membership;
import dev.furrow.timeline.recovery.Voter;
import dev.furrow.timeline.wire.Update;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FailedCandidatesTest {
  @Test
  void areRememberedUntilTheyAreSeatedWithTheLongestAwaitedLast() {
    FailedCandidates newcomers = new FailedCandidates();
    newcomers.told(roll(voters("n1", "n2"), voters("n1")), 0);
    newcomers.told(null, 9);
    newcomers.told(roll(voters("n1", "n3"), voters("n1")), 10);
    newcomers.told(roll(voters("n1"), voters("n1")), 11);
    assertThat(newcomers.unseated()).containsExactly("n3", "n2");

    newcomers.told(roll(voters("n1", "n3"), voters("n1", "n3")), 12);
    assertThat(newcomers.unseated()).containsExactly("n2");
  }

  private static Update.Roll roll(List<Voter> voters, List<Voter> committed) {
    return new Update.Roll(
        List.of(), voters, new Membership(1, LogPosition.START, committed), Map.of(), List.of());
  }

  private static List<Voter> voters(String... nodes) {
    return Stream.of(nodes).map(node -> new Voter(node, 1)).toList();
  }
}
