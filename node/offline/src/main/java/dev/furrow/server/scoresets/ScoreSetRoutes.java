package dev.furrow.server.scoresets;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.AuditEntry;
import dev.furrow.catalog.access.Identity;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.catalog.models.ScoreSet;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Field;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Micros;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.core.rows.TimeRules;
import dev.furrow.features.Plan;
import dev.furrow.registry.Command;
import dev.furrow.registry.Result;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Bodies;
import dev.furrow.server.http.Disclosures;
import dev.furrow.server.http.Disclosures.Grant;
import dev.furrow.server.http.Disclosures.Way;
import dev.furrow.server.http.LargeBodies;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.Response;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.http.Submissions;
import dev.furrow.server.models.Models;
import dev.furrow.server.node.Annex;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.Room;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.server.serving.Evaluators;
import dev.furrow.server.serving.Gatherer;
import dev.furrow.server.serving.PlanGrants;
import dev.furrow.server.training.ArrowRows;
import dev.furrow.server.training.Labels;
import dev.furrow.timeline.Timeline;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A client begins a set, which audits it, then sends its keys piece by piece, to any nodes. No node
 * keeps anything between the calls, so a set of any size takes bounded memory and survives any
 * failure.
 */
public final class ScoreSetRoutes implements RouteGroup {
  private static final int MAX_ROWS = 16_384;

  /** About what a row takes at a call's peak, and what each reason and each input adds. */
  private static final int BYTES_PER_ROW = 512;

  private static final int BYTES_PER_EXTRA = 128;
  private static final long BYTES_PER_CALL = 2L * MAX_ROWS * BYTES_PER_ROW;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Order(
      @Nullable String model,
      @Nullable Integer version,
      @Micros long eventTime,
      @Micros long asOf,
      @Nullable String all,
      int reasons,
      @Nullable String cursor,
      @Nullable JsonNode keys,
      byte @Nullable [] encodedKeys) {
    ScoreSet set() {
      return new ScoreSet(Bodies.required(model, "model"), version, eventTime, asOf, all, reasons);
    }
  }

  /**
   * @param entities the columns with the keys of the other entity types
   * @param inputs the fields that a row needs, which end with those columns
   */
  private record Outline(
      @Micros long asOf,
      @Micros long eventTime,
      int version,
      String entityColumn,
      List<String> entities,
      List<Field> inputs,
      List<Field> columns,
      int maxRows) {}

  /** A pinned set, and what its rows are made of. */
  private record Job(ScoreSet set, Plan plan, TableSchema keys) {
    int maxRows() {
      long row = BYTES_PER_ROW + (long) BYTES_PER_EXTRA * (set.reasons() + keys.fields().size());
      return Math.clamp(
          BYTES_PER_CALL / row, 1, Math.min(MAX_ROWS, Math.ceilDiv(Gatherer.maxRows(plan), 8)));
    }
  }

  private record Piece(Job job, RowBatch keys) {}

  private final Timeline timeline;
  private final Submissions changes;
  private final Annex annex;
  private final LargeBodies largeBodies;
  private final Workers workers;
  private final Models models;
  private final Disclosures disclosures;
  private final SetScorer scorer;
  private final TableKeys tableKeys;
  private final Room memory =
      new Room(Runtime.getRuntime().maxMemory() / 8, "score sets are under way");

  public ScoreSetRoutes(
      Timeline timeline,
      ShardCalls calls,
      Submissions changes,
      Annex annex,
      LargeBodies largeBodies,
      Workers workers,
      Models models,
      Evaluators evaluators,
      Gatherer gatherer,
      Disclosures disclosures) {
    this.timeline = timeline;
    this.changes = changes;
    this.annex = annex;
    this.largeBodies = largeBodies;
    this.workers = workers;
    this.models = models;
    this.disclosures = disclosures;
    scorer = new SetScorer(timeline, calls, workers, models, evaluators, gatherer);
    tableKeys = new TableKeys(timeline, calls, workers);
  }

  @Override
  public void addTo(Routes routes) {
    Access scorers = Access.role(Role.SCORER);
    routes.post("/v1/score-sets", scorers, this::begin);
    routes.post("/v1/score-sets/keys", scorers, this::keys).onlyReads();
    routes
        .post("/v1/score-sets/rows", scorers, this::rows)
        .onlyReads()
        .bodyLimit(Bodies.ROWS_LIMIT);
  }

  private Outline begin(Request request) {
    ScoreSet asked = request.json(Order.class).set();
    // Tried first, so that a set which can't be scored is not audited.
    job(asked, request.actor(), Futures.await(timeline.barrier()));
    long audited =
        changes.submit(request, new Command.BeginScoreSet(asked), Result.Done.class).acceptedAt();
    Job job = job(asked, request.actor(), audited);
    ScoreSet set = job.set();
    return new Outline(
        set.asOf(),
        set.eventTime(),
        set.versionIn(timeline.catalog()).version(),
        job.keys().entityColumn(),
        job.plan().otherTypes(),
        job.keys().fields(),
        ArrowScores.columns(set, job.keys()),
        job.maxRows());
  }

  private Job job(ScoreSet asked, Actor actor, long now) {
    Catalog catalog = timeline.time() >= now ? timeline.catalog() : timeline.currentCatalog();
    ScoreSet set = asked.pinned(catalog, actor, now);
    ModelVersion version = set.versionIn(catalog);
    Plan plan = Futures.await(models.get(version)).plan();
    String subject = catalog.subjectOf(version.spec());
    if (set.all() != null) {
      TableKeys.requireEnough(set.tableIn(catalog), plan, subject);
    }
    TableSchema keys = TableSchema.view(0, "keys", subject, plan.labelFields());
    return new Job(set, plan, keys.withTime(TableSchema.NO_TIME, TimeRules.STRICT));
  }

  /** These scores leave no decisions, so none is given but under an entry of the audit log. */
  private Job begun(ScoreSet set, Actor actor) {
    String fingerprint = set.fingerprint();
    Predicate<AuditEntry> own =
        entry ->
            entry.action().equals(ScoreSet.AUDITED_AS)
                && Identity.areSame(entry.author(), actor.name())
                && entry.detail().contains(fingerprint);
    if (!annex.hasAudited(set.model(), own)) {
      // NOT_FOUND is confirmed with the registry, in case this node is behind.
      throw FurrowException.notFound(
          "this token has begun no such score set; POST /v1/score-sets, and send its version, event_time and as_of with the rest");
    }
    return job(set, actor, set.asOf());
  }

  private TableKeys.Page keys(Request request) {
    Order order = request.json(Order.class);
    Bodies.required(order.all(), "all");
    Job job = begun(order.set(), request.actor());
    try (var _ = memory.take(BYTES_PER_CALL, Ticket.FOREVER)) {
      return tableKeys.page(job.set(), job.keys(), job.maxRows(), order.cursor(), request.ticket());
    }
  }

  private Response rows(Request request) {
    try (var _ = memory.take(BYTES_PER_CALL, Ticket.FOREVER)) {
      Piece piece = pieceOf(request);
      Job job = piece.job();
      ScoreSet set = job.set();
      RowBatch keys = piece.keys();
      SetScorer.Scored scored = scorer.score(set, job.plan(), keys, request.ticket());
      if (set.reasons() > 0) {
        Catalog catalog = timeline.catalog();
        Restrictions restrictions = Restrictions.on(catalog, set.versionIn(catalog).spec().refs());
        Grant grant = new Grant(request.actor(), Way.SCORE, restrictions, set.asOf());
        new PlanGrants(disclosures, grant, catalog, job.plan())
            .recordAll(IntStream.range(0, keys.size()).mapToObj(keys::entity), scored.others());
      }
      return Response.of(
          ArrowRows.MEDIA_TYPE,
          Futures.await(
              workers
                  .background()
                  .run(
                      request.ticket(),
                      () -> ArrowScores.encode(set, job.keys(), keys, scored.rows().get()))));
    }
  }

  /** The parsed body must not outlive this: every collection would copy it, and stop all scores. */
  private Piece pieceOf(Request request) {
    Order order = largeBodies.parse(request, Order.class);
    Job job = begun(order.set(), request.actor());
    return new Piece(job, largeBodies.compute(request, () -> keysOf(order, job)));
  }

  private static RowBatch keysOf(Order order, Job job) {
    JsonNode json = order.encodedKeys() == null ? Bodies.required(order.keys(), "keys") : null;
    RowBatch keys = Labels.read(job.keys(), job.plan().otherTypes(), json, order.encodedKeys());
    if (keys.size() > job.maxRows()) {
      throw new FurrowException(
          ErrorCode.TOO_LARGE, "send at most " + job.maxRows() + " keys at a time");
    }
    if (keys.size() > 0 && keys.fieldCount() != job.keys().fields().size()) {
      throw FurrowException.badInput("every key needs the fields " + job.keys().fields());
    }
    return keys;
  }
}
