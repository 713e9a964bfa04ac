package dev.furrow.server.scheduling;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What one event loop does next, by the {@link Governor}'s ranks. It reads no clock.
 *
 * <p>Invariant: a request is refused only before its first turn. Its forwards and parts wait their
 * turn on any node, and end only with its ticket.
 */
final class Door {
  /** Enough to keep a disk busy. More would only queue there, where nothing can be shed. */
  private static final int MOST_ON_DISK = 96;

  private static final int MOST_ON_DISK_OF_A_TEAM = 24;

  /** A job that takes longer has met a pause, which its team must not pay for. */
  private static final long LONGEST_JOB_NANOS = Duration.ofMillis(5).toNanos();

  /** What reading a request and sending its answer take, outside any turn. */
  private static final long SOCKET_NANOS = Duration.ofNanos(25_000).toNanos();

  /** A rest is no shorter than the loop's timer can keep. */
  private static final long SHORTEST_REST_NANOS = Duration.ofMillis(1).toNanos();

  /** One cold or paused job must not be paid for many times over. */
  private static final long LONGEST_REST_NANOS = Duration.ofMillis(50).toNanos();

  /** A caller that waits for its answers is slowed enough by this, and must not time out. */
  private static final long LONGEST_HOLD_NANOS = Duration.ofMillis(250).toNanos();

  /** While writes go first, so many may be callers that wait for answers, and none is refused. */
  private static final int MOST_HELD = 256;

  final FairQueue queue;
  final DoorWindow window;
  final Waits forDisk = new Waits();
  private final Waits forLoop = new Waits();
  private final Inflow inflow = new Inflow();
  private final Governor governor;

  /** When the loop will have rested enough for the work that it has done. */
  private long restedAt;

  private long reportedAt;
  private int served;
  private boolean hasReserves;

  Door(Governor governor, long now) {
    this.governor = governor;
    window = new DoorWindow(now);
    queue =
        new FairQueue(
            MOST_ON_DISK_OF_A_TEAM,
            new Overload(this::tooManyCome, window::isNarrowed, governor.arrivals));
    restedAt = now;
    reportedAt = now;
  }

  /** The next job, or null if none may run now. One that is shed runs as far as its check. */
  FairQueue.@Nullable Job poll(long now) {
    boolean mayRefuse = !governor.putsWritesFirst() || queue.length() > MOST_HELD;
    FairQueue.Job job = queue.poll(now, turnsAt(now), mayRefuse);
    if (job != null && !job.ticket().wasShed()) {
      forLoop.note(now - job.since());
      job.ticket().noteTurnOnALoop();
      served += job.kind() == FairQueue.Kind.NEW ? 1 : 0;
      // Resumed work goes first, so it waits only for stalls, which no window could cure.
      if (job.kind() == FairQueue.Kind.PART) {
        job.ticket().noteQueued(now - job.since());
      }
    }
    return job;
  }

  /**
   * Tells the governor of the time since the last report, given the loop's part of it.
   *
   * @param hasReserves whether further loops could be put to work, so that this one may well be
   *     full
   */
  void report(CoreTimes ofLoop, boolean hasReserves, long now) {
    this.hasReserves = hasReserves;
    double busy =
        hasReserves ? 0 : (double) (ofLoop.ran() + ofLoop.waited()) / Math.max(1, now - reportedAt);
    inflow.note(queue.takeArrivals(), served, ofLoop, now - reportedAt);
    served = 0;
    governor.noteWaits(forLoop, forDisk, busy);
    reportedAt = now;
    governor.noteLoop(ofLoop.ran(), ofLoop.waited(), now);
  }

  /** A job has run from {@code began} until now. */
  void ran(FairQueue.Job job, long began, long now) {
    long spent = now - began + SOCKET_NANOS;
    queue.charge(job.ticket(), Math.min(spent, LONGEST_JOB_NANOS));
    double share = governor.loopShare();
    if (share == 1) {
      restedAt = now;
    } else if (!job.ticket().wasShed()) {
      long from = began - restedAt > 0 ? began : restedAt;
      restedAt = now + Math.min(from - now + (long) (spent / share), LONGEST_REST_NANOS);
    }
  }

  private boolean tooManyCome() {
    return !hasReserves && inflow.share() > governor.loopShare();
  }

  private FairQueue.Turns turnsAt(long now) {
    if (rests(now)) {
      return FairQueue.Turns.NONE;
    }
    return window.hasRoom(now) && queue.underWay() < MOST_ON_DISK
        ? FairQueue.Turns.ALL
        : FairQueue.Turns.ADMITTED;
  }

  boolean rests(long now) {
    return restedAt - now > SHORTEST_REST_NANOS
        && !(queue.oldestNew() instanceof FairQueue.Job oldest
            && now - oldest.since() > LONGEST_HOLD_NANOS);
  }
}
