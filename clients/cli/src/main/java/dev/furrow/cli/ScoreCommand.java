package dev.furrow.cli;

import dev.furrow.client.Body;
import dev.furrow.client.Request;
import dev.furrow.core.EntityKey;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "score",
    description = "Ask a model about an entity, or replay an earlier answer.",
    footer = {
      "  furrow score credit_risk 42 --input requested=5000 --include-features",
      "  furrow score card_fraud 7 --entity merchant_id=9 --entity device_id=null",
      "  furrow score credit_risk 42 --input requested=5000 --as-of 2027-01-31T09:30:00.125000Z"
    })
final class ScoreCommand extends Subcommand implements Runnable {
  @Parameters(index = "0", paramLabel = "MODEL", description = "The model's name.")
  String model;

  @Parameters(index = "1", paramLabel = "ENTITY", description = "The entity's key.")
  EntityKey entity;

  @Option(names = "--alias", description = "Default: champion.")
  @Nullable String alias;

  @Mixin OtherKeys others;

  @Mixin Inputs inputs;

  @Option(names = "--reference", description = "Your own name for this decision.")
  @Nullable String reference;

  @Option(names = "--include-features", description = "Also show the features' values.")
  boolean includeFeatures;

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      description = "Replay that instant: its alias, model and values.")
  @Nullable Instant asOf;

  @Option(names = "--reasons", paramLabel = "N", description = "Also give up to N adverse reasons.")
  @Nullable Integer reasons;

  @Option(names = "--durable", description = "Answer only once the decision is logged on disk.")
  boolean durable;

  @Option(names = "--batch", description = "Part of a job, so no gate takes it for live traffic.")
  boolean batch;

  @Override
  public void run() {
    ObjectNode body =
        object(
            "entity",
            entity,
            "entities",
            others.entities(),
            "alias",
            alias,
            "inputs",
            inputs.values,
            "reference",
            reference,
            "include_features",
            includeFeatures,
            "reasons",
            reasons,
            "durable",
            durable,
            "batch",
            batch,
            "as_of",
            asOf);
    Request request = Request.lookup(modelPath(model) + "/score", entity, Body.json(body));
    output().result(client().send(request).orThrow().json());
  }
}
