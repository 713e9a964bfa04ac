package dev.furrow.server.archive;

import dev.furrow.archive.Archive;
import dev.furrow.archive.Collector;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.store.Rounds;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;

/** The registry's leader releases outdated {@link StoreRoot}s each round, and collects each day. */
public final class ArchiveSweep implements AutoCloseable {
  /** For a long read or backup, and for a node that comes back on an older disk. */
  private static final long GRACE = 8 * Rounds.LENGTH;

  private static final long COLLECTS_EVERY = 4 * Rounds.LENGTH;

  private final Timeline timeline;
  private final NodeArchive node;
  private final Counter deleted;
  private final Periodic schedule;
  private List<StoreRoot> outdated = List.of();
  private long outdatedAt;
  private long collectedAt = Times.BEGINNING;
  private long sweptAt = Times.BEGINNING;

  public ArchiveSweep(Timeline timeline, NodeArchive node, MeterRegistry metrics) {
    this.timeline = timeline;
    this.node = node;
    deleted = metrics.counter("furrow.archive.deleted");
    schedule = new Periodic("archive-sweep", ArchiveKeeper.PAUSE, this::sweepIfDue);
  }

  private void sweepIfDue() {
    long now = timeline.time();
    if (timeline.isLeader()
        && sweptAt <= now - Rounds.LENGTH
        && node.findLabelled() instanceof Archive archive) {
      releaseRoots(archive);
      if (collectedAt <= now - COLLECTS_EVERY) {
        deleted.increment(Collector.collect(archive.objects(), now, GRACE));
        collectedAt = now;
      }
      sweptAt = now;
    }
  }

  private void releaseRoots(Archive archive) {
    List<StoreRoot> roots = archive.roots(StoreRoot.FOLDER).stream().map(StoreRoot::parse).toList();
    long time = Futures.await(timeline.barrier());
    List<ShardPlacement> placements = timeline.catalog().placements();
    if (outdated.isEmpty() || StoreRoot.areAllAfter(outdatedAt, roots, placements)) {
      outdated.forEach(root -> archive.release(root.name()));
      outdated = StoreRoot.outdated(roots, placements);
      outdatedAt = time;
    }
  }

  @Override
  public void close() {
    schedule.close();
  }
}
