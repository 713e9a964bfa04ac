package dev.furrow.timeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.catalog.access.Actor;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.net.ClusterIdentity;
import dev.furrow.net.LocalNode;
import dev.furrow.net.MessageType;
import dev.furrow.net.NodeAddress;
import dev.furrow.net.Transport;
import dev.furrow.registry.Command;
import dev.furrow.registry.Result;
import dev.furrow.testing.TestPorts;
import dev.furrow.timeline.recovery.Voter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Nodes n1, n2... in this process, each with its own socket and folder, and ways to harm them. */
final class TestCluster implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(30);
  static final int SHARDS = 6;

  /** Decides whether a message gets through. */
  interface Filter {
    boolean passes(String from, String to, MessageType type);
  }

  private final Path root;
  private final ClusterIdentity identity;
  private final BiFunction<String, TimelineSettings, TimelineSettings> tuning;
  private final Map<String, NodeAddress> addresses = new ConcurrentHashMap<>();
  private final Map<String, String> zones = new ConcurrentHashMap<>();
  private final Map<String, TestNode> running = new ConcurrentSkipListMap<>();
  private final List<PretendShards> allShards = new ArrayList<>();
  private volatile Filter filter = (_, _, _) -> true;

  TestCluster(Path root, int founders) throws IOException {
    this(root, founders, (_, settings) -> settings);
  }

  TestCluster(
      Path root, int founders, BiFunction<String, TimelineSettings, TimelineSettings> tuning)
      throws IOException {
    this.root = root;
    this.tuning = tuning;
    List<ClusterIdentity.Founder> named =
        IntStream.rangeClosed(1, founders)
            .mapToObj(i -> new ClusterIdentity.Founder("n" + i, address("n" + i), ""))
            .toList();
    identity =
        ClusterIdentity.generate(named, SHARDS, Math.min(3, founders), "0".repeat(64), false);
    identity.write(root.resolve("identity"));
  }

  NodeAddress address(String name) {
    return addresses.computeIfAbsent(
        name, _ -> new NodeAddress("127.0.0.1", TestPorts.claim() - 1));
  }

  /** Starts the founders that are down, and waits until every running node is current. */
  TestCluster startAll() {
    identity.founders().stream()
        .map(ClusterIdentity.Founder::name)
        .filter(name -> !running.containsKey(name))
        .forEach(this::start);
    nodes().forEach(TestNode::awaitCurrent);
    return this;
  }

  TestNode start(String name) {
    return start(name, name);
  }

  /** Starts a node that takes that name. Here it goes by its machine's, as do its port and disk. */
  TestNode start(String machine, String name) {
    LocalNode local =
        LocalNode.of(identity, name, address(machine), "127.0.0.1", zones.getOrDefault(name, ""));
    try {
      TestNode node =
          new TestNode(
              local,
              transport -> new FilteredTransport(machine, transport),
              halt ->
                  tuning.apply(
                      name, TimelineSettings.of(root.resolve("identity"), folder(machine), halt)));
      running.put(machine, node);
      allShards.add(node.shards);
      return node;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Counts from the node's next start. */
  void place(String name, String zone) {
    zones.put(name, zone);
  }

  void stop(String name) {
    running.remove(name).close();
  }

  void stopAll() {
    filter((_, _, _) -> false);
    List.copyOf(running.keySet()).forEach(this::stop);
    heal();
  }

  Path folder(String name) {
    return root.resolve(name);
  }

  /** A file of the node's registry member, beside its log. */
  Path raftFile(String name, String pattern) throws IOException {
    try (Stream<Path> found = Files.find(folder(name), 4, (path, _) -> path.endsWith("current"));
        Stream<Path> files = Files.list(found.findFirst().orElseThrow())) {
      return files.filter(f -> f.getFileName().toString().matches(pattern)).findAny().orElseThrow();
    }
  }

  void wipe(String name) throws IOException {
    Files.move(folder(name), root.resolve(UUID.randomUUID().toString()));
  }

  /** Copies a stopped node's disk. */
  Path backUp(String name) throws IOException {
    Path copy = root.resolve(UUID.randomUUID().toString());
    try (Stream<Path> tree = Files.walk(folder(name))) {
      for (Path path : tree.toList()) {
        Files.copy(path, copy.resolve(folder(name).relativize(path)));
      }
    }
    return copy;
  }

  void restore(String name, Path backup) throws IOException {
    wipe(name);
    Files.move(backup, folder(name));
  }

  /** The same for a whole machine, so that what it kept beside its identity is gone too. */
  void restoreMachine(String name, Path backup) throws IOException {
    restore(name, backup);
    Files.delete(root.resolve("identity/seen-by-" + name));
  }

  /** As a supervisor would, once each has been told to stop. */
  void restartOnceHalted(String... names) {
    for (String name : names) {
      assertThat(node(name).haltReason).succeedsWithin(PATIENCE).asString().contains("old disks");
    }
    Stream.of(names).forEach(this::stop);
    Stream.of(names).forEach(this::start);
  }

  void filter(Filter filter) {
    this.filter = filter;
  }

  /** To the others, a node that is cut off looks the same as one that is frozen. */
  void isolate(String name) {
    filter((from, to, _) -> from.equals(name) == to.equals(name));
  }

  void heal() {
    filter((_, _, _) -> true);
  }

  TestNode node(String name) {
    return running.get(name);
  }

  List<TestNode> nodes() {
    return List.copyOf(running.values());
  }

  List<TestNode> nodesBut(TestNode excluded) {
    return nodes().stream().filter(node -> !node.equals(excluded)).toList();
  }

  TestNode leader() {
    return await("a leader")
        .atMost(PATIENCE)
        .until(
            () ->
                nodes().stream()
                    .filter(n -> n.timeline.isLeader() && n.isCurrent())
                    .findAny()
                    .orElse(null),
            Objects::nonNull);
  }

  /** Waits until exactly these nodes vote, each with the disk that it has now. */
  List<Voter> awaitVoters(String... names) {
    await("voters " + List.of(names))
        .atMost(PATIENCE)
        .untilAsserted(
            () -> {
              List<Voter> voters = leader().timeline.voters();
              assertThat(voters).extracting(Voter::node).containsExactlyInAnyOrder(names);
              for (TestNode node : nodes()) {
                boolean votes = Set.of(names).contains(node.name);
                assertThat(node.timeline.voters())
                    .containsExactlyInAnyOrderElementsOf(votes ? voters : List.of());
              }
              assertThat(voters).allMatch(this::isOnItsDisk);
            });
    return leader().timeline.voters();
  }

  static void assertNoneLeads(List<TestNode> nodes) {
    assertNever("one leads", () -> nodes.stream().anyMatch(node -> node.timeline.isLeader()));
  }

  /** Twice as long, since members listen, ask and wait for each other's clocks before one leads. */
  static void assertNoneLeadsOnceStarted(List<TestNode> nodes) {
    assertNoneLeads(nodes);
    assertNoneLeads(nodes);
  }

  /** Watches for three seconds. Awaitility's {@code during} alone would start over at a lapse. */
  static void assertNever(String what, Callable<Boolean> happens) {
    await()
        .atMost(PATIENCE)
        .during(Duration.ofSeconds(3))
        .failFast(what, happens)
        .until(() -> true);
  }

  /** Until then, a member that goes down leaves another waiting for its answer. */
  void awaitOpenGates() {
    await("every member takes part")
        .atMost(PATIENCE)
        .until(
            () ->
                leader().timeline.voters().stream()
                    .allMatch(voter -> node(voter.node()).timeline.fillsItsSeat()));
  }

  /** Commits enough for the members to take snapshots and purge the start of their logs. */
  void fillLog(TestNode through) {
    // A refusal is logged, and leaves nothing in the catalog.
    var refusal = new Result.Refused(ErrorCode.REFUSED, "x".repeat(20_000), List.of());
    var bulky = new Command.Recall("", refusal);
    for (int batch = 0; batch < 8; batch++) {
      Stream.generate(() -> through.timeline.submit(Actor.CLUSTER, null, bulky).handle((_, e) -> e))
          .limit(20)
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private boolean isOnItsDisk(Voter voter) {
    return Files.exists(folder(voter.node()).resolve("raft/" + Long.toHexString(voter.disk())));
  }

  /** Writes to a shard through whichever of the nodes leads it, and waits for the cut. */
  void write(List<TestNode> among, int shard, Duration limit) {
    long before = among.stream().mapToLong(node -> node.shards.position(shard)).max().orElseThrow();
    await("a cut of shard " + shard)
        .atMost(limit)
        .pollInterval(Duration.ofMillis(10))
        .until(
            () -> {
              among.stream().filter(n -> n.shards.leads(shard)).forEach(n -> n.shards.write(shard));
              return among.stream().anyMatch(node -> node.shards.position(shard) > before);
            });
  }

  @Override
  public void close() {
    stopAll();
    assertThat(allShards).flatMap(PretendShards::brokenPromises).isEmpty();
  }

  private final class FilteredTransport implements Transport {
    private final String self;
    private final Transport real;

    FilteredTransport(String self, Transport real) {
      this.self = self;
      this.real = real;
    }

    private boolean passes(NodeAddress to, MessageType type) {
      return addresses.entrySet().stream()
          .anyMatch(
              node ->
                  to.port() == node.getValue().port() && filter.passes(self, node.getKey(), type));
    }

    @Override
    public void on(MessageType type, Handler handler) {
      real.on(type, handler);
    }

    @Override
    public void onHangUp(Consumer<String> listener) {
      real.onHangUp(listener);
    }

    @Override
    public void send(NodeAddress to, MessageType type, byte[] body) {
      if (passes(to, type)) {
        real.send(to, type, body);
      }
    }

    @Override
    public CompletableFuture<byte[]> call(
        NodeAddress to, MessageType type, byte[] body, Duration timeout) {
      if (passes(to, type)) {
        return real.call(to, type, body, timeout);
      }
      return CompletableFuture.supplyAsync(
          () -> {
            throw FurrowException.unavailable("no answer");
          },
          CompletableFuture.delayedExecutor(timeout.toMillis(), TimeUnit.MILLISECONDS));
    }
  }
}
