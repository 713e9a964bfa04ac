package dev.furrow.replication.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.shards.DiskRoom;
import dev.furrow.catalog.tables.LoadReport;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.rows.LaneMark;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.WriteId;
import dev.furrow.registry.Command;
import dev.furrow.registry.Registry;
import dev.furrow.registry.Result;
import dev.furrow.registry.ShardProgress;
import dev.furrow.replication.AcceptedLog;
import dev.furrow.replication.CopyStatus.Role;
import dev.furrow.replication.CopyStatus.State;
import dev.furrow.replication.Receipt;
import dev.furrow.replication.simulation.Events;
import dev.furrow.replication.wal.FaultyDisk.Fault;
import dev.furrow.store.FileTrees;
import dev.furrow.store.Loads;
import dev.furrow.store.LocalNeed;
import dev.furrow.store.Progress;
import dev.furrow.store.PurgeOrder;
import dev.furrow.store.Removal;
import dev.furrow.store.SegmentHook;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.engine.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardHostTest {
  private static final int TABLE = Events.SCHEMA.id();
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @TempDir Path folder;

  private HostCluster cluster;
  private long rowsWritten;

  @BeforeEach
  void createCluster() {
    cluster = new HostCluster(folder);
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void pipelinedWritesFromANodeWithNoCopyKeepTheirOrder() throws IOException {
    cluster.found(1, 3, "a", "b", "c", "d");
    write("d", 1);

    List<CompletableFuture<Receipt>> answers = new ArrayList<>();
    for (int offset = 0; offset < 500; offset++) {
      List<LaneMark> marks = List.of(new LaneMark(0, 1, LaneMark.NO_OFFSET + offset, offset, 0));
      answers.add(cluster.host("d").write(0, ShardWrite.streamed(TABLE, nextRows(3), marks)));
    }

    assertThat(Futures.awaitAll(answers)).allMatch(Receipt::applied);
    assertHoldEverything("a", "b", "c");
    assertThat(failureOf(cluster.host("d").awaitReadable(0, 1, PATIENCE)))
        .hasMessageContaining("holds no copy");
  }

  @Test
  void oneCopyIsEnoughAndSurvivesARestart() throws IOException {
    cluster.found(1, 1, "a");
    long acceptedAt = write("a", 10).acceptedAt();
    write("a", 10);

    cluster.stop("a");
    cluster.start("a");
    CompletableFuture<Receipt> waiting = send("a", 5);
    cluster.makePrimary(0, "a");

    assertThat(Futures.await(waiting).applied()).isTrue();
    assertThat(amountsAt("a", acceptedAt - 1)).isEmpty();
    assertThat(amountsAt("a", acceptedAt)).hasSize(10);
    assertHoldEverything("a");
  }

  @Test
  void aWriteWaitsOutAFailoverAndTheOldPrimaryCatchesUp() throws IOException {
    cluster.found(1, 3, "a", "b", "c");
    write("a", 100);
    cluster.stop("a");

    CompletableFuture<Receipt> waiting = send("c", 100);
    await().during(Duration.ofMillis(200)).until(() -> !waiting.isDone());
    cluster.makePrimary(0, "b");
    Futures.await(waiting);
    cluster.start("a");

    assertHoldEverything("a", "b", "c");
  }

  @Test
  void nothingIsAcknowledgedWhileAMajorityOfDisksFails() throws IOException {
    cluster.found(1, 3, "a", "b", "c");
    cluster.disk("a").set(Fault.FULL);
    write("a", 10);
    cluster.disk("b").set(Fault.FAILED_SYNC);

    CompletableFuture<Receipt> waiting = send("a", 10);
    await().during(Duration.ofMillis(700)).until(() -> !waiting.isDone());
    assertThat(cluster.host("b").reports()).singleElement().matches(report -> !report.healthy());
    cluster.disk("b").set(Fault.NONE);

    assertThat(Futures.await(waiting).applied()).isTrue();
    assertHoldEverything("a", "b", "c");
  }

  @Test
  void aPrimaryThatIsReplacedForLackOfAMajoritySaysSoUntilAWriteIsAccepted() throws IOException {
    cluster.found(1, 3, "a", "b", "c");
    write("a", 1);
    cluster.disk("b").set(Fault.FULL);
    cluster.disk("c").set(Fault.FULL);
    ShardHost first = cluster.host("a");
    var _ = send("a", 1);
    await().atMost(PATIENCE).until(() -> first.status().getFirst().cutOff());

    cluster.makePrimary(0, "b");
    assertThat(
            await()
                .atMost(PATIENCE)
                .until(() -> first.status().getFirst(), copy -> copy.role() == Role.FOLLOWER))
        .matches(copy -> copy.cutOff(), "cut off");

    cluster.disk("b").set(Fault.NONE);
    cluster.disk("c").set(Fault.NONE);
    long position = first.status().getFirst().accepted();
    write("b", 1);
    assertThat(
            await()
                .atMost(PATIENCE)
                .until(() -> first.status().getFirst(), copy -> copy.accepted() > position))
        .matches(copy -> !copy.cutOff(), "not cut off");
  }

  @Test
  void aFullQueueRefusesAtOnceAndStoresNothing() throws IOException {
    cluster.queuedBytes = 1;
    cluster.found(1, 1, "a");
    cluster.disk("a").set(Fault.FULL);
    CompletableFuture<Receipt> admitted = send("a", 10);

    ShardWrite extra = ShardWrite.streamed(TABLE, rows(1_000, 1), List.of());
    CompletableFuture<Receipt> refused = cluster.host("a").write(0, extra);

    assertThat(refused).isDone();
    assertThat(failureOf(refused).code()).isEqualTo(ErrorCode.OVERLOADED);
    cluster.disk("a").set(Fault.NONE);
    Futures.await(admitted);
    write("a", 10);
    assertHoldEverything("a");
  }

  @Test
  void aShardWithNoMajorityLeavesRoomForOthersAndSoonStopsKeepingWritersWaiting()
      throws IOException {
    cluster.queuedBytes = 100_000;
    cluster.found(2, 3, "a", "b", "c");
    cluster.startEpoch(1, "a", List.of("a"));
    write("a", 1);
    cluster.stop("b");
    cluster.stop("c");

    List<CompletableFuture<Receipt>> stuck =
        Stream.generate(() -> send("a", 1)).limit(200).toList();
    assertThat(failureOf(stuck.getLast()).code()).isEqualTo(ErrorCode.OVERLOADED);
    ShardWrite other = ShardWrite.streamed(TABLE, rows(0, 1), List.of());
    assertThat(Futures.await(cluster.host("a").write(1, other)).applied()).isTrue();

    assertThat(failureOf(stuck.getFirst()).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    CompletableFuture<Receipt> later = send("a", 1);
    assertThat(later).as("well within the 10 s of retries").failsWithin(Duration.ofSeconds(5));
    assertThat(failureOf(later)).hasMessageContaining("can't reach a majority");

    cluster.start("b");
    await().atMost(PATIENCE).ignoreExceptions().until(() -> write("a", 1).applied());
  }

  @Test
  void anEmptyDiskIsRebuiltFromAFollowerOnceTheLogIsTrimmed() throws IOException {
    cluster.retainedLogBytes = 0;
    cluster.found(1, 3, "a", "b", "c");
    writeUntilTrimmed("a", "b");

    cluster.stop("a");
    cluster.stop("c");
    Files.move(cluster.dataOf("c"), folder.resolve("lost"));
    cluster.start("c");
    assertHoldEverything("c");

    cluster.makePrimary(0, "c");
    write("b", 10);
    assertHoldEverything("b", "c");
  }

  @Test
  void aCopySaysSoWhileNoPeerWithinReachHasItsWrites() throws IOException {
    cluster.found(1, 2, "a", "b");
    write("a", 10);
    cluster.stop("a");
    cluster.stop("b");
    Files.move(cluster.dataOf("b"), folder.resolve("lost"));
    cluster.start("b");
    awaitState("b", State.STRANDED);

    cluster.start("a");
    awaitState("b", State.CURRENT);
    assertHoldEverything("b");
  }

  private void awaitState(String node, State state) {
    await()
        .atMost(PATIENCE)
        .until(() -> cluster.host(node).status().stream().anyMatch(copy -> copy.state() == state));
  }

  @Test
  void aQuietShardIsFlushedSoThatTheLogCanBeTrimmed() throws IOException {
    cluster.retainedLogBytes = 64 << 10;
    cluster.found(2, 1, "a");
    Futures.await(cluster.host("a").write(1, ShardWrite.streamed(TABLE, rows(0, 1), List.of())));
    Path firstLogFile = list(cluster.dataOf("a").resolve("wal")).getFirst();

    await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofMillis(1))
        .until(() -> write("a", 1_000).applied() && !Files.exists(firstLogFile));

    assertThat(cluster.host("a").local(1).flushed().position()).isEqualTo(1);
  }

  @Test
  void anEntryThatWaitsForAMajorityKeepsOnlyItsOwnLogFile() throws IOException {
    cluster.retainedLogBytes = 64 << 10;
    cluster.found(2, 2, "a", "b");
    cluster.startEpoch(1, "a", List.of("a"));
    write("a", 1);
    cluster.stop("b");
    var _ = send("a", 1);

    for (int i = 0; i < 60; i++) {
      ShardWrite other = ShardWrite.streamed(TABLE, rows(i * 1_000L, 1_000), List.of());
      Futures.await(cluster.host("a").write(1, other));
    }
    Path wal = cluster.dataOf("a").resolve("wal");
    await().atMost(PATIENCE).untilAsserted(() -> assertThat(list(wal)).hasSizeLessThan(20));

    cluster.start("b");
    await().atMost(PATIENCE).until(() -> amountsAt("b", cluster.time()).size() == 2);
    assertHoldEverything("a", "b");
  }

  @Test
  void aDamagedStoreIsKeptUntilAPeerHasReplacedIt() throws IOException {
    cluster.retainedLogBytes = 0;
    cluster.auditInterval = Duration.ofMillis(300);
    cluster.found(1, 3, "a", "b", "c");
    writeUntilTrimmed("a", "b", "c");
    for (String node : List.of("a", "b", "c")) {
      cluster.stop(node);
    }
    Path copy = cluster.dataOf("c").resolve("shards/0");
    Path largest =
        list(copy.resolve("1")).stream()
            .max(Comparator.comparingLong(path -> path.toFile().length()))
            .orElseThrow();
    byte[] bytes = Files.readAllBytes(largest);
    bytes[bytes.length / 3] ^= 1;
    Files.write(largest, bytes);

    cluster.start("c");
    await()
        .atMost(PATIENCE)
        .during(Duration.ofSeconds(1))
        .until(() -> Files.exists(copy.resolve("1.damaged")));
    cluster.start("a");

    assertHoldEverything("c");
    await().atMost(PATIENCE).until(() -> list(copy).size() == 1);
  }

  @Test
  void aCopyThatFellBehindTheLogKeepsTheRunsThatItHas() throws IOException {
    cluster.found(1, 3, "a", "b", "c");
    long time = write("a", 2_000).acceptedAt();
    for (String node : List.of("a", "b", "c")) {
      Futures.await(Futures.await(cluster.host(node).awaitReadable(0, time, PATIENCE)).flush());
    }
    cluster.stopAll();
    cluster.retainedLogBytes = 0;
    cluster.start("a");
    cluster.start("b");
    cluster.makePrimary(0, "a");
    Path copy = cluster.dataOf("c").resolve("shards/0");
    Path run =
        list(copy.resolve("1")).stream()
            .filter(file -> file.toString().endsWith(".seg"))
            .findAny()
            .orElseThrow();
    Path original = Files.createLink(folder.resolve("original"), run);
    writeUntilTrimmed("a", "b");

    cluster.start("c");

    assertHoldEverything("c");
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(list(copy)).containsExactly(copy.resolve("2")));
    assertThat(Files.getAttribute(original, "unix:nlink")).as("links to the run").isEqualTo(2);
  }

  @Test
  void aPrimaryKeepsItsLogForAMemberThatIsAwaySoThatItCopiesNoStore() throws IOException {
    writeWithoutAMember();

    cluster.start("c");

    assertHoldEverything("c");
    Path copy = cluster.dataOf("c").resolve("shards/0");
    assertThat(list(copy)).containsExactly(copy.resolve("1"));
  }

  @Test
  void thatLogTooGivesWayOnADiskThatRunsLow() throws IOException {
    writeWithoutAMember();

    cluster.commit(new Command.ReportDisk("a", DiskRoom.LOW));

    await().atMost(PATIENCE).until(() -> logIsEmpty("a"));
  }

  /** Ends once the primary has saved everything, and the other member has dropped its log. */
  private void writeWithoutAMember() throws IOException {
    cluster.found(1, 3, "a", "b", "c");
    write("a", 10);
    assertHoldEverything("c");
    cluster.stopAll();
    cluster.retainedLogBytes = 0;
    cluster.absenceKept = Duration.ofMinutes(10);
    cluster.start("a");
    cluster.start("b");
    cluster.makePrimary(0, "a");
    for (int i = 0; i < 3; i++) {
      write("a", 10);
    }
    await()
        .atMost(PATIENCE)
        .during(Duration.ofSeconds(1))
        .until(() -> cluster.host("a").local(0).flushed().position() == 4 && logIsEmpty("b"));
  }

  @Test
  void theLogIsKeptForAnAbsentArchiveForFiveMinutesOnly() throws IOException {
    cluster.retainedLogBytes = 0;
    cluster.found(1, 1, "a");
    writeUntilTrimmed("a");
    long start = acceptedAfter(AcceptedLog.NO_POSITION, Times.NEVER, 1).end().position();
    long first = write("a", 10).acceptedAt();
    long second = write("a", 10).acceptedAt();
    await()
        .atMost(PATIENCE)
        .during(Duration.ofSeconds(1))
        .until(() -> cluster.host("a").local(0).flushed().position() == start + 2);

    assertThat(acceptedAfter(start, second, 1).end()).isEqualTo(new Progress(start + 1, first));
    assertThat(acceptedAfter(start, second - 1, 1 << 20).end())
        .isEqualTo(new Progress(start + 1, second - 1));
    assertThat(acceptedAfter(start, second, 1 << 20).entries())
        .map(AcceptedLog.Entry::acceptedAt)
        .containsExactly(first, second);

    cluster.clockAhead.set(6 * Times.MINUTE);
    await().atMost(PATIENCE).until(() -> list(cluster.dataOf("a").resolve("wal")).isEmpty());
    assertThat(acceptedAfter(start, second, 1 << 20).reachesBack()).isFalse();
  }

  @Test
  void theLogOutlastsALongOutageOfTheArchiveOnAFollowerThatRestarts() throws IOException {
    writeInALongOutage();
    cluster.stop("a");
    cluster.start("a");
    Futures.await(
        Futures.await(cluster.host("a").awaitReadable(0, cluster.time(), PATIENCE)).flush());
    await().during(Duration.ofSeconds(2)).until(() -> !logIsEmpty("a"));

    cluster.makePrimary(0, "a");
    AcceptedLog outage = acceptedAfter(0, Times.NEVER, 1 << 20);
    assertThat(outage.reachesBack()).as("the outage's instants can be shipped").isTrue();
    assertThat(outage.entries()).hasSize(1);

    cluster.host("a").onShipped(Map.of(0, 1L));
    await().atMost(PATIENCE).until(() -> logIsEmpty("a"));
  }

  @Test
  void theLogOfAnOutageGivesWayOnADiskThatRunsLow() throws IOException {
    writeInALongOutage();

    cluster.commit(new Command.ReportDisk("a", DiskRoom.LOW));

    await().atMost(PATIENCE).until(() -> logIsEmpty("a"));
    assertThat(logIsEmpty("b")).isFalse();
  }

  private void writeInALongOutage() throws IOException {
    cluster.retainedLogBytes = 0;
    cluster.found(1, 2, "b", "a");
    cluster.commit(new Command.SetArchive(ArchiveSettings.parse("file:///away", null)));
    write("b", 10);
    cluster.clockAhead.set(6 * Times.HOUR);
  }

  private boolean logIsEmpty(String node) throws IOException {
    return list(cluster.dataOf(node).resolve("wal")).isEmpty();
  }

  @Test
  void aFormerPrimaryKeepsNoLogForTheArchive() throws IOException {
    cluster.found(1, 2, "a", "b");
    write("a", 10);
    var _ = acceptedAfter(AcceptedLog.NO_POSITION, Times.NEVER, 1);
    write("a", 10);
    long end = Futures.await(cluster.host("a").logEnd());
    await().during(Duration.ofSeconds(1)).until(() -> !cluster.host("a").dropLogThrough(end));

    cluster.makePrimary(0, "b");

    await().atMost(PATIENCE).until(() -> cluster.host("a").dropLogThrough(end));
  }

  private AcceptedLog acceptedAfter(long position, long time, long maxBytes) {
    return Futures.await(cluster.host("a").acceptedAfter(0, position, time, maxBytes))
        .orElseThrow();
  }

  private Path foundWithOtherRowsOnC() throws IOException {
    cluster.found(1, 3, "a", "b", "c");
    long acceptedAt = write("a", 10).acceptedAt();
    cluster.stop("c");
    Path copy = cluster.dataOf("c").resolve("shards/0");
    try (Storage storage = new Storage(1 << 20, 1, SegmentHook.NONE);
        ShardStore wrong = storage.open(copy.resolve("2"), Loads.NONE, _ -> {})) {
      wrong.apply(1, acceptedAt, ShardWrite.streamed(TABLE, rows(500, 10), List.of()));
      wrong.advance(acceptedAt);
      Futures.await(wrong.flush());
    }
    return copy;
  }

  @Test
  void anAuditThatNoPeerAnswersIsRepeatedBeforeTheNextIsDue() throws IOException {
    Path copy = foundWithOtherRowsOnC();
    assertHoldEverything("a", "b");
    cluster.stopAll();
    // Just after the day's audit, so that the next is a whole day away.
    cluster.clockAhead.set(Times.DAY - cluster.time() % Times.DAY + Times.HOUR);
    cluster.start("c");
    for (int day = 0; day < 2; day++) {
      cluster.clockAhead.addAndGet(day * Times.DAY);
      Futures.await(
          cluster
              .host("c")
              .awaitReadable(
                  0, Times.wallClock() + cluster.clockAhead.get() + Times.SECOND, PATIENCE));
    }
    assertThat(copy.resolve("2")).exists();

    cluster.start("a");
    cluster.start("b");
    assertHoldEverything("a", "b");
    cluster.clockAhead.addAndGet(Times.MINUTE);

    await().atMost(PATIENCE).until(() -> !Files.exists(copy.resolve("2")));
    assertHoldEverything("c");
  }

  @Test
  void aCopyWhoseRowsDifferFromTheMajoritysIsReplaced() throws IOException {
    cluster.auditInterval = Duration.ofMillis(300);
    Path copy = foundWithOtherRowsOnC();

    cluster.start("c");

    await().atMost(PATIENCE).until(() -> !Files.exists(copy.resolve("2")));
    assertHoldEverything("a", "b", "c");
    assertThat(cluster.dataOf("a").resolve("shards/0/1")).exists();
    assertThat(cluster.dataOf("b").resolve("shards/0/1")).exists();
  }

  @Test
  void aCopyThatPurgesBeforeTheOthersIsNotReplacedAndCanDropItsLog() throws IOException {
    cluster.auditInterval = Duration.ofMillis(300);
    cluster.found(1, 3, "a", "b", "c");
    long instant = write("a", 10).acceptedAt();
    ShardHost host = cluster.host("c");
    Removal.Rule all = _ -> _ -> true;

    Futures.await(host.awaitReadable(0, instant, PATIENCE))
        .purge(
            new PurgeOrder(
                instant, _ -> all, Map.of(), _ -> LocalNeed.EVERYTHING, _ -> false, () -> {}));
    long end = Futures.await(host.logEnd());

    await().atMost(PATIENCE).until(() -> host.dropLogThrough(end));
    assertThat(list(cluster.dataOf("c").resolve("wal"))).isEmpty();
    await().during(Duration.ofSeconds(2)).until(() -> host.arePurged(instant));
    assertThat(cluster.host("a").arePurged(instant)).isFalse();
  }

  @Test
  void aNewCopyTakesAPeersFilesThoughALongLogReachesBackToTheStart() throws IOException {
    cluster.found(1, 1, "a", "b");
    for (Path wal = cluster.dataOf("a").resolve("wal"); bytesIn(wal) < 6 << 20; ) {
      write("a", 50_000);
    }
    Futures.await(cluster.host("a").local(0).flush());
    List<String> runs = segmentsOf("a");

    cluster.addLearner(0, "b");

    assertHoldEverything("b");
    assertThat(segmentsOf("b")).containsAnyElementsOf(runs);
  }

  private static long bytesIn(Path logs) throws IOException {
    return list(logs).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  private List<String> segmentsOf(String node) throws IOException {
    try (Stream<Path> files = Files.walk(cluster.dataOf(node).resolve("shards/0"))) {
      return files
          .map(file -> file.toFile().getName())
          .filter(name -> name.endsWith(".seg"))
          .toList();
    }
  }

  @Test
  void aStagedLoadMovesWithItsShard() throws IOException {
    cluster.retainedLogBytes = 0;
    cluster.found(1, 1, "a", "b");
    long load = cluster.commit(Events.BEGIN_PATCH).result(Result.LoadChanged.class).id();
    Futures.await(cluster.host("b").write(0, ShardWrite.staged(TABLE, load, nextRows(5_000))));
    writeUntilTrimmed("a");

    cluster.addLearner(0, "b");
    cluster.startEpoch(0, "b", List.of("b"));
    await().atMost(PATIENCE).until(() -> !Files.exists(cluster.dataOf("a").resolve("shards/0")));
    long sealedAt = cluster.commit(new Command.SealLoad(load)).time();
    Receipt late =
        Futures.await(cluster.host("a").write(0, ShardWrite.staged(TABLE, load, rows(-9, 1))));
    LoadReport report = LoadReport.EMPTY;
    long publishedAt =
        cluster.commit(new Command.PublishLoad(load, sealedAt, report, 1, false)).time();

    assertThat(late.applied()).isFalse();
    assertThat(amountsAt("b", publishedAt - 1)).hasSize((int) rowsWritten - 5_000);
    assertHoldEverything("b");
  }

  @Test
  void aRetiringCopyRefusesToLendItselfAtAnInstantThatItWillNeverReach() throws IOException {
    cluster.found(1, 1, "a", "b");
    write("a", 10);
    cluster.disk("b").set(Fault.FAILED_SYNC);
    cluster.addLearner(0, "b");
    cluster.startEpoch(0, "b", List.of("b"));
    ShardHost retiring = cluster.host("a");
    await().atMost(PATIENCE).until(() -> retiring.status().getFirst().role() == Role.RETIRING);

    assertThatThrownBy(
            () -> Futures.await(retiring.leases().lendAt("a", 0, cluster.time() + Times.MINUTE)))
        .isInstanceOfSatisfying(
            FurrowException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  @Test
  void aCopyDropsTheEpochsAndCutsThatTheRegistryLost() throws IOException {
    cluster.found(1, 3, "a", "b", "c");
    write("a", 10);
    byte[] older = cluster.snapshot();
    cluster.makePrimary(0, "b");
    Futures.await(cluster.host("b").write(0, ShardWrite.streamed(TABLE, rows(-5, 5), List.of())));
    assertThat(amountsAt("a", cluster.time())).hasSize(15);

    recoverOnlyA(older);
    write("a", 3);
    write("a", 3);
    assertHoldEverything("a", "b", "c");

    cluster.stop("a");
    cluster.start("a");
    assertHoldEverything("a");
  }

  @Test
  void aRecoveryKeepsTheRowsOfItsLogThatAreNotKnownToBeCommitted() throws IOException {
    cluster.found(1, 3, "a", "b", "c");
    long known = write("a", 10).acceptedAt();
    write("a", 10);
    assertHoldEverything("a");
    cluster.stopAll();
    FileTrees.delete(cluster.dataOf("b"));
    FileTrees.delete(cluster.dataOf("c"));
    cluster.recoverFrom(cluster.snapshot(), known);

    for (String node : List.of("a", "b", "c")) {
      cluster.start(node);
    }
    cluster.makePrimary(0, "a");
    write("a", 3);
    assertHoldEverything("a", "b", "c");
  }

  @Test
  void aRecoveredLogsCutReplacesTheOneThatTheLostMembersMade() throws IOException {
    cluster.found(1, 3, "a", "b", "c");
    write("a", 10);
    Registry cutOff = Registry.restore(cluster.snapshot());
    long known = cutOff.time();
    write("a", 10);
    assertHoldEverything("a", "b", "c");
    cluster.stop("b");
    cluster.stop("c");
    ShardWrite uncut = ShardWrite.streamed(TABLE, nextRows(10), List.of());
    var _ = cluster.host("a").write(0, uncut);
    await().atMost(PATIENCE).until(() -> hasLogged("a", uncut));
    // Its last tick took both writes at once, and before the others took the first.
    var both = new ShardProgress(0, 1, cutOff.position(0) + 2, 0);
    cutOff.apply(known + 1, Actor.CLUSTER, null, new Command.Tick(List.of(both)));

    cluster.stopAll();
    FileTrees.delete(cluster.dataOf("b"));
    FileTrees.delete(cluster.dataOf("c"));
    cluster.recoverFrom(cutOff.snapshot(), known);
    for (String node : List.of("a", "b", "c")) {
      cluster.start(node);
    }
    cluster.makePrimary(0, "a");

    assertHoldEverything("a", "b", "c");
    cluster.stop("a");
    cluster.start("a");
    assertHoldEverything("a");
  }

  @Test
  void aCopyDropsALostEpochsEntryThatWasNeverCut() throws IOException {
    cluster.found(1, 3, "a", "b", "c");
    write("a", 10);
    assertHoldEverything("a", "b", "c");
    byte[] older = cluster.snapshot();
    cluster.stop("c");
    cluster.disk("b").set(Fault.FAILED_SYNC);
    cluster.makePrimary(0, "b");
    ShardWrite lost = ShardWrite.streamed(TABLE, rows(-5, 5), List.of());
    var _ = cluster.host("b").write(0, lost);
    await().atMost(PATIENCE).until(() -> hasLogged("a", lost));

    recoverOnlyA(older);
    write("a", 3);
    assertHoldEverything("a", "b", "c");
  }

  @Test
  void aCopyThatHasFlushedRowsWhichTheRegistryLostStops() throws IOException {
    recoverBehindAFlush();
    cluster.start("b");
    cluster.start("c");
    cluster.makePrimary(0, "b");
    write("b", 1);
    write("b", 1);

    cluster.start("a");

    await()
        .dontCatchUncaughtExceptions()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(failureOf(send("a", 1))).hasMessageContaining("stopping"));
  }

  @Test
  void aWriteToAShardThatHasSplitReachesBothChildrenWithItsMarks() throws IOException {
    cluster.found(1, 3, "a", "b", "c", "d");
    write("d", 100);
    splitTheShard();
    List<LaneMark> marks = List.of(new LaneMark(0, 1, LaneMark.NO_OFFSET, 7, 0));
    Futures.await(cluster.host("d").write(0, ShardWrite.streamed(TABLE, nextRows(100), marks)));
    assertChildrenHoldEverything("b");
    assertThat(List.of(1, 2))
        .allMatch(child -> cluster.host("b").local(child).position(TABLE, 0).nextOffset() == 7);
    assertThat(failureOf(cluster.host("b").awaitReadable(0, cluster.time(), PATIENCE)))
        .hasMessageContaining("has split");

    ShardWrite onward =
        ShardWrite.streamed(TABLE, RowBatch.EMPTY, List.of(new LaneMark(0, 1, 7, 8, 0)));
    Futures.await(cluster.host("d").write(1, onward));
    assertThat(failureOf(cluster.host("d").write(0, onward)).code())
        .as("when only one child stores it")
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void aWriteWithAnIdIsStoredOnceWhetherOrNotItsDeposedPrimaryHadAcceptedIt() throws IOException {
    cluster.found(1, 3, "a", "b", "c", "d");
    write("d", 10);
    cluster.deaf.add("a");
    CompletableFuture<Receipt> accepted = sendWithId("d");
    await().atMost(PATIENCE).until(() -> amountsAt("b", cluster.time()).size() == 20);
    long deposedAfter = cluster.time();
    cluster.deaf.add("d");
    cluster.makePrimary(0, "b");
    CompletableFuture<Receipt> cutOff = sendWithId("d");
    Futures.await(cluster.host("d").logEnd());

    cluster.deaf.remove("d");

    assertThat(Futures.await(accepted).acceptedAt()).isLessThanOrEqualTo(deposedAfter);
    assertThat(Futures.await(cutOff).acceptedAt()).isGreaterThan(deposedAfter);
    assertHoldEverything("b");
  }

  /** Writes have none until an upgrade from 0.4.0 is finished. */
  @Test
  void aWriteWithoutAnIdIsNotSentAgainAfterItsPrimaryIsDeposed() throws IOException {
    cluster.found(1, 3, "a", "b", "c", "d");
    write("d", 10);
    cluster.deaf.add("a");
    ShardWrite write = ShardWrite.streamed(TABLE, nextRows(10), List.of());
    CompletableFuture<Receipt> accepted =
        cluster.host("d").write(0, write.withDeadline(cluster.time() + Times.MINUTE));
    await().atMost(PATIENCE).until(() -> amountsAt("b", cluster.time()).size() == 20);

    cluster.makePrimary(0, "b");

    assertThat(failureOf(accepted).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertHoldEverything("b");
  }

  private CompletableFuture<Receipt> sendWithId(String node) {
    ShardWrite write = ShardWrite.streamed(TABLE, nextRows(10), List.of());
    return cluster.host(node).write(0, write.withId(WriteId.first(UUID.randomUUID())));
  }

  @Test
  void aRetryAfterASplitGetsTheFirstReceiptOrAdmitsToNotKnowing() throws IOException {
    cluster.found(1, 3, "a", "b", "c");
    WriteId id = WriteId.first(UUID.randomUUID());
    WriteId again = id.retriedSince(cluster.time());
    ShardWrite write = ShardWrite.streamed(TABLE, nextRows(50), List.of());
    Receipt first = Futures.await(cluster.host("a").write(0, write.withId(id)));
    splitTheShard();

    assertThat(Futures.await(cluster.host("b").write(0, write.withId(again)))).isEqualTo(first);
    WriteId ancient = new WriteId(UUID.randomUUID(), cluster.time() - Times.HOUR);
    assertThat(
            cluster
                .host("b")
                .write(0, write.withId(ancient))
                .handle((_, why) -> FurrowException.of(why).code())
                .join())
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void aPrimaryThatMissedAWholeSplitNeitherDeniesNorRepeatsAnAcceptedWrite() throws IOException {
    cluster.found(1, 3, "a", "b", "c");
    write("a", 10);
    cluster.deaf.add("a");
    CompletableFuture<Receipt> unanswered = send("a", 10);
    await().atMost(PATIENCE).until(() -> amountsAt("b", cluster.time()).size() == 20);
    cluster.makePrimary(0, "b");
    splitTheShard();
    await().atMost(PATIENCE).until(() -> cluster.retire(0));

    cluster.deaf.clear();

    assertThat(unanswered.handle((_, failure) -> failure).join())
        .as("it was stored a second time")
        .isNotNull();
    assertThat(failureOf(unanswered).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertChildrenHoldEverything("a");
  }

  @Test
  void aSplitThatTheRegistryLostStartsAgainFromTheParent() throws IOException {
    cluster.found(1, 3, "a", "b", "c");
    write("a", 100);
    byte[] older = cluster.snapshot();
    splitTheShard();
    Futures.await(
        cluster.host("a").write(0, ShardWrite.streamed(TABLE, rows(100, 100), List.of())));
    Futures.await(cluster.host("a").local(1).save());

    recoverOnlyA(older);
    cluster.commit(new Command.SplitShards(2));
    cluster.commit(new Command.BeginSplit(0));
    assertChildrenHoldEverything("a");
    splitTheShard();
    write("a", 10);
    assertChildrenHoldEverything("b");
  }

  @Test
  void grandchildrenThatReplayTheirAncestorsLogCountEachHiddenRowOnce() throws IOException {
    cluster.found(1, 3, "a", "b", "c");
    RowBatch rows = nextRows(100);
    TimeRange range = new TimeRange(rows.eventTime(0), rows.eventTime(99) + 1);
    Command begin =
        new Command.BeginLoad("events", LoadState.Kind.LOAD, range, null, List.of(), null);
    long load = cluster.commit(begin).result(Result.LoadChanged.class).id();
    long sealedAt = cluster.commit(new Command.SealLoad(load)).time();
    cluster
        .commit(new Command.PublishLoad(load, sealedAt, LoadReport.EMPTY, 1, false))
        .result(Result.LoadChanged.class);
    Futures.await(cluster.host("a").write(0, ShardWrite.streamed(TABLE, rows, List.of())));
    splitTheShard();
    await().atMost(PATIENCE).until(() -> cluster.retire(0));
    cluster.commit(new Command.SplitShards(4));
    cluster.stop("c");
    for (int shard : List.of(1, 2)) {
      cluster.commit(new Command.BeginSplit(shard));
      cluster.commit(new Command.CommitSplit(shard));
    }
    cluster.start("c");

    long hidden = 0;
    for (int shard : List.of(3, 4, 5, 6)) {
      await().atMost(PATIENCE).until(() -> cluster.host("c").local(shard) != null);
      hidden +=
          Futures.await(cluster.host("c").awaitReadable(shard, cluster.time(), PATIENCE))
              .hiddenRows(TABLE);
    }
    assertThat(hidden).as("the hidden rows").isEqualTo(100);
  }

  private void splitTheShard() {
    Stream.of(new Command.SplitShards(2), new Command.BeginSplit(0), new Command.CommitSplit(0))
        .forEach(cluster::commit);
  }

  private void assertChildrenHoldEverything(String node) {
    long now = cluster.time();
    assertThat(Stream.of(1, 2).flatMap(child -> amountsAt(node, child, now).stream()).sorted())
        .isEqualTo(LongStream.range(0, rowsWritten).boxed().toList());
  }

  private void recoverBehindAFlush() throws IOException {
    cluster.found(1, 3, "a", "b", "c");
    byte[] older = cluster.snapshot();
    long accepted = write("a", 10).acceptedAt();
    Futures.await(Futures.await(cluster.host("a").awaitReadable(0, accepted, PATIENCE)).flush());
    loseAllButA(older);
  }

  private boolean hasLogged(String node, ShardWrite write) throws IOException {
    Path newest = list(cluster.dataOf(node).resolve("wal")).getLast();
    return Files.readString(newest, ISO_8859_1)
        .contains(new String(write.encode(Level.NEWEST), ISO_8859_1));
  }

  private void loseAllButA(byte[] older) throws IOException {
    cluster.stopAll();
    for (String lost : List.of("b", "c")) {
      FileTrees.delete(cluster.dataOf(lost));
      cluster.disk(lost).set(Fault.NONE);
    }
    cluster.recoverFrom(older, Times.NEVER);
  }

  private void recoverOnlyA(byte[] older) throws IOException {
    loseAllButA(older);
    for (String node : List.of("a", "b", "c")) {
      cluster.start(node);
    }
    cluster.makePrimary(0, "a");
  }

  private void writeUntilTrimmed(String... nodes) {
    for (int i = 0; i < 5; i++) {
      write(nodes[0], 2_000);
    }
    for (String node : nodes) {
      Path wal = cluster.dataOf(node).resolve("wal");
      Futures.await(cluster.host(node).awaitReadable(0, cluster.time(), PATIENCE));
      await().atMost(PATIENCE).until(() -> list(wal).isEmpty());
    }
  }

  private Receipt write(String node, int count) {
    return Futures.await(send(node, count));
  }

  private CompletableFuture<Receipt> send(String node, int count) {
    return cluster.host(node).write(0, ShardWrite.streamed(TABLE, nextRows(count), List.of()));
  }

  private RowBatch nextRows(int count) {
    rowsWritten += count;
    return rows(rowsWritten - count, count);
  }

  /** Each row's amount is its number, so a copy's content is a list of numbers. */
  static RowBatch rows(long first, int count) {
    RowBatch.Builder batch = RowBatch.builder(Events.SCHEMA);
    Row row = new Row(1);
    for (long number = first; number < first + count; number++) {
      batch.add(
          row.clear().entity(EntityKey.of(number % 97)).time(number).id(number).set(0, number));
    }
    return batch.build();
  }

  private void assertHoldEverything(String... nodes) {
    long now = cluster.time();
    for (String node : nodes) {
      assertThat(amountsAt(node, now))
          .as(node)
          .isEqualTo(LongStream.range(0, rowsWritten).boxed().toList());
    }
  }

  private List<Long> amountsAt(String node, long time) {
    return amountsAt(node, 0, time);
  }

  private List<Long> amountsAt(String node, int shard, long time) {
    ShardStore store =
        Futures.await(
            cluster
                .host(node)
                .awaitReadable(shard, time, PATIENCE)
                .orTimeout(40, TimeUnit.SECONDS));
    List<Long> amounts = new ArrayList<>();
    Sight sight = Sight.at(time, cluster.catalog()::loadStates);
    store.scan(TABLE, TimeRange.ALL, sight, row -> amounts.add((Long) row.value(0)));
    return amounts.stream().sorted().toList();
  }

  private static FurrowException failureOf(CompletableFuture<?> future) {
    return catchThrowableOfType(FurrowException.class, () -> Futures.await(future));
  }

  private static List<Path> list(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    }
  }
}
