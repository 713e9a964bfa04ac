package dev.furrow.bench;

import static java.util.Objects.requireNonNull;

import dev.furrow.bench.workload.Shape;
import dev.furrow.client.ClientConfig;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Topology;
import dev.furrow.core.FurrowException;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.local.KafkaBroker;
import dev.furrow.local.LocalCluster;
import dev.furrow.local.LocalNode;
import dev.furrow.local.NodeJvm;
import dev.furrow.local.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster and broker under test. It stops what it started, also on an interrupt. */
final class Testbed implements AutoCloseable {
  static final String CLUSTER_FOLDER = "cluster";
  static final String BROKER_FOLDER = "kafka";
  static final String ARCHIVE_FOLDER = "archive";
  static final String NO_CGROUPS =
      "the page cache cannot be limited without the right to make memory cgroups of version 1";

  private static final Duration COLD_READ_LIMIT = Duration.ofMinutes(2);
  static final int SHARDS_PER_NODE = 4;
  private static final int PORTS_PER_NODE = 10;
  private static final long BROKER_BYTES = 20L << 30;

  private final Options options;
  private final Progress progress;
  private final Deque<Runnable> cleanUps = new ArrayDeque<>();
  private final Deque<Runnable> running = new ArrayDeque<>();
  private final List<CacheLimit> cacheLimits = new CopyOnWriteArrayList<>();
  private @Nullable Path dir;

  /** Whether the cluster was started from a prepared one, with its caches limited. */
  private boolean cold;

  private @Nullable LocalCluster cluster;
  private @Nullable Pinning pinning;
  private volatile @Nullable Plug victimsPlug;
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
        options.nodeCores > 0 && !options.isSmallerSlice
            ? new Pinning(
                options.nodes * (options.trouble.grows ? 2 : 1),
                options.nodeCores,
                options.firstCore)
            : null;
    dir = options.dir == null ? temporaryFolder() : options.dir;
    cleanUps.push(this::stopAll);
    startAll(dir);
  }

  /**
   * After a set-up of the harrow shape on the benchmark's own cluster, puts the result aside and
   * starts from it as every later run will. Returns whether it did, which makes a new client.
   */
  synchronized boolean keepAndStartCold() {
    Path folder = requireNonNull(dir);
    if (cluster == null || !options.shape.isSlice() || cold) {
      return false;
    }
    stopAll();
    new Prepared(folder).keep();
    if (options.setUpOnly) {
      return false;
    }
    startAll(folder);
    return true;
  }

  private void startAll(Path dir) {
    ClientConfig reach = options.url == null ? startCluster(dir) : givenCluster(options.url);
    if (options.shape.hasEvents() && options.brokers == null && !options.isWholeDay) {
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
    // A node that warms up from a cold disk keeps other reads waiting.
    Duration readLimit = options.shape.isSlice() ? COLD_READ_LIMIT : reach.lookupTimeout();
    client =
        new FurrowClient(reach.withTimeout(Duration.ofMinutes(10)).withLookupTimeout(readLimit));
    running.push(client::close);
  }

  private static ClientConfig givenCluster(String urls) {
    Map<String, String> environment = new HashMap<>(System.getenv());
    environment.put("FURROW_URL", urls);
    return ClientConfig.fromEnvironment(environment);
  }

  private ClientConfig startCluster(Path dir) {
    progress.say("starting " + options.nodes + " nodes in " + dir);
    Path folder = dir.resolve(CLUSTER_FOLDER);
    Prepared prepared = new Prepared(dir);
    cold = prepared.exists();
    if (cold) {
      if (LocalCluster.exists(folder)) {
        LocalCluster.open(folder).stop();
      }
      prepared.restore();
    }
    LocalCluster started = cold ? LocalCluster.open(folder) : LocalCluster.start(folder, layout());
    running.push(started::stop);
    cluster = started;
    started.node(options.victim);
    if (cold) {
      started.nodes().forEach(node -> launch(node.name()));
      started.startMissing();
    }
    return ClientConfig.of(String.join(",", started.urls()), started.token())
        .withCaFile(started.caFile());
  }

  private LocalCluster.Options layout() {
    List<String> jvmOptions = new ArrayList<>(nodeSizing());
    int shards = options.shards;
    if (options.shape.isSlice()) {
      shards = shards > 0 ? shards : SHARDS_PER_NODE * options.nodes;
      jvmOptions.addAll(Simulation.jvmOptions(options.days(), options.miniature(shards)));
    }
    if (options.isWholeDay) {
      jvmOptions.add("-Dfurrow.tailBytes=" + WholeDay.tailBytes(options));
    }
    if (options.shape == Shape.CROWD) {
      // Only a simulated cluster flushes when it is asked to.
      jvmOptions.addAll(Simulation.jvmOptions(0, 1));
    }
    return LocalCluster.Options.defaults()
        .nodes(options.nodes)
        .shards(shards)
        .port(options.port)
        .tls(options.tls())
        .archive(options.archive ? newArchive() : null)
        .jvmOptions(jvmOptions);
  }

  private ArchiveSettings newArchive() {
    try {
      Path folder = Files.createDirectories(requireNonNull(dir).resolve(ARCHIVE_FOLDER));
      return new ArchiveSettings(ArchiveUrl.of(folder), ArchiveSettings.USUAL_WINDOW);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void launch(String name) {
    if (!cold) {
      ownCluster().launch(name);
      return;
    }
    List<String> jvmOptions = new ArrayList<>(nodeSizing());
    jvmOptions.add(options.ownCacheOption());
    if (CacheLimit.isPossible()) {
      jvmOptions.add(CacheLimit.CODE_APART);
    }
    ownCluster().launch(name, jvmOptions.toArray(String[]::new));
    if (name.equals(options.victim) && options.trouble.sicknesses.contains(Sickness.CUT_OFF)) {
      Plug plug = Plug.of(ownCluster().node(name).pid());
      victimsPlug = plug;
      running.push(plug::close);
    }
    CacheLimit.on(ownCluster().node(name).pid(), options.cacheBytesPerNode())
        .ifPresentOrElse(cacheLimits::add, () -> progress.say(name + ": " + NO_CGROUPS));
  }

  Plug victimsPlug() {
    return requireNonNull(victimsPlug);
  }

  /** Takes what each node caches by itself out of what its page cache may hold. */
  void leaveRoomInCaches(double ownCacheBytes) {
    cacheLimits.forEach(limit -> limit.leaveRoomFor((long) ownCacheBytes));
  }

  private List<String> nodeSizing() {
    int cores = options.coresPerNode();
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
    BrokerFolder folder = BrokerFolder.open(dir.resolve(BROKER_FOLDER), options.brokerDir(dir));
    // A run from a prepared cluster leaves nothing that the next one uses.
    boolean isNeededLater = !cold && (options.dir != null || options.shape.isSlice());
    running.push(isNeededLater ? folder::keep : folder::discard);
    broker = KafkaBroker.start(folder.working(), port, brokerLimits());
    running.push(broker::close);
  }

  /** Its files may be in memory, so it keeps only about the last ten minutes of the full rate. */
  private Map<String, String> brokerLimits() {
    return Map.of(
        "log.retention.bytes", Long.toString(BROKER_BYTES / options.partitions),
        "log.segment.bytes", Integer.toString(256 << 20),
        "log.retention.check.interval.ms", "10000");
  }

  boolean sharesDiskWithBroker() {
    try {
      Path data = requireNonNull(dir);
      return broker != null
          && Files.getFileStore(data).equals(Files.getFileStore(options.brokerDir(data)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path temporaryFolder() {
    try {
      Path folder = Files.createTempDirectory("furrow-bench-");
      cleanUps.push(() -> delete(folder));
      return folder;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void delete(Path dir) {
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

  ClientConfig config() {
    return requireNonNull(config);
  }

  /** Connections of their own keep the measured requests from queueing behind a load's rows. */
  Callers newCallers(List<Team> teams) {
    ClientConfig reach = config().withLookupTimeout(options.timeout);
    if (options.connections() > 0) {
      List<URI> nodes =
          options.proxies.isEmpty()
              ? client().topology().nodes().stream().map(Topology.Member::url).toList()
              : options.proxies;
      // The faults of a given cluster are made by someone else, at any time.
      boolean losesNodes = options.url != null || options.trouble.takesNodesAway();
      ReadyNodes ready =
          losesNodes && options.proxies.isEmpty() ? new ReadyNodes(client(), nodes) : null;
      return new PlainCallers(
          reach, teams, nodes, ready, Math.ceilDiv(options.connections(), options.drivers));
    }
    double peak = options.trouble.peakRate(options);
    return new JavaCallers(reach, teams, peak / options.drivers, options.jsonAnswers);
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
    launch(name);
    pin(name);
  }

  /** Kills every node, and starts them again at that time. */
  void restartAll(long time) {
    List<String> nodes = ownNodes().stream().map(LocalNode::name).toList();
    Tasks.forEach(nodes.size(), nodes.size(), i -> ownCluster().kill(nodes.get((int) i)));
    Clock.sleepUntil(time);
    nodes.forEach(this::restart);
  }

  /** Returns once it has joined. Its page cache has no limit. */
  void addNode(String name) {
    ownCluster().add(name);
    pin(name);
  }

  private void pin(String name) {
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

  private void stopAll() {
    cacheLimits.forEach(CacheLimit::close);
    cacheLimits.clear();
    while (!running.isEmpty()) {
      running.pop().run();
    }
  }

  @Override
  public synchronized void close() {
    while (!cleanUps.isEmpty()) {
      cleanUps.pop().run();
    }
  }
}
