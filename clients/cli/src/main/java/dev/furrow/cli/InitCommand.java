package dev.furrow.cli;

import dev.furrow.local.ClusterInit;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = {
      "Create the identity and keys of a cluster on several machines.",
      "Copy DIR to each of them. The first administrator's token is shown only this once."
    },
    footer =
        "  furrow init --dir identity --nodes a=10.0.1.5:7400@z1,b=10.0.2.5:7400@z2,c=10.0.3.5:7400@z3")
final class InitCommand extends Subcommand implements Runnable {
  static final String ARCHIVE = "Keep old history in s3://BUCKET/PREFIX or file:///FOLDER.";
  static final String RESTORE_WINDOW = "With --archive: how far back it can restore. Default: 14d.";

  // These are handed to the node program as they are.
  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "A new folder.")
  Path dir;

  @Option(
      names = "--nodes",
      required = true,
      split = ",",
      paramLabel = "NAME=HOST:PORT[@ZONE]",
      description = "The first nodes. Each also listens on the port after its own.")
  List<String> nodes;

  @Option(names = "--shards", paramLabel = "N", description = "How many shards to start with.")
  int shards;

  @Option(names = "--copies", paramLabel = "N", description = "Copies of each shard. Default: 3.")
  int copies;

  // Off by default. The server's InitCommand, which it is passed to, says why.
  @Option(names = "--tls", description = "Use TLS on loopback too. Elsewhere it is always on.")
  boolean tls;

  @Mixin Restoring restoring = new Restoring();

  @Option(names = "--archive", paramLabel = "URL", description = ARCHIVE)
  @Nullable String archive;

  @Option(names = "--restore-window", paramLabel = "DURATION", description = RESTORE_WINDOW)
  @Nullable String restoreWindow;

  @Override
  public void run() {
    output().result(object("token", ClusterInit.run(givenOptions())));
    restoring.advise(output(), archive, dir);
  }
}
