package dev.furrow.backup;

import dev.furrow.archive.Archive;
import dev.furrow.archive.ObjectStore;
import dev.furrow.catalog.Catalog;
import dev.furrow.core.Durations;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.core.backup.Backup;
import dev.furrow.core.backup.RestoreOptions;
import dev.furrow.core.backup.RestorePoint;
import dev.furrow.registry.LastingChanges;
import dev.furrow.registry.Registry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/** What {@code init} does for a restore from an archive. Nodes then use {@link ArchiveSeeds}. */
public final class ArchiveRestore {
  /** A restore that is given up holds back the original's pruning for this long. */
  private static final long HOLD = 2 * Times.DAY;

  private static final long ON_ITS_WAY = 10 * Times.SECOND;

  private final ObjectStore store;
  private final RestoreOptions wish;
  private final Lineage lineage;
  private final long time;
  private final Point point;
  private final Catalog catalog;
  private final byte[] answers;
  private final List<Origin.Shard> shards;

  /** Writes nothing, and refuses an instant that can't be restored. */
  public ArchiveRestore(ObjectStore store, RestoreOptions wish) {
    this.store = store;
    this.wish = wish;
    List<Lineage> all = awaitInstant(store, Objects.requireNonNullElse(wish.at(), 0L));
    lineage = Lineages.choose(all, wish);
    time = Objects.requireNonNullElse(wish.at(), lineage.head.through());
    Catalog newest = lineage.newestCatalog();
    var _ = newest.cluster().level(); // It throws for a later release's.
    requireInWindow(newest);
    point = lineage.covering(time);
    Registry registry = lineage.registryAt(time, point.id());
    answers = registry.answers();
    Catalog amended = registry.catalog();
    for (Lineage each : all) {
      Catalog later = each.equals(lineage) ? newest : each.newestCatalog();
      // A restored cluster keeps the time at which its original was created.
      if (later.cluster().createdAt() == newest.cluster().createdAt()) {
        amended = LastingChanges.applied(amended, later);
      }
    }
    catalog = amended;
    shards = new Survey(lineage, point, catalog, time).shards();
  }

  /** An instant of a moment ago may still be on its way from a running cluster. */
  private static List<Lineage> awaitInstant(ObjectStore store, long at) {
    while (true) {
      List<Lineage> all = Lineages.in(store);
      if (Math.abs(Times.wallClock() - at) > ON_ITS_WAY
          || all.stream().anyMatch(each -> each.head.through() >= at)) {
        return all;
      }
      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    }
  }

  private void requireInWindow(Catalog newest) {
    if (newest.archive() instanceof ArchiveSettings(_, Duration window) && window != null) {
      long first = lineage.firstWithin(window);
      if (time < first) {
        throw FurrowException.refused(
            "%s is before the restore window of %s, which starts at %s"
                .formatted(Times.format(time), Durations.format(window), Times.format(first)));
      }
    }
  }

  public int shardCount() {
    return shards.size();
  }

  /**
   * Has the archive keep what a new cluster needs, and writes that into its identity folder.
   *
   * @param whole whether the new cluster will do without this archive
   */
  public void prepare(String newCluster, boolean whole, long now, Path identityFolder)
      throws IOException {
    long from = shards.stream().mapToLong(shard -> shard.base().time()).min().orElseThrow();
    var hold = new BackupObjects.Hold(from, Math.max(now, lineage.head.time()) + HOLD, newCluster);
    lineage.objects.place(hold);
    try {
      if (lineage.objects.floor() > from) {
        throw FurrowException.refused(Times.format(time) + " has left the restore window");
      }
      holdFiles(new Archive(store, newCluster, identityFolder), whole);
    } catch (FurrowException e) {
      lineage.objects.release(hold);
      throw e;
    }
    new Origin(
            new ArchiveUrl(wish.source()),
            lineage.objects.cluster,
            time,
            point.id(),
            catalog.shardMap(),
            shards,
            hold,
            whole)
        .write(identityFolder);
    Backup backup =
        new Backup(
            Backup.FORMAT,
            lineage.objects.cluster,
            time,
            Backup.File.write(
                identityFolder.resolve(Backup.CATALOG), out -> out.write(catalog.encode())),
            Backup.File.write(identityFolder.resolve(Backup.ANSWERS), out -> out.write(answers)),
            shards.stream().map(shard -> new Backup.Shard(shard.position(), List.of())).toList());
    new RestorePoint(wish.source(), backup, wish.confirmation()).write(identityFolder);
  }

  private void holdFiles(Archive archive, boolean whole) {
    Set<String> fetched = new HashSet<>();
    Set<String> left = new HashSet<>();
    Lookahead.inOrder(
        shards,
        _ -> 0,
        shard -> lineage.objects.contentsOf(shard.base()),
        contents -> {
          contents.files().forEach(file -> fetched.add(file.sha256()));
          contents.archived().forEach(file -> (whole ? fetched : left).add(file.sha256()));
        });
    Lookahead.runAll(List.copyOf(fetched), sha256 -> archive.read(sha256, 0, 1));
    if (!left.isEmpty()) {
      archive.hold(Origin.ROOT, left);
    }
  }
}
