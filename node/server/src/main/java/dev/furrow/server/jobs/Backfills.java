package dev.furrow.server.jobs;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.views.View;
import dev.furrow.core.Futures;
import dev.furrow.core.ViewId;
import dev.furrow.features.Checkpoints;
import dev.furrow.registry.Command;
import dev.furrow.replication.CopyStatus;
import dev.furrow.replication.Shards;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Upkeep;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/**
 * Every node builds the checkpoints and supplements that its copies lack. The registry's leader
 * publishes a new version once each shard has them. Neither step keeps state, so any node may die
 * at any point.
 */
public final class Backfills implements RouteGroup, AutoCloseable {
  /** Thousands would fill the registry's queue, which a rollback needs too. */
  private static final int PUBLISHED_AT_ONCE = 64;

  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration REST = Duration.ofSeconds(1);
  private static final Duration ROUTINE_BUILD = Duration.ofSeconds(10);

  private record Pending(ViewId view, long shardsDone, int shards) {}

  private final Timeline timeline;
  private final Shards allShards;
  private final Workers workers;
  private final Checkpoints checkpoints;
  private final Upkeep upkeep;
  private final DailyUpkeep daily;
  private final ShardCall<Integer, Boolean> isBuilt;
  private final Periodic builder;
  private final Periodic publisher;
  private List<View> builtFor = List.of();
  private volatile Catalog awaitsNothing = Catalog.EMPTY;
  private long builtAt = System.nanoTime();

  public Backfills(
      Timeline timeline,
      Shards allShards,
      ShardCalls calls,
      Workers workers,
      Checkpoints checkpoints,
      Upkeep upkeep,
      DailyUpkeep daily) {
    this.timeline = timeline;
    this.allShards = allShards;
    this.workers = workers;
    this.checkpoints = checkpoints;
    this.upkeep = upkeep;
    this.daily = daily;
    isBuilt =
        calls.json(
            "checkpoints-built",
            ShardCalls.Pace.INTERACTIVE,
            Integer.class,
            Boolean.class,
            (_, store, _) ->
                checkpoints.progress(store).complete() && !daily.needsSupplements(store));
    builder = new Periodic("build-checkpoints", PAUSE, REST, this::build);
    publisher = new Periodic("publish-backfills", PAUSE, REST, this::publish);
    timeline.subscribe(_ -> wakeIfAwaited());
  }

  @Override
  public void addTo(Routes routes) {
    routes.get("/v1/backfills", Access.ANY_TOKEN, _ -> Map.of("pending", pending()));
  }

  /** This runs at every tick, and the catalog seldom changes. */
  @SuppressWarnings("ReferenceEquality")
  private void wakeIfAwaited() {
    Catalog catalog = timeline.catalog();
    if (catalog != awaitsNothing && backfilling(catalog).isEmpty()) {
      awaitsNothing = catalog;
    }
    if (catalog != awaitsNothing) {
      builder.wake();
      publisher.wake();
    }
  }

  private void build() {
    List<View> views = timeline.catalog().views();
    if (views.equals(builtFor) && System.nanoTime() - builtAt < ROUTINE_BUILD.toNanos()) {
      return;
    }
    Futures.awaitAll(allShards.status().stream().map(this::build).toList());
    builtFor = views;
    builtAt = System.nanoTime();
  }

  private CompletableFuture<Void> build(CopyStatus copy) {
    if (!(allShards.local(copy.shard()) instanceof ShardStore store)) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.supplyAsync(
            () -> upkeep.run(() -> checkpoints.build(store, () -> {})), workers.background())
        .thenCompose(_ -> daily.supplement(store));
  }

  private void publish() {
    List<View> waiting = timeline.isLeader() ? backfilling(timeline.catalog()) : List.of();
    if (!waiting.isEmpty() && !builtByShard().contains(false)) {
      waiting.stream().gather(Gatherers.windowFixed(PUBLISHED_AT_ONCE)).forEach(this::publish);
    }
  }

  private void publish(List<View> views) {
    Futures.awaitAll(
        views.stream()
            .map(view -> new Command.PublishBackfill(view.id(), view.states().size()))
            .map(command -> timeline.submit(Actor.CLUSTER, null, command))
            .toList());
  }

  private List<Pending> pending() {
    List<View> waiting = backfilling(timeline.catalog());
    long done =
        waiting.isEmpty() ? 0 : builtByShard().stream().filter(Boolean::booleanValue).count();
    return waiting.stream()
        .map(view -> new Pending(view.id(), done, timeline.shardMap().count()))
        .toList();
  }

  private static List<View> backfilling(Catalog catalog) {
    return catalog.views().stream().filter(view -> view.backfilling() && view.computing()).toList();
  }

  /** Asked at the newest time, so that every copy knows of the views that wait. */
  private List<Boolean> builtByShard() {
    long time = Futures.await(timeline.barrier());
    return isBuilt.onAll(time, 0);
  }

  @Override
  public void close() {
    builder.close();
    publisher.close();
  }
}
