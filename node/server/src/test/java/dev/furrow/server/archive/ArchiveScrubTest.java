package dev.furrow.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.archive.Archive;
import dev.furrow.archive.ObjectStore;
import dev.furrow.core.FileDigests;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.store.FileSet;
import dev.furrow.store.Rounds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Months of rounds, over an archive in a folder. */
class ArchiveScrubTest {
  private static final int BYTES = 1_000;

  @TempDir Path folder;
  private final Set<String> suspects = new HashSet<>();
  private final List<FileSet.Source> otherCopies = new ArrayList<>();
  private final List<FileSet.File> files = new ArrayList<>();
  private final Map<String, byte[]> contents = new HashMap<>();
  private long time = Times.parse("2027-03-01T00:00:00Z");
  private Archive archive;
  private ArchiveScrub scrub;

  @BeforeEach
  void archiveTwelveFiles() throws IOException {
    Path objects = Files.createDirectory(folder.resolve("archive"));
    archive = new Archive(ObjectStore.at(ArchiveUrl.of(objects)), "test", folder);
    Random random = new Random(1);
    for (int i = 0; i < 12; i++) {
      byte[] bytes = new byte[BYTES];
      random.nextBytes(bytes);
      Path file = Files.write(folder.resolve("run"), bytes);
      String sha256 = FileDigests.of(file);
      archive.upload(sha256, file);
      files.add(new FileSet.File(sha256, BYTES));
      contents.put(sha256, bytes);
    }
    restart();
  }

  @AfterEach
  void close() {
    archive.close();
  }

  @Test
  void aWeeksRoundsFindEveryLostObjectAFewAtATime() {
    List<String> lost = names(0, 8);
    lost.forEach(this::lose);
    passRounds(14);
    assertThat(scrub.lost()).isNotEmpty().hasSizeLessThan(lost.size());
    passRounds(14);
    assertThat(scrub.lost()).hasSameElementsAs(lost);
  }

  @Test
  void aNodeThatRestartsEveryRoundStillComesToEachFile() {
    names(0, 12).forEach(this::lose);
    List<String> found = new ArrayList<>();
    for (int round = 0; round < 28; round++) {
      restart();
      passRounds(1);
      found.addAll(scrub.lost());
    }
    assertThat(found).hasSameElementsAs(names(0, 12));
  }

  @Test
  void theRoundsThatWereMissedAreMadeUp() {
    passRounds(1);
    names(0, 12).forEach(this::lose);
    time += 7 * Times.DAY;
    passRounds(1);
    assertThat(scrub.lost()).hasSize(12);
  }

  @Test
  void damageIsFoundWithin270DaysOrAtOnceIfAReadFailed() {
    List<String> damaged = names(0, 8);
    damaged.forEach(this::damage);
    suspects.add(damaged.getFirst());
    passRounds(1);
    assertThat(scrub.lost()).containsExactly(damaged.getFirst());
    assertThat(suspects).isEmpty();
    passRounds(4 * 270);
    assertThat(scrub.lost()).hasSameElementsAs(damaged);
  }

  @Test
  void aFileIsMendedFromTheOneCopyThatHasItWhole() {
    List<String> harmed = names(0, 2);
    lose(harmed.getFirst());
    damage(harmed.getLast());
    suspects.addAll(harmed);
    otherCopies.add(
        (_, _) -> {
          throw FurrowException.unavailable("the file has been replaced");
        });
    otherCopies.add((_, offset) -> new byte[BYTES - (int) offset]);
    passRounds(1);
    assertThat(scrub.lost()).hasSameElementsAs(harmed);

    otherCopies.add(
        (sha256, offset) -> Arrays.copyOfRange(contents.get(sha256), (int) offset, BYTES));
    passRounds(1);
    assertThat(scrub.lost()).isEmpty();
    for (String sha256 : harmed) {
      assertThat(archive.objects().get(keyOf(sha256))).isEqualTo(contents.get(sha256));
    }
    assertThat(folder.toFile().list()).containsExactlyInAnyOrder("archive", "run");
  }

  private void restart() {
    scrub = new ArchiveScrub("n1", suspects, folder, _ -> otherCopies);
  }

  private void passRounds(int rounds) {
    for (int round = 0; round < rounds; round++) {
      time += Rounds.LENGTH;
      scrub.checkDue(archive, 0, files, time);
    }
  }

  private List<String> names(int from, int to) {
    return files.subList(from, to).stream().map(FileSet.File::sha256).toList();
  }

  private String keyOf(String sha256) {
    List<String> keys = archive.objects().keys("files/" + sha256 + "/");
    assertThat(keys).hasSize(1);
    return keys.getFirst();
  }

  private void lose(String sha256) {
    archive.objects().delete(keyOf(sha256));
  }

  private void damage(String sha256) {
    String key = keyOf(sha256);
    archive.objects().delete(key);
    archive.objects().putIfAbsent(key, new byte[BYTES]);
  }
}
