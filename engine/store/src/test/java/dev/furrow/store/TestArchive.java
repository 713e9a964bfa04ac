package dev.furrow.store;

import dev.furrow.archive.Archive;
import dev.furrow.archive.ObjectStore;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.store.bytes.ArchiveCache;
import dev.furrow.store.bytes.ArchivedFile;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.SequencedMap;
import java.util.Set;

/** An archive in a folder that takes whatever it is offered, behind a cache of four chunks. */
final class TestArchive implements ArchivedRuns.Custodian, ArchiveCache.Origin {
  final ArchiveCache cache;
  private final Archive archive;
  private final Set<String> taken = new HashSet<>();

  /** Since it was last away. */
  boolean hasJustTaken;

  private volatile boolean isAway;

  TestArchive(Path folder) {
    archive = new Archive(ObjectStore.at(ArchiveUrl.of(folder)), "test", folder);
    cache = new ArchiveCache(this, folder.resolve("cache"), 256 << 10);
  }

  @Override
  public boolean takes(SequencedMap<FileSet.File, Path> files) {
    files.forEach((file, path) -> archive.upload(file.sha256(), path));
    files.keySet().forEach(file -> taken.add(file.sha256()));
    hasJustTaken = true;
    return true;
  }

  @Override
  public boolean isSet() {
    return true;
  }

  @Override
  public Archive find() {
    return isAway ? null : archive;
  }

  void emptyCache() {
    taken.forEach(
        sha256 -> new ArchivedFile(new FileSet.File(sha256, 1), cache).damaged("forget it"));
    cache.suspects().clear();
  }

  /** Fails if the work reads an archived file, even one that was cached. */
  void whileAway(Runnable work) {
    emptyCache();
    isAway = true;
    work.run();
    isAway = false;
    hasJustTaken = false;
  }
}
