package dev.furrow.cli;

import dev.furrow.core.EntityKey;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "history",
    description = "Show every version of an entity's rows.",
    footer = "  furrow history 42 bureau@v1")
final class HistoryCommand extends Subcommand implements Runnable {
  static final String ENTITY_TYPE = "Such as borrower_id. Needed if several types have the key.";

  @Parameters(index = "0", paramLabel = "ENTITY", description = "The entity's key.")
  EntityKey entity;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "TARGET",
      description = TableCommand.TARGET + " Default: all.")
  @Nullable String target;

  @Option(names = "--entity-type", paramLabel = "TYPE", description = ENTITY_TYPE)
  @Nullable String entityType;

  @Mixin OtherKeys others;

  @Option(names = "--from", paramLabel = "TIME", description = "The first event time to show.")
  @Nullable Instant from;

  @Option(names = "--to", paramLabel = "TIME", description = "Only event times before this.")
  @Nullable Instant to;

  @Option(names = "--as-of", paramLabel = "TIME", description = "Only what was accepted by then.")
  @Nullable Instant asOf;

  @Option(names = "--limit", paramLabel = "N", description = "At most this many rows.")
  @Nullable Integer limit;

  @Override
  public void run() {
    ObjectNode body =
        object(
            "entity",
            entity,
            "entities",
            others.entities(),
            "entity_type",
            entityType,
            "target",
            target,
            "from",
            from,
            "to",
            to,
            "as_of",
            asOf,
            "limit",
            limit);
    JsonNode history = client().post("/v1/history", body);
    output().result(history, Layout.table(history.path("rows")));
    if (history.has("erased_at")) {
      output().note("Its earlier rows were erased at " + history.get("erased_at").asString() + ".");
    }
    if (history.has("withheld")) {
      output()
          .note("Left out, as your team may not read them: " + Layout.of(history.get("withheld")));
    }
    if (history.has("retained_from")) {
      output().note("Rows are retained from: " + Layout.of(history.get("retained_from")));
    }
    if (history.path("truncated").asBoolean()) {
      output().note("There are more rows. Narrow them with --from and --to, or raise --limit.");
    }
  }
}
