package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.FieldType;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A closing skips the tables that have not changed, and a publication is a change. */
class TidyingTest {
  private static final int TABLE = 16;
  private static final List<FieldType> TYPES = List.of(FieldType.STRING);

  @TempDir private Path folder;

  @Test
  void loadsThatWerePublishedSinceTheLastClosingAreMerged() {
    try (Harness harness = new Harness(folder)) {
      List<Long> loads = List.of(stage(harness, 1), stage(harness, 2));
      harness.flush();
      var _ = harness.store.compact().join();
      assertThat(filesEndingIn(".seg")).hasSize(2);

      loads.forEach(load -> harness.loads.publish(load, harness.tick(1)));
      var _ = harness.store.compact().join();
      assertThat(filesEndingIn(".seg")).hasSize(1);
    }
  }

  private static long stage(Harness harness, int time) {
    long load =
        harness.loads.begin(TABLE, LoadState.Kind.LOAD, new TimeRange(time, time + 1), null);
    harness.write(TABLE, load, TYPES, List.of(Written.row(1, time, 1L, "text")));
    return load;
  }

  private String[] filesEndingIn(String suffix) {
    return folder.toFile().list((_, name) -> name.endsWith(suffix));
  }
}
