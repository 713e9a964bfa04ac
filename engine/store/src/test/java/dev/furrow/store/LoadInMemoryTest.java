package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.FieldType;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A load that is counted without a look at its rows gets the report that its run does. */
class LoadInMemoryTest {
  private static final int VIEW = 16;

  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource({
    "2, 10, false, 2",
    "1, 10, false, 1",
    "2, 10, true, 1",
    "2, 25, false, 2",
    "2, 40, false, 1"
  })
  void hasTheSameReportAsOnceFlushed(int entity, long time, boolean retracts, int added) {
    try (Harness harness = new Harness(folder)) {
      long load = harness.loads.begin(VIEW, LoadState.Kind.LOAD, new TimeRange(0, 30), null);
      Written second = Written.row(entity, time, 0L, 8L);
      harness.write(
          VIEW,
          load,
          List.of(FieldType.LONG),
          List.of(Written.row(1, 10, 0L, 7L), retracts ? second.retracted() : second));
      harness.loads.seal(load, harness.now);
      TimeRange streamed = new TimeRange(20, 30);
      LoadComparison inMemory = harness.store.compare(VIEW, load, harness.sight(), streamed);
      harness.flush();

      assertThat(inMemory.added()).isEqualTo(added);
      assertThat(harness.store.compare(VIEW, load, harness.sight(), streamed)).isEqualTo(inMemory);
    }
  }
}
