package dev.furrow.backup;

import dev.furrow.archive.Archive;
import dev.furrow.catalog.Catalog;
import java.time.Duration;
import java.util.List;

/**
 * Deletes what no instant of the restore window needs. Any number may run, and stop at any step.
 */
public final class Pruner {
  static final String ROOTS = "bases/";

  private Pruner() {}

  /** Whether a log or a base that was begun by some time has yet to be pruned. */
  public static boolean keepsAnyFrom(long time, Archive archive, String cluster) {
    BackupObjects objects = new BackupObjects(archive.objects(), cluster);
    return objects.chapters().stream().anyMatch(chapter -> chapter.start() <= time)
        || objects.abandoned().stream().anyMatch(history -> history.since() <= time)
        || archive.roots(ROOTS).stream()
            .anyMatch(root -> BackupObjects.timeOf(root.substring(ROOTS.length())) <= time);
  }

  /** The roots of a cluster's bases, as the bases' own records name them. */
  public static List<String> rootsOfBases(Archive archive, String cluster) {
    return new BackupObjects(archive.objects(), cluster)
        .bases().stream().map(base -> ROOTS + base).toList();
  }

  /** Then deletes the logs and points of such chapters whose upload ended after the pruning. */
  public static void deleteStrays(long time, Archive archive, String cluster) {
    new BackupObjects(archive.objects(), cluster).emptyChaptersBefore(time + 1);
  }

  /** The other clusters that have restore points in an archive. */
  public static List<String> othersIn(Archive archive, String cluster) {
    return BackupObjects.clustersIn(archive.objects()).stream()
        .filter(other -> !other.equals(cluster))
        .toList();
  }

  /**
   * The archive's collector then deletes the files that only the pruned bases named. Nothing goes
   * before a recovery is confirmed, since only the old points have its {@link LostWithdrawals}.
   */
  public static void prune(Archive archive, Catalog catalog, long now, Duration window) {
    if (!LostWithdrawals.mayBeOwed(catalog)) {
      prune(archive, catalog.cluster().id(), now, window);
    }
  }

  static void prune(Archive archive, String cluster, long now, Duration window) {
    BackupObjects objects = new BackupObjects(archive.objects(), cluster);
    Lineage lineage = Lineage.of(objects);
    if (lineage == null) {
      return;
    }
    // Points that are dated ahead are an abandoned history's, until the writer sets that aside.
    long oldest = Math.min(now, lineage.firstWithin(window));
    if (lineage.lastBy(oldest, lineage.head.id()) instanceof Point point) {
      objects.raiseFloor(
          point.tracks().stream()
              .mapToLong(track -> track.base() instanceof Base base ? base.time() : track.since())
              .reduce(point.id().chapter().start(), Math::min));
    }
    long floor = objects.floor();
    if (floor > now) {
      return;
    }
    List<BackupObjects.Hold> holds = objects.holds();
    long cutoff =
        holds.stream()
            .filter(hold -> hold.expiry() > now)
            .mapToLong(BackupObjects.Hold::from)
            .reduce(floor, Math::min);
    holds.stream().filter(hold -> hold.from() < cutoff).forEach(objects::release);
    objects.chapters().stream().filter(chapter -> chapter.end() <= cutoff).forEach(objects::delete);
    objects.deleteBasesBefore(cutoff);
    CallsAhead.runAll(
        archive.roots(ROOTS).stream()
            .filter(root -> BackupObjects.timeOf(root.substring(ROOTS.length())) < cutoff)
            .toList(),
        archive::release);
    for (AbandonedHistory history : objects.abandoned()) {
      if (history.hasEndedBy(cutoff)) {
        history.chapters().forEach(objects::delete);
        CallsAhead.runAll(history.bases(), objects::deleteBase);
        CallsAhead.runAll(history.bases(), base -> archive.release(ROOTS + base));
        objects.forget(history);
      }
    }
  }
}
