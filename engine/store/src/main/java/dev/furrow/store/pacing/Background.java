package dev.furrow.store.pacing;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The two ranks of work that come after the streams and scores. Such work calls {@link #pace}
 * often, and waits there for as long as the node's governor says. On a node without requests it
 * never does.
 */
public enum Background {
  /** Work that must end, such as flushes, merges and copies of shards. It always keeps a share. */
  UPKEEP,

  /** Work that gets what is left, such as training, loads and requests that take long. */
  BULK;

  /** The longest that a loop should wait for a core that background work has. */
  private static final long SLICE_NANOS = Duration.ofNanos(500_000).toNanos();

  /** Waking costs a tenth of a slice, and the caches, so a thread sleeps only once it owes this. */
  private static final long LEAST_WAIT_NANOS = Duration.ofMillis(8).toNanos();

  /** A waiting thread looks this often whether it has become due, or the limit has ended. */
  private static final long LOOK_NANOS = Duration.ofMillis(20).toNanos();

  /** The most time that a thread gives away by yielding, for each unit that it runs. */
  private static final int YIELDED_FOR_EACH_RUN = 4;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final ThreadLocal<@Nullable Slice> OF_THREAD = new ThreadLocal<>();

  @SuppressWarnings("ImmutableEnumChecker") // A process has one node, and so one of each.
  private final Allowance cpu = new Allowance();

  @SuppressWarnings("ImmutableEnumChecker")
  private final Allowance disk = new Allowance();

  /** In nanoseconds of a core. */
  public Allowance cpu() {
    return cpu;
  }

  /** In bytes. */
  public Allowance disk() {
    return disk;
  }

  /** The governor limits upkeep for just as long as the node has requests. */
  static boolean isBesideRequests(long now) {
    return UPKEEP.cpu.isLimited(now);
  }

  /**
   * Lets scoring go first if this thread does background work, and otherwise does nothing. Call it
   * at least once a millisecond, and never with a lock that requests or streams need.
   */
  public static void pace() {
    if (OF_THREAD.get() instanceof Slice slice) {
      slice.endIfOver();
    }
  }

  /** The same, after reading or writing so many bytes. */
  public static void paceDisk(long bytes) {
    if (OF_THREAD.get() instanceof Slice slice) {
      slice.payForDisk(bytes);
      slice.endIfOver();
    }
  }

  /** Has this thread pay for so much of a core, which another process has used on its behalf. */
  public static void payFor(long nanos) {
    if (OF_THREAD.get() instanceof Slice slice) {
      slice.payFor(nanos);
    }
  }

  /** Lets this thread off what it has used since it last paid, which was no background work. */
  public static void forgive() {
    if (OF_THREAD.get() instanceof Slice slice) {
      slice.begin();
    }
  }

  /**
   * Runs work at this rank, on this thread.
   *
   * @param isDue whether its deadline is near, as when memory runs out; it is not held back then
   */
  public <T extends @Nullable Object> T call(BooleanSupplier isDue, Supplier<T> work) {
    Slice outer = OF_THREAD.get();
    OF_THREAD.set(new Slice(this, isDue));
    try {
      return work.get();
    } finally {
      OF_THREAD.set(outer);
      if (outer != null) {
        outer.begin();
      }
    }
  }

  /** As {@link #call}, for work without a result. */
  public void run(BooleanSupplier isDue, Runnable work) {
    var _ =
        call(
            isDue,
            () -> {
              work.run();
              return true;
            });
  }

  /** Work on files. */
  public interface Io {
    void run() throws IOException;
  }

  /** As {@link #run}, for work on files that has no deadline. */
  public void runIo(Io work) throws IOException {
    runIo(() -> false, work);
  }

  /** As {@link #run}, for work on files. */
  public void runIo(BooleanSupplier isDue, Io work) throws IOException {
    IOException failure =
        call(
            isDue,
            () -> {
              try {
                work.run();
                return null;
              } catch (IOException e) {
                return e;
              }
            });
    if (failure != null) {
      throw failure;
    }
  }

  /** Daemon threads that do all their work at this rank. Those for bulk work are also nice. */
  public ThreadFactory threads(String name) {
    ThreadFactory threads = Thread.ofPlatform().name(name + "-", 1).daemon().factory();
    return task ->
        threads.newThread(
            () -> {
              if (this == BULK) {
                Niceness.lowerThisThread();
              }
              run(() -> false, task);
            });
  }

  /** A pool of {@link #threads}. One for upkeep must be made on a thread that is not nice. */
  public ExecutorService pool(String name, int size) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            size, size, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), threads(name));
    if (this == BULK) {
      pool.allowCoreThreadTimeOut(true);
    } else {
      pool.prestartAllCoreThreads(); // One that a nice thread started would be nice for good.
    }
    return pool;
  }

  /** One thread's present stretch of work. */
  private static final class Slice {
    private final Background rank;
    private final BooleanSupplier isDue;
    private long beganAt;
    private long cpuAtBegin;

    /** How long it may run before it yields again. */
    private long owedNanos;

    Slice(Background rank, BooleanSupplier isDue) {
      this.rank = rank;
      this.isDue = isDue;
      begin();
    }

    void begin() {
      beganAt = System.nanoTime();
      cpuAtBegin = cpuNanos();
    }

    void endIfOver() {
      long now = System.nanoTime();
      if (now - beganAt >= SLICE_NANOS) {
        long spent = cpuNanos() - cpuAtBegin;
        // A thread that was idle has saved nothing up.
        long until = rank.cpu.charge(spent, now - Math.min(spent, now - beganAt), now);
        if (until - now >= LEAST_WAIT_NANOS) {
          await(rank.cpu, until);
        } else if (isBesideRequests(now)) {
          giveWay(spent, now);
        }
        begin();
      }
    }

    /**
     * Linux charges a whole turn for each yield, which on crowded cores would starve the thread.
     */
    @SuppressWarnings("ThreadPriorityCheck") // Only the time of requests depends on the yield.
    private void giveWay(long spent, long now) {
      owedNanos = Math.max(0, owedNanos - spent);
      if (owedNanos == 0 && !isDue.getAsBoolean()) {
        Thread.yield();
        owedNanos = (System.nanoTime() - now) / YIELDED_FOR_EACH_RUN;
      }
    }

    void payFor(long nanos) {
      long now = System.nanoTime();
      await(rank.cpu, rank.cpu.charge(nanos, now - nanos, now));
    }

    void payForDisk(long bytes) {
      long now = System.nanoTime();
      long until = rank.disk.charge(bytes, now - Math.min(now - beganAt, LOOK_NANOS), now);
      if (until - now >= LEAST_WAIT_NANOS) {
        await(rank.disk, until);
      }
    }

    private void await(Allowance allowance, long until) {
      for (long now = System.nanoTime();
          until - now > 0
              && allowance.isLimited(now)
              && !Thread.currentThread().isInterrupted()
              && !isDue.getAsBoolean();
          now = System.nanoTime()) {
        LockSupport.parkNanos(Math.min(until - now, LOOK_NANOS));
      }
    }

    /** A virtual thread has no account of its own, and so pays only for the disk. */
    private static long cpuNanos() {
      return Math.max(0, THREADS.getCurrentThreadCpuTime());
    }
  }
}
