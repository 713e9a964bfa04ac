package dev.furrow.backup;

import static dev.furrow.backup.BackupObjects.unlessLost;

import dev.furrow.archive.Archive;
import dev.furrow.catalog.Catalog;
import dev.furrow.core.TimeRange;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The points that a recovery left behind although they are dated after it, since their time had
 * leapt. By their times they would pass for the newest. They restore nothing, and are kept for a
 * window, as one of the {@link DeadEnds}.
 *
 * @param since the recovery's time. Earlier points of these chapters still count.
 * @param foundAt the recovered cluster's time when it found them
 * @param bases those that are dated after {@code foundAt}. The others are pruned in their turn.
 */
record AbandonedHistory(
    long since,
    long foundAt,
    Point.Id head,
    boolean hasDamageAfterHead,
    List<Chapter> chapters,
    List<String> bases) {

  /**
   * Null unless the newest point is dated after a recovery that it surely does not know of. A
   * recovery opens a chapter, so the chapter's snapshot tells.
   */
  static @Nullable AbandonedHistory find(Lineage lineage, TimeRange lost, LongSupplier clock) {
    BackupObjects objects = lineage.objects;
    if (lineage.head.time() < lost.to()
        || !(lossesKnownTo(lineage.head.id().chapter(), objects) instanceof List<TimeRange> known)
        || known.contains(lost)) {
      return null;
    }
    List<Chapter> chapters =
        lineage.chapters.stream()
            .filter(one -> one.end() > lost.to())
            .filter(
                one ->
                    !(lossesKnownTo(one, objects) instanceof List<TimeRange> its
                        && its.contains(lost)))
            .toList();
    List<String> bases =
        Stream.concat(
                objects.bases().stream(),
                Archive.roots(objects.store, objects.cluster, Pruner.ROOTS).stream()
                    .map(root -> root.substring(Pruner.ROOTS.length())))
            .distinct()
            .toList();
    // Read after the listing, so that no base of the recovered cluster is later.
    long now = clock.getAsLong();
    return new AbandonedHistory(
        lost.to(),
        now,
        lineage.head.id(),
        lineage.hasDamageAfterHead,
        chapters,
        bases.stream().filter(base -> BackupObjects.timeOf(base) > now).toList());
  }

  private static @Nullable List<TimeRange> lossesKnownTo(Chapter chapter, BackupObjects objects) {
    return unlessLost(() -> objects.registryAtStartOf(chapter).catalog()) instanceof Catalog catalog
        ? catalog.cluster().lost()
        : null;
  }

  boolean has(Point.Id point) {
    return point.time() >= since && chapters.contains(point.chapter());
  }

  boolean hasAllOf(Chapter chapter) {
    return has(new Point.Id(chapter, chapter.start()));
  }

  /** Whether a pruning up to a time takes all that the recovered cluster shares with it. */
  boolean hasEndedBy(long cutoff) {
    return foundAt < cutoff
        && chapters.stream().allMatch(one -> one.start() >= since || one.end() <= cutoff);
  }
}
