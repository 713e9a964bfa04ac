package dev.furrow.server.archive;

import static dev.furrow.archive.ObjectStore.LABEL;

import dev.furrow.archive.Archive;
import dev.furrow.archive.ArchiveException;
import dev.furrow.archive.ObjectStore;
import dev.furrow.catalog.Catalog;
import dev.furrow.core.DataPlace;
import dev.furrow.core.FurrowException;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.store.FileTrees;
import dev.furrow.store.bytes.ArchiveCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's one connection to the archive that its catalog names, made on first use. */
public final class NodeArchive implements ArchiveCache.Origin, AutoCloseable {
  private final Supplier<Catalog> catalog;
  private final Path scratch;
  private final ArchiveCache cache;
  private @Nullable Archive archive;

  public NodeArchive(Supplier<Catalog> catalog, Path dataFolder) throws IOException {
    this.catalog = catalog;
    scratch = DataPlace.ARCHIVE_SCRATCH.in(dataFolder);
    FileTrees.delete(scratch);
    Files.createDirectories(scratch);
    // Its index takes a 400th of this from the heap.
    long cacheBytes =
        Math.min(8 * Runtime.getRuntime().maxMemory(), scratch.toFile().getUsableSpace() / 20);
    cache =
        new ArchiveCache(
            this, scratch.resolve("cache"), Long.getLong("furrow.archiveCacheBytes", cacheBytes));
  }

  public ArchiveCache cache() {
    return cache;
  }

  @Override
  public boolean isSet() {
    return catalog.get().archive() != null;
  }

  @Override
  public synchronized @Nullable Archive find() {
    Catalog now = catalog.get();
    if (archive == null && now.created() && now.archive() instanceof ArchiveSettings settings) {
      archive = new Archive(ObjectStore.labelledAt(settings.url()), now.cluster().id(), scratch);
    }
    return archive;
  }

  /** A folder that is emptied when the node starts. */
  Path scratch() {
    return scratch;
  }

  /** Like {@link #find}, but it throws unless this node sees the place that was prepared. */
  @Nullable Archive findLabelled() {
    Archive found = find();
    if (found != null && found.objects().get(LABEL) == null) {
      throw ArchiveException.unlabelled();
    }
    return found;
  }

  /** Creates a new archive's folder, and refuses a place that can't do all that an archive must. */
  public static void prepare(ArchiveUrl url) {
    String key = "probes/" + UUID.randomUUID();
    try (ObjectStore objects = ObjectStore.at(url)) {
      if (url.isFolder()) {
        Files.createDirectories(url.folder());
      }
      objects.putIfAbsent(key, new byte[1]);
      boolean works =
          !objects.putIfAbsent(key, new byte[2])
              && objects.get(key) != null
              && objects.keys("probes/").contains(key);
      objects.delete(key);
      if (!works) {
        throw FurrowException.refused(
            url + " can't be an archive: it must obey If-None-Match, and list what was just put");
      }
      objects.putIfAbsent(LABEL, new byte[0]);
    } catch (ArchiveException e) {
      throw FurrowException.refused(e.getMessage());
    } catch (IOException e) {
      throw FurrowException.refused("the folder of " + url + " can't be created: " + e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    cache.close();
    if (archive != null) {
      archive.close();
    }
  }
}
