package dev.furrow.server.models;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.net.MessageType;
import dev.furrow.net.NodeAddress;
import dev.furrow.net.Transport;
import dev.furrow.registry.ArtifactCheck;
import dev.furrow.replication.Shards;
import dev.furrow.scorers.onnx.Trials;
import dev.furrow.server.node.Addresses;
import dev.furrow.server.node.Blobs;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The model versions that this node has loaded: those in service, and any that were asked for
 * lately.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed load is logged, and tried again on use.
public final class Models implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Models.class);
  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration SWEEP_INTERVAL = Duration.ofMinutes(1);
  private static final Duration RECHECK_INTERVAL = Duration.ofMillis(20);

  private final Transport transport;
  private final Timeline timeline;
  private final Blobs artifacts;
  private final Map<Trials, Executor> loaders =
      Map.of(
          Trials.OF_NEW_MODELS,
          loader("model-loader-"),
          Trials.OF_HOLDERS,
          loader("holder-loader-"));

  private final ModelCache<LoadedModel> cache = new ModelCache<>();
  private final Periodic sweeper;
  private List<Model> preloaded = List.of();

  public Models(
      Transport transport,
      Timeline timeline,
      Shards shards,
      ShardCalls calls,
      Workers workers,
      MeterRegistry metrics) {
    this.transport = transport;
    this.timeline = timeline;
    artifacts = Artifacts.in(timeline, shards, calls, workers);
    sweeper =
        Periodic.neverPaused(
            "unload-models",
            SWEEP_INTERVAL,
            () ->
                cache.sweep(
                    inService(timeline.catalog())
                        .map(ModelVersion::digest)
                        .collect(Collectors.toSet())));
    Gauge.builder("furrow.models.loaded", cache::size).register(metrics);
    timeline.subscribe(update -> preload(update.catalog()));
    transport.on(
        MessageType.LOAD_MODEL,
        (_, body) -> {
          ModelVersion version = Json.read(body, ModelVersion.class);
          return timeline.barrier().thenCompose(_ -> get(version)).thenApply(_ -> Transport.EMPTY);
        });
  }

  public CompletableFuture<LoadedModel> get(ModelVersion version) {
    CompletableFuture<LoadedModel> known = cache.find(version.digest());
    if (known != null && !known.isCompletedExceptionally()) {
      return known;
    }
    Trials line = hasHeld(version) ? Trials.OF_HOLDERS : Trials.OF_NEW_MODELS;
    return cache.load(
        version.digest(),
        () -> CompletableFuture.supplyAsync(() -> load(version, line), loaders.get(line)));
  }

  private boolean hasHeld(ModelVersion version) {
    return timeline.catalog().findModel(version.spec().name()) instanceof Model model
        && model.moves().stream().anyMatch(move -> move.promoted() == version.version());
  }

  private static Executor loader(String name) {
    return Executors.newFixedThreadPool(
        Trials.AT_ONCE, Thread.ofPlatform().name(name, 1).daemon().factory());
  }

  /** Whether no version that holds an alias is still being loaded. */
  public boolean settled() {
    return inService(timeline.catalog())
        .allMatch(
            version -> {
              CompletableFuture<LoadedModel> loading = cache.find(version.digest());
              return loading != null && loading.isDone();
            });
  }

  @Override
  public void close() {
    sweeper.close();
  }

  public void storeArtifact(byte[] file) {
    artifacts.store(file);
  }

  /** Has every live node load the version's file, if it has one, and says which did not. */
  public ArtifactCheck loadEverywhere(ModelVersion version) {
    String digest = version.spec().artifact();
    if (digest == null) {
      return ArtifactCheck.NOT_ASKED;
    }
    byte[] body = Json.bytes(version);
    long deadline = System.nanoTime() + LOAD_TIMEOUT.toNanos();
    Map<String, CompletableFuture<byte[]>> asked = new HashMap<>();
    while (true) {
      // A node that is down must not hold up a rollback; it loads the model before it is ready.
      List<String> missing =
          timeline.liveNodes().stream()
              .filter(peer -> !confirmed(peer, body, asked))
              .sorted()
              .toList();
      if (missing.stream().allMatch(peer -> failedForGood(asked.get(peer)))
          || System.nanoTime() - deadline > 0) {
        return new ArtifactCheck(digest, missing);
      }
      LockSupport.parkNanos(RECHECK_INTERVAL.toNanos());
    }
  }

  private boolean confirmed(
      String peer, byte[] body, Map<String, CompletableFuture<byte[]>> asked) {
    CompletableFuture<byte[]> answer = asked.get(peer);
    if (answer == null || (answer.isCompletedExceptionally() && !failedForGood(answer))) {
      NodeAddress address = Addresses.of(timeline.catalog().node(peer));
      answer = transport.call(address, MessageType.LOAD_MODEL, body, LOAD_TIMEOUT);
      asked.put(peer, answer);
    }
    return answer.state() == Future.State.SUCCESS;
  }

  private static boolean failedForGood(@Nullable CompletableFuture<byte[]> answer) {
    return answer != null
        && answer.state() == Future.State.FAILED
        && !FurrowException.of(answer.exceptionNow()).code().retryable();
  }

  private void preload(Catalog catalog) {
    if (!catalog.models().equals(preloaded)) {
      preloaded = catalog.models();
      // On a node that is starting, a model's file waits for its store, and holds up the line.
      inService(catalog)
          .sorted(Comparator.comparing(version -> version.spec().artifact() != null))
          .forEach(this::get);
    }
  }

  /**
   * The holders and canaries of all aliases, and the versions that one rollback would bring back.
   */
  private static Stream<ModelVersion> inService(Catalog catalog) {
    return catalog.models().stream()
        .flatMap(
            model ->
                model.aliases().values().stream().flatMap(Alias::inService).map(model::version));
  }

  private LoadedModel load(ModelVersion version, Trials line) {
    try {
      return LoadedModel.load(
          timeline.catalog(),
          version.spec(),
          digest -> artifacts.read(digest, version.registeredAt()),
          line);
    } catch (RuntimeException e) {
      LOG.warn(
          "Version {} of {} did not load: {}",
          version.version(),
          version.spec().name(),
          e.toString());
      if (e instanceof FurrowException unfit && unfit.code() == ErrorCode.BAD_INPUT) {
        // It is the model that is at fault, and not the request that needs it.
        throw FurrowException.refused(
            "version %d of %s can't be loaded: %s"
                .formatted(version.version(), version.spec().name(), unfit.getMessage()));
      }
      throw e;
    }
  }
}
