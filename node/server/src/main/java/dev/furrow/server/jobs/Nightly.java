package dev.furrow.server.jobs;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.NightlyRun;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.features.Checkpoints;
import dev.furrow.net.LocalNode;
import dev.furrow.net.Transport;
import dev.furrow.registry.Command;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.server.scheduling.SharedJobs;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * The batch path's daily run: on every shard it checks a sample of the checkpoints against their
 * raw events. A run that is asked for first purges what is erased, and brings the {@link
 * DailyUpkeep} of those copies forward. The registry's leader starts a run that is due, so a new
 * leader {@linkplain NightlyProgress takes up} one that was cut short, as does a caller's retry.
 */
public final class Nightly implements RouteGroup, AutoCloseable {
  private static final Duration PAUSE = Duration.ofSeconds(5);

  private static final long LEAST_FREE_BYTES = 16 << 20;
  private static final double SAMPLE = 0.01;

  /** A store with fewer checkpoints than this in its sample has all of them checked. */
  private static final int SMALL_SAMPLE = 20;

  /**
   * What a shard is to do.
   *
   * @param run the same for every attempt
   */
  private record Order(String run, boolean tendsFirst) {}

  private final LocalNode self;
  private final Path dataFolder;
  private final Timeline timeline;
  private final Workers workers;
  private final Checkpoints checkpoints;
  private final DailyUpkeep daily;
  private final Runnable purge;
  private final SharedJobs<ShardStore, Checkpoints.Verification> verifications;
  private final ShardCall<byte[], byte[]> onShard;
  private final ShardCall<byte[], byte[]> onShardBeforeLevel6;
  private final Periodic schedule;

  public Nightly(
      LocalNode self,
      Path dataFolder,
      Timeline timeline,
      Transport transport,
      PeerFiles peers,
      ShardCalls calls,
      Workers workers,
      MeterRegistry metrics,
      Checkpoints checkpoints,
      DailyUpkeep daily,
      Runnable purge) {
    this.purge = purge;
    this.self = self;
    this.dataFolder = dataFolder;
    this.timeline = timeline;
    this.workers = workers;
    this.checkpoints = checkpoints;
    this.daily = daily;
    verifications = new SharedJobs<>(daily.checking());
    NightlyProgress progress = new NightlyProgress(transport, peers);
    onShard =
        calls.async(
            "nightly-once",
            ShardCalls.Pace.WHOLE_COPY,
            (shard, store, body) -> {
              Order order = Json.read(body, Order.class);
              return progress
                  .once(order.run(), shard, () -> check(shard, store, order.tendsFirst()))
                  .thenApply(Json::bytes);
            });
    onShardBeforeLevel6 =
        calls.async(
            "nightly",
            ShardCalls.Pace.WHOLE_COPY,
            (shard, store, tendsFirst) ->
                check(shard, store, Json.read(tendsFirst, Boolean.class)).thenApply(Json::bytes));
    Gauge.builder("furrow.nightly.age.seconds", this::ageSeconds).register(metrics);
    schedule = new Periodic("nightly", PAUSE, this::runIfDue);
  }

  @Override
  public void addTo(Routes routes) {
    routes.post(
        "/v1/nightly",
        Access.role(Role.ADMINISTRATOR),
        request -> {
          purge.run();
          Object key = Objects.requireNonNullElseGet(request.idempotencyKey(), UUID::randomUUID);
          // Once a run has ended, the same key starts another.
          return run(new Order(key + " after " + lastStart(), /* tendsFirst= */ true));
        });
  }

  /** Returns once a run that is due has ended. Only the leader does anything. */
  public synchronized void runIfDue() {
    if (timeline.isLeader() && timeline.catalog().created()) {
      long due = daily.lastDue(timeline.time());
      if (lastStart() < due) {
        run(new Order("due " + due, /* tendsFirst= */ false));
      }
    }
  }

  private long lastStart() {
    Catalog catalog = timeline.catalog();
    return catalog.lastNightlyRun() instanceof NightlyRun run
        ? run.startedAt()
        : catalog.cluster().createdAt();
  }

  private double ageSeconds() {
    return timeline.catalog().created()
        ? (double) (timeline.time() - lastStart()) / Times.SECOND
        : 0;
  }

  private NightlyRun run(Order order) {
    long startedAt = Futures.await(timeline.barrier());
    List<byte[]> answers =
        timeline.catalog().cluster().level().isAtLeast(Level.V0_6)
            ? onShard.onAll(startedAt, Json.bytes(order))
            : onShardBeforeLevel6.onAll(startedAt, Json.bytes(order.tendsFirst()));
    List<Checkpoints.Verification> shards =
        answers.stream().map(answer -> Json.read(answer, Checkpoints.Verification.class)).toList();
    Command record =
        new Command.RecordNightlyRun(
            startedAt,
            timeline.catalog().computingAggregatedViews().size(),
            shards.stream().mapToLong(Checkpoints.Verification::checked).sum(),
            shards.stream().mapToLong(Checkpoints.Verification::wrong).sum());
    Futures.await(timeline.submit(Actor.CLUSTER, null, record));
    return Objects.requireNonNull(timeline.catalog().lastNightlyRun());
  }

  /** The long steps take the upkeep's threads, so that loads keep the batch threads. */
  private CompletableFuture<Checkpoints.Verification> check(
      int shard, ShardStore store, boolean tendsFirst) {
    return CompletableFuture.runAsync(this::requireRoom, workers.interactive())
        .thenCompose(
            _ ->
                tendsFirst
                    ? daily.tend(shard, store, DailyUpkeep.Urgency.NOW)
                    : CompletableFuture.completedFuture(null))
        .thenCompose(_ -> verifications.run(store, () -> verify(store)));
  }

  private void requireRoom() {
    // A flush never fails: it tries again for as long as the disk is full.
    if (dataFolder.toFile().getUsableSpace() < LEAST_FREE_BYTES) {
      throw FurrowException.unavailable(
          "the disk of node " + self.name() + " is full; make room, and try again");
    }
  }

  private Checkpoints.Verification verify(ShardStore store) {
    checkpoints.build(store, () -> {});
    Checkpoints.Verification sample = checkpoints.verify(store, SAMPLE, new SplittableRandom());
    if (sample.wrong() == 0 && sample.checked() < SMALL_SAMPLE) {
      sample = checkpoints.verify(store, 1, new SplittableRandom());
    }
    checkpoints.build(store, () -> {});
    return sample;
  }

  @Override
  public void close() {
    schedule.close();
  }
}
