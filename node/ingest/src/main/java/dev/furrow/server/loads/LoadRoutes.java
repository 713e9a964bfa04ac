package dev.furrow.server.loads;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.tables.FileList;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.LoadReport;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LoadState;
import dev.furrow.core.Micros;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import dev.furrow.registry.Result;
import dev.furrow.replication.Shards;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Bodies;
import dev.furrow.server.http.Disclosures;
import dev.furrow.server.http.Disclosures.Grant;
import dev.furrow.server.http.Disclosures.Way;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.http.Submissions;
import dev.furrow.server.ingest.Blankings;
import dev.furrow.server.ingest.LateRetractions;
import dev.furrow.server.ingest.Propagation;
import dev.furrow.server.ingest.RowBodies;
import dev.furrow.server.node.Annex;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The calls of a load's life. No node holds any state for a load, so each call may go to any node,
 * and may be repeated after a crash.
 */
public final class LoadRoutes implements RouteGroup {
  private static final int DEFAULT_LISTED = 100;
  private static final int FILE_LIST_LIMIT = 4 << 20;

  private record BeginBody(
      @Nullable String target,
      LoadState.@Nullable Kind kind,
      @Nullable String from,
      @Nullable String to,
      @Nullable Duration availableAfter,
      @Nullable List<Load.File> files,
      @Nullable String reason,
      @Nullable String options) {}

  private record RevertBody(@Nullable String reason) {}

  private record Described(
      long id,
      String target,
      LoadState.Kind kind,
      Load.Status status,
      @Nullable String from,
      @Nullable String to,
      @Nullable Duration availableAfter,
      int fieldCount,
      String author,
      @Micros long begunAt,
      @Micros long publishedAt,
      @Micros long revertedAt,
      @Nullable Long rows,
      @Nullable List<Load.File> files,
      @Nullable String options,
      @Nullable LoadReport report) {}

  private final Timeline timeline;
  private final Submissions changes;
  private final Annex annex;
  private final Reports reports;
  private final Stager stager;
  private final PatchReverts patchReverts;
  private final Publisher publisher;
  private final Propagation propagation;
  private final Disclosures disclosures;

  /**
   * @param hasServed whether the node has evaluated a request since it was last asked
   */
  public LoadRoutes(
      Timeline timeline,
      Shards shards,
      ShardCalls calls,
      LateRetractions lateRetractions,
      Submissions changes,
      Workers workers,
      MeterRegistry metrics,
      Propagation propagation,
      Disclosures disclosures,
      Annex annex,
      Blankings blankings,
      LongConsumer prepareCopies,
      BooleanSupplier hasServed) {
    this.timeline = timeline;
    this.changes = changes;
    this.propagation = propagation;
    this.disclosures = disclosures;
    this.annex = annex;
    reports = new Reports(timeline, shards, calls, annex);
    patchReverts = new PatchReverts(timeline, calls);
    stager =
        new Stager(
            timeline,
            shards,
            changes,
            workers,
            metrics,
            new Pace(new ThisMachine(hasServed)),
            lateRetractions,
            blankings);
    publisher =
        new Publisher(timeline, calls, changes, workers, propagation, reports, prepareCopies);
  }

  @Override
  public void addTo(Routes routes) {
    Access writer = Access.role(Role.WRITER);
    routes.post("/v1/loads", writer, this::begin).bodyLimit(FILE_LIST_LIMIT);
    routes
        .post("/v1/loads/{id}/rows", writer, request -> stager.stage(request, owned(request)))
        .bodyLimit(Bodies.ROWS_LIMIT);
    routes.post("/v1/loads/{id}/publish", writer, this::publish);
    routes.post("/v1/loads/{id}/abandon", writer, this::abandon);
    routes.post("/v1/loads/{id}/revert", writer, this::revert);
    routes.get("/v1/loads", Access.ANY_TOKEN, this::list).takes("target", "limit");
    routes.get("/v1/loads/{id}", Access.ANY_TOKEN, this::show);
  }

  private Described begin(Request request) {
    BeginBody body = request.json(BeginBody.class);
    LoadState.Kind kind = Objects.requireNonNullElse(body.kind(), LoadState.Kind.LOAD);
    TimeRange range = TimeRange.ALL;
    if (kind != LoadState.Kind.PATCH) {
      range =
          new TimeRange(
              Times.parse(Bodies.required(body.from(), "from")),
              Times.parse(Bodies.required(body.to(), "to")));
    } else if (body.from() != null || body.to() != null) {
      throw FurrowException.badInput("a patch owns no range, so it takes no `from` or `to`");
    }
    List<Load.File> files = Objects.requireNonNullElse(body.files(), List.of());
    for (Load.File file : files) {
      Bodies.required(Bodies.required(file, "files").name(), "files.name");
      Bodies.required(file.sha256(), "files.sha256");
    }
    Command begin =
        new Command.BeginLoad(
            Bodies.required(body.target(), "target"),
            kind,
            range,
            body.availableAfter(),
            FileList.abridged(files),
            body.reason(),
            body.options());
    long id = changes.submit(request, begin, Result.LoadChanged.class).id();
    return describe(timeline.catalog().load(id).asBegun(), null, null);
  }

  private Publisher.Reply publish(Request request) {
    Publisher.Reply reply = publisher.publish(request, () -> owned(request));
    disclose(request.actor(), timeline.catalog().load(reply.id()), reply.report());
    return reply;
  }

  private void disclose(Actor actor, Load load, LoadReport report) {
    Grant grant = new Grant(actor, Way.LOAD_REPORT, restrictionsOn(load), timeline.time());
    disclosures.recordAll(
        grant,
        report.fields().stream()
            .flatMap(field -> field.examples().stream())
            .map(example -> EntityKey.of(example.entity())));
  }

  private Restrictions restrictionsOn(Load load) {
    return Restrictions.on(timeline.catalog(), tableOf(load));
  }

  private Result.LoadChanged abandon(Request request) {
    var abandon = new Command.AbandonLoad(request.intParameter("id"));
    return changes.submit(request, new Command.Answering(abandon), Result.LoadChanged.class);
  }

  private Result.LoadChanged revert(Request request) {
    var revert =
        new Command.RevertLoad(request.intParameter("id"), request.json(RevertBody.class).reason());
    if (patchReverts.isInDoubt(revert.id())) {
      patchReverts.requireHarmless(owned(request));
    }
    Result.LoadChanged reverted =
        changes.submit(request, new Command.Answering(revert), Result.LoadChanged.class);
    propagation.awaitAll(reverted.acceptedAt());
    return reverted;
  }

  /** Newest first. */
  private Map<String, List<Described>> list(Request request) {
    Catalog catalog = timeline.catalog();
    String target = request.query("target");
    List<Load> loads =
        target == null ? catalog.loads() : catalog.history(catalog.table(target).id()).loads();
    return Map.of(
        "loads",
        loads.reversed().stream()
            .limit(request.intQuery("limit", DEFAULT_LISTED))
            .map(load -> describe(load, null, null))
            .toList());
  }

  /** A report's examples are entities' values, which not every token may see. */
  private Described show(Request request) {
    Load load = timeline.catalog().load(request.intParameter("id"));
    Actor actor = request.actor();
    boolean maySee =
        (actor.has(Role.READER) && restrictionsOn(load).admit(actor))
            || (actor.has(Role.WRITER) && actor.team().equals(tableOf(load).team()));
    Load details = annex.detailsOf(load);
    LoadReport report = maySee && details.report() != null ? reports.of(details) : null;
    if (report != null) {
      disclose(actor, load, report);
    }
    return describe(load, details, report);
  }

  private Load owned(Request request) {
    int id = request.intParameter("id");
    Load known = timeline.catalog().findLoad(id);
    Load load = known != null ? known : timeline.currentCatalog().load(id);
    RowBodies.requireWriter(request, tableOf(load));
    return load;
  }

  private Table tableOf(Load load) {
    return timeline.catalog().table(load.tableId());
  }

  private Described describe(Load load, @Nullable Load details, @Nullable LoadReport report) {
    LoadState state = load.state();
    return new Described(
        load.id(),
        tableOf(load).name(),
        state.kind(),
        load.status(),
        state.ownsRange() ? Times.format(state.range().from()) : null,
        state.ownsRange() ? Times.format(state.range().to()) : null,
        state.availableAfter(),
        load.fieldCount(),
        load.author(),
        load.begunAt(),
        state.publishedAt(),
        state.revertedAt(),
        load.count() == null ? null : load.count().rows(),
        details == null ? null : details.files(),
        details == null ? null : details.options(),
        report);
  }
}
