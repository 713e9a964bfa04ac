package dev.furrow.server.scheduling;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Jobs that wait for a thread, in a line for each team. The team that has had the least time goes
 * next, so one within its share never queues behind one that is over it.
 *
 * <p>Admitted work is never shed, and goes first unless its team has had far more than another. The
 * owner gives the time, and keeps other threads out.
 */
final class FairQueue {
  /** What an idle team saves up. */
  private static final long CREDIT_NANOS = Duration.ofMillis(2).toNanos();

  /** A flood can come faster than it is refused, and other jobs must still get turns. */
  private static final int MOST_SHED_IN_A_ROW = 12;

  private static final long HALF_LIFE_NANOS = Duration.ofMillis(500).toNanos();

  /** Which jobs may have a turn. */
  enum Turns {
    NONE,
    ADMITTED,
    ALL
  }

  enum Kind {
    NEW,

    /** A part or forward of a request that has passed a door, on this node or another. */
    PART,

    /** It has had a turn here already. */
    RESUMED
  }

  record Job(Ticket ticket, Runnable task, long since, Kind kind) {}

  private static final class Line {
    final Deque<Job> fresh = new ArrayDeque<>();
    final Deque<Job> admitted = new ArrayDeque<>();
    long spent;
    long spentLately;
    int underWay;

    boolean isEmpty() {
      return fresh.isEmpty() && admitted.isEmpty();
    }
  }

  private final int mostUnderWay;
  private final @Nullable Overload overload;
  private final Map<Account, Line> lines = new HashMap<>();
  private final List<Line> waiting = new ArrayList<>();
  private int fresh;
  private int arrivals;
  private int underWay;
  private int shedInARow;

  /** Whether a thread has found no job since the last one came. */
  private boolean isIdle;

  private long idleSince;

  /** What the busy teams have had. */
  private long level;

  private final Lately halved = new Lately(HALF_LIFE_NANOS);

  /**
   * @param mostUnderWay a team with this many jobs between {@link #begin} and {@link #end} waits
   * @param overload null if nothing is to be shed
   */
  FairQueue(int mostUnderWay, @Nullable Overload overload) {
    this.mostUnderWay = mostUnderWay;
    this.overload = overload;
  }

  void add(Ticket ticket, Runnable task, long now) {
    Line line = join(ticket, now);
    if (overload != null) {
      overload.noteArrival(fresh, now);
    }
    if (!halved.holdsAt(now)) {
      halved.happened(now);
      lines.values().forEach(each -> each.spentLately /= 2);
    }
    fresh++;
    arrivals++;
    line.fresh.addLast(new Job(ticket, task, now, Kind.NEW));
  }

  /** For a part of a request that another node has admitted. */
  void addAdmitted(Ticket ticket, Runnable task, long now) {
    join(ticket, now).admitted.addLast(new Job(ticket, task, now, Kind.PART));
  }

  /** For work that has had a turn here already. */
  void resume(Ticket ticket, Runnable task, long now) {
    join(ticket, now).admitted.addFirst(new Job(ticket, task, now, Kind.RESUMED));
  }

  /** The next job, if any may run. One that is shed runs too, as far as its ticket's check. */
  @Nullable Job poll(long now) {
    return poll(now, Turns.ALL, true);
  }

  /** The same, of only some jobs. New ones may be shed even while none gets a turn. */
  @Nullable Job poll(long now, Turns turns, boolean mayShed) {
    if (isEmpty() && !isIdle) {
      isIdle = true;
      idleSince = now;
    }
    Overload.State state =
        mayShed && overload != null && oldestNew() instanceof Job oldest
            ? overload.judge(fresh, oldest, now)
            : Overload.State.BEARABLE;
    boolean sheds = state == Overload.State.OVERLOADED;
    if (sheds && shedInARow < MOST_SHED_IN_A_ROW && shedOne(now) instanceof Job shed) {
      return shed;
    }
    shedInARow = 0;
    Job job = turns == Turns.NONE ? null : next(turns == Turns.ALL, state);
    return job == null && sheds ? shedOne(now) : job;
  }

  /** The next in the fair order, of the admitted jobs and perhaps of the new ones. */
  private @Nullable Job next(boolean admitsNew, Overload.State state) {
    Line next = null;
    long least = Long.MAX_VALUE;
    for (Line line : waiting) {
      if (line.underWay < mostUnderWay) {
        least = Math.min(least, line.spent);
        if ((admitsNew || !line.admitted.isEmpty()) && (next == null || line.spent < next.spent)) {
          next = line;
        }
      }
    }
    if (next == null) {
      return null;
    }
    level = Math.max(level, least);
    if (admittedBefore(next) instanceof Line first) {
      return taken(first, first.admitted.removeFirst());
    }
    return switch (state) {
      case BEARABLE -> taken(next, next.fresh.removeFirst());
      case OVERLOADED -> taken(next, next.fresh.removeLast());
      case GROWING -> {
        Line newest = newestBefore(next);
        yield taken(newest, newest.fresh.removeLast());
      }
    };
  }

  private Line newestBefore(Line next) {
    Line first = next;
    for (Line line : waiting) {
      if (line.fresh.peekLast() instanceof Job job
          && mayPass(line, next)
          && job.since() - first.fresh.getLast().since() > 0) {
        first = line;
      }
    }
    return first;
  }

  private boolean mayPass(Line line, Line next) {
    return line.underWay < mostUnderWay
        && line.spentLately <= 2 * Math.max(0, next.spentLately) + CREDIT_NANOS;
  }

  /** Admitted work goes oldest first. By turns, the unluckiest of 60 equal teams would starve. */
  private @Nullable Line admittedBefore(Line next) {
    Line first = null;
    for (Line line : waiting) {
      if (line.admitted.peek() instanceof Job job
          && mayPass(line, next)
          && (first == null || job.since() - first.admitted.getFirst().since() < 0)) {
        first = line;
      }
    }
    return first;
  }

  /** A late job of a team that has lately had half as much as the usual job's team. */
  private @Nullable Job shedOne(long now) {
    long usual = 0;
    for (Line line : waiting) {
      usual += line.spentLately * line.fresh.size() / fresh;
    }
    for (Line line : waiting) {
      if (line.fresh.peek() instanceof Job first
          && 2 * line.spentLately >= usual
          && Overload.isLate(first, now)
          && first.ticket().shed()) {
        Objects.requireNonNull(overload).noteShed();
        shedInARow++;
        return taken(line, line.fresh.removeFirst());
      }
    }
    return null;
  }

  @Nullable Job oldestNew() {
    Job oldest = null;
    for (Line line : waiting) {
      if (line.fresh.peek() instanceof Job first
          && (oldest == null || first.since() - oldest.since() < 0)) {
        oldest = first;
      }
    }
    return oldest;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  boolean sheds() {
    return overload != null;
  }

  void begin(Ticket ticket) {
    lineOf(ticket).underWay++;
    underWay++;
  }

  void end(Ticket ticket) {
    lineOf(ticket).underWay--;
    underWay--;
  }

  void charge(Ticket ticket, long nanos) {
    Line line = lineOf(ticket);
    line.spent += nanos;
    line.spentLately += nanos;
  }

  /** Of all teams. */
  int underWay() {
    return underWay;
  }

  /** How many new jobs have come since the last call. */
  int takeArrivals() {
    int taken = arrivals;
    arrivals = 0;
    return taken;
  }

  /** How many new jobs wait. */
  int length() {
    return fresh;
  }

  int lengthFor(Account team) {
    Line line = lines.get(team);
    return line == null ? 0 : line.fresh.size();
  }

  private Job taken(Line line, Job job) {
    fresh -= job.kind() == Kind.NEW ? 1 : 0;
    if (line.isEmpty()) {
      waiting.remove(line);
    }
    return job;
  }

  private Line join(Ticket ticket, long now) {
    if (isIdle && overload != null) {
      overload.noteIdle(Math.max(0, now - idleSince));
    }
    isIdle = false;
    Line line = lineOf(ticket);
    if (line.isEmpty()) {
      line.spent = Math.max(line.spent, level - CREDIT_NANOS);
      waiting.add(line);
    }
    return line;
  }

  private Line lineOf(Ticket ticket) {
    return lines.computeIfAbsent(ticket.team(), _ -> new Line());
  }
}
