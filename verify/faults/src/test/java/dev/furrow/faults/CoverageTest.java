package dev.furrow.faults;

import static dev.furrow.faults.check.Promise.COVERAGE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.faults.history.Fact;
import org.junit.jupiter.api.Test;

class CoverageTest {
  private final MadeUp history = new MadeUp().during(0, 200, new Fact.Evicted());

  @Test
  void aRunMustReachEveryWayToAnAnswer() {
    assertThat(history.at(1, new Fact.Counters(0, 7, 7, 0, 0)).objections(COVERAGE))
        .contains("no summary", "no flush", "no live fold", "past the page cache");
  }

  @Test
  void whatANodeCountedBeforeItsRestartCounts() {
    history.at(1, new Fact.Counters(5, 7, 6, 1, 2)).at(2, new Fact.Counters(0, 0, 0, 0, 0));
    assertThat(history.objections(COVERAGE)).isEmpty();
  }
}
