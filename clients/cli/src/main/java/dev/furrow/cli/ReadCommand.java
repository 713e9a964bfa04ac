package dev.furrow.cli;

import dev.furrow.client.Body;
import dev.furrow.client.Request;
import dev.furrow.core.EntityKey;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "read",
    description = "Read an entity's features, now or at any pair of times.",
    footer = {
      "  furrow read 42 spend@v1:total_30d bureau@v1:score",
      "  furrow read 42 bureau@v1:score --as-of 2027-01-31T09:30:00Z"
    })
final class ReadCommand extends Subcommand implements Runnable {
  @Parameters(index = "0", paramLabel = "ENTITY", description = "The entity's key.")
  EntityKey entity;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      split = ",",
      paramLabel = "FEATURE",
      description = "Written VIEW@vN:NAME.")
  List<String> features;

  @Option(
      names = "--event-time",
      paramLabel = "TIME",
      description = "The moment to describe. Default: --as-of.")
  @Nullable Instant eventTime;

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      description = "Use only what was accepted by then. Default: the newest instant.")
  @Nullable Instant asOf;

  @Mixin OtherKeys others;

  @Mixin Inputs inputs;

  @Override
  public void run() {
    ObjectNode body =
        object(
            "entity",
            entity,
            "entities",
            others.entities(),
            "features",
            features,
            "inputs",
            inputs.values,
            "event_time",
            eventTime,
            "as_of",
            asOf);
    output()
        .result(
            client().send(Request.lookup("/v1/read", entity, Body.json(body))).orThrow().json());
  }
}
