package dev.furrow.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.FurrowException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final Duration QUICK = Duration.ofNanos(100_000);

  private final Queue<Runnable> afterRound = new ArrayDeque<>();
  private long now;
  private final Backlog backlog = new Backlog(afterRound::add, () -> now);

  @Test
  void aBurstIsAnsweredWholeHoweverLongItTakes() {
    assertThat(refusedInRoundOf(100_000, QUICK)).isZero();
    assertThat(refusedInRoundOf(5_000, QUICK)).isZero();
  }

  @Test
  void aStandingQueueIsCutToOneRoundUntilItIsGone() {
    for (int round = 0; round < 12; round++) {
      refusedInRoundOf(1_000, QUICK);
    }
    assertThat(refusedInRoundOf(1_000, QUICK)).isEqualTo(499);

    assertThat(refusedInRoundOf(100, QUICK)).isZero();
    assertThat(refusedInRoundOf(1_000, QUICK)).isZero();
  }

  @Test
  void aFewSlowRequestsAreNeverRefused() {
    for (int round = 0; round < 10; round++) {
      assertThat(refusedInRoundOf(Backlog.FEW_REQUESTS, Duration.ofSeconds(1))).isZero();
    }
  }

  private int refusedInRoundOf(int requests, Duration each) {
    int refused = 0;
    for (int request = 0; request < requests; request++) {
      try {
        backlog.admit(now);
        now += each.toNanos();
      } catch (FurrowException _) {
        refused++;
      }
    }
    afterRound.remove().run();
    return refused;
  }
}
