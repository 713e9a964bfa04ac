package dev.furrow.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StaffingTest {
  private final Staffing staffing = new Staffing(8);
  private int working = 8;

  /** Spreads a load evenly over the loops that work, for so many reviews. */
  private int after(int reviews, double load) {
    for (int i = 0; i < reviews; i++) {
      double each = Math.min(1, load / working);
      working = staffing.review(each * working, each);
    }
    return working;
  }

  /** The same for a load that takes so much more time on several loops than on one. */
  private int reviewsOnOneLoop(int reviews, double load, double surcharge) {
    int onOne = 0;
    for (int i = 0; i < reviews; i++) {
      onOne += after(1, working == 1 ? load : load * surcharge) == 1 ? 1 : 0;
    }
    return onOne;
  }

  @Test
  void aSteadyLoadKeepsItsLoopsBetweenBusyAndPressed() {
    assertThat(after(100, 1.3)).isEqualTo(2);
    assertThat(after(100, 1.95)).isEqualTo(3);
    assertThat(after(100, 2.9)).isEqualTo(4);
    assertThat(after(100, 0)).isOne();
  }

  @Test
  void aFloodGetsEveryLoopWithinFourReviews() {
    after(100, 0);
    assertThat(after(4, 20)).isEqualTo(8);
  }

  @Test
  void aLoadThatOneLoopCarriedGoesBackToItAfterABurst() {
    after(100, 0);
    assertThat(after(100, 0.88)).isOne();
    assertThat(after(10, 1.5)).isEqualTo(2);

    assertThat(reviewsOnOneLoop(100, 0.88, 1.35)).isGreaterThan(80);
  }

  @Test
  void aLoadThatOneLoopCannotCarryIsTriedOnItEverMoreRarely() {
    after(100, 0);

    assertThat(reviewsOnOneLoop(6_000, 1, 1)).isBetween(2, 30);
    assertThat(reviewsOnOneLoop(6_000, 1, 1)).isBetween(2, 6);
    assertThat(after(20, 0.3)).as("a load that has fallen needs no trial").isOne();
  }

  @Test
  void oneStallMovesNobody() {
    after(100, 0.3);
    after(1, 1);
    assertThat(after(1, 0.3)).isOne();
  }
}
