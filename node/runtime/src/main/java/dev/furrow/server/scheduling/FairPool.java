package dev.furrow.server.scheduling;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.store.ArchiveWaits;
import dev.furrow.store.pacing.Background;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Threads that teams take turns at. A task counts for the ticket of whoever hands it in.
 *
 * <p>Handing one in takes no lock that the threads use. Event loops do it, and on a busy machine a
 * thread that yields can go a second without a core, whatever it holds.
 */
public final class FairPool implements Executor, ArchiveWaits, AutoCloseable {
  /** What a task counts for until it ends, so that free threads don't all go to one team. */
  private static final long ADVANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MOST_STAND_INS = 64;

  private final FairQueue queue;
  private final Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();
  private final Map<Account, Load> loads = new ConcurrentHashMap<>();
  private final int longestLine;
  private final int size;
  private final ThreadPoolExecutor threads;
  private final @Nullable Overflow overflow;

  /** Takes a team's tasks while it has {@code share} in the first pool. */
  record Overflow(int share, FairPool pool) {}

  private record Arrival(Ticket ticket, Runnable task, long nanos) {}

  /** A team's tasks. Threads that hand some in at the same moment may each pass a limit by one. */
  private record Load(AtomicInteger waiting, AtomicInteger unfinished, Cores cores) {
    Load() {
      this(
          new AtomicInteger(),
          new AtomicInteger(),
          new Cores(Runtime.getRuntime().availableProcessors()));
    }
  }

  FairPool(
      int size,
      FairQueue queue,
      int longestLine,
      ThreadFactory factory,
      @Nullable Overflow overflow) {
    this.overflow = overflow;
    this.queue = queue;
    this.longestLine = longestLine;
    this.size = size;
    threads =
        new ThreadPoolExecutor(
            size, size, 1, TimeUnit.MINUTES, new LinkedTransferQueue<>(), factory);
    if (overflow == null) {
      threads.allowCoreThreadTimeOut(true);
    } else {
      // These go before the overflow's, which one that a yielding thread started would not.
      threads.prestartAllCoreThreads();
    }
  }

  /** For work that is useless when late. It is shed, and no team gets all of many threads. */
  public static FairPool prompt(int size, int longestLine, ThreadFactory factory) {
    return new FairPool(
        size, new FairQueue(size - size / 4, Overload.onlyLasting()), longestLine, factory, null);
  }

  /**
   * The same, but whatever a team has beyond {@code share} tasks at once goes to {@code rest}. In
   * both together, it computes on no more threads than there are cores.
   */
  public static FairPool prompt(int size, int share, ThreadFactory factory, FairPool rest) {
    return new FairPool(
        size,
        new FairQueue(size - size / 4, Overload.onlyLasting()),
        Integer.MAX_VALUE,
        factory,
        new Overflow(share, rest));
  }

  /** For work that is refused only when its team's line is full. */
  public static FairPool patient(int size, int longestLine, ThreadFactory factory) {
    return new FairPool(size, new FairQueue(size, null), longestLine, factory, null);
  }

  /** The same, with threads to spare for others while one team has its {@code share} busy. */
  public static FairPool patient(int share, int spare, int longestLine, ThreadFactory factory) {
    return new FairPool(share + spare, new FairQueue(share, null), longestLine, factory, null);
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
                Background.pace();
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
    Load load = loadOf(ticket);
    if (overflow == null || ticket.team().equals(Ticket.CLUSTER.team())) {
      enqueue(ticket, load, task);
    } else if (load.unfinished().get() < overflow.share()) {
      enqueue(ticket, load, () -> load.cores().run(task));
    } else {
      overflow.pool().execute(ticket, () -> load.cores().run(task));
    }
  }

  private void enqueue(Ticket ticket, Load load, Runnable task) {
    if (load.waiting().get() >= longestLine) {
      throw new FurrowException(
          ErrorCode.OVERLOADED,
          "the node is busy with team " + ticket.team().name() + "'s work; try again shortly");
    }
    load.waiting().incrementAndGet();
    load.unfinished().incrementAndGet();
    arrivals.add(new Arrival(ticket, task, System.nanoTime()));
    // One call is enough for any number of tasks, since a thread works until there are none.
    if (threads.getQueue().size() < threads.getCorePoolSize()) {
      threads.execute(this::runWorker);
    }
  }

  /** A thread that waits for the archive gets a stand-in, so that other work does not wait too. */
  @Override
  public <T> T during(Supplier<T> wait) {
    Ticket ticket = Ticket.current();
    if (!addStandIns(1, ticket)) {
      if (queue.sheds()) {
        throw FurrowException.unavailable(
            "too many calls are waiting for the archive; try again shortly");
      }
      return wait.get();
    }
    try {
      threads.execute(this::runWorker);
      return wait.get();
    } finally {
      var _ = addStandIns(-1, ticket);
    }
  }

  private boolean addStandIns(int more, Ticket ticket) {
    synchronized (queue) {
      int count = threads.getCorePoolSize() + more;
      if (count > size + MOST_STAND_INS) {
        return false;
      }
      threads.setMaximumPoolSize(count + 1);
      threads.setCorePoolSize(count);
      threads.setMaximumPoolSize(count);
      // Prompt work gives up its team's turn too: the team's scores must not wait for its replays.
      if (queue.sheds() && more > 0) {
        queue.end(ticket);
      } else if (queue.sheds()) {
        queue.begin(ticket);
      }
      return true;
    }
  }

  private Load loadOf(Ticket ticket) {
    Load known = loads.get(ticket.team());
    return known != null ? known : loads.computeIfAbsent(ticket.team(), _ -> new Load());
  }

  private void runWorker() {
    ScopedValue.where(ArchiveWaits.OF_THREAD, this).run(this::work);
  }

  private void work() {
    while (next() instanceof FairQueue.Job job) {
      long began = System.nanoTime();
      try {
        job.ticket().run(job.task());
      } finally {
        long spent = System.nanoTime() - began;
        job.ticket().charge(spent);
        loadOf(job.ticket()).unfinished().decrementAndGet();
        synchronized (queue) {
          queue.end(job.ticket());
          queue.charge(job.ticket(), spent - ADVANCE_NANOS);
        }
      }
      if (job.ticket().hasHadATurnOnALoop()) {
        Background.forgive(); // It is a usual score that needed a disk or a model's process.
      } else {
        Background.pace();
      }
    }
  }

  private FairQueue.@Nullable Job next() {
    synchronized (queue) {
      while (arrivals.poll() instanceof Arrival arrival) {
        queue.add(arrival.ticket(), arrival.task(), arrival.nanos());
      }
      FairQueue.Job job = queue.poll(System.nanoTime());
      if (job != null) {
        loadOf(job.ticket()).waiting().decrementAndGet();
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
