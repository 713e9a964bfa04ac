package dev.furrow.store.bytes;

import dev.furrow.core.FurrowException;
import dev.furrow.store.FileSet;
import java.io.IOException;
import java.nio.file.Path;

/** Writes another copy's files into a store's folder. */
public final class Downloads {
  private static final long SPARE_BYTES = 256 << 20;

  private Downloads() {}

  /** Filling the disk would stop the write-ahead log. */
  public static void requireRoom(FileSet files, Path folder) {
    if (folder.toFile().getUsableSpace() < 2 * files.bytes() + SPARE_BYTES) {
      throw FurrowException.unavailable(
          "no room in " + folder + " for " + files.bytes() + " bytes");
    }
  }

  /**
   * Syncs and verifies a new file, and returns its CRC-32C. After a failure the caller deletes it.
   */
  public static long fetch(FileSet.File file, FileSet.Source source, Path path, Health health)
      throws IOException {
    try (FileOutput out =
        file.goesByChecksum() ? new FileOutput(path) : FileOutput.identified(path)) {
      for (boolean goesOn = true; goesOn && out.position() < file.bytes(); ) {
        byte[] chunk = source.read(file.sha256(), out.position());
        health.check();
        out.write(chunk, 0, chunk.length);
        goesOn = chunk.length > 0;
      }
      out.sync();
      if (!out.describe().equals(file)) {
        throw FurrowException.unavailable("a peer sent other bytes than the file " + file.sha256());
      }
      return out.checksum();
    }
  }
}
