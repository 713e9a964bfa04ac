package dev.furrow.server.scheduling;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/**
 * Tells lasting overload from a burst, a pause or a slow spell, by all the jobs of one {@link
 * FairQueue}. Nothing is shed while it could still be answered in its time.
 *
 * <p>The waits alone would not show an overload, since callers that have run out of connections
 * keep a queue of their own, out of sight. So it counts for how long jobs have been late with no
 * time to spare, and spare time pays that off. See journal/idle-misses.md.
 */
final class Overload {
  enum State {
    BEARABLE,

    /** Its late jobs will probably be shed, so the newest go first. */
    GROWING,

    OVERLOADED
  }

  /** At twice the capacity, callers that wait a second begin to give up only after so long. */
  static final Duration PATIENCE = Duration.ofSeconds(2);

  /** The same, if the caller has said that it can wait much longer. */
  static final Duration MOST_PATIENCE = Duration.ofSeconds(3);

  /** A queue whose jobs wait less may stand for ever, as that of a few busy threads does. */
  static final Duration BEARABLE_WAIT = Duration.ofMillis(20);

  /** What a queue is cut to once it is overloaded. */
  static final Duration LONGEST_WAIT = Duration.ofMillis(6);

  /** A long wait in a shorter queue means a slow machine or slow jobs, not too many. */
  static final int FEW_JOBS = 32;

  /** No more than this since there was time to spare are a burst, however slowly they come. */
  static final int SMALL_BURST = 1_000;

  /** An overloaded queue keeps so many, or slow jobs would leave its thread idle. */
  private static final int JOBS_KEPT = 3;

  private static final long SPAN_NANOS = Duration.ofMillis(75).toNanos();

  /** More than a pause spoils, and few enough that a growing queue's oldest jobs have time left. */
  private static final int SPANS_OF_PROOF = 6;

  /** Even an overloaded thread is idle for up to this part of its time, while others stall. */
  private static final double NO_ROOM = 0.1;

  /** A caller that states none is taken to wait so long. One that states less expires alone. */
  private static final long LEAST_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  /** The clients' default. A caller that waits longer would rather be late than refused. */
  private static final long USUAL_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private final BooleanSupplier tooManyCome;
  private final BooleanSupplier isHeldBack;
  private final LongAdder arrivals;

  private boolean isOverloaded;
  private long strainNanos;
  private long arrivalsBeforeStrain;
  private int growingFor;
  private boolean shrinks;

  private long spanBeganAt;
  private int lengthBefore;
  private int joined;
  private int shed;
  private int late;
  private boolean oldestIsLate;
  private long idleNanos;

  /**
   * @param tooManyCome whether the queue would grow even if its threads had their usual pace
   * @param isHeldBack whether admitted jobs queue elsewhere, so that idle time shows no room
   * @param arrivals at this queue and any that share its work, since a flood is spread over all
   */
  Overload(BooleanSupplier tooManyCome, BooleanSupplier isHeldBack, LongAdder arrivals) {
    this.arrivals = arrivals;
    this.tooManyCome = tooManyCome;
    this.isHeldBack = isHeldBack;
  }

  /** For a pool, whose queue also grows while its threads wait for a disk. */
  static Overload onlyLasting() {
    return new Overload(() -> false, () -> false, new LongAdder());
  }

  /** A new job joins so many others. */
  void noteArrival(int length, long now) {
    if (now - spanBeganAt >= SPAN_NANOS) {
      review(length, now);
    }
    joined++;
    arrivals.increment();
    late += length > 0 && oldestIsLate ? 1 : 0;
  }

  /** A thread has had nothing to do for so long. */
  void noteIdle(long nanos) {
    idleNanos += nanos;
  }

  void noteShed() {
    shed++;
  }

  /** What a queue of so many, with that as its oldest, has come to. */
  State judge(int length, FairQueue.Job oldest, long now) {
    oldestIsLate = isLate(oldest, now);
    if (isOverloaded) {
      return length > JOBS_KEPT && oldestIsLate ? State.OVERLOADED : State.BEARABLE;
    }
    long waited = now - oldest.since();
    if (length < FEW_JOBS || waited <= BEARABLE_WAIT.toNanos()) {
      return State.BEARABLE;
    }
    long timeout = Math.max(oldest.ticket().statedTimeoutAt(oldest.since()), LEAST_TIMEOUT_NANOS);
    boolean canWait = waited < timeout / 4 * 3;
    boolean isFlooded =
        growingFor > 0 && timeout <= USUAL_TIMEOUT_NANOS && tooManyCome.getAsBoolean();
    long patience =
        canWait
            ? Math.clamp(timeout / 3 * 2, PATIENCE.toNanos(), MOST_PATIENCE.toNanos())
            : SPANS_OF_PROOF * SPAN_NANOS;
    boolean hasLasted =
        (strainNanos >= patience && !shrinks) || (isFlooded && growingFor >= SPANS_OF_PROOF);
    // A burst that trickles through a client's few connections must not pass for overload.
    if (hasLasted && arrivals.sum() - arrivalsBeforeStrain > SMALL_BURST) {
      isOverloaded = true;
      strainNanos = PATIENCE.toNanos();
      return State.OVERLOADED;
    }
    return isFlooded && canWait ? State.GROWING : State.BEARABLE;
  }

  static boolean isLate(FairQueue.Job job, long now) {
    return now - job.since() > LONGEST_WAIT.toNanos();
  }

  private void review(int length, long now) {
    long span = now - spanBeganAt;
    double room = (double) idleNanos / span - (double) shed / Math.max(1, joined);
    boolean isStrained =
        isOverloaded
            ? room < NO_ROOM || isHeldBack.getAsBoolean()
            : room < NO_ROOM && 2 * late > joined;
    // A span that a pause has drawn out counts like any other.
    long change = isStrained ? SPAN_NANOS : (long) (-span * Math.max(1, room / NO_ROOM - 1));
    Duration most = isOverloaded ? PATIENCE : MOST_PATIENCE;
    strainNanos = Math.clamp(strainNanos + change, 0, most.toNanos());
    isOverloaded &= strainNanos > PATIENCE.toNanos() / 4 * 3;
    growingFor = length > lengthBefore ? growingFor + 1 : 0;
    shrinks = length < lengthBefore;
    if (strainNanos == 0) {
      arrivalsBeforeStrain = arrivals.sum() - length;
    }
    spanBeganAt = now;
    lengthBefore = length;
    joined = 0;
    shed = 0;
    late = 0;
    idleNanos = 0;
  }
}
