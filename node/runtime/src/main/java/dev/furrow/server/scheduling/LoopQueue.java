package dev.furrow.server.scheduling;

import dev.furrow.net.Crew;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's requests. The loop reads all that its sockets have, and then works on them a
 * slice at a time, so that they wait here, in sight and in a fair order, and not in the sockets.
 */
public final class LoopQueue {
  private static final long SLICE_NANOS = Duration.ofMillis(1).toNanos();

  /** How soon a loop that rests, or whose window is full, looks at its queue again. */
  private static final long LOOK_AGAIN_NANOS = Duration.ofMillis(1).toNanos();

  /** What a wait for the disk counts for beside time on the loop. */
  private static final long DISK_WAIT_NANOS = Duration.ofNanos(50_000).toNanos();

  /** In 100 ms. They take about a twentieth of the loop's time. */
  private static final int MANY_REFUSALS = 150;

  /** A loop takes few sockets at a time, but one socket may bring many jobs. */
  static final int MOST_KEPT = 16;

  /** Only the newest requests can be taken away. A loop that has more is overloaded. */
  private static final int CLAIMS = 32;

  private static final int CROWD = 8 * Overload.FEW_JOBS;
  private static final long SHARED_FOR_NANOS = Duration.ofSeconds(1).toNanos();

  private static final ThreadLocal<LoopQueue> OF_THREAD =
      ThreadLocal.withInitial(() -> new LoopQueue(ThreadExecutorMap.currentExecutor()));

  private final EventExecutor loop;
  private final Door door = new Door(Governor.OF_PROCESS, System.nanoTime());
  private final FairQueue queue = door.queue;
  private final DiskWaits diskWaits = new DiskWaits(queue, System::nanoTime, this::after);
  private final Crew.@Nullable Member member = Crew.Member.ofThisThread();
  private final Map<Account, Integer> refusals = new HashMap<>();
  private final Lately counting = new Lately(Duration.ofMillis(100).toNanos());
  private final RefusalShare unavailable = new RefusalShare();
  private final AtomicReferenceArray<@Nullable Claim> claims = new AtomicReferenceArray<>(CLAIMS);
  private int newestClaim;
  private int waitingParts;
  private boolean working;
  private boolean looksAgain;
  private CoreTimes times = CoreTimes.ofThisThread();
  private long reportedAt = System.nanoTime();
  private Account lastTeam = Ticket.CLUSTER.team();
  private long sharedAt = System.nanoTime();

  private LoopQueue(EventExecutor loop) {
    this.loop = loop;
    if (member != null) {
      member.onStall(this::takeAwayWaiting);
    }
  }

  /** Only an event loop may ask, and only that loop may use the answer. */
  public static LoopQueue ofThisLoop() {
    return OF_THREAD.get();
  }

  /** For a client's request, which may be refused. The task must start by checking its ticket. */
  public void add(Ticket ticket, Runnable task) {
    long now = System.nanoTime();
    if (!ticket.team().equals(lastTeam)) {
      lastTeam = ticket.team();
      sharedAt = now;
    }
    queue.add(ticket, task, now);
    wake();
  }

  /**
   * The same, for one that another loop may take away if this one stalls.
   *
   * @param restart runs on that loop, and the ticket then ends. See {@link Ticket#finish}.
   */
  public void add(Ticket ticket, Runnable task, Runnable restart) {
    Claim claim = ticket.claimFor(restart);
    newestClaim = (newestClaim + 1) % CLAIMS;
    claims.setRelease(newestClaim, claim);
    if (member != null) {
      member.noteJobs(true);
    }
    add(
        ticket,
        () -> {
          if (claim.endWait()) {
            task.run();
          }
        });
  }

  /** It runs on another loop. */
  private void takeAwayWaiting() {
    int oldest = newestClaim + 1; // An old value only changes the order.
    for (int i = 0; i < CLAIMS; i++) {
      if (claims.getAcquire((oldest + i) % CLAIMS) instanceof Claim claim) {
        claim.takeAway();
      }
    }
  }

  /**
   * Counts a request that has its first turn as under way. Returns what to give to {@link #leave}.
   */
  public long enter() {
    return door.window.enter();
  }

  /** Any thread may call it. */
  public void leave(long place, Ticket ticket) {
    if (!loop.inEventLoop()) {
      loop.execute(() -> leave(place, ticket));
      return;
    }
    door.window.leave(place, ticket.longestQueueNanos());
    if (!queue.isEmpty()) {
      wake();
    }
  }

  /** Starts the work of a request that has its first turn: here, unless this loop has too many. */
  public <T> CompletableFuture<T> startAnywhere(
      Ticket ticket, Supplier<CompletableFuture<T>> work) {
    return spareIfCrowded() instanceof EventLoop spare
        ? CompletableFuture.completedFuture(work)
            .thenComposeAsync(Supplier::get, task -> passOn(spare, ticket, task))
        : work.get();
  }

  /**
   * For a part or forward of a request that was admitted, and so is never refused. It too may run
   * on a spare loop.
   */
  public void addAdmitted(Ticket ticket, Runnable task) {
    if (spareIfCrowded() instanceof EventLoop spare) {
      passOn(spare, ticket, task);
    } else {
      keepAdmitted(ticket, task);
    }
  }

  private @Nullable EventLoop spareIfCrowded() {
    return member != null && queue.length() + waitingParts >= MOST_KEPT ? member.spare() : null;
  }

  private static void passOn(EventLoop spare, Ticket ticket, Runnable task) {
    spare.execute(() -> ofThisLoop().keepAdmitted(ticket, task));
  }

  private void keepAdmitted(Ticket ticket, Runnable task) {
    waitingParts++;
    queue.addAdmitted(ticket, task, System.nanoTime());
    wake();
  }

  /** Goes on with work that has had its turn in the line. Shedding it now would waste that. */
  public void resume(Ticket ticket, Runnable task) {
    queue.resume(ticket, task, System.nanoTime());
    wake();
  }

  /**
   * Whether the team has so much waiting that no more of it should be read for now. That hides its
   * line in the sockets, where it can't be shed, so it is done only for other teams' sake.
   */
  public boolean isCrowdedBy(Account team) {
    return queue.lengthFor(team) > CROWD && isShared();
  }

  /**
   * Counts a refusal, and says whether the team has so many that they hinder other teams. Otherwise
   * it is best sent at once, which frees its connection for a request that may be answered.
   */
  public boolean isHinderedByRefusing(Account team) {
    long now = System.nanoTime();
    if (!counting.holdsAt(now)) {
      counting.happened(now);
      refusals.clear();
    }
    return refusals.merge(team, 1, Integer::sum) > MANY_REFUSALS && isShared();
  }

  /** Counts a read that was refused as unavailable, and says whether such ones hinder the node. */
  public boolean isHinderedByUnavailable() {
    unavailable.refused();
    return unavailable.isMost() && Governor.OF_PROCESS.isShortOfCpu();
  }

  public void countAnswered() {
    unavailable.answered();
  }

  /** Whether more than one team has used the loop lately. */
  private boolean isShared() {
    return System.nanoTime() - sharedAt < SHARED_FOR_NANOS;
  }

  /**
   * Counts a request as waiting for the disk. Returns what ends that, which must run on this loop,
   * and has the task run in the team's next turn.
   */
  public Runnable afterDisk(Ticket ticket, Runnable task) {
    DiskWaits.Wait wait = diskWaits.begin(ticket);
    queue.charge(ticket, DISK_WAIT_NANOS);
    long began = System.nanoTime();
    Runnable next = ticket.waitingFor(task);
    return () -> {
      long now = System.nanoTime();
      wait.end(now);
      door.forDisk.note(now - began);
      resume(ticket, next);
    };
  }

  private void after(long nanos, Runnable task) {
    Runnable thenWake =
        () -> {
          task.run();
          if (!queue.isEmpty()) {
            wake();
          }
        };
    var _ = loop.schedule(thenWake, nanos, TimeUnit.NANOSECONDS);
  }

  private void wake() {
    if (!working) {
      working = true;
      loop.execute(this::work);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void work() {
    try {
      working = workForASlice();
    } finally {
      reportLoad();
      if (working) {
        // Unlike a plain task, this one waits until the loop has looked at its sockets.
        loop.schedule(this::work, 0, TimeUnit.NANOSECONDS);
      } else if (!queue.isEmpty() && !looksAgain) {
        looksAgain = true;
        after(LOOK_AGAIN_NANOS, () -> looksAgain = false);
      }
    }
  }

  private void reportLoad() {
    if (member == null) {
      return;
    }
    long now = System.nanoTime();
    Crew.Load load = Crew.Load.FREE;
    if (!queue.isEmpty()) {
      load = working || door.rests(now) ? Crew.Load.BEHIND : Crew.Load.BLOCKED;
    }
    member.report(load, queue.length() + waitingParts, now);
    member.noteJobs(!queue.isEmpty() || queue.underWay() > 0);
  }

  /** Returns false if it ran out of jobs that may run. */
  private boolean workForASlice() {
    long began = System.nanoTime();
    if (began - reportedAt >= Governor.REVIEW_NANOS) {
      report(began);
    }
    for (long now = began; now - began < SLICE_NANOS; ) {
      FairQueue.Job job = door.poll(now);
      if (job == null) {
        return false;
      }
      waitingParts -= job.kind() == FairQueue.Kind.PART ? 1 : 0;
      job.ticket().run(job.task());
      long spent = System.nanoTime() - now;
      door.ran(job, now, now + spent);
      job.ticket().charge(spent);
      now += spent;
    }
    return true;
  }

  private void report(long now) {
    CoreTimes before = times;
    times = CoreTimes.ofThisThread();
    reportedAt = now;
    if (member != null) {
      // Otherwise further loops would make up for those that the governor has rest.
      member.allowShareOfLoops(Governor.OF_PROCESS.loopShare());
    }
    door.report(
        new CoreTimes(times.ran() - before.ran(), times.waited() - before.waited()),
        member != null && member.hasReserves(),
        now);
  }
}
