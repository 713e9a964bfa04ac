package dev.furrow.timeline.leader;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.Backup;
import dev.furrow.core.backup.RestorePoint;
import dev.furrow.net.ClusterIdentity;
import dev.furrow.registry.Command;
import dev.furrow.registry.RestorePlan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The first entries of a registry: they create the cluster, empty or from a backup. */
final class Genesis {
  private final ClusterIdentity identity;
  private final Path identityFolder;
  private @Nullable RestorePlan restoring;

  Genesis(ClusterIdentity identity, Path identityFolder) {
    this.identity = identity;
    this.identityFolder = identityFolder;
  }

  /** What to propose to a registry whose cluster is not created yet. */
  Command next(Catalog soFar, long now) {
    if (restoring == null) {
      restoring = planRestore();
    }
    return restoring == null ? createCluster() : restoring.next(soFar, now);
  }

  private @Nullable RestorePlan planRestore() {
    try {
      RestorePoint point = RestorePoint.read(identityFolder);
      if (point == null) {
        return null;
      }
      return new RestorePlan(
          createCluster(),
          Catalog.decode(point.catalogIn(identityFolder)),
          point.backup().time(),
          point.backup().shards().stream().map(Backup.Shard::position).toList(),
          point.answersIn(identityFolder),
          point.nothingLost());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Command.CreateCluster createCluster() {
    List<NodeRecord> founders =
        identity.founders().stream()
            .map(
                f ->
                    new NodeRecord(
                        f.name(), f.address().host(), f.address().port(), f.zone(), false))
            .toList();
    return new Command.CreateCluster(
        identity.id().toString(),
        identity.shards(),
        identity.copies(),
        founders,
        identity.adminTokenHash(),
        ArchiveSettings.read(identityFolder));
  }
}
