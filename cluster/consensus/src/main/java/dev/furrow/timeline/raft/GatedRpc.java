package dev.furrow.timeline.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.furrow.core.Bytes;
import dev.furrow.core.FurrowException;
import dev.furrow.timeline.recovery.LogPosition;
import dev.furrow.timeline.recovery.RecoveryGate;
import dev.furrow.timeline.recovery.Voter;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/** Ratis's messages over a {@link RaftLink}, each subject to the member's {@link RecoveryGate}. */
final class GatedRpc implements RaftServerRpc {
  private static final int VERSION = 1;
  private static final int VOTE = 1;
  private static final int APPEND = 2;
  private static final int SNAPSHOT = 3;
  private static final int TAKE_OVER = 4;
  static final int LAST_ENTRY = 5;

  /** The shortest election time-out, within which a follower stays true to its leader. */
  private static final long LOYALTY_NANOS = MILLISECONDS.toNanos(400);

  /** A leader that lasts no longer may not have told anyone that the one before it is down. */
  private static final long SHORT_REIGN_NANOS = MILLISECONDS.toNanos(3_000);

  private static final long SNAPSHOT_RETRY_NANOS = MILLISECONDS.toNanos(100);

  /** The last leader to get through the gate, and when. */
  record Contact(Voter leader, long nanos) {}

  /** What Ratis keeps of a follower while this member leads. */
  private record Following(LeaderState leader, FollowerInfo follower) {}

  private final Voter self;
  private final RaftLink link;
  private final Map<RaftPeerId, Following> followers = new ConcurrentHashMap<>();
  private final Map<String, Long> leaders = new ConcurrentHashMap<>();
  private final Map<Voter, Long> confirmedAt = new ConcurrentHashMap<>();
  private volatile @Nullable RecoveryGate gate;
  private volatile @Nullable Ballots ballots;
  private volatile BooleanSupplier seated = () -> false;
  private volatile long abstainsUntil = System.nanoTime();
  private volatile @Nullable Contact lastContact;
  private volatile @Nullable Following passedOver;

  GatedRpc(Voter self, RaftLink link) {
    this.self = self;
    this.link = link;
  }

  /** Until this is called, nothing passes. */
  void guardWith(RecoveryGate gate, Ballots ballots, BooleanSupplier seated) {
    this.ballots = ballots;
    this.seated = seated;
    this.gate = gate;
  }

  /** Asks for no votes for that long, so that another member gets to lead. */
  void abstainFor(Duration time) {
    abstainsUntil = System.nanoTime() + time.toNanos();
  }

  /** Whether that voter has confirmed this member's entries since that {@code nanoTime}. */
  boolean hasConfirmedSince(Voter voter, long nanos) {
    return confirmedAt.getOrDefault(voter, nanos) - nanos > 0;
  }

  void onLeading(LeaderState leader, FollowerInfo follower) {
    followers.put(follower.getId(), new Following(leader, follower));
  }

  /** Sends that newcomer nothing more, unless it has caught up or is added anew. */
  void passOver(RaftPeerId newcomer) {
    passedOver = followers.get(newcomer);
  }

  /**
   * Ratis has no call to cancel a change, but fails it once the newcomer has been silent for the
   * staging time-out. A ticking registry looks at that only when told of the newcomer's progress.
   */
  private void requireWanted(RaftRpcRequestProto header) throws IOException {
    Following following = followers.get(RaftPeerId.valueOf(header.getReplyId()));
    if (following != null
        && following.equals(passedOver)
        && following.leader().isFollowerBootstrapping(following.follower())) {
      following.leader().onFollowerSuccessAppendEntries(following.follower());
      throw new IOException(following.follower().getId() + " has been passed over");
    }
  }

  Map<String, Long> lastLeaders() {
    return Map.copyOf(leaders);
  }

  @Nullable Contact lastContact() {
    return lastContact;
  }

  /**
   * One message at a time, each to its end. Ratis checks an append's term under its lock, but adds
   * and syncs the entries outside it. A vote in between would not count those entries, and a second
   * append would be confirmed because the first had begun.
   */
  synchronized byte[] receive(
      RaftServer.Division member, Supplier<LogPosition> lastEntry, byte[] message)
      throws IOException {
    RaftServer server = member.getRaftServer();
    Bytes.Reader in = new Bytes.Reader(message).expectVersion(VERSION, "a registry message");
    int kind = in.int8();
    require(in.string().equals(self.toString()), "the message is for another disk");
    byte[] body = in.sized();
    boolean senderIsSeated = in.int8() == 1;
    MessageLite reply =
        switch (kind) {
          case VOTE -> {
            var request = admitted(RequestVoteRequestProto.parseFrom(body));
            // The gate's questions reach only candidates whose seats a majority know of.
            boolean entitled =
                senderIsSeated
                    && lastEntry.get().isBefore(lastEntryOf(request))
                    && !hasLeader(member);
            yield vote(server, request, entitled);
          }
          case APPEND -> {
            var request = AppendEntriesRequestProto.parseFrom(body);
            admitLeader(request.getServerRequest(), request.getLeaderTerm());
            yield Appends.give(member, request);
          }
          case SNAPSHOT -> {
            var request = InstallSnapshotRequestProto.parseFrom(body);
            admitLeader(request.getServerRequest(), request.getLeaderTerm());
            yield server.installSnapshot(request);
          }
          // The election that this starts goes through the gate like any other.
          case TAKE_OVER ->
              server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(body));
          case LAST_ENTRY -> toProto(lastEntry.get());
          default -> throw FurrowException.badInput("unknown registry message " + kind);
        };
    return reply.toByteArray();
  }

  private boolean hasLeader(RaftServer.Division member) {
    Contact contact = lastContact;
    return member.getInfo().isLeader()
        || (contact != null && System.nanoTime() - contact.nanos() < LOYALTY_NANOS);
  }

  private RequestVoteReplyProto vote(
      RaftServer server, RequestVoteRequestProto request, boolean entitled) throws IOException {
    Ballots cast = requireNonNull(ballots);
    RequestVoteReplyProto reply = server.requestVote(cast.forRatis(request, entitled));
    if (reply.getServerReply().getSuccess()) {
      cast.granted(request);
    }
    return reply;
  }

  private static LogPosition lastEntryOf(RequestVoteRequestProto request) {
    var entry = request.getCandidateLastEntry();
    return new LogPosition(entry.getTerm(), entry.getIndex());
  }

  /**
   * Starts an election here, as if the leader had handed over. Ratis ignores it in a later term.
   */
  synchronized void takeOver(RaftServer.Division member, Voter leader, LogPosition last)
      throws IOException {
    member
        .getRaftServer()
        .startLeaderElection(
            StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(header(leader, member))
                .setLeaderLastEntry(toProto(last))
                .build());
  }

  /** Appends a membership of this voter alone, as if a leader of that term had sent it. */
  synchronized void imposeSoleVoter(RaftServer.Division member, LogPosition last, long term)
      throws IOException {
    var voter = RaftPeer.newBuilder().setId(member.getId()).build().getRaftPeerProto();
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(header(new Voter("operator", 0), member))
            .setLeaderTerm(term)
            .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
            .setPreviousLog(toProto(last))
            .addEntries(
                LogEntryProto.newBuilder()
                    .setTerm(term)
                    .setIndex(last.index() + 1)
                    .setConfigurationEntry(RaftConfigurationProto.newBuilder().addPeers(voter)));
    member.getRaftServer().appendEntries(request.build());
  }

  private static RaftRpcRequestProto header(Voter from, RaftServer.Division to) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(ByteString.copyFromUtf8(from.toString()))
        .setReplyId(to.getId().toByteString())
        .setRaftGroupId(
            RaftGroupIdProto.newBuilder().setId(to.getGroup().getGroupId().toByteString()))
        .build();
  }

  /** Where another member's log ends. */
  CompletableFuture<LogPosition> lastEntryOf(Voter other) {
    return link.call(other, message(LAST_ENTRY, other, new byte[0]))
        .thenApply(
            reply -> {
              try {
                TermIndexProto last = TermIndexProto.parseFrom(reply);
                return new LogPosition(last.getTerm(), last.getIndex());
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  private static TermIndexProto toProto(LogPosition position) {
    return TermIndex.valueOf(position.term(), position.index()).toProto();
  }

  private void admitLeader(RaftRpcRequestProto header, long term) throws IOException {
    RecoveryGate rules = gate;
    require(rules != null && rules.admitsLeader(term), "the recovery gate refuses this leader");
    Contact contact = new Contact(voter(header.getRequestorId()), System.nanoTime());
    lastContact = contact;
    leaders.put(contact.leader().node(), contact.nanos());
    leaders.values().removeIf(at -> contact.nanos() - at > SHORT_REIGN_NANOS);
  }

  /** A candidate votes for itself, so requests are checked on the way out as well as in. */
  private RequestVoteRequestProto admitted(RequestVoteRequestProto request) throws IOException {
    RecoveryGate rules = gate;
    LogPosition last = lastEntryOf(request);
    require(
        rules != null
            && (request.getPreVote()
                ? rules.admitsPreVote(last)
                : rules.admitsVote(request.getCandidateTerm(), last)),
        "the recovery gate refuses this candidate");
    return request;
  }

  private static void require(boolean condition, String refusal) throws IOException {
    if (!condition) {
      throw new IOException(refusal);
    }
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    require(System.nanoTime() - abstainsUntil >= 0, "this member lets another lead");
    return RequestVoteReplyProto.parseFrom(
        call(VOTE, request.getServerRequest(), admitted(request)));
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    requireWanted(request.getServerRequest());
    var reply =
        AppendEntriesReplyProto.parseFrom(call(APPEND, request.getServerRequest(), request));
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
      throw rejected(request.getServerRequest(), reply.getTerm());
    }
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY) {
      forgetLostEntries(request.getServerRequest(), reply.getNextIndex());
    } else {
      confirmedAt.put(voter(request.getServerRequest().getReplyId()), System.nanoTime());
    }
    return reply;
  }

  /**
   * Ratis trusts that a follower keeps what it confirmed, and will not search further back than one
   * step for where their logs agree. One on an old disk can need more, and would never catch up.
   */
  private void forgetLostEntries(RaftRpcRequestProto header, long wanted) {
    Following following = followers.get(RaftPeerId.valueOf(header.getReplyId()));
    if (following != null && wanted <= following.follower().getMatchIndex()) {
      // The only call that lowers the match index.
      following.follower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
    }
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    try {
      requireWanted(request.getServerRequest());
      var reply =
          InstallSnapshotReplyProto.parseFrom(call(SNAPSHOT, request.getServerRequest(), request));
      if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
        throw rejected(request.getServerRequest(), reply.getTerm());
      }
      return reply;
    } catch (IOException e) {
      // Ratis pauses after a failed append, but would send a snapshot again in a tight loop.
      LockSupport.parkNanos(SNAPSHOT_RETRY_NANOS);
      throw e;
    }
  }

  /**
   * Ratis's appender would take the server's lock to pass a rejection on, while a leader that is
   * stepping down holds that lock and waits for the appender: five seconds without a vote.
   */
  private IOException rejected(RaftRpcRequestProto header, long laterTerm) {
    RaftPeerId follower = RaftPeerId.valueOf(header.getReplyId());
    Following following = followers.get(follower);
    if (following != null) {
      following.leader().onFollowerTerm(following.follower(), laterTerm);
    }
    return new IOException(follower + " follows a later leader");
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        call(TAKE_OVER, request.getServerRequest(), request));
  }

  private byte[] call(int kind, RaftRpcRequestProto header, MessageLite request)
      throws IOException {
    Voter to = voter(header.getReplyId());
    try {
      return link.call(to, message(kind, to, request.toByteArray())).get();
    } catch (ExecutionException e) {
      throw new IOException(to + ": " + FurrowException.of(e).getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while calling " + to);
    }
  }

  /** Ends by saying whether this member knows its own seat to be committed. */
  private byte[] message(int kind, Voter to, byte[] body) {
    Bytes.Writer out = new Bytes.Writer().int8(VERSION).int8(kind).string(to.toString());
    return out.sized(body).int8(seated.getAsBoolean() ? 1 : 0).toArray();
  }

  private static Voter voter(ByteString id) {
    return Voter.parse(id.toStringUtf8());
  }

  @Override
  public RpcType getRpcType() {
    return new LinkRpcType();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved(self.node(), 0);
  }

  // The link's owner opens, repairs and closes its connections.

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

  @Override
  public void close() {}
}
