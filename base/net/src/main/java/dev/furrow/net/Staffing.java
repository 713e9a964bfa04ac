package dev.furrow.net;

/** How many loops a {@link Crew} needs. They are added at once, and let go one at a time. */
final class Staffing {
  /** Shares of its time for which a loop works. */
  private static final double SATURATED = 0.95;

  private static final double PRESSED = 0.65;
  static final double COMFORTABLE = 0.45;

  /**
   * Two loops with less load than this become one. That one gets no uneven share, and does the same
   * work in about a seventh less time, since its caches stay warm.
   */
  private static final double FITS_ONE = 0.6;

  /** The weight of the last review in what is usual. */
  private static final double SMOOTHING = 0.2;

  private static final int REVIEWS_BETWEEN_STEPS = 5;

  private final int size;
  private int working;
  private double usualLoad;
  private double usualBusiest;
  private boolean wasSaturated;
  private int sinceChange;

  Staffing(int size) {
    this.size = size;
    working = size;
  }

  int size() {
    return size;
  }

  /**
   * Returns how many loops are to work.
   *
   * @param load the shares of time for which the loops have worked since the last review, added up
   * @param busiest the greatest of those shares
   */
  int review(double load, double busiest) {
    usualLoad += SMOOTHING * (load - usualLoad);
    usualBusiest += SMOOTHING * (busiest - usualBusiest);
    boolean mayStep = ++sinceChange >= REVIEWS_BETWEEN_STEPS;
    if (busiest > SATURATED && wasSaturated) {
      change(2 * working); // Nothing shows how much more is waiting.
    } else if (mayStep && usualBusiest > PRESSED) {
      change(working + 1);
    } else if (mayStep && usualLoad < (working == 2 ? FITS_ONE : COMFORTABLE * (working - 1))) {
      change(working - 1);
    }
    wasSaturated = busiest > SATURATED;
    return working;
  }

  private void change(int wanted) {
    working = Math.min(size, wanted);
    sinceChange = 0;
  }
}
