package dev.furrow.server.scheduling;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Threads that teams take turns at. A task counts for the ticket of whoever hands it in. */
public final class FairPool implements Executor, AutoCloseable {
  /** What a task counts for until it ends, so that free threads don't all go to one team. */
  private static final long ADVANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final FairQueue queue;
  private final int longestLine;
  private final ThreadPoolExecutor threads;
  private final @Nullable Overflow overflow;

  /** Takes a team's tasks while it has {@code share} in the first pool. */
  private record Overflow(int share, FairPool pool) {}

  private FairPool(
      int size,
      FairQueue queue,
      int longestLine,
      ThreadFactory factory,
      @Nullable Overflow overflow) {
    this.overflow = overflow;
    this.queue = queue;
    this.longestLine = longestLine;
    threads =
        new ThreadPoolExecutor(
            size, size, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), factory);
    threads.allowCoreThreadTimeOut(true);
  }

  /** For work that is useless when late. It is shed, and no team gets all of many threads. */
  public static FairPool prompt(int size, int longestLine, ThreadFactory factory) {
    return new FairPool(size, new FairQueue(size - size / 4, true), longestLine, factory, null);
  }

  /** The same, but whatever a team has beyond {@code share} tasks at once goes to {@code rest}. */
  public static FairPool prompt(int size, int share, ThreadFactory factory, FairPool rest) {
    return new FairPool(
        size,
        new FairQueue(size - size / 4, true),
        Integer.MAX_VALUE,
        factory,
        new Overflow(share, rest));
  }

  /** For work that is refused only when its team's line is full. */
  public static FairPool patient(int size, int longestLine, ThreadFactory factory) {
    return new FairPool(size, new FairQueue(size, false), longestLine, factory, null);
  }

  /** The same, with threads to spare for others while one team has its {@code share} busy. */
  public static FairPool patient(int share, int spare, int longestLine, ThreadFactory factory) {
    return new FairPool(share + spare, new FairQueue(share, false), longestLine, factory, null);
  }

  /**
   * Runs steps 0 to {@code count - 1} in order, a few at each turn, so that other teams get theirs
   * and the work ends with its ticket. The steps may run on different threads.
   */
  public CompletableFuture<Void> runInSlices(Ticket ticket, int count, IntConsumer step) {
    return runSlices(ticket, 0, count, step);
  }

  private CompletableFuture<Void> runSlices(Ticket ticket, int first, int count, IntConsumer step) {
    return run(
            ticket,
            () -> {
              long end = System.nanoTime() + SLICE_NANOS;
              int next = first;
              while (next < count && (next == first || System.nanoTime() - end < 0)) {
                step.accept(next++);
              }
              return next;
            })
        .thenCompose(
            next ->
                next == count
                    ? CompletableFuture.completedFuture(null)
                    : runSlices(ticket, next, count, step));
  }

  /** Runs work, unless its ticket has ended while it waited for a thread. */
  public <T> CompletableFuture<T> run(Ticket ticket, Supplier<T> work) {
    return CompletableFuture.supplyAsync(
        () -> {
          ticket.check();
          return work.get();
        },
        task -> execute(ticket, task));
  }

  @Override
  public void execute(Runnable task) {
    execute(Ticket.current(), task);
  }

  public void execute(Ticket ticket, Runnable task) {
    if (threads.isShutdown()) {
      throw new RejectedExecutionException();
    }
    synchronized (queue) {
      if (overflow != null
          && !ticket.team().equals(Ticket.CLUSTER.team())
          && queue.loadOf(ticket.team()) >= overflow.share()) {
        overflow.pool().execute(ticket, task);
        return;
      }
      if (queue.lengthFor(ticket.team()) >= longestLine) {
        throw new FurrowException(
            ErrorCode.OVERLOADED,
            "the node is busy with team " + ticket.team().name() + "'s work; try again shortly");
      }
      queue.add(ticket, task, System.nanoTime());
    }
    // One call is enough for any number of tasks, since a thread works until there are none.
    if (threads.getQueue().size() < threads.getCorePoolSize()) {
      threads.execute(this::work);
    }
  }

  private void work() {
    while (next() instanceof FairQueue.Job job) {
      long began = System.nanoTime();
      try {
        job.ticket().run(job.task());
      } finally {
        long spent = System.nanoTime() - began;
        job.ticket().charge(spent);
        synchronized (queue) {
          queue.end(job.ticket());
          queue.charge(job.ticket(), spent - ADVANCE_NANOS);
        }
      }
    }
  }

  private FairQueue.@Nullable Job next() {
    synchronized (queue) {
      FairQueue.Job job = queue.poll(System.nanoTime());
      if (job != null) {
        queue.begin(job.ticket());
        queue.charge(job.ticket(), ADVANCE_NANOS);
      }
      return job;
    }
  }

  @Override
  public void close() {
    threads.shutdown();
    if (overflow != null) {
      overflow.pool().close();
    }
  }
}
