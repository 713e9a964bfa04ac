package dev.furrow.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.net.Credentials;
import dev.furrow.net.LocalNode;
import dev.furrow.registry.CatalogBudget;
import dev.furrow.replication.CopyStatus;
import dev.furrow.replication.Shards;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.HttpServer;
import dev.furrow.server.http.Response;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.http.Tokens;
import dev.furrow.server.scheduling.Accounts;
import dev.furrow.store.Upkeep;
import dev.furrow.store.engine.Storage;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** The node-wide meters, and the page that Prometheus scrapes. */
public final class Metrics implements RouteGroup {
  private static final Pattern NAMED = Pattern.compile("[{,](model|team)=\"");

  private final Tokens tokens;
  private final PrometheusMeterRegistry registry;
  private final LatencyHistograms latencies;
  private final Executor pageWriter =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("metrics").daemon().factory());

  public Metrics(
      LocalNode self,
      Path dataFolder,
      Timeline timeline,
      Shards shards,
      Storage storage,
      Tokens tokens,
      Accounts accounts,
      PrometheusMeterRegistry registry) {
    this.registry = registry;
    this.tokens = tokens;
    latencies = new LatencyHistograms(accounts);
    registry.getPrometheusRegistry().register(latencies);
    Upkeep upkeep = storage.upkeep();
    new JvmMemoryMetrics().bindTo(registry);
    new DiskSpaceMetrics(dataFolder.toFile()).bindTo(registry);
    FunctionCounter.builder("process.cpu", this, _ -> cpuSeconds())
        .baseUnit("seconds")
        .register(registry);
    DeviceReadCounts.bind(registry, dataFolder);
    FunctionCounter.builder("furrow.upkeep.cpu", upkeep, Upkeep::cpuSeconds)
        .baseUnit("seconds")
        .register(registry);
    FunctionCounter.builder("furrow.upkeep.written", upkeep, Upkeep::writtenBytes)
        .baseUnit("bytes")
        .register(registry);
    FunctionCounter.builder("furrow.stream.upkeep.cpu", upkeep, Upkeep::streamCpuSeconds)
        .baseUnit("seconds")
        .register(registry);
    FunctionCounter.builder("furrow.stream.upkeep.written", upkeep, Upkeep::streamWrittenBytes)
        .baseUnit("bytes")
        .register(registry);
    gauge("furrow.memory.table.bytes", storage::memoryTableBytes);
    FunctionCounter.builder("furrow.settled.rows", upkeep, Upkeep::settledRows).register(registry);
    gauge("furrow.upkeep.jobs", upkeep::unfinishedJobs);
    gauge("furrow.proof.age.seconds", () -> timeline.proofAgeNanos(timeline.time()) / 1e9);
    gauge(
        "furrow.time.ahead.seconds",
        () ->
            timeline.catalog().created()
                ? timeline.catalog().cluster().clock().ahead(Times.NEVER) / 1e6
                : 0);
    if (self.credentials() instanceof Credentials credentials) {
      long expiry = credentials.expiry().getEpochSecond();
      gauge(
          "furrow.certificate.remaining.seconds", () -> expiry - Times.wallClock() / Times.SECOND);
    }
    gauge("furrow.registry.leader", () -> timeline.isLeader() ? 1 : 0);
    gauge(
        "furrow.catalog.fullness",
        () -> (double) timeline.catalog().size().total() / CatalogBudget.OF_THIS_NODE.bytes());
    gauge(
        "furrow.nodes.down", () -> timeline.catalog().nodes().size() - timeline.liveNodes().size());
    gauge("furrow.node.slow", () -> timeline.slowNodes().containsKey(self.name()) ? 1 : 0);
    for (ShardProblem.Kind kind : ShardProblem.Kind.values()) {
      Gauge.builder("furrow.shard.problems", () -> countProblems(self, timeline, shards, kind))
          .tag("kind", kind.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
    for (CopyStatus.State state : CopyStatus.State.values()) {
      Gauge.builder(
              "furrow.copies",
              () -> shards.status().stream().filter(copy -> copy.state() == state).count())
          .tag("state", state.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
  }

  @Override
  public void addTo(Routes routes) {
    routes.get("/metrics", Access.PUBLIC, request -> scrape(tokens.vouchFor(request)));
  }

  /**
   * One at a time, since anyone may ask, and many would take every virtual thread's carrier. On a
   * virtual thread, the JDK's writer would also grow its buffer word by word: 16 MB for each page.
   */
  private synchronized Response scrape(boolean hasToken) {
    String page = Futures.await(CompletableFuture.supplyAsync(registry::scrape, pageWriter));
    return Response.of(
        "text/plain; version=0.0.4; charset=utf-8",
        (hasToken ? page : withoutNames(page)).getBytes(UTF_8));
  }

  /** The rest stays open, since a node that is cut off can't check tokens and must be watched. */
  private static String withoutNames(String page) {
    return page.lines()
        .filter(NAMED.asPredicate().negate())
        .collect(joining("\n", "# The series of models and teams need a valid token.\n", "\n"));
  }

  public HttpServer.Observer observer() {
    return latencies;
  }

  private void gauge(String name, Supplier<Number> value) {
    Gauge.builder(name, value).register(registry);
  }

  /** A node knows who is down, and how its own copies are, so alerts take the highest count. */
  private static long countProblems(
      LocalNode self, Timeline timeline, Shards shards, ShardProblem.Kind kind) {
    var own = Map.of(self.name(), shards.status());
    return ShardProblem.find(timeline.catalog(), timeline.liveNodes(), own).stream()
        .filter(problem -> problem.kind() == kind)
        .count();
  }

  private static double cpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
  }
}
