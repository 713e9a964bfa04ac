package dev.furrow.acceptance;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Keeps a live copy from writing its next manifest. */
final class StuckStore {
  private StuckStore() {}

  /** Returns the folder to delete, for the copy to go on. */
  static Path obstruct(Path manifest) throws IOException {
    Path obstacle = manifest.resolveSibling("manifest.draft");
    await().ignoreExceptions().until(() -> Files.createDirectories(obstacle.resolve("x")) != null);
    // After what looks like a torn edit, the copy must write a new file, and that name is taken.
    Files.write(manifest, new byte[1 << 16], StandardOpenOption.APPEND);
    return obstacle;
  }
}
