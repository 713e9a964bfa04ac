package dev.furrow.server.admin;

import static dev.furrow.server.http.Bodies.required;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.AuditEntry;
import dev.furrow.catalog.access.Role;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Erasure;
import dev.furrow.core.Micros;
import dev.furrow.registry.Command;
import dev.furrow.registry.ErasureRules;
import dev.furrow.registry.Result;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Changes;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.ingest.Visibility;
import dev.furrow.server.node.Annex;
import dev.furrow.server.purge.PurgeCoordinator;
import dev.furrow.timeline.Timeline;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private final Visibility visibility;
  private final Annex annex;

  public ErasureRoutes(Timeline timeline, Changes changes, Visibility visibility, Annex annex) {
    this.timeline = timeline;
    this.changes = changes;
    this.visibility = visibility;
    this.annex = annex;
  }

  @Override
  public void addTo(Routes routes) {
    Access administrators = Access.role(Role.ADMINISTRATOR);
    routes.post("/v1/erasures", administrators, this::erase);
    routes.get("/v1/erasures", administrators, this::list).takes("skip", "limit");
  }

  private Result.Done erase(Request request) {
    Order order = request.json(Order.class);
    Command erase =
        Command.Erase.of(
            timeline.catalog().cluster(),
            required(order.entityType(), "entity_type"),
            required(order.entity(), "entity"),
            required(order.reason(), "reason"));
    Result.Done done = changes.submit(request, erase, Result.Done.class);
    visibility.awaitAll(done.acceptedAt());
    return done;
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
