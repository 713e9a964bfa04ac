package dev.furrow.server.scheduling;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Tells lasting overload from a burst or a pause, by all the new jobs of one {@link FairQueue}.
 *
 * <p>As in CoDel, only a queue that stands is cut short. One that shrinks is the rest of a burst,
 * and is given time. One that keeps growing on a node with nothing to spare is not.
 */
final class Overload {
  /** How long jobs must keep coming to a queue that never clears before any is shed. */
  static final Duration PATIENCE = Duration.ofSeconds(1);

  /** The same, if the caller has said that it can wait much longer. */
  static final Duration MOST_PATIENCE = Duration.ofSeconds(3);

  /** A queue whose jobs wait less may stand for ever, as that of a few busy threads does. */
  static final Duration BEARABLE_WAIT = Duration.ofMillis(20);

  /** What a queue is cut to once it is overloaded. */
  static final Duration LONGEST_WAIT = Duration.ofMillis(6);

  /** A long wait in a shorter queue means a slow machine or slow jobs, not too many. */
  static final int FEW_JOBS = 32;

  /** No more than this since the queue was clear are a burst, however slowly they come. */
  static final int SMALL_BURST = 1_000;

  /** An overloaded queue keeps so many, or slow jobs would leave its thread idle. */
  private static final int JOBS_KEPT = 3;

  /** Shedding clears the queue, which must not earn the same overload all its patience again. */
  private static final long RELAPSE_WITHIN_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * An overload is over once the queue has been clear for so long, on a node with time to spare.
   */
  private static final long OVER_AFTER_NANOS = Duration.ofMillis(75).toNanos();

  private static final long RELAPSE_PATIENCE_NANOS = Duration.ofMillis(30).toNanos();
  private static final long CLEAR_NANOS = Duration.ofMillis(2).toNanos();
  private static final long TREND_NANOS = Duration.ofMillis(75).toNanos();

  /** The first of these may be only a pause's arrivals. */
  private static final int TRENDS_OF_GROWTH = 2;

  /** The queue grows if one arrival in so many is left over. */
  private static final int LEFT_ONE_IN = 20;

  /** The clients' default. A caller that waits longer would rather be late than refused. */
  private static final long USUAL_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private final BooleanSupplier hasNothingToSpare;
  private final Lately shed = new Lately(RELAPSE_WITHIN_NANOS);
  private long clearAt;
  private long stoodAt;
  private long joinedAt;
  private long joinedSinceClear;

  private long trendBeganAt;
  private int lengthBefore;
  private int joinedInTrend;
  private int growingFor;

  Overload(BooleanSupplier hasNothingToSpare) {
    this.hasNothingToSpare = hasNothingToSpare;
  }

  /** A new job joins so many others. */
  void noteArrival(int length, long now) {
    if (length == 0) {
      markClear(0, now);
    } else if (now - trendBeganAt >= TREND_NANOS) {
      growingFor = length - lengthBefore > joinedInTrend / LEFT_ONE_IN ? growingFor + 1 : 0;
      beginTrend(length, now);
    }
    joinedAt = now;
    joinedSinceClear++;
    joinedInTrend++;
  }

  /** Whether a queue of so many, with that as its oldest, must be cut short. */
  boolean holds(int length, FairQueue.Job oldest, long now) {
    long waited = now - oldest.since();
    boolean isRelapse = shed.holdsAt(now);
    if (isRelapse
        ? waited < CLEAR_NANOS
        : length < FEW_JOBS / 2 || waited < BEARABLE_WAIT.toNanos() / 4) {
      markClear(length, now);
      return false;
    }
    stoodAt = now;
    long stood = joinedAt - clearAt;
    if (isRelapse) {
      return length > JOBS_KEPT && stood > RELAPSE_PATIENCE_NANOS && isLate(oldest, now);
    }
    return length >= FEW_JOBS
        && waited > BEARABLE_WAIT.toNanos()
        && joinedSinceClear > SMALL_BURST
        && hasStoodTooLong(stood, oldest.ticket().statedTimeoutAt(oldest.since()));
  }

  void noteShed(long now) {
    shed.happened(now);
  }

  static boolean isLate(FairQueue.Job job, long now) {
    return now - job.since() > LONGEST_WAIT.toNanos();
  }

  /** A burst that trickles through a client's few connections must not pass for overload. */
  private boolean hasStoodTooLong(long stood, long timeout) {
    return stood > Math.clamp(timeout / 3 * 2, PATIENCE.toNanos(), MOST_PATIENCE.toNanos())
        || (growingFor >= TRENDS_OF_GROWTH
            && timeout <= USUAL_TIMEOUT_NANOS
            && hasNothingToSpare.getAsBoolean());
  }

  private void markClear(int length, long now) {
    if (now - stoodAt > OVER_AFTER_NANOS && !hasNothingToSpare.getAsBoolean()) {
      shed.forget();
    }
    clearAt = now;
    joinedSinceClear = length;
    growingFor = 0;
    beginTrend(length, now);
  }

  private void beginTrend(int length, long now) {
    trendBeganAt = now;
    lengthBefore = length;
    joinedInTrend = 0;
  }
}
