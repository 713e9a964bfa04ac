package dev.furrow.timeline.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CoreTrialTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  private final AtomicInteger trials = new AtomicInteger();
  private volatile boolean isSlow;
  private volatile double share = 0.25;
  private final CoreTrial trial =
      new CoreTrial(
          () -> isSlow,
          () -> {
            trials.incrementAndGet();
            return share;
          });

  @Test
  void onlyASlowNodeIsTriedAndItAilsUntilItHasItsCoresAgain() {
    assertThat(trial.reading(0)).isZero();
    assertThat(trial.reading(5 * SECOND)).isZero();

    isSlow = true;
    await().until(() -> trial.reading(10 * SECOND).isPositive());
    assertThat(trials).hasValue(1);

    share = 0.9;
    assertThat(trial.reading(10 * SECOND + SECOND / 2)).isPositive();
    await().until(() -> trial.reading(11 * SECOND).isZero());
    assertThat(trials).hasValue(2);
  }

  @Test
  void aNodeThatNeverPassesIsLeftToRealWorkInTheEnd() {
    isSlow = true;
    await().until(() -> trial.reading(0).isPositive());

    assertThat(trial.reading(119 * SECOND)).isPositive();
    assertThat(trial.reading(121 * SECOND)).isZero();
  }
}
