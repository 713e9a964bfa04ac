package dev.furrow.store;

import dev.furrow.store.pacing.Background;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** What the JDK lacks for folders. */
public final class FileTrees {
  private FileTrees() {}

  public static void delete(Path root) throws IOException {
    if (Files.exists(root)) {
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.toList().reversed()) {
          // Some file systems discard the blocks at once, which holds up reads as a write does.
          Background.paceDisk(path.toFile().length() / 8);
          Files.deleteIfExists(path);
        }
      }
    }
  }
}
