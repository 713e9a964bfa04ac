package dev.furrow.cli;

import dev.furrow.core.FurrowException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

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

  @Command(
      name = "scrub",
      description =
          "Read every archived file and restore point now, and mend those that a node still has.")
  void scrub() {
    JsonNode found = client().post("/v1/archive/scrub", object());
    output().result(found);
    if (!found.path("lost").isEmpty()) {
      throw FurrowException.refused(
          "the archive has lost or damaged files; put each object, or files/SHA256/, back from a copy of the archive");
    }
  }
}
