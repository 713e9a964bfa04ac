package dev.furrow.replication.protocol;

import dev.furrow.catalog.shards.Cut;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.replication.CopyStatus.State;
import dev.furrow.replication.Receipt;
import dev.furrow.replication.protocol.ShardLog.Logged;
import dev.furrow.store.CorruptStoreException;
import dev.furrow.store.Progress;
import dev.furrow.store.pacing.Background;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a copy's store up to the newest cut, and never beyond it. It runs one background job at a
 * time, which makes it the store's single writer.
 */
final class Applier {
  private static final Logger LOG = LoggerFactory.getLogger(Applier.class);
  private static final int CUTS_PER_JOB = 64;
  private static final long RETRY_MILLIS = 500;
  private static final long CURRENT_WITHIN_MICROS = 1_000_000;

  private final int shard;
  private final ShardLog log;
  private final PendingWrites writers;
  private final CopyStore store;
  private final Environment environment;
  private final Runnable afterJob;

  private boolean busy;
  private boolean opened;
  private boolean restoring;
  private boolean failing;
  private boolean hasWarned;
  private long retryAt;
  private long applied;
  private long readableAt;
  private @Nullable Replacement restoreFrom;

  /** Leftovers may be all that remains of some entry, until the copy holds this much again. */
  private long keepLeftoversUntil;

  Applier(
      int shard, ShardLog log, PendingWrites writers, Environment environment, Runnable afterJob) {
    this.shard = shard;
    this.log = log;
    this.writers = writers;
    this.store = environment.store(shard);
    this.environment = environment;
    this.afterJob = afterJob;
  }

  long applied() {
    return applied;
  }

  long readableAt() {
    return readableAt;
  }

  /** Whether the log's floor is known, and so what the copy has and lacks. */
  boolean isOpen() {
    return opened;
  }

  /**
   * Whether the store is open, and holds only what this node has seen the registry accept. One that
   * came from a peer can be ahead for a moment.
   */
  boolean isSettledBy(Progress accepted) {
    if (!opened || readableAt > accepted.time()) {
      return false;
    }
    if (log.isUndone(applied, readableAt)) {
      throw new IllegalStateException(
          "this copy of shard %d has stored rows which the registry lost with most of its disks. Start the node on an empty folder; if it has a shard's last copy, restore a backup"
              .formatted(shard));
    }
    if (applied > accepted.position()) {
      throw new IllegalStateException(
          "this copy of shard %d has %d entries, but the registry knows of only %d; its files are from another cluster, or the registry has lost history"
              .formatted(shard, applied, accepted.position()));
    }
    return true;
  }

  boolean isRestoring() {
    return restoring || restoreFrom != null;
  }

  boolean isFailing() {
    return failing;
  }

  long flushed() {
    return opened ? store.flushed() : 0;
  }

  State state(Progress accepted) {
    if (failing) {
      return State.FAILING;
    } else if (!opened) {
      return State.OPENING;
    } else if (isRestoring()) {
      return State.RESTORING;
    }
    return accepted.time() - readableAt > CURRENT_WITHIN_MICROS ? State.CATCHING_UP : State.CURRENT;
  }

  /** How long ago the first entry that is not applied yet was accepted, or 0. */
  long lagBehind(Progress accepted) {
    if (applied >= accepted.position()) {
      return 0;
    }
    Cut next = log.cutAfter(applied);
    return Math.max(0, accepted.time() - (next == null ? Math.max(0, readableAt) : next.time()));
  }

  void requestFlush() {
    if (opened) {
      store.requestFlush();
    }
  }

  void restoreFrom(String peer) {
    LOG.info("Shard {}: copying the store of {}, as no peer's log reaches back", shard, peer);
    restoreFrom = position -> store.restore(peer, position);
  }

  /** Starts over from the parent's store, if this one is empty or the log won't take it as far. */
  void forkIfBehind(Applier parent) {
    long reach = applied == 0 ? 0 : Math.max(applied, Math.min(log.logged(), log.timed()));
    if (opened && !busy && restoreFrom == null && parent.opened && parent.applied > reach) {
      restoreFrom = position -> store.fork(parent.store, position);
    }
  }

  /** Takes the next step towards {@code accepted}, the shard's state at the node's newest time. */
  void pursue(Progress accepted, boolean isLearner) {
    if (opened && store.needsOpening()) {
      markClosed();
    }
    if (!isReady()) {
      return;
    }
    if (!opened) {
      run("open", store::open, found -> startFrom(found, accepted));
    } else if (!isSettledBy(accepted)) {
      return;
    } else if (restoreFrom != null) {
      restore(restoreFrom, accepted);
    } else {
      advance(accepted);
      if (Math.min(log.logged(), log.timed()) < applied) {
        // The journal lost something that was applied. A flush puts it back on disk.
        store.requestFlush();
      }
      applyOrTidy(accepted, isLearner);
    }
  }

  /** Deletes the copy, unless another job has to end first. */
  void delete(Runnable done) {
    if (isReady()) {
      markClosed();
      run("delete", () -> finish(store::delete), _ -> done.run());
    }
  }

  private boolean isReady() {
    return !busy && environment.nowMillis() >= retryAt;
  }

  private void markClosed() {
    opened = false;
    restoreFrom = null;
    log.restartFrom(0);
  }

  private void startFrom(Progress found, Progress accepted) {
    opened = true;
    applied = found.position();
    readableAt = found.time();
    keepLeftoversUntil = accepted.position();
    log.restartFrom(applied);
    writers.abandonThrough(applied);
  }

  private void restore(Replacement replacement, Progress accepted) {
    restoreFrom = null;
    restoring = true;
    keepLeftoversUntil = accepted.position();
    long position = applied;
    run("restore", () -> replacement.beyond(position), found -> startFrom(found, accepted));
  }

  /** Time passes for an idle shard without a job, a record or a message. */
  private void advance(Progress accepted) {
    if (applied == accepted.position()) {
      readableAt = accepted.time();
    }
    store.advance(readableAt);
  }

  private void applyOrTidy(Progress accepted, boolean isLearner) {
    List<Cut> cuts = log.cutsIn(applied, Math.min(log.logged(), accepted.position()), CUTS_PER_JOB);
    boolean whole = Math.min(log.synced(), log.timesSynced()) >= keepLeftoversUntil;
    if (whole && store.hasLeftovers()) {
      run("tidy", () -> finish(store::deleteLeftovers), _ -> {});
    } else if (!cuts.isEmpty()) {
      Batch batch = new Batch(cuts, log.entriesIn(applied, cuts.getLast().to(), Long.MAX_VALUE));
      if (lagBehind(accepted) <= CURRENT_WITHIN_MICROS) {
        run("apply to", batch.bytes(), batch::apply, _ -> {}, batch::settle);
      } else if (isLearner) {
        run("apply to", Environment.LENGTHY, batch::applyAsUpkeep, _ -> {}, batch::settle);
      } else {
        run("apply to", Environment.BACKLOG, batch::apply, _ -> {}, batch::settle);
      }
    }
  }

  private <T> void run(String verb, Callable<T> work, Consumer<T> done) {
    run(verb, Environment.LENGTHY, work, done, () -> {});
  }

  private <T> void run(
      String verb, long bytes, Callable<T> work, Consumer<T> done, Runnable eitherWay) {
    busy = true;
    environment.background(
        bytes,
        work,
        result -> {
          failing = false;
          hasWarned = false;
          done.accept(result);
          endJob(eitherWay);
        },
        failure -> {
          if (!hasWarned) {
            LOG.warn("Shard {}: can't {} this copy, and will keep trying", shard, verb, failure);
          }
          hasWarned = true;
          failing |= !(restoring && isDonors(failure));
          retryAt = environment.nowMillis() + RETRY_MILLIS;
          UnreadableEntryException.forgetCause(failure, log);
          endJob(eitherWay);
        });
  }

  /** A failing copy takes its whole node out of service, so a peer's trouble must not count. */
  private static boolean isDonors(Throwable failure) {
    return failure instanceof FurrowException known
        && !(known instanceof CorruptStoreException)
        && known.code() != ErrorCode.INTERNAL;
  }

  private void endJob(Runnable eitherWay) {
    eitherWay.run();
    busy = false;
    restoring = false;
    afterJob.run();
  }

  private static boolean finish(Chore chore) throws IOException {
    chore.run();
    return true;
  }

  private interface Replacement {
    Progress beyond(long position) throws IOException;
  }

  private interface Chore {
    void run() throws IOException;
  }

  /** Whole cuts to apply in the background. What was done before a failure still counts. */
  private final class Batch {
    private final List<Cut> cuts;
    private final List<Logged> entries;
    private final List<Receipt> receipts = new ArrayList<>();
    private long reached;
    private boolean isBetweenCuts;

    Batch(List<Cut> cuts, List<Logged> entries) {
      this.cuts = cuts;
      this.entries = entries;
    }

    long bytes() {
      return entries.stream().mapToLong(entry -> entry.slot().size()).sum();
    }

    /**
     * No write or read waits for a learner. It pauses only while it holds none of the store's
     * locks.
     */
    boolean applyAsUpkeep() throws IOException {
      Background.UPKEEP.runIo(() -> !isBetweenCuts, this::apply);
      return true;
    }

    boolean apply() throws IOException {
      int next = 0;
      for (Cut cut : cuts) {
        for (; next < entries.size() && entries.get(next).position() <= cut.to(); next++) {
          Logged entry = entries.get(next);
          Receipt receipt = store.apply(entry.position(), cut.time(), entry.payload());
          entry.slot().retire();
          receipts.add(receipt);
        }
        store.advance(cut.time());
        reached = cut.time();
        isBetweenCuts = true;
        Background.pace();
        isBetweenCuts = false;
      }
      return true;
    }

    void settle() {
      readableAt = Math.max(readableAt, reached);
      for (Receipt receipt : receipts) {
        writers.applied(++applied, receipt);
      }
    }
  }
}
