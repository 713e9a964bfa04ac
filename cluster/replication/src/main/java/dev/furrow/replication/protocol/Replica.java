package dev.furrow.replication.protocol;

import dev.furrow.catalog.shards.Epoch;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.shards.ShardReport;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.replication.AcceptedLog;
import dev.furrow.replication.CopyStatus;
import dev.furrow.replication.CopyStatus.Role;
import dev.furrow.replication.CopyStatus.State;
import dev.furrow.replication.Receipt;
import dev.furrow.store.Progress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * This node's part in one shard. There are no elections and no commit messages: the registry names
 * the primary of each epoch, and its cuts say what is accepted.
 *
 * <p>Every input ends in {@link #step}, which does whatever has become possible.
 *
 * <p>While a shard splits, each child is first a <em>bud</em>: it has its parent's placement, log
 * and cuts, and says nothing to any peer. Then it gets an epoch of its own, and is a replica like
 * any.
 */
final class Replica {
  /** Long enough for the next primary to be sent a write, and to fail at it too. */
  private static final long CUT_OFF_LINGERS_MILLIS = 10_000;

  private final int shard;
  private final Environment environment;
  private final ShardLog log;
  private final PendingWrites writers = new PendingWrites();
  private final Applier applier;
  private final CatchUp catchUp;
  private final FetchServer fetchServer;
  private final LogTap tap;

  /** Null unless the registry has this node hold the shard. */
  private @Nullable ShardPlacement placement;

  /** The shard's position at the newest time that this node has seen. Null until it is fed. */
  private @Nullable Progress accepted;

  /** Null unless this node holds that shard too. */
  private @Nullable Replica parent;

  private boolean isBud;
  private long closedAt = Times.NEVER;
  private @Nullable Leadership leadership;
  private List<String> peers = List.of();
  private Epoch epoch = new Epoch(0, "", 0, 0);
  private long primaryLogEnd;
  private long acknowledged;
  private long cutOffAtPosition = -1;
  private long cutOffUntil;
  private boolean released;
  private boolean deleted;

  Replica(int shard, Environment environment) {
    this.shard = shard;
    this.environment = environment;
    this.log = new ShardLog(shard, environment);
    this.applier = new Applier(shard, log, writers, environment, this::step);
    this.catchUp = new CatchUp(shard, log, environment);
    this.fetchServer = new FetchServer(shard, log, environment);
    this.tap = new LogTap(log);
  }

  ShardLog log() {
    return log;
  }

  /** Call before {@link #place}. */
  void relate(@Nullable Replica heldParent, boolean bud, long splitAt) {
    parent = heldParent;
    isBud = bud;
    closedAt = splitAt;
  }

  void place(ShardPlacement next) {
    Epoch newest = next.currentEpoch();
    if (newest == null) {
      return;
    }
    if (newest.epoch() > epoch.epoch()) {
      if (leadership != null && leadership.isCutOff()) {
        cutOffAtPosition = newest.start();
        cutOffUntil = environment.nowMillis() + CUT_OFF_LINGERS_MILLIS;
      }
      // A process leads an epoch once, from its start, so it never reuses a position.
      epoch = newest;
      boolean mine =
          !isBud && isMe(epoch.primary()) && epoch.processId() == environment.processId();
      leadership = mine ? new Leadership(next, epoch, environment) : null;
      primaryLogEnd = acknowledged = epoch.start();
      log.adopt(next.epochs());
      writers.refuseSuperseded(log);
    }
    if (next.hosts(environment.node())) {
      placement = next;
      released = deleted = false;
      peers = next.hosts().stream().filter(node -> !isMe(node)).toList();
    } else if (!released) {
      // The registry lets a copy go only once enough others hold everything that it does.
      placement = null;
      accepted = null;
      released = true;
      writers.abandonThrough(Long.MAX_VALUE);
      log.clear();
    }
  }

  /** The shard has reached {@code position}, or has not moved if that is null, as of a time. */
  void feed(@Nullable Long position, long now) {
    long time = Math.min(now, closedAt);
    if (isBud) {
      accepted = parent == null ? null : parent.accepted;
    } else if (placement != null && position != null) {
      accepted = new Progress(position, time);
    } else if (accepted != null) {
      accepted = new Progress(accepted.position(), time);
    }
  }

  /** Not a bud, nor a shard that has split. */
  boolean takesWrites() {
    return placement != null && !isBud && closedAt == Times.NEVER;
  }

  boolean isPlaced() {
    return placement != null;
  }

  void write(int sentInEpoch, byte[] payload, CompletableFuture<Receipt> writer) {
    if (placement == null || leadership == null) {
      writer.completeExceptionally(unavailable("is not its primary"));
    } else if (placement.epochNumber() > sentInEpoch) {
      writer.completeExceptionally(unavailable("has begun a new epoch since the write was sent"));
    } else if (accepted == null
        || !applier.isSettledBy(accepted)
        || log.logged() < leadership.last()) {
      writer.completeExceptionally(unavailable("is still catching up"));
    } else if (leadership.isCutOff()) {
      writer.completeExceptionally(unavailable("can't reach a majority of the copies"));
    } else if (writers.isFull() || environment.journal().isCongested()) {
      writer.completeExceptionally(
          new FurrowException(ErrorCode.OVERLOADED, "shard " + shard + " has too many writes"));
    } else {
      Entry entry = leadership.next(payload);
      log.add(entry);
      writers.add(entry, writer);
      tap.onWrite(entry);
      for (String peer : peers) {
        if (!placement.retiring().contains(peer)) {
          environment.send(peer, new Message.Append(shard, entry));
        }
      }
    }
  }

  void receive(String from, Message message) {
    if (placement == null) {
      return;
    }
    switch (message) {
      case Message.Append append -> {
        notePrimaryLogEnd(append.entry().epoch(), append.entry().position());
        if (!environment.journal().isCongested()) {
          log.add(append.entry());
        }
      }
      case Message.Probe probe -> {
        notePrimaryLogEnd(probe.epoch(), probe.position());
        acknowledged = epoch.start();
      }
      case Message.Ack ack -> {
        if (leadership != null) {
          leadership.acknowledge(from, ack.epoch(), ack.position());
        }
      }
      case Message.Fetch fetch -> fetchServer.serve(from, fetch, applier.flushed());
      case Message.Supply supply -> catchUp.onSupply(from, supply, entriesWanted());
      case Message.Offer offer -> catchUp.onOffer(from, offer);
    }
    step();
  }

  void step() {
    if (released && !deleted) {
      applier.delete(() -> deleted = released);
    }
    if (placement == null || accepted == null) {
      return;
    }
    log.raiseFloor(applier.flushed());
    if (parent != null) {
      applier.forkIfBehind(parent.applier);
    }
    applier.pursue(accepted, role(placement) == Role.LEARNER);
    if (isBud || !applier.isSettledBy(accepted)) {
      return;
    }
    acknowledge(placement);
    if (leadership != null) {
      leadership.step();
      if (leadership.hasGivenUp()) {
        // What they hold, such as the node's room for loads, is wanted by other shards.
        writers.abandonThrough(Long.MAX_VALUE);
      }
    }
    if (!applier.isRestoring() && role(placement) != Role.RETIRING) {
      String donor = catchUp.pursue(entriesWanted(), accepted.position(), peers);
      if (donor != null) {
        applier.restoreFrom(donor);
      }
    }
  }

  private void acknowledge(ShardPlacement placed) {
    if (log.synced() <= acknowledged) {
      return;
    }
    acknowledged = log.synced();
    String primary = epoch.primary();
    if (leadership != null) {
      leadership.acknowledge(primary, epoch.epoch(), acknowledged);
    } else if (!isMe(primary) && placed.members().contains(environment.node())) {
      environment.send(primary, new Message.Ack(shard, epoch.epoch(), acknowledged));
    }
  }

  private void notePrimaryLogEnd(int ofEpoch, long position) {
    if (ofEpoch == epoch.epoch()) {
      primaryLogEnd = Math.max(primaryLogEnd, position);
    }
  }

  private long entriesWanted() {
    long known = leadership == null ? primaryLogEnd : leadership.last();
    return Math.max(known, accepted == null ? 0 : accepted.position());
  }

  /**
   * A peer that is copying this store will need the log from where that copy ends, and the archive
   * what it lacks.
   */
  LongStream lentRecords(long newestRecord) {
    // Only the primary ships, and a former one would hold up a purge for minutes.
    long unshipped =
        accepted == null || leadership == null ? Long.MAX_VALUE : tap.keptAfter(accepted.time());
    return log.recordsAfter(Math.min(unshipped, environment.store(shard).lent()), newestRecord);
  }

  Optional<AcceptedLog> acceptedAfter(long position, long time, long maxBytes) {
    return Optional.ofNullable(accepted)
        .map(now -> tap.after(position, time, maxBytes, now, applier.flushed()));
  }

  boolean hasMemberFarBehind() {
    return takesWrites() && leadership != null && leadership.hasMemberFarBehind();
  }

  void requestFlush() {
    applier.requestFlush();
  }

  /** Null until there is something to say: a store that is merely opening is no news. */
  @Nullable ShardReport report() {
    if (placement == null || !(applier.isOpen() || applier.isFailing())) {
      return null;
    }
    boolean failing = applier.isFailing() || environment.journal().isFailing();
    return new ShardReport(
        shard,
        epoch.epoch(),
        leadership == null ? 0 : leadership.durable(),
        log.timesSynced(),
        Math.min(log.synced(), log.timesSynced()),
        accepted == null ? 0 : applier.lagBehind(accepted) / Times.MILLISECOND,
        !failing && !applier.isRestoring() && (leadership == null || !leadership.isCutOff()),
        failing);
  }

  @Nullable CopyStatus status() {
    if (placement == null || isBud || closedAt != Times.NEVER) {
      return null;
    }
    Progress target = accepted == null ? Progress.START : accepted;
    return new CopyStatus(
        shard,
        role(placement),
        state(target),
        epoch.epoch(),
        target.position(),
        applier.applied(),
        applier.readableAt(),
        (leadership != null && leadership.isCutOff())
            || (target.position() == cutOffAtPosition && environment.nowMillis() < cutOffUntil),
        leadership == null ? List.of() : leadership.lateMembers());
  }

  private State state(Progress target) {
    State state = environment.journal().isFailing() ? State.FAILING : applier.state(target);
    return state == State.CATCHING_UP && catchUp.isStranded() ? State.STRANDED : state;
  }

  private Role role(ShardPlacement placed) {
    if (leadership != null) {
      return Role.PRIMARY;
    } else if (placed.members().contains(environment.node())) {
      return Role.FOLLOWER;
    }
    return placed.learners().contains(environment.node()) ? Role.LEARNER : Role.RETIRING;
  }

  private boolean isMe(String node) {
    return environment.node().equals(node);
  }

  private FurrowException unavailable(String why) {
    return FurrowException.unavailable("shard " + shard + ": " + environment.node() + " " + why);
  }
}
