package dev.furrow.timeline.raft;

import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import dev.furrow.core.FurrowException;
import dev.furrow.timeline.recovery.LogPosition;
import dev.furrow.timeline.threads.Encoder;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Presents a {@link ReplicatedState} as a Ratis state machine with one-file snapshots. */
final class StateAdapter extends BaseStateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(StateAdapter.class);

  /** A snapshot whose draft is being written while later entries are applied. */
  private record Unwritten(TermIndex last, Path draft, CompletableFuture<MD5Hash> digest) {}

  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final ReplicatedState state;
  private volatile RaftServer.@Nullable Division member;
  private volatile @Nullable MembershipFile members;
  private volatile @Nullable Path drafts;
  private volatile boolean logFailed;
  private volatile boolean working;
  private volatile List<RaftPeerId> committedVoters = List.of();
  private @Nullable Unwritten unwritten;

  StateAdapter(ReplicatedState state) {
    this.state = state;
  }

  /**
   * Ratis's own way to its member takes a lock that it holds while it waits for a last snapshot.
   */
  void belongTo(RaftServer.Division member) {
    this.member = member;
  }

  boolean logFailed() {
    return logFailed;
  }

  /** Whether it is in the midst of an entry or a snapshot, however slowly. */
  boolean isWorking() {
    return working;
  }

  /** Whether a membership that is known to be committed has that voter. */
  boolean hasCommitted(RaftPeerId voter) {
    return committedVoters.contains(voter);
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto membership) {
    committedVoters =
        membership.getPeersList().stream().map(peer -> RaftPeerId.valueOf(peer.getId())).toList();
    try {
      requireNonNull(members).seal();
    } catch (IOException e) {
      LOG.debug("The next snapshot writes the file of members again", e);
    }
  }

  private <E extends Exception> void work(CheckedRunnable<E> task) throws E {
    working = true;
    try {
      task.run();
    } finally {
      working = false;
    }
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage disk)
      throws IOException {
    super.initialize(server, group, disk);
    storage.init(disk);
    // Ratis replaces the snapshots' own folder when it installs one.
    drafts = disk.getStorageDir().getRoot().toPath().resolve("drafts");
    members = new MembershipFile(disk.getStorageDir().getCurrentDir().toPath());
    getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
  }

  /** Ratis pauses the machine while it installs the leader's snapshot. */
  @Override
  public void pause() {
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  @Override
  public void reinitialize() throws IOException {
    unwritten = null;
    work(() -> getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class));
  }

  private void loadSnapshot() throws IOException {
    SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
    if (snapshot == null) {
      return;
    }
    File file = snapshot.getFile().getPath().toFile();
    // Ratis does not sync a snapshot that it installs, though it drops the log before it.
    sync(file.toPath());
    if (snapshot.hasMd5()
        && !MD5FileUtil.computeMd5ForFile(file).equals(snapshot.getFile().getFileDigest())) {
      throw new DamagedLogException(file + " fails its checksum");
    }
    try {
      state.restore(Files.readAllBytes(file.toPath()));
    } catch (FurrowException e) {
      if (!snapshot.hasMd5()) {
        // It was never finished, so the log before it is still there for the next start.
        Files.delete(file.toPath());
      }
      throw e;
    }
    setLastAppliedTermIndex(snapshot.getTermIndex());
  }

  /**
   * Ratis calls this on the thread that applies the log, and again after each entry until it gets
   * an index. A member that is closing is asked only once, so it waits.
   */
  @Override
  public long takeSnapshot() throws IOException {
    try {
      Unwritten snapshot = unwritten == null ? beginSnapshot() : unwritten;
      boolean closing = member != null && !member.getInfo().isAlive();
      unwritten = snapshot.digest().isDone() || closing ? null : snapshot;
      if (unwritten != null) {
        return RaftLog.INVALID_LOG_INDEX;
      }
      work(() -> putInPlace(snapshot));
      return snapshot.last().getIndex();
    } catch (RuntimeException e) {
      // After any other exception, a Ratis that is closing tries again for ever, with no pause.
      throw new IOException(e);
    }
  }

  private Unwritten beginSnapshot() throws IOException {
    TermIndex last = getLastAppliedTermIndex();
    if (member instanceof RaftServer.Division running) {
      work(() -> requireNonNull(members).keep(running.getRaftConf(), last.getIndex()));
    }
    // A name of its own, since the writer of one that was given up may still be at work.
    Path draft = RaftFiles.emptied(requireNonNull(drafts)).resolve(UUID.randomUUID().toString());
    Supplier<byte[]> frozen = state.freeze();
    return new Unwritten(last, draft, Encoder.start(() -> write(draft, frozen.get())));
  }

  private static MD5Hash write(Path draft, byte[] bytes) {
    try {
      Files.write(draft, bytes);
      sync(draft);
      return MD5FileUtil.computeMd5ForFile(draft.toFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void sync(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      channel.force(true);
    }
  }

  private void putInPlace(Unwritten snapshot) throws IOException {
    TermIndex last = snapshot.last();
    File file = storage.getSnapshotFile(last.getTerm(), last.getIndex());
    try {
      MD5Hash digest = snapshot.digest().join();
      Files.move(snapshot.draft(), file.toPath(), StandardCopyOption.ATOMIC_MOVE);
      MD5FileUtil.saveMD5File(file, digest);
      storage.updateLatestSnapshot(
          new SingleFileSnapshotInfo(new FileInfo(file.toPath(), digest), last));
    } finally {
      Files.deleteIfExists(snapshot.draft());
    }
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    byte[] bytes = entry.getStateMachineLogEntry().getLogData().toByteArray();
    work(() -> state.apply(new LogPosition(entry.getTerm(), entry.getIndex()), bytes));
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public void notifyLeaderReady() {
    state.roleChanged();
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pending) {
    state.roleChanged();
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    logFailed = true;
  }
}
