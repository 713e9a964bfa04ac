package dev.furrow.cli;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.files.ObjectFile;
import dev.furrow.files.Place;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

@Command(
    name = "decisions",
    description =
        "List logged decisions, newest first, or write them as labels for a training set.",
    footer = {
      "  furrow decisions --model credit_risk --outcome refused",
      "  furrow decisions --entity 42 --reference application-9817",
      "  furrow decisions --model credit_risk --from 2027-01-01T00:00:00Z --out decided.parquet"
    })
final class DecisionsCommand extends Subcommand implements Callable<Integer> {
  private static final int DEFAULT_LISTED = 20;
  private static final int PAGE = 10_000;
  private static final List<String> LIVE_ANSWERS = List.of("answered", "degraded");

  @Option(names = "--model", description = "Only this model's.")
  @Nullable String model;

  @Option(names = "--entity", description = "Only this entity's. It makes any search quick.")
  @Nullable EntityKey entity;

  @Option(names = "--entity-type", paramLabel = "TYPE", description = HistoryCommand.ENTITY_TYPE)
  @Nullable String entityType;

  @Option(names = "--reference", description = "Only those that the caller named so.")
  @Nullable String reference;

  @Option(
      names = "--outcome",
      split = ",",
      paramLabel = "OUTCOME",
      description =
          "answered, degraded, replayed or refused. Default: all; with --out, the first two.")
  @Nullable List<String> outcomes;

  @Option(names = "--from", paramLabel = "TIME", description = "Only from this instant on.")
  @Nullable Instant from;

  @Option(names = "--to", paramLabel = "TIME", description = "Only before this instant.")
  @Nullable Instant to;

  @Option(names = "--limit", paramLabel = "N", description = "Default: 20; with --out, all.")
  @Nullable Long limit;

  @Option(names = "--cursor", description = "Go on where an earlier listing stopped.")
  @Nullable String cursor;

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "Write a model's decisions, with their inputs, as .parquet, .csv or .jsonl.")
  @Nullable Place out;

  private long count;
  private boolean finished;

  @Override
  public Integer call() throws IOException {
    if (limit != null && limit < 1) {
      throw FurrowException.badInput("--limit must be at least 1");
    }
    if (out == null) {
      list();
    } else {
      export(out);
    }
    return 0;
  }

  private void list() {
    ArrayNode decisions = Json.MAPPER.createArrayNode();
    while (!finished) {
      nextPage(outcomes, Objects.requireNonNullElse(limit, (long) DEFAULT_LISTED), _ -> true)
          .path("decisions")
          .forEach(decisions::add);
    }
    String table =
        Layout.table(
            decisions,
            "id",
            "as_of",
            "model",
            "version",
            "entity",
            "outcome",
            "score",
            "reference",
            "refusal");
    output()
        .result(
            object("decisions", decisions, "next", cursor),
            cursor == null ? table : table + "\n\nFor older ones, add --cursor " + cursor);
  }

  private void export(Place target) {
    if (model == null) {
      throw FurrowException.badInput("--out needs --model, which tells the entity's column");
    }
    List<String> wanted = Objects.requireNonNullElse(outcomes, LIVE_ANSWERS);
    long most = Objects.requireNonNullElse(limit, Long.MAX_VALUE);
    JsonNode page = nextPage(wanted, most, DecisionsCommand::isNoBatch);
    DecisionLabels labels = new DecisionLabels(client(), page.path("entity_column").asString());
    long rows = session().buckets().write(target, file -> write(file, labels, page, wanted, most));
    output()
        .result(
            object("rows", rows, "next", cursor),
            "Wrote %s to %s.".formatted(Layout.count(rows, "decision"), target));
  }

  private long write(
      Path target, DecisionLabels labels, JsonNode first, List<String> wanted, long most) {
    JsonNode page = first;
    try (ObjectFile file = new ObjectFile(target, labels.columns())) {
      while (true) {
        for (JsonNode decision : page.path("decisions")) {
          file.add(labels.of(decision));
        }
        if (finished) {
          break;
        }
        page = nextPage(wanted, most, DecisionsCommand::isNoBatch);
      }
      return file.finish();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A replay is not live either, but is exported only if its outcome is asked for. */
  private static boolean isNoBatch(JsonNode decision) {
    return decision.path("live").asBoolean()
        || decision.path("outcome").asString().equals("replayed");
  }

  private JsonNode nextPage(@Nullable List<String> wanted, long most, Predicate<JsonNode> kept) {
    JsonNode page =
        client()
            .post(
                "/v1/decisions/search",
                object(
                    "model",
                    model,
                    "entity",
                    entity,
                    "entity_type",
                    entityType,
                    "reference",
                    reference,
                    "outcomes",
                    wanted,
                    "from",
                    from,
                    "to",
                    to,
                    "limit",
                    Math.min(PAGE, most - count),
                    "cursor",
                    cursor));
    page.withArrayProperty("decisions").removeIf(kept.negate());
    count += page.path("decisions").size();
    if (page.has("withheld")) {
      output()
          .note(
              "Left out, as your team may not read their inputs: "
                  + Layout.of(page.get("withheld")));
    }
    cursor = page.path("next").stringValue(null);
    finished = cursor == null || count >= most;
    return page;
  }
}
