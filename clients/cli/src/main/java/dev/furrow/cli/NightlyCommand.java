package dev.furrow.cli;

import picocli.CommandLine.Command;

@Command(
    name = "nightly",
    description = "Run the batch path now. It also runs on a schedule.",
    footer = "  furrow nightly")
final class NightlyCommand extends Subcommand implements Runnable {
  @Override
  public void run() {
    output().result(client().post("/v1/nightly", object()));
  }
}
