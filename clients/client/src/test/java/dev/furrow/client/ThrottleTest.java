package dev.furrow.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A node that answers ten scores a millisecond and sheds the rest, in simulated time. */
class ThrottleTest {
  private static final long MS = 1_000_000;
  private static final int CAPACITY = 10;

  private final Throttle throttle = new Throttle(0);
  private long now;
  private int answered;
  private int shed;
  private int heldBack;

  @Test
  void theNodeIsKeptBusyAndSparedMostRefusalsAndThenGetsEverythingAgain() {
    offer(3 * CAPACITY, 100);
    offer(3 * CAPACITY, 1_000);
    assertThat(answered).isEqualTo(1_000 * CAPACITY);
    assertThat(shed).isBetween(1, answered / 8);

    offer(CAPACITY / 2, 1_000);
    assertThat(heldBack).isZero();
    offer(100 * CAPACITY, 1);
    assertThat(heldBack).isZero();
  }

  private void offer(int perMilli, int millis) {
    answered = shed = heldBack = 0;
    for (int i = 0; i < millis; i++, now += MS) {
      int sent = 0;
      for (int call = 0; call < perMilli; call++) {
        sent += throttle.take(now) ? 1 : 0;
      }
      heldBack += perMilli - sent;
      for (int call = 0; call < sent; call++) {
        if (call < CAPACITY) {
          answered++;
          throttle.answered(now);
        } else {
          shed++;
          throttle.shed(now);
        }
      }
    }
  }
}
