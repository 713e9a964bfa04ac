package dev.furrow.cli;

import dev.furrow.client.Body;
import dev.furrow.client.Request;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Field;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.TimeRules;
import dev.furrow.files.LabelFile;
import dev.furrow.files.Place;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "gate",
    description = "Check a model's version before it is promoted.",
    footer = {
      "  furrow gate run credit_risk 3 --holdout holdout.parquet",
      "  furrow gate show credit_risk 3",
      "  furrow gate record credit_risk 3 load_test --pass --evidence 'p99 was 4 ms'"
    })
final class GateCommand extends Subcommand {
  private static final Duration PATIENCE = Duration.ofMinutes(30);

  /** In Base64, this still fits one request. */
  private static final long MAX_HOLDOUT_BYTES = 10 << 20;

  private record Columns(
      String entityColumn,
      List<String> entities,
      @Nullable List<String> groups,
      List<Field> fields) {}

  /** Exactly one of the two. */
  static final class Verdict {
    @Option(names = "--pass", required = true, description = "The check passed.")
    boolean passed;

    @Option(names = "--fail", required = true, description = "The check failed.")
    boolean failed;
  }

  @Command(
      name = "run",
      description = "Measure the gate's checks and record the results. Exits with 1 if one fails.")
  int run(
      @Parameters(index = "0", paramLabel = "NAME", description = "The model.") String model,
      @Parameters(index = "1", paramLabel = "VERSION", converter = Converters.ModelVersion.class)
          int version,
      @Option(
              names = "--holdout",
              paramLabel = "LABELS",
              description =
                  "Rows with the entity column, event_time, label and the model's inputs.")
          @Nullable Place holdout,
      @Mixin FileOptions files) {
    String path = modelPath(model) + "/versions/" + version;
    Body body =
        Body.json(
            object(
                "encoded_holdout",
                holdout == null
                    ? null
                    : read(session().buckets().fetch(holdout), path, files).encode()));
    JsonNode run =
        client()
            .send(Request.post(path + "/gate-runs", body).withTimeout(PATIENCE))
            .orThrow()
            .json();
    output().result(run, describe(run, model + " v" + version));
    return run.path("passed").asBoolean() ? 0 : 1;
  }

  private RowBatch read(Path holdout, String versionPath, FileOptions files) {
    Columns columns =
        client().send(Request.get(versionPath + "/holdout")).orThrow().as(Columns.class);
    LabelFile labels =
        new LabelFile(
            holdout,
            columns.entityColumn(),
            columns.entities(),
            columns.fields(),
            files.timeRules(TimeRules.STRICT, client()),
            files.csv());
    labels.takeAsGroups(Objects.requireNonNullElse(columns.groups(), List.of()));
    labels.notes().forEach(output()::note);
    List<RowBatch> batches = new ArrayList<>();
    labels.read(
        MAX_HOLDOUT_BYTES,
        batch -> {
          if (!batches.isEmpty()) {
            throw new FurrowException(
                ErrorCode.TOO_LARGE,
                "%s is too large for a holdout; take a sample of under %,d rows"
                    .formatted(holdout, batches.getFirst().size()));
          }
          batches.add(batch);
        });
    if (batches.isEmpty()) {
      throw FurrowException.badInput(holdout + " has no rows");
    }
    return batches.getFirst();
  }

  private static String describe(JsonNode run, String version) {
    List<String> lines = new ArrayList<>();
    run.path("results").forEach(result -> lines.add(describeResult(result, "")));
    if (run.path("results").valueStream().allMatch(result -> result.path("passed").asBoolean())) {
      lines.add(verdict(run, version));
    } else {
      lines.add(version + " does not pass its gate.");
    }
    return String.join("\n", lines);
  }

  private static String describeResult(JsonNode result, String origin) {
    String evidence = result.path("evidence").asString().replace("; ", "\n").indent(8);
    return "%s  %s%s\n%s"
        .formatted(
            result.path("passed").asBoolean() ? "pass" : "FAIL", title(result), origin, evidence)
        .stripTrailing();
  }

  private static String verdict(JsonNode standing, String version) {
    return standing.path("objections").isEmpty()
        ? version + " passes its gate."
        : standing
            .path("objections")
            .valueStream()
            .map(objection -> "\n  - " + objection.asString())
            .collect(Collectors.joining("", version + " does not pass its gate yet:", ""));
  }

  @Command(
      name = "show",
      description = "Show every result of a version with its limits, and today's objections.")
  void show(
      @Parameters(index = "0", paramLabel = "NAME", description = "The model.") String model,
      @Parameters(index = "1", paramLabel = "VERSION", converter = Converters.ModelVersion.class)
          int version) {
    JsonNode standing = client().get(modelPath(model) + "/versions/" + version + "/gate-results");
    List<String> lines = new ArrayList<>();
    for (JsonNode result : standing.path("results")) {
      String origin =
          "%s  v%s, by %s of team %s at %s"
              .formatted(
                  limits(result),
                  result.get("version"),
                  result.path("author").asString(),
                  result.path("team").asString(),
                  result.path("recorded_at").asString());
      lines.add(describeResult(result, origin));
    }
    lines.add(verdict(standing, model + " v" + version));
    output().result(standing, String.join("\n", lines));
  }

  static String title(JsonNode result) {
    String policy = result.has("policy") ? " of policy " + result.get("policy").asString() : "";
    return result.path("check").asString() + policy;
  }

  /** For example {@code (min 0.7, max_drop 0.01)}, or nothing. */
  static String limits(JsonNode result) {
    return !result.has("limits")
        ? ""
        : result
            .path("limits")
            .propertyStream()
            .filter(limit -> !Set.of("kind", "metric").contains(limit.getKey()))
            .map(limit -> limit.getKey() + " " + Layout.of(limit.getValue()))
            .collect(Collectors.joining(", ", " (", ")"));
  }

  @Command(name = "record", description = "Record the result of a check made elsewhere.")
  void record(
      @Parameters(index = "0", paramLabel = "NAME", description = "The model.") String model,
      @Parameters(index = "1", paramLabel = "VERSION", converter = Converters.ModelVersion.class)
          int version,
      @Parameters(index = "2", paramLabel = "CHECK", description = "As the gate names it.")
          String check,
      @ArgGroup(multiplicity = "1") Verdict verdict,
      @Option(names = "--evidence", paramLabel = "TEXT", description = "What shows it, or where.")
          @Nullable String evidence) {
    JsonNode answer =
        client()
            .post(
                modelPath(model) + "/versions/" + version + "/gate-results",
                object("check", check, "passed", verdict.passed, "evidence", evidence));
    String outcome = verdict.failed ? "failed" : "passed";
    output()
        .result(answer, "Recorded that %s v%d %s %s.".formatted(model, version, outcome, check));
  }
}
