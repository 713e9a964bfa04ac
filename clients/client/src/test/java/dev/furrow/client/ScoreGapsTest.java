package dev.furrow.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ScoreGapsTest {
  private static final int SCORES = 10_000;

  private static int lingeringAt(double perSecond) {
    Random random = new Random(1);
    ScoreGaps gaps = new ScoreGaps(1_000_000, 0);
    int lingering = 0;
    long now = 0;
    for (int i = 0; i < SCORES; i++) {
      now += (long) (random.nextExponential() * 1e9 / perSecond);
      lingering += gaps.promisesAnother(now) ? 1 : 0;
    }
    return lingering;
  }

  @Test
  void scoresLingerOnlyWhereTheyComeThickAndFast() {
    assertThat(lingeringAt(100)).isLessThan(SCORES / 1_000);
    assertThat(lingeringAt(3_000)).isGreaterThan(SCORES * 9 / 10);
  }
}
