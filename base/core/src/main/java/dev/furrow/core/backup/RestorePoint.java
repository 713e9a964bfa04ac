package dev.furrow.core.backup;

import dev.furrow.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The backup that a cluster starts from. It is kept with the cluster's identity, along with the
 * backup's catalog, so that whichever node founds the registry has both.
 *
 * @param folder where nodes find the shards' files, or else the archive's URL
 * @param nothingLost the operator's reason, if the restore is confirmed in advance
 * @param doubt why it can't be
 */
public record RestorePoint(
    String folder, Backup backup, @Nullable String nothingLost, @Nullable String doubt) {
  private static final String FILE = "restore.json";

  public static RestorePoint of(RestoreOptions wish, Backup backup, @Nullable String doubt) {
    return new RestorePoint(
        wish.source(), backup, doubt == null ? wish.confirmation() : null, doubt);
  }

  /** Returns null for a cluster that starts empty. */
  public static @Nullable RestorePoint read(Path identityFolder) throws IOException {
    Path path = identityFolder.resolve(FILE);
    return Files.exists(path) ? Json.read(Files.readAllBytes(path), RestorePoint.class) : null;
  }

  public void write(Path identityFolder) throws IOException {
    Backup.File.write(identityFolder.resolve(FILE), out -> out.write(Json.bytes(this)));
  }

  public byte[] catalogIn(Path identityFolder) throws IOException {
    return contentOf(backup.catalog(), identityFolder);
  }

  public byte @Nullable [] answersIn(Path identityFolder) throws IOException {
    return backup.answers() == null ? null : contentOf(backup.answers(), identityFolder);
  }

  private static byte[] contentOf(Backup.File file, Path identityFolder) throws IOException {
    file.verify(identityFolder);
    return Files.readAllBytes(identityFolder.resolve(file.name()));
  }

  /** Copies a shard's store into an empty folder. */
  public void copyShard(int shard, Path to) throws IOException {
    for (Backup.File file : backup.shards().get(shard).files()) {
      file.copy(Backup.folderOf(Path.of(folder), shard), to);
    }
    backup.requireSameInstant(shard, to);
  }
}
