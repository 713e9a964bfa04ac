package dev.furrow.server.scheduling;

import dev.furrow.store.pacing.Allowance;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Nodes of one core in simulated time, with real governors and doors. A score has a turn at its
 * door, two parts on any nodes, and a last turn at its door. A node's loop and its topic's reader
 * share the core equally when both have work.
 */
final class SimulatedCluster {
  static final long MS = 1_000_000;
  static final int NODES = 4;

  /** Scores a second, with nothing else to do. */
  static final int CAPACITY = 10_000;

  private static final long STEP = 25_000;
  private static final long TURN = 100_000;
  private static final long REFUSAL = 25_000;
  private static final long RECORD = 1_000;

  /** What became of some teams' scores. */
  static final class Tally {
    final LongArrayList latencies = new LongArrayList();
    int refused;
    int unsent;

    /** By callers that wait a second. */
    long missed() {
      return refused + unsent + latencies.longStream().filter(nanos -> nanos > 1_000 * MS).count();
    }

    int answered() {
      return latencies.size();
    }

    /** The part of the answers that took over 25 ms. */
    double late() {
      return (double) latencies.longStream().filter(nanos -> nanos > 25 * MS).count() / answered();
    }

    long p99Millis() {
      return latencies.longStream().sorted().toArray()[latencies.size() * 99 / 100] / MS;
    }
  }

  /** Teams that together send so many scores a second, at random. */
  final class Callers {
    private final List<Account> teams = new ArrayList<>();
    private Tally tally = new Tally();
    private double owed;
    double rate;

    /** How long each score waits for something that costs no CPU, as a durable one does. */
    long idleNanos;

    /** How long they say that they wait. */
    Duration timeout = Ticket.FOREVER;

    /** How many more scores they can have under way. Others wait a second for a connection. */
    int connections = Integer.MAX_VALUE;

    private final Queue<Score> unsent = new ArrayDeque<>();

    private void sendWhatMay() {
      while (connections > 0 && unsent.poll() instanceof Score next) {
        if (now - next.sentAt > 1_000 * MS) {
          tally.unsent++;
        } else {
          connections--;
          next.arrive();
        }
      }
    }

    private void noteReply() {
      connections++;
      sendWhatMay();
    }

    /** Since the last call. */
    Tally takeTally() {
      Tally taken = tally;
      tally = new Tally();
      return taken;
    }

    void burst(int scores) {
      for (int i = 0; i < scores; i++) {
        send(this, teams.get(random.nextInt(teams.size())));
      }
    }
  }

  /** A background thread, which keeps the core for a whole slice once it has it. */
  final class Worker {
    private static final long SLICE = 500_000;

    private final Allowance allowance = new Allowance();
    private long left;
    private long waitsUntil;
    private long yieldsUntil;
    boolean hasWork;
    long ran;

    private boolean takesStep(boolean loopHasWork) {
      if (left == 0 && hasWork && now >= waitsUntil && (!loopHasWork || now >= yieldsUntil)) {
        left = SLICE;
      }
      if (left == 0) {
        return false;
      }
      ran += STEP;
      left -= STEP;
      if (left == 0) {
        waitsUntil = allowance.charge(SLICE, now - SLICE, now);
        yieldsUntil = now + SLICE;
      }
      return true;
    }
  }

  final class Node {
    final Worker upkeep = new Worker();
    final Worker bulk = new Worker();
    final Governor governor =
        new Governor(
            1,
            Leftovers.ofCores(1, upkeep.allowance, bulk.allowance),
            Leftovers.ofDisk(1, new Allowance(), new Allowance()));
    private final Door door = new Door(governor, now);
    private final Backlog backlog = new Backlog(governor, () -> this.readerWaited, now);
    private final List<Runnable> sockets = new ArrayList<>();

    /** The part of the core that its reader needs. */
    double streamNeeds;

    /** The most work that one fetch brings. The reader hears of its backlog only then. */
    long fetchNanos = STEP;

    long pausedUntil;

    /** Until then other threads have the core. */
    long crowdedUntil;

    private long readerWaited;
    private long unread;
    private long unreadAsHeard;
    private long fetched;
    private FairQueue.Job job;
    private long jobBeganAt;
    private long jobLeft;
    private long ran;
    private long waited;

    long streamLagMillis() {
      return (long) (unread / streamNeeds / MS);
    }

    private void step() {
      unread += (long) (streamNeeds * STEP);
      if (now < pausedUntil) {
        return;
      }
      if (now % Governor.REVIEW_NANOS == 0) {
        // A real node's other threads and the kernel take some of the core too.
        long taken = ran + waited > 80 * MS ? ran / 3 : 0;
        door.report(new CoreTimes(ran - taken, waited + taken), false, now);
        ran = waited = 0;
      }
      boolean loopHasWork = job != null || !sockets.isEmpty() || !door.queue.isEmpty();
      if (now < crowdedUntil || upkeep.takesStep(loopHasWork) || bulk.takesStep(loopHasWork)) {
        waited += loopHasWork ? STEP : 0;
        return;
      }
      if (job == null) {
        sockets.forEach(Runnable::run);
        sockets.clear();
        job = door.poll(now);
        jobBeganAt = now;
        jobLeft = job != null && job.ticket().wasShed() ? REFUSAL : TURN;
      }
      long read = Math.min(unread, job == null ? STEP : STEP / 2) / RECORD;
      unread -= read * RECORD;
      readerWaited += unread >= RECORD ? STEP - read * RECORD : 0;
      unreadAsHeard -= read * RECORD;
      fetched -= read * RECORD;
      if (fetched < STEP) {
        fetched = Math.min(unread, fetchNanos);
        unreadAsHeard = unread;
      }
      backlog.note(read, unreadAsHeard / RECORD, now);
      if (job != null) {
        work(STEP - read * RECORD);
      }
    }

    private void work(long nanos) {
      ran += nanos;
      waited += STEP - nanos;
      jobLeft -= nanos;
      if (jobLeft <= 0) {
        job.task().run();
        door.ran(job, jobBeganAt, now + STEP);
        job = null;
      }
    }
  }

  private record Timer(long at, Runnable task) {}

  private final Accounts accounts = new Accounts(new SimpleMeterRegistry());
  private final Random random;
  private final Map<String, Callers> callers = new HashMap<>();
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>((a, b) -> Long.compare(a.at(), b.at()));
  long now;
  final List<Node> nodes = Stream.generate(Node::new).limit(NODES).toList();

  SimulatedCluster(long seed) {
    random = new Random(seed);
  }

  Callers add(String name, int teams, double rate) {
    Callers added = new Callers();
    for (int team = 0; team < teams; team++) {
      added.teams.add(accounts.ofTeam(name + team));
    }
    added.rate = rate;
    callers.put(name, added);
    return added;
  }

  void run(Duration duration) {
    for (long end = now + duration.toNanos(); now < end; now += STEP) {
      for (Callers some : callers.values()) {
        for (some.owed += some.rate * STEP / 1e9; some.owed > 0; ) {
          some.owed -= random.nextExponential();
          some.burst(1);
        }
      }
      while (timers.peek() instanceof Timer timer && timer.at() <= now) {
        timers.remove().task().run();
      }
      nodes.forEach(Node::step);
    }
  }

  /** Each node loses its core about once a second, for 5 to 50 ms. */
  void runWithStalls(Duration duration) {
    for (long end = now + duration.toNanos(); now < end; run(Duration.ofMillis(10))) {
      for (Node node : nodes) {
        if (random.nextInt(100) == 0) {
          node.crowdedUntil = now + random.nextInt(5, 50) * MS;
        }
      }
    }
  }

  private void send(Callers from, Account team) {
    // A door compares this with the simulated time. No score checks it against the real one.
    long deadline = now + from.timeout.toNanos();
    from.unsent.add(new Score(from, Ticket.forRead(team, deadline)));
    from.sendWhatMay();
  }

  private Node anyNode() {
    return nodes.get(random.nextInt(NODES));
  }

  private final class Score {
    private final Node home = anyNode();
    private final long sentAt = now;
    private final Callers from;
    private final Ticket ticket;
    private long place;
    private int partsLeft = 2;

    Score(Callers from, Ticket ticket) {
      this.from = from;
      this.ticket = ticket;
    }

    void arrive() {
      home.sockets.add(() -> home.door.queue.add(ticket, this::begin, now));
    }

    private void begin() {
      if (ticket.wasShed()) {
        from.tally.refused++;
        from.noteReply();
        return;
      }
      place = home.door.window.enter();
      for (Node node : List.of(anyNode(), anyNode())) {
        timers.add(
            new Timer(
                now,
                () ->
                    node.sockets.add(() -> node.door.queue.addAdmitted(ticket, this::part, now))));
      }
    }

    private void part() {
      if (--partsLeft == 0) {
        Runnable resume = () -> home.door.queue.resume(ticket, this::end, now);
        timers.add(new Timer(now + from.idleNanos, () -> home.sockets.add(resume)));
      }
    }

    private void end() {
      if (ticket.wasShed()) {
        throw new AssertionError("a score was shed after its parts were computed");
      }
      home.door.window.leave(place, ticket.longestQueueNanos());
      from.tally.latencies.add(now - sentAt);
      from.noteReply();
    }
  }
}
