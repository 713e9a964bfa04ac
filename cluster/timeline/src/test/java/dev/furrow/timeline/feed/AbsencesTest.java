package dev.furrow.timeline.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.timeline.wire.Update;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AbsencesTest {
  @Test
  void aNodeIsAwayFromTheFirstRollThatMissedIt() {
    Duration away = Duration.ofSeconds(8);
    Absences absences = new Absences();
    absences.told(new Update.Roll(List.of("n3"), List.of(), null, Map.of(), List.of()), 0);
    absences.told(null, away.toNanos());

    assertThat(absences.of("n3", away.toNanos())).isEqualTo(away);
    assertThat(absences.of("n1", away.toNanos())).isZero();
  }
}
