package dev.furrow.backup;

import dev.furrow.core.Json;
import dev.furrow.core.ShardMap;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.core.backup.Backup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where in an archive a restored cluster's shards come from. It is kept with the cluster's
 * identity.
 *
 * @param whole whether runs that the original kept only in the archive are fetched too
 * @param unheld whether the archive refused the hold
 */
record Origin(
    ArchiveUrl url,
    String cluster,
    long time,
    Point.Id point,
    ShardMap map,
    List<Shard> shards,
    BackupObjects.Hold hold,
    boolean whole,
    boolean unheld) {
  private static final String FILE = "origin.json";

  /** A shard's log from its base through {@code position}, of which its parent had a part. */
  record Shard(int id, Base base, long position, long parentsPosition) {}

  /**
   * Whether one shard's log serves for another's. That goes for its ancestors, and for the
   * descendants that shipped its last entries, of which the lowest is taken.
   */
  static boolean serves(ShardMap map, int shipped, int wanted) {
    return map.rangeOf(shipped).contains(map.rangeOf(wanted).first());
  }

  static @Nullable Origin read(Path identityFolder) throws IOException {
    Path file = identityFolder.resolve(FILE);
    return Files.exists(file) ? Json.read(Files.readAllBytes(file), Origin.class) : null;
  }

  void write(Path identityFolder) throws IOException {
    Backup.File.write(identityFolder.resolve(FILE), out -> out.write(Json.bytes(this)));
  }
}
