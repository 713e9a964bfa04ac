package dev.furrow.cli;

import static dev.furrow.client.Request.escape;

import dev.furrow.client.FurrowClient;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Omissible;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowChecks;
import dev.furrow.core.rows.TableSchema;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "table",
    description = "Show a target's columns, coverage, gaps and watermark.",
    footer = {"  furrow table account_events", "  furrow table bureau@v1"})
final class TableCommand extends Subcommand implements Runnable {
  static final String TARGET = "A source, or a stored view as VIEW@vN.";

  @Parameters(paramLabel = "TARGET", description = TARGET)
  String target;

  static String path(String target) {
    return "/v1/tables/" + escape(target);
  }

  /**
   * What a writer must know of a table.
   *
   * @param fixedEntity null from a node that is not upgraded yet
   */
  record Columns(
      TableSchema schema,
      Omissible omissible,
      @Nullable String origin,
      @Nullable Boolean fixedEntity) {
    /** Refuses a row from before the origin, or from too far past the cluster's present. */
    Consumer<Row> timeCheck(FurrowClient client) {
      long first = origin == null ? Times.BEGINNING : Times.parse(origin);
      long now = Times.parse(client.get("/v1/time").path("time").asString());
      return row -> {
        RowChecks.requireFromOrigin(schema, first, row.eventTime(), row.isRetraction());
        RowChecks.requireNotFuture(schema, row.eventTime(), now);
      };
    }
  }

  static Columns columns(FurrowClient client, String target) {
    return Json.MAPPER.treeToValue(client.get(path(target)), Columns.class);
  }

  @Override
  public void run() {
    JsonNode table = client().get(path(target));
    JsonNode gaps = table.path("stream_gaps");
    String facts = Layout.without(table, "stream_gaps");
    output().result(table, gaps.isEmpty() ? facts : facts + "\n\n" + GapsCommand.describe(gaps));
  }
}
