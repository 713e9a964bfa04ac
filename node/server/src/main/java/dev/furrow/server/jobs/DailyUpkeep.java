package dev.furrow.server.jobs;

import dev.furrow.catalog.tables.Load;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.features.Checkpoints;
import dev.furrow.features.Evaluator;
import dev.furrow.features.Summaries;
import dev.furrow.replication.Shards;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Upkeep;
import dev.furrow.store.compaction.Niceness;
import dev.furrow.timeline.Timeline;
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
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Closes the runs of each of this node's copies and writes its summaries: in {@link Rounds}, and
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
    long closedAt = Times.NEVER;
    long restsUntilNanos = System.nanoTime();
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
  private final Map<ShardStore, Turn> turns = Collections.synchronizedMap(new WeakHashMap<>());
  private final Periodic schedule;

  public DailyUpkeep(
      Timeline timeline,
      Shards shards,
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
    pool = Executors.newFixedThreadPool(atOnce, Niceness.yieldingThreads("upkeep"));
    threads = upkeep.counting(pool);
    FunctionCounter.builder("furrow.summary.scans", this, _ -> Evaluator.summarisedScans())
        .register(metrics);
    schedule = new Periodic("daily-upkeep", PAUSE, () -> tendAll(Urgency.WHEN_RESTED));
  }

  Executor threads() {
    return threads;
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
                        .map(store -> tend(copy.shard(), store, urgency)))
            .toList());
  }

  CompletableFuture<Void> tend(int shard, ShardStore store, Urgency urgency) {
    return inTurn(
        store,
        turn -> {
          if (urgency == Urgency.NOW || isDue(store, roundsOf(shard), turn, urgency)) {
            run(store, roundsOf(shard), turn);
          }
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
              store, load.tableId(), load.id(), closedAt, roundsOf(shard).servedUntil(closedAt));
        });
  }

  private long closeRuns(ShardStore store) {
    long closedAt = Futures.await(store.compact());
    checkpoints.build(store, () -> {});
    return closedAt;
  }

  private Rounds roundsOf(int shard) {
    return Rounds.of(shard, Math.max(1, timeline.catalog().placements().size()), dayStart);
  }

  private CompletableFuture<Void> inTurn(ShardStore store, Consumer<Turn> work) {
    Turn turn = turns.computeIfAbsent(store, _ -> new Turn());
    return CompletableFuture.runAsync(
        () -> {
          synchronized (turn) {
            work.accept(turn);
          }
        },
        threads);
  }

  private boolean isDue(ShardStore store, Rounds rounds, Turn turn, Urgency urgency) {
    long now = store.readableAt();
    if (now < timeline.time() - Times.MINUTE) {
      return false; // A copy that is catching up would summarise a round that is over.
    }
    if (turn.closedAt == Times.NEVER) {
      turn.closedAt = summaries.madeAt(store);
    }
    boolean isRested = urgency == Urgency.IF_DUE || System.nanoTime() - turn.restsUntilNanos >= 0;
    return isRested && (turn.closedAt < rounds.lastDue(now) || summaries.areLacking(store));
  }

  private void run(ShardStore store, Rounds rounds, Turn turn) {
    long started = System.nanoTime();
    try {
      Futures.await(store.flush().copy().orTimeout(FLUSH_WAIT.toSeconds(), TimeUnit.SECONDS));
      long closedAt = closeRuns(store);
      summaries.write(store, closedAt, rounds.servedUntil(closedAt));
      turn.closedAt = closedAt;
    } finally {
      long ended = System.nanoTime();
      turn.restsUntilNanos = ended + Math.min(REST * (ended - started), LONGEST_REST.toNanos());
    }
  }

  @Override
  public void close() {
    schedule.close();
    pool.shutdown();
  }
}
