package dev.furrow.server.admin;

import dev.furrow.catalog.AuditLog;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.shards.TimelineUpdate;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.core.backup.BackupPlan;
import dev.furrow.core.backup.Lease;
import dev.furrow.registry.Command;
import dev.furrow.registry.Outcome;
import dev.furrow.registry.Result;
import dev.furrow.replication.Leases;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.Response;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.timeline.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/**
 * The cluster's side of a backup. It picks an instant a little ahead, has every copy of every shard
 * flush exactly as it passes that instant, and then lets the caller download the files.
 */
public final class BackupRoutes implements RouteGroup {
  private static final long FIRST_NOTICE = 500 * Times.MILLISECOND;
  private static final long LONGEST_NOTICE = 4 * Times.SECOND;
  private static final int CATALOG_PATIENCE_SECONDS = 20;

  private record CatalogOrder(long time, CompletableFuture<Catalog> result) {}

  private record Chunk(int file, long offset) {}

  private record Scrub(int shard) {}

  private final Timeline timeline;
  private final Leases leases;
  private final Queue<CatalogOrder> catalogOrders = new ConcurrentLinkedQueue<>();
  private TimelineUpdate previous = new TimelineUpdate(0, Catalog.EMPTY, List.of(), Map.of());

  public BackupRoutes(Timeline timeline, Leases leases) {
    this.timeline = timeline;
    this.leases = leases;
    timeline.subscribe(this::onUpdate);
  }

  @Override
  public void addTo(Routes routes) {
    Access administrator = Access.role(Role.ADMINISTRATOR);
    routes.post("/v1/backups", administrator, this::begin);
    routes.post(
        "/v1/nodes/{name}/leases/{id}/read",
        administrator,
        request -> {
          Chunk chunk = request.json(Chunk.class);
          var bytes =
              leases.read(name(request), request.parameter("id"), chunk.file(), chunk.offset());
          return Response.of("application/octet-stream", Futures.await(bytes));
        });
    routes.post(
        "/v1/nodes/{name}/leases/{id}/renew",
        administrator,
        request -> done(leases.renew(name(request), request.parameter("id"))));
    routes.post(
        "/v1/nodes/{name}/leases/{id}/scrub",
        administrator,
        request -> done(leases.scrubLease(name(request), request.parameter("id"))));
    routes.post(
        "/v1/nodes/{name}/scrub",
        administrator,
        request -> done(leases.scrub(name(request), request.json(Scrub.class).shard())));
  }

  private String name(Request request) {
    return timeline.catalog().node(request.parameter("name")).name();
  }

  private static Object done(CompletableFuture<Void> work) {
    Futures.await(work);
    return Map.of();
  }

  private BackupPlan begin(Request request) throws InterruptedException {
    String cluster = timeline.catalog().cluster().id();
    // A backup takes every borrower's data away, so it is audited before anything is handed out.
    Command note = new Command.Note(AuditLog.BACKUP, cluster, "", null);
    Futures.await(timeline.submit(request.actor(), null, note));
    for (long notice = FIRST_NOTICE; ; notice *= 2) {
      try {
        // A spare is worth another try, but not the backup.
        int wanted = notice < LONGEST_NOTICE ? 2 : 1;
        return planAt(cluster, Futures.await(timeline.barrier()) + notice, wanted);
      } catch (FurrowException e) {
        if (e.code() != ErrorCode.UNAVAILABLE || notice >= LONGEST_NOTICE) {
          throw e;
        }
      }
    }
  }

  private BackupPlan planAt(String cluster, long time, int leasesWanted)
      throws InterruptedException {
    CatalogOrder order = new CatalogOrder(time, new CompletableFuture<>());
    catalogOrders.add(order);
    BackupLoans loans = new BackupLoans(timeline, leases, time);
    Catalog catalog =
        Futures.await(order.result().orTimeout(CATALOG_PATIENCE_SECONDS, TimeUnit.SECONDS));
    if (!catalog.shardMap().ids().equals(loans.shards())) {
      throw FurrowException.unavailable("shards are splitting; try again");
    }
    List<Lease> best = new ArrayList<>();
    List<Lease> spares = new ArrayList<>();
    for (List<Lease> granted : loans.await(leasesWanted)) {
      best.add(granted.getFirst());
      spares.addAll(granted.subList(1, granted.size()));
    }
    Outcome listed =
        Futures.await(timeline.submit(Actor.CLUSTER, null, new Command.ListAnswers(time)));
    byte[] answers = listed.result(Result.Answers.class).encoded();
    return new BackupPlan(cluster, time, catalog.encode(), answers, best, spares);
  }

  /** A later catalog won't do: it could publish a load whose last rows the stores lack. */
  @SuppressWarnings("ReferenceEquality")
  private void onUpdate(TimelineUpdate update) {
    for (CatalogOrder order : List.copyOf(catalogOrders)) {
      if (order.time() <= update.time()) {
        catalogOrders.remove(order);
        if (previous.time() <= order.time() && previous.catalog() == update.catalog()) {
          order.result().complete(update.catalog());
        } else {
          order
              .result()
              .completeExceptionally(
                  FurrowException.unavailable(
                      "the catalog changed at the backup's instant; try again"));
        }
      }
    }
    previous = update;
  }
}
