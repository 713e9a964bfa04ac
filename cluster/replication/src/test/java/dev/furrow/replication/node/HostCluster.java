package dev.furrow.replication.node;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.core.Bytes;
import dev.furrow.core.Times;
import dev.furrow.net.ClusterIdentity;
import dev.furrow.net.LocalNode;
import dev.furrow.net.MessageType;
import dev.furrow.net.NettyTransport;
import dev.furrow.net.NodeAddress;
import dev.furrow.registry.Command;
import dev.furrow.registry.Outcome;
import dev.furrow.registry.PlacementStep;
import dev.furrow.registry.Registry;
import dev.furrow.registry.Result;
import dev.furrow.replication.simulation.Events;
import dev.furrow.replication.simulation.Feed;
import dev.furrow.replication.simulation.Reports;
import dev.furrow.replication.wal.FaultyDisk;
import dev.furrow.store.SegmentHook;
import dev.furrow.store.engine.Storage;
import dev.furrow.testing.TestPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Hosts with real sockets, logs and stores in one process. The real registry state machine ticks on
 * a thread instead of in Raft, and the test chooses the placement.
 */
final class HostCluster implements AutoCloseable {
  private record Running(
      long processId,
      NettyTransport transport,
      Storage storage,
      ShardHost host,
      Feed feed,
      FedCatalog fed) {}

  private final ClusterIdentity identity = ClusterIdentity.generate(List.of(), 1, 1, "", false);
  private Registry registry = new Registry();
  private final Reports reports = new Reports();
  private final Map<String, NodeAddress> addresses = new TreeMap<>();
  private final Map<String, FaultyDisk> disks = new TreeMap<>();
  private final Map<String, Running> running = new ConcurrentSkipListMap<>();
  private final ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor();
  private final Path folder;
  private long lastProcessId;

  long retainedLogBytes = 1 << 30;
  Duration absenceKept = Duration.ZERO;
  long queuedBytes = 128 << 20;
  Duration auditInterval = Duration.ofDays(1);
  final AtomicLong clockAhead = new AtomicLong();

  /** The nodes that hear nothing from the registry, although it hears them. */
  final Set<String> deaf = ConcurrentHashMap.newKeySet();

  HostCluster(Path folder) {
    this.folder = folder;
  }

  /** Starts the nodes. Every shard is on the first {@code copies}, which take turns as primary. */
  void found(int shards, int copies, String... names) throws IOException {
    List<NodeRecord> founders = new ArrayList<>();
    for (String name : names) {
      addresses.put(name, new NodeAddress("127.0.0.1", TestPorts.claim() - 1));
      founders.add(new NodeRecord(name, "127.0.0.1", addresses.get(name).port(), "", false));
      disks.put(name, new FaultyDisk());
      start(name);
    }
    commit(new Command.CreateCluster("test", shards, copies, founders, "0".repeat(64)));
    commit(Events.DEFINE);
    for (int shard = 0; shard < shards; shard++) {
      startEpoch(shard, names[shard % copies], List.of(names).subList(0, copies));
    }
    var _ = ticker.scheduleAtFixedRate(this::tick, 0, 25, TimeUnit.MILLISECONDS);
  }

  void start(String name) throws IOException {
    NodeAddress address = addresses.get(name);
    var transport = new NettyTransport(LocalNode.of(identity, name, address, address.host(), ""));
    var storage = new Storage(256 << 20, 1, SegmentHook.NONE);
    var options =
        new ShardHost.Options(
            retainedLogBytes,
            absenceKept,
            queuedBytes,
            auditInterval,
            Duration.ofMillis(25),
            disk(name),
            null);
    long id = ++lastProcessId;
    var host = new ShardHost(name, id, dataOf(name), transport, storage, () -> {}, options);
    host.start();
    var fed = new FedCatalog(dataOf(name));
    storage.beforeManifestsChange(fed::keep);
    running.put(name, new Running(id, transport, storage, host, new Feed(), fed));
  }

  void stop(String name) throws IOException {
    Running node = running.remove(name);
    node.transport().close();
    node.host().close();
    node.storage().close();
    node.fed().close();
  }

  void stopAll() throws IOException {
    for (String name : running.keySet()) {
      stop(name);
    }
  }

  ShardHost host(String name) {
    return running.get(name).host();
  }

  CompletableFuture<byte[]> call(String from, String to, MessageType type, Bytes.Writer body) {
    return running
        .get(from)
        .transport()
        .call(addresses.get(to), type, body.toArray(), Duration.ofSeconds(30));
  }

  long received(String name, MessageType.Lane lane) {
    return running.get(name).transport().received(lane);
  }

  FaultyDisk disk(String name) {
    return disks.get(name);
  }

  Path dataOf(String name) {
    return folder.resolve(name);
  }

  synchronized Catalog catalog() {
    return registry.catalog();
  }

  synchronized long time() {
    return registry.time();
  }

  synchronized byte[] snapshot() {
    return registry.snapshot();
  }

  /** The registry carries on from an older state. Every node must be stopped. */
  synchronized void recoverFrom(byte[] snapshot, long knownCommitted) {
    registry = Registry.restore(snapshot);
    commit(
        new Command.RecoverRegistry(
            Math.min(knownCommitted, registry.time()), "the other disks burned"));
  }

  /** The same with what a stopped node's disk has. That node then runs. */
  void recoverFrom(byte[] snapshot, String survivor) throws IOException {
    recoverFrom(snapshot, survivor, Registry.restore(snapshot).time());
  }

  synchronized void recoverFrom(byte[] snapshot, String survivor, long proved) throws IOException {
    registry = Registry.restore(snapshot);
    start(survivor);
    var disk = new LastDisk(dataOf(survivor), host(survivor), running.get(survivor).fed());
    var salvage = disk.beyond(catalog(), proved, time(), _ -> time());
    commit(new Command.RecoverRegistry(proved, "the other disks burned", true, salvage))
        .result(Result.Done.class);
  }

  void makePrimary(int shard, String primary) {
    startEpoch(shard, primary, catalog().placement(shard).members());
  }

  void startEpoch(int shard, String primary, List<String> members) {
    int epoch = catalog().placement(shard).epochNumber();
    long processId = running.get(primary).processId();
    place(new PlacementStep.NewEpoch(shard, epoch, primary, processId, members));
  }

  void addLearner(int shard, String node) {
    int epoch = catalog().placement(shard).epochNumber();
    place(new PlacementStep.SetLearners(shard, epoch, List.of(node)));
  }

  /** Returns whether its children held enough for that. */
  synchronized boolean retire(int parent) {
    List<Integer> children = catalog().shardMap().childrenOf(parent);
    commit(
        new Command.RetireParent(
            parent, children.stream().map(catalog()::placement).map(reports::release).toList()));
    return catalog().splits().retired() > parent;
  }

  private void place(PlacementStep step) {
    commit(new Command.Place(List.of(step)));
  }

  private synchronized void tick() {
    running.forEach((name, node) -> reports.put(name, node.host().reports()));
    List<ShardPlacement> placements = registry.catalog().placements();
    commit(new Command.Tick(placements.stream().map(reports::progress).toList()));
    placements.stream()
        .filter(placement -> !placement.retiring().isEmpty())
        .forEach(placement -> place(reports.release(placement)));
  }

  synchronized Outcome commit(Command command) {
    Outcome outcome =
        registry.apply(Times.wallClock() + clockAhead.get(), Actor.CLUSTER, null, command);
    running.forEach(
        (name, node) -> {
          if (deaf.contains(name)) {
            node.feed().interrupt();
          } else {
            var update = node.feed().next(name, registry, outcome.cuts());
            node.fed().onUpdate(update, /* reign= */ 1);
            node.host().onUpdate(update);
          }
        });
    return outcome;
  }

  @Override
  public void close() throws IOException {
    ticker.close();
    stopAll();
  }
}
