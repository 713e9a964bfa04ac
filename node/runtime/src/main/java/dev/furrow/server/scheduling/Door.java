package dev.furrow.server.scheduling;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Keeps one team's line on one loop short under overload, by refusing jobs as they arrive.
 *
 * <ul>
 *   <li>OPEN: every job joins. The door shuts when the line keeps growing although the node answers
 *       as fast as before, which no stall looks like. Callers with few connections keep their queue
 *       to themselves, so it also shuts when every job of a whole second has waited long.
 *   <li>REFUSING: a job joins only if it is predicted to wait briefly.
 *   <li>HOLDING: refusals took most of the time, as when each brings the next request at once. So
 *       every job joins, and {@link FairQueue} sheds those that wait too long.
 * </ul>
 *
 * It opens again once the line stays short by itself. See journal/slowest-requests.md.
 */
final class Door {
  static final Duration PREDICTED_WAIT = Duration.ofMillis(5);

  private static final long LONG_WAIT_NANOS = Duration.ofMillis(10).toNanos();
  private static final long PATIENCE_NANOS = FairQueue.PATIENCE.toNanos();
  private static final int LEAST_ROOM = FairQueue.FEW_JOBS / 2;

  /** Counted in jobs that were taken, so that a pause of any length falls within one step. */
  private static final int STEP = 128;

  private static final int GROWTH_IN_A_STEP = STEP / 5;
  private static final int GROWING_STEPS = 3;
  private static final int CALM_ARRIVALS = 2 * STEP;
  private static final int REFUSALS_PER_ANSWER = 2;

  /** Enough to clear what has queued up at the callers. */
  private static final int SPARE_REFUSALS = 10_000;

  private enum State {
    OPEN,
    REFUSING,
    HOLDING
  }

  private final Throughput throughput;
  private final BooleanSupplier everyLoopWorks;
  private State state = State.OPEN;
  private int room = LEAST_ROOM;
  private int taken;
  private long stepBeganAt;
  private int lengthAtStep;
  private int growingSteps;
  private long quickAt;
  private long fullAt;
  private int arrivalsSinceFull;
  private int refusalsLeft;

  Door(Throughput throughput, BooleanSupplier everyLoopWorks) {
    this.throughput = throughput;
    this.everyLoopWorks = everyLoopWorks;
  }

  boolean isShut() {
    return state != State.OPEN;
  }

  /** Whether a job may join a line of that length. */
  boolean admits(int length, long now) {
    if (state == State.OPEN) {
      return true;
    }
    if (length < room) {
      if (++arrivalsSinceFull >= CALM_ARRIVALS || now - fullAt > PATIENCE_NANOS) {
        state = State.OPEN;
      }
      return true;
    }
    noteFull(now);
    if (state == State.REFUSING && refusalsLeft-- == 0) {
      state = State.HOLDING;
    }
    return state == State.HOLDING;
  }

  /**
   * Notes that a job has left the line to be answered.
   *
   * @param mayShut false while the line could still be one small burst
   */
  void took(long waited, int length, boolean mayShut, long now) {
    refusalsLeft = Math.min(SPARE_REFUSALS, refusalsLeft + REFUSALS_PER_ANSWER);
    if (waited < LONG_WAIT_NANOS || length < FairQueue.FEW_JOBS) {
      quickAt = now;
    }
    if (++taken % Throughput.LOT == 0) {
      throughput.addLot(now);
    }
    if (taken < STEP) {
      return;
    }
    endStep(length, now);
    boolean stands = now - waited - quickAt > PATIENCE_NANOS;
    boolean outgrows = growingSteps >= GROWING_STEPS && throughput.holdsUp();
    if (state == State.OPEN && mayShut && (stands || outgrows)) {
      state = State.REFUSING;
      refusalsLeft = SPARE_REFUSALS;
      noteFull(now);
    }
  }

  /** Notes that a job is joining an empty line. */
  void noteEmpty(long now) {
    quickAt = now;
  }

  private void endStep(int length, long now) {
    boolean grew = length - lengthAtStep >= GROWTH_IN_A_STEP && everyLoopWorks.getAsBoolean();
    growingSteps = grew ? growingSteps + 1 : 0;
    long nanosPerJob = Math.max(1, (now - stepBeganAt) / STEP);
    room = (int) Math.max(LEAST_ROOM, PREDICTED_WAIT.toNanos() / nanosPerJob);
    lengthAtStep = length;
    stepBeganAt = now;
    taken = 0;
  }

  private void noteFull(long now) {
    fullAt = now;
    arrivalsSinceFull = 0;
  }
}
