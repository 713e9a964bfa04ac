package dev.furrow.backup;

import static dev.furrow.backup.BackupObjects.unlessLost;

import dev.furrow.archive.ObjectStore;
import dev.furrow.catalog.Catalog;
import dev.furrow.core.FurrowException;
import dev.furrow.core.TimeRange;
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
    if (of(cluster) instanceof Lineage lineage
        && unlessLost(lineage::newest) instanceof Lineage.Newest newest) {
      return newest;
    }
    BackupObjects objects = new BackupObjects(store, cluster);
    for (Chapter chapter : objects.chapters().reversed()) {
      var catalog = unlessLost(() -> objects.registryAtStartOf(chapter).catalog());
      if (catalog != null) {
        return new Lineage.Newest(catalog, false);
      }
    }
    return null;
  }

  /** The last that a cluster recorded before a recovery. Null if that has been pruned. */
  Lineage.@Nullable Newest beforeRecovery(Catalog recovered, TimeRange lost) {
    try {
      return of(recovered.cluster().id()) instanceof Lineage lineage
          ? lineage.newestBy(lost.to() - 1)
          : null;
    } catch (LostObjectException _) {
      return new Lineage.Newest(recovered, false);
    }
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
