package dev.furrow.bench;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;

import dev.furrow.local.PageCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A stopped cluster and broker, kept as the set-up left them, for every run to start from. */
final class Prepared {
  private static final List<String> PARTS =
      List.of(Testbed.CLUSTER_FOLDER, Testbed.BROKER_FOLDER, Testbed.ARCHIVE_FOLDER);

  private final Path dir;
  private final Path kept;

  Prepared(Path dir) {
    this.dir = dir;
    this.kept = dir.resolve("prepared");
  }

  boolean exists() {
    return Files.exists(kept);
  }

  void keep() {
    try {
      Path draft = Files.createTempDirectory(dir, "prepared");
      for (String part : PARTS) {
        if (Files.exists(dir.resolve(part))) {
          Files.move(dir.resolve(part), draft.resolve(part));
        }
      }
      Files.move(draft, kept);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Replaces what the last run left, and leaves none of the data in the page cache. */
  void restore() {
    PARTS.stream().map(dir::resolve).filter(Files::exists).forEach(Testbed::delete);
    try (Stream<Path> files = Files.walk(kept)) {
      for (Path file : files.skip(1).toList()) {
        restore(file, kept.relativize(file));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Neither a store nor an archive changes a file that it has, so those need not be copied. */
  private void restore(Path file, Path name) throws IOException {
    Path copy = dir.resolve(name);
    boolean isFile = Files.isRegularFile(file);
    boolean isInStore = name.getNameCount() > 2 && name.getName(2).toString().equals("shards");
    if (isFile && (isInStore || name.startsWith(Testbed.ARCHIVE_FOLDER))) {
      Files.createLink(copy, file);
    } else {
      Files.copy(file, copy, COPY_ATTRIBUTES);
    }
    if (isFile) {
      try (FileChannel channel = FileChannel.open(copy)) {
        channel.force(false);
      }
      PageCache.evict(copy); // A failure shows in the run's audit of the caches.
    }
  }
}
