package dev.furrow.server.jobs;

import dev.furrow.catalog.tables.Load;
import dev.furrow.core.Futures;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.features.Checkpoints;
import dev.furrow.features.Evaluator;
import dev.furrow.features.Summaries;
import dev.furrow.net.Transport;
import dev.furrow.replication.Shards;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.server.scheduling.SharedJobs;
import dev.furrow.store.Rounds;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Upkeep;
import dev.furrow.store.pacing.Background;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.LocalTime;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Closes the runs of each of this node's copies and renews its summaries: in {@link Rounds}, and
 * sooner if they no longer serve. It takes a few copies at a time, so the work rolls through the
 * node's hashes.
 */
public final class DailyUpkeep implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofSeconds(5);
  private static final Duration FLUSH_WAIT = Duration.ofMinutes(5);

  /** A copy rests this many times as long as its upkeep took, however often loads overtake it. */
  private static final int REST = 4;

  private static final Duration LONGEST_REST = Duration.ofHours(1);

  /** Where a copy stands. One upkeep at a time holds its lock. */
  private static final class Turn {
    final AtomicLong closedAt = new AtomicLong(Times.NEVER);
    volatile long restsUntilNanos = System.nanoTime();

    synchronized Turn take(Consumer<Turn> work) {
      work.accept(this);
      return this;
    }
  }

  /** Why an upkeep is asked for. */
  public enum Urgency {
    WHEN_RESTED,
    IF_DUE,
    NOW
  }

  private final Timeline timeline;
  private final Shards shards;
  private final Checkpoints checkpoints;
  private final Summaries summaries;
  private final long dayStart;
  private final ExecutorService pool;
  private final Executor threads;
  private final ExecutorService checkingPool;
  private final Executor checking;
  private final SharedJobs<ShardStore, Turn> renewals;
  private final Map<ShardStore, Turn> turns = Collections.synchronizedMap(new WeakHashMap<>());
  private final Periodic schedule;
  private final SummaryBuilders builders;
  private final Counter fetchedSummaries;

  public DailyUpkeep(
      Transport transport,
      Timeline timeline,
      Shards shards,
      PeerFiles peers,
      MeterRegistry metrics,
      Checkpoints checkpoints,
      Upkeep upkeep,
      LocalTime startsAt) {
    this.timeline = timeline;
    this.shards = shards;
    this.checkpoints = checkpoints;
    this.summaries = new Summaries(timeline::catalog);
    this.dayStart = startsAt.toSecondOfDay() * Times.SECOND;
    int atOnce = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);
    pool = Background.UPKEEP.pool("upkeep", atOnce);
    threads = upkeep.counting(pool);
    checkingPool = Background.UPKEEP.pool("upkeep-check", atOnce);
    checking = upkeep.counting(checkingPool);
    renewals = new SharedJobs<>(threads);
    FunctionCounter.builder("furrow.summary.scans", this, _ -> Evaluator.summarisedScans())
        .register(metrics);
    fetchedSummaries = metrics.counter("furrow.summaries.fetched");
    builders =
        new SummaryBuilders(
            transport,
            shards,
            peers,
            checking,
            (shard, store, due) -> endRound(shard, store, due, SummaryBuilders.Offers.NONE));
    schedule = new Periodic("daily-upkeep", PAUSE, () -> tendAll(Urgency.WHEN_RESTED));
  }

  /** For checks, which take no turn, and so need not queue behind a round. */
  Executor checking() {
    return checking;
  }

  /** The last time, up to another, at which a day's work came due. */
  long lastDue(long time) {
    return time - Math.floorMod(time - dayStart, Times.DAY);
  }

  public void tendAll(Urgency urgency) {
    Futures.awaitAll(
        shards.status().stream()
            .flatMap(
                copy ->
                    Stream.ofNullable(shards.local(copy.shard()))
                        .map(store -> Futures.attempt(() -> tend(copy.shard(), store, urgency))))
            .toList());
  }

  public CompletableFuture<Void> tend(int shard, ShardStore store, Urgency urgency) {
    Rounds rounds = Rounds.of(shard);
    if (urgency == Urgency.NOW) {
      // Else each copy in turn would hold a thread while its flush waits behind all the others'.
      return store
          .flush()
          .orTimeout(FLUSH_WAIT.toSeconds(), TimeUnit.SECONDS)
          .thenCompose(
              _ ->
                  renewals.run(
                      store,
                      () ->
                          turnOf(store)
                              .take(
                                  turn ->
                                      renewAfter(
                                          CompletableFuture.completedFuture(true),
                                          store,
                                          rounds,
                                          turn))))
          .thenAccept(_ -> {});
    }
    long due = rounds.lastDue(store.readableAt());
    CompletableFuture<Void> round = CompletableFuture.completedFuture(null);
    if (mayWork(store, urgency) && closedAt(store) < due) {
      round =
          (summaries.areWanted(store) && timeline.catalog().cluster().level().isAtLeast(Level.V0_6)
                  ? builders.offersFor(shard, due)
                  : CompletableFuture.completedFuture(SummaryBuilders.Offers.NONE))
              .thenCompose(offers -> endRound(shard, store, due, offers));
    }
    BooleanSupplier isLacking =
        () ->
            mayWork(store, urgency)
                && closedAt(store) >= rounds.lastDue(store.readableAt())
                && summaries.areLacking(store);
    return round.thenCompose(
        _ ->
            isLacking.getAsBoolean()
                ? inTurn(
                    store,
                    turn -> {
                      if (isLacking.getAsBoolean()) {
                        renewAfter(store.flush(), store, rounds, turn);
                      }
                    })
                : CompletableFuture.completedFuture(null));
  }

  /** Every copy has flushed at the same instant, so they can share summaries as of it. */
  private CompletableFuture<Void> endRound(
      int shard, ShardStore store, long due, SummaryBuilders.Offers offers) {
    return inTurn(
        store,
        turn -> {
          if (closedAt(store) < due) {
            renew(
                store.flushThrough(due),
                turn,
                () -> {
                  var _ = closeRuns(store);
                  long until = Rounds.of(shard).servedUntil(due);
                  fetchedSummaries.increment(
                      summaries.takeOrWrite(
                          store, due, until, offers.all(), offers.source(), offers.builder()));
                  return due;
                });
          }
        });
  }

  private void renewAfter(CompletableFuture<?> flush, ShardStore store, Rounds rounds, Turn turn) {
    renew(
        flush,
        turn,
        () -> {
          long closedAt = closeRuns(store);
          summaries.write(store, closedAt, rounds.servedUntil(closedAt));
          return closedAt;
        });
  }

  boolean needsSupplements(ShardStore store) {
    return summaries.needSupplements(store);
  }

  /** Adds new views to a copy's summaries, between its upkeeps. */
  CompletableFuture<Void> supplement(ShardStore store) {
    return needsSupplements(store)
        ? inTurn(store, _ -> summaries.supplement(store))
        : CompletableFuture.completedFuture(null);
  }

  boolean mayForesee(Load load) {
    return summaries.mayForesee(load.tableId(), load.state());
  }

  boolean shouldForesee(ShardStore store, Load load) {
    return summaries.shouldForesee(store, load.tableId(), load.state());
  }

  /** Writes summaries for when a sealed load is published. The copy must have flushed it. */
  CompletableFuture<Void> foresee(int shard, ShardStore store, Load load) {
    return inTurn(
        store,
        _ -> {
          long closedAt = closeRuns(store);
          summaries.foresee(
              store, load.tableId(), load.id(), closedAt, Rounds.of(shard).servedUntil(closedAt));
        });
  }

  private long closeRuns(ShardStore store) {
    long closedAt = Futures.await(store.compact());
    checkpoints.build(store, () -> {});
    return closedAt;
  }

  private CompletableFuture<Void> inTurn(ShardStore store, Consumer<Turn> work) {
    Turn turn = turnOf(store);
    return CompletableFuture.runAsync(() -> turn.take(work), threads);
  }

  private Turn turnOf(ShardStore store) {
    return turns.computeIfAbsent(store, _ -> new Turn());
  }

  /** A copy that is catching up would summarise a round that is over. */
  private boolean mayWork(ShardStore store, Urgency urgency) {
    return store.readableAt() >= timeline.time() - Times.MINUTE
        && (urgency == Urgency.IF_DUE || System.nanoTime() - turnOf(store).restsUntilNanos >= 0);
  }

  private long closedAt(ShardStore store) {
    return turnOf(store)
        .closedAt
        .updateAndGet(known -> known == Times.NEVER ? summaries.madeAt(store) : known);
  }

  /**
   * @param work follows the flush, and returns the time of the new summaries
   */
  private static void renew(CompletableFuture<?> flush, Turn turn, LongSupplier work) {
    long started = System.nanoTime();
    try {
      Futures.await(flush.orTimeout(FLUSH_WAIT.toSeconds(), TimeUnit.SECONDS));
      turn.closedAt.set(work.getAsLong());
    } finally {
      long ended = System.nanoTime();
      turn.restsUntilNanos = ended + Math.min(REST * (ended - started), LONGEST_REST.toNanos());
    }
  }

  @Override
  public void close() {
    schedule.close();
    pool.shutdown();
    checkingPool.shutdown();
  }
}
