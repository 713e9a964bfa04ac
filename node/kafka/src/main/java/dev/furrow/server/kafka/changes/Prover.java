package dev.furrow.server.kafka.changes;

import static java.util.Objects.requireNonNullElse;

import dev.furrow.catalog.shards.FeedProof;
import dev.furrow.catalog.shards.FeedProof.Nulls;
import dev.furrow.catalog.tables.FeedBreak;
import dev.furrow.catalog.tables.FeedBreak.Kind;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.server.kafka.formats.Heartbeat;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Carries a mirror's proof from heartbeat to heartbeat. It begins at a snapshot whose rows are all
 * in the topic, and goes on while each heartbeat names the one before.
 *
 * <p>Everything is ordered by when the connector sent it. The exception is what the database did
 * before a snapshot and the connector sent after it, which is judged once, as that is settled.
 */
final class Prover {
  /** What lies outside the heartbeats. */
  interface Surroundings {
    /** Throws unless the break holds the table back from now on. */
    void record(FeedBreak found, long lostAfter);

    /** Reads on to the end of the table's topic. */
    SnapshotAudit.Census count(ChangeStamp snapshot);

    long rowsScanned();

    /** Whether the table's topic has a truncation that was committed from then on. */
    boolean hasTruncation(long sentAfter, long madeFrom);

    /** When the last reset began that all shards have swept, or 0. */
    long sweptAt();

    /** Whether DDL that may have taken rows away was sent between two times. */
    boolean hadStatement(long from, long to);

    /** Whether a break of that kind has a gap which is not closed. */
    boolean isOpen(Kind kind);
  }

  /** A clock that is put back by less changes no order that matters. */
  static final long SMALL_STEP = Times.SECOND;

  /** A new slot's log starts within this time of its snapshot. */
  private static final long SLOT_SLACK = 2 * Times.SECOND;

  /** Heartbeats that take longer show a backlog, and say little of the two clocks. */
  private static final long PROMPT = 5 * Times.SECOND;

  private static final int PROMPT_BEATS = 10;
  private static final int FORMER_REPORTS = 64;
  private static final int DELAYS_KEPT = 30;

  /** A lead that no heartbeat shows any more shrinks by this share of the time that passes. */
  private static final int LEAD_DECAY = 100;

  private static final String REPLACES_NULLS =
      "the connector has sent a column's DEFAULT for each null; put its converter's settings back as the definition has them, and then take a snapshot";

  /** Heartbeats that were never sent, of which the last was made at that time. */
  private record Hole(FeedBreak found, long lastMadeAt, long lostAfter) {}

  private final Surroundings surroundings;
  private final Predicate<Heartbeat.Unlogged> matters;
  private final Deque<Long> delays = new ArrayDeque<>();
  private final SequencedMap<String, Long> reportedAt = new LinkedHashMap<>();

  /** The reports of the last heartbeats, since those of two publications may take turns. */
  private final SequencedSet<Heartbeat.Unlogged> recent = new LinkedHashSet<>();

  private long link;
  private String history = "";
  private long sentAt = Times.BEGINNING;
  private long committedAt = Times.BEGINNING;
  private long lead;

  /** The most that the lead may be since it last leapt, until the delays are steady again. */
  private long greatestLead;

  private int steadyBeats;
  private long snapshotAt = Times.BEGINNING;
  private long snapshotEndedAt = Times.BEGINNING;
  private @Nullable Hole hole;
  private int promptBeats;
  private boolean wasWholeBefore;
  private Nulls nulls = Nulls.UNSEEN;

  /** Whether some of the log may have been skipped since the proof was last settled. */
  private boolean hasSkipped;

  /** The reset on which a proof rests that an earlier release began, until that is settled. */
  private @Nullable ChangeStamp inherited;

  /** For a table whose proof is to begin with its last snapshot, or with the next. */
  Prover(Surroundings surroundings, Predicate<Heartbeat.Unlogged> matters) {
    this.surroundings = surroundings;
    this.matters = matters;
  }

  void resume(FeedProof stored) {
    link = stored.link();
    history = stored.history();
    sentAt = stored.sentAt();
    committedAt = stored.committedAt();
    lead = stored.lead();
    snapshotAt = stored.snapshotAt();
    snapshotEndedAt = stored.snapshotEndedAt();
    wasWholeBefore = stored.wasWholeBefore();
    reportedAt.putAll(stored.reportedAt());
    nulls = stored.nulls();
  }

  /** Takes an earlier release's word that the table is whole up to the next heartbeat. */
  void inherit(long resetAt) {
    inherited = ChangeStamp.unlogged(ChangeStamp.Kind.SNAPSHOT, false, resetAt, resetAt);
  }

  FeedProof proof(String topicId, List<Long> offsets) {
    return new FeedProof(
        topicId,
        offsets,
        link,
        history,
        sentAt,
        committedAt,
        lead,
        snapshotAt,
        snapshotEndedAt,
        wasWholeBefore,
        reportedAt,
        nulls);
  }

  long snapshotAt() {
    return snapshotAt;
  }

  long snapshotEndedAt() {
    return snapshotEndedAt;
  }

  /** Whether the proof has begun, and no later snapshot has yet to be judged. */
  boolean isSettled(@Nullable ChangeStamp snapshot) {
    return snapshotAt != Times.BEGINNING && unsettled(snapshot) == null;
  }

  boolean awaitsCountOf(ChangeStamp snapshot) {
    return snapshot.sentAt() > (inherited == null ? snapshotAt : inherited.sentAt());
  }

  private @Nullable ChangeStamp unsettled(@Nullable ChangeStamp snapshot) {
    return snapshot != null && awaitsCountOf(snapshot) ? snapshot : inherited;
  }

  /** The time from which a reset makes up for one of the last heartbeat's reports. */
  long dateOf(Heartbeat.Unlogged report) {
    return reportedAt.getOrDefault(keyOf(report), Times.NEVER);
  }

  private static String keyOf(Heartbeat.Unlogged report) {
    return report.at() + " " + report.column();
  }

  /** The connector has sent all that was committed by this time. */
  long through(Heartbeat beat) {
    return Math.min(beat.committedAt() - Math.max(lead, greatestLead), beat.sentAt());
  }

  /**
   * Takes the heartbeats in the order of the database's log. Returns false for a repeat.
   *
   * @param snapshot the table's last, by the notifications that were sent before the heartbeat
   */
  boolean take(Heartbeat beat, @Nullable ChangeStamp snapshot) {
    Heartbeat.Link next = beat.link();
    if (next == null && beat.unlogged() == null) {
      return true; // Other programs' messages share the topic.
    }
    if (next != null && next.own() <= link && beat.committedAt() <= committedAt) {
      return false;
    }
    ChangeStamp unsettled = unsettled(snapshot);
    checkLink(beat, snapshot, unsettled);
    checkClock(beat, snapshot);
    checkNulls(beat);
    if (isSettled(snapshot)) {
      checkTruncation(beat);
    }
    link = next == null ? 0 : next.own();
    history = next == null ? "" : next.history();
    followClocks(beat);
    if (beat.unlogged() instanceof List<Heartbeat.Unlogged> reports) {
      remember(reports, beat.sentAt());
      if (unsettled != null && Math.min(beat.committedAt(), beat.sentAt()) >= unsettled.endsAt()) {
        settle(unsettled, beat, List.copyOf(recent));
      }
    }
    return true;
  }

  private void remember(List<Heartbeat.Unlogged> reports, long at) {
    for (Heartbeat.Unlogged report : reports) {
      reportedAt.putLast(keyOf(report), reportedAt.getOrDefault(keyOf(report), at));
      recent.addLast(report);
    }
    while (reportedAt.size() > reports.size() + FORMER_REPORTS) {
      reportedAt.pollFirstEntry();
    }
    recent.removeIf(report -> !reportedAt.containsKey(keyOf(report)));
  }

  private void checkLink(
      Heartbeat beat, @Nullable ChangeStamp snapshot, @Nullable ChangeStamp unsettled) {
    Heartbeat.Link next = beat.link();
    boolean isFirst = sentAt == Times.BEGINNING;
    // Without links, as under an earlier release's SQL, nothing can show a hole.
    boolean follows =
        link == 0
            ? next == null || !isFirst || inherited != null
            : next != null && next.previous() == link && next.history().equals(history);
    hasSkipped |= unsettled != null && (!follows || wasSilentBefore(unsettled));
    if (follows || isMoot(beat.sentAt(), snapshot)) {
      return;
    }
    String detail =
        (next != null && link != 0 && !next.history().equals(history)
                ? "the heartbeat of %s is from another server or timeline than the one before, so the database may have lost changes that were sent"
                : "the heartbeat of %s does not follow the one before, so the database went back in time, the connector skipped some of its log, or heartbeats left their topic unread")
            .formatted(Times.format(beat.committedAt()));
    FeedBreak found = new FeedBreak(Kind.HEARTBEATS, beat.sentAt(), detail);
    if (unsettled == null) {
      surroundings.record(found, committedAt);
    } else {
      // The numbers stay ahead for a while after a fast clock is put right.
      long lastMadeAt =
          Math.min(beat.committedAt(), next == null ? Times.NEVER : next.previousAt());
      hole = new Hole(found, lastMadeAt, committedAt);
    }
  }

  /**
   * A stopped connector makes no heartbeats, so it can lose its slot and yet leave a whole chain.
   */
  private boolean wasSilentBefore(ChangeStamp snapshot) {
    return sentAt + PROMPT < snapshot.sentAt();
  }

  private void checkClock(Heartbeat beat, @Nullable ChangeStamp snapshot) {
    // A connector sends nothing of its log during a snapshot.
    boolean isWithinSnapshot =
        beat.link() != null
            && snapshot != null
            && snapshot.endsAt() != Times.NEVER
            && snapshot.sentAt() + SMALL_STEP < beat.sentAt()
            && beat.sentAt() + SMALL_STEP < snapshot.endsAt();
    if (isWithinSnapshot || (beat.sentAt() + SMALL_STEP < sentAt && !isMoot(sentAt, snapshot))) {
      long latest =
          Math.max(sentAt, snapshot != null && isWithinSnapshot ? snapshot.endsAt() : sentAt);
      String detail =
          "the connector's clock went back from about %s, so its changes and snapshots have no order"
              .formatted(Times.format(latest));
      surroundings.record(new FeedBreak(Kind.CLOCK, latest, detail), committedAt);
    }
  }

  /** Only a change of it counts, since an unknown release of Debezium may give no null there. */
  private void checkNulls(Heartbeat beat) {
    Nulls before = nulls;
    nulls = !beat.hasDefault() ? Nulls.KEPT : before == Nulls.UNSEEN ? before : Nulls.REPLACED;
    // Once it is mended, the break moves on past all that was sent meanwhile.
    if (before == Nulls.KEPT
        ? nulls == Nulls.REPLACED
        : before != nulls && surroundings.isOpen(Kind.NULLS)) {
      surroundings.record(new FeedBreak(Kind.NULLS, beat.sentAt(), REPLACES_NULLS), committedAt);
    }
  }

  /** Why no heartbeat may vouch for now. A reset would close a gap whose cause goes on. */
  @Nullable String objection() {
    return nulls == Nulls.REPLACED && surroundings.isOpen(Kind.NULLS) ? REPLACES_NULLS : null;
  }

  private void checkTruncation(Heartbeat beat) {
    for (Heartbeat.Unlogged report :
        requireNonNullElse(beat.unlogged(), List.<Heartbeat.Unlogged>of())) {
      if (report.isTruncation()
          && !reportedAt.containsKey(keyOf(report))
          && !surroundings.hasTruncation(sentAt, report.at() - SMALL_STEP)) {
        String detail =
            "the TRUNCATE of %s is not in the topic; set `skipped.operations: none` in the connector"
                .formatted(Times.format(report.at()));
        surroundings.record(new FeedBreak(Kind.TRUNCATION, beat.sentAt(), detail), committedAt);
      }
    }
  }

  /** Whether the proof begins only after something that was sent then. */
  private boolean isMoot(long at, @Nullable ChangeStamp snapshot) {
    return snapshot == null
        ? snapshotAt == Times.BEGINNING && inherited == null
        : at < snapshot.sentAt();
  }

  private void followClocks(Heartbeat beat) {
    long delay = beat.sentAt() - beat.committedAt();
    boolean wasPutBack = sentAt == Times.BEGINNING || beat.committedAt() + SMALL_STEP < committedAt;
    steadyBeats = Math.abs(delay + lead) < SMALL_STEP / 2 ? steadyBeats + 1 : 0;
    long assumed = Math.max(lead, greatestLead);
    if (wasPutBack || steadyBeats >= PROMPT_BEATS) {
      greatestLead = 0;
    } else if (-delay > assumed + SMALL_STEP) {
      // A backlog hides a part of the leap, so it may have been made just after the one before.
      greatestLead = assumed + beat.committedAt() - committedAt;
    }
    long kept = wasPutBack ? 0 : lead - Math.max(0, beat.sentAt() - sentAt) / LEAD_DECAY;
    lead = Math.max(0, Math.max(kept, -delay));
    sentAt = beat.sentAt();
    committedAt = beat.committedAt();
    delays.addLast(delay);
    if (delays.size() > DELAYS_KEPT) {
      delays.removeFirst();
    }
  }

  /** The heartbeat was committed after the snapshot, so all that came before that is sent. */
  private void settle(ChangeStamp snapshot, Heartbeat beat, List<Heartbeat.Unlogged> reports) {
    long start = snapshot.sentAt();
    // No heartbeat is sent before it is made, so the connector's clock is at most this far ahead.
    long shift = Collections.min(delays);
    boolean isHoleBefore = hole == null || hole.lastMadeAt + shift < start + SLOT_SLACK;
    List<Heartbeat.Unlogged> late = reports.stream().filter(one -> dateOf(one) >= start).toList();
    boolean isClear =
        isHoleBefore && late.stream().filter(matters).allMatch(one -> one.at() + shift < start);
    if (!isClear && (beat.sentAt() - beat.committedAt() > PROMPT || ++promptBeats < PROMPT_BEATS)) {
      return; // A quicker heartbeat may yet show that they came first.
    }
    SnapshotAudit.Census census =
        snapshot.equals(inherited)
            ? new SnapshotAudit.Census(0, Times.NEVER, Times.BEGINNING)
            : requireRows(snapshot);
    if (hole != null && !isHoleBefore) {
      surroundings.record(hole.found, hole.lostAfter);
    }
    long sweptAt = surroundings.sweptAt();
    wasWholeBefore =
        link != 0
            && !hasSkipped
            && snapshotAt != Times.BEGINNING
            && snapshotAt <= sweptAt
            && !surroundings.hadStatement(Math.max(sweptAt, snapshotEndedAt), start)
            && census.truncatedAt() <= sweptAt
            && reports.stream()
                .allMatch(
                    one ->
                        one.isTruncation()
                            ? one.at() <= sweptAt
                            : !matters.test(one) || dateOf(one) < sweptAt);
    for (Heartbeat.Unlogged report : late) {
      // A logged change from before it that was sent after the snapshot has undone that.
      if (report.at() < census.firstMadeAt()) {
        reportedAt.merge(keyOf(report), report.at() + shift, Math::min);
      }
    }
    lead = Math.max(0, beat.committedAt() - beat.sentAt());
    greatestLead = 0;
    snapshotAt = start;
    snapshotEndedAt = snapshot.endsAt();
    inherited = null;
    hole = null;
    hasSkipped = false;
    promptBeats = 0;
  }

  private SnapshotAudit.Census requireRows(ChangeStamp snapshot) {
    SnapshotAudit.Census census = surroundings.count(snapshot);
    if (census.rows() < surroundings.rowsScanned()) {
      String detail =
          "the snapshot of %s read %d rows, and the topic has only %d of them"
              .formatted(
                  Times.format(snapshot.sentAt()), surroundings.rowsScanned(), census.rows());
      surroundings.record(
          new FeedBreak(Kind.SNAPSHOT, snapshot.endsAt(), detail), snapshot.sentAt());
    }
    return census;
  }
}
