package dev.furrow.timeline.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.parse.DefinitionParser;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.shards.ShardReport;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import dev.furrow.registry.Registry;
import dev.furrow.registry.Result;
import dev.furrow.registry.ShardProgress;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The real placer and registry in simulated time, with nodes that do as they are told. */
final class PlacedCluster {
  static final Duration REPLACE_AFTER = Duration.ofSeconds(30);

  static final String LEADER = "n0";

  private static final Duration STEP = Duration.ofMillis(100);

  final Set<String> unhealthy = new HashSet<>();

  /** Nodes whose copies are healthy, but that have no room for another. */
  final Set<String> cramped = new HashSet<>();

  /** Nodes whose new copies are still copying a peer's store. */
  final Set<String> restoring = new HashSet<>();

  /** Nodes whose copies hold only this much. */
  final Map<String, Long> holdsOnly = new HashMap<>();

  /** Nodes whose copies have not applied what they hold, and by how many milliseconds. */
  final Map<String, Long> lags = new HashMap<>();

  /** Nodes that fail a test of their link. */
  final Set<String> slow = new HashSet<>();

  /** Nodes whose threads wait long for a core. */
  final Set<String> starved = new HashSet<>();

  /** Those whose threads wait only somewhat, and how late their streams are. */
  final Map<String, Duration> pinched = new HashMap<>();

  /** Whether every link is cut but the leader's. */
  boolean onlyTheLeaderIsReached;

  /** Whether a node's new copy of a shard has yet to get all of a peer's store. */
  BiPredicate<String, Integer> isCopying = (node, _) -> restoring.contains(node);

  /** Whether a node's copy of a shard lags by 2 s, whatever its others do. */
  BiPredicate<String, Integer> isLate = (_, _) -> false;

  /** Whether a node has yet to open its copy of a shard, and so says nothing of it. */
  BiPredicate<String, Integer> isOpening = (_, _) -> false;

  Runnable afterEachChange = () -> {};

  private final Registry registry = new Registry();
  private Roster roster = new Roster();
  private Placer placer = new Placer(LEADER, roster, REPLACE_AFTER, this::testLink);
  private final Map<String, Long> processes = new TreeMap<>();
  private long lastProcess;

  /** Node {@code ni} is in zone {@code i % zones}; with no zones, none has one. */
  PlacedCluster(int nodes, int zones, int shards) {
    this(nodes, zones, shards, 3, Duration.ZERO);
  }

  PlacedCluster(int nodes, int zones, int shards, int copies, Duration betweenStarts) {
    List<NodeRecord> founders =
        IntStream.range(0, nodes)
            .mapToObj(
                i -> new NodeRecord("n" + i, "h", 1, zones == 0 ? "" : "z" + i % zones, false))
            .toList();
    apply(new Command.CreateCluster("c", shards, copies, founders, "0".repeat(64)));
    for (NodeRecord node : founders) {
      start(node.name());
      run(betweenStarts);
    }
    run(Duration.ofSeconds(10));
  }

  void apply(Command command) {
    assertThat(registry.apply(0, Actor.CLUSTER, null, command).result())
        .isNotInstanceOf(Result.Refused.class);
    afterEachChange.run();
  }

  /** Defines a source whose topic has {@code partitioner: furrow}. */
  void defineRangedTopic(int partitions) {
    defineTopic(partitions, "partitioner: furrow");
  }

  void defineTopic(int partitions, String lines) {
    String yaml =
        """
        sources: [{name: s, team: t, entity: e, id: i, time: at, watermark: caught_up,
                   kafka: {brokers: 'b:1', topic: s, %s}}]
        """
            .formatted(lines);
    apply(new Command.Apply(DefinitionParser.parse(List.of(new SourceFile("s.yaml", yaml))), null));
    apply(new Command.ReportPartitions(catalog().table("s").id(), partitions));
  }

  void start(String node) {
    processes.put(node, ++lastProcess);
  }

  void join(String node, String zone) {
    apply(new Command.JoinNode(node, "h", 1, zone));
    start(node);
  }

  /** A new leader, which was told of each node's absence. */
  void elect(Function<String, Duration> absence) {
    roster = new Roster();
    placer = new Placer(LEADER, roster, REPLACE_AFTER, this::testLink);
    catalog().nodes().forEach(node -> roster.inherit(node.name(), absence.apply(node.name())));
  }

  void kill(String node) {
    processes.remove(node);
  }

  void pause(String node, Duration length) {
    Long process = processes.remove(node);
    run(length);
    processes.put(node, process);
  }

  /** Every shard accepts a write. */
  void write() {
    apply(
        new Command.Tick(
            placements().stream()
                .map(
                    p ->
                        new ShardProgress(
                            p.shard(), p.epochNumber(), registry.position(p.shard()) + 1, 0))
                .toList()));
  }

  void run(Duration length) {
    run(length, STEP);
  }

  void run(Duration length, Duration each) {
    for (long step = length.dividedBy(each); step > 0; step--) {
      roster.advance(each);
      processes.forEach((node, process) -> roster.heard(node, process, 0, true, reports(node)));
      processes.keySet().forEach(node -> roster.heard(node, waits(node)));
      roster.review(catalog().nodes().stream().map(NodeRecord::name).toList());
      placer.propose(catalog(), registry::position).forEach(this::apply);
      new Splitter(catalog(), roster).propose(registry.time() + Times.MINUTE).forEach(this::apply);
    }
  }

  private Map<Symptom, Wait> waits(String node) {
    if (pinched.get(node) instanceof Duration late) {
      return Map.of(Symptom.CPU, Wait.of(Duration.ofMillis(15)), Symptom.STREAMS, Wait.of(late));
    }
    return Map.of(Symptom.CPU, Wait.of(Duration.ofMillis(starved.contains(node) ? 50 : 1)));
  }

  private CompletableFuture<?> testLink(String node) {
    return slow.contains(node)
        ? CompletableFuture.failedFuture(new TimeoutException())
        : CompletableFuture.completedFuture(null);
  }

  private List<ShardReport> reports(String node) {
    Stream<ShardPlacement> buds =
        placements().stream()
            .filter(parent -> parent.shard() < catalog().splits().begun())
            .flatMap(
                parent ->
                    catalog().shardMap().childrenOf(parent.shard()).stream()
                        .map(parent::inheritedBy));
    return Stream.concat(placements().stream(), buds)
        .filter(placement -> placement.hosts(node) && !isOpening.test(node, placement.shard()))
        .map(
            p -> {
              boolean noRoom = cramped.contains(node) && p.learners().contains(node);
              boolean failing = noRoom || unhealthy.contains(node);
              boolean unbuilt =
                  noRoom || (p.learners().contains(node) && isCopying.test(node, p.shard()));
              long held =
                  hasSource(p) && !unbuilt ? held(node, p) : holdsOnly.getOrDefault(node, 0L);
              boolean cutOff = node.equals(p.primary()) && !takesWrites(p);
              return new ShardReport(
                  p.shard(),
                  p.epochNumber(),
                  0,
                  held,
                  held,
                  isLate.test(node, p.shard()) ? 2_000 : lags.getOrDefault(node, 0L),
                  !failing && !unbuilt && !cutOff,
                  failing);
            })
        .toList();
  }

  private long held(String node, ShardPlacement placement) {
    return holdsOnly.getOrDefault(node, registry.position(placement.shard()));
  }

  /** Learners can have everything only if some other running copy does. */
  private boolean hasSource(ShardPlacement placement) {
    return placement.hosts().stream()
        .filter(node -> running().contains(node) && !placement.learners().contains(node))
        .anyMatch(node -> held(node, placement) == registry.position(placement.shard()));
  }

  boolean takesWrites(ShardPlacement placement) {
    return placement.members().stream()
            .filter(node -> running().contains(node) && !unhealthy.contains(node))
            .filter(node -> reaches(placement.primary(), node))
            .count()
        >= placement.majority();
  }

  private boolean reaches(String one, String other) {
    return !onlyTheLeaderIsReached
        || one.equals(other)
        || one.equals(LEADER)
        || other.equals(LEADER);
  }

  Roster roster() {
    return roster;
  }

  Catalog catalog() {
    return registry.catalog();
  }

  List<ShardPlacement> placements() {
    return catalog().placements();
  }

  long led(String node) {
    return count(node, (placement, name) -> name.equals(placement.primary()));
  }

  long hosted(String node) {
    return count(node, ShardPlacement::hosts);
  }

  private long count(String node, BiPredicate<ShardPlacement, String> role) {
    return placements().stream().filter(placement -> role.test(placement, node)).count();
  }

  Set<String> running() {
    return processes.keySet();
  }

  boolean everyPrimaryRuns() {
    return placements().stream()
        .allMatch(p -> processes.getOrDefault(p.primary(), 0L) == p.currentEpoch().processId());
  }

  /** Whether the placer has nothing more to change. */
  boolean isAtRest() {
    Catalog before = catalog();
    run(Duration.ofSeconds(10));
    return placements().equals(before.placements());
  }
}
