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
import dev.furrow.registry.Command;
import java.io.IOException;
import java.nio.file.Path;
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
  private long erasedAt;

  @BeforeEach
  void recover(@TempDir Path folder) throws IOException {
    FaultyObjects objects = new FaultyObjects(new Random(1));
    long burnedAt;
    try (var whole =
        new RecordedCluster(
            "original", 1, START, folder.resolve("whole"), new Random(1), objects)) {
      PointWriter writer = whole.newWriter();
      writePoints(whole, writer);
      whole.commit(
          Command.Erase.of(whole.catalog().cluster(), "borrower", EntityKey.of(1), "a letter", 0));
      erasedAt = whole.time();
      writePoints(whole, writer);
      burnedAt = whole.time();
    }
    cluster =
        new RecordedCluster("original", 1, START, folder.resolve("older"), new Random(1), objects);
    long known = cluster.time();
    cluster.resumeAt(burnedAt);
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
  void whatIsLeftOfItIsThenRepeated() {
    cluster.objects.delete(pointsSinceTheErasure().get(3));

    assertThat(LostWithdrawals.asFarAsRecorded(cluster.catalog(), cluster.objects))
        .hasAtLeastOneElementOfType(Change.AddErasure.class);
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
        .filter(key -> Long.parseLong(key.substring(key.lastIndexOf('/') + 1)) >= erasedAt)
        .sorted()
        .toList();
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
