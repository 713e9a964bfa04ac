package dev.furrow.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.faults.check.Promise;
import dev.furrow.faults.history.Fact;
import java.util.List;
import org.junit.jupiter.api.Test;

class MonitorCheckTest {
  private static MadeUp history(List<Integer> failing, Integer... holders) {
    return new MadeUp().at(9, new Fact.MonitoredMoves("risk", failing, List.of(holders)));
  }

  @Test
  void eachFailingVersionIsRolledBackOnce() {
    assertThat(history(List.of(3, 5), 1, 2, 3, 2, 5, 2).objections(Promise.MONITORS)).isEmpty();
    assertThat(history(List.of(3), 1, 2, 3).objections(Promise.MONITORS))
        .contains("not [1, 2, 3, 2]");
    assertThat(history(List.of(3), 1, 2, 3, 2, 1).objections(Promise.MONITORS))
        .contains("not [1, 2, 3, 2]");
  }

  @Test
  void aSoundVersionStays() {
    assertThat(history(List.of(), 1, 2).objections(Promise.MONITORS)).isEmpty();
    assertThat(history(List.of(), 1, 2, 1).objections(Promise.MONITORS)).contains("not [1, 2]");
  }

  @Test
  void someVersionMustHaveFailed() {
    assertThat(history(List.of(), 1, 2).objections(Promise.COVERAGE)).contains("no monitor");
  }
}
