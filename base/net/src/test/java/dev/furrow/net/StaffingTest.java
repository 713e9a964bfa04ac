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

  @Test
  void aSteadyLoadKeepsItsLoopsBetweenBusyAndPressed() {
    assertThat(after(100, 1.2)).isEqualTo(3);
    assertThat(after(100, 1.8)).isEqualTo(3);
    assertThat(after(100, 2.4)).isEqualTo(4);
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
    assertThat(after(100, 0.5)).isOne();
    assertThat(after(10, 0.9)).isEqualTo(2);
    assertThat(after(100, 0.63)).isEqualTo(2);
    assertThat(after(20, 0.57)).as("the first load, at what it costs on two loops").isOne();
  }

  @Test
  void oneStallMovesNobody() {
    after(100, 0.3);
    after(1, 1);
    assertThat(after(1, 0.3)).isOne();
  }
}
