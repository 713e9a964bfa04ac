package dev.furrow.timeline.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.furrow.core.FurrowException;
import dev.furrow.timeline.recovery.RandomIds;
import dev.furrow.timeline.recovery.Voter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs that are torn, damaged or closed under a member. */
class FailingLogTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final int BULK = 10_000;

  @TempDir Path folder;
  private final Voter self = new Voter("n1", RandomIds.next());
  private final Map<Voter, RaftGroup> members = new ConcurrentHashMap<>();
  private volatile Runnable beforeReplyToBulk = () -> {};

  private RaftGroup open(Voter voter, List<Voter> voters) throws IOException {
    var settings = new RaftGroup.Settings(folder.resolve(voter.node()), 7, voter, voters, 1_000);
    RaftLink link =
        (to, message) -> {
          try {
            byte[] reply = members.get(to).receive(message);
            if (message.length > BULK) {
              beforeReplyToBulk.run();
            }
            return CompletableFuture.completedFuture(reply);
          } catch (IOException | RuntimeException e) {
            return CompletableFuture.failedFuture(FurrowException.unavailable(e.toString()));
          }
        };
    RaftGroup group = new RaftGroup(settings, new RaftGroupTest.NoState(), link);
    group.gate().trustDisk();
    members.put(voter, group);
    return group;
  }

  private RaftGroup openAlone() throws IOException {
    return open(self, List.of(self));
  }

  /** The file of a lone member that has committed three entries, cut to what was written. */
  private Path writtenLog() throws IOException {
    try (RaftGroup group = openAlone()) {
      await().atMost(PATIENCE).until(() -> group.leadingTerm() > 0);
      for (int entry = 0; entry < 3; entry++) {
        group.propose("x".repeat(100).getBytes(UTF_8)).join();
      }
    }
    try (Stream<Path> tree = Files.walk(folder)) {
      return tree.filter(path -> path.endsWith("log_inprogress_0")).findFirst().orElseThrow();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8, 60})
  void aLoneMemberDropsAnEntryThatAPowerCutTore(int bytesWritten) throws IOException {
    Path log = writtenLog();
    byte[] start = new byte[bytesWritten];
    Arrays.fill(start, (byte) 8);
    start[0] = 100;
    try (FileChannel file = FileChannel.open(log, WRITE)) {
      file.write(ByteBuffer.wrap(Arrays.copyOf(start, 4_096)), file.size());
    }

    try (RaftGroup group = openAlone()) {
      assertThat(group.standing().last().index()).isGreaterThanOrEqualTo(3);
      await().atMost(PATIENCE).until(() -> group.leadingTerm() > 0);
    }
  }

  /** The first entry's length, which then reaches past the end, and the last entry's body. */
  @ParameterizedTest
  @ValueSource(ints = {8, -20})
  void aLoneMemberDropsNothingThatItConfirmed(int offset) throws IOException {
    Path log = writtenLog();
    byte[] bytes = Files.readAllBytes(log);
    bytes[Math.floorMod(offset, bytes.length)] ^= (byte) 0x80;
    Files.write(log, bytes);

    assertThatThrownBy(this::openAlone).isInstanceOf(DamagedLogException.class);
    assertThat(log).hasBinaryContent(bytes);
  }

  @Test
  void anOpeningThatFailsLeavesNoThreadToHoldItsBuffer() throws IOException {
    Path log = writtenLog();
    Files.move(log, log.resolveSibling("log_inprogress_2"));

    assertThatThrownBy(this::openAlone).isNotInstanceOf(DamagedLogException.class);
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(Thread.getAllStackTraces().keySet())
                    .noneMatch(thread -> thread.getName().contains(self.toString())));
  }

  @Test
  void aLogThatIsClosedUnderALeaderEndsTheMemberAndNotTheProcess() throws IOException {
    Queue<String> died = new ConcurrentLinkedQueue<>();
    Thread.setDefaultUncaughtExceptionHandler((thread, _) -> died.add(thread.getName()));
    List<Voter> voters = List.of(self, new Voter("n2", RandomIds.next()));
    try (RaftGroup first = open(voters.getFirst(), voters);
        RaftGroup second = open(voters.getLast(), voters)) {
      List<RaftGroup> both = List.of(first, second);
      await()
          .dontCatchUncaughtExceptions()
          .atMost(PATIENCE)
          .until(
              () -> {
                both.stream().filter(m -> m.leadingTerm() > 0).forEach(this::closeLogBeforeCommit);
                return !died.isEmpty() || both.stream().anyMatch(member -> !member.isRunning());
              });
      assertThat(died).noneMatch(name -> voters.stream().anyMatch(v -> name.startsWith(v + "@")));
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(null);
    }
  }

  /** A lone member that has an entry for its last snapshot, and runs this when it takes one. */
  private RaftGroup openAlone(Runnable atSnapshot) throws IOException {
    var state =
        new RaftGroupTest.NoState() {
          @Override
          public Supplier<byte[]> freeze() {
            return () -> {
              atSnapshot.run();
              return new byte[0];
            };
          }
        };
    var settings = new RaftGroup.Settings(folder, 7, self, List.of(self), 1_000);
    var group = new RaftGroup(settings, state, (_, _) -> new CompletableFuture<>());
    await().atMost(PATIENCE).until(() -> group.leadingTerm() > 0);
    group.propose(new byte[1]).join();
    return group;
  }

  @Test
  void aLastSnapshotThatFailsIsNotTriedAgain() throws IOException {
    AtomicInteger tries = new AtomicInteger();
    Runnable fail =
        () -> {
          if (tries.incrementAndGet() < 5) {
            throw new IllegalStateException("Failed to save MD5");
          }
        };

    openAlone(fail).close();

    assertThat(tries).hasValue(1);
  }

  /** Ratis begins it when it learns that the member was retired, whose files are then erased. */
  @Test
  void closingWaitsForAClosingThatIsUnderWay() throws Exception {
    CompletableFuture<Void> begun = new CompletableFuture<>();
    CompletableFuture<Void> mayEnd = new CompletableFuture<>();
    RaftGroup group =
        openAlone(
            () -> {
              begun.complete(null);
              mayEnd.join();
            });
    Runnable close = () -> assertThatCode(group::close).doesNotThrowAnyException();
    Thread first = Thread.startVirtualThread(close);
    assertThat(begun).succeedsWithin(Duration.ofSeconds(30));

    Thread second = Thread.startVirtualThread(close);
    boolean returnedEarly = second.join(Duration.ofSeconds(1));
    mayEnd.complete(null);
    first.join();
    second.join();

    assertThat(returnedEarly).isFalse();
  }

  private void closeLogBeforeCommit(RaftGroup leader) {
    beforeReplyToBulk =
        () -> {
          Thread.startVirtualThread(new FutureTask<>(() -> catchThrowable(leader::abort)));
          while (catchThrowable(leader::standing) == null) {
            Thread.onSpinWait();
          }
        };
    var _ = leader.propose(new byte[BULK]);
  }
}
