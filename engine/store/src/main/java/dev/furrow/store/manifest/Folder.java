package dev.furrow.store.manifest;

import dev.furrow.store.FileSet;
import dev.furrow.store.Progress;
import dev.furrow.store.Segment;
import dev.furrow.store.Snapshot;
import dev.furrow.store.bytes.ArchiveCache;
import dev.furrow.store.bytes.ArchivedFile;
import dev.furrow.store.bytes.ByteSource;
import dev.furrow.store.bytes.DiskReads;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.bytes.LocalFile;
import dev.furrow.store.segment.CarriedRows;
import dev.furrow.store.segment.SegmentInfo;
import dev.furrow.store.table.Companion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a store. The manifest changes in one step, after the segments that it names are
 * synced, so a crash at any point leaves the old store or the new one, and some files to sweep up.
 */
public final class Folder {
  private static final Logger LOG = LoggerFactory.getLogger(Folder.class);
  private static final String MANIFEST = "manifest";
  private static final String SEGMENT = ".seg";
  private static final String SNAPSHOT = "snapshot-";

  private final Path path;
  private final Health health;
  private final ManifestFile manifestFile;

  /** The folders of snapshots, and files that could not be deleted, each with its last purge. */
  private final Map<Path, Long> lingering = new ConcurrentHashMap<>();

  public Folder(Path path, Health health) {
    this.path = path.toAbsolutePath();
    this.health = health;
    manifestFile = new ManifestFile(this.path.resolve(MANIFEST));
  }

  Path path() {
    return path;
  }

  public Path segment(int tableId, long uid) {
    return path.resolve(Companion.filePrefix(tableId) + "-" + Long.toHexString(uid) + SEGMENT);
  }

  /** Reads the manifest, after writing a first one if the store is new. */
  Manifest openManifest() throws IOException {
    Files.createDirectories(path);
    if (list(path).stream()
        .map(Folder::name)
        .noneMatch(
            name ->
                name.equals(MANIFEST)
                    || name.endsWith(SEGMENT)
                    || name.endsWith(SpillFile.SUFFIX))) {
      writeManifest(Manifest.EMPTY);
      syncFolder(path.resolve(".."));
    }
    manifestFile.sync();

    return withFilesAtHand(readManifest());
  }

  /** An archived run whose files are all here is local, as in a store from a backup's folder. */
  private Manifest withFilesAtHand(Manifest manifest) throws IOException {
    Set<String> names = list(path).stream().map(Folder::name).collect(Collectors.toSet());
    Set<Long> away =
        manifest.segments().stream()
            .filter(file -> !names.contains(file.location()))
            .map(SegmentInfo::run)
            .collect(Collectors.toSet());
    List<SegmentInfo> files =
        manifest.segments().stream()
            .map(file -> away.contains(file.run()) ? file : file.with(null))
            .toList();
    return manifest.with(manifest.closedAt(), files, manifest.dictionaries());
  }

  Manifest readManifest() throws IOException {
    Path file = path.resolve(MANIFEST);
    Manifest manifest = ManifestFile.decode(DiskReads.whole(file, health), this);
    if (manifest == null) {
      throw health.damaged(file, "a bad checksum");
    }
    return manifest;
  }

  /** How far the store in a folder has flushed. It changes nothing, so the store may be open. */
  public static Progress flushedIn(Path path) throws IOException {
    return Files.exists(path.resolve(MANIFEST))
        ? new Folder(path, new Health()).readManifest().state().progress()
        : Progress.START;
  }

  void writeManifest(Manifest manifest) throws IOException {
    health.beforeManifestChanges();
    syncFolder(path); // the names of new segments must be durable before anything refers to them
    manifestFile.write(manifest);
  }

  public ByteSource open(Path file, long bytes) {
    return new LocalFile(file, bytes, health);
  }

  /** Checks that a segment is there and whole, and returns its path. */
  Path require(SegmentInfo entry) throws IOException {
    return require(entry.location(), entry.bytes());
  }

  Path require(String name, long bytes) throws IOException {
    Path file = path.resolve(name);
    if (!Files.exists(file) || Files.size(file) != bytes) {
      throw health.damaged(file, "it is missing or has the wrong size");
    }
    return file;
  }

  /** Deletes what a crash left behind: unlisted files, their sidecars, and snapshots. */
  void sweep(Manifest manifest) throws IOException {
    sweepDictionaries(manifest);
    Set<String> spills =
        manifest.spills().stream().map(SpillFile::fileName).collect(Collectors.toSet());
    Set<String> live =
        manifest.segments().stream()
            .filter(file -> !file.isArchived())
            .map(SegmentInfo::location)
            .collect(Collectors.toSet());
    List<String> carried = manifest.carried().stream().map(CarriedRows.Entry::fileName).toList();
    for (Path file : list(path)) {
      String owner = owningSegment(file);
      if (name(file).startsWith(SNAPSHOT)) {
        deleteSnapshot(file);
      } else if (name(file).contains(CarriedRows.SUFFIX) && !carried.contains(name(file))) {
        Files.delete(file);
      } else if (name(file).endsWith(SpillFile.SUFFIX)
          ? !spills.contains(name(file))
          : !owner.isEmpty() && !live.contains(owner)) {
        Files.delete(file);
      }
    }
  }

  /** Deletes the dictionary files that a manifest, which is surely on disk, does not list. */
  void sweepDictionaries(Manifest manifest) {
    List<String> live =
        manifest.dictionaries().stream().map(DictionaryFiles.Entry::fileName).toList();
    try {
      for (Path file : list(path)) {
        if (name(file).endsWith(DictionaryFiles.SUFFIX) && !live.contains(name(file))) {
          deleteOrNote(file);
        }
      }
    } catch (IOException e) {
      LOG.warn("Could not delete old dictionaries in {}", path, e);
    }
  }

  /** Deletes segments and their sidecars. What is left on failure goes at the next start. */
  void deleteSegments(List<Path> segments) {
    Set<String> names = segments.stream().map(Folder::name).collect(Collectors.toSet());
    try {
      for (Path file : names.isEmpty() ? List.<Path>of() : list(path)) {
        if (names.contains(owningSegment(file))) {
          deleteOrNote(file);
        }
      }
    } catch (IOException e) {
      LOG.warn("Could not delete old segments in {}", path, e);
    }
  }

  /** What is left on failure goes at the next start. */
  void deleteOrNote(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOG.warn("Could not delete {}", file, e);
      lingering.put(file, 0L);
    }
  }

  /** Whether it has files that are in no manifest any more, and may have escaped a purge. */
  boolean keepsFilesFromBefore(long purge) {
    return lingering.entrySet().stream()
        .anyMatch(kept -> kept.getValue() < purge && !Files.notExists(kept.getKey()));
  }

  /**
   * Makes hard links, which keep the files whatever compaction does next.
   *
   * @param withDerived whether sidecars and summaries are among them
   */
  Snapshot snapshot(Manifest manifest, ArchiveCache archive, boolean withDerived)
      throws IOException {
    Path folder = Files.createTempDirectory(path, SNAPSHOT);
    lingering.keySet().removeIf(Files::notExists);
    lingering.put(folder, manifest.purge().ended());
    try {
      List<Path> files = new ArrayList<>();
      Map<String, String> digests = new HashMap<>();
      for (SegmentInfo entry : manifest.segments()) {
        if (entry.isArchived()) {
          continue;
        }
        if (!entry.sha256().isEmpty()) {
          digests.put(entry.location(), entry.sha256());
        }
        Path segment = require(entry);
        files.add(Files.createLink(folder.resolve(segment.getFileName()), segment));
      }
      for (DictionaryFiles.Entry entry : manifest.dictionaries()) {
        Path file = require(entry.fileName(), entry.bytes());
        files.add(Files.createLink(folder.resolve(entry.fileName()), file));
      }
      for (CarriedRows.Entry entry : manifest.carried()) {
        Path file = require(entry.fileName(), entry.bytes());
        files.add(Files.createLink(folder.resolve(entry.fileName()), file));
      }
      for (SpillFile spill : manifest.spills()) {
        Path file = require(spill.fileName(), spill.bytes());
        files.add(Files.createLink(folder.resolve(spill.fileName()), file));
      }
      if (withDerived) {
        files.addAll(linkDerived(folder));
      }
      files.add(Files.write(folder.resolve(MANIFEST), manifest.encode()));
      return new LinkedSnapshot(manifest, archive, List.copyOf(files), digests, folder);
    } catch (IOException | RuntimeException e) {
      deleteSnapshot(folder);
      throw e;
    }
  }

  void fork(Snapshot snapshot, Path target) throws IOException {
    for (Path file : snapshot.files()) {
      Files.createLink(target.resolve(name(file)), file);
    }
    try (FileChannel manifest = FileChannel.open(target.resolve(MANIFEST))) {
      manifest.force(true);
    }
  }

  /** Drafts, and the sidecars of segments that are being written, may still change. */
  private List<Path> linkDerived(Path target) throws IOException {
    List<Path> links = new ArrayList<>();
    for (Path file : list(path)) {
      String name = name(file);
      boolean isSidecar =
          name.contains(SEGMENT + ".") && Files.exists(target.resolve(owningSegment(file)));
      if ((isSidecar || name.endsWith(".summary")) && !name.endsWith("draft")) {
        try {
          links.add(Files.createLink(target.resolve(name), file));
        } catch (NoSuchFileException _) {
          // It has just been replaced, and the new copy can build its own.
        }
      }
    }
    return links;
  }

  private record LinkedSnapshot(
      Manifest manifest,
      ArchiveCache archive,
      List<Path> files,
      Map<String, String> digests,
      Path folder)
      implements Snapshot {
    @Override
    public Progress progress() {
      return manifest.state().progress();
    }

    @Override
    public long purged() {
      return manifest.purge().ended();
    }

    @Override
    public SortedMap<String, ArchivedFile> archived() {
      SortedMap<String, ArchivedFile> byName = new TreeMap<>();
      for (SegmentInfo entry : manifest.segments()) {
        if (entry.archived() instanceof SegmentInfo.Archived archived) {
          byName.put(entry.location(), new ArchivedFile(entry.file(), archive));
          if (archived.sidecar() instanceof FileSet.File sidecar) {
            byName.put(
                entry.location() + "." + Segment.ARCHIVED_SIDECAR,
                new ArchivedFile(sidecar, archive));
          }
        }
      }
      return byName;
    }

    @Override
    public @Nullable String sha256(Path file) {
      return digests.get(name(file));
    }

    @Override
    public void close() {
      try {
        deleteSnapshot(folder);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static void deleteSnapshot(Path folder) throws IOException {
    if (Files.isDirectory(folder)) {
      for (Path file : list(folder)) {
        Files.deleteIfExists(file);
      }
      Files.deleteIfExists(folder);
    }
  }

  /** The name of the segment that a file is or is a sidecar of, or else "". */
  private static String owningSegment(Path file) {
    int end = name(file).indexOf(SEGMENT);
    return end < 0 ? "" : name(file).substring(0, end + SEGMENT.length());
  }

  private static String name(Path file) {
    return String.valueOf(file.getFileName());
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }

  static void syncFolder(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder)) {
      channel.force(true);
    }
  }
}
