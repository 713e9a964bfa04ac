package dev.furrow.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "erasures",
    description = "List the erasures, and whether their rows are purged.",
    footer = "  furrow erasures --limit 20")
final class ErasuresCommand extends Subcommand implements Runnable {
  @Option(names = "--limit", paramLabel = "N", description = "Only the newest N. Default: 1000.")
  @Nullable Integer limit;

  @Option(names = "--skip", paramLabel = "N", description = "Leave out the newest N.")
  @Nullable Integer skip;

  @Override
  public void run() {
    output().result(client().get(query("/v1/erasures", "limit", limit, "skip", skip)));
  }
}
