package dev.furrow.cli;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.files.NumberFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

@Command(
    name = "model",
    description = "Register models, and look at their versions and history.",
    footer = {
      "  furrow model register credit_risk.yaml --verify predictions.csv",
      "  furrow model history credit_risk"
    })
final class ModelCommand extends Subcommand {
  private static final long MAX_ARTIFACT_BYTES = 64 << 20;
  private static final int MAX_VERIFIED_ROWS = 10_000;

  @Command(name = "register", description = "Make the model's next version, which never changes.")
  void register(
      @Parameters(paramLabel = "FILE", description = "YAML or JSON.") Path file,
      @Option(
              names = "--verify",
              paramLabel = "ROWS",
              description =
                  "Register only if the model gives these rows' predictions. The file has a column for each feature, and `prediction`.")
          @Nullable Path predictions,
      @Option(
              names = "--tolerance",
              description = "How far a score may be from its prediction. Default: 0.00001.")
          @Nullable Double tolerance,
      @Mixin TextOptions options)
      throws IOException {
    String text = TextFiles.read(file);
    JsonNode manifest = parse(text);
    JsonNode rows =
        predictions == null
            ? null
            : NumberFile.read(predictions, labels(manifest), options.csv(), MAX_VERIFIED_ROWS);
    String artifact = artifact(file, manifest.at("/model/file"));
    JsonNode answer =
        client()
            .post(
                "/v1/models",
                object(
                    "file",
                    file.toString(),
                    "text",
                    text,
                    "artifact",
                    artifact,
                    "verify",
                    rows,
                    "tolerance",
                    tolerance));
    if (artifact != null && rows == null) {
      output()
          .note(
              "Nothing has checked that this export scores as its library does. Features in another"
                  + " order, or nulls in a random forest, change scores silently; see --verify.");
    }
    output().result(rows == null ? answer : answer.asObject().put("verified_rows", rows.size()));
  }

  @Command(name = "list", description = "List the models.")
  void list() {
    output().result(client().get("/v1/models"));
  }

  @Command(name = "show", description = "Show a model's versions, aliases and gate results.")
  void show(@Parameters(paramLabel = "NAME") String name) {
    JsonNode model = client().get(modelPath(name));
    ObjectNode shown = model.deepCopy().asObject().without("gate");
    shown
        .putArray("versions")
        .addAll(model.path("versions").valueStream().map(ModelCommand::summary).toList());
    shown
        .path("results")
        .forEach(
            result ->
                result
                    .asObject()
                    .put("check", GateCommand.title(result) + GateCommand.limits(result))
                    .retain("version", "check", "passed", "author", "evidence", "recorded_at"));
    output().result(model, Layout.of(shown));
  }

  @Command(name = "history", description = "Show who moved a model's aliases, when and why.")
  void history(
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--as-of", paramLabel = "TIME", description = "Only moves up to then.")
          @Nullable Instant asOf) {
    JsonNode history = client().get(query(modelPath(name) + "/history", "as_of", asOf));
    JsonNode shown = history.deepCopy();
    for (JsonNode move : shown.path("moves")) {
      List<String> failures =
          move.path("earlier_failures")
              .valueStream()
              .map(
                  failure ->
                      GateCommand.title(failure) + " by " + failure.path("author").asString())
              .toList();
      move.asObject().remove("results");
      move.asObject().set("earlier_failures", Json.MAPPER.valueToTree(failures));
    }
    output().result(history, Layout.of(shown));
  }

  private static JsonNode summary(JsonNode version) {
    return object(
        "version", version.get("version"),
        "kind", version.at("/spec/model/kind"),
        "features", version.at("/spec/features").size(),
        "tolerate_lag", version.path("spec").get("tolerate_lag"),
        "author", version.get("author"),
        "registered_at", version.get("registered_at"));
  }

  /** The file that {@code model.file} names, relative to the manifest, in Base64. */
  private static @Nullable String artifact(Path manifest, JsonNode name) throws IOException {
    if (!name.isString()) {
      return null;
    }
    Path file = manifest.resolveSibling(name.stringValue());
    if (Files.size(file) > MAX_ARTIFACT_BYTES) {
      throw new FurrowException(ErrorCode.TOO_LARGE, file + " is over the limit of 64 MiB");
    }
    return Base64.getEncoder().encodeToString(Files.readAllBytes(file));
  }

  private static JsonNode parse(String text) {
    try {
      return new YAMLMapper()
          .readTree(text.stripLeading().startsWith("{") ? text.replace('\t', ' ') : text);
    } catch (JacksonException e) {
      return MissingNode.getInstance(); // The cluster says what is wrong, and on which line.
    }
  }

  /** The names by which the manifest's features go. */
  private static List<String> labels(JsonNode manifest) {
    return manifest
        .path("features")
        .valueStream()
        .map(
            feature ->
                feature.isObject()
                    ? feature.path("name").asString(reference(feature))
                    : feature.asString(""))
        .toList();
  }

  private static String reference(JsonNode feature) {
    return Stream.of("via", "ago")
        .filter(feature::has)
        .map(key -> " " + key + " " + feature.path(key).asString(""))
        .collect(Collectors.joining("", feature.path("ref").asString(""), ""));
  }
}
