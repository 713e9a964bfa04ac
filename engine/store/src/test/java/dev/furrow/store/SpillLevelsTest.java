package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.FieldType;
import dev.furrow.core.Level;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store flushes the spills that it finds only if its level's release could not read them. */
class SpillLevelsTest {
  private static final int ROWS = 1_000;

  @TempDir private Path folder;
  @AutoClose private Harness harness;

  @BeforeEach
  void open() {
    harness = new Harness(folder);
  }

  @Test
  void thoseOfLevelFiveNeedNoMending() {
    assertThat(rowsFlushedAtRestart(Level.V0_5, Level.V0_5)).isZero();
  }

  @Test
  void norDoLongBatchesOnceTheUpgradeIsFinished() {
    assertThat(rowsFlushedAtRestart(Level.V0_6, Level.V0_6)).isZero();
  }

  @Test
  void longBatchesAreFlushedWhileANodeMayGoBack() {
    assertThat(rowsFlushedAtRestart(Level.V0_6, Level.V0_5)).isEqualTo(ROWS);
    assertThat(folder).isDirectoryNotContaining("glob:**.spill");
  }

  private long rowsFlushedAtRestart(Level written, Level opened) {
    harness.loads.level = written;
    harness.write(
        16,
        0,
        List.of(FieldType.LONG),
        IntStream.range(0, ROWS).mapToObj(i -> Written.row(i % 7, i, (long) i, (long) i)).toList());
    harness.save();
    long digest = harness.store.digest(harness.now);

    harness.loads.level = opened;
    harness.restart();
    harness.save();

    assertThat(harness.store.digest(harness.now)).isEqualTo(digest);
    return harness.store.stats().segmentRows();
  }
}
