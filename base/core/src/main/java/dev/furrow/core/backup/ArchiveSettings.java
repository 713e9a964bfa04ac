package dev.furrow.core.backup;

import dev.furrow.core.Durations;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster's archive is, and how far back it can be restored from there.
 *
 * @param restoreWindow null in a restored cluster that was not told to write restore points
 */
public record ArchiveSettings(ArchiveUrl url, @Nullable Duration restoreWindow) {
  public static final Duration USUAL_WINDOW = Duration.ofDays(14);
  private static final String FILE = "archive.json";

  /** From the options {@code --archive} and {@code --restore-window}. */
  public static @Nullable ArchiveSettings parse(@Nullable String url, @Nullable String window) {
    if (url == null) {
      if (window != null) {
        throw FurrowException.badInput("--restore-window goes with --archive");
      }
      return null;
    }
    return new ArchiveSettings(
        new ArchiveUrl(url), window == null ? USUAL_WINDOW : Durations.parse(window));
  }

  /** What a cluster is founded with. Afterwards the catalog has it. */
  public static @Nullable ArchiveSettings read(Path identityFolder) {
    Path file = identityFolder.resolve(FILE);
    try {
      return Files.exists(file) ? Json.read(Files.readAllBytes(file), ArchiveSettings.class) : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void write(Path identityFolder) throws IOException {
    Files.write(
        identityFolder.resolve(FILE),
        Json.bytes(this),
        StandardOpenOption.CREATE_NEW,
        StandardOpenOption.SYNC);
  }
}
