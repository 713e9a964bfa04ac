package dev.furrow.timeline.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.core.FurrowException;
import dev.furrow.timeline.recovery.LogPosition;
import dev.furrow.timeline.recovery.Voter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RaftGroupTest {
  private static final RaftLink NOBODY =
      (_, _) -> CompletableFuture.failedFuture(FurrowException.unavailable("down"));
  private static final long HISTORY = 7;
  private static final Voter FOLLOWER = new Voter("n1", 1);
  private static final Voter DEPOSED = new Voter("n2", 2);
  private static final Voter SUCCESSOR = new Voter("n3", 3);

  @Test
  void aFollowerHoldsWhatItConfirmsWhileItSyncsAnOldLeadersEntry(@TempDir Path folder)
      throws IOException {
    try (RaftGroup follower = follower(folder)) {
      for (long index = 0; index < 5; index++) {
        TermIndex previous = index == 0 ? null : TermIndex.valueOf(2 * index, index - 1);
        LogPosition old = new LogPosition(2 * index + 1, index);
        LogPosition replacement = new LogPosition(2 * index + 2, index);
        var slow =
            CompletableFuture.runAsync(
                () -> append(follower, DEPOSED, previous, old, RaftGroup.MAX_ENTRY));
        while (follower.standing().term() < old.term() && !slow.isDone()) {
          Thread.onSpinWait();
        }

        assertThat(append(follower, SUCCESSOR, previous, replacement, 1))
            .isEqualTo(AppendResult.SUCCESS);
        slow.join();
        assertThat(follower.standing().last()).isEqualTo(replacement);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aFollowerGoesByAMembershipThatComesWithOverwrittenEntries(int index, @TempDir Path folder)
      throws IOException {
    try (RaftGroup follower = follower(folder)) {
      append(follower, DEPOSED, null, new LogPosition(1, 0), 1);
      LogEntryProto[] entries = {
        change(new LogPosition(2, 0), 1), change(new LogPosition(2, 1), 1)
      };
      entries[index] = seats(new LogPosition(2, index), FOLLOWER, SUCCESSOR);

      assertThat(append(follower, SUCCESSOR, null, 1, entries).getNextIndex()).isEqualTo(2);
      assertThat(follower.voters()).containsExactlyInAnyOrder(FOLLOWER, SUCCESSOR);
    }
  }

  @Test
  void aLateRepeatOfAnAppendUndoesNoMembership(@TempDir Path folder) throws IOException {
    try (RaftGroup follower = follower(folder)) {
      LogEntryProto first = change(new LogPosition(1, 0), 1);
      append(
          follower, SUCCESSOR, null, -1, first, seats(new LogPosition(1, 1), FOLLOWER, SUCCESSOR));

      assertThat(append(follower, SUCCESSOR, null, -1, first).getNextIndex()).isEqualTo(1);
      assertThat(follower.voters()).containsExactlyInAnyOrder(FOLLOWER, SUCCESSOR);
    }
  }

  @Test
  void aFollowerNeverConfirmsAnEntryThatItFailedToWrite(@TempDir Path folder) throws IOException {
    try (RaftGroup follower = follower(folder)) {
      // This only saves the term, so the first entry has yet to open the log's file.
      assertThat(append(follower, SUCCESSOR, TermIndex.valueOf(1, 5), new LogPosition(1, 6), 1))
          .isEqualTo(AppendResult.INCONSISTENCY);
      Files.move(folder.resolve(new UUID(0, HISTORY).toString()), folder.resolve("away"));
      LogEntryProto entry = change(new LogPosition(1, 0), 1);

      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> append(follower, SUCCESSOR, null, -1, entry))
            .hasRootCauseInstanceOf(IOException.class);
      }
    }
  }

  /** After a mere time-out it would sound out the others first, and stay in its term. */
  @Test
  void aFollowerStandsForElectionAsSoonAsItsLeaderIsKnownToBeDead(@TempDir Path folder)
      throws IOException {
    try (RaftGroup follower = follower(folder)) {
      append(follower, DEPOSED, null, new LogPosition(1, 0), 1);
      follower.replaceLeader(SUCCESSOR.node());
      assertThat(follower.isGone(DEPOSED.node())).isFalse();

      await()
          .until(
              () -> {
                // On a slow machine it may be in the midst of sounding them out.
                follower.replaceLeader(DEPOSED.node());
                return follower.standing().term() == 2;
              });
    }
  }

  /** By their names it would go first, be turned down, and cost the other a whole time-out. */
  @Test
  void aFollowerWithTheShorterLogLetsTheOtherStandFirst(@TempDir Path folder) throws IOException {
    byte[] longer = TermIndex.valueOf(1, 5).toProto().toByteArray();
    RaftLink toSuccessor =
        (to, message) ->
            to.equals(SUCCESSOR) && message[1] == GatedRpc.LAST_ENTRY
                ? CompletableFuture.completedFuture(longer)
                : NOBODY.call(to, message);
    try (RaftGroup follower = follower(folder, toSuccessor)) {
      append(follower, DEPOSED, null, new LogPosition(1, 0), 1);
      long start = System.nanoTime();

      await()
          .pollInterval(Duration.ofMillis(10))
          .until(
              () -> {
                follower.replaceLeader(DEPOSED.node());
                return follower.standing().term() >= 2;
              });
      assertThat(System.nanoTime() - start).isGreaterThanOrEqualTo(RaftGroup.TURN_NANOS);
    }
  }

  @Test
  void entriesAreAppliedWhileASnapshotIsEncodedAndNoneTwiceAfterARestart(@TempDir Path folder)
      throws IOException {
    var settings = new RaftGroup.Settings(folder, HISTORY, FOLLOWER, List.of(FOLLOWER), 10);
    Counter first = new Counter();
    try (RaftGroup group = new RaftGroup(settings, first, NOBODY)) {
      try {
        await().until(() -> group.leadingTerm() > 0);
        for (int entry = 0; entry < 30; entry++) {
          assertThat(group.propose(new byte[1])).succeedsWithin(Duration.ofSeconds(30));
        }
        assertThat(first.freezes).hasValue(1);
      } finally {
        first.mayEncode.complete(null);
      }
    }

    Counter second = new Counter();
    second.mayEncode.complete(null);
    try (RaftGroup group = new RaftGroup(settings, second, NOBODY)) {
      await().until(() -> group.leadingTerm() > 0);
      assertThat(second.restored).isBetween(1, 29);
      assertThat(second.applied).hasValue(30);
    }
  }

  private static final class Counter extends NoState {
    final CompletableFuture<Void> mayEncode = new CompletableFuture<>();
    final AtomicInteger applied = new AtomicInteger();
    final AtomicInteger freezes = new AtomicInteger();
    volatile int restored;

    @Override
    public void apply(LogPosition at, byte[] entry) {
      applied.incrementAndGet();
    }

    @Override
    public Supplier<byte[]> freeze() {
      freezes.incrementAndGet();
      int count = applied.get();
      return mayEncode.thenApply(_ -> new byte[count])::join;
    }

    @Override
    public void restore(byte[] snapshot) {
      restored = snapshot.length;
      applied.set(snapshot.length);
    }
  }

  /** A member whose own calls reach nobody. */
  private static RaftGroup follower(Path folder) throws IOException {
    return follower(folder, NOBODY);
  }

  private static RaftGroup follower(Path folder, RaftLink link) throws IOException {
    var settings =
        new RaftGroup.Settings(
            folder, HISTORY, FOLLOWER, List.of(FOLLOWER, DEPOSED, SUCCESSOR), 1_000);
    RaftGroup follower = new RaftGroup(settings, new NoState(), link);
    follower.gate().trustDisk();
    return follower;
  }

  private static AppendResult append(
      RaftGroup follower, Voter leader, TermIndex previous, LogPosition at, int bytes) {
    return append(follower, leader, previous, -1, change(at, bytes)).getResult();
  }

  private static LogEntryProto change(LogPosition at, int bytes) {
    return LogEntryProto.newBuilder()
        .setTerm(at.term())
        .setIndex(at.index())
        .setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder()
                .setClientId(ClientId.randomId().toByteString())
                .setLogData(ByteString.copyFrom(new byte[bytes])))
        .build();
  }

  private static LogEntryProto seats(LogPosition at, Voter... voters) {
    var membership = RaftConfigurationProto.newBuilder();
    for (Voter voter : voters) {
      membership.addPeers(RaftPeer.newBuilder().setId(voter.toString()).build().getRaftPeerProto());
    }
    return LogEntryProto.newBuilder()
        .setTerm(at.term())
        .setIndex(at.index())
        .setConfigurationEntry(membership)
        .build();
  }

  private static AppendEntriesReplyProto append(
      RaftGroup follower, Voter leader, TermIndex previous, long commit, LogEntryProto... entries) {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(ByteString.copyFromUtf8(leader.toString()))
                    .setReplyId(ByteString.copyFromUtf8(FOLLOWER.toString()))
                    .setRaftGroupId(
                        RaftGroupIdProto.newBuilder()
                            .setId(RaftGroupId.valueOf(new UUID(0, HISTORY)).toByteString())))
            .setLeaderTerm(entries[entries.length - 1].getTerm())
            .setLeaderCommit(commit)
            .addAllEntries(List.of(entries));
    if (previous != null) {
      request.setPreviousLog(previous.toProto());
    }
    RaftLink link =
        (_, message) -> {
          try {
            return CompletableFuture.completedFuture(follower.receive(message));
          } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
          }
        };
    try {
      return new GatedRpc(leader, link).appendEntries(request.build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static class NoState implements ReplicatedState {
    @Override
    public void apply(LogPosition at, byte[] entry) {}

    @Override
    public Supplier<byte[]> freeze() {
      return () -> new byte[0];
    }

    @Override
    public void restore(byte[] snapshot) {}

    @Override
    public void roleChanged() {}
  }
}
