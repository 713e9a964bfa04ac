package dev.furrow.backup;

import dev.furrow.catalog.Catalog;
import dev.furrow.core.ShardMap;
import dev.furrow.core.backup.Backup;
import dev.furrow.core.backup.RestorePoint;
import dev.furrow.replication.Seed;
import dev.furrow.store.Progress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives a restored cluster's new copies their shards from a backup in a folder. */
public final class FolderSeeds implements Seed.Source {
  private final RestorePoint point;
  private final Supplier<Catalog> catalog;

  private FolderSeeds(RestorePoint point, Supplier<Catalog> catalog) {
    this.point = point;
    this.catalog = catalog;
  }

  /** Null unless the cluster was restored from a folder. */
  public static @Nullable FolderSeeds of(Path identityFolder, Supplier<Catalog> catalog)
      throws IOException {
    return RestorePoint.read(identityFolder) instanceof RestorePoint point
            && Origin.read(identityFolder) == null
        ? new FolderSeeds(point, catalog)
        : null;
  }

  @Override
  public @Nullable Seed of(int shard) {
    List<Backup.Shard> shards = point.backup().shards();
    int founded = catalog.get().cluster().shards();
    int place = new ShardMap(founded, shards.size() - founded).ids().indexOf(shard);
    if (place < 0 || shards.get(place).position() == 0) {
      return null;
    }
    return new Seed() {
      @Override
      public Progress copyTo(Path folder) throws IOException {
        point.copyShard(place, folder);
        return end();
      }

      @Override
      public Progress end() {
        return new Progress(shards.get(place).position(), point.backup().time());
      }
    };
  }

  @Override
  public String remedy() {
    return "put the backup at " + point.folder();
  }
}
