package dev.furrow.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "rollback",
    description = "End an alias's canary, or else move it back to a version that held it.",
    footer = {
      "  furrow rollback credit_risk --dry-run",
      "  furrow rollback credit_risk --expect 3 --reason 'approvals doubled'"
    })
final class RollbackCommand extends AliasCommand {
  @Option(
      names = "--to",
      paramLabel = "VERSION",
      converter = Converters.ModelVersion.class,
      description = "Default: the previous holder.")
  @Nullable Integer to;

  @Option(names = "--force", description = "Even if that version would refuse requests.")
  boolean force;

  @Override
  public void run() {
    move("rollback", object("to", to, "force", force));
  }
}
