package dev.furrow.server.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Futures;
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
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.http.TimelyChanges;
import dev.furrow.server.ingest.DefinitionLease;
import dev.furrow.server.ingest.Propagation;
import dev.furrow.server.ingest.RowBodies;
import dev.furrow.server.kafka.RejectReplay.OnConflict;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.timeline.Timeline;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Lists quarantined records, reads them again under the present definition, or gives them up. */
final class RejectRoutes implements RouteGroup {
  private static final int DEFAULT_LIMIT = 100;
  private static final int MOST_LISTED = 10_000;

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

  RejectRoutes(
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
    routes.get("/v1/rejects", Access.ANY_TOKEN, this::list).takes("target", "limit");
    routes.post("/v1/rejects/replay", Access.role(Role.WRITER), this::replay);
    routes.post("/v1/rejects/discard", Access.role(Role.WRITER), this::discard);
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
      Quarantine.Query query = Quarantine.Query.previews(table.id(), limit);
      Map<Reject, Reject> found = new TreeMap<>(Reject.AS_FILED);
      for (Quarantine.Page page :
          Futures.awaitAll(
              quarantine.shards().stream()
                  .map(shard -> quarantine.page(shard, time, query))
                  .toList())) {
        page.rejects().forEach(reject -> found.merge(reject, reject, Reject::alsoFiledAs));
        more |= page.more();
      }
      found.values().removeIf(reject -> ErasedRejects.has(reject, table.id(), catalog));
      disclosures.recordAll(
          new Grant(request.actor(), Way.REJECT, Restrictions.on(catalog, table), time),
          found.values().stream()
              .map(
                  reject ->
                      reject.entity() instanceof String key
                          ? EntityKey.of(key)
                          : Disclosures.NOBODY));
      found.values().forEach(reject -> listed.add(listed(table, reject)));
    }
    List<Listed> oldest =
        listed.stream()
            .sorted(
                Comparator.comparingLong(Listed::time)
                    .thenComparingInt(Listed::partition)
                    .thenComparingLong(Listed::offset))
            .toList();
    return new Listing(
        oldest.subList(0, Math.min(limit, oldest.size())), more || oldest.size() > limit);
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
      propagation.awaitAll(outcome.acceptedAt());
      return outcome;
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
    propagation.awaitAll(outcome.acceptedAt());
    return outcome;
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
