package dev.furrow.server.kafka.rejects;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.Level;
import dev.furrow.core.Micros;
import dev.furrow.registry.Command;
import dev.furrow.registry.Result;
import dev.furrow.replication.Shards;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Bodies;
import dev.furrow.server.http.Disclosures;
import dev.furrow.server.http.Disclosures.Grant;
import dev.furrow.server.http.Disclosures.Way;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.Response;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.http.TimelyChanges;
import dev.furrow.server.ingest.DefinitionLease;
import dev.furrow.server.ingest.Propagation;
import dev.furrow.server.ingest.RowBodies;
import dev.furrow.server.kafka.formats.RecordDecoder;
import dev.furrow.server.kafka.rejects.RejectReplay.OnConflict;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.scheduling.FairPool;
import dev.furrow.store.pacing.Background;
import dev.furrow.timeline.Timeline;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Lists quarantined records, reads them again under the present definition, or gives them up. */
public final class RejectRoutes implements RouteGroup, AutoCloseable {
  private static final int DEFAULT_LIMIT = 100;
  private static final int MOST_LISTED = 10_000;
  private static final int MOST_WAITING = 64;

  private record Listed(
      String target,
      @Micros long time,
      int partition,
      long offset,
      @Nullable String entity,
      String reason,
      String value) {}

  private record Listing(List<Listed> rejects, boolean more) {}

  private record ReplayBody(@Nullable String target, boolean overwrite) {}

  private record DiscardBody(
      @Nullable String target, @Nullable JsonNode entity, @Nullable String reason) {}

  private final Path dataFolder;
  private final Timeline timeline;
  private final Quarantine quarantine;
  private final Propagation propagation;
  private final Disclosures disclosures;
  private final RejectReplay replay;
  private final RejectDiscard discard;

  /** A call may hold tens of megabytes, so few run at once, and one of each team's. */
  private final FairPool listing =
      FairPool.patient(1, 1, MOST_WAITING, Background.BULK.threads("rejects"));

  private final FairPool changing =
      FairPool.patient(1, 2, MOST_WAITING, Background.BULK.threads("replay"));

  public RejectRoutes(
      Path dataFolder,
      Timeline timeline,
      Shards shards,
      ShardCalls calls,
      Quarantine quarantine,
      RejectMarks marks,
      Propagation propagation,
      Disclosures disclosures) {
    this.disclosures = disclosures;
    this.dataFolder = dataFolder;
    this.timeline = timeline;
    this.quarantine = quarantine;
    this.propagation = propagation;
    replay = new RejectReplay(timeline, shards, calls, quarantine, marks);
    discard = new RejectDiscard(timeline, quarantine, marks);
  }

  @Override
  public void addTo(Routes routes) {
    routes.get("/v1/rejects", Access.ANY_TOKEN, on(listing, this::list)).takes("target", "limit");
    routes.post("/v1/rejects/replay", Access.role(Role.WRITER), on(changing, this::replay));
    routes.post("/v1/rejects/discard", Access.role(Role.WRITER), on(changing, this::discard));
  }

  private static Routes.Handler on(FairPool threads, Function<Request, Object> call) {
    return request ->
        Futures.await(threads.run(request.ticket(), () -> Response.json(call.apply(request))));
  }

  @Override
  public void close() {
    listing.close();
    changing.close();
  }

  /** A raw record may hold fields that were never meant to be shared, so only its team sees it. */
  private Listing list(Request request) {
    String target = request.query("target");
    int limit = Math.clamp(request.intQuery("limit", DEFAULT_LIMIT), 1, MOST_LISTED);
    Catalog catalog = DefinitionLease.catalog(timeline);
    List<Table> tables =
        target != null
            ? List.of(catalog.table(target))
            : catalog.tables().stream()
                .filter(table -> table.kafka() != null)
                .filter(
                    table ->
                        request.actor().administrator()
                            || table.team().equals(request.actor().team()))
                .toList();
    long time = timeline.time();
    List<Listed> listed = new ArrayList<>();
    boolean more = false;
    for (Table table : tables) {
      Role role = request.actor().has(Role.WRITER) ? Role.WRITER : Role.READER;
      request.actor().require(role, table.team(), table.name());
      RejectPages pages = RejectPages.ofPreviews(quarantine, table.id(), time, limit);
      List<Reject> found = pages.first(limit + 1);
      if (found.size() > limit) {
        found.removeLast();
        more = true;
      }
      found.removeIf(reject -> ErasedRejects.has(reject, table.id(), catalog));
      disclosures.recordAll(
          new Grant(request.actor(), Way.REJECT, Restrictions.on(catalog, table), time),
          found.stream()
              .map(
                  reject ->
                      reject.entity() instanceof String key
                          ? EntityKey.of(key)
                          : Disclosures.NOBODY));
      found.forEach(reject -> listed.add(listed(table, reject)));
      listed.sort(
          Comparator.comparingLong(Listed::time)
              .thenComparingInt(Listed::partition)
              .thenComparingLong(Listed::offset));
      if (listed.size() > limit) {
        listed.subList(limit, listed.size()).clear();
        more = true;
      }
    }
    return new Listing(listed, more);
  }

  private static Listed listed(Table table, Reject reject) {
    String cut = reject.isWhole() ? "" : "...";
    return new Listed(
        table.name(),
        reject.time(),
        reject.partition(),
        reject.offset(),
        reject.entity(),
        reject.reason(),
        new String(reject.value(), UTF_8) + cut);
  }

  private RejectReplay.Outcome replay(Request request) {
    ReplayBody body = request.json(ReplayBody.class);
    Table table = ownTable(request, body.target());
    try (RecordDecoder decoder = RecordDecoder.outsideReader(dataFolder, timeline, table)) {
      String detail = body.overwrite() ? "over stored rows" : "beside stored rows";
      long askedAt =
          audit(request, "", new Command.Note("replay_rejects", table.name(), detail, null));
      RejectReplay.Outcome outcome =
          replay.run(
              table,
              decoder,
              body.overwrite() ? OnConflict.OVERWRITE : OnConflict.KEEP_STORED,
              askedAt);
      propagation.await(table.id(), timeline.shardMap().ids(), outcome.acceptedAt());
      return firstAnswer(request, askedAt, outcome, RejectReplay.Outcome.class);
    }
  }

  private RejectDiscard.Outcome discard(Request request) {
    DiscardBody body = request.json(DiscardBody.class);
    Table table = ownTable(request, body.target());
    EntityKey entity =
        body.entity() == null || body.entity().isNull() ? null : EntityKey.of(body.entity());
    String detail = entity == null ? "all rejects" : "the rejects of one entity";
    Command.Note note = new Command.Note("discard_rejects", table.name(), detail, body.reason());
    long askedAt = audit(request, entity == null ? "" : " " + entity.hash(), note);
    RejectDiscard.Outcome outcome = discard.run(table, entity, request.actor(), askedAt);
    propagation.await(table.id(), timeline.shardMap().ids(), outcome.acceptedAt());
    return firstAnswer(request, askedAt, outcome, RejectDiscard.Outcome.class);
  }

  /**
   * A retry finds nothing left to do. The answer is kept even if this attempt's caller has gone.
   */
  private <T> T firstAnswer(Request request, long askedAt, T outcome, Class<T> type) {
    if (request.idempotencyKey() == null
        || !timeline.catalog().cluster().level().isAtLeast(Level.V0_7)) {
      return outcome;
    }
    Command keep = new Command.KeepAnswer(Json.MAPPER.writeValueAsString(outcome));
    String key = request.idempotencyKey() + " answer to " + askedAt;
    Result kept = Futures.await(timeline.submit(request.actor(), key, keep)).result();
    return Json.MAPPER.readValue(kept.as(Result.Kept.class).json(), type);
  }

  /**
   * Returns the entry's time, which is the same for every attempt under one key. So an attempt that
   * comes late leaves alone what has been rejected since.
   *
   * @param scope what tells requests apart, but may not be in the audit log
   */
  private long audit(Request request, String scope, Command.Note note) {
    String key = request.idempotencyKey() instanceof String given ? given + scope : null;
    return TimelyChanges.submit(timeline, request, key, note).as(Result.Done.class).acceptedAt();
  }

  private Table ownTable(Request request, @Nullable String target) {
    Table table = DefinitionLease.catalog(timeline).table(Bodies.required(target, "target"));
    RowBodies.requireWriter(request, table);
    return table;
  }
}
