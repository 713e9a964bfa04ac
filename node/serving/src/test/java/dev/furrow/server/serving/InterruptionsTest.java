package dev.furrow.server.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InterruptionsTest {
  private static final long SECOND = 1_000_000_000;

  private final Interruptions seen = new Interruptions(0);
  private List<TimeRange> recorded = List.of();

  private void wellBetween(int from, int to, int liveNodes) {
    IntStream.rangeClosed(from, to).forEach(second -> seen.noteWell(second * SECOND, liveNodes));
  }

  private boolean excusesAt(int now, int watermark) {
    return Interruptions.explain(
        seen.knownAt(now * SECOND, now * Times.SECOND, recorded),
        now * SECOND,
        (now - watermark) * Times.SECOND,
        5 * Times.SECOND);
  }

  @Test
  void anOutageExcusesOnlyTheFeedsThatItStoppedAndNotForLong() {
    wellBetween(0, 1_000, 1);
    assertThat(excusesAt(1_000, 990)).isFalse();
    assertThat(excusesAt(1_014, 999)).isTrue();

    wellBetween(1_014, 1_022, 1);
    assertThat(excusesAt(1_022, 999)).isTrue();
    assertThat(excusesAt(1_022, 990)).as("stopped before").isFalse();
    assertThat(excusesAt(1_022, 1_016)).as("stopped afterwards").isFalse();

    wellBetween(1_023, 1_050, 1);
    assertThat(excusesAt(1_050, 999)).as("never came back").isFalse();
  }

  @Test
  void aNodeThatKeepsFailingExcusesNoFeedForLong() {
    wellBetween(0, 999, 3);
    for (int second = 1_000; second < 1_080; second += 8) {
      wellBetween(second, second + 3, 2);
      wellBetween(second + 4, second + 7, 3);
    }
    assertThat(excusesAt(1_079, 1_070)).isTrue();
    assertThat(excusesAt(1_079, 1_020)).as("dead for a minute").isFalse();
  }

  @Test
  void aSecondOutageDoesNotUseUpAFeedsTime() {
    wellBetween(0, 1_000, 1);
    wellBetween(1_010, 1_015, 1);
    wellBetween(1_600, 1_950, 1);
    assertThat(excusesAt(1_800, 999)).isTrue();
    assertThat(excusesAt(1_950, 999)).isFalse();
  }

  @Test
  void aNodeExcusesNoRequestFromWhileItWasAway() {
    wellBetween(0, 1_000, 1);
    wellBetween(2_000, 2_010, 1);
    assertThat(excusesAt(-60, -600)).isFalse();
    assertThat(excusesAt(1_900, 1_100)).isFalse();
  }

  @Test
  void theRegistrysRecordStandsInBeforeItsStartAndWhileItWasAway() {
    wellBetween(0, 1_000, 3);
    wellBetween(2_000, 2_010, 3);
    long failover = 1_002 * Times.SECOND;
    recorded =
        List.of(
            new TimeRange(-600 * Times.SECOND, -70 * Times.SECOND),
            new TimeRange(failover, failover));

    assertThat(excusesAt(-60, -600)).isTrue();
    assertThat(excusesAt(-60, -700)).as("stopped before").isFalse();
    assertThat(excusesAt(1_010, 1_000)).isTrue();
    assertThat(excusesAt(1_100, 1_000)).as("never came back").isFalse();
  }

  @Test
  void soDoARestartAndAFailover() {
    wellBetween(0, 10, 1);
    assertThat(excusesAt(10, -3_600)).isTrue();
    assertThat(
            Interruptions.explain(
                seen.knownAt(10 * SECOND, 0, recorded), 10 * SECOND, Long.MAX_VALUE, 0))
        .as("never delivered")
        .isFalse();

    wellBetween(11, 1_000, 3);
    wellBetween(1_001, 1_003, 2);
    assertThat(excusesAt(1_003, 996)).isTrue();
  }
}
