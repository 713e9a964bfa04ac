package dev.furrow.server.admin;

import static dev.furrow.server.http.Bodies.required;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.AuditEntry;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Erasure;
import dev.furrow.core.Futures;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.registry.Command;
import dev.furrow.registry.ErasureRules;
import dev.furrow.registry.Result;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Changes;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.ingest.Propagation;
import dev.furrow.server.node.Annex;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.purge.PurgeCoordinator;
import dev.furrow.timeline.Timeline;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Erases entities, and lists the erasures. No answer has a key, since none is kept. */
public final class ErasureRoutes implements RouteGroup {
  private static final int DEFAULT_LIMIT = 1_000;

  private record Order(
      @Nullable String entityType, @Nullable EntityKey entity, @Nullable String reason) {}

  private record Listed(
      @Micros long acceptedAt,
      String entityType,
      String state,
      @Nullable String waitingFor,
      @Nullable String author,
      @Nullable String reason) {}

  private record Page(int total, List<Listed> erasures) {}

  private final Timeline timeline;
  private final Changes changes;
  private final Propagation propagation;
  private final Annex annex;
  private final ShardCall<int[], Long> newestEvent;

  public ErasureRoutes(
      Timeline timeline, ShardCalls calls, Changes changes, Propagation propagation, Annex annex) {
    this.timeline = timeline;
    this.changes = changes;
    this.propagation = propagation;
    this.annex = annex;
    newestEvent =
        calls.json(
            "newest-of-tables",
            ShardCalls.Pace.INTERACTIVE,
            int[].class,
            Long.class,
            (_, store, ids) ->
                IntStream.of(ids).mapToLong(store::newestEventTime).reduce(0, Math::max));
  }

  @Override
  public void addTo(Routes routes) {
    Access administrators = Access.role(Role.ADMINISTRATOR);
    routes.post("/v1/erasures", administrators, this::erase);
    routes.get("/v1/erasures", administrators, this::list).takes("skip", "limit");
  }

  private Result.Done erase(Request request) {
    Order order = request.json(Order.class);
    String type = required(order.entityType(), "entity_type");
    EntityKey key = required(order.entity(), "entity");
    Command erase =
        Command.Erase.of(
            timeline.catalog().cluster(),
            type,
            key,
            required(order.reason(), "reason"),
            newestEventOf(type, key));
    Result.Done done = changes.submit(request, erase, Result.Done.class);
    propagation.awaitAll(done.acceptedAt());
    return done;
  }

  /** A bound on the key's event times. A shard that is down must not hold the erasure up. */
  private long newestEventOf(String type, EntityKey key) {
    long now = Futures.await(timeline.barrier());
    List<TableSchema> tables =
        timeline.catalog().tables().stream()
            .map(Table::schema)
            .filter(table -> table.keyColumns().contains(type))
            .toList();
    int[] ids = tables.stream().mapToInt(TableSchema::id).toArray();
    long allowed =
        now + tables.stream().mapToLong(table -> Times.of(table.maxFuture())).max().orElse(0);
    List<CompletableFuture<List<Long>>> answers =
        tables.stream().anyMatch(table -> table.keyColumns().size() > 1)
            ? newestEvent.startOnAll(now, ids)
            : List.of(newestEvent.on(key, now, ids).thenApply(List::of));
    return Futures.awaitAll(
            answers.stream()
                .map(
                    answer ->
                        answer.orTimeout(3, TimeUnit.SECONDS).exceptionally(_ -> List.of(allowed)))
                .toList())
        .stream()
        .flatMap(List::stream)
        .reduce(0L, Math::max);
  }

  private Page list(Request request) {
    int skip = request.intQuery("skip", 0);
    int limit = request.intQuery("limit", DEFAULT_LIMIT);
    Catalog catalog = timeline.catalog();
    Map<Long, AuditEntry> audited = new HashMap<>();
    annex
        .audit(catalog.auditLog(), ErasureRules.SUBJECT, skip, limit)
        .forEach(entry -> audited.put(entry.time(), entry));
    return new Page(
        catalog.allErasures().size(),
        catalog.allErasures().reversed().stream()
            .skip(skip)
            .limit(limit)
            .map(erasure -> listed(erasure, catalog, audited.get(erasure.at())))
            .toList());
  }

  private static Listed listed(Erasure erasure, Catalog catalog, @Nullable AuditEntry entry) {
    String awaited = PurgeCoordinator.awaitedBy(erasure, catalog);
    return new Listed(
        erasure.at(),
        erasure.entityType(),
        awaited == null ? "purged" : "erased",
        awaited,
        entry == null ? null : entry.author(),
        entry == null ? null : entry.reason());
  }
}
