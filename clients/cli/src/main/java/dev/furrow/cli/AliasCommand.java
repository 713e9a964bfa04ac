package dev.furrow.cli;

import dev.furrow.client.Body;
import dev.furrow.client.Request;
import java.time.Instant;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What the commands that move an alias share. */
abstract class AliasCommand extends Subcommand implements Runnable {
  @Parameters(index = "0", paramLabel = "NAME", description = "The model.")
  String model;

  @Option(names = "--alias", description = "Default: champion, except that withdraw needs it.")
  @Nullable String alias;

  @Option(
      names = "--expect",
      paramLabel = "VERSION",
      converter = Converters.ModelVersion.class,
      description = "Refuse unless this version holds the alias. To end a canary, name the canary.")
  @Nullable Integer expect;

  @Option(
      names = "--unmoved-since",
      paramLabel = "TIME",
      description = "Refuse if the alias has moved after this, such as the last move that you saw.")
  @Nullable Instant unmovedSince;

  @Option(names = "--reason", description = "Why, for the model's history.")
  @Nullable String reason;

  @Option(names = "--dry-run", description = "Show what would happen.")
  boolean dryRun;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Running the command again with the same key moves the alias once.")
  String idempotencyKey = UUID.randomUUID().toString();

  final void move(String action, ObjectNode body) {
    body.setAll(
        object(
            "alias",
            alias,
            "expect",
            expect,
            "unmoved_since",
            unmovedSince,
            "reason",
            reason,
            "dry_run",
            dryRun));
    Request request = Request.post(modelPath(model) + "/" + action, Body.json(body));
    JsonNode answer = client().send(request.withIdempotencyKey(idempotencyKey)).orThrow().json();
    output()
        .result(
            answer,
            "The %s of %s %s %s."
                .formatted(
                    Objects.requireNonNullElse(alias, "champion"),
                    model,
                    dryRun ? "would be" : "is now",
                    outcome(answer)));
    answer.path("resumed").forEach(view -> output().note("This resumes " + view.asString() + "."));
    answer.path("warnings").forEach(warning -> output().note("Warning: " + warning.asString()));
  }

  private static String outcome(JsonNode move) {
    if (move.path("version").asInt() == 0) {
      return "withdrawn";
    }
    if (move.has("share")) {
      String percent =
          move.get("share").decimalValue().movePointRight(2).stripTrailingZeros().toPlainString();
      return "v%s for %s%% of keys, and v%s for the rest"
          .formatted(move.get("version"), percent, move.get("previous"));
    }
    return "v"
        + move.get("version")
        + (move.hasNonNull("previous") ? ", in place of v" + move.get("previous") : "");
  }
}
