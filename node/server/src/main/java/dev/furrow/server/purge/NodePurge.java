package dev.furrow.server.purge;

import dev.furrow.catalog.Purge;
import dev.furrow.core.DataPlace;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import dev.furrow.replication.CopyStatus;
import dev.furrow.replication.node.ShardHost;
import dev.furrow.server.archive.ArchiveKeeper;
import dev.furrow.server.jobs.DailyUpkeep;
import dev.furrow.server.scheduling.CrashGuard;
import dev.furrow.server.scheduling.Job;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Upkeep;
import dev.furrow.store.pacing.Background;
import dev.furrow.timeline.Timeline;
import dev.furrow.timeline.wire.CheckedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings this node's disk up to the catalog's latest purge, unasked: its stores a few at a time,
 * and then its write-ahead log. So a node that was away, or is back on an old disk, catches up too.
 */
public final class NodePurge implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodePurge.class);
  private static final Job JOB = Job.named("purge-node");
  private static final int CORES_PER_THREAD = 4;
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration LONGEST_REST = Duration.ofMinutes(10);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** After a backup or a move that has ended. */
  private static final long LOANS_LAPSE_WITHIN = 45 * Times.SECOND;

  /** Where a node stands with a purge. */
  enum Standing {
    WORKING,
    /** Its last attempt failed, or a copy is being rebuilt or lent. */
    HELD_UP,
    /** Its stores are purged, but a peer that is away would have to copy them without the log. */
    KEEPING_LOG,
    CLEAN
  }

  /** The log has nothing from before this purge. */
  private record LogMark(@Micros long instant) {}

  private final Timeline timeline;
  private final ShardHost shards;
  private final ArchiveKeeper archive;
  private final DailyUpkeep daily;
  private final CheckedFile<LogMark> logMark;
  private final ExecutorService pool =
      Background.UPKEEP.pool(
          "purge", Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_THREAD));
  private final Executor threads;
  private final Periodic schedule;
  private volatile long logPurged;
  private volatile long logReleased;
  private volatile long failedAt;
  private long logEndOf;
  private CompletableFuture<Long> logEnd = CompletableFuture.completedFuture(0L);
  private Duration rest = PAUSE;
  private long restsUntilNanos;

  public NodePurge(
      Path dataFolder,
      Timeline timeline,
      ShardHost shards,
      ArchiveKeeper archive,
      DailyUpkeep daily,
      Upkeep upkeep)
      throws IOException {
    this.timeline = timeline;
    this.shards = shards;
    this.archive = archive;
    this.daily = daily;
    logMark = new CheckedFile<>(DataPlace.LOG_PURGED.in(dataFolder), LogMark.class);
    logPurged = logMark.read() instanceof LogMark mark ? mark.instant : 0;
    threads = upkeep.counting(pool);
    schedule = new Periodic(JOB.name(), PAUSE, this::purgeIfBehind);
  }

  Standing standing(long instant) {
    boolean isBehind = !behind(instant).isEmpty();
    if (!isBehind && !shards.arePurged(instant)) {
      return timeline.time() - instant < LOANS_LAPSE_WITHIN ? Standing.WORKING : Standing.HELD_UP;
    } else if (!isBehind && logPurged >= instant) {
      return Standing.CLEAN;
    } else if (!isBehind && logReleased < instant) {
      return Standing.KEEPING_LOG;
    }
    boolean isPaused = CrashGuard.OF_PROCESS.whyPaused(List.of(JOB)) != null;
    return failedAt == instant || isPaused ? Standing.HELD_UP : Standing.WORKING;
  }

  /** Says that no peer needs the log from before a purge. */
  void releaseLog(long instant) {
    logReleased = instant;
  }

  private boolean mayDropLog(Purge purge) {
    return logReleased >= purge.instant() || purge.hasLeftNodes();
  }

  private void purgeIfBehind() {
    Purge purge = timeline.catalog().purges().latest();
    boolean hasFailed = failedAt == purge.instant();
    boolean hasWork =
        !behind(purge.instant()).isEmpty() || (logPurged < purge.instant() && mayDropLog(purge));
    if (!hasWork || (hasFailed && System.nanoTime() - restsUntilNanos < 0)) {
      return;
    }
    try {
      purge(purge);
      failedAt = 0;
    } catch (RuntimeException e) {
      boolean isOnlyTheLog = behind(purge.instant()).isEmpty();
      if (!pool.isShutdown() && !(hasFailed && isOnlyTheLog)) {
        LOG.warn("The purge is held up, and will be tried again: {}", e.toString());
      }
      rest =
          hasFailed && !isOnlyTheLog
              ? Collections.min(List.of(rest.multipliedBy(2), LONGEST_REST))
              : PAUSE;
      restsUntilNanos = System.nanoTime() + rest.toNanos();
      failedAt = purge.instant();
    }
  }

  /** Primaries first, so that the other copies find the new files in the archive. */
  private List<Integer> behind(long instant) {
    return shards.status().stream()
        .filter(
            copy ->
                shards.local(copy.shard()) instanceof ShardStore store
                    && store.purgeMark().ended() < instant)
        .sorted(Comparator.comparing(CopyStatus::role))
        .map(CopyStatus::shard)
        .toList();
  }

  private void purge(Purge purge) {
    List<Integer> behind = behind(purge.instant());
    if (!behind.isEmpty() || logEndOf != purge.instant() || logEnd.isCompletedExceptionally()) {
      if (!behind(logPurged).isEmpty()) {
        markLog(0); // That copy may have brought old entries along.
      }
      logEndOf = purge.instant();
      logEnd =
          CompletableFuture.allOf(
                  shards.status().stream()
                      .map(copy -> readable(copy.shard(), purge))
                      .toArray(CompletableFuture<?>[]::new))
              .thenCompose(_ -> shards.logEnd());
    }
    // One copy's failure does not hold up the others.
    Futures.awaitAll(
        behind.stream()
            .map(shard -> CompletableFuture.runAsync(() -> purge(shard, purge), threads))
            .toList());
    if (mayDropLog(purge)) {
      dropLogThrough(Futures.await(logEnd));
      markLog(purge.instant());
    }
  }

  private void purge(int shard, Purge purge) {
    ShardStore store = Futures.await(readable(shard, purge));
    archive.purge(
        shard,
        store,
        purge.instant(),
        new Removals(timeline.catalog(), purge, store),
        purge.horizons(),
        () -> Futures.await(daily.tend(shard, store, DailyUpkeep.Urgency.NOW)));
  }

  private CompletableFuture<ShardStore> readable(int shard, Purge purge) {
    return shards.awaitReadable(shard, purge.lastInstantIn(timeline.catalog()), PATIENCE);
  }

  private void dropLogThrough(long end) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!shards.dropLogThrough(end)) {
      if (System.nanoTime() - deadline > 0) {
        throw FurrowException.unavailable("a copy, a peer or the archive still needs the old log");
      }
      LockSupport.parkNanos(PAUSE.toNanos() / 10);
    }
  }

  private void markLog(long instant) {
    try {
      logMark.write(new LogMark(instant));
      logPurged = instant;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    schedule.close();
    pool.shutdown();
  }
}
