package dev.furrow.backup;

import dev.furrow.archive.ObjectStore;
import org.jspecify.annotations.Nullable;

/**
 * What an archive can tell a node that starts about its cluster.
 *
 * @param exists whether the cluster has ever begun a chapter there
 * @param witness of the newest sound {@link Point}
 */
public record LastRecord(boolean exists, @Nullable String witness) {
  public static LastRecord of(ObjectStore store, String cluster) {
    BackupObjects objects = new BackupObjects(store, cluster);
    return Lineage.of(objects) instanceof Lineage lineage
        ? new LastRecord(true, lineage.head.witness())
        : new LastRecord(!objects.chapters().isEmpty(), null);
  }
}
