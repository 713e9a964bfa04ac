package dev.furrow.cli;

import dev.furrow.client.Request;
import dev.furrow.core.Json;
import java.math.MathContext;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

@Command(
    name = "explain",
    description =
        "Show what a decision rested on, who approved its model, and what has changed since.",
    footer = "  furrow explain 8c1f0a6e5b3d92c400065843d1a2b7e01f4c9a07d35e")
final class ExplainCommand extends Subcommand implements Runnable {
  private static final MathContext SHARE_DIGITS = new MathContext(6);

  @Parameters(paramLabel = "DECISION_ID", description = "From an answer, or `furrow decisions`.")
  String id;

  @Option(
      names = "--events",
      paramLabel = "N",
      description = "How many of each table's newest rows to show. Default: 20.")
  int events = 20;

  @Override
  public void run() {
    JsonNode answer = client().get(query("/v1/decisions/" + Request.escape(id), "events", events));
    List<String> parts = new ArrayList<>(List.of(Layout.of(answer.path("decision"))));
    if (answer.has("features")) {
      parts.add(provenance(answer.path("provenance")));
      parts.add(
          section(
              "Features. CORRECTED is the same instant, as it is known today.", features(answer)));
      parts.add(verdict(answer));
      if (!answer.path("reasons").isEmpty()) {
        parts.add(section("All its adverse reasons", Layout.table(answer.path("reasons"))));
      }
      if (!answer.path("corrected_reasons").isEmpty()
          && !answer.path("corrected_reasons").equals(answer.path("reasons"))) {
        parts.add(
            section(
                "Those of the corrected values", Layout.table(answer.path("corrected_reasons"))));
      }
      if (answer.has("unconfirmed_restore")) {
        parts.add(
            section(
                "Its values are degraded, since a restore was not confirmed then",
                Layout.of(answer.path("unconfirmed_restore"))));
      }
      if (!answer.path("gaps").isEmpty()) {
        parts.add(section("Gaps in what it rested on", GapsCommand.describe(answer.path("gaps"))));
      }
      for (JsonNode table : answer.path("rows")) {
        parts.add(rows(table, "seen", "that the decision saw"));
        if (table.path("later_count").asLong() > 0) {
          parts.add(rows(table, "later", "that came too late for it"));
        }
      }
    }
    output().result(answer, String.join("\n\n", parts));
  }

  private static String provenance(JsonNode model) {
    ArrayNode steps = Json.MAPPER.createArrayNode();
    steps.add(
        object("step", "registered", "by", model.get("author"), "at", model.get("registered_at")));
    Stream.concat(model.path("earlier_failures").valueStream(), model.path("results").valueStream())
        .sorted(
            Comparator.comparing(result -> Instant.parse(result.path("recorded_at").asString())))
        .forEach(result -> steps.add(check(result)));
    String step = model.path("promotion").has("canary") ? "made a canary" : "promoted";
    boolean accepted = model.at("/promotion/forced").asBoolean();
    steps.add(move(accepted ? step + ", accepting refusals" : step, model.path("promotion")));
    if (!model.path("move").equals(model.path("promotion"))) {
      steps.add(
          move(
              model.path("move").has("canary") ? "share lowered" : "rolled back to",
              model.path("move")));
    }
    return section("The %s model".formatted(model.path("kind").asString()), Layout.table(steps));
  }

  private static ObjectNode check(JsonNode result) {
    String verdict = result.path("passed").asBoolean() ? "passed " : "FAILED ";
    return object(
        "step",
        verdict + GateCommand.title(result) + GateCommand.limits(result),
        "by",
        result.get("author"),
        "at",
        result.get("recorded_at"),
        "reason",
        result.path("evidence").asString().isEmpty() ? null : result.get("evidence"));
  }

  private static ObjectNode move(String step, JsonNode move) {
    return object(
        "step",
        step,
        "by",
        move.get("author"),
        "at",
        move.get("accepted_at"),
        "reason",
        move.get("reason"));
  }

  private static String features(JsonNode answer) {
    ArrayNode lines = Json.MAPPER.createArrayNode();
    for (JsonNode feature : answer.path("features")) {
      JsonNode share = feature.path("share");
      lines.add(
          object(
              "feature",
              feature.get("name"),
              "then",
              value(feature.path("then")),
              "corrected",
              value(feature.path("corrected")),
              "now",
              value(feature.path("now")),
              "share",
              share.isNumber() ? share.decimalValue().round(SHARE_DIGITS) : null));
    }
    if (answer.has("bias")) {
      lines.add(object("feature", "(bias)", "share", answer.get("bias")));
    }
    return Layout.table(lines);
  }

  private static JsonNode value(JsonNode reading) {
    JsonNode shown = reading.hasNonNull("value") ? reading.path("value") : reading.path("status");
    return reading.path("degraded").asBoolean()
        ? StringNode.valueOf(Layout.of(shown) + " (degraded)")
        : shown;
  }

  private static String verdict(JsonNode answer) {
    if (answer.has("not_replayed")) {
      return "The score could not be replayed: " + answer.get("not_replayed").asString();
    }
    String replay =
        answer.path("reproduced").asBoolean()
            ? "A replay gives the same answer."
            : "A replay does NOT give the logged score.";
    JsonNode corrected = answer.path("corrected_score");
    return corrected.isNumber() && !corrected.equals(answer.at("/decision/score"))
        ? replay + " The corrected values would score " + corrected + "."
        : replay;
  }

  private static String rows(JsonNode table, String which, String description) {
    long count = table.path(which + "_count").asLong();
    int shown = table.path(which).size();
    ArrayNode rows = Json.MAPPER.createArrayNode();
    table
        .path(which)
        .forEach(
            row ->
                rows.add(
                    row.deepCopy()
                        .asObject()
                        .without(
                            row.path("deleted").asBoolean()
                                ? List.of("target")
                                : List.of("target", "deleted"))));
    String title =
        "%s of %s %s%s"
            .formatted(
                Layout.count(count, "row"),
                table.path("target").asString() + whose(table.path("whose")),
                description,
                shown < count ? "; the newest " + shown : "");
    return rows.isEmpty() ? title : section(title, Layout.table(rows));
  }

  private static String whose(JsonNode key) {
    return key.isMissingNode()
        ? ""
        : " (%s %s%s%s)"
            .formatted(
                key.path("entity_type").asString(),
                Layout.of(key.path("entity")),
                key.has("via") ? ", via " + key.path("via").asString() : "",
                key.has("ago") ? ", " + key.path("ago").asString() + " ago" : "");
  }

  private static String section(String title, String body) {
    return title + "\n" + body.indent(2).stripTrailing();
  }
}
