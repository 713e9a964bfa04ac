package dev.furrow.timeline;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.Salvage;
import dev.furrow.catalog.shards.ShardReport;
import dev.furrow.catalog.shards.TimelineUpdate;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.ShardMap;
import dev.furrow.net.LocalNode;
import dev.furrow.net.MessageType;
import dev.furrow.net.Transport;
import dev.furrow.registry.Command;
import dev.furrow.registry.Outcome;
import dev.furrow.registry.RegistryNews;
import dev.furrow.registry.Validity;
import dev.furrow.timeline.feed.Absences;
import dev.furrow.timeline.feed.CatalogFetcher;
import dev.furrow.timeline.feed.CoreTrial;
import dev.furrow.timeline.feed.FailedCandidates;
import dev.furrow.timeline.feed.Feed;
import dev.furrow.timeline.feed.FoundedFlag;
import dev.furrow.timeline.feed.LeaderLocator;
import dev.furrow.timeline.feed.Memory;
import dev.furrow.timeline.feed.OutsideWitness;
import dev.furrow.timeline.feed.Pulse;
import dev.furrow.timeline.feed.Sighting;
import dev.furrow.timeline.feed.Submitter;
import dev.furrow.timeline.feed.Vitals;
import dev.furrow.timeline.leader.LevelReports;
import dev.furrow.timeline.leader.RegistryReplica;
import dev.furrow.timeline.leader.Surroundings;
import dev.furrow.timeline.member.Member;
import dev.furrow.timeline.placement.Seating;
import dev.furrow.timeline.placement.Symptom;
import dev.furrow.timeline.recovery.Membership;
import dev.furrow.timeline.recovery.RandomIds;
import dev.furrow.timeline.recovery.Voter;
import dev.furrow.timeline.threads.Loop;
import dev.furrow.timeline.wire.Ballast;
import dev.furrow.timeline.wire.Behind;
import dev.furrow.timeline.wire.Bookmark;
import dev.furrow.timeline.wire.Dispute;
import dev.furrow.timeline.wire.Halt;
import dev.furrow.timeline.wire.Heartbeat;
import dev.furrow.timeline.wire.ImagePart;
import dev.furrow.timeline.wire.Messages;
import dev.furrow.timeline.wire.NodeWaits;
import dev.furrow.timeline.wire.Peers;
import dev.furrow.timeline.wire.Reply;
import dev.furrow.timeline.wire.Testimony;
import dev.furrow.timeline.wire.Update;
import dev.furrow.timeline.wire.Whereabouts;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's timeline: it follows the leader's feed, and runs a registry member if it has a seat. */
public final class NodeTimeline implements Timeline, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeTimeline.class);
  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PING_TIMEOUT = Duration.ofMillis(500);
  private static final Duration REMEMBER_EVERY = Duration.ofSeconds(1);
  private static final long FRESH_PROOF_NANOS = Duration.ofSeconds(1).toNanos();

  private final LocalNode local;
  private final Transport transport;
  private final TimelineSettings settings;
  private final Feed feed = new Feed(RandomIds.next());
  private final Loop feedLoop = new Loop("timeline-feed");
  private final Loop memoryLoop = new Loop("timeline-memory");
  private final Vitals vitals = new Vitals();
  private final Absences absences = new Absences();
  private final FailedCandidates newcomers = new FailedCandidates();
  private final AtomicBoolean changedSinceSaved = new AtomicBoolean();
  private final Peers peers;
  private final Whereabouts whereabouts;
  private final Memory memory;
  private final OutsideWitness outside;
  private final LeaderLocator locator;
  private final Pulse pulse;
  private final Submitter submitter;
  private final CatalogFetcher fetcher;
  private final Member member;
  private volatile Supplier<List<ShardReport>> reports = List::of;
  private volatile Salvage.Source salvage = (_, _, _, _) -> null;
  private volatile boolean started;
  private volatile boolean heardOfHistory;
  private volatile boolean halted;

  /** A vacancy then leaves it ready, or all of a large cluster would stop serving at once. */
  private volatile boolean wasSpare;

  private long strayHistory;

  /** Reads the node's disk, and does no more than listen until {@link #start}. */
  public NodeTimeline(LocalNode local, Transport transport, TimelineSettings settings)
      throws IOException {
    this.local = local;
    this.transport = transport;
    this.settings = settings;
    Files.createDirectories(settings.folder());
    peers = new Peers(local, transport);
    memory =
        new Memory(
            settings.folder(),
            settings.identityFolder().resolve("seen-by-" + local.name()),
            new FoundedFlag(settings.identityFolder(), local.cluster().id()));
    outside = new OutsideWitness(memory, feed);
    memory.addresses().forEach((node, address) -> peers.learn(new Peers.Peer(node, address)));
    locator = new LeaderLocator(Seating.foundingMembers(local.cluster().founders()));
    pulse = new Pulse(peers, locator, settings.contact(), vitals, this::heartbeat);
    submitter = new Submitter(peers, locator, feed);
    fetcher = new CatalogFetcher(peers, feed);
    whereabouts = new Whereabouts(peers, transport, feed.processId(), this::isVoter);
    member =
        new Member(
            new Surroundings(
                local,
                feed.processId(),
                settings,
                peers,
                whereabouts,
                memory,
                absences,
                newcomers,
                (logged, proved, end, reigns) -> salvage.beyond(logged, proved, end, reigns)),
            new MemberHost());
    CoreTrial cores = new CoreTrial(() -> feed.slowNodes().get(local.name()) == Symptom.CPU);
    vitals.watch(Symptom.CORES, () -> cores.reading(System.nanoTime()));
    vitals.watch(
        Symptom.SYNCS,
        () -> member.replica() instanceof RegistryReplica own ? own.group().syncWait() : null);
    // A founder listens for a registry while the rest of the node starts.
    listen(MessageType.LEADER_HINT, (_, body) -> onHint(Messages.decode(body, Peers.Peer.class)));
    listen(MessageType.HEARTBEAT, (from, body) -> onHeartbeat(from, Heartbeat.decode(body)));
    transport.on(MessageType.WHICH_PROCESS, (_, _) -> completedFuture(Messages.encode(presence())));
  }

  /**
   * Says where a recovery from this disk finds what its shards have. Call before {@link #start}.
   */
  public void salvageFrom(Salvage.Source shards) {
    salvage = shards;
  }

  /** Names the leader whose entry this node was fed last, by the time of its first. */
  public long reign() {
    return feed.entry().reign();
  }

  public OutsideWitness outsideWitness() {
    return outside;
  }

  public TimelineSettings settings() {
    return settings;
  }

  /** It is known before the catalog is. */
  public String clusterId() {
    return local.cluster().id().toString();
  }

  public void start() {
    started = true;
    listen(MessageType.UPDATE, (from, body) -> feedLoop.execute(() -> onUpdate(from, body)));
    listen(MessageType.HALT, (_, body) -> feedLoop.execute(() -> onHalt(body)));
    transport.on(MessageType.SUBMIT, (_, body) -> onSubmit(body));
    listen(MessageType.BEHIND, (from, body) -> onBehind(from, Messages.decode(body, Behind.class)));
    transport.on(
        MessageType.CATALOG_IMAGE,
        (_, body) ->
            replica().imagePart(Messages.decode(body, Integer.class)).thenApply(ImagePart::encode));
    listen(MessageType.WAITS, (from, body) -> onWaits(from, NodeWaits.decode(body)));
    Ballast.serve(transport);
    transport.onHangUp(this::onHangUp);
    member.start(transport);
    pulse.start(this::tellMembersOfWaits);
    memoryLoop.repeat(this::remember);
  }

  private Whereabouts.Presence presence() {
    return new Whereabouts.Presence(feed.processId(), member.seatedDisk());
  }

  private boolean isVoter(Voter voter) {
    List<Voter> own = voters();
    return (own.isEmpty() ? feed.voters() : own).contains(voter);
  }

  private void listen(MessageType type, BiConsumer<String, byte[]> receiver) {
    transport.on(
        type,
        (from, body) -> {
          receiver.accept(from, body);
          return completedFuture(Transport.EMPTY);
        });
  }

  private Heartbeat heartbeat() {
    // The nonce is read first: whoever began to wait before it is then known to be waiting.
    long nonce = feed.newNonce();
    Bookmark applied = feed.entry();
    return new Heartbeat(
        feed.processId(),
        local.address(),
        local.zone(),
        member.seatedDisk(),
        Level.NEWEST.number(),
        settings.wallClock().getAsLong(),
        nonce,
        feed.isProofAwaited(),
        feed.restarts(),
        applied.time(),
        seen(),
        feed.base(),
        reports.get(),
        memory.sighting(feed) instanceof Sighting sighting ? sighting.asArrival() : null,
        outside.allClaims(),
        vitals.summary());
  }

  private void tellMembersOfWaits() {
    List<String> members = members();
    if (members.contains(local.name())
        && catalog().created()
        && catalog().cluster().level().isAtLeast(Level.V0_6)) {
      byte[] waits = new NodeWaits(feed.processId(), vitals.summary()).encode();
      members.forEach(other -> peers.send(other, MessageType.WAITS, waits));
    }
  }

  private void onWaits(String from, NodeWaits waits) {
    if (member.replica() instanceof RegistryReplica own) {
      own.onWaits(from, waits);
    }
  }

  private void onUpdate(String from, byte[] body) {
    boolean first = feed.entry().equals(Bookmark.NONE);
    Membership members = feed.membership();
    Update update = Update.decode(body);
    Feed.Result result = halted ? Feed.Result.IGNORED : feed.apply(update);
    if (result != Feed.Result.IGNORED && result != Feed.Result.GAP && update.proof() != null) {
      haltBelowOldestLevel();
    }
    if (result == Feed.Result.APPLIED || result == Feed.Result.CHANGED) {
      locator.fedBy(from, System.nanoTime());
      absences.told(update.roll(), System.nanoTime());
      newcomers.told(update.roll(), System.nanoTime());
      if (update.roll() != null && isSpareBeside(feed.voters())) {
        wasSpare = true;
      }
    }
    // The leader waits to hear of a change, a gap, and a node that has begun to follow it.
    if (result != Feed.Result.IGNORED && (result != Feed.Result.APPLIED || update.first())) {
      pulse.soon();
    }
    if (result == Feed.Result.CHANGED) {
      whereabouts.consider(feed.catalog());
      changedSinceSaved.set(true);
    }
    if (first || result == Feed.Result.CHANGED || !Objects.equals(members, feed.membership())) {
      var _ = memoryLoop.call(this::remember);
    }
  }

  /** Fetching a catalog while the member reads its own would only slow both down. */
  private void onBehind(String leader, Behind behind) {
    if (!member.isOpening()) {
      RegistryReplica own = member.replica();
      fetcher.onBehind(leader, behind, own == null ? null : own.catalog());
    }
  }

  private Duration remember() throws IOException {
    memory.update(feed, peers.known(), changedSinceSaved.getAndSet(false));
    return REMEMBER_EVERY;
  }

  private void onHalt(byte[] body) {
    Halt halt = Messages.decode(body, Halt.class);
    if (halt.processId() != feed.processId() || halted) {
      return;
    }
    if (halt.binds(seen(), voters().size() == 1)) {
      halted = true;
      pulse.close();
      // The handler may close this timeline, which waits for the feed's thread.
      Thread.ofPlatform().name("timeline-halt").start(() -> obey(halt));
    } else if (halt.history() != strayHistory) {
      strayHistory = halt.history();
      LOG.error("This node carries on, but {}", halt.reason());
    }
  }

  /** A leader of this release raises the level in its first entry, so this one's is older. */
  private void haltBelowOldestLevel() {
    if (LevelReports.reasonNotToJoin(catalog()) instanceof String reason) {
      halted = true;
      Thread.ofPlatform().name("timeline-halt").start(() -> settings.onHalt().accept(reason));
    }
  }

  private void obey(Halt halt) {
    try {
      if (halt.dispute() instanceof Dispute dispute) {
        memory.keep(dispute);
      }
    } catch (IOException e) {
      LOG.error("The dispute could not be written down", e);
    } finally {
      settings.onHalt().accept(halt.reason());
    }
  }

  private void onHint(Peers.Peer leader) {
    heardOfHistory = true;
    whereabouts.consider(leader);
    if (started && locator.hint(leader.node(), System.nanoTime())) {
      pulse.soon();
    }
  }

  private void onHeartbeat(String from, Heartbeat heartbeat) {
    if (!heartbeat.seen().equals(Bookmark.NONE)) {
      heardOfHistory = true;
    }
    var _ =
        whereabouts
            .admits(new Peers.Peer(from, heartbeat.address()), heartbeat.processId())
            .thenAccept(admitted -> pass(from, heartbeat, admitted));
  }

  /** Even a namesake is told of the leader, lest it found a registry. */
  private void pass(String from, Heartbeat heartbeat, boolean admitted) {
    RegistryReplica replica = member.replica();
    String leader = locator.leader();
    if (admitted && replica != null && replica.isLeader()) {
      replica.onHeartbeat(from, heartbeat);
    } else if (leader != null && (!admitted || !leader.equals(local.name())) && isProofFresh()) {
      peers.send(
          heartbeat.address().of(from), MessageType.LEADER_HINT, Messages.encode(peers.of(leader)));
    }
  }

  /** A killed process is known at once by its closed ports; only a frozen one takes waiting out. */
  private void onHangUp(String node) {
    RegistryReplica replica = member.replica();
    if (replica != null && (replica.isLeader() || node.equals(locator.leader()))) {
      // What reset that connection may also take the one that carries the first ping.
      var _ =
          ping(node)
              .exceptionallyCompose(_ -> ping(node))
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      replica.onGone(node);
                    }
                  });
    }
  }

  private CompletableFuture<byte[]> ping(String node) {
    return peers.call(node, MessageType.WHICH_PROCESS, Transport.EMPTY, PING_TIMEOUT);
  }

  private RegistryReplica replica() {
    RegistryReplica replica = member.replica();
    if (replica == null) {
      throw RegistryReplica.notLeading(local.name());
    }
    return replica;
  }

  private CompletableFuture<byte[]> onSubmit(byte[] proposal) {
    return replica()
        .submit(proposal)
        .thenApply(outcome -> Messages.encode(new Reply(outcome.time(), outcome.result())));
  }

  private boolean isProofFresh() {
    return proofAgeNanos(time()) < FRESH_PROOF_NANOS;
  }

  private Bookmark seen() {
    Bookmark applied = feed.entry();
    return applied.equals(Bookmark.NONE) ? memory.entry() : applied;
  }

  List<Voter> voters() {
    return member.voters();
  }

  @Override
  public List<String> members() {
    return feed.voters().stream().map(Voter::node).distinct().toList();
  }

  @Override
  public boolean fillsItsSeat() {
    List<Voter> voters = feed.voters();
    List<Voter> own = voters.stream().filter(voter -> voter.node().equals(local.name())).toList();
    return own.isEmpty()
        ? wasSpare || isSpareBeside(voters)
        : own.stream().allMatch(member::votesAs);
  }

  /** A vacant seat may be this node's, if a change of leader cut its replacement in half. */
  private boolean isSpareBeside(List<Voter> voters) {
    Catalog catalog = feed.catalog();
    List<Voter> committed = feed.membership() instanceof Membership told ? told.voters() : voters;
    boolean isDraining =
        catalog.findNode(local.name()) instanceof NodeRecord self && self.draining();
    return !voters.isEmpty()
        && voters.stream().noneMatch(voter -> voter.node().equals(local.name()))
        && (isDraining
            || !(Seating.hasVacancy(voters, catalog) || Seating.hasVacancy(committed, catalog)));
  }

  @Override
  public boolean diskHangs() {
    return memory.hangs();
  }

  @Override
  public Catalog catalog() {
    return feed.catalog();
  }

  @Override
  public ShardMap shardMap() {
    Catalog catalog = catalog();
    return catalog.created() ? catalog.shardMap() : ShardMap.of(local.cluster().shards());
  }

  @Override
  public long time() {
    return feed.time();
  }

  @Override
  public long now() {
    return feed.now();
  }

  @Override
  public void subscribe(Consumer<TimelineUpdate> listener) {
    feed.subscribe(listener);
  }

  @Override
  public void reportFrom(Supplier<List<ShardReport>> reports) {
    this.reports = reports;
  }

  @Override
  public void watch(Symptom symptom, Supplier<@Nullable Duration> reading) {
    vitals.watch(symptom, reading);
  }

  @Override
  public void reportSoon() {
    pulse.soon();
  }

  @Override
  public long processId() {
    return feed.processId();
  }

  @Override
  public long proofAgeNanos(long asOf) {
    return feed.proofAgeNanos(asOf);
  }

  @Override
  public CompletableFuture<Outcome> submit(
      Actor actor, @Nullable String idempotencyKey, Command command, Validity validity) {
    return submitter.submit(actor, idempotencyKey, command, validity);
  }

  @Override
  public CompletableFuture<Long> barrier() {
    CompletableFuture<Long> proved = feed.awaitProof(System.nanoTime() + 1);
    pulse.soon();
    return proved
        .orTimeout(BARRIER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(
            _ -> {
              throw FurrowException.unavailable(
                  "this node is not in touch with the registry; try another");
            });
  }

  @Override
  public CompletableFuture<RegistryNews> newsAfter(long time, boolean withSnapshot) {
    return replica().newsAfter(time, withSnapshot);
  }

  @Override
  public void onShipped(long time) {
    if (member.replica() instanceof RegistryReplica own) {
      own.onShipped(time);
    }
  }

  /** Takes no more part in the registry, and tells another member so. Call before hanging up. */
  public void takeLeave() {
    if (catalog().created()) {
      member.takeLeave();
    }
  }

  @Override
  public boolean isLeader() {
    RegistryReplica replica = member.replica();
    return replica != null && replica.isLeader();
  }

  @Override
  public @Nullable String leader() {
    return locator.leader();
  }

  @Override
  public Set<String> liveNodes() {
    return feed.liveNodes();
  }

  @Override
  public Map<String, Symptom> slowNodes() {
    return feed.slowNodes();
  }

  @Override
  public boolean isAskedLast(String node) {
    return feed.isAskedLast(node);
  }

  @Override
  public void close() {
    pulse.close();
    member.close();
    feedLoop.close();
    memoryLoop.close();
  }

  private final class MemberHost implements Member.Host {
    @Override
    public boolean hasHistory() {
      return heardOfHistory || memory.hasHistory() || outside.hasHistory() || wasFed();
    }

    @Override
    public OutsideWitness outsideWitness() {
      return outside;
    }

    @Override
    public boolean wasFed() {
      return !feed.entry().equals(Bookmark.NONE);
    }

    @Override
    public @Nullable Membership membership() {
      return memory.membership(feed);
    }

    @Override
    public Testimony testimony() {
      return memory.testimony(feed);
    }

    @Override
    public boolean registryIsWorking() {
      return isProofFresh();
    }

    @Override
    public CompletableFuture<?> audit(String action, String reason) {
      return submit(Actor.CLUSTER, null, new Command.Note(action, local.name(), "", reason));
    }
  }
}
