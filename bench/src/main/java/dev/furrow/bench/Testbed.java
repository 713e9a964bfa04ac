package dev.furrow.bench;

import static java.util.Objects.requireNonNull;

import dev.furrow.client.ClientConfig;
import dev.furrow.client.FurrowClient;
import dev.furrow.core.FurrowException;
import dev.furrow.local.KafkaBroker;
import dev.furrow.local.LocalCluster;
import dev.furrow.local.LocalNode;
import dev.furrow.local.NodeJvm;
import dev.furrow.local.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster and broker under test. It stops what it started, also on an interrupt. */
final class Testbed implements AutoCloseable {
  private static final int PORTS_PER_NODE = 10;
  private static final double REQUESTS_PER_CLIENT_THREAD = 15_000;

  private final Options options;
  private final Progress progress;
  private final Deque<Runnable> cleanUps = new ArrayDeque<>();
  private @Nullable LocalCluster cluster;
  private @Nullable Pinning pinning;
  private @Nullable KafkaBroker broker;
  private @Nullable ClientConfig config;
  private @Nullable FurrowClient client;

  private Testbed(Options options, Progress progress) {
    this.options = options;
    this.progress = progress;
  }

  static Testbed open(Options options, Progress progress) {
    Testbed testbed = new Testbed(options, progress);
    Runtime.getRuntime().addShutdownHook(new Thread(testbed::close));
    try {
      testbed.start();
    } catch (RuntimeException e) {
      testbed.close();
      throw e;
    }
    return testbed;
  }

  private synchronized void start() {
    pinning =
        options.nodeCores > 0
            ? new Pinning(options.nodes, options.nodeCores, options.firstCore)
            : null;
    Path dir = options.dir == null ? temporaryFolder() : options.dir;
    ClientConfig reach = options.url == null ? startCluster(dir) : givenCluster(options.url);
    if (options.shape.hasEvents() && options.brokers == null) {
      startBroker(dir);
    }
    if (pinning != null) {
      List<LocalNode> nodes = ownCluster().nodes();
      for (int i = 0; i < nodes.size(); i++) {
        pinning.pinNode(i, nodes.get(i).pid());
      }
      pinning.pinApart(ProcessHandle.current().pid());
      if (broker != null) {
        pinning.pinApart(broker.process().pid());
      }
    }
    config = reach;
    client = new FurrowClient(reach.withTimeout(Duration.ofMinutes(10)));
    cleanUps.push(client::close);
  }

  private static ClientConfig givenCluster(String urls) {
    Map<String, String> environment = new HashMap<>(System.getenv());
    environment.put("FURROW_URL", urls);
    return ClientConfig.fromEnvironment(environment);
  }

  private ClientConfig startCluster(Path dir) {
    progress.say("starting " + options.nodes + " nodes in " + dir);
    LocalCluster started =
        LocalCluster.start(
            dir.resolve("cluster"),
            LocalCluster.Options.defaults()
                .nodes(options.nodes)
                .shards(options.shards)
                .port(options.port)
                .jvmOptions(nodeSizing()));
    cleanUps.push(started::stop);
    cluster = started;
    started.node(options.victim);
    return ClientConfig.of(String.join(",", started.urls()), started.token());
  }

  private List<String> nodeSizing() {
    int shareOfCores = Runtime.getRuntime().availableProcessors() / options.nodes;
    int cores = options.nodeCores > 0 ? options.nodeCores : shareOfCores;
    if (options.nodeMemoryGib <= 0) {
      return options.nodeCores > 0 ? List.of("-XX:ActiveProcessorCount=" + cores) : List.of();
    }
    return NodeJvm.asIfAlone((long) (options.nodeMemoryGib * 1024), cores);
  }

  private void startBroker(Path dir) {
    progress.say("starting a Kafka broker");
    int port =
        options.port > 0
            ? options.port + options.nodes * PORTS_PER_NODE
            : Ports.freeRange(KafkaBroker.PORTS);
    broker = KafkaBroker.start(dir.resolve("kafka"), port);
    cleanUps.push(broker::close);
  }

  private Path temporaryFolder() {
    try {
      Path dir = Files.createTempDirectory("furrow-bench-");
      cleanUps.push(() -> delete(dir));
      return dir;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void delete(Path dir) {
    try (Stream<Path> files = Files.walk(dir)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** For everything but the measured requests. */
  FurrowClient client() {
    return requireNonNull(client);
  }

  /** A client of their own keeps the measured requests from queueing behind a load's rows. */
  FurrowClient newScoringClient() {
    int threads = (int) Math.ceil(options.rate / options.drivers / REQUESTS_PER_CLIENT_THREAD);
    return new FurrowClient(
        requireNonNull(config).withThreads(threads + 1).withLookupTimeout(options.timeout));
  }

  String brokers() {
    return broker == null ? String.valueOf(options.brokers) : broker.address();
  }

  LocalCluster ownCluster() {
    if (cluster == null) {
      throw FurrowException.badInput("this needs the benchmark's own cluster");
    }
    return cluster;
  }

  /** Starts a killed node again, on the cores that it had. */
  void restart(String name) {
    ownCluster().launch(name);
    if (pinning != null) {
      LocalNode node = ownCluster().node(name);
      pinning.pinNode(ownNodes().indexOf(node), node.pid());
    }
  }

  List<LocalNode> ownNodes() {
    return cluster == null ? List.of() : cluster.nodes();
  }

  Optional<KafkaBroker> ownBroker() {
    return Optional.ofNullable(broker);
  }

  @Override
  public synchronized void close() {
    while (!cleanUps.isEmpty()) {
      cleanUps.pop().run();
    }
  }
}
