package dev.furrow.cli;

import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.core.backup.RestoreOptions;
import dev.furrow.core.backup.RestorePoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

  @Option(
      names = "--drill",
      paramLabel = "ID",
      description = "Another cluster in the archive, of which nothing counts. Repeatable.")
  List<String> drills = new ArrayList<>();

  @Option(
      names = "--served",
      paramLabel = "ID",
      description =
          "Another cluster in the archive, whose erasures and revocations hold. Repeatable.")
  List<String> served = new ArrayList<>();

  @Nullable RestoreOptions options() {
    return RestoreOptions.parse(source, at, cluster, nothingLost, drills, served);
  }

  private static RestorePoint chosenIn(Path identityFolder) {
    try {
      return Objects.requireNonNull(RestorePoint.read(identityFolder));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void advise(Output output, @Nullable String archive, Path identityFolder) {
    if (!(options() instanceof RestoreOptions options)) {
      return;
    }
    RestorePoint chosen = chosenIn(identityFolder);
    output.note(
        "This restores cluster %s as of %s."
            .formatted(chosen.backup().cluster(), Times.format(chosen.backup().time())));
    if (chosen.doubt() != null) {
      output.note("It needs confirming, since " + chosen.doubt() + ".");
    }
    if (chosen.nothingLost() == null) {
      output.note(
          "With the new token, repeat whatever followed the backup, erasures, revocations, `readers` and rollbacks first. Values are degraded, no topic is read, and promotions and older tokens are refused, until `furrow confirm-restore --reason TEXT`.");
    }
    if (archive == null && options.archive() instanceof ArchiveUrl url) {
      output.note(
          "The new cluster is not backed up. Unless this is a drill, run `furrow archive set "
              + url
              + "`.");
    }
  }
}
