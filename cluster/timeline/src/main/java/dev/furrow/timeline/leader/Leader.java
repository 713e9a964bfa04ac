package dev.furrow.timeline.leader;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.core.Times;
import dev.furrow.net.MessageType;
import dev.furrow.net.NodeAddress;
import dev.furrow.registry.Command;
import dev.furrow.registry.Outcome;
import dev.furrow.registry.PlacementStep;
import dev.furrow.registry.Proposal;
import dev.furrow.timeline.placement.Placer;
import dev.furrow.timeline.placement.Roster;
import dev.furrow.timeline.placement.Splitter;
import dev.furrow.timeline.placement.Symptom;
import dev.furrow.timeline.raft.RaftGroup;
import dev.furrow.timeline.recovery.LogPosition;
import dev.furrow.timeline.threads.Loop;
import dev.furrow.timeline.wire.Ballast;
import dev.furrow.timeline.wire.Bookmark;
import dev.furrow.timeline.wire.Dispute;
import dev.furrow.timeline.wire.Halt;
import dev.furrow.timeline.wire.Heartbeat;
import dev.furrow.timeline.wire.Messages;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term of leading the registry. Everything here runs on the member's thread. */
@SuppressWarnings("FutureReturnValueIgnored") // What fails is proposed again at a later step.
final class Leader {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);
  private static final Duration IDLE_TICK = Duration.ofMillis(180);
  private static final Duration HINT_EVERY = Duration.ofMillis(250);
  private static final long FOLLOWS_WITHIN = Times.SECOND;
  private static final long COURTESY_NANOS = Duration.ofMillis(250).toNanos();

  /** A node that has been silent since before the election gets only this much more. */
  private static final Duration LAST_CHANCE = Duration.ofMillis(300);

  /** A reply that waits for every node to have the change. */
  private record Courtesy(Outcome outcome, CompletableFuture<Outcome> reply) {}

  private final Surroundings node;
  private final RaftGroup group;
  private final RegistryState state;
  private final Loop loop;
  private final long term;
  private final Roster roster = new Roster();
  private final OwnTime time = new OwnTime(roster);
  private final Timekeeper timekeeper;
  private final Pipeline pipeline;
  private final Proposer proposer;
  private final LevelReports levels = new LevelReports();
  private final Fanout fanout;
  private final Ticker ticker;
  private final Placer placer;
  private final Genesis genesis;
  private final SeatKeeper seats;
  private final Fitness fitness;
  private final Deque<Courtesy> courtesies = new ArrayDeque<>();
  private final Set<String> joining = new HashSet<>();
  private List<String> dead = List.of();
  private Map<String, Symptom> slow;
  private List<String> cold = List.of();
  private CompletableFuture<?> placing = CompletableFuture.completedFuture(null);
  private Duration hintedAt = Duration.ZERO;

  Leader(
      Surroundings node,
      RaftGroup group,
      RegistryState state,
      Loop loop,
      long term,
      Map<String, Symptom> slow,
      Consumer<Dispute> onRefuted) {
    this.node = node;
    this.group = group;
    this.state = state;
    this.loop = loop;
    this.term = term;
    timekeeper = new Timekeeper(node, group, state);
    pipeline = new Pipeline(state, term, group::propose, loop);
    proposer = new Proposer(pipeline, timekeeper.clock(), node.settings().isSimulated());
    fanout = new Fanout(state, node.peers(), () -> loop.execute(this::tickSoon), onRefuted);
    ticker = new Ticker(state, roster, proposer, fanout, loop, node.settings().tick());
    placer =
        new Placer(
            node.local().name(),
            roster,
            node.settings().replaceAfter(),
            name -> Ballast.fetch(node.peers(), name));
    genesis = new Genesis(node.local().cluster(), node.settings().identityFolder());
    seats = new SeatKeeper(node, group, proposer, loop);
    fitness = new Fitness(group, roster, ticker);
    inheritSilences();
    this.slow = slow;
    slow.forEach(roster::presumeSlow);
  }

  private void tickSoon() {
    ticker.tickSoon();
  }

  private void inheritSilences() {
    long now = System.nanoTime();
    long longest = Roster.DEAD_AFTER.minus(LAST_CHANCE).toNanos();
    for (NodeRecord other : state.catalog().nodes()) {
      roster.inherit(other.name(), node.absences().of(other.name(), now));
      if (node.absences().isDown(other.name())) {
        roster.presumeSilent(other.name(), Duration.ofNanos(longest));
      }
    }
    group
        .lastLeaders()
        .forEach(
            (last, at) -> {
              if (group.isGone(last)) {
                roster.presumeDead(last);
              } else {
                roster.presumeSilent(last, Duration.ofNanos(Math.min(now - at, longest)));
              }
            });
  }

  long term() {
    return term;
  }

  void beginWith(Command first) {
    proposer.beginWith(first);
  }

  void announce() {
    LOG.info("{} leads the registry in term {}", node.local().name(), term);
    node.whereabouts().consider(state.catalog());
    fanout.setRoll(seats.roll(dead, slow, cold));
    hint(List.copyOf(node.peers().known().keySet()));
  }

  void resign() {
    LOG.info("{} no longer leads the registry", node.local().name());
    ticker.stop();
    pipeline.giveUpAll();
  }

  void onHeartbeat(String from, Heartbeat heartbeat, long receivedAt) {
    if (LevelReports.reasonToStop(heartbeat, state.catalog()) instanceof String reason) {
      Halt halt =
          new Halt(
              heartbeat.processId(), reason, state.newest().history(), group.voters().size(), null);
      node.peers().send(heartbeat.address().of(from), MessageType.HALT, Messages.encode(halt));
      fanout.drop(from);
      return;
    }
    time.advance();
    boolean follows = heartbeat.applied() > state.time() - FOLLOWS_WITHIN;
    roster.heard(from, heartbeat.processId(), heartbeat.disk(), follows, heartbeat.reports());
    roster.heard(from, heartbeat.waits());
    timekeeper.observe(from, heartbeat, receivedAt);
    if (levels.hear(from, heartbeat)) {
      // Ahead of the tick that makes the node ready, after which an operator may finish.
      levels.record(state.catalog(), proposer);
    }
    if (fanout.heard(from, heartbeat)) {
      ticker.tickSoon();
    }
    ticker.onReports(heartbeat.reports());
    admit(from, heartbeat);
    releaseCourtesies();
  }

  void onGone(String name) {
    roster.presumeDead(name);
    step();
  }

  /** Records a new node, or a known one's new address. A removed one has to forget its past. */
  private void admit(String from, Heartbeat heartbeat) {
    NodeRecord known = state.catalog().findNode(from);
    NodeAddress address = heartbeat.address();
    // A node that was restarted without --zone is still where it was.
    String zone = known != null && heartbeat.zone().isEmpty() ? known.zone() : heartbeat.zone();
    boolean news =
        known == null
            ? state.catalog().created() && heartbeat.seen().equals(Bookmark.NONE)
            : known.port() != address.port()
                || !known.host().equals(address.host())
                || !known.zone().equals(zone);
    if (news && joining.add(from)) {
      proposer
          .propose(new Command.JoinNode(from, address.host(), address.port(), zone))
          .whenComplete((_, _) -> joining.remove(from));
    }
  }

  CompletableFuture<Outcome> submit(Proposal request) {
    return proposer
        .propose(request.actor(), request.idempotencyKey(), request.command(), request.validity())
        .thenCompose(this::onceAllNodesHave);
  }

  private CompletableFuture<Outcome> onceAllNodesHave(Outcome outcome) {
    if (outcome.changes().isEmpty()) {
      // The sender waits to see the entry, and only a tick is sure to carry time on to it.
      ticker.tickSoon();
      return CompletableFuture.completedFuture(outcome);
    }
    Courtesy courtesy = new Courtesy(outcome, new CompletableFuture<>());
    courtesies.add(courtesy);
    loop.after(COURTESY_NANOS, () -> courtesy.reply().complete(outcome));
    return courtesy.reply();
  }

  private void releaseCourtesies() {
    for (Courtesy first; (first = courtesies.peek()) != null; courtesies.remove()) {
      if (!first.reply().isDone() && !fanout.allHaveApplied(first.outcome().time())) {
        return;
      }
      first.reply().complete(first.outcome());
    }
  }

  void onApplied(LogPosition at, Outcome outcome) {
    Pipeline.Pending proposed = pipeline.take(at.term(), outcome.time());
    fanout.onEntry(
        at, outcome.changes(), outcome.cuts(), proposed != null && ticker.isTick(proposed.reply()));
    if (proposed != null) {
      proposed.complete(outcome);
    }
  }

  void step() {
    time.advance();
    noteSlowness();
    fitness.check();
    ticker.tickIfIdleFor(IDLE_TICK);
    noteDeaths();
    timekeeper.step(proposer);
    Catalog catalog = state.catalog();
    levels.record(catalog, proposer);
    if (placing.isDone() && timekeeper.clock().isReady()) {
      List<Command> commands =
          catalog.created()
              ? Stream.concat(
                      placer.propose(catalog, state::position).stream(),
                      new Splitter(catalog, roster).propose(state.newest().time()).stream())
                  .toList()
              : List.of(genesis.next(catalog, state.time()));
      commands.forEach(Leader::logPrimaries);
      placing =
          CompletableFuture.allOf(
              commands.stream().map(proposer::propose).toArray(CompletableFuture<?>[]::new));
    }
    // Only a lone member records a recovery, so with a second seat the next leader would skip it.
    if (catalog.created() && !proposer.owesFirst()) {
      seats.step(catalog, roster, term);
    }
  }

  private static void logPrimaries(Command command) {
    if (command instanceof Command.Place place) {
      Map<String, List<Integer>> shards = new TreeMap<>();
      for (PlacementStep step : place.steps()) {
        if (step instanceof PlacementStep.NewEpoch epoch) {
          shards.computeIfAbsent(epoch.primary(), _ -> new ArrayList<>()).add(epoch.shard());
        }
      }
      if (!shards.isEmpty()) {
        LOG.info("Starting new epochs, with these shards for each primary: {}", shards);
      }
    }
  }

  private void noteSlowness() {
    List<String> names = state.catalog().nodes().stream().map(NodeRecord::name).toList();
    roster.review(names);
    cold = roster.coldNodes(names);
    if (!roster.slowNodes().equals(slow)) {
      slow = roster.slowNodes();
      LOG.info("Nodes that are slow: {}", slow);
    }
  }

  private void noteDeaths() {
    List<String> names = state.catalog().nodes().stream().map(NodeRecord::name).toList();
    List<String> nowDead = names.stream().filter(roster::isDead).toList();
    if (!nowDead.equals(dead)) {
      LOG.info("Nodes that are down: {}", nowDead);
      dead = nowDead;
    }
    for (String name : dead) {
      if (roster.isSilent(name)) {
        timekeeper.forget(name);
        fanout.drop(name);
      }
    }
    fanout.setRoll(seats.roll(dead, slow, cold));
    if (roster.now().minus(hintedAt).compareTo(HINT_EVERY) >= 0) {
      hintedAt = roster.now();
      hint(names.stream().filter(name -> !roster.isLive(name)).toList());
    }
  }

  private void hint(List<String> nodes) {
    byte[] hint = Messages.encode(node.peers().self());
    nodes.forEach(name -> node.peers().send(name, MessageType.LEADER_HINT, hint));
  }
}
