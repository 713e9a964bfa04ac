package dev.furrow.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.furrow.archive.Collector;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.LoadReport;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.Backup;
import dev.furrow.core.backup.RestoreOptions;
import dev.furrow.core.backup.RestorePoint;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.registry.Command;
import dev.furrow.replication.Seed;
import dev.furrow.store.Rounds;
import dev.furrow.store.ShardStore;
import dev.furrow.testing.KnownBug;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreSimulationTest {
  private static final int SHARDS = 3;
  private static final long START = Times.parse("2021-03-01T00:00:00Z");
  private static final Duration WINDOW = RecordedCluster.ARCHIVE.restoreWindow();
  private static final String URL = RecordedCluster.ARCHIVE.url().text();

  @TempDir Path folder;
  private Random random;
  private RecordedCluster cluster;
  private PointWriter leader;
  private PointWriter deposed;
  private Duration window = WINDOW;

  private void found(long seed) throws IOException {
    random = new Random(seed);
    cluster =
        new RecordedCluster(
            "original",
            SHARDS,
            START,
            folder.resolve("original"),
            random,
            new FaultyObjects(random));
    leader = cluster.newWriter();
    deposed = cluster.newWriter();
    settle();
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("furrow.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyInstantOutlivesFailedPutsOutagesAndNewLeaders(long seed) throws IOException {
    found(seed);
    long first = leader.through();

    playWithFaults(400, /* losesLogs= */ false);
    cluster.commit(new Command.SetArchive(ArchiveSettings.parse(URL, null)));
    settle();

    for (long time : instantsFrom(first, 25)) {
      assertRestores(time);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theNewestInstantIsAlwaysThereAndNoOtherIsWrong(long seed) throws IOException {
    found(seed);
    for (int round = 0; round < 8; round++) {
      playWithFaults(80, /* losesLogs= */ true);
      collectGarbage();
      assertThat(scrubEveryChapter(new PointScrub(leader, cluster.id))).isNull();
      assertThat(scrubFully(new PointScrub(leader, cluster.id))).isEmpty();

      Path identity = prepare(null);
      assertSeeds(identity);
      for (long time : instantsFrom(Origin.read(identity).time() - Times.of(WINDOW), 3)) {
        try {
          assertRestores(time);
        } catch (FurrowException e) {
          assertThat(e)
              .hasMessageMatching(
                  ".*(has no record of|is after the archive's|is before the restore window).*");
        }
      }
    }
  }

  @Test
  void anOutageThatOutlastsTheLogLeavesAHoleWhoseEdgesAreNamed() throws IOException {
    found(1);
    long before = leader.through();
    cluster.objects.away = true;
    play(30);
    long during = cluster.time();
    assertThat(leader.problem()).isEqualTo("the archive is away");
    cluster.write(1, LoadState.STREAMED);
    cluster.trimLog(1);
    cluster.objects.away = false;
    settle();

    String refusal = catchThrowable(() -> prepare(during)).getMessage();

    assertThat(refusal).contains("the nearest instants are " + Times.format(before) + " and ");
    assertRestores(before);
    assertRestores(Times.parse(refusal.substring(refusal.lastIndexOf(' ') + 1)));
  }

  @Test
  void theInstantAfterSuchAHoleHasEveryInstantOfItAndTheRefusalSaysSo() throws IOException {
    found(1);
    cluster.objects.away = true;
    long began = cluster.time();
    play(30);
    long during = cluster.time();
    cluster.write(1, LoadState.STREAMED);
    cluster.trimLog(1);
    cluster.forgetRulings();
    cluster.objects.away = false;
    settle();
    String refusal = catchThrowable(() -> prepare(during)).getMessage();
    long next = Times.parse(refusal.substring(refusal.lastIndexOf(' ') + 1));

    assertSeeds(prepare(next), cluster.catalogs.subMap(began, next).keySet());
    assertThat(refusal).contains("--at", "`as_of`");
  }

  /** Returns an instant of it. */
  private long rebuildAPrimaryInAnOutage() {
    cluster.objects.away = true;
    cluster.write(1, LoadState.STREAMED);
    long during = cluster.time();
    cluster.write(1, LoadState.STREAMED);
    cluster.rebuildPrimary(1);
    cluster.write(1, LoadState.STREAMED);
    cluster.objects.away = false;
    return during;
  }

  @Test
  void anotherCopyShipsTheLogThatThePrimaryLacks() throws IOException {
    found(1);
    long during = rebuildAPrimaryInAnOutage();
    settle();

    assertRestores(during);
    assertRestores(leader.through());
  }

  @Test
  void recordingGoesOnIfThatCopyIsDown() throws IOException {
    found(1);
    String primary = cluster.catalog().placement(1).primary();
    for (int shard = 0; shard < SHARDS; shard++) {
      if (!cluster.catalog().placement(shard).primary().equals(primary)) {
        cluster.changePrimary(shard);
      }
    }
    RecordedCluster.NODES.stream().filter(node -> !node.equals(primary)).forEach(cluster.down::add);
    rebuildAPrimaryInAnOutage();
    settle();

    assertRestores(leader.through());
  }

  @Test
  @KnownBug(failsWith = "an instant of the outage")
  void anInstantOfAnOutageIsRestoredThoughNoCopyHasItsLog() throws IOException {
    found(1);
    cluster.objects.away = true;
    cluster.write(1, LoadState.STREAMED);
    long during = cluster.time();
    cluster.write(1, LoadState.STREAMED);
    cluster.trimLog(1);
    cluster.objects.away = false;
    settle();

    assertThat(catchThrowable(() -> assertRestores(during)))
        .as("an instant of the outage")
        .isNull();
  }

  @Test
  void noPointBridgesARecoveryOfTheRegistry() throws IOException {
    found(1);
    cluster.commit(new Command.RecoverRegistry(leader.through() - 1, "two disks burned"));
    long recoveredAt = cluster.time();
    settle();

    assertThatThrownBy(() -> prepare(recoveredAt - 1)).hasMessageContaining("has no record of");
    assertRestores(leader.through());
  }

  @Test
  void pruningBoundsTheArchiveAndKeepsTheWindowAndARestoreUnderWay() throws IOException {
    found(2);
    play(60);
    Path underWay = prepare(leader.through());
    play(600);
    collectGarbage();
    assertSeeds(underWay);
    int held = cluster.objects.objects.size();

    collectGarbage();

    assertThat(cluster.objects.objects.size()).isLessThan(held / 2);
    assertThat(seedsIn(underWay).of(0)).isNull();
    assertRestores(cluster.time() - Times.of(WINDOW));
    assertThatThrownBy(() -> prepare(Origin.read(underWay).time()))
        .hasMessageContaining("before the restore window of 20s");
  }

  @Test
  void aRestoreThatWasGivenUpStopsHoldingAfterTwoDays() throws IOException {
    found(2);
    prepare(leader.through());
    play(300);

    Pruner.prune(cluster.archive, cluster.id, cluster.time() + 2 * Times.DAY, WINDOW);

    assertThat(cluster.objects.keys("backup/holds/")).isEmpty();
  }

  @Test
  void aRevocationOutlastsARestoreToBeforeIt() throws IOException {
    found(3);
    cluster.commit(
        new Command.CreateToken("leaver", "cards", List.of(Role.READER), "1".repeat(64)));
    long employed = cluster.time();
    settle();
    // Not even shards that are held up delay it.
    cluster.late = 1;
    cluster.commit(new Command.RevokeToken("leaver", null));
    leader.step(WINDOW);

    assertThat(catalogIn(prepare(employed)).findToken("leaver").active()).isFalse();
  }

  @Test
  void aLostOrDamagedObjectGivesARefusalOrTheRightRows() throws IOException {
    found(4);
    play(25);
    long time = leader.through();
    int refused = 0;
    for (var object : Map.copyOf(cluster.objects.objects).entrySet()) {
      if (Math.floorMod(object.getValue().length, 2) == 0) {
        cluster.objects.delete(object.getKey());
      } else {
        byte[] damaged = object.getValue().clone();
        damaged[damaged.length / 2] ^= 1;
        cluster.objects.objects.put(object.getKey(), damaged);
      }
      try {
        assertRestores(time);
      } catch (FurrowException e) {
        refused++;
      }
      cluster.objects.objects.put(object.getKey(), object.getValue());
    }
    assertThat(refused).isGreaterThan(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"points", "registry"})
  void aLossInTheLastChapterLeavesEarlierInstantsToBeConfirmed(String kind) throws IOException {
    found(7);
    cluster.commit(
        new Command.CreateToken("leaver", "cards", List.of(Role.READER), "1".repeat(64)));
    settle();
    long before = leader.through();
    assertThat(RestorePoint.read(prepare(before)).nothingLost()).isNotNull();
    leader = cluster.newWriter();
    writeAPoint();
    writeAPoint();
    cluster.objects.delete(newestOf(kind));
    cluster.commit(new Command.RevokeToken("leaver", null));
    writeAPoint();

    Path identity = prepare(before);

    assertThat(catalogIn(identity).findToken("leaver").active()).isFalse();
    assertThat(RestorePoint.read(identity).nothingLost()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"points", "logs"})
  void aRefusalNamesTheLastInstantBeforeALoss(String kind) throws IOException {
    found(8);
    writeAPoint();
    long before = leader.through();
    writeAPoint();
    cluster.objects.delete(newestOf(kind));
    writeAPoint();

    String refusal = catchThrowable(() -> prepare(null)).getMessage();

    assertThat(refusal).contains("has lost", "--at ");
    long named = Times.parse(refusal.substring(refusal.lastIndexOf(' ') + 1));
    assertThat(named).isGreaterThan(before - Times.SECOND);
    assertRestores(named);
  }

  @Test
  void aNewLeaderThatFindsTheLastPointDamagedKeepsTheWindow() throws IOException {
    found(9);
    long early = leader.through();
    play(6);
    cluster.objects.objects.put(newestOf("points"), new byte[9]);
    leader = cluster.newWriter();
    settle();

    assertRestores(early);
    assertSeeds(prepare(null));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noOneLossHidesWhatWasPromised(boolean truncates) throws IOException {
    found(14);
    cluster.commit(
        new Command.CreateToken("leaver", "cards", List.of(Role.READER), "1".repeat(64)));
    settle();
    long employed = leader.through();
    window = Duration.ofDays(1);
    leader = cluster.newWriter();
    writeAPoint();
    cluster.commit(new Command.RevokeToken("leaver", null));
    long revoked = cluster.time();
    while (leader.promised() < revoked) {
      writeAPoint();
    }

    for (var object : new TreeMap<>(cluster.objects.objects).entrySet()) {
      spoil(object.getKey(), truncates ? "truncated" : "lost");
      for (Long at : Arrays.asList(null, employed)) {
        try {
          Path identity = prepareFor(new RestoreOptions(URL, at, null, "a planned move"));
          RestorePoint point = RestorePoint.read(identity);
          if (point.nothingLost() != null) {
            assertThat(catalogIn(identity).findToken("leaver").active())
                .as(object.getKey())
                .isFalse();
            assertThat(point.backup().time()).isGreaterThanOrEqualTo(at == null ? revoked : at);
          }
        } catch (FurrowException e) {
          assertThat(e).as(object.getKey()).hasMessageContaining("has lost");
        }
      }
      cluster.objects.objects.put(object.getKey(), object.getValue());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"lost", "truncated", "flipped"})
  void aFullScrubMendsOrNamesEveryObjectThatARestoreNeeds(String how) throws IOException {
    found(16);
    cluster.write(0, LoadState.STREAMED);
    Futures.await(cluster.store(0).flush());
    play(45);
    settle();
    long time = leader.through();
    var sound = new TreeMap<>(cluster.objects.objects);
    Set<String> kindsNamed = new TreeSet<>();
    int mended = 0;

    for (String key : sound.keySet()) {
      spoil(key, how);
      Set<String> before = Set.copyOf(cluster.objects.keys("files/"));
      PointScrub scrub = new PointScrub(leader, cluster.id);
      if (scrubFully(scrub).isEmpty()) {
        mended += before.containsAll(cluster.objects.keys("files/")) ? 0 : 1;
        assertRestores(time);
      } else {
        assertThat(scrub.problem()).contains("has lost");
        kindsNamed.add(key.replace("backup/", "").split("/", 2)[0]);
      }
      cluster.objects.objects.clear();
      cluster.objects.objects.putAll(sound);
    }

    assertThat(kindsNamed)
        .containsExactly("bases", "chapters", "files", "logs", "points", "registry");
    assertThat(mended).isPositive();
  }

  private List<String> scrubFully(PointScrub scrub) {
    var found = new FullScrub(cluster.archive, cluster.id, this::mend).run();
    return scrub.adopt(found, cluster.objects, cluster.time());
  }

  private void mend(List<Backup.File> files) {
    try {
      for (int shard = 0; shard < SHARDS; shard++) {
        Bases.mend(files, cluster.store(shard), cluster.archive);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @ParameterizedTest
  @CsvSource({"files/,lost", "files/,truncated", "backup/logs/,truncated"})
  void theLeaderFindsAShortObjectUnaskedAndRecordsAfresh(String kind, String how)
      throws IOException {
    found(17);
    cluster.write(0, LoadState.STREAMED);
    Futures.await(cluster.store(0).flush());
    play(45);
    writeAPoint();
    cluster.objects.keys(kind).forEach(key -> spoil(key, how));
    PointScrub scrub = new PointScrub(leader, cluster.id);
    assertThatThrownBy(() -> prepare(null)).hasMessageContaining("has lost");

    scrub.step(cluster.objects, cluster.time(), window);
    play(24);
    settle();

    assertThat(scrub.problem()).contains("has lost");
    assertRestores(leader.through());
  }

  @Test
  void noPointNamesALogThatTheArchiveDoesNotGiveBack() throws IOException {
    found(18);
    cluster.objects.cutsLogs = true;
    writeAPoint();
    long written = cluster.time();
    cluster.objects.cutsLogs = false;
    settle();

    assertRestores(written);
  }

  @Test
  void aDamagedSpillIsNotUploaded() throws IOException {
    found(19);
    writeAPoint();
    Futures.await(cluster.store(0).save());
    try (var files = Files.list(folder.resolve("original/0"))) {
      Path spill = files.filter(file -> file.toString().endsWith(".spill")).findAny().orElseThrow();
      byte[] bytes = Files.readAllBytes(spill);
      bytes[bytes.length / 2] ^= 1;
      Files.write(spill, bytes);
    }
    Bases bases =
        new Bases(cluster.archive, cluster.id, cluster::store, cluster::time, Runnable::run);
    List<ArchivedProgress> tracks = List.of(new ArchivedProgress(0, 0, 0, 0, null));

    bases.newest(tracks.getFirst(), new Order(null, cluster.time(), Times.HOUR, 0, tracks));

    assertThat(bases.problem(tracks)).contains("can't be uploaded", ".spill");
  }

  @Test
  void aFullArchiveRestoresIntoAnother() throws IOException {
    found(20);
    play(30);
    cluster.objects.full = true;
    Path identity = Files.createTempDirectory(folder, "restored");

    new ArchiveRestore(cluster.objects, new RestoreOptions(URL, null, null, null))
        .prepare("moved", true, cluster.time(), identity);

    assertSeeds(identity);
    assertThatThrownBy(() -> prepare(null)).hasMessageContaining("another --archive");
  }

  @Test
  void anErasureThatARecoveryLostStillHoldsInARestore() throws IOException {
    found(21);
    long before = leader.through();
    cluster.commit(
        Command.Erase.of(cluster.catalog().cluster(), "borrower", EntityKey.of(1), "a letter", 0));
    settle();
    try (RecordedCluster burned = cluster) {
      // The same seed gives the same founding, and this disk has nothing after that.
      cluster =
          new RecordedCluster(
              burned.id, SHARDS, START, folder.resolve("survivor"), new Random(21), burned.objects);
      long known = cluster.time();
      cluster.pass(burned.time() - known);
      cluster.commit(new Command.RecoverRegistry(known, "two disks burned"));
    }
    leader = cluster.newWriter();
    settle();

    assertThat(catalogIn(prepare(before)).allErasures()).hasSize(1);
  }

  @Test
  void theConfirmationOfARecoveryWithdrawsAgainWhatTheArchiveHas() throws IOException {
    found(23);
    var hire = new Command.CreateToken("leaver", "cards", List.of(Role.READER), "1".repeat(64));
    cluster.commit(hire);
    cluster.commit(new Command.RevokeToken("leaver", null));
    cluster.commit(
        Command.Erase.of(cluster.catalog().cluster(), "borrower", EntityKey.of(1), "a letter", 0));
    cluster.define(null, Map.of("events", List.of("risk")), null);
    settle();
    long burnedAt = putBack(23);
    cluster.commit(hire);
    long known = cluster.time();
    cluster.resumeAt(burnedAt);
    cluster.commit(new Command.RecoverRegistry(known, "two disks burned"));
    settle();

    cluster.commit(
        new Command.ConfirmRestore("done", LostWithdrawals.of(cluster.catalog(), cluster.objects)));

    assertThat(cluster.catalog().findToken("leaver").active()).isFalse();
    assertThat(cluster.catalog().allErasures())
        .singleElement()
        .matches(one -> one.at() < burnedAt && one.since() > burnedAt);
    assertThat(cluster.catalog().readers().teams()).containsEntry("events", List.of("risk"));
  }

  @Test
  void noPointJoinsTheLogOfMachinesThatWerePutBackToTheOneBefore() throws IOException {
    found(24);
    play(12);
    settle();
    long stoppedAt = putBack(24);
    cluster.resumeAt(stoppedAt);
    window = Duration.ofDays(14);
    cluster.write(0, LoadState.STREAMED);
    settle();

    assertRestores(leader.through());
  }

  /** A short leap stays within a chapter, and a long one has the leapt cluster prune its past. */
  @ParameterizedTest
  @CsvSource({"PT10M,P14D", "PT2H,P14D", "P400D,PT20S", "PT61S,P14D"})
  void aClusterThatIsRecoveredFromBeforeALeapOfTimeIsBackedUp(Duration leap, Duration kept)
      throws IOException {
    found(25);
    window = kept;
    leader = cluster.newWriter();
    play(6);
    settle();
    cluster.pass(Times.of(leap));
    cluster.commit(
        Command.Erase.of(cluster.catalog().cluster(), "borrower", EntityKey.of(1), "a letter", 0));
    play(leap.toMinutes() > 1 ? 150 : 6);
    settle();
    Pruner.prune(cluster.archive, cluster.id, cluster.time(), window);
    List<String> leapt = cluster.objects.keys("");
    putBack(25);
    long known = cluster.time();
    cluster.resumeAt(known + Times.MINUTE);
    cluster.commit(new Command.RecoverRegistry(known, "the machine was put back"));
    long recoveredAt = cluster.time();
    cluster.pass(leap.toMinutes() > 1 ? 0 : Times.MINUTE);
    for (int step = 0; step < 20; step++) {
      writeAPoint();
      finishOne(cluster.uploads);
    }

    assertThat(Origin.read(prepare(null)).time())
        .as("the restored instant")
        .isBetween(recoveredAt, cluster.time());
    assertThat(catalogIn(prepare(null)).allErasures()).hasSize(1);
    assertThatThrownBy(() -> prepare(recoveredAt)).isInstanceOf(FurrowException.class);
    assertThat(LastRecord.of(cluster.objects, cluster.id).witness()).isEqualTo(cluster.witness());

    cluster.commit(
        new Command.ConfirmRestore("done", LostWithdrawals.of(cluster.catalog(), cluster.objects)));
    assertThat(cluster.catalog().allErasures()).hasSize(1);
    leader = cluster.newWriter();
    play(12);
    settle();
    assertRestores(leader.through());
    assertThat(scrubEveryChapter(new PointScrub(leader, cluster.id))).isNull();

    window = WINDOW;
    cluster.pass(3 * Times.DAY); // Past the holds of those restores.
    play(150);
    settle();
    collectGarbage();
    assertThat(Pruner.keepsAnyFrom(recoveredAt, cluster.archive, cluster.id)).isFalse();
    assertThat(cluster.objects.keys("backup/")).doesNotContainAnyElementsOf(leapt);
    assertThat(cluster.objects.keys("roots/")).doesNotContainAnyElementsOf(leapt);
    assertRestores(leader.through());
  }

  /** Goes on from the founding, which the same seed repeats. Returns how far it had come. */
  private long putBack(long seed) throws IOException {
    try (RecordedCluster later = cluster) {
      cluster =
          new RecordedCluster(
              later.id, SHARDS, START, folder.resolve("older"), new Random(seed), later.objects);
      leader = cluster.newWriter();
      return later.time();
    }
  }

  @Test
  void aFullScrubReadsAnArchivedRunThatOnlyABaseStillNames() throws IOException {
    found(22);
    cluster.write(0, LoadState.STREAMED);
    settle();
    Path run = folder.resolve("run");
    Backup.File replaced = Backup.File.write(run, out -> out.write(new byte[9]));
    cluster.archive.upload(replaced.sha256(), run);
    var objects = new BackupObjects(cluster.objects, cluster.id);
    Base base = Lineage.of(objects).head.tracks().getFirst().base();
    var contents = new Base.Contents(objects.contentsOf(base).files(), List.of(replaced));
    cluster.objects.delete("backup/bases/" + cluster.id + "/" + base.name());
    objects.putContents(base, contents);
    assertThat(scrubFully(new PointScrub(leader, cluster.id))).isEmpty();

    spoil(cluster.objects.keys("files/" + replaced.sha256() + "/").getFirst(), "flipped");

    assertThat(scrubFully(new PointScrub(leader, cluster.id))).containsExactly(replaced.sha256());

    spoil(cluster.objects.keys("files/" + replaced.sha256() + "/").getFirst(), "lost");
    assertThat(RestorePoint.read(prepare(null)).doubt()).contains(replaced.sha256());
  }

  private void spoil(String key, String how) {
    byte[] bytes = cluster.objects.objects.remove(key).clone();
    if (how.equals("truncated")) {
      cluster.objects.objects.put(key, Arrays.copyOf(bytes, bytes.length / 2));
    } else if (how.equals("flipped")) {
      bytes[bytes.length / 2] ^= 1;
      cluster.objects.objects.put(key, bytes);
    }
  }

  @Test
  void othersFilesAmongTheBackupsAreLeftAlone() throws IOException {
    found(15);
    play(30);
    for (String key : cluster.objects.keys("backup/")) {
      for (int end = key.indexOf('/'); end > 0; end = key.indexOf('/', end + 1)) {
        cluster.objects.putIfAbsent(key.substring(0, end) + "/README.txt", new byte[1]);
      }
    }
    leader = cluster.newWriter();
    play(6);
    collectGarbage();
    Pruner.deleteStrays(START, cluster.archive, cluster.id);

    assertSeeds(prepare(null));
  }

  @Test
  void aLostOpeningCutsOffNoEarlierChapter() throws IOException {
    found(10);
    long early = leader.through();
    leader = cluster.newWriter();
    play(6);
    String opening = newestOf("chapters");
    leader = cluster.newWriter();
    play(6);
    cluster.objects.delete(opening);

    assertRestores(early);
  }

  @ParameterizedTest
  @ValueSource(strings = {"points", "logs", "registry", "chapters", "bases"})
  void theScrubReportsALossAndHasRecordingStartAfresh(String kind) throws IOException {
    found(11);
    window = Duration.ofDays(1);
    leader = cluster.newWriter();
    play(12);
    writeAPoint();
    cluster.objects.delete(newestOf(kind));
    writeAPoint();
    PointScrub scrub = new PointScrub(leader, cluster.id);

    scrub.step(cluster.objects, cluster.time(), window);
    play(24);
    settle();

    assertThat(scrub.problem()).contains("has lost");
    assertRestores(leader.through());
  }

  @ParameterizedTest
  @ValueSource(strings = {"points", "logs", "registry"})
  void theScrubReportsALossInAnOldChapterUntilItIsPutBack(String kind) throws IOException {
    found(12);
    writeAPoint();
    String key = newestOf(kind);
    play(50);
    byte[] copy = cluster.objects.objects.remove(key);
    PointScrub scrub = new PointScrub(leader, cluster.id);
    assertSeeds(prepare(null));

    assertThat(scrubEveryChapter(scrub)).contains("has lost");
    cluster.objects.objects.put(key, copy);
    assertThat(scrubEveryChapter(scrub)).isNull();
  }

  @Test
  void aDamagedRunThatEveryBaseNamesIsUploadedAgainWithinAWeek() throws IOException {
    found(13);
    cluster.write(0, LoadState.STREAMED);
    Futures.await(cluster.store(0).flush());
    passRounds(40);
    for (String key : cluster.objects.keys("files/")) {
      cluster.objects.objects.get(key)[0] ^= 1;
    }

    passRounds(Bases.ROUNDS_TO_READ_ALL);

    assertSeeds(prepare(null));
  }

  private void passRounds(int count) {
    for (int round = 0; round < count; round++) {
      cluster.pass(Rounds.LENGTH);
      for (int step = 0; step < 2 * SHARDS; step++) {
        cluster.pass(0);
        leader.step(window);
        finishOne(cluster.uploads);
      }
    }
  }

  @Test
  void aLongerWindowDoesNotMakeWhatWasPrunedALoss() throws IOException {
    found(2);
    for (int round = 0; round < 10; round++) {
      window = WINDOW;
      play(100);
      collectGarbage();
      window = WINDOW.multipliedBy(100);
      assertThat(scrubEveryChapter(new PointScrub(leader, cluster.id))).isNull();
    }
  }

  private String scrubEveryChapter(PointScrub scrub) {
    for (int turn = cluster.objects.keys("backup/chapters/").size(); turn > 0; turn--) {
      scrub.step(cluster.objects, cluster.time() - turn * PointScrub.pause(window), window);
    }
    return scrub.problem();
  }

  private void writeAPoint() {
    cluster.write(0, LoadState.STREAMED);
    leader.step(window);
  }

  private String newestOf(String kind) {
    return kind.equals("logs")
        ? Lineage.of(new BackupObjects(cluster.objects, cluster.id))
            .head
            .stretches()
            .getLast()
            .object()
        : cluster.objects.keys("backup/" + kind + "/").getLast();
  }

  @Test
  void aPointTakesOnePutForEachNodeAndOneMore() throws IOException {
    found(5);
    leader = cluster.newWriter();
    Duration longWindow = Duration.ofDays(1);
    cluster.write(0, LoadState.STREAMED);
    leader.step(longWindow);
    IntStream.range(0, SHARDS).forEach(shard -> cluster.write(shard, LoadState.STREAMED));
    cluster.objects.puts = 0;

    leader.step(longWindow);

    assertThat(leader.through()).isEqualTo(cluster.time());
    assertThat(cluster.objects.puts).isEqualTo(RecordedCluster.NODES.size() + 1);
  }

  @Test
  void twoClustersInOneArchiveAreNotGuessedBetween() throws IOException {
    found(6);
    try (RecordedCluster first = cluster) {
      cluster =
          new RecordedCluster(
              "other", SHARDS, START, folder.resolve("other"), random, first.objects);
    }
    leader = cluster.newWriter();
    settle();

    assertThatThrownBy(() -> prepare(null))
        .hasMessageContainingAll("--from-cluster original", "--from-cluster other");
    assertSeeds(prepareFor(new RestoreOptions(URL, null, "other", null)));
  }

  private void play(int steps) {
    for (int i = 0; i < steps; i++) {
      work();
      if (i % 3 == 0) {
        leader.step(window);
        finishOne(cluster.uploads);
      }
    }
  }

  private void work() {
    Load pending = cluster.catalog().pendingLoads().stream().findAny().orElse(null);
    int shard = random.nextInt(SHARDS);
    if (random.nextInt(3) > 0) {
      boolean stages = pending != null && random.nextBoolean();
      cluster.write(shard, stages ? pending.id() : LoadState.STREAMED);
    } else if (pending == null) {
      cluster.commit(
          new Command.BeginLoad(
              "events", LoadState.Kind.PATCH, TimeRange.ALL, null, List.of(), null));
    } else if (pending.state().sealedAt() == Times.NEVER) {
      cluster.commit(new Command.SealLoad(pending.id()));
    } else {
      cluster.commit(
          new Command.PublishLoad(pending.id(), cluster.time(), LoadReport.EMPTY, 1, false));
      if (random.nextInt(3) == 0) {
        cluster.commit(new Command.RevertLoad(pending.id(), "the wrong file"));
      }
    }
  }

  private void playWithFaults(int steps, boolean losesLogs) {
    cluster.objects.failing = 0.04;
    cluster.late = 0.15;
    for (int i = 0; i < steps; i++) {
      int shard = random.nextInt(SHARDS);
      switch (random.nextInt(40)) {
        case 0 -> cluster.changePrimary(shard);
        case 1 -> cluster.restart(RecordedCluster.NODES.get(shard % 2));
        case 2 -> {
          deposed = leader;
          leader = cluster.newWriter();
        }
        case 3, 4 -> deposed.step(WINDOW);
        case 5, 6, 7, 8 -> cluster.objects.away = random.nextInt(6) == 0;
        case 9 -> finishOne(cluster.objects.latePuts);
        case 10 -> Futures.await(cluster.store(shard).flush());
        case 11 -> {
          if (losesLogs && random.nextBoolean()) {
            cluster.trimLog(shard);
          } else if (losesLogs) {
            cluster.forgetRulings();
          }
        }
        case 12, 13, 14, 15, 16 -> finishOne(cluster.lateAnswers);
        default -> play(1 + random.nextInt(2));
      }
    }
    cluster.objects.failing = cluster.late = 0;
    cluster.objects.away = false;
  }

  private void finishOne(List<Runnable> waiting) {
    if (!waiting.isEmpty()) {
      waiting.remove(random.nextInt(waiting.size())).run();
    }
  }

  /** Without faults, the archive must come to have everything. */
  private void settle() {
    long wanted = cluster.time();
    for (int i = 0; i < 100 && leader.through() < wanted; i++) {
      cluster.commit(new Command.Tick(List.of()));
      finishOne(cluster.uploads);
      finishOne(cluster.lateAnswers);
      leader.step(window);
    }
    assertThat(leader.through()).isGreaterThanOrEqualTo(wanted);
  }

  private void collectGarbage() {
    Pruner.prune(cluster.archive, cluster.id, cluster.time(), WINDOW);
    Collector.collect(cluster.objects, cluster.time(), 0, List.of());
    Collector.collect(cluster.objects, cluster.time(), 0, List.of());
  }

  /** Entries' times, and the instants just before. */
  private List<Long> instantsFrom(long first, int count) {
    List<Long> times = List.copyOf(cluster.catalogs.tailMap(first, false).keySet());
    return random.ints(count, 0, times.size()).boxed().toList().stream()
        .map(index -> times.get(index) - random.nextInt(2))
        .toList();
  }

  private void assertRestores(long time) throws IOException {
    Path identity = prepare(time);
    assertThat(Origin.read(identity).time()).isEqualTo(time);
    assertSeeds(identity);
  }

  private Path prepare(Long at) throws IOException {
    return prepareFor(new RestoreOptions(URL, at, null, null));
  }

  private Path prepareFor(RestoreOptions options) throws IOException {
    Path identity = Files.createTempDirectory(folder, "restored");
    new ArchiveRestore(cluster.objects, options)
        .prepare("" + identity.getFileName(), false, cluster.time(), identity);
    return identity;
  }

  private ArchiveSeeds seedsIn(Path identity) throws IOException {
    return ArchiveSeeds.of(
        identity, cluster::time, _ -> cluster.objects, Duration.ZERO, _ -> false);
  }

  private static Catalog catalogIn(Path identity) throws IOException {
    return Catalog.decode(RestorePoint.read(identity).catalogIn(identity));
  }

  /** Builds every shard, compares it with the original, and ends the restore. */
  private void assertSeeds(Path identity) throws IOException {
    assertSeeds(identity, List.of());
  }

  private void assertSeeds(Path identity, Iterable<Long> earlierInstants) throws IOException {
    Backup backup = RestorePoint.read(identity).backup();
    long time = backup.time();
    Catalog catalog = catalogIn(identity);
    assertThat(catalog.encode()).isEqualTo(cluster.catalogs.floorEntry(time).getValue().encode());
    for (int shard = 0; shard < SHARDS; shard++) {
      assertThat(backup.shards().get(shard).position()).isEqualTo(cluster.positionAt(shard, time));
      if (cluster.positionAt(shard, time) > 0) {
        Seed seed = seedsIn(identity).of(shard);
        Path copy = Files.createTempDirectory(identity, "shard");
        seed.copyTo(copy);
        try (ShardStore store = cluster.storage.open(copy, catalog::loadStates, _ -> {})) {
          seed.replayInto(
              store,
              (position, at, payload) -> store.apply(position, at, ShardWrite.decode(payload)));
          assertThat(store.digest(time)).isEqualTo(cluster.store(shard).digest(time));
          for (long earlier : earlierInstants) {
            assertThat(store.digest(earlier)).isEqualTo(cluster.store(shard).digest(earlier));
          }
        }
      }
    }
    seedsIn(identity).releasePoints();
  }
}
