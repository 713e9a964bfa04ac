package dev.furrow.server.purge;

import dev.furrow.archive.ArchiveException;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Purge;
import dev.furrow.catalog.Purges;
import dev.furrow.catalog.access.Actor;
import dev.furrow.core.Erasure;
import dev.furrow.core.Futures;
import dev.furrow.core.KeyField;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.registry.Command;
import dev.furrow.server.archive.ArchiveSweep;
import dev.furrow.server.purge.NodePurge.Standing;
import dev.furrow.server.purge.PurgeCalls.Ask;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.store.Rounds;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves {@link Purges} on. The registry's leader does so by itself, and any node does for {@code
 * furrow nightly}. Several may at once, and each may stop at any step.
 *
 * <ul>
 *   <li>A purge finishes an erasure only if all of its rows were in the shards by the purge's
 *       instant, and may be removed. Otherwise it holds it, and is repeated once that has changed.
 *   <li>None begins while a node is at work on the last, which it would keep from ending.
 *   <li>It has left the nodes only when every node, up or not, has said twice in a row that it is
 *       clean. Once would miss a copy that moved between two answers.
 *   <li>If a reject has brought a key back by then, another purge takes its place. If one does so
 *       later, another follows.
 *   <li>It is done only when the archive has nothing from before then, no node caches any, and no
 *       such reject has come or is on its way.
 * </ul>
 */
public final class PurgeCoordinator implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PurgeCoordinator.class);

  /**
   * With the usual restore window and the collector's grace, a week of the 30 days is for the work.
   */
  private static final long GATHERS_FOR = 7 * 4 * Rounds.LENGTH;

  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** Releasing roots takes three, and collecting two. */
  private static final int HURRIED_SWEEPS = 10;

  private final Timeline timeline;
  private final PurgeCalls nodes;
  private final Obstacles obstacles;
  private final KeysInRows keysInRows;
  private final ArchiveSweep sweep;
  private final Periodic schedule;
  private long surveyedAt;
  private long sweptAt;
  private long searchedAt;

  public PurgeCoordinator(
      Timeline timeline,
      PurgeCalls nodes,
      Obstacles obstacles,
      KeysInRows keysInRows,
      ArchiveSweep sweep,
      MeterRegistry metrics) {
    this.timeline = timeline;
    this.nodes = nodes;
    this.obstacles = obstacles;
    this.keysInRows = keysInRows;
    this.sweep = sweep;
    Gauge.builder(
            "furrow.erasure.unpurged.age.seconds",
            () -> (double) ageOfOldest(one -> !purges().haveFinished(one)) / Times.SECOND)
        .register(metrics);
    schedule = new Periodic("purge", PAUSE, this::stepIfLeader);
  }

  /**
   * Purges all that is erased or expired, and returns once no node can get any further with that.
   */
  public void purgeNow() {
    long now = Futures.await(timeline.barrier());
    boolean hasBegunOne = false;
    while (purges().lastToLeaveNodes().through() < now) {
      Purge last = purges().latest();
      if (leaveNodes()) {
        LockSupport.parkNanos(PAUSE.toNanos() / 4);
      } else if (purges().latest().instant() == last.instant()) {
        if (hasBegunOne || last.through() >= now || !leavesWork(last, now)) {
          break;
        }
        hasBegunOne = beginAfter(last);
      }
    }
    for (int left = HURRIED_SWEEPS; left > 0 && !leaveArchive(Duration.ZERO); left--) {
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }

  private boolean leavesWork(Purge last, long through) {
    return !Removals.unfinishedBy(last, through, timeline.catalog()).isEmpty()
        || isDueWithoutErasures()
        || (last.hasLeftNodes() && obstacles.haveComeSince(last));
  }

  /** Begins a purge of all that is erased by now, unless someone else has begun one meanwhile. */
  private synchronized boolean beginAfter(Purge last) {
    if (purges().latest().instant() != last.instant()) {
      return false;
    }
    Purge next = prepare(Futures.await(timeline.barrier()));
    if (purges().latest().instant() != last.instant()) {
      return false;
    }
    submit(new Command.BeginPurge(next));
    return true;
  }

  private void stepIfLeader() {
    if (!timeline.isLeader()) {
      return;
    }
    boolean isAtWork = leaveNodes();
    long now = timeline.time();
    Purge latest = purges().latest();
    if ((!isAtWork && ageOfOldest(one -> one.since() > latest.through()) >= GATHERS_FOR)
        || (latest.hasLeftNodes()
            && now - latest.instant() >= GATHERS_FOR
            && isDueWithoutErasures())) {
      var _ = beginAfter(latest);
    } else if (!latest.holds().isEmpty()
        && latest.hasLeftNodes()
        && isTimeAgain(surveyedAt, now - latest.leftNodesAt())) {
      surveyedAt = now;
      repeatIfFreed(latest);
    } else if (isTimeAgain(sweptAt, Times.of(window(timeline.catalog())))) {
      sweptAt = now;
      var _ = leaveArchive(window(timeline.catalog()));
    }
    if (latest.hasLeftNodes() && isTimeAgain(searchedAt, now - latest.leftNodesAt())) {
      searchedAt = now;
      if (obstacles.haveComeSince(latest)) {
        var _ = beginAfter(latest);
      }
    }
  }

  private boolean isDueWithoutErasures() {
    return Horizons.haveMoved(timeline.catalog())
        || Removals.owesLogsALook(purges().latest(), timeline.time(), timeline.catalog());
  }

  /** What has taken long is looked at seldom. */
  private boolean isTimeAgain(long last, long waited) {
    return timeline.time() - last >= Math.min(Times.HOUR, waited / 4);
  }

  private void repeatIfFreed(Purge last) {
    Purge next = survey(last.through());
    if (Removals.unfinishedBy(last, last.through(), timeline.catalog()).stream()
        .anyMatch(next::finishes)) {
      submit(new Command.BeginPurge(prepare(last.through())));
    }
  }

  private Purge survey(long through) {
    return obstacles.surveyAgain(through, nodes.askAll(Ask.SETTLE, through).isEmpty());
  }

  /** A survey whose instant follows the notes of the keys in other entities' rows. */
  private Purge prepare(long through) {
    while (true) {
      boolean areSettled = nodes.askAll(Ask.SETTLE, through).isEmpty();
      Map<Integer, List<KeyField>> fields = keysInRows.toSearch(through);
      keysInRows.note(fields, through);
      Purge next = obstacles.survey(through, areSettled);
      if (fields.entrySet().containsAll(keysInRows.toSearch(through).entrySet())) {
        return next;
      }
    }
  }

  /** Returns whether some node is still at work. */
  private boolean leaveNodes() {
    Purge purge = purges().latest();
    if (purge.hasLeftNodes()) {
      return false;
    }
    Map<String, Standing> left = nodes.askAll(Ask.STANDING, purge.instant());
    if (!left.isEmpty()) {
      return left.values().stream().allMatch(Standing.KEEPING_LOG::equals)
          ? !nodes.askAll(Ask.DROP_LOG, purge.instant()).containsValue(Standing.HELD_UP)
          : left.containsValue(Standing.WORKING);
    }
    if (!nodes.askAll(Ask.STANDING, purge.instant()).isEmpty()) {
      return true;
    }
    if (obstacles.haveComeSince(purge)) {
      var _ = beginAfter(purge);
      return true;
    }
    submit(new Command.NodesPurged(purge.instant()));
    return false;
  }

  /** Returns whether every purge that has waited out the restore window is done. */
  private boolean leaveArchive(Duration grace) {
    Duration window = window(timeline.catalog());
    for (Purge purge : purges().open()) {
      if (purge.leftNodesAt() > timeline.time() - Times.of(window)) {
        break;
      }
      if (!hasLeftArchive(purge, grace)
          || !nodes.askAll(Ask.LAST_LOOK, purge.instant()).isEmpty()) {
        return false;
      }
      // No reject that was sent before the last look is still on its way.
      Purge latest = purges().latest();
      if (obstacles.haveComeSince(latest)) {
        var _ = latest.hasLeftNodes() && beginAfter(latest);
        return false;
      }
      submit(new Command.FinishPurge(purge.instant()));
    }
    return true;
  }

  private boolean hasLeftArchive(Purge purge, Duration grace) {
    String awaited;
    try {
      awaited =
          timeline.catalog().archive() == null
              ? null
              : sweep.sweepFor(purge, grace, () -> nodes.askAll(Ask.RENEW_ROOTS, purge.instant()));
    } catch (ArchiveException e) {
      awaited = "the archive: " + e.getMessage();
    }
    if (awaited != null) {
      LOG.info("The purge of {} waits for {}", Times.format(purge.instant()), awaited);
    }
    return awaited == null;
  }

  private static Duration window(Catalog catalog) {
    return catalog.archive() instanceof ArchiveSettings archive
            && archive.restoreWindow() instanceof Duration window
        ? window
        : Duration.ZERO;
  }

  /** What an erasure waits for; null once it is purged. */
  public static @Nullable String awaitedBy(Erasure erasure, Catalog catalog) {
    Purges purges = catalog.purges();
    if (purges.haveFinished(erasure)) {
      return null;
    }
    for (Purge purge : purges.open()) {
      if (purge.finishes(erasure)) {
        return !purge.hasLeftNodes() || catalog.archive() == null
            ? "every node to be up, and to have rewritten its files"
            : "the archive to drop older files, after %s, and to hold nothing of another cluster"
                .formatted(Times.format(purge.leftNodesAt() + Times.of(window(catalog))));
      }
    }
    List<String> holds =
        purges.latest().holds().stream()
            .filter(hold -> hold.erasures().contains(erasure.at()))
            .map(Purge.Hold::waitingFor)
            .toList();
    return holds.isEmpty() ? "the next purge" : String.join("; and ", holds);
  }

  private long ageOfOldest(Predicate<Erasure> wanted) {
    return timeline.catalog().allErasures().stream()
        .filter(wanted)
        .findFirst()
        .map(one -> timeline.time() - one.at())
        .orElse(0L);
  }

  private Purges purges() {
    return timeline.catalog().purges();
  }

  private void submit(Command command) {
    Futures.await(timeline.submit(Actor.CLUSTER, null, command));
  }

  @Override
  public void close() {
    schedule.close();
  }
}
