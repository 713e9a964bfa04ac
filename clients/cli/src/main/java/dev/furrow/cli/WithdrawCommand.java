package dev.furrow.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;

@Command(
    name = "withdraw",
    description = "Make an alias refuse requests until a version is promoted to it.",
    footer = "  furrow withdraw credit_risk --alias challenger --reason 'declines everyone'")
final class WithdrawCommand extends AliasCommand {
  @Override
  public void run() {
    if (alias == null) {
      throw new ParameterException(spec.commandLine(), "Name the alias to withdraw with --alias");
    }
    move("withdraw", object());
  }
}
