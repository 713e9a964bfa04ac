package dev.furrow.server.kafka.changes;

import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.catalog.shards.FeedProof;
import dev.furrow.catalog.tables.FeedBreak;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.server.kafka.formats.Heartbeat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives a {@link Prover} what the topics have, and stores how far it has come. */
final class ProofKeeper implements Prover.Surroundings, AutoCloseable {
  /** A reader that starts checks the heartbeats since then once more. */
  private static final long STORE_NANOS = Duration.ofMinutes(5).toNanos();

  private final FollowedTopic.Access access;
  private final Connector connector;
  private final ProofStore store;
  private final SnapshotLog log;
  private final Heartbeats beats;
  private final Function<String, Runnable> patience;
  private final UnloggedChanges unlogged;
  private final Prover prover;
  private @Nullable FollowedTopic statements;
  private @Nullable SnapshotAudit audit;
  private @Nullable FeedProof stored;
  private long storedAt = System.nanoTime();

  /** When the last heartbeat that reported on the table was sent. */
  private long reportedAt = Times.BEGINNING;

  private @Nullable String objection;

  ProofKeeper(
      FollowedTopic.Access access,
      ProofStore store,
      SnapshotLog log,
      Heartbeats beats,
      Function<String, Runnable> patience) {
    this.access = access;
    this.store = store;
    this.log = log;
    this.beats = beats;
    this.patience = patience;
    connector = requireNonNull(access.assignment().table().connector());
    unlogged = new UnloggedChanges(access.assignment().table());
    prover = new Prover(this, unlogged::matters);
  }

  /** Call it once the notifications are read. */
  void start() {
    stored = store.stored();
    if (stored != null) {
      prover.resume(stored);
      beats.startAt(stored);
    } else if (log.last() instanceof ChangeStamp last && last.sentAt() > sweptAt()) {
      beats.startBefore(last.sentAt());
    } else {
      if (sweptAt() != 0) {
        prover.inherit(sweptAt());
      }
      beats.startAtEnd();
    }
    if (connector.schemaChanges() instanceof String name) {
      statements = new FollowedTopic(access, name);
      statements.seekToBeginning();
    }
  }

  /** Returns those of them that prove the table. */
  List<ProvenCommit> take(List<Heartbeat> heard) {
    if (statements instanceof FollowedTopic ddl) {
      ddl.readToEnd(
          record -> unlogged.add(ddl.decoder.schemaChange(record.value())),
          patience.apply(ddl.name));
    }
    ChangeStamp snapshot = log.last();
    if (snapshot != null && prover.awaitsCountOf(snapshot)) {
      var _ = count(snapshot); // Beside the snapshot, so that little is left at its end.
    }
    List<ProvenCommit> proven = new ArrayList<>();
    for (Heartbeat beat : heard) {
      if (prover.take(beat, snapshot) && vouches(beat) && prover.isSettled(snapshot)) {
        proven.add(new ProvenCommit(prover.through(beat), beat.place()));
      }
    }
    if (prover.isSettled(snapshot)) {
      closeAudit();
      storeIfDue();
    }
    // The sweep that a watermark sets off looks at what was stored of its snapshot.
    return !store.canStore() || (stored != null && stored.snapshotAt() == prover.snapshotAt())
        ? proven
        : List.of();
  }

  private boolean vouches(Heartbeat beat) {
    if (beat.isRow() && connector.schemaChanges() == null) {
      store.doubtUntriedQuery();
    }
    if (beat.unlogged() != null) {
      reportedAt = beat.sentAt();
    } else if (beat.sentAt() - ConnectorWatch.SILENCE_NANOS / 1_000 < reportedAt) {
      return false; // Other programs' messages share the topic.
    }
    objection =
        prover.objection() instanceof String own
            ? own
            : unlogged.objection(
                beat,
                prover::dateOf,
                log.resetAt(sweptAt()),
                prover.snapshotEndedAt(),
                log.truncatedAt());
    return objection == null;
  }

  /** Why the last heartbeat vouched for nothing, if it says so itself. */
  @Nullable String objection() {
    return objection;
  }

  private void storeIfDue() {
    if (beats.offsets() instanceof List<Long> offsets) {
      FeedProof proof = prover.proof(beats.topicId(), offsets);
      boolean isDue =
          stored == null
              || stored.snapshotAt() != proof.snapshotAt()
              || !stored.topicId().equals(proof.topicId())
              || (System.nanoTime() - storedAt > STORE_NANOS && !proof.equals(stored));
      if (isDue && store.store(proof)) {
        stored = proof;
        storedAt = System.nanoTime();
      }
    }
  }

  @Override
  public void record(FeedBreak found, long lostAfter) {
    store.record(found, lostAfter);
  }

  @Override
  public SnapshotAudit.Census count(ChangeStamp snapshot) {
    if (audit == null || audit.startedAt != snapshot.sentAt()) {
      closeAudit();
      audit = new SnapshotAudit(access, snapshot.sentAt());
    }
    return audit.readOn(snapshot, patience.apply(access.assignment().kafka().topic()));
  }

  @Override
  public long rowsScanned() {
    return log.rowsScanned();
  }

  @Override
  public boolean hasTruncation(long sentAfter, long madeFrom) {
    try (FollowedTopic topic = new FollowedTopic(access, access.assignment().kafka().topic())) {
      topic.seekBefore(sentAfter);
      AtomicBoolean isFound = new AtomicBoolean();
      topic.readToEnd(
          record -> {
            if (topic.decoder.stamp(record.value(), connector) instanceof ChangeStamp stamp
                && stamp.kind() == ChangeStamp.Kind.TRUNCATION
                && stamp.madeAt() >= madeFrom) {
              isFound.set(true);
              topic.leaveAll();
            }
          },
          patience.apply(topic.name));
      return isFound.get();
    }
  }

  @Override
  public long sweptAt() {
    return store.sweptAt();
  }

  @Override
  public boolean isOpen(FeedBreak.Kind kind) {
    return store.isOpen(kind);
  }

  @Override
  public boolean hadStatement(long from, long to) {
    return unlogged.hadStatement(from, to);
  }

  private void closeAudit() {
    if (audit != null) {
      audit.close();
      audit = null;
    }
  }

  @Override
  public void close() {
    closeAudit();
    if (statements != null) {
      statements.close();
    }
  }
}
