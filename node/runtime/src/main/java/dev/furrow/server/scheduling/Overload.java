package dev.furrow.server.scheduling;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;

/**
 * Tells lasting overload from a burst or a pause, by all the new jobs of one {@link FairQueue}.
 *
 * <p>As in CoDel, only a queue that stands is cut short. One that shrinks is the rest of a burst,
 * and is given time. So is one that grows because its thread is slower than usual, which may end at
 * any moment. One that grows because more jobs come than the thread ever does is not.
 */
final class Overload {
  enum State {
    BEARABLE,

    /** Its late jobs will probably be shed, so the newest go first. */
    GROWING,

    OVERLOADED
  }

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

  /** An overload goes on for as long as jobs are shed no further apart than this. */
  private static final long GOES_ON_NANOS = Duration.ofMillis(75).toNanos();

  /** Shedding clears the queue, which must not earn the same overload all its patience again. */
  private static final long WARY_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * A thread with time to spare makes up for a stall as short as this, even just after refusing.
   */
  private static final long STALL_NANOS = Duration.ofMillis(20).toNanos();

  private static final long CLEAR_NANOS = Duration.ofMillis(2).toNanos();
  private static final long TREND_NANOS = Duration.ofMillis(75).toNanos();

  /** The first of these may be only a pause's arrivals. */
  private static final int TRENDS_OF_GROWTH = 2;

  /** The queue grows if one arrival in so many is left over. */
  private static final int LEFT_ONE_IN = 20;

  /** The clients' default. A caller that waits longer would rather be late than refused. */
  private static final long USUAL_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  /** A thread that is usually this busy takes many times a stall's length to make up for it. */
  private static final double SATURATED = 0.85;

  private static final double EASY = 0.6;
  private static final double USUAL_OVER_NANOS = Duration.ofMillis(600).toNanos();

  private final BooleanSupplier isShortOfCpu;
  private final BooleanSupplier isHeldBack;
  private final DoubleSupplier inflow;
  private final Lately goesOn = new Lately(GOES_ON_NANOS);
  private final Lately wary = new Lately(WARY_NANOS);
  private long clearAt;
  private long joinedAt;
  private long joinedSinceClear;
  private long joinedSinceEasy;
  private double usuallyBusy;
  private boolean wasEasy;

  private long trendBeganAt;
  private int lengthBefore;
  private int joinedInTrend;
  private int growingFor;

  /** When the queue was last clear, or lost a quarter of the longest that it had been since. */
  private long shrankAt;

  private int longest;

  /**
   * Unless one of the two holds, a queue may grow only until more threads are put to work.
   *
   * @param isHeldBack whether new jobs wait for a stream, or for admitted ones that queue somewhere
   * @param inflow see {@link Inflow#share}
   */
  Overload(BooleanSupplier isShortOfCpu, BooleanSupplier isHeldBack, DoubleSupplier inflow) {
    this.inflow = inflow;
    this.isShortOfCpu = isShortOfCpu;
    this.isHeldBack = isHeldBack;
  }

  /** For a pool, whose queue also grows while its threads wait for a disk. */
  static Overload onlyLasting() {
    return new Overload(() -> false, () -> false, () -> 0);
  }

  /** A new job joins so many others. */
  void noteArrival(int length, long now) {
    if (length == 0) {
      markClear(0, now);
    } else if (now - trendBeganAt >= TREND_NANOS) {
      // A queue keeps its length once its callers have no connection left, or wait for answers.
      int leftOver = joinedInTrend / LEFT_ONE_IN;
      boolean grew = length - lengthBefore > (wary.holdsAt(now) ? -leftOver : leftOver);
      growingFor = grew ? Math.min(growingFor + 1, TRENDS_OF_GROWTH) : Math.max(growingFor - 1, 0);
      beginTrend(length, now);
      if (length < longest / 4 * 3) {
        shrankAt = now;
        longest = length;
      }
      longest = Math.max(longest, length);
    }
    joinedAt = now;
    joinedSinceClear++;
    joinedSinceEasy++;
    joinedInTrend++;
  }

  /**
   * For a span of time, the queue's one thread has had a core or wanted one for that part of it.
   */
  void noteBusy(double part, long spanNanos) {
    usuallyBusy = part + (usuallyBusy - part) * Math.exp(-spanNanos / USUAL_OVER_NANOS);
    boolean isEasy = part < EASY;
    if (isEasy) {
      joinedSinceEasy = 0;
    }
    // Otherwise a node that stalls every second would go on refusing at any load.
    if (isEasy && wasEasy && !isHeldBack.getAsBoolean()) {
      wary.forget();
    }
    wasEasy = isEasy;
  }

  /** What a queue of so many, with that as its oldest, has come to. */
  State judge(int length, FairQueue.Job oldest, long now) {
    long waited = now - oldest.since();
    boolean isWary = wary.holdsAt(now);
    boolean cannotCatchUp = isWary && (usuallyBusy > SATURATED || isHeldBack.getAsBoolean());
    boolean isKnown = cannotCatchUp || goesOn.holdsAt(now);
    if (isKnown
        ? waited < CLEAR_NANOS
        : (length < FEW_JOBS / 2 && !isWary) || waited < BEARABLE_WAIT.toNanos() / 4) {
      markClear(length, now);
      return State.BEARABLE;
    }
    long stood = joinedAt - clearAt;
    if (isKnown) {
      boolean stands = cannotCatchUp ? isLate(oldest, now) : stood > STALL_NANOS;
      return length > JOBS_KEPT && stands ? State.OVERLOADED : State.BEARABLE;
    }
    if (waited <= BEARABLE_WAIT.toNanos() || length < (isWary ? JOBS_KEPT : FEW_JOBS)) {
      return State.BEARABLE;
    }
    long timeout = oldest.ticket().statedTimeoutAt(oldest.since());
    boolean grows =
        growingFor > 0
            && timeout <= USUAL_TIMEOUT_NANOS
            && (isShortOfCpu.getAsBoolean() || isHeldBack.getAsBoolean());
    boolean canWait = waited < (timeout > 0 ? timeout : PATIENCE.toNanos()) / 4 * 3;
    // A caller that has not said how long it waits may have a queue of its own, out of sight.
    boolean isHopeless = grows && (timeout == 0 || !canWait || inflow.getAsDouble() > 1);
    boolean hasLasted = (timeout > 0 ? joinedAt - shrankAt : stood) > patienceFor(timeout);
    // A burst that trickles through a client's few connections must not pass for overload.
    if ((isWary || joinedSinceClear > SMALL_BURST)
        && (hasLasted || (isHopeless && growingFor >= TRENDS_OF_GROWTH))) {
      return State.OVERLOADED;
    }
    if (isHopeless
        && usuallyBusy > SATURATED
        && joinedSinceEasy > SMALL_BURST
        && length >= 2 * FEW_JOBS) {
      return State.OVERLOADED;
    }
    return grows && canWait ? State.GROWING : State.BEARABLE;
  }

  void noteShed(long now) {
    goesOn.happened(now);
    wary.happened(now);
  }

  static boolean isLate(FairQueue.Job job, long now) {
    return now - job.since() > LONGEST_WAIT.toNanos();
  }

  private static long patienceFor(long timeout) {
    return Math.clamp(timeout / 3 * 2, PATIENCE.toNanos(), MOST_PATIENCE.toNanos());
  }

  private void markClear(int length, long now) {
    clearAt = shrankAt = now;
    longest = length;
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
