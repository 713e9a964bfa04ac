package dev.furrow.bench.workload;

import dev.furrow.core.Micros;
import java.util.random.RandomGenerator;

/**
 * A stretch of a run in whose first half one ordinary borrower has a quarter of all requests and
 * events, and in whose second half another does.
 */
public record BusySpell(@Micros long from, @Micros long to) {
  public static final int NOBODY = -1;

  private static final double SHARE = 0.25;

  /** The borrower who is busy at a time, or {@link #NOBODY}. */
  public int borrowerAt(Dataset data, long time) {
    if (time < from || time >= to) {
      return NOBODY;
    }
    int first = Dice.BUSY.roll(data.seed(), 0, 0).nextInt(1, data.borrowers() - 1);
    return time - from < to - time ? first : first + 1;
  }

  /** That borrower, if a request or event falls to it. */
  public int pick(Dataset data, long time, RandomGenerator random) {
    int busy = borrowerAt(data, time);
    return busy != NOBODY && random.nextDouble() < SHARE ? busy : NOBODY;
  }
}
