package dev.furrow.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PatienceTest {
  private static final long MS = 1_000_000;

  private final Random random = new Random(1);
  private final Patience patience =
      new Patience(Patience.LEAST, Duration.ofMillis(100), Patience.LEAST);

  /** One answer in twenty is stalled for up to a second. */
  private void answerAround(double millis) {
    for (int i = 0; i < 1_000; i++) {
      double usual = millis * MS * Math.exp(0.2 * random.nextGaussian());
      patience.answeredAfter((long) usual + (i % 20 == 0 ? random.nextInt(1_000) * MS : 0));
    }
  }

  @Test
  void itFollowsTheMedianWithinItsLimitsAndStallsDoNotMoveIt() {
    answerAround(1);
    assertThat(patience.nanos()).isEqualTo(4 * MS);
    answerAround(20);
    assertThat(patience.nanos()).isCloseTo(40 * MS, withinPercentage(15));
    answerAround(500);
    assertThat(patience.nanos()).isEqualTo(100 * MS);
    answerAround(4);
    assertThat(patience.nanos()).isCloseTo(8 * MS, withinPercentage(15));
  }

  @Test
  void anOverloadedCopysUsualAnswerIsNotPrompt() {
    answerAround(30);
    assertThat(patience.isPrompt(20 * MS)).isFalse();
    assertThat(patience.isPrompt(5 * MS)).isTrue();
  }

  /**
   * A fifth of the calls are a little late, a fiftieth are stalled, and a twentieth is paid for.
   */
  @Test
  void aBudgetThatIsTooSmallGoesToTheSlowestCalls() {
    double reserve = 20;
    double balance = reserve;
    int stalledInVain = 0;
    for (int call = 0; call < 100_000; call++) {
      int lot = random.nextInt(100);
      long takes = lot < 2 ? 40 * MS : lot < 22 ? 4 * MS + random.nextInt(6) * MS : MS;
      balance += 0.05;
      if (takes > patience.nanosWith(balance / reserve)) {
        balance--;
      } else if (lot < 2) {
        stalledInVain++;
      }
    }
    assertThat(stalledInVain).isZero();
    assertThat(balance).isPositive();
  }

  @Test
  void aCallIsLookedAtWhenItIsDueAndSeldomWithoutABudget() {
    assertThat(patience.nextLook(0, 1)).isEqualTo(4 * MS);
    assertThat(patience.nextLook(4 * MS, 0.5)).isEqualTo(4 * MS);
    int looks = 0;
    for (long waited = 0; waited < 1_000 * MS; waited += patience.nextLook(waited, 0)) {
      looks++;
    }
    assertThat(looks).isLessThan(10);
  }
}
