package dev.furrow.server.admin;

import static dev.furrow.server.http.Bodies.required;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.AuditEntry;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.tables.LostTimes;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Erasure;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Micros;
import dev.furrow.registry.Command;
import dev.furrow.registry.ErasureRules;
import dev.furrow.registry.Result;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.http.Submissions;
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
  private final Submissions changes;
  private final Propagation propagation;
  private final Annex annex;
  private final ShardCall<int[], Long> newestEvent;

  public ErasureRoutes(
      Timeline timeline,
      ShardCalls calls,
      Submissions changes,
      Propagation propagation,
      Annex annex) {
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
            timeline.catalog().cluster(), type, key, required(order.reason(), "reason"), 0);
    Result.Done done = changes.submit(request, erase, Result.Done.class);
    propagation.awaitAll(bound(done.acceptedAt(), type, key));
    return done;
  }

  /** Returns the instant from which the marks reach only as far as the rows did. */
  private long bound(long erasedAt, String type, EntityKey key) {
    try {
      Command bound = new Command.BoundErasure(erasedAt, newestEventOf(type, key));
      return Futures.await(timeline.submit(Actor.CLUSTER, null, bound))
          .result(Result.Done.class)
          .acceptedAt();
    } catch (FurrowException _) {
      return erasedAt; // The erasure stands, and LateBounds tries again.
    }
  }

  /** A bound on the key's event times. A shard that is down must not hold the erasure up. */
  private long newestEventOf(String type, EntityKey key) {
    long now = Futures.await(timeline.barrier());
    List<Table> tables =
        timeline.catalog().tables().stream()
            .filter(table -> table.schema().keyColumns().contains(type))
            .toList();
    int[] ids = tables.stream().mapToInt(Table::id).toArray();
    long allowed =
        tables.stream().mapToLong(table -> LostTimes.lastDated(table, now)).reduce(now, Math::max);
    List<CompletableFuture<List<Long>>> answers =
        tables.stream().anyMatch(table -> table.schema().keyColumns().size() > 1)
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
            .map(erasure -> listed(erasure, catalog, audited.get(erasure.since())))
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
