package dev.furrow.server.serving;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.features.BusyKeys;
import dev.furrow.features.Evaluator;
import dev.furrow.net.Crew;
import dev.furrow.server.node.HeavyWork;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.FairPool;
import dev.furrow.server.scheduling.LoopQueue;
import dev.furrow.server.scheduling.SlowRequests;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.store.NotResidentException;
import dev.furrow.store.bytes.ExtentCache;
import dev.furrow.store.engine.Reader;
import dev.furrow.store.pacing.Background;
import dev.furrow.store.read.Fetch;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An evaluator for each thread that needs one. */
public final class Evaluators {
  /** Later batches are for an entity without a summary, and for blocks that none foresaw. */
  private static final int MAX_BATCHES = 4;

  private final Workers workers;
  private final SlowRequests slowRequests = new SlowRequests(System::nanoTime);
  private final HeavyScores heavyScores = new HeavyScores();
  private final Counter diskWaits;
  private final Counter restarts;
  private final LoopFetchers fetchers;
  private final ThreadLocal<Evaluator> waiting;
  private final ThreadLocal<Evaluator> light;
  private final ThreadLocal<Evaluator> patient;
  private final ThreadLocal<Evaluator> residentOnly;
  private volatile boolean served;

  public Evaluators(Workers workers, MeterRegistry metrics) {
    diskWaits = metrics.counter("furrow.disk.requests");
    restarts = metrics.counter("furrow.disk.restarts");
    fetchers = new LoopFetchers(metrics);
    BusyKeys busyKeys = BusyKeys.ofProcess();
    Gauge.builder("furrow.busy.keys", busyKeys::count).register(metrics);
    Gauge.builder("furrow.busy.bytes", busyKeys::bytes).register(metrics);
    FunctionCounter.builder("furrow.busy.scans", busyKeys, BusyKeys::scans).register(metrics);
    this.workers = workers;
    waiting = ThreadLocal.withInitial(() -> new Evaluator(Reader.waiting().staying()));
    light =
        ThreadLocal.withInitial(
            () ->
                new Evaluator(
                    fetchers.caching(Reader.waiting()), Evaluators::tooLong, Evaluators::tooHeavy));
    patient =
        ThreadLocal.withInitial(
            () ->
                new Evaluator(
                    fetchers.caching(Reader.waiting()),
                    () -> Ticket.current().check(),
                    Evaluators::tooHeavy));
    residentOnly =
        ThreadLocal.withInitial(
            () ->
                new Evaluator(
                    fetchers.caching(Reader.residentOnly()),
                    Evaluators::tooLong,
                    Evaluators::tooHeavy));
  }

  /** This background thread's evaluator, which may wait for the disk and do heavy work. */
  public Evaluator ofWorker() {
    return waiting.get();
  }

  /** The node's own, if it has one. */
  @Nullable ExtentCache cache() {
    return fetchers.cache();
  }

  /** Whether a request was evaluated since the last call. */
  public boolean hasServed() {
    boolean answer = served;
    served = false;
    return answer;
  }

  /** Call it where a client's request arrives, so that no other loop is given scoring to do. */
  void adoptThread() {
    fetchers.adoptThread();
  }

  /** For a request that another node has passed on. */
  Executor threadsForForwarded(Ticket ticket) {
    return threads(ticket, task -> LoopQueue.ofThisLoop().addAdmitted(ticket, adopting(task)));
  }

  /** The task may be a spare loop's first. */
  private Runnable adopting(Runnable task) {
    return () -> {
      adoptThread();
      task.run();
    };
  }

  private Executor threads(Ticket ticket, Executor queue) {
    return task -> {
      EventLoop loop =
          Crew.Member.ofThisThread() instanceof Crew.Member here
              ? here.loopForWork()
              : fetchers.anyLoop();
      if (loop == null) {
        workers.interactive().execute(ticket, task);
      } else if (loop.inEventLoop()) {
        queueHere(queue, task);
      } else {
        loop.execute(() -> queueHere(queue, task));
      }
    };
  }

  /**
   * Goes on here if the step is done, and else in its team's next turn on a thread that may
   * evaluate.
   */
  <T, R> CompletableFuture<R> after(
      CompletableFuture<T> step, Ticket ticket, Function<T, CompletableFuture<R>> next) {
    return step.isDone()
        ? step.thenCompose(next)
        : step.thenComposeAsync(
            next, threads(ticket, task -> LoopQueue.ofThisLoop().resume(ticket, task)));
  }

  private void queueHere(Executor queue, Runnable task) {
    adoptThread();
    queue.execute(task);
  }

  /** Assesses on this event loop, which never waits, and otherwise on another thread. */
  CompletableFuture<Assessment.Answer> assess(Assessment assessment, Ticket ticket) {
    if (!served) {
      served = true; // A store for each request would take the cache line from the other loops.
    }
    Supplier<Object> subject = () -> subjectOf(assessment);
    Supplier<Object> ifLive = assessment.question().request().isReplay() ? null : subject;
    if (provedTooHeavy(ifLive, ticket)) {
      return Futures.refusal(HeavyScores.refusal());
    }
    if (assessment.model().threads() instanceof FairPool own) {
      Function<Evaluator, Assessment.Answer> paid =
          evaluator -> {
            assessment.model().payForSlowRows();
            return assessment.make(evaluator);
          };
      return patiently(own, ticket, paid, ifLive);
    }
    if (slowRequests.foreseenRefusal(ticket, subject) instanceof FurrowException refusal) {
      return Futures.refusal(refusal);
    }
    return new OnLoop<>(evaluator -> make(assessment, evaluator), ticket, ifLive)
        .start(assessment::prefetch);
  }

  private Assessment.Answer make(Assessment assessment, Evaluator evaluator) {
    try {
      return assessment.make(evaluator);
    } catch (LongWork | HeavyWork kind) {
      slowRequests.note(subjectOf(assessment));
      throw kind;
    }
  }

  private static Object subjectOf(Assessment assessment) {
    return List.of(assessment.version().digest(), assessment.question().request().entity());
  }

  /** Work that this loop tries, again after each batch of reads, until it is done or must move. */
  private final class OnLoop<T> implements Runnable {
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final Evaluator evaluator = residentOnly.get();
    private final @Nullable Fetch fetch = fetchers.lend();
    private final Function<Evaluator, T> work;
    private final Ticket ticket;
    private final @Nullable Supplier<Object> liveScore;
    private @Nullable Consumer<Evaluator> prefetch;
    private int batches;

    OnLoop(Function<Evaluator, T> work, Ticket ticket, @Nullable Supplier<Object> liveScore) {
      this.liveScore = liveScore;
      this.work = work;
      this.ticket = ticket;
    }

    /**
     * @param listsNeeds spares the work from starting, only to find what it lacks
     */
    CompletableFuture<T> start(@Nullable Consumer<Evaluator> listsNeeds) {
      prefetch = listsNeeds;
      run();
      return result;
    }

    @Override
    public void run() {
      try {
        attempt();
      } catch (RuntimeException | Error failure) {
        end(null, failure);
      }
    }

    private void attempt() {
      if (batches > 0) {
        ticket.check();
      }
      try {
        if (fetch != null && prefetch instanceof Consumer<Evaluator> first) {
          prefetch = null;
          fetch.prepare(() -> first.accept(evaluator));
        }
        if (!startsReads()) {
          end(apply(evaluator), null);
        }
      } catch (NotResidentException _) {
        if (!startsReads()) {
          countWait();
          restarts.increment();
          fetchers.noteNeed();
          var _ = onWorker(ticket, this::apply, liveScore).whenComplete(this::end);
        }
      } catch (LongWork | HeavyWork kind) {
        var _ = startOver(kind, ticket, this::apply, liveScore).whenComplete(this::end);
      }
    }

    private T apply(Evaluator any) {
      return fetch == null ? work.apply(any) : fetch.using(() -> work.apply(any));
    }

    private boolean startsReads() {
      if (fetch == null || !fetch.lacksBytes() || batches == MAX_BATCHES) {
        return false;
      }
      countWait();
      batches++;
      fetch.read(LoopQueue.ofThisLoop().afterDisk(ticket, this));
      return true;
    }

    private void countWait() {
      if (batches == 0) {
        diskWaits.increment();
        ticket.countDiskWait();
      }
    }

    private void end(@Nullable T value, @Nullable Throwable failure) {
      if (fetch != null) {
        fetch.release();
      }
      if (failure == null) {
        result.complete(value);
      } else {
        result.completeExceptionally(failure);
      }
    }
  }

  /**
   * Assesses for the compiler's sake. Heavy work is left undone: real requests need its threads.
   */
  void rehearse(Assessment assessment) {
    try {
      try {
        assessment.make(residentOnly.get());
      } catch (NotResidentException _) {
        assessment.make(light.get()); // on this thread, so that cold reads never pile up
      }
    } catch (HeavyWork | LongWork _) {
      // There is little in it to compile.
    }
  }

  /** Runs work on this thread, and over again elsewhere if it would wait or take long. */
  <T> CompletableFuture<T> hereIfQuick(
      Ticket ticket, Consumer<Evaluator> listsNeeds, Function<Evaluator, T> work) {
    return hereIfQuick(ticket, listsNeeds, work, null);
  }

  /**
   * @param liveScore if the work is part of one, what it is about
   */
  <T> CompletableFuture<T> hereIfQuick(
      Ticket ticket,
      Consumer<Evaluator> listsNeeds,
      Function<Evaluator, T> work,
      @Nullable Supplier<Object> liveScore) {
    return provedTooHeavy(liveScore, ticket)
        ? Futures.refusal(HeavyScores.refusal())
        : new OnLoop<>(work, ticket, liveScore).start(listsNeeds);
  }

  private boolean provedTooHeavy(@Nullable Supplier<Object> liveScore, Ticket ticket) {
    return liveScore != null
        && heavyScores.isRefused(liveScore)
        && !HeavyScores.isPatient(ticket, System.nanoTime());
  }

  /** Runs work that a user waits for, and over again elsewhere if it turns out long or heavy. */
  <T> CompletableFuture<T> onWorker(Ticket ticket, Function<Evaluator, T> work) {
    return onWorker(ticket, work, null);
  }

  /** For work that is known to be long, and so need not take a quick thread to find that out. */
  <T> CompletableFuture<T> asLongWork(Ticket ticket, Function<Evaluator, T> work) {
    Function<Evaluator, T> paid =
        evaluator -> {
          try {
            return work.apply(evaluator);
          } finally {
            Background.pace();
          }
        };
    return patiently(workers.slow(), ticket, paid, null);
  }

  private <T> CompletableFuture<T> onWorker(
      Ticket ticket, Function<Evaluator, T> work, @Nullable Supplier<Object> liveScore) {
    return workers
        .interactive()
        .run(ticket, () -> work.apply(light.get()))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof LongWork || failure.getCause() instanceof HeavyWork
                    ? startOver(failure.getCause(), ticket, work, liveScore)
                    : CompletableFuture.failedFuture(failure));
  }

  private <T> CompletableFuture<T> startOver(
      Throwable kind,
      Ticket ticket,
      Function<Evaluator, T> work,
      @Nullable Supplier<Object> liveScore) {
    return slowRequests.admit(
        ticket,
        () ->
            kind instanceof LongWork
                ? patiently(workers.slow(), ticket, work, liveScore)
                : heavily(System.nanoTime(), ticket, work, liveScore));
  }

  private <T> CompletableFuture<T> patiently(
      FairPool threads,
      Ticket ticket,
      Function<Evaluator, T> work,
      @Nullable Supplier<Object> liveScore) {
    long beganAt = System.nanoTime();
    return threads
        .run(ticket, () -> work.apply(patient.get()))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof HeavyWork
                    ? heavily(beganAt, ticket, work, liveScore)
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * @param liveScore if the work is one, what it is about
   */
  private <T> CompletableFuture<T> heavily(
      long beganAt,
      Ticket ticket,
      Function<Evaluator, T> work,
      @Nullable Supplier<Object> liveScore) {
    // The evaluator is used once, so that its buffers go with its request.
    Function<Runnable, T> checked =
        check -> work.apply(new Evaluator(Reader.waiting(), check, check));
    return liveScore == null || HeavyScores.isPatient(ticket, beganAt)
        ? workers.heavy().run(ticket, () -> checked.apply(ticket::check))
        : heavyScores.run(liveScore.get(), beganAt, workers.heavy(), ticket, checked);
  }

  private static void tooLong() {
    throw new LongWork();
  }

  private static void tooHeavy() {
    throw new HeavyWork();
  }
}
