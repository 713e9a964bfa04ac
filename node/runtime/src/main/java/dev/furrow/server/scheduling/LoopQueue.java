package dev.furrow.server.scheduling;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * One event loop's requests. The loop reads all that its sockets have, and then works on them a
 * slice at a time, so that they wait here, in sight and in a fair order, and not in the sockets.
 */
public final class LoopQueue {
  private static final long SLICE_NANOS = Duration.ofMillis(1).toNanos();

  /** Enough to keep a disk busy. More would only queue there, where nothing can be shed. */
  private static final int MOST_ON_DISK = 24;

  /** What a wait for the disk counts for beside time on the loop. */
  private static final long DISK_WAIT_NANOS = Duration.ofNanos(50_000).toNanos();

  /** What reading a request and sending its answer take, outside any turn. */
  private static final long SOCKET_NANOS = Duration.ofNanos(25_000).toNanos();

  private static final int CROWD = 8 * FairQueue.FEW_JOBS;
  private static final long SHARED_FOR_NANOS = Duration.ofSeconds(1).toNanos();

  private static final ThreadLocal<LoopQueue> OF_THREAD =
      ThreadLocal.withInitial(() -> new LoopQueue(ThreadExecutorMap.currentExecutor()));

  private final EventExecutor loop;
  private final FairQueue queue = new FairQueue(MOST_ON_DISK, true);
  private final DiskWaits diskWaits = new DiskWaits(queue, System::nanoTime, this::after);
  private boolean working;
  private Account lastTeam = Ticket.CLUSTER.team();
  private long sharedAt = System.nanoTime();

  private LoopQueue(EventExecutor loop) {
    this.loop = loop;
  }

  /** Only an event loop may ask, and only that loop may use the answer. */
  public static LoopQueue ofThisLoop() {
    return OF_THREAD.get();
  }

  /** The task must start by checking its ticket. */
  public void add(Ticket ticket, Runnable task) {
    long now = System.nanoTime();
    if (!ticket.team().equals(lastTeam)) {
      lastTeam = ticket.team();
      sharedAt = now;
    }
    queue.add(ticket, task, now);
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

  /** Whether more than one team has used the loop lately. */
  public boolean isShared() {
    return System.nanoTime() - sharedAt < SHARED_FOR_NANOS;
  }

  /**
   * Counts a request as waiting for the disk. Returns what ends that, which must run on this loop,
   * and has the task run in the team's next turn.
   */
  public Runnable afterDisk(Ticket ticket, Runnable task) {
    DiskWaits.Wait wait = diskWaits.begin(ticket);
    queue.charge(ticket, DISK_WAIT_NANOS);
    return () -> {
      wait.end(System.nanoTime());
      resume(ticket, task);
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
      if (working) {
        // Unlike a plain task, this one waits until the loop has looked at its sockets.
        loop.schedule(this::work, 0, TimeUnit.NANOSECONDS);
      }
    }
  }

  /** Returns false if it ran out of jobs. */
  private boolean workForASlice() {
    long began = System.nanoTime();
    for (long now = began; now - began < SLICE_NANOS; ) {
      FairQueue.Job job = queue.poll(now);
      if (job == null) {
        return false;
      }
      job.ticket().run(job.task());
      long spent = System.nanoTime() - now;
      queue.charge(job.ticket(), spent + SOCKET_NANOS);
      job.ticket().charge(spent);
      now += spent;
    }
    return true;
  }
}
