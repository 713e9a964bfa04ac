package dev.furrow.cli;

import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.core.backup.RestoreOptions;
import dev.furrow.core.backup.RestorePoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which {@code init} and {@code cluster start} restore. */
final class Restoring {
  @Option(
      names = "--restore",
      paramLabel = "BACKUP",
      description = "Start from an archive's URL, or a backup's folder that every node has.")
  @Nullable String source;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "With an archive's URL: the instant to restore. Default: the newest.")
  @Nullable String at;

  @Option(
      names = "--from-cluster",
      paramLabel = "ID",
      description = "With an archive that several clusters share: which one to restore.")
  @Nullable String cluster;

  @Option(
      names = "--nothing-lost",
      paramLabel = "REASON",
      description =
          "With --restore: nothing followed the backup. Otherwise values are degraded until `furrow confirm-restore`.")
  @Nullable String nothingLost;

  @Nullable RestoreOptions options() {
    return RestoreOptions.parse(source, at, cluster, nothingLost);
  }

  /** Whatever the options say, it does if the archive has lost a record of later revocations. */
  private static boolean needsConfirming(Path identityFolder) {
    try {
      return RestorePoint.read(identityFolder) instanceof RestorePoint point
          && point.nothingLost() == null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void advise(Output output, @Nullable String archive, Path identityFolder) {
    if (!(options() instanceof RestoreOptions options)) {
      return;
    }
    if (needsConfirming(identityFolder)) {
      output.note(
          "With the new token, repeat whatever followed the backup, rollbacks and revocations first. Values are degraded, and promotions and older tokens are refused, until `furrow confirm-restore --reason TEXT`.");
    }
    if (archive == null && options.archive() instanceof ArchiveUrl url) {
      output.note(
          "The new cluster is not backed up. Unless this is a drill, run `furrow archive set "
              + url
              + "`.");
    }
  }
}
