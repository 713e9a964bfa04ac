package dev.furrow.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    name = "monitors",
    description = "Show what the monitors have found in live traffic.",
    footer = {"  furrow monitors", "  furrow monitors --model credit_risk"})
final class MonitorsCommand extends Subcommand implements Runnable {
  @Option(names = "--model", description = "Only this model's, with their recent results.")
  @Nullable String model;

  @Override
  public void run() {
    JsonNode listing = client().get(query("/v1/monitors", "model", model));
    JsonNode monitors = listing.path("monitors");
    StringBuilder text =
        new StringBuilder(
            Layout.table(
                monitors,
                "name",
                "model",
                "alias",
                "team",
                "every",
                "on_fail",
                "status",
                "rolled_back"));
    for (JsonNode monitor : monitors) {
      if (monitor.has("trouble")) {
        text.append(
            "\n%s: %s"
                .formatted(monitor.path("name").asString(), monitor.path("trouble").asString()));
      }
    }
    if (model != null) {
      for (JsonNode monitor : monitors) {
        text.append("\n\nResults of %s\n".formatted(monitor.path("name").asString()));
        text.append(
            Layout.table(
                monitor.path("results"),
                "measured_at",
                "version",
                "check",
                "passed",
                "requests",
                "action",
                "evidence"));
      }
    }
    output().result(listing, text.toString());
  }
}
