package dev.furrow.server.kafka.changes;

import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.catalog.tables.FeedBreak;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.server.kafka.client.Assignment;
import dev.furrow.server.kafka.client.Clients;
import dev.furrow.server.kafka.formats.Heartbeat;
import dev.furrow.server.kafka.formats.SignalDecoder;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Follows the heartbeats and notifications of a mirror's connector, on a thread of its own. A
 * heartbeat counts only once the notifications that were sent before it are read.
 *
 * <p>A table's watermark is the least of its partitions'. So only the reader of the first keeps the
 * proof, and the others take each heartbeat at its word.
 */
public final class ConnectorWatch implements AutoCloseable {
  static final long SILENCE_NANOS = Duration.ofSeconds(5).toNanos();

  /** Hears what keeps the table from being current. */
  public interface Problems {
    /** Null once nothing does. */
    void report(@Nullable String problem);

    String explain(RuntimeException failure);
  }

  private final FollowedTopic.Access access;
  private final Connector connector;
  private final Timeline timeline;
  private final Problems problems;
  private final ProofStore store;
  private final SnapshotLog log;
  private volatile long[] promise = {Times.BEGINNING};

  /** The notifications are read as far as they went at this {@code nanoTime}. */
  private volatile long notesReadAt = System.nanoTime();

  private volatile boolean closed;
  private boolean isStarted;

  /** When the last snapshot's row was sent that no notification announced. Only the reader's. */
  private long strayRowAt = Times.BEGINNING;

  public ConnectorWatch(
      Assignment assignment,
      Clients clients,
      Map<String, String> properties,
      Timeline timeline,
      Problems problems) {
    access = new FollowedTopic.Access(assignment, clients, properties);
    this.timeline = timeline;
    this.problems = problems;
    connector = requireNonNull(assignment.table().connector());
    store = new ProofStore(timeline, assignment.table().id());
    log = new SnapshotLog(connector);
  }

  /** Whether it also serves a later assignment of the same table. */
  public boolean suits(Assignment next) {
    return keepsProof(next) == keepsProof(access.assignment());
  }

  private static boolean keepsProof(Assignment assignment) {
    return !assignment.onTrial() && assignment.partitions().contains(0);
  }

  /** Call it once the clients know some brokers. A repeat does nothing. */
  public void start() {
    if (!isStarted) {
      isStarted = true;
      Thread.ofPlatform()
          .name("kafka-connector-" + access.assignment().table().name())
          .daemon()
          .start(this::run);
    }
  }

  /** The table's last. It is at least as new as what {@link #promises} gave before. */
  public @Nullable ChangeStamp snapshot() {
    return log.last();
  }

  /** That of the newest {@link ProvenCommit}. */
  public long[] promises() {
    return promise;
  }

  /** Call it for each change that is read, before any shard gets that. */
  public void notice(ChangeStamp change) {
    if (change.kind() == ChangeStamp.Kind.SNAPSHOT_ROW) {
      awaitSnapshotOf(change);
    } else if (change.kind() == ChangeStamp.Kind.TRUNCATION) {
      log.noteTruncation(change.sentAt());
    }
  }

  /** Returns once a snapshot's row is of the last {@link #snapshot}, an earlier one, or a gap. */
  private void awaitSnapshotOf(ChangeStamp row) {
    if (log.announces(row.sentAt()) || row.sentAt() <= strayRowAt) {
      return;
    }
    for (long askedAt = System.nanoTime(); notesReadAt - askedAt <= 0; ) {
      if (System.nanoTime() - askedAt > SILENCE_NANOS) {
        throw FurrowException.unavailable(
            "a snapshot's rows wait until %s is read".formatted(connector.notifications()));
      }
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
    if (!log.announces(row.sentAt())) {
      String detail =
          "%s has no notification of the snapshot that sent rows at %s, so that ended no deleted row"
              .formatted(connector.notifications(), Times.format(row.sentAt()));
      store.record(new FeedBreak(FeedBreak.Kind.SNAPSHOT, row.sentAt(), detail), row.sentAt());
      strayRowAt = row.sentAt() + Times.MINUTE; // One report does for the rows of a while.
    }
  }

  private void run() {
    while (!closed) {
      try {
        follow();
      } catch (RuntimeException e) {
        report("the connector's heartbeats or notifications can't be read: " + problems.explain(e));
        LockSupport.parkNanos(FollowedTopic.POLL.toNanos());
      }
    }
  }

  private void follow() {
    try (FollowedTopic notes = new FollowedTopic(access, connector.notifications())) {
      notes.seekToBeginning();
      readToEnd(notes);
      try (Heartbeats beats = new Heartbeats(access, this::patience);
          ProofKeeper keeper =
              keepsProof(access.assignment())
                  ? new ProofKeeper(access, store, log, beats, this::patience)
                  : null) {
        if (keeper == null) {
          beats.startAtEnd();
        } else {
          keeper.start();
        }
        follow(notes, beats, keeper);
      }
    }
  }

  private void follow(FollowedTopic notes, Heartbeats beats, @Nullable ProofKeeper keeper) {
    for (long heardAt = System.nanoTime(); !closed; ) {
      // An old heartbeat that is dated ahead would pass for a new one.
      boolean areOld = beats.areOld();
      List<Heartbeat> heard = beats.next();
      heardAt = heard.isEmpty() ? heardAt : System.nanoTime();
      long now = timeline.time();
      readToEnd(notes);
      List<ProvenCommit> proven =
          keeper != null
              ? keeper.take(heard)
              : heard.stream()
                  .map(
                      beat ->
                          new ProvenCommit(
                              Math.min(beat.committedAt(), beat.sentAt()), beat.place()))
                  .toList();
      String objection = store.objection(log.resetAt(store.sweptAt()));
      if (!areOld && objection == null) {
        proven.forEach(commit -> promise(commit, now));
      }
      boolean isSilent = System.nanoTime() - heardAt > SILENCE_NANOS;
      report(
          isSilent && beats.fault() instanceof String fault
              ? "the connector's heartbeats can't be read: " + fault
              : problem(
                  isSilent, objection != null || keeper == null ? objection : keeper.objection()));
    }
  }

  /** One that is no later may be a repeat, with a part of some later transaction sent before it. */
  private void promise(ProvenCommit commit, long now) {
    long through = Math.min(commit.through(), now);
    if (through > promise[0]) {
      promise = new ProvenCommit(through, commit.place()).toPromise();
    }
  }

  private void readToEnd(FollowedTopic notes) {
    long askedAt = System.nanoTime();
    notes.readToEnd(
        record -> {
          if (notes.decoder.notification(record.value())
              instanceof SignalDecoder.Notification one) {
            log.add(one);
          }
        },
        patience(notes.name));
    notesReadAt = askedAt;
  }

  /** What to run before each poll of a topic that is read to its end. */
  private Runnable patience(String topic) {
    long begunAt = System.nanoTime();
    return () -> {
      if (closed) {
        throw FurrowException.unavailable("the reader has stopped");
      }
      if (System.nanoTime() - begunAt > SILENCE_NANOS) {
        report(
            "the table is stale until %s is read, and its open transactions have ended"
                .formatted(topic));
      }
    };
  }

  private @Nullable String problem(boolean isSilent, @Nullable String objection) {
    ChangeStamp last = log.last();
    if (last == null && store.sweptAt() == 0) {
      return "%s shows no snapshot of %s by connector %s, so the table is stale; check that the connector follows it, and have it take one"
          .formatted(connector.notifications(), connector.table(), connector.name());
    }
    if (last != null && last.endsAt() == Times.NEVER) {
      return "the table is stale until the connector ends the snapshot that it began at %s, or takes another"
          .formatted(Times.format(last.sentAt()));
    }
    return isSilent
        ? "%s gets no heartbeats, so the table is stale; check that the connector runs, is not behind its database, and can run its heartbeat.action.query"
            .formatted(connector.heartbeats())
        : objection;
  }

  private void report(@Nullable String problem) {
    if (!closed) {
      problems.report(problem);
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
