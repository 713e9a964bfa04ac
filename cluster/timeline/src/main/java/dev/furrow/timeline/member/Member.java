package dev.furrow.timeline.member;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.furrow.core.FurrowException;
import dev.furrow.net.LocalNode;
import dev.furrow.net.MessageType;
import dev.furrow.net.Transport;
import dev.furrow.timeline.TimelineSettings;
import dev.furrow.timeline.feed.OutsideWitness;
import dev.furrow.timeline.leader.RegistryReplica;
import dev.furrow.timeline.leader.Surroundings;
import dev.furrow.timeline.placement.Seating;
import dev.furrow.timeline.raft.DamagedLogException;
import dev.furrow.timeline.raft.RaftGroup;
import dev.furrow.timeline.recovery.LogPosition;
import dev.furrow.timeline.recovery.Membership;
import dev.furrow.timeline.recovery.RandomIds;
import dev.furrow.timeline.recovery.Standing;
import dev.furrow.timeline.recovery.Voter;
import dev.furrow.timeline.threads.Loop;
import dev.furrow.timeline.wire.DiskReport;
import dev.furrow.timeline.wire.Dismissal;
import dev.furrow.timeline.wire.Messages;
import dev.furrow.timeline.wire.Seat;
import dev.furrow.timeline.wire.Testimony;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks after this node's seat in the registry, which it may have, gain or lose. One thread takes
 * every step, and may wait for disks and peers while it does.
 */
public final class Member implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Member.class);
  private static final Duration STEP = Duration.ofMillis(100);
  private static final Duration RESTING_STEP = Duration.ofSeconds(1);
  private static final Duration TO_TAKE_LEAVE = Duration.ofSeconds(1);
  private static final int STUCK_STEPS = 5;
  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long COMPLAINT_NANOS = Duration.ofSeconds(10).toNanos();

  /** Nodes that joined after this disk's time make themselves known several times a second. */
  private static final long LISTENING_NANOS = Duration.ofSeconds(1).toNanos();

  /** What the rest of the node knows and does for its member. */
  public interface Host {
    /** Whether the node has ever seen an entry or heard of one, or its identity has been used. */
    boolean hasHistory();

    /** The newest that the node was told of. */
    @Nullable Membership membership();

    Testimony testimony();

    OutsideWitness outsideWitness();

    /** Whether a registry has fed the node since its process started. */
    boolean wasFed();

    /** Whether the registry has committed an entry in the last moments. */
    boolean registryIsWorking();

    CompletableFuture<?> audit(String action, String reason);
  }

  private final Surroundings node;
  private final LocalNode local;
  private final TimelineSettings settings;
  private final Fence fence;
  private final Inquiries inquiries;
  private final Host host;
  private final MemberDisk disk;
  private final DiskOverride override;
  private final Gatekeeper gatekeeper;
  private final List<String> foundingMembers;
  private final long listensUntil = System.nanoTime() + LISTENING_NANOS;
  private final Loop loop = new Loop("registry-seat");
  private final ExecutorService raftCalls =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("registry-call-", 1).daemon().factory());

  private volatile @Nullable RegistryReplica replica;
  private volatile boolean opening;
  private volatile boolean damaged;
  private long stuckAt = -1;
  private int stuckSteps;
  private LogPosition logEnd = LogPosition.START;
  private int idleSteps;
  private long takingPartAt = System.nanoTime();
  private long gatedAt;
  private long complainedAt = System.nanoTime() - COMPLAINT_NANOS + PATIENCE_NANOS;

  public Member(Surroundings node, Host host) throws IOException {
    this.node = node;
    this.local = node.local();
    this.settings = node.settings();
    fence = new Fence(node);
    inquiries = new Inquiries(node, fence);
    this.host = host;
    disk = new MemberDisk(settings.folder());
    override = new DiskOverride(settings.folder());
    gatekeeper =
        new Gatekeeper(node, host, inquiries, fence, override, this::report, this::complain);
    foundingMembers = Seating.foundingMembers(local.cluster().founders());
  }

  public void start(Transport transport) {
    transport.on(
        MessageType.RAFT,
        (_, body) ->
            CompletableFuture.supplyAsync(
                () -> fence.receive(self(), body, this::onRaft), raftCalls));
    transport.on(
        MessageType.INQUIRE, (from, body) -> inquiries.answer(from, body, this::report, raftCalls));
    transport.on(
        MessageType.PAST_GATE,
        (_, _) ->
            CompletableFuture.completedFuture(
                replica instanceof RegistryReplica running && running.group().gate().isOpen()
                    ? Messages.encode(running.group().self())
                    : Transport.EMPTY));
    transport.on(
        MessageType.FAREWELL,
        (_, body) -> {
          fence.hear(Messages.decode(body, Farewell.class));
          return CompletableFuture.completedFuture(Transport.EMPTY);
        });
    transport.on(
        MessageType.ENLIST,
        (_, body) -> loop.call(() -> Messages.encode(enlist(Messages.decode(body, Seat.class)))));
    transport.on(
        MessageType.DISMISS,
        (_, body) -> loop.call(() -> dismiss(Messages.decode(body, Dismissal.class))));
    loop.repeat(this::step);
  }

  /** Falls silent for good, and leaves a {@link Farewell} with a member that is up. */
  public void takeLeave() {
    if (!(replica instanceof RegistryReplica running)) {
      return;
    }
    RaftGroup group = running.group();
    // There is no second try, since a call that fails may have arrived.
    Voter keeper =
        inquiries.firstPastItsGate(
            group.voters().stream().filter(voter -> !voter.equals(group.self())).toList());
    fence.seal();
    Standing last = group.standing();
    // One that is still catching up on an old disk does not know what it has promised.
    if (keeper != null
        && group.gate().admitsLeader(last.term())
        && group.gate().admitsPreVote(last.last())) {
      byte[] farewell = Messages.encode(new Farewell(group.self(), node.process(), last));
      node.peers()
          .call(keeper.node(), MessageType.FAREWELL, farewell, TO_TAKE_LEAVE)
          .exceptionally(_ -> Transport.EMPTY)
          .join();
    }
  }

  /** The running member, if this node has one. */
  public @Nullable RegistryReplica replica() {
    return replica;
  }

  /** Whether it is reading its snapshot and log. */
  public boolean isOpening() {
    return opening;
  }

  /** The disk that holds this node's seat, or 0. */
  public long seatedDisk() {
    MemberDisk.Label label = disk.label();
    return label.seat() == null ? 0 : label.id();
  }

  /** Whether this node runs that voter, past its gate, with a log that others can count on. */
  public boolean votesAs(Voter voter) {
    RegistryReplica running = replica;
    return running != null
        && voter.equals(self())
        && running.group().voters().contains(voter)
        && running.group().gate().admitsPreVote(running.group().lastApplied())
        && running.group().couldLeadAtOnce();
  }

  /** The membership as this node's own member knows it; empty if it runs none. */
  public List<Voter> voters() {
    RegistryReplica running = replica;
    return running == null ? List.of() : running.group().voters();
  }

  private Voter self() {
    return new Voter(local.name(), disk.label().id());
  }

  private byte[] onRaft(byte[] message) {
    RegistryReplica running = replica;
    if (running == null) {
      throw FurrowException.unavailable(local.name() + " is not running a registry member");
    }
    try {
      return running.group().receive(message);
    } catch (IOException e) {
      throw FurrowException.unavailable(String.valueOf(e.getMessage()));
    }
  }

  private DiskReport report() {
    MemberDisk.Label label = disk.label();
    RegistryReplica running = replica;
    if (label.seat() == null || damaged) {
      boolean hasHistory = label.seat() != null || host.hasHistory();
      return report(label, hasHistory, Standing.NOTHING);
    }
    if (running == null) {
      throw FurrowException.unavailable(local.name() + " has not read its registry log");
    }
    return report(label, true, running.group().standing());
  }

  private DiskReport report(MemberDisk.Label label, boolean hasHistory, Standing standing) {
    return new DiskReport(
        label.id(),
        label.seat(),
        hasHistory,
        standing,
        host.membership(),
        label.seat() == null ? host.testimony().brief() : host.testimony(),
        node.memory().savedTestimony().brief(),
        node.memory().dispute(),
        host.wasFed());
  }

  private Duration step() throws IOException {
    Seat seat = disk.label().seat();
    if (seat == null) {
      takingPartAt = System.nanoTime();
      boolean mayFound = foundingMembers.contains(local.name()) && !host.registryIsWorking();
      return mayFound ? seekFoundersSeat() : RESTING_STEP;
    }
    RegistryReplica running = replica != null ? replica : open(seat);
    if (running != null && !running.group().isRunning()) {
      LOG.warn("The registry member has stopped, and will be started again");
      stop();
    } else if (running != null && passGate(running)) {
      takingPartAt = System.nanoTime();
      if (host.registryIsWorking()) {
        settleOverride();
      } else if (!running.group().isElected()) {
        gatekeeper.outliveLostMajority(running);
      }
      if (fence.isDisownedSince(gatedAt + PATIENCE_NANOS, running.group().voters())) {
        LOG.warn("Another process has started as {}, so this one goes back to its gate", self());
        stop();
      } else if (isLeftBehind(running.group())) {
        giveUpSeat("it gets no entries, and the other members carry on");
      } else {
        running.group().greetVoters();
        restartIfStuck(running.group());
      }
      return RESTING_STEP;
    }
    if (System.nanoTime() - takingPartAt > PATIENCE_NANOS && host.registryIsWorking()) {
      // The others have a majority without this member, so they can take it in as a new one.
      giveUpSeat("it can't take part, and the other members carry on");
    }
    return replica == null ? RESTING_STEP : STEP;
  }

  private boolean isListening() {
    return (System.nanoTime() - listensUntil < 0 || host.outsideWitness().isAwaited())
        && !host.registryIsWorking();
  }

  private Duration seekFoundersSeat() throws IOException {
    if (isListening()) {
      return STEP;
    }
    boolean isFirst = self().node().equals(foundingMembers.getFirst());
    if (isFirst && host.outsideWitness().isOwed() && !host.hasHistory()) {
      complain("This node founds no cluster until it can read the archive, which may know of one");
      return STEP;
    }
    Map<String, DiskReport> reports = inquiries.ask(foundingMembers, null);
    Seat seat = Founding.seatFor(self(), foundingMembers, reports, RandomIds::next);
    if (seat != null && isFirst && !node.memory().canRecordFounding()) {
      complain(
          "Can't write the file `founded` into the identity folder, so a lost disk would found this"
              + " cluster again. It waits until that folder is writable");
      return STEP;
    }
    if (seat != null) {
      LOG.info("Taking a founder's seat in the registry, among {}", seat.firstVoters());
      disk.take(seat);
      return Duration.ZERO;
    }
    if (Founding.isLost(foundingMembers, reports)) {
      complain(
          "This cluster was founded before, and no founder has its registry any more. Bring back"
              + " the data folders, or create a new cluster with `furrow init`. If a new identity was copied over a lost one, a file `founded` that names no cluster may be the lost one's: only then delete it, on each node");
    } else {
      complain("Waiting for the registry; of its founders, " + reports.keySet() + " have answered");
    }
    return STEP;
  }

  private @Nullable RegistryReplica open(Seat seat) {
    boolean firstUse = disk.claimFirstUse();
    opening = true;
    try {
      var raft =
          new RaftGroup.Settings(
              disk.raftFolder(),
              seat.history(),
              self(),
              seat.firstVoters(),
              settings.snapshotEvery());
      var opened =
          new RegistryReplica(
              node,
              raft,
              (to, message) -> fence.call(raft.self(), to, message),
              override::survival);
      if (firstUse) {
        opened.group().gate().trustDisk();
      }
      takingPartAt = gatedAt = System.nanoTime();
      replica = opened;
      damaged = false;
      return opened;
    } catch (IOException | RuntimeException e) {
      // A full disk still holds its promises, so only damage lets the others do without its word.
      damaged = DamagedLogException.caused(e);
      LOG.error("The registry's log in {} can't be read: {}", disk.raftFolder(), e.toString());
      return null;
    } finally {
      opening = false;
    }
  }

  private boolean passGate(RegistryReplica running) throws IOException {
    if (!running.group().gate().isOpen()) {
      gatedAt = System.nanoTime();
    }
    return gatekeeper.pass(running, isListening());
  }

  /**
   * Ratis waits for ever, and says nothing, if the next entry to apply is not in its log, as when
   * it misses a second snapshot, or if an exception has ended the thread that commits. Such a
   * member still wins elections and sends heartbeats, and then never leads.
   */
  private void restartIfStuck(RaftGroup group) throws IOException {
    long waiting = group.firstUnapplied();
    stuckSteps = waiting >= 0 && waiting == stuckAt ? stuckSteps + 1 : 0;
    stuckAt = waiting;
    if (stuckSteps < STUCK_STEPS) {
      return;
    }
    boolean elected = group.isElected();
    if (elected && group.voters().size() > 1) {
      group.giveWay().exceptionally(_ -> null).completeOnTimeout(null, 3, SECONDS).join();
    }
    // A restart would not hurry a slow entry or snapshot.
    if (!group.isApplying() && (elected || everyVoterAnswers(group))) {
      LOG.warn("The registry member does not apply entry {}, and will be restarted", waiting);
      stuckSteps = 0;
      group.abort();
    }
  }

  /** The log of a working registry grows several times a second, so the others do without it. */
  private boolean isLeftBehind(RaftGroup group) {
    LogPosition last = group.standing().last();
    boolean idle = last.equals(logEnd) && host.registryIsWorking();
    idleSteps = idle ? idleSteps + 1 : 0;
    logEnd = last;
    return RESTING_STEP.multipliedBy(idleSteps).compareTo(settings.replaceAfter()) > 0;
  }

  /** If not, a restarted member would wait at its gate, and a follower does more good as it is. */
  private boolean everyVoterAnswers(RaftGroup group) {
    List<String> nodes = Voter.nodesOf(group.voters());
    return inquiries.ask(nodes, null).size() == nodes.size();
  }

  private void settleOverride() throws IOException {
    override.discard();
    String reason = override.unauditedReason();
    if (reason != null) {
      boolean recorded =
          host.audit("trust_registry_disk", reason).handle((_, e) -> e == null).join();
      if (recorded) {
        override.audited();
      }
    }
  }

  private Voter enlist(Seat offered) throws IOException {
    Seat held = disk.label().seat();
    if (held == null) {
      // A new id, since nothing shows that the present one has never been a voter's.
      disk.erase();
      disk.take(offered);
      takingPartAt = System.nanoTime();
      LOG.info("Joining the registry as {}", self());
      open(offered);
    } else if (held.history() != offered.history()) {
      throw FurrowException.refused(local.name() + " holds a seat in another history");
    }
    fence.forgetAll();
    return self();
  }

  private byte[] dismiss(Dismissal order) throws IOException {
    RegistryReplica running = replica;
    boolean fromOldLeader = running != null && running.group().standing().term() > order.term();
    // A registry that does not feed this node may be one that only this log can refute.
    if (order.disk() == seatedDisk() && !fromOldLeader && host.registryIsWorking()) {
      giveUpSeat("another node has taken its place");
    }
    return Transport.EMPTY;
  }

  private void giveUpSeat(String why) throws IOException {
    LOG.warn("Giving up the registry seat of {}: {}", self(), why);
    stop();
    disk.erase();
    damaged = false;
    idleSteps = 0;
  }

  private void complain(String message) {
    if (System.nanoTime() - complainedAt > COMPLAINT_NANOS) {
      complainedAt = System.nanoTime();
      LOG.warn("{}", message);
    }
  }

  private void stop() throws IOException {
    RegistryReplica running = replica;
    replica = null;
    if (running != null) {
      running.close();
    }
  }

  @Override
  public void close() {
    loop.close();
    try {
      stop();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      raftCalls.shutdown();
    }
  }
}
