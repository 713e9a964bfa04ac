package dev.furrow.cli;

import dev.furrow.client.FurrowClient;
import dev.furrow.core.FurrowException;
import dev.furrow.local.Waiting;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    name = "shards",
    description = "Raise the number of shards while the cluster serves.",
    footer = "  furrow shards split --to 24")
final class ShardsCommand extends Subcommand {
  private static final Duration PATIENCE = Duration.ofDays(7);

  @Command(
      name = "split",
      description = "Halve the widest shards until there are enough, and wait. It can't be undone.")
  void split(
      @Option(
              names = "--to",
              required = true,
              paramLabel = "N",
              description = "How many. Twice the present number keeps them equal.")
          int count) {
    FurrowClient client = client();
    client.post("/v1/shards/split", object().put("to", count));
    try (Progress bar = output().progress("Splitting", count)) {
      BooleanSupplier finished =
          () -> {
            JsonNode standing = client.get("/v1/shards");
            bar.update(standing.path("shards").asInt());
            return !standing.path("splitting").asBoolean();
          };
      if (!Waiting.until(finished, PATIENCE)) {
        throw FurrowException.unavailable("shards are still splitting; see: furrow status");
      }
    }
    JsonNode standing = client.get("/v1/shards");
    output().result(standing, "The cluster has " + standing.path("shards") + " shards.");
  }
}
