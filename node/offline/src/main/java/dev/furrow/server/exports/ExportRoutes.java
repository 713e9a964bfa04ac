package dev.furrow.server.exports;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Bytes;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.Level;
import dev.furrow.core.Micros;
import dev.furrow.core.ShardMap;
import dev.furrow.core.Times;
import dev.furrow.server.audit.DecisionRoutes;
import dev.furrow.server.decisions.Decision;
import dev.furrow.server.decisions.DecisionId;
import dev.furrow.server.decisions.ErasedDecisions;
import dev.furrow.server.decisions.KeysInDecisions;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Bodies;
import dev.furrow.server.http.Disclosures;
import dev.furrow.server.http.Disclosures.Grant;
import dev.furrow.server.http.Disclosures.Way;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.Response;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.node.Rerouting;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.FairPool;
import dev.furrow.server.scheduling.Room;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.server.serving.Instants;
import dev.furrow.server.training.ArrowRows;
import dev.furrow.store.Lifetime;
import dev.furrow.store.RowVersion;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client pins an instant, and then follows a cursor through each shard. No node keeps anything.
 */
public final class ExportRoutes implements RouteGroup {
  private static final String NEXT = "Furrow-Next";

  private record Order(
      String target,
      @Micros long asOf,
      @Micros long from,
      @Micros long to,
      boolean versions,
      int fields,
      @Nullable String cursor) {
    Export at(long instant) {
      return new Export(target, instant, from, to, versions);
    }
  }

  /**
   * @param fields how many columns are the table's own. A page takes it, since the table may gain
   *     some.
   */
  private record Outline(
      @Micros long asOf,
      int fields,
      List<Field> columns,
      @JsonUnwrapped Shortfall lacks,
      List<String> cursors) {}

  private record Ask(Actor recipient, Export export, int fields, ExportCursor cursor) {}

  private final Timeline timeline;
  private final Workers workers;
  private final Disclosures disclosures;
  private final DecisionRoutes decisions;
  private final ShardCall<byte[], byte[]> inShard;
  private final Shortfalls shortfalls;
  private final Room memory =
      new Room(
          Math.max(PageReader.BYTES, Runtime.getRuntime().maxMemory() / 16),
          "exports are under way");

  public ExportRoutes(
      Timeline timeline,
      ShardCalls calls,
      Workers workers,
      Disclosures disclosures,
      DecisionRoutes decisions) {
    this.timeline = timeline;
    this.workers = workers;
    this.disclosures = disclosures;
    this.decisions = decisions;
    inShard = calls.cancellable("export", ShardCalls.Pace.BACKGROUND, this::readHere);
    shortfalls = new Shortfalls(timeline, calls);
  }

  @Override
  public void addTo(Routes routes) {
    routes.post("/v1/exports", Access.role(Role.READER), this::outline).onlyReads();
    routes.post("/v1/exports/rows", Access.role(Role.READER), this::page).onlyReads();
  }

  private Outline outline(Request request) {
    Order order = request.json(Order.class);
    long now = Futures.await(timeline.barrier());
    Export export =
        checked(order.at(order.asOf() == Times.NEVER ? now : order.asOf()), request.actor());
    Catalog catalog = timeline.catalog();
    Shortfall lacks = shortfalls.of(export, request.actor(), now);
    ShardMap map = timeline.shardMap();
    List<String> cursors =
        map.inHashOrder().stream()
            .map(map::rangeOf)
            .map(hashes -> ExportCursor.from(hashes.first(), hashes.last()).encode())
            .toList();
    int fields = export.columnsIn(catalog).size();
    return new Outline(export.asOf(), fields, columns(export, catalog, fields), lacks, cursors);
  }

  private Export checked(Export export, Actor actor) {
    if (export.asOf() == Times.BEGINNING
        || (export.asOf() > timeline.time() && export.asOf() > Futures.await(timeline.barrier()))) {
      throw FurrowException.refused(
          "as_of is not a committed instant; the newest is " + Times.format(timeline.time()));
    }
    Catalog catalog = timeline.catalog();
    catalog.cluster().requireKnown(export.asOf());
    if (!catalog.cluster().level().isAtLeast(Level.V0_6)) {
      throw FurrowException.refused(
          "an export can't run during an upgrade; run `furrow upgrade finish` first");
    }
    Table table = export.tableIn(catalog);
    if (table != null) {
      Restrictions.onRows(catalog, List.of(table)).require(actor);
    }
    if (export.versions() && (table == null || mayServeHiddenRows(table, catalog, export.asOf()))) {
      throw FurrowException.badInput(
          table == null
              ? "a decision has only one version"
              : "a view with both a topic and loads has no versions to export, since its deletions decide between those; export each instant that you need");
    }
    return export;
  }

  private static boolean mayServeHiddenRows(Table table, Catalog catalog, long asOf) {
    return table.kind() != Table.Kind.SOURCE
        && table.hadTopicBy(asOf)
        && catalog.loadStates(table.id()).stream()
            .anyMatch(load -> load.visibleAt(load.publishedAt()) && load.publishedAt() <= asOf);
  }

  /** The table's first so many, and then Furrow's, which give way to the table's names. */
  private static List<Field> columns(Export export, Catalog catalog, int fields) {
    List<Field> all = export.columnsIn(catalog);
    int least =
        all.size()
            - (export.tableIn(catalog) instanceof Table table ? table.schema().fields().size() : 0);
    if (fields < least || fields > all.size()) {
      throw FurrowException.badInput("fields must be the number that POST /v1/exports gave");
    }
    List<Field> columns = new ArrayList<>(all.subList(0, fields));
    for (String name :
        export.versions() ? List.of("accepted_at", "replaced_at") : List.of("accepted_at")) {
      Set<String> taken = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
      columns.forEach(column -> taken.add(column.name()));
      String free =
          Stream.iterate(name, last -> "_" + last)
              .filter(one -> !taken.contains(one))
              .findFirst()
              .orElseThrow();
      columns.add(new Field(free, FieldType.TIMESTAMP));
    }
    return columns;
  }

  private Response page(Request request) {
    Order order = request.json(Order.class);
    if (order.asOf() == Times.NEVER) {
      throw FurrowException.badInput("field as_of is required; POST /v1/exports pins one");
    }
    Export export = checked(order.at(order.asOf()), request.actor());
    ExportCursor cursor = ExportCursor.decode(Bodies.required(order.cursor(), "cursor"));
    byte[] ask = Json.bytes(new Ask(request.actor(), export, order.fields(), cursor));
    try (var _ = memory.take(PageReader.BYTES, Ticket.FOREVER)) {
      byte[] page =
          Rerouting.call(
              timeline,
              map ->
                  Futures.await(
                      request
                          .ticket()
                          .call(
                              () -> inShard.on(map.shardOf(cursor.first()), export.asOf(), ask))));
      Bytes.Reader answer = new Bytes.Reader(page);
      String next = answer.string();
      return new Response(
          200,
          ArrowRows.MEDIA_TYPE,
          answer.sized(),
          next.isEmpty() ? Map.of() : Map.of(NEXT, next));
    }
  }

  private CompletableFuture<byte[]> readHere(
      int shard, ShardStore store, byte[] body, Ticket ticket) {
    Ask ask = Json.read(body, Ask.class);
    FairPool threads = workers.background();
    Catalog catalog = timeline.catalog();
    Export export = ask.export();
    List<Field> columns = columns(export, catalog, ask.fields());
    PageReader.Page page =
        export.tableIn(catalog) instanceof Table table
            ? new TablePage(table.schema(), columns, ask.fields(), export.versions())
            : new PageReader.WholeRows();
    return threads
        .run(
            ticket,
            () -> {
              Instants.requireAnswerable(timeline, export.asOf());
              long last = timeline.shardMap().rangeOf(shard).last();
              return new PageReader(store, catalog, export, ask.cursor(), last, page);
            })
        .thenCompose(
            reader ->
                fill(reader, ticket)
                    .thenCompose(
                        _ -> threads.run(ticket, () -> answer(ask, catalog, reader, page))));
  }

  private CompletableFuture<Void> fill(PageReader reader, Ticket ticket) {
    FairPool threads = workers.background();
    return threads
        .run(ticket, reader::listMore)
        .thenCompose(
            listed ->
                listed == 0
                    ? CompletableFuture.completedFuture(null)
                    : threads
                        .runInSlices(ticket, listed, reader::read)
                        .thenCompose(_ -> fill(reader, ticket)));
  }

  private byte[] answer(Ask ask, Catalog catalog, PageReader reader, PageReader.Page page) {
    Export export = ask.export();
    // A purge may have followed a newer horizon while the rows were read.
    if (!export.rangeIn(timeline.catalog()).equals(export.rangeIn(catalog))) {
      throw FurrowException.unavailable("the table's retention has just moved on");
    }
    String next = reader.next() instanceof ExportCursor cursor ? cursor.encode() : "";
    byte[] stream;
    if (page instanceof TablePage rows) {
      Table table = requireNonNull(export.tableIn(catalog));
      Restrictions restrictions = Restrictions.onRows(catalog, List.of(table));
      disclosures.recordAll(
          new Grant(ask.recipient(), Way.EXPORT, restrictions, export.asOf()),
          rows.entities().stream());
      stream = rows.stream(next);
    } else {
      ArrowPage shown = new ArrowPage(columns(export, catalog, ask.fields()));
      addDecisions(shown, ask.recipient(), ((PageReader.WholeRows) page).all);
      stream = shown.stream(next);
    }
    return new Bytes.Writer(stream.length + next.length() + 16)
        .string(next)
        .sized(stream)
        .toArray();
  }

  private void addDecisions(ArrowPage page, Actor recipient, List<Lifetime> rows) {
    ErasedDecisions erased = new ErasedDecisions(timeline.catalog());
    Map<DecisionId, Lifetime> stored = new HashMap<>();
    List<Decision> found = new ArrayList<>();
    for (Lifetime one : rows) {
      RowVersion row = KeysInDecisions.of(timeline.catalog()).hiddenIn(one.row());
      Decision decision = Decision.of(row);
      if (!erased.test(decision)) {
        found.add(decision);
        stored.put(decision.id(), new Lifetime(row, one.from(), one.until()));
      }
    }
    for (Decision shown : decisions.disclose(recipient, found)) {
      Lifetime one = requireNonNull(stored.get(shown.id()));
      page.add(shown.id().toString());
      page.add(shown.entity().text());
      page.add(shown.asOf());
      for (int field = 0; field < Decision.TABLE.fields().size(); field++) {
        page.add(cellOf(shown, Decision.TABLE.fields().get(field).name(), one.row().value(field)));
      }
      page.add(one.from());
    }
  }

  /** As a search shows it, where that differs from what is stored. */
  private static @Nullable Object cellOf(Decision shown, String column, @Nullable Object stored) {
    return switch (column) {
      case "outcome", "lag_cause" ->
          stored instanceof String name ? name.toLowerCase(Locale.ROOT) : null;
      case "batch_or_replay" -> shown.live() ? 0L : 1L;
      case "unknown_entity" -> shown.unknownEntity() ? 1L : 0L;
      case "reasons" -> shown.reasons() == null ? null : stored;
      default -> stored;
    };
  }
}
