package dev.furrow.server.scheduling;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Jobs that wait for a thread, in a line for each team. The team that has had the least time goes
 * next, so one within its share never queues behind one that is over it.
 *
 * <p>As in CoDel, a burst or a pause is waited out, and only a line that stands is cut short. That
 * takes no figure for the node's capacity. The owner gives the time, and keeps other threads out.
 */
final class FairQueue {
  /** How long jobs must keep coming to a line that never clears before any is shed. */
  static final Duration PATIENCE = Duration.ofSeconds(1);

  /** The same, if the caller has said that it can wait much longer. */
  static final Duration MOST_PATIENCE = Duration.ofSeconds(3);

  static final Duration LONGEST_WAIT = Duration.ofMillis(20);

  /** A long wait in a shorter line means a slow machine or slow jobs, not too many. */
  static final int FEW_JOBS = 32;

  /** No more than this since the line was clear are a burst, however slowly they come. */
  static final int SMALL_BURST = 1_000;

  private static final long LONGEST_WAIT_NANOS = LONGEST_WAIT.toNanos();

  /**
   * @param resumed whether it goes on with work that has had a turn already
   */
  record Job(Ticket ticket, Runnable task, long since, boolean resumed) {}

  private static final class Line {
    final Deque<Job> jobs = new ArrayDeque<>();
    long spent;
    int underWay;
    long clearAt;
    long joinedAt;
    long joinedSinceClear;

    void markClear(long now) {
      clearAt = now;
      joinedSinceClear = jobs.size();
    }
  }

  private final int mostUnderWay;
  private final boolean sheds;
  private final Map<Account, Line> lines = new HashMap<>();
  private final List<Line> waiting = new ArrayList<>();

  /** What the busy teams have had. One that was idle starts from here, with nothing saved up. */
  private long level;

  /**
   * @param mostUnderWay a team with this many jobs between {@link #begin} and {@link #end} waits
   */
  FairQueue(int mostUnderWay, boolean sheds) {
    this.mostUnderWay = mostUnderWay;
    this.sheds = sheds;
  }

  void add(Ticket ticket, Runnable task, long now) {
    Line line = join(ticket, now);
    line.joinedAt = now;
    line.joinedSinceClear++;
    line.jobs.addLast(new Job(ticket, task, now, false));
  }

  void resume(Ticket ticket, Runnable task, long now) {
    join(ticket, now).jobs.addFirst(new Job(ticket, task, now, true));
  }

  /** The next job, if any may run. One that is shed runs too, as far as its ticket's check. */
  @Nullable Job poll(long now) {
    Line next = null;
    for (Line line : waiting) {
      if (line.underWay < mostUnderWay && (next == null || line.spent < next.spent)) {
        next = line;
      }
    }
    if (next == null) {
      return null;
    }
    level = Math.max(level, next.spent);
    Job job = next.jobs.removeFirst();
    if (sheds && !job.resumed()) {
      shedIfStanding(next, job, now);
    }
    if (next.jobs.isEmpty()) {
      waiting.remove(next);
    }
    return job;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  boolean sheds() {
    return sheds;
  }

  void begin(Ticket ticket) {
    lineOf(ticket).underWay++;
  }

  void end(Ticket ticket) {
    lineOf(ticket).underWay--;
  }

  void charge(Ticket ticket, long nanos) {
    lineOf(ticket).spent += nanos;
  }

  int lengthFor(Account team) {
    Line line = lines.get(team);
    return line == null ? 0 : line.jobs.size();
  }

  private static void shedIfStanding(Line line, Job job, long now) {
    long waited = now - job.since();
    if (line.jobs.size() < FEW_JOBS / 2 || waited < LONGEST_WAIT_NANOS / 4) {
      line.markClear(now);
    } else if (line.jobs.size() >= FEW_JOBS
        && waited > LONGEST_WAIT_NANOS
        && line.joinedSinceClear > SMALL_BURST
        && line.joinedAt - line.clearAt > patienceFor(job)) {
      job.ticket().shed();
    }
  }

  /** A burst that trickles through a client's few connections must not pass for overload. */
  private static long patienceFor(Job job) {
    long timeout = job.ticket().statedTimeoutAt(job.since());
    return Math.clamp(timeout / 3 * 2, PATIENCE.toNanos(), MOST_PATIENCE.toNanos());
  }

  private Line join(Ticket ticket, long now) {
    Line line = lineOf(ticket);
    if (line.jobs.isEmpty()) {
      line.spent = Math.max(line.spent, level);
      line.markClear(now);
      waiting.add(line);
    }
    return line;
  }

  private Line lineOf(Ticket ticket) {
    return lines.computeIfAbsent(ticket.team(), _ -> new Line());
  }
}
