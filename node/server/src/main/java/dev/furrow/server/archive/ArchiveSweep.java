package dev.furrow.server.archive;

import dev.furrow.archive.Archive;
import dev.furrow.archive.Collector;
import dev.furrow.backup.ArchiveSeeds;
import dev.furrow.backup.Pruner;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Purge;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.store.Rounds;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The registry's leader releases outdated {@link StoreRoot}s each round, and collects each day. */
public final class ArchiveSweep implements AutoCloseable {
  /** For a long read or backup, and for a node that comes back on an older disk. */
  private static final long GRACE = 8 * Rounds.LENGTH;

  private static final Duration DEAD_UPLOAD = Duration.ofSeconds(30);
  private static final long COLLECTS_EVERY = 4 * Rounds.LENGTH;

  private final Timeline timeline;
  private final NodeArchive node;
  private final Counter deleted;
  private final Periodic schedule;
  private List<StoreRoot> outdated = List.of();
  private long outdatedAt;
  private Set<String> suspects = Set.of();
  private long suspectsOf;
  private Queue<String> misjudged = new ArrayDeque<>();
  private long collectedAt = Times.BEGINNING;
  private long sweptAt = Times.BEGINNING;

  public ArchiveSweep(Timeline timeline, NodeArchive node, MeterRegistry metrics) {
    this.timeline = timeline;
    this.node = node;
    deleted = metrics.counter("furrow.archive.deleted");
    schedule = new Periodic("archive-sweep", ArchiveKeeper.PAUSE, this::sweepIfDue);
  }

  /**
   * Takes one step towards an archive that has nothing from before a purge left the nodes.
   *
   * @param grace shortens the collector's
   * @param renewRoots has every copy write a new root
   * @return what it still waits for, or null
   */
  public synchronized @Nullable String sweepFor(Purge purge, Duration grace, Runnable renewRoots) {
    Archive archive = Objects.requireNonNull(node.findLabelled());
    String cluster = timeline.catalog().cluster().id();
    if (hasRootFrom(purge.leftNodesAt(), archive)) {
      renewRoots.run();
      releaseRoots(archive);
    }
    if (hasRootFrom(purge.leftNodesAt(), archive)
        || Pruner.keepsAnyFrom(purge.leftNodesAt(), archive, cluster)) {
      return "older restore points and lists of files to be released";
    }
    List<String> others = Pruner.othersIn(archive, cluster);
    if (!others.isEmpty()) {
      return "the restore points of the clusters " + others + " to be deleted";
    }
    if (!collects(archive, timeline.time(), Math.min(GRACE, Times.of(grace)))) {
      renewRoots.run();
      return "each shard's list of files";
    }
    archive.objects().discardUnfinished(DEAD_UPLOAD);
    // What a root names now was purged, so only what none named at the first look may not be.
    Set<String> unneeded = Collector.unneededBy(cluster, archive.objects());
    if (suspectsOf == purge.instant()) {
      unneeded.retainAll(suspects);
    }
    suspects = unneeded;
    suspectsOf = purge.instant();

    if (!suspects.isEmpty()) {
      return "replaced files to be deleted, which another cluster's roots may prevent";
    }
    Pruner.deleteStrays(purge.leftNodesAt(), archive, cluster);
    return null;
  }

  private static boolean hasRootFrom(long time, Archive archive) {
    return archive.held(ArchiveSeeds.ROOT) != null
        || archive.roots(StoreRoot.FOLDER).stream()
            .anyMatch(root -> StoreRoot.parse(root).time() <= time);
  }

  private synchronized void sweepIfDue() {
    long now = timeline.time();
    boolean sweeps = sweptAt <= now - Rounds.LENGTH;
    boolean isCollectionDue = collectedAt <= now - COLLECTS_EVERY;
    if (timeline.isLeader()
        && (sweeps || isCollectionDue || !misjudged.isEmpty())
        && node.findLabelled() instanceof Archive archive) {
      if (sweeps) {
        releaseRoots(archive);
        sweptAt = now;
      }
      if (isCollectionDue && collects(archive, now, GRACE)) {
        collectedAt = now;
      }
      healSome(archive);
    }
  }

  /** Only once the archive shows a root of each shard, so that an empty list deletes nothing. */
  private boolean collects(Archive archive, long now, long grace) {
    Catalog catalog = timeline.catalog();
    List<String> ofStores = archive.roots(StoreRoot.FOLDER);
    if (!StoreRoot.cover(catalog.shardMap().ids(), ofStores)) {
      return false;
    }
    List<String> known =
        Stream.of(
                ofStores,
                Pruner.rootsOfBases(archive, catalog.cluster().id()),
                List.of(ArchiveSeeds.ROOT))
            .flatMap(List::stream)
            .map(archive::rootKey)
            .toList();
    Collector.Outcome outcome = Collector.collect(archive.objects(), now, grace, known);
    deleted.increment(outcome.deleted());
    misjudged = new ArrayDeque<>(outcome.misjudged());
    return true;
  }

  /** All of history may have to be read, and a purge must get its turn meanwhile. */
  private void healSome(Archive archive) {
    long end = System.nanoTime() + ArchiveKeeper.PAUSE.toNanos();
    while (System.nanoTime() - end < 0 && misjudged.poll() instanceof String mark) {
      archive.heal(mark);
    }
  }

  private void releaseRoots(Archive archive) {
    List<StoreRoot> roots = archive.roots(StoreRoot.FOLDER).stream().map(StoreRoot::parse).toList();
    long time = Futures.await(timeline.barrier());
    List<ShardPlacement> placements = timeline.catalog().placements();
    if (placements.stream().noneMatch(shard -> shard.members().isEmpty())
        && StoreRoot.areAllAfter(0, roots, placements)
        && archive.held(ArchiveSeeds.ROOT) != null) {
      archive.release(ArchiveSeeds.ROOT);
    }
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
