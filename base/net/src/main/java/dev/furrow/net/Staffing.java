package dev.furrow.net;

/**
 * How many loops a {@link Crew} needs. They are added at once, and let go one at a time. The same
 * work takes up to a third more time on two loops than on one, so a crew tries out whether it can
 * do with fewer, and does so more rarely each time that it could not. See journal/one-pass.md.
 */
final class Staffing {
  /** Shares of its time for which a loop works. A spare loop keeps a busy one's queue short. */
  private static final double SATURATED = 0.97;

  private static final double PRESSED = 0.93;
  private static final double BUSY = 0.65;
  static final double COMFORTABLE = 0.45;

  /** The share of one loop's time that doing without a loop may save. */
  private static final double HOPED_SAVING = 0.55;

  /** The weight of the last review in what is usual. */
  private static final double SMOOTHING = 0.2;

  private static final int REVIEWS_BETWEEN_STEPS = 5;

  /** A loop that is needed again within so many reviews should not have gone. */
  private static final int REVIEWS_ON_TRIAL = 30;

  private static final int SHORTEST_PAUSE = 25;
  private static final int LONGEST_PAUSE = 3_000;

  private final int size;
  private int working;
  private double usualLoad;
  private double usualBusiest;
  private boolean wasSaturated;
  private long sinceChange;
  private boolean isOnTrial;

  /** The reviews that must pass after a change, before the next trial. */
  private int pause;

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
    if (isOnTrial && sinceChange > REVIEWS_ON_TRIAL) {
      isOnTrial = false;
      pause = 0;
    }
    if (busiest > SATURATED && wasSaturated) {
      grow(2 * working); // Nothing shows how much more is waiting.
    } else if (mayStep && usualBusiest > PRESSED) {
      grow(working + 1);
    } else if (mayStep && working > 1 && usualLoad < mostForOneFewer()) {
      isOnTrial = true;
      working--;
      sinceChange = 0;
    }
    wasSaturated = busiest > SATURATED;
    return working;
  }

  private double mostForOneFewer() {
    return sinceChange > pause ? BUSY * (working - 1) + HOPED_SAVING : COMFORTABLE * (working - 1);
  }

  private void grow(int wanted) {
    if (isOnTrial) {
      isOnTrial = false;
      pause = Math.clamp(2L * pause, SHORTEST_PAUSE, LONGEST_PAUSE);
    }
    working = Math.min(size, wanted);
    sinceChange = 0;
  }
}
