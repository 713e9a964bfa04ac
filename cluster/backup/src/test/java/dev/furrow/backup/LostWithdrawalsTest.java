package dev.furrow.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.Purge;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.Erasure;
import dev.furrow.core.Times;
import dev.furrow.core.backup.RestoreOptions;
import dev.furrow.registry.Command;
import dev.furrow.registry.LastingChanges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The registry is recovered from a disk that lacks an erasure which the archive has. */
class LostWithdrawalsTest {
  private static final long START = Times.parse("2021-03-01T00:00:00Z");

  @AutoClose private RecordedCluster cluster;
  @TempDir private Path folder;
  private long erasedAt;
  private long burnedAt;

  @BeforeEach
  void recover() throws IOException {
    FaultyObjects objects = new FaultyObjects(new Random(1));
    try (var whole =
        new RecordedCluster(
            "original", 1, START, folder.resolve("whole"), new Random(1), objects)) {
      PointWriter writer = whole.newWriter();
      writePoints(whole, writer);
      whole.commit(
          Command.Erase.of(whole.catalog().cluster(), "borrower", EntityKey.of(1), "a letter", 0));
      erasedAt = whole.time();
      whole.define(null, Map.of("events", List.of("risk")), null);
      writePoints(whole, writer);
      burnedAt = whole.time();
    }
    recoverFrom("older", burnedAt, objects);
  }

  private void recoverFrom(String disk, long time, FaultyObjects objects) throws IOException {
    cluster =
        new RecordedCluster("original", 1, START, folder.resolve(disk), new Random(1), objects);
    long known = cluster.time();
    cluster.resumeAt(time);
    cluster.commit(new Command.RecoverRegistry(known, "two disks burned"));
    writePoints(cluster, cluster.newWriter());
  }

  @Test
  void anArchiveThatHasLostRecordsOfThatTimeTakesTheOperatorsWord() {
    assertThat(withdrawn()).hasAtLeastOneElementOfType(Change.AddErasure.class);

    pointsSinceTheErasure().subList(0, 3).forEach(cluster.objects::delete);

    assertThatThrownBy(() -> withdrawn()).hasMessageContaining("despite the lost record:");
  }

  @Test
  void noOneListingHidesTheErasureFromAConfirmationOrARestore() {
    withEachListingEmpty(
        () -> assertThat(withdrawn()).hasAtLeastOneElementOfType(Change.AddErasure.class));
    withEachListingEmpty(
        () ->
            assertThat(restore(cluster.catalog(), cluster.time(), List.of()).allErasures())
                .hasSize(1));
  }

  @Test
  void noOneListingHidesTheNewestPointFromARestoreOrTheNextChapter() {
    var wish = new RestoreOptions("s3://bucket", null, null, null);
    Point.Id newest = new Lineages(cluster.objects).choose(wish).head.id();
    withEachListingEmpty(
        () -> assertThat(new Lineages(cluster.objects).choose(wish).head.id()).isEqualTo(newest));

    BackupObjects archived = new BackupObjects(cluster.objects, cluster.id);
    cluster.pass(1);
    withEachListingEmpty(
        () -> {
          cluster.newWriter().step(RecordedCluster.ARCHIVE.restoreWindow());
          Chapter next = archived.chapters().getLast();
          assertThat(archived.pointBefore(next)).isEqualTo(newest);
          archived.delete(next);
        });
  }

  @Test
  void noOneListingHidesAHoldFromThePrunerOrAnOldChapterFromAPurge() {
    cluster.commit(new Command.ConfirmRestore("done", withdrawn()));
    new BackupObjects(cluster.objects, cluster.id)
        .place(new BackupObjects.Hold(START, Times.NEVER / 100, "restored"));
    List<String> held = lostTimesPoints();
    pruneAfterThreeWindows();

    Duration window = RecordedCluster.ARCHIVE.restoreWindow();
    withEachListingEmpty(
        () -> {
          Pruner.prune(cluster.archive, cluster.catalog(), cluster.time(), window);
          assertThat(lostTimesPoints()).isNotEmpty().isEqualTo(held);
          assertThat(Pruner.keepsAnyFrom(erasedAt, cluster.archive, cluster.id)).isTrue();
        });
  }

  private void withEachListingEmpty(Runnable check) {
    long listing = 0;
    do {
      cluster.objects.emptyListing.set(++listing);
      check.run();
    } while (cluster.objects.emptyListing.getAndSet(0) <= 0);
    assertThat(listing).isGreaterThan(2);
  }

  @Test
  void anErasureFromAfterALeapOfTimeTakesNoRowFromAfterTheRecovery() throws IOException {
    FaultyObjects objects = new FaultyObjects(new Random(1));
    try (var leapt =
        new RecordedCluster(
            "original", 1, START, folder.resolve("leapt"), new Random(1), objects)) {
      PointWriter writer = leapt.newWriter();
      writePoints(leapt, writer);
      leapt.pass(Times.DAY);
      leapt.commit(
          Command.Erase.of(leapt.catalog().cluster(), "borrower", EntityKey.of(1), "a letter", 0));
      writePoints(leapt, writer);
    }
    cluster.close();
    recoverFrom("before the leap", START + Times.HOUR, objects);

    cluster.commit(new Command.ConfirmRestore("done", withdrawn()));

    assertThat(cluster.catalog().allErasures())
        .singleElement()
        .matches(one -> one.at() <= cluster.time());
  }

  @Test
  void aRestoreThatHasTheErasureDoesNotTakeItsRepetitionForAnother() {
    Catalog recovered = cluster.catalog();
    Catalog confirmed = recovered.with(withdrawn());
    var repeated = confirmed.allErasures().getFirst();
    Catalog lost =
        recovered.with(List.of(new Change.AddErasure(repeated.repeatedAt(repeated.at()))));

    assertThat(new LastingChanges(lost, burnedAt, confirmed, List.of()).applied().allErasures())
        .isEqualTo(lost.allErasures());
  }

  @Test
  void whatIsLeftOfItIsThenRepeated() {
    cluster.objects.delete(pointsSinceTheErasure().get(3));

    assertThat(LostWithdrawals.asFarAsRecorded(cluster.catalog(), cluster.objects))
        .hasAtLeastOneElementOfType(Change.AddErasure.class);
  }

  @Test
  void soItIsIfTheLastPointIsTheLostOne() {
    cluster.objects.delete(lostTimesPoints().getLast());

    assertThatThrownBy(() -> withdrawn()).hasMessageContaining("despite the lost record:");
    assertThat(LostWithdrawals.asFarAsRecorded(cluster.catalog(), cluster.objects))
        .hasAtLeastOneElementOfType(Change.AddErasure.class);
  }

  @Test
  void pointsThatWereDamagedBeforeTheRecoveryTakeThatWordToo() {
    List<String> damaged = lostTimesPoints();
    BackupObjects archived = new BackupObjects(cluster.objects, cluster.id);
    archived.chapters().stream().filter(one -> one.start() > burnedAt).forEach(archived::delete);
    for (String key : damaged) {
      cluster.objects.delete(key);
      cluster.objects.putIfAbsent(key, new byte[] {1});
    }
    writePoints(cluster, cluster.newWriter());

    assertThatThrownBy(() -> withdrawn()).hasMessageContaining("despite the lost record:");
  }

  @Test
  void aSecondRecoveryThatLosesTheFirstStillFindsIt() throws IOException {
    try (RecordedCluster first = cluster) {
      recoverFrom("oldest", first.time(), first.objects);
    }

    assertThat(withdrawn()).hasAtLeastOneElementOfType(Change.AddErasure.class);
  }

  @Test
  void aRestoreInPlaceOfTheConfirmationRepeatsIt() {
    long instant = cluster.time();

    Catalog restored = restore(cluster.catalog(), instant, List.of());

    assertThat(restored.allErasures())
        .singleElement()
        .matches(one -> one.at() <= erasedAt && one.since() == instant + 1);
    assertThat(restored.readers().teams()).containsEntry("events", List.of("risk"));
  }

  @Test
  void aRestoreFromBeforeTheConfirmationRepeatsItOnce() {
    Catalog unconfirmed = cluster.catalog();
    long instant = cluster.time();
    cluster.commit(new Command.ConfirmRestore("done", withdrawn()));
    writePoints(cluster, cluster.newWriter());

    assertThat(restore(unconfirmed, instant, List.of()).allErasures()).hasSize(1);
  }

  @Test
  void whatARelativesRecoveryLostIsAskedAboutAndHoldsIfItServed() throws IOException {
    try (var other =
        new RecordedCluster(
            "other", 1, START, folder.resolve("other"), new Random(1), cluster.objects)) {
      assertThatThrownBy(() -> restore(other.catalog(), other.time(), List.of()))
          .hasMessageContainingAll("--served", "erasures");
      assertThat(restore(other.catalog(), other.time(), List.of("original")).allErasures())
          .hasSize(1);
    }
  }

  @Test
  void theRecordOutlastsTheRestoreWindowUntilTheConfirmation() {
    pruneAfterThreeWindows();
    assertThat(withdrawn()).hasAtLeastOneElementOfType(Change.AddErasure.class);

    cluster.commit(new Command.ConfirmRestore("done", withdrawn()));

    pruneAfterThreeWindows();
    assertThat(lostTimesPoints()).isEmpty();
  }

  @Test
  void aRestoreAfterAConfirmationWithoutTheArchiveRepeatsItHoweverLate() {
    cluster.commit(new Command.ConfirmRestore("without the archive: it is away"));
    pruneAfterThreeWindows();

    Catalog restored = restore(cluster.catalog(), cluster.time(), List.of());

    assertThat(restored.allErasures()).hasSize(1);
    assertThat(restored.readers().teams()).containsEntry("events", List.of("risk"));
  }

  @Test
  void theClusterItselfRepeatsItOnceTheArchiveIsBackAndThenPrunes() {
    cluster.commit(new Command.ConfirmRestore("without the archive: it is away"));
    assertThat(LostWithdrawals.areOverdue(Catalog.decode(cluster.catalog().encode()))).isTrue();

    Command again = LostWithdrawals.overdue(cluster.catalog(), cluster.objects);
    cluster.commit(again);
    cluster.commit(again);

    assertThat(cluster.catalog().allErasures()).hasSize(1);
    pruneAfterThreeWindows();
    assertThat(lostTimesPoints()).isEmpty();
  }

  @Test
  void thatGivesNoTeamBackWhatItLostWhileTheArchiveWasBeingRead() {
    cluster.commit(new Command.ConfirmRestore("without the archive: it is away"));
    Command outdated = LostWithdrawals.overdue(cluster.catalog(), cluster.objects);
    cluster.define(null, Map.of("events", List.of("fraud")), null);

    cluster.commit(outdated);

    assertThat(cluster.catalog().readers().teams()).containsEntry("events", List.of("fraud"));
    assertThat(LostWithdrawals.areOverdue(cluster.catalog())).isTrue();
  }

  private void pruneAfterThreeWindows() {
    Duration window = RecordedCluster.ARCHIVE.restoreWindow();
    PointWriter writer = cluster.newWriter();
    for (int i = 0; i < 3; i++) {
      cluster.pass(Times.of(window));
      writePoints(cluster, writer);
    }
    Pruner.prune(cluster.archive, cluster.catalog(), cluster.time(), window);
  }

  private Catalog restore(Catalog catalog, long instant, List<String> served) {
    var wish = new RestoreOptions("s3://bucket", instant, null, null, List.of(), served);
    return Sequel.of(catalog, instant, cluster.objects, wish).catalog();
  }

  @Test
  void theRowsOfAKeyThatCameBackBeforeTheRecoveryAreSpared() {
    long sentAgainAt = cluster.time();

    cluster.commit(new Command.ConfirmRestore("done", withdrawn()));

    long repeatedAt = cluster.catalog().allErasures().getLast().at();
    assertThat(ErasedRows.covers(repeatedAt, erasedAt + 1, sentAgainAt))
        .as("the erasure takes a row from after the key came back")
        .isFalse();
  }

  @Test
  void aPurgeFromBeforeTheConfirmationDoesNotFinishIt() {
    long before = cluster.time();

    cluster.commit(new Command.ConfirmRestore("done", withdrawn()));

    Erasure repeated = Catalog.decode(cluster.catalog().encode()).allErasures().getLast();
    assertThat(purgeAt(before).finishes(repeated)).isFalse();
    assertThat(purgeAt(cluster.time()).finishes(repeated)).isTrue();
  }

  private static Purge purgeAt(long instant) {
    return new Purge(instant, instant, List.of(), Map.of(), instant);
  }

  private List<Change> withdrawn() {
    return LostWithdrawals.of(cluster.catalog(), cluster.objects);
  }

  private List<String> pointsSinceTheErasure() {
    return cluster.objects.keys("backup/points/").stream()
        .filter(key -> timeOf(key) >= erasedAt)
        .sorted()
        .toList();
  }

  private List<String> lostTimesPoints() {
    return pointsSinceTheErasure().stream().filter(key -> timeOf(key) <= burnedAt).toList();
  }

  private static long timeOf(String point) {
    return Long.parseLong(point.substring(point.lastIndexOf('/') + 1));
  }

  private static void writePoints(RecordedCluster of, PointWriter writer) {
    for (int point = 0; point < 8; point++) {
      of.commit(new Command.Tick(List.of()));
      while (!of.uploads.isEmpty()) {
        of.uploads.removeFirst().run();
      }
      writer.step(RecordedCluster.ARCHIVE.restoreWindow());
    }
  }
}
