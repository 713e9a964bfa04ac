package dev.furrow.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "promote",
    description = "Move an alias to a version that has passed its gate.",
    footer = {
      "  furrow promote credit_risk 3 --share 5%%",
      "  furrow promote credit_risk 3 --expect 2 --reason 'quarterly refit'"
    })
final class PromoteCommand extends AliasCommand {
  @Parameters(index = "1", paramLabel = "VERSION", converter = Converters.ModelVersion.class)
  int version;

  @Option(
      names = "--accept-refusals",
      description =
          "Even if it would refuse requests that the holder answers. Needs --reason. The gate still applies.")
  boolean acceptRefusals;

  @Option(
      names = "--share",
      converter = Converters.Share.class,
      description = "Only for this share of the keys, such as 5%%: a canary.")
  @Nullable Double share;

  @Override
  public void run() {
    move("promote", object("version", version, "accept_refusals", acceptRefusals, "share", share));
  }
}
