package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.core.Times.HOUR;
import static dev.furrow.core.Times.MINUTE;
import static dev.furrow.features.Shard.START;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.Times;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.bytes.LocalFile;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which files of summaries and checkpoints are written, and how large they get. */
class DerivedFilesTest {
  private static final int FILE_BYTES = 2 << 10;
  private static final int BORROWERS = 8;
  private static final int PER_DAY = 360;
  private static final int DAYS = 12;

  @TempDir private Path folder;
  private Shard shard;

  @BeforeEach
  void fill() {
    shard = new Shard(folder, START, FILE_BYTES);
    shard.define(RandomLending.SOURCE);
    define("old", "n: {agg: count, window: 3d}, total: {agg: sum, of: amount, window: 11d}");
    for (int borrower = 0; borrower < BORROWERS; borrower++) {
      String event =
          "{\"borrower\": " + borrower + ", \"id\": %d, \"time\": \"%s\", \"amount\": %d}";
      shard.stream(
          "events",
          IntStream.range(0, DAYS * PER_DAY)
              .mapToObj(i -> event.formatted(i, Times.format(START - (i + 1) * 4L * MINUTE), i))
              .collect(joining("\n")));
    }
    shard.summarise();
  }

  @AfterEach
  void close() {
    shard.close();
  }

  @Test
  void aSummaryIsCutIntoFilesOfBoundedSize() {
    assertThat(files(".summary")).hasSizeGreaterThan(8);
    assertThat(files(".summary").values()).allMatch(bytes -> bytes < 3 * FILE_BYTES);
    shard.restart();
    assertThat(summariesRead("old@v1:n", "old@v1:total")).isOne();
  }

  @Test
  void aSummaryThatLacksAnyOfItsFilesIsDropped() {
    int all = files(".summary").size();
    for (int lost = 0; lost < all; lost++) {
      File file = sorted(".summary").get(lost);
      shard.restart(() -> assertThat(file.delete()).isTrue());
      assertThat(files(".summary")).hasSizeLessThan(all - 1);
      summariesRead("old@v1:n", "old@v1:total");
      shard.summarise();
    }
  }

  @Test
  void aNewViewRewritesNothingAndGetsOnlyTheDaysThatItReaches() {
    Map<String, Long> before = files("");
    long reachable = shard.checkpoints.verify(shard.store, 1, new Random(1)).checked();
    define("new", "most: {agg: max, of: amount, window: 3d}");
    assertThat(files("")).containsAllEntriesOf(before);
    assertThat(bytes(".checkpoints-1")).isPositive().isLessThan(bytes(".checkpoints") / 2);
    assertThat(shard.summaries.areLacking(shard.store)).isFalse();
    assertThat(shard.checkpoints.verify(shard.store, 1, new Random(1)))
        .isEqualTo(new Checkpoints.Verification(reachable, 0));

    for (int step = 0; step < 4; step++) {
      assertThat(summariesRead("old@v1:n", "new@v1:most")).isEqualTo(2);
      assertThat(summariesRead("new@v1:most")).isOne();
      shard.advanceTo(shard.now() + 7 * HOUR);
      shard.restart();
      assertThat(shard.buildCheckpoints()).isZero();
      assertThat(shard.summaries.needSupplements(shard.store)).isFalse();
    }
    shard.summarise();
    assertThat(summariesRead("old@v1:n", "new@v1:most")).isOne();
  }

  @Test
  void aSegmentThatServingHasLeftBehindGetsNothing() {
    shard.advanceTo(START + 40 * DAY);
    shard.apply(view("new", "most: {agg: max, of: amount, window: 30d}"));
    assertThat(shard.checkpoints.progress(shard.store).complete()).isTrue();
    assertThat(shard.buildCheckpoints()).isZero();
  }

  @Test
  void manyNewViewsLeaveFewFiles() {
    for (int view = 0; view < 20; view++) {
      define("new" + view, "n: {agg: count, where: 'amount > %d', window: 5d}".formatted(view));
    }
    assertThat(summariesRead("old@v1:n", "new0@v1:n", "new19@v1:n")).isEqualTo(3);
    assertThat(files(".checkpoints-" + Sidecars.MAX_FILES)).isEmpty();
    assertThat(shard.checkpoints.verify(shard.store, 1, new Random(1)).wrong()).isZero();
    assertThat(shard.summaries.areLacking(shard.store)).isTrue();
  }

  @Test
  void checkpointsThatAMergeDeletesDuringACheckAreNoMismatch() {
    List<File> checked = sorted(".checkpoints");
    // The first draw comes once the check holds a segment, and before it reads a checkpoint.
    RandomGenerator merging =
        () -> {
          if (checked.getFirst().exists()) {
            shard.stream(
                "events",
                "{\"borrower\": 0, \"id\": -1, \"time\": \"%s\"}".formatted(Times.format(START)));
            shard.flush();
            while (checked.stream().anyMatch(File::exists)) {
              shard.compact();
            }
            crowdOutMappedFiles();
          }
          return 0;
        };
    assertThat(shard.checkpoints.verify(shard.store, 1, merging).wrong()).isZero();
    assertThat(checked).isNotEmpty().noneMatch(File::exists);
  }

  /** Twice as many as a process keeps mapped, since one that was read gets a second chance. */
  private void crowdOutMappedFiles() {
    File any = sorted(".summary").getFirst();
    List<LocalFile> crowd = new ArrayList<>();
    try {
      while (crowd.size() <= 2 * 16_384) {
        crowd.add(LocalFile.mapped(any.toPath(), new Health()));
        crowd.getLast().holdOpen();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      crowd.forEach(LocalFile::close);
    }
  }

  /** How many summaries each borrower's read took, having checked its values against the rows. */
  private long summariesRead(String... refs) {
    Plan plan = shard.plan(refs);
    Plan fromRows = Plan.compileWithTimes(shard.catalog(), plan.refs());
    long before = Evaluator.summarisedScans();
    for (int borrower = 0; borrower < BORROWERS; borrower++) {
      List<String> expected = Shard.shown(shard.read(fromRows, borrower, shard.now(), shard.now()));
      assertThat(Shard.shown(shard.readWaiting(plan, borrower)))
          .isEqualTo(expected)
          .doesNotContain("not_available");
    }
    return (Evaluator.summarisedScans() - before) / BORROWERS;
  }

  private Map<String, Long> files(String ending) {
    return sorted(ending).stream().collect(Collectors.toMap(File::getName, File::length));
  }

  private long bytes(String ending) {
    return sorted(ending).stream().mapToLong(File::length).sum();
  }

  private List<File> sorted(String ending) {
    return Arrays.stream(folder.toFile().listFiles((_, name) -> name.endsWith(ending)))
        .sorted(Comparator.comparingLong(File::length))
        .toList();
  }

  private void define(String name, String features) {
    shard.define(view(name, features));
  }

  private static String view(String name, String features) {
    return "views: [{name: %s, version: 1, team: cards, source: events, features: {%s}}]"
        .formatted(name, features);
  }
}
