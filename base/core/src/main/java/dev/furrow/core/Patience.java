package dev.furrow.core;

import java.time.Duration;

/**
 * The one rule for racing a call against another copy, in the Java client and in a node.
 *
 * <ul>
 *   <li>A call is overdue once it has taken twice as long as the median call. So when all are slow,
 *       as over a long link or under overload, few are raced.
 *   <li>The less is left of the budget for races, the longer a call must have waited. So a budget
 *       that is too small goes to the slowest calls, and not to the first that are a little late.
 *   <li>A race costs a quarter if the further copy answers promptly, since it then had no queue.
 *       That limit is not learned, or it would grow with an overload.
 * </ul>
 *
 * <p>Thread-safe. journal/racing.md has the options that were tried.
 */
public final class Patience {
  /** Sooner than this, a race costs a second evaluation and saves nothing that a caller needs. */
  public static final Duration LEAST = Duration.ofMillis(4);

  /** What a race gets back of its price for a {@linkplain #isPrompt prompt} answer. */
  public static final double REFUND = 0.75;

  /** Each answer moves the patience up or down by this part, so it settles at the median's. */
  private static final int STEP = 64;

  private final long least;
  private final long most;

  /** Threads race on this, and may lose a step. */
  private volatile long nanos;

  public Patience(Duration least, Duration most, Duration atFirst) {
    this.least = least.toNanos();
    this.most = Math.max(this.least, most.toNanos());
    this.nanos = atFirst.toNanos();
  }

  /** Learns from an answer. Refusals are quick, and must not be counted. */
  public void answeredAfter(long took) {
    long old = nanos;
    long step = 2 * took > old ? old / STEP : -old / STEP;
    long next = Math.max(least, Math.min(old + step, most));
    // It mostly rests at the least, and a store would take the cache line from the other threads.
    if (next != old) {
      nanos = next;
    }
  }

  public boolean isPrompt(long took) {
    return took < 2 * least;
  }

  /** After how long a call is overdue. */
  public long nanos() {
    return nanos;
  }

  /**
   * After how long a call may be raced.
   *
   * @param budgetLeft the share that is left of the reserve for races. At 0 or less, the answer is
   *     {@link Long#MAX_VALUE}.
   */
  public long nanosWith(double budgetLeft) {
    return budgetLeft <= 0 ? Long.MAX_VALUE : (long) (nanos / Math.min(1, budgetLeft));
  }

  /**
   * How soon to look again at a call that has waited so long and was not raced. The budget may fill
   * meanwhile, but looks at thousands of waiting calls must stay rare.
   */
  public long nextLook(long waited, double budgetLeft) {
    long left = nanosWith(budgetLeft) - waited;
    long latest = Math.max(waited, nanos);
    return left <= 0 ? latest : Math.min(Math.max(left, waited / 16), latest);
  }
}
