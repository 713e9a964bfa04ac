package dev.furrow.backup;

import static dev.furrow.backup.BackupObjects.unlessLost;

import dev.furrow.archive.ObjectStore;
import dev.furrow.catalog.Catalog;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.core.backup.RestoreOptions;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The clusters that have written to one archive. A drill leaves the same objects as a successor, so
 * only the operator can choose among them.
 */
final class Lineages {
  final List<String> clusters;
  private final ObjectStore store;

  Lineages(ObjectStore store) {
    this.store = store;
    clusters = BackupObjects.clustersIn(store);
  }

  Lineage choose(RestoreOptions wish) {
    if (wish.cluster() == null && clusters.size() > 1) {
      throw FurrowException.refused(
          "several clusters have written to %s; add one of: %s"
              .formatted(
                  wish.source(),
                  clusters.stream()
                      .map(cluster -> "--from-cluster " + describe(cluster))
                      .collect(Collectors.joining("; "))));
    }
    for (String cluster : clusters) {
      if ((wish.cluster() == null || wish.cluster().equals(cluster))
          && of(cluster) instanceof Lineage found
          && found.head.through() > 0) {
        return found;
      }
    }
    throw FurrowException.refused(
        wish.source()
            + " has no restore point"
            + (wish.cluster() == null ? "" : " of that cluster"));
  }

  /** Null if none of its snapshots of the registry can be read. */
  Lineage.@Nullable Newest newestOf(String cluster) {
    return newestOf(cluster, Times.NEVER);
  }

  /** The same of what it recorded before a time. */
  Lineage.@Nullable Newest newestOf(String cluster, long before) {
    BackupObjects objects = new BackupObjects(store, cluster);
    Lineage lineage = Lineage.of(objects, before);
    Lineage.Newest newest = lineage == null ? null : unlessLost(lineage::newest);
    if (newest != null && newest.isWhole()) {
      return newest;
    }
    long reached = lineage == null || newest == null ? Times.BEGINNING : lineage.head.time();
    for (Chapter chapter : objects.chaptersBeside(objects.abandoned()).reversed()) {
      if (reached < chapter.start()
          && chapter.start() < before
          && unlessLost(() -> objects.registryAtStartOf(chapter).catalog())
              instanceof Catalog later) {
        return new Lineage.Newest(later, false);
      }
    }
    return newest;
  }

  /** The ends of what a recovery left behind at later times than its own. */
  DeadEnds abandonedBy(String cluster, long recovery) {
    BackupObjects objects = new BackupObjects(store, cluster);
    return objects.abandoned().stream()
        .filter(history -> history.since() == recovery)
        .map(
            history ->
                DeadEnds.of(unlessLost(() -> Lineage.ofAbandoned(objects, history).newest())))
        .reduce(DeadEnds.NONE, DeadEnds::and);
  }

  /** Whether a cluster recorded anything before a time, which has not been pruned. */
  boolean reachesBack(String cluster, long before) {
    BackupObjects objects = new BackupObjects(store, cluster);
    long floor = objects.floor();
    return floor < before
        && objects.chapters().stream().anyMatch(one -> one.start() < before && one.end() > floor);
  }

  /** The last that a cluster recorded before a time. Null if that is pruned or lost. */
  @Nullable Catalog catalogBefore(String cluster, long time) {
    return of(cluster) instanceof Lineage lineage
            && unlessLost(() -> lineage.newestBy(time - 1)) instanceof Lineage.Newest found
        ? found.catalog()
        : null;
  }

  /** Its id, its instants, and the cluster and instant that it forked from. */
  String describe(String cluster) {
    String instants =
        of(cluster) instanceof Lineage lineage && lineage.head.through() > 0
            ? Times.format(lineage.start()) + " to " + Times.format(lineage.head.through())
            : "no restore point";
    String origin =
        newestOf(cluster) instanceof Lineage.Newest newest
            ? newest
                .catalog()
                .auditLog()
                .restores()
                .map(entry -> "restored " + entry.detail().split(";", 2)[0])
                .findFirst()
                .orElse("an original")
            : "unreadable";
    return "%s (%s, %s)".formatted(cluster, origin, instants);
  }

  private @Nullable Lineage of(String cluster) {
    return Lineage.of(new BackupObjects(store, cluster));
  }
}
