package dev.furrow.replication.node;

import dev.furrow.core.FileDigests;
import dev.furrow.core.backup.Lease;
import dev.furrow.store.CorruptStoreException;
import dev.furrow.store.bytes.FileOutput;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The files of a store that is being copied here. They outlast a broken copy and a restart, and
 * serve the next attempt, from whichever peer. A file ends in {@code .part} until it is whole,
 * synced and, if it has a SHA-256, verified.
 */
final class IncomingFiles {
  private static final String PART = ".part";
  private static final long SPARE_BYTES = 256 << 20;

  interface Source {
    /** Writes a file, by its index, from an offset to its end. */
    void copy(int file, long offset, Sink out) throws IOException;
  }

  interface Sink {
    void write(byte[] bytes, int offset, int length) throws IOException;
  }

  private final Path folder;
  private final List<Path> ownStores;

  /** The files that this attempt has found to have their SHA-256. */
  private final Set<String> verified = new HashSet<>();

  /**
   * @param ownStores outdated or damaged, but most of their files may be the very ones wanted
   */
  IncomingFiles(Path folder, List<Path> ownStores) {
    this.folder = folder;
    this.ownStores = ownStores;
  }

  /**
   * Fetches what is missing of a store's files, and links them all into an empty folder.
   *
   * @return the names of those that it has not just verified
   */
  Set<String> gather(List<Lease.File> files, Source source, Path store) throws IOException {
    Files.createDirectories(folder);
    // The last is the manifest, whose name says nothing of its bytes.
    keepOnly(files.subList(0, files.size() - 1));
    Map<Long, List<File>> own = ownFilesBySize();
    long missing = 0;
    for (Lease.File file : files) {
      if (!Files.exists(whole(file)) && !adopt(own.getOrDefault(file.bytes(), List.of()), file)) {
        missing += file.bytes() - part(whole(file)).toFile().length();
      }
    }
    // Filling the disk would stop the write-ahead log, and with it the node's healthy copies.
    if (Files.getFileStore(folder).getUsableSpace() < missing + SPARE_BYTES) {
      throw new IOException("no room in " + store + " for " + missing + " bytes");
    }
    for (int index = 0; index < files.size(); index++) {
      Lease.File file = files.get(index);
      while (!Files.exists(whole(file))) {
        fetch(file, index, source);
      }
      Files.createLink(store.resolve(file.name()), whole(file));
    }
    return files.stream()
        .filter(file -> !verified.contains(file.sha256()))
        .map(Lease.File::name)
        .collect(Collectors.toSet());
  }

  /** After the store has proved damaged: the next attempt verifies each file again, or drops it. */
  void doubt() throws IOException {
    for (Path path : list()) {
      if (!path.toString().endsWith(PART)) {
        Files.move(path, part(path));
      }
    }
  }

  private void keepOnly(List<Lease.File> files) throws IOException {
    Set<Path> useful = new HashSet<>();
    for (Lease.File file : files) {
      useful.add(whole(file));
      if (file.sha256() != null) {
        useful.add(part(whole(file)));
      }
    }
    for (Path path : list()) {
      if (!useful.contains(path)) {
        Files.delete(path);
      }
    }
  }

  /** Each copy has names of its own for the same files. */
  private Map<Long, List<File>> ownFilesBySize() {
    return ownStores.stream()
        .flatMap(store -> Stream.ofNullable(store.toFile().listFiles()).flatMap(Stream::of))
        .collect(Collectors.groupingBy(File::length));
  }

  private boolean adopt(List<File> candidates, Lease.File file) throws IOException {
    for (File own : candidates) {
      if (linkIfIntact(own.toPath(), file)) {
        Files.deleteIfExists(part(whole(file)));
        return true;
      }
    }
    return false;
  }

  private boolean linkIfIntact(Path own, Lease.File file) {
    try {
      if (file.sha256() == null || !FileDigests.of(own).equals(file.sha256())) {
        return false;
      }
      Files.createLink(whole(file), own);
      verified.add(file.sha256());
      return true;
    } catch (IOException unreadable) {
      return false;
    }
  }

  /** Drops the file if what an earlier attempt left of it was wrong, as after a power cut. */
  private void fetch(Lease.File file, int index, Source source) throws IOException {
    Path part = part(whole(file));
    long kept;
    String sha256;
    try (FileOutput out = FileOutput.resumed(part)) {
      kept = out.position();
      try {
        source.copy(index, kept, out::write);
      } finally {
        out.sync();
      }
      sha256 = out.sha256();
    }
    if (sha256.equals(file.sha256())) {
      verified.add(sha256);
    }
    if (file.sha256() == null || sha256.equals(file.sha256())) {
      Files.move(part, whole(file));
      return;
    }
    Files.delete(part);
    if (kept == 0) {
      throw new CorruptStoreException(part, "it has not the SHA-256 that its peer gave");
    }
  }

  private Path whole(Lease.File file) {
    return folder.resolve(file.sha256() == null ? file.name() : file.sha256());
  }

  private static Path part(Path whole) {
    return whole.resolveSibling(whole.getFileName() + PART);
  }

  private List<Path> list() throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.toList();
    }
  }
}
