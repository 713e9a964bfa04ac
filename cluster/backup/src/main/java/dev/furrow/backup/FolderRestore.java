package dev.furrow.backup;

import dev.furrow.archive.ObjectStore;
import dev.furrow.catalog.Catalog;
import dev.furrow.core.FurrowException;
import dev.furrow.core.backup.Backup;
import dev.furrow.core.backup.RestoreOptions;
import dev.furrow.core.backup.RestorePoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** What {@code init} does for a restore from a folder. Nodes then use {@link FolderSeeds}. */
public final class FolderRestore {
  private final RestoreOptions wish;
  private final Path folder;
  private final Backup backup;
  private @Nullable Sequel sequel;

  public FolderRestore(RestoreOptions wish) throws IOException {
    this.wish = wish;
    folder = Path.of(wish.source());
    backup = Backup.read(folder);
  }

  public int shardCount() {
    return backup.shards().size();
  }

  /** Reads every file. */
  public void verify() throws IOException {
    backup.verify(folder);
    var _ = catalog().cluster().level(); // It throws for a later release's.
  }

  /** The new cluster's archive may be the original's, and then knows what followed the backup. */
  public void consult(ObjectStore archive) throws IOException {
    if (!BackupObjects.clustersIn(archive).isEmpty()) {
      sequel = Sequel.of(catalog(), backup.time(), archive, wish);
    }
  }

  public void prepare(Path identityFolder) throws IOException {
    if (sequel == null && !wish.served().isEmpty()) {
      throw FurrowException.badInput(
          "with a folder, --served needs the --archive that has that cluster");
    }
    Backup.File catalog = backup.catalog();
    if (sequel instanceof Sequel known) {
      catalog =
          Backup.File.write(
              identityFolder.resolve(Backup.CATALOG), out -> out.write(known.catalog().encode()));
    } else {
      catalog.copy(folder, identityFolder);
    }
    if (backup.answers() instanceof Backup.File answers) {
      answers.copy(folder, identityFolder);
    }
    Backup amended =
        new Backup(
            backup.format(),
            backup.cluster(),
            backup.time(),
            catalog,
            backup.answers(),
            backup.shards());
    RestorePoint.of(wish, amended, sequel == null ? null : sequel.doubt()).write(identityFolder);
  }

  private Catalog catalog() throws IOException {
    return Catalog.decode(Files.readAllBytes(folder.resolve(Backup.CATALOG)));
  }
}
