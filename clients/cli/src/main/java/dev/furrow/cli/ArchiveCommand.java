package dev.furrow.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "archive",
    description = "Keep old history in an object store.",
    footer = "  furrow archive set s3://lender-history/furrow")
final class ArchiveCommand extends Subcommand {
  @Command(
      name = "set",
      description = "Give the cluster its archive, for good, or change the restore window.")
  void set(
      @Parameters(paramLabel = "URL", description = "s3://BUCKET/PREFIX or file:///FOLDER.")
          String url,
      @Option(
              names = "--restore-window",
              paramLabel = "DURATION",
              description = "How far back it can restore. Default: as it was, or 14d.")
          @Nullable String window) {
    output()
        .result(
            client().post("/v1/archive", object("url", url, "restore_window", window)),
            "The cluster's archive is " + url + ".");
  }
}
