package dev.furrow.server.kafka.changes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.tables.FeedBreak;
import dev.furrow.catalog.tables.FeedBreak.Kind;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.server.kafka.formats.Heartbeat;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What keeps a change feed's proof whole, and what breaks it. */
class ProverTest implements Prover.Surroundings {
  private static final long DELAY = 20 * Times.MILLISECOND;

  private final List<FeedBreak> breaks = new ArrayList<>();
  private final List<Heartbeat.Unlogged> reports = new ArrayList<>();
  private Prover prover = new Prover(this, _ -> true);
  private @Nullable ChangeStamp snapshot;
  private long now = Times.parse("2027-03-01T00:00:00Z");
  private long databaseLead;
  private long connectorLead;
  private long link = (now - Times.HOUR) * 1_000;
  private String history = "7 00000001";
  private long rowsInTopic = 3;
  private boolean hasTruncation = true;
  private long sweptAt;
  private long lastStatementAt = Times.BEGINNING;
  private long truncatedAt = Times.BEGINNING;
  private boolean hasDefault;
  private long firstMadeAt = Times.NEVER;

  @BeforeEach
  void follow() {
    report();
    snapshot();
    beat(3);
    sweptAt = snapshot.sentAt();
  }

  @Test
  void itBeginsAtASnapshotThatMakesUpForAllBefore() {
    assertThat(prover.isSettled(snapshot)).isTrue();
    assertThat(isExcused(reports.getFirst())).isTrue();
    assertThat(breaks).isEmpty();
  }

  @Test
  void theHeartbeatsOfAnotherPublicationUndoNoExcuse() {
    Heartbeat.Unlogged own = report();
    snapshot();
    take(make());
    reports.clear();
    beat(2);
    reports.add(own);
    beat(1);

    assertThat(isExcused(own)).isTrue();
  }

  @Test
  void aRestartAndRepeatsBreakNothing() {
    Heartbeat first = make();
    Heartbeat second = make();
    take(first);
    restart();
    take(second);

    assertThat(take(first)).isFalse();
    assertThat(take(second)).isFalse();
    beat(2);
    assertThat(breaks).isEmpty();
    assertThat(isExcused(reports.getFirst())).isTrue();
  }

  @Test
  void aDatabaseThatWentBackBreaksItEvenAcrossARestart() {
    long copied = link;
    beat(2);
    restart();
    link = copied;
    beat(2);

    assertThat(breaks).extracting(FeedBreak::kind).containsExactly(Kind.HEARTBEATS);
  }

  @Test
  void anotherTimelineBreaksItThoughNoHeartbeatWasLost() {
    history = "7 00000002";
    beat(2);

    assertThat(breaks).extracting(FeedBreak::kind).containsExactly(Kind.HEARTBEATS);
  }

  @Test
  void aSnapshotMakesUpOnlyForTheHeartbeatsThatWereLostBeforeIt() {
    make();
    snapshot();
    beat(1);
    assertThat(prover.isSettled(snapshot)).isTrue();
    assertThat(breaks).isEmpty();

    snapshot();
    IntStream.range(0, 5).forEach(_ -> make());
    beat(12);
    assertThat(breaks).extracting(FeedBreak::kind).containsExactly(Kind.HEARTBEATS);
  }

  @Test
  void aProofBeginsThoughTheDatabasesClockWasFastAMomentAgo() {
    link += Times.MINUTE * 1_000;
    prover = new Prover(this, _ -> true);
    snapshot();
    beat(12);

    assertThat(breaks).isEmpty();
  }

  @Test
  void aTopicThatLacksRowsOfItsSnapshotBreaksItBeyondThatSnapshot() {
    rowsInTopic = 2;
    long start = snapshot();
    beat(2);

    assertThat(breaks).extracting(FeedBreak::kind).containsExactly(Kind.SNAPSHOT);
    assertThat(breaks.getFirst().sentAt()).isGreaterThanOrEqualTo(start);
  }

  @Test
  void aSnapshotMakesUpForAMigrationUnlessAnOlderChangeIsSentAfterIt() {
    Heartbeat.Unlogged mended = report();
    snapshot();
    beat(1);
    assertThat(isExcused(mended)).isTrue();

    firstMadeAt = now;
    now += Times.SECOND;
    Heartbeat.Unlogged undone = report();
    snapshot();
    beat(12);
    restart();
    beat(1);
    assertThat(isExcused(undone)).isFalse();

    snapshot();
    beat(1);
    assertThat(isExcused(undone)).isTrue();
  }

  @Test
  void noClockOfTheDatabasesDatesAReportBeforeTheLastSnapshot() {
    databaseLead = Times.HOUR;
    beat(2);
    databaseLead = -Times.HOUR;
    Heartbeat.Unlogged report = report();
    beat(2);

    assertThat(isExcused(report)).isFalse();
  }

  @Test
  void aFastDatabaseHidesNoBacklog() {
    databaseLead = Times.MINUTE;
    beat(2);
    restart();
    Heartbeat made = make();
    long madeAt = now;
    now += 20 * Times.SECOND;
    Heartbeat late = sentNow(made);
    prover.take(late, snapshot);
    assertThat(prover.through(late)).isBetween(madeAt - Times.SECOND, madeAt + Times.SECOND);

    databaseLead = 0;
    Heartbeat next = make();
    take(next);
    assertThat(prover.through(next)).isEqualTo(next.committedAt());
  }

  @Test
  void aClockThatLeapsAsABacklogBeginsHidesNoneOfIt() {
    databaseLead = Times.MINUTE;
    Heartbeat made = make();
    long madeAt = now;
    now += 20 * Times.SECOND;
    Heartbeat late = sentNow(made);
    prover.take(late, snapshot);
    assertThat(prover.through(late)).isBetween(madeAt - 2 * Times.SECOND, madeAt);

    beat(12);
    Heartbeat prompt = sentNow(make());
    prover.take(prompt, snapshot);
    assertThat(prover.through(prompt)).isGreaterThanOrEqualTo(now);
  }

  @Test
  void aConnectorsClockThatGoesBackBreaksItBeyondTheSnapshotThatFollows() {
    connectorLead = -Times.MINUTE;
    long start = snapshot();
    beat(2);

    assertThat(breaks).extracting(FeedBreak::kind).containsExactly(Kind.CLOCK);
    assertThat(breaks.getFirst().sentAt()).isGreaterThan(start);
  }

  @Test
  void anEarlierReleasesTableCarriesOnFromTheNextHeartbeat() {
    prover = new Prover(this, _ -> true);
    prover.inherit(snapshot.sentAt());
    rowsInTopic = 0;
    make();
    beat(1);

    assertThat(prover.isSettled(snapshot)).isTrue();
    assertThat(isExcused(reports.getFirst())).isTrue();
    assertThat(breaks).isEmpty();
  }

  @Test
  void aTruncationThatTheTopicLacksBreaksIt() {
    reports.add(new Heartbeat.Unlogged("furrow.truncated", now, ""));
    beat(2);
    assertThat(breaks).isEmpty();

    hasTruncation = false;
    reports.set(1, new Heartbeat.Unlogged("furrow.truncated", now, ""));
    beat(2);
    assertThat(breaks).extracting(FeedBreak::kind).containsExactly(Kind.TRUNCATION);
  }

  @Test
  void aSnapshotShouldEndNoRowUnlessChangesMayHaveBeenMissed() {
    assertThat(wasWholeBefore(() -> {})).isTrue();
    assertThat(wasWholeBefore(this::make)).isFalse();
    assertThat(wasWholeBefore(() -> now += 6 * Times.SECOND)).isFalse();
    assertThat(wasWholeBefore(this::report)).isFalse();
    assertThat(wasWholeBefore(() -> lastStatementAt = now)).isFalse();
    Runnable describe = () -> lastStatementAt = now + 250 * Times.MILLISECOND;
    assertThat(wasWholeBefore(describe)).as("within the snapshot").isTrue();
    assertThat(wasWholeBefore(() -> {})).as("within the one before").isTrue();
    assertThat(wasWholeBefore(() -> truncatedAt = now)).isFalse();
    assertThat(
            wasWholeBefore(() -> reports.add(new Heartbeat.Unlogged("furrow.truncated", now, ""))))
        .isFalse();
    assertThat(wasWholeBefore(() -> {})).isTrue();
  }

  @Test
  void defaultsForNullsBreakItUntilTheyEndEvenAcrossARestart() {
    restart();
    hasDefault = true;
    beat(2);
    assertThat(breaks).extracting(FeedBreak::kind).containsExactly(Kind.NULLS);
    long start = snapshot();
    beat(2);
    restart();
    assertThat(prover.objection()).contains("DEFAULT");

    hasDefault = false;
    beat(2);
    assertThat(prover.objection()).isNull();
    assertThat(breaks).hasSize(2);
    assertThat(breaks.getLast().sentAt()).isGreaterThan(start);
  }

  @Test
  void defaultsPassByTheOwnersWordOrIfNoNullWasEverSeen() {
    hasDefault = true;
    beat(1);
    breaks.clear();
    beat(2);
    assertThat(prover.objection()).isNull();

    prover = new Prover(this, _ -> true);
    snapshot();
    beat(2);
    assertThat(breaks).isEmpty();
  }

  private boolean wasWholeBefore(Runnable first) {
    first.run();
    long start = snapshot();
    beat(2);
    sweptAt = start;
    return prover.proof("id", List.of(0L)).wasWholeBefore();
  }

  private boolean isExcused(Heartbeat.Unlogged report) {
    return prover.dateOf(report) < snapshot.sentAt();
  }

  private Heartbeat.Unlogged report() {
    reports.add(new Heartbeat.Unlogged("", now + databaseLead, "was rewritten"));
    return reports.getLast();
  }

  private long snapshot() {
    now += 200 * Times.MILLISECOND;
    long start = now + connectorLead;
    now += 100 * Times.MILLISECOND;
    snapshot = ChangeStamp.unlogged(ChangeStamp.Kind.SNAPSHOT, false, start, now + connectorLead);
    return start;
  }

  private void restart() {
    var stored = prover.proof("id", List.of(0L));
    prover = new Prover(this, _ -> true);
    prover.resume(stored);
  }

  private void beat(int count) {
    IntStream.range(0, count).forEach(_ -> take(make()));
  }

  private Heartbeat make() {
    now += Times.SECOND;
    long previous = link;
    link = Math.max(link, (now + databaseLead) * 1_000) + 1;
    var next = new Heartbeat.Link(link, previous, history);
    return new Heartbeat(
        placeAt(now + databaseLead, now + DELAY), false, List.copyOf(reports), next, hasDefault);
  }

  private Heartbeat sentNow(Heartbeat beat) {
    long sentAt = now + connectorLead + DELAY;
    return new Heartbeat(
        placeAt(beat.committedAt(), sentAt),
        false,
        beat.unlogged(),
        beat.link(),
        beat.hasDefault());
  }

  private static ChangeStamp placeAt(long committedAt, long sentAt) {
    return ChangeStamp.unlogged(ChangeStamp.Kind.SNAPSHOT, false, sentAt, committedAt);
  }

  private boolean take(Heartbeat beat) {
    return prover.take(sentNow(beat), snapshot);
  }

  @Override
  public void record(FeedBreak found, long lostAfter) {
    breaks.add(found);
  }

  @Override
  public SnapshotAudit.Census count(ChangeStamp of) {
    return new SnapshotAudit.Census(rowsInTopic, firstMadeAt, truncatedAt);
  }

  @Override
  public boolean hasTruncation(long sentAfter, long madeFrom) {
    return hasTruncation;
  }

  @Override
  public long sweptAt() {
    return sweptAt;
  }

  @Override
  public boolean hadStatement(long from, long to) {
    return from <= lastStatementAt && lastStatementAt < to;
  }

  @Override
  public boolean isOpen(Kind kind) {
    return breaks.stream().anyMatch(found -> found.kind() == kind);
  }

  @Override
  public long rowsScanned() {
    return 3;
  }
}
