package dev.furrow.server.serving;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.features.Evaluator;
import dev.furrow.server.node.HeavyWork;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.FairPool;
import dev.furrow.server.scheduling.LoopQueue;
import dev.furrow.server.scheduling.SlowRequests;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.store.NotResidentException;
import dev.furrow.store.bytes.ExtentCache;
import dev.furrow.store.engine.Reader;
import dev.furrow.store.read.Fetch;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An evaluator for each thread that needs one. */
public final class Evaluators {
  /** Later batches are for an entity without a summary, and for blocks that none foresaw. */
  private static final int MAX_BATCHES = 4;

  private final Workers workers;
  private final SlowRequests slowRequests = new SlowRequests(System::nanoTime);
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
    this.workers = workers;
    waiting = ThreadLocal.withInitial(() -> new Evaluator(Reader.waiting()));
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
    Executor loop = fetchers.anyLoop();
    return loop == null
        ? task -> workers.interactive().execute(ticket, task)
        : task -> loop.execute(() -> LoopQueue.ofThisLoop().add(ticket, task));
  }

  /** Assesses on this event loop, which never waits, and otherwise on another thread. */
  CompletableFuture<Assessment.Answer> assess(Assessment assessment, Ticket ticket) {
    if (!served) {
      served = true; // A store for each request would take the cache line from the other loops.
    }
    if (assessment.model().threads() instanceof FairPool own) {
      return patiently(own, ticket, assessment::make);
    }
    if (slowRequests.foreseenRefusal(ticket, () -> subjectOf(assessment))
        instanceof FurrowException refusal) {
      return Futures.refusal(refusal);
    }
    Fetch fetch = fetchers.lend();
    if (fetch == null) {
      return attempt(evaluator -> make(assessment, evaluator), ticket, null, 0);
    }
    Function<Evaluator, Assessment.Answer> work =
        evaluator -> fetch.using(() -> make(assessment, evaluator));
    return CompletableFuture.completedFuture(fetch)
        .thenCompose(
            _ ->
                lacksBytes(assessment, fetch)
                    ? readAndAttempt(work, ticket, fetch, 0)
                    : attempt(work, ticket, fetch, 0))
        .whenComplete((_, _) -> fetch.release());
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

  private boolean lacksBytes(Assessment assessment, Fetch fetch) {
    try {
      fetch.prepare(() -> assessment.prefetch(residentOnly.get()));
    } catch (NotResidentException _) {
      // It needs a file that cannot be read directly, and will meet that again.
    }
    return fetch.lacksBytes();
  }

  private <T> CompletableFuture<T> readAndAttempt(
      Function<Evaluator, T> work, Ticket ticket, Fetch fetch, int batches) {
    if (batches == 0) {
      diskWaits.increment();
      ticket.countDiskWait();
    }
    return LoopQueue.ofThisLoop()
        .afterDisk(ticket, fetch.read())
        .thenCompose(
            _ -> {
              ticket.check();
              return attempt(work, ticket, fetch, batches + 1);
            });
  }

  private <T> CompletableFuture<T> attempt(
      Function<Evaluator, T> work, Ticket ticket, @Nullable Fetch fetch, int batches) {
    try {
      return CompletableFuture.completedFuture(work.apply(residentOnly.get()));
    } catch (NotResidentException _) {
      if (fetch != null && fetch.lacksBytes() && batches < MAX_BATCHES) {
        return readAndAttempt(work, ticket, fetch, batches);
      }
      if (batches == 0) {
        diskWaits.increment();
        ticket.countDiskWait();
      }
      restarts.increment();
      fetchers.noteNeed();
      return onWorker(ticket, work);
    } catch (LongWork | HeavyWork kind) {
      return startOver(kind, ticket, work);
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
  <T> CompletableFuture<T> hereIfQuick(Ticket ticket, Function<Evaluator, T> work) {
    return attempt(work, ticket, null, 0);
  }

  /** Runs work that a user waits for, and over again elsewhere if it turns out long or heavy. */
  <T> CompletableFuture<T> onWorker(Ticket ticket, Function<Evaluator, T> work) {
    return workers
        .interactive()
        .run(ticket, () -> work.apply(light.get()))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof LongWork || failure.getCause() instanceof HeavyWork
                    ? startOver(failure.getCause(), ticket, work)
                    : CompletableFuture.failedFuture(failure));
  }

  private <T> CompletableFuture<T> startOver(
      Throwable kind, Ticket ticket, Function<Evaluator, T> work) {
    return slowRequests.admit(
        ticket,
        () ->
            kind instanceof LongWork
                ? patiently(workers.slow(), ticket, work)
                : workers.heavy().run(ticket, () -> work.apply(heavy(ticket))));
  }

  private <T> CompletableFuture<T> patiently(
      FairPool threads, Ticket ticket, Function<Evaluator, T> work) {
    return workers.lightOrHeavy(
        threads, ticket, () -> work.apply(patient.get()), () -> work.apply(heavy(ticket)));
  }

  /** Used once, so that its buffers go with its request. */
  private static Evaluator heavy(Ticket ticket) {
    return new Evaluator(Reader.waiting(), ticket::check, ticket::check);
  }

  private static void tooLong() {
    throw new LongWork();
  }

  private static void tooHeavy() {
    throw new HeavyWork();
  }
}
