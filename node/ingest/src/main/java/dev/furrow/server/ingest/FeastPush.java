package dev.furrow.server.ingest;

import static dev.furrow.server.http.Bodies.required;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.FurrowException;
import dev.furrow.core.ViewId;
import dev.furrow.core.rows.FlatColumns;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Bodies;
import dev.furrow.server.http.ColumnBodies;
import dev.furrow.server.http.LargeBodies;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.timeline.Timeline;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The writes of Feast's feature server. */
public final class FeastPush implements RouteGroup {
  private static final String CLIENTS_WRITE = "/write-to-online-store";
  private static final Set<String> SERVED_DESTINATIONS = Set.of("online", "online_and_offline");

  private static final String CREATED = "created";
  private static final Pattern CLIENTS_TIME = Pattern.compile("[\\d-]{10}T[\\d:]{8}(\\.\\d+)?");
  private static final int MAX_PUSHED_ROWS = 100_000;

  @JsonIgnoreProperties({"allow_registry_cache", "transform_on_write"})
  private record Push(
      @JsonAlias("feature_view_name") @Nullable String pushSourceName,
      @Nullable String to,
      @Nullable Map<String, List<JsonNode>> df) {}

  private final Timeline timeline;
  private final LargeBodies largeBodies;
  private final IngestRoutes ingest;

  public FeastPush(Timeline timeline, LargeBodies largeBodies, IngestRoutes ingest) {
    this.timeline = timeline;
    this.largeBodies = largeBodies;
    this.ingest = ingest;
  }

  @Override
  public void addTo(Routes routes) {
    for (String path : List.of("/push", CLIENTS_WRITE)) {
      routes
          .post(
              path, Access.role(Role.WRITER), request -> push(request, path.equals(CLIENTS_WRITE)))
          .bodyLimit(Bodies.ROWS_LIMIT / 4);
    }
  }

  /** The frame with each of the table's columns under its name. */
  private static Map<String, List<JsonNode>> byName(
      TableSchema table, Map<String, List<JsonNode>> df) {
    FlatColumns flat =
        new FlatColumns(table, df::containsKey)
            .requireUnambiguous(
                df.keySet(),
                name -> df.getOrDefault(name, List.of()).stream().anyMatch(JsonNode::isObject),
                (name, member) ->
                    df.getOrDefault(name, List.of()).stream()
                        .anyMatch(value -> hasMember(value, member)));
    List<String> moved = flat.moved();
    Map<String, List<JsonNode>> columns = new LinkedHashMap<>(df);
    moved.forEach(name -> columns.remove(flat.nameOf(name)));
    moved.forEach(name -> columns.put(name, df.get(flat.nameOf(name))));
    return columns;
  }

  private static boolean hasMember(JsonNode value, String member) {
    return value.isString()
        ? value.asString().contains(member)
            && FlatColumns.printedMember(member).matcher(value.asString()).find()
        : value.findValue(member) != null;
  }

  /**
   * Feast's client adds that column to every write. One that is spelt otherwise is the caller's.
   */
  private static void dropClientsCreated(TableSchema table, Map<String, List<JsonNode>> df) {
    List<JsonNode> given =
        df.getOrDefault(CREATED, List.of()).stream().filter(value -> !value.isNull()).toList();
    if (!given.stream()
        .allMatch(value -> value.isString() && CLIENTS_TIME.matcher(value.asString()).matches())) {
      return;
    }
    FlatColumns flat = new FlatColumns(table, df::containsKey);
    if (!given.isEmpty() && table.columns().map(flat::nameOf).anyMatch(CREATED::equals)) {
      throw FurrowException.badInput(
          "the column `created` may be the one that Feast's client adds, and not the table's; give its times a zone, or send the rows to /push");
    }
    df.remove(CREATED);
  }

  private Object push(Request request, boolean fromFeastsClient) {
    Push push = largeBodies.parse(request, Push.class);
    if (push.to() != null && !SERVED_DESTINATIONS.contains(push.to())) {
      throw FurrowException.badInput(
          "`to` must be online or online_and_offline, since every row that Furrow stores is served; for history, use `furrow import`");
    }
    String name = required(push.pushSourceName(), "push_source_name");
    Catalog catalog = DefinitionLease.catalog(timeline);
    Table table =
        catalog.findTable(name) instanceof Table named
            ? named
            : catalog.table(ViewId.orFirstVersion(name));
    RowBodies.requireWriter(request, table);
    Map<String, List<JsonNode>> df = new LinkedHashMap<>(required(push.df(), "df"));
    ColumnBodies.length(df);
    if (fromFeastsClient && df.containsKey(FeastTimes.TIME_COLUMN)) {
      dropClientsCreated(table.schema(), df);
    }
    FeastTimes times = FeastTimes.of(table.schema(), byName(table.schema(), df), fromFeastsClient);
    Map<String, List<JsonNode>> columns = times.columns();
    RowReader reader = new RowReader(times.schema().withPaths(Map.of()));
    return ingest.write(
        request,
        table,
        ColumnBodies.length(columns),
        reader,
        () ->
            RowBodies.Rows.of(
                reader,
                Blankings.ofPosts(catalog, table),
                (json, check) ->
                    json.readAll(ColumnBodies.asRows(columns, MAX_PUSHED_ROWS), check)));
  }
}
