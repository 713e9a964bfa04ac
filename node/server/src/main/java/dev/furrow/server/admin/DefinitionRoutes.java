package dev.furrow.server.admin;

import static dev.furrow.server.http.Bodies.required;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.DefinitionDiff;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.access.SignOn;
import dev.furrow.catalog.access.SignOnDefinition;
import dev.furrow.catalog.definitions.AggregatedView;
import dev.furrow.catalog.definitions.Annotation;
import dev.furrow.catalog.definitions.Definitions;
import dev.furrow.catalog.definitions.KafkaSettings;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.gates.Gate;
import dev.furrow.catalog.gates.Policy;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.views.View;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Micros;
import dev.furrow.core.ViewId;
import dev.furrow.features.Expressions;
import dev.furrow.net.Transport;
import dev.furrow.registry.Command;
import dev.furrow.registry.Outcome;
import dev.furrow.registry.Registry;
import dev.furrow.registry.Result;
import dev.furrow.server.archive.FetchFirst;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.DefinitionFiles;
import dev.furrow.server.http.LargeBodies;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.http.Submissions;
import dev.furrow.server.ingest.DefinitionLease;
import dev.furrow.server.node.CatalogFreshness;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.timeline.Timeline;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Applying and listing definitions, and stopping and resuming views. */
public final class DefinitionRoutes implements RouteGroup {
  private static final int MAX_APPLY_BYTES = 8 << 20;

  private record Apply(@Nullable List<SourceFile> files, boolean dryRun, @Nullable String reason) {}

  private record Order(Command.Apply command, boolean dryRun) {}

  private record Plan(Result.Applied preview, Catalog after) {}

  private record Stop(boolean force, @Nullable String reason) {}

  private record Listing(
      List<Table> tables,
      List<View> views,
      List<Gate> gates,
      List<Policy> policies,
      Map<String, List<String>> readers,
      List<String> retired,
      Map<String, String> descriptions,
      Map<String, String> formulas,
      @Nullable SignOnDefinition oidc) {}

  /**
   * @param forbidden why the caller could not apply it
   */
  private record DryRun(
      @Micros long acceptedAt,
      List<String> changes,
      List<ViewId> backfilling,
      List<DefinitionDiff.Difference> diff,
      @Nullable String forbidden) {}

  private final Timeline timeline;
  private final Submissions changes;
  private final LargeBodies largeBodies;
  private final FetchFirst fetchFirst;
  private final DefinitionLease lease;
  private final ShardCall<Integer, Long> newestEvent;

  public DefinitionRoutes(
      Transport transport,
      Timeline timeline,
      ShardCalls calls,
      Submissions changes,
      LargeBodies largeBodies,
      FetchFirst fetchFirst) {
    this.fetchFirst = fetchFirst;
    this.timeline = timeline;
    this.changes = changes;
    this.largeBodies = largeBodies;
    lease = new DefinitionLease(transport, timeline);
    newestEvent =
        calls.json(
            "newest-event",
            ShardCalls.Pace.INTERACTIVE,
            Integer.class,
            Long.class,
            (_, store, tableId) -> store.newestEventTime(tableId));
  }

  @Override
  public void addTo(Routes routes) {
    Access planners =
        actor -> actor.require(actor.has(Role.READER) ? Role.READER : definingRole(actor));
    routes.post("/v1/apply", planners, this::apply).endsWithItsCaller().bodyLimit(MAX_APPLY_BYTES);
    routes.get("/v1/catalog", Access.ANY_TOKEN, _ -> list());
    routes.post("/v1/views/{view}/stop", Access.ANY_TOKEN, this::stop);
    routes.post("/v1/views/{view}/resume", Access.ANY_TOKEN, this::resume);
  }

  private static Role definingRole(Actor actor) {
    return actor.has(Role.MODEL_OWNER) ? Role.MODEL_OWNER : Role.WRITER;
  }

  private Object apply(Request request) throws InterruptedException {
    Catalog catalog = timeline.currentCatalog();
    Order order = largeBodies.compute(request, () -> parse(request));
    Command.Apply asked = order.command();
    if (order.dryRun()) {
      return largeBodies.plan(request, () -> dryRun(request.actor(), catalog, asked));
    }
    request.actor().require(definingRole(request.actor()));
    Plan plan;
    try {
      plan = largeBodies.plan(request, () -> plan(request.actor(), catalog, asked));
    } catch (FurrowException refusal) {

      return changes.recall(request, asked, Result.Applied.class, refusal);
    }

    fetchFirst.awaitNewChangeFeeds(catalog, plan.after());
    Map<Integer, Long> gainingFields = newestEvents(catalog, plan.after());
    Command command = new Command.Apply(asked.definitions(), asked.reason(), gainingFields);
    Result.Applied applied = changes.submit(request, command, Result.Applied.class);
    lease.supersede(timeline.time());
    if (!gainingFields.isEmpty()) {
      // New fields count as whole only from then, and their writer may start once this returns.
      Thread.sleep(CatalogFreshness.CURRENT);
    }
    return applied;
  }

  private static Order parse(Request request) {
    Apply body = request.json(Apply.class);
    Definitions definitions =
        DefinitionFiles.parse(request, "files", required(body.files(), "files"));
    return new Order(new Command.Apply(definitions, body.reason()), body.dryRun());
  }

  /** A reader may plan anything, since the catalog is open to it. */
  private DryRun dryRun(Actor actor, Catalog catalog, Command.Apply asked) {
    Plan plan;
    String forbidden = null;
    try {
      plan = plan(actor, catalog, asked);
    } catch (FurrowException refusal) {
      if (refusal.code() != ErrorCode.FORBIDDEN || !actor.has(Role.READER)) {
        throw refusal;
      }
      plan = plan(Actor.CLUSTER, catalog, asked);
      forbidden = refusal.getMessage();
    }
    Result.Applied preview = plan.preview();
    return new DryRun(
        preview.acceptedAt(),
        preview.changes(),
        preview.backfilling(),
        DefinitionDiff.between(catalog, plan.after(), asked.definitions()),
        forbidden);
  }

  private Plan plan(Actor actor, Catalog catalog, Command.Apply command) {
    Definitions definitions = command.definitions();
    Outcome preview = Registry.preview(catalog, timeline.now(), actor, command);
    Result.Applied result = preview.result(Result.Applied.class);
    Catalog after = catalog.with(preview.changes());
    Expressions.check(catalog, after, definitions, Ticket.current()::check);
    after.tables().stream()
        .filter(table -> catalog.findTable(table.id()) == null)
        .forEach(table -> requireNoHole(table, definitions));
    return new Plan(result, after);
  }

  /** Only for a new table. A later {@code start_from} opens a gap for what it skips. */
  private static void requireNoHole(Table table, Definitions definitions) {
    if (table.stream() instanceof StreamSettings stream
        && stream.kafka() instanceof KafkaSettings kafka
        && kafka.startTime(table.createdAt()) > stream.completeFrom()) {
      throw FurrowException.badInput(
          definitions.locate(
              table.name(),
              "start_from is later than complete_from, so windows would lack the skipped records."
                  + " Start from 'earliest', or raise complete_from and import the history"));
    }
  }

  private Map<Integer, Long> newestEvents(Catalog before, Catalog after) {
    Map<Integer, Long> newest = new TreeMap<>();
    for (Table table : before.tables()) {
      if (table.stream() != null
          && after.table(table.id()).schema().fields().size() > table.schema().fields().size()) {
        long now = Futures.await(timeline.barrier());
        newest.put(table.id(), Collections.max(newestEvent.onAll(now, table.id())));
      }
    }
    return newest;
  }

  private Listing list() {
    Catalog catalog = timeline.catalog();
    return new Listing(
        catalog.tables(),
        catalog.views(),
        catalog.gates(),
        catalog.policies(),
        catalog.readers().teams(),
        catalog.annotations().stream()
            .filter(Annotation::retired)
            .map(Annotation::subject)
            .toList(),
        new TreeMap<>(
            catalog.annotations().stream()
                .filter(one -> !one.description().isEmpty())
                .collect(Collectors.toMap(Annotation::subject, Annotation::description))),
        formulas(catalog),
        catalog.signOn() instanceof SignOn signOn ? signOn.definition() : null);
  }

  private static Map<String, String> formulas(Catalog catalog) {
    Map<String, String> formulas = new TreeMap<>();
    for (View view : catalog.views()) {
      if (view.definition() instanceof AggregatedView aggregated) {
        aggregated
            .features()
            .forEach(one -> formulas.put(view.id() + ":" + one.name(), one.formula()));
      }
    }
    return formulas;
  }

  private Object stop(Request request) {
    Stop body = request.json(Stop.class);
    ViewId view = ViewId.parse(request.parameter("view"));
    return changes.submit(
        request, new Command.StopView(view, body.force(), body.reason()), Result.Done.class);
  }

  private Object resume(Request request) {
    ViewId view = ViewId.parse(request.parameter("view"));
    return changes.submit(
        request,
        new Command.ResumeView(view, request.json(Reason.class).reason()),
        Result.Done.class);
  }
}
