package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.furrow.core.FieldType;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.store.bytes.DirectReads;
import dev.furrow.store.bytes.EntityCache;
import dev.furrow.store.engine.CacheFiller;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CacheFillerTest {
  private static final int TABLE = 17;
  private static final int ENTITIES = 5000;
  private static final List<FieldType> TYPES = Collections.nCopies(20, FieldType.LONG);

  /** In the cache, with values of 4 bytes. */
  private static final int ROW_BYTES = 110;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aViewIsFilledInIfItFitsAndElseLeftToItsReaders(boolean isFlushed, @TempDir Path folder) {
    assumeTrue(DirectReads.ARE_SUPPORTED);
    try (Harness harness = new Harness(folder)) {
      long id = harness.loads.begin(TABLE, LoadState.Kind.LOAD, new TimeRange(0, 10), null);
      Random random = new Random(1);
      List<Written> rows =
          IntStream.range(0, ENTITIES)
              .mapToObj(i -> Written.row(i, 1, 0L, random.longs(20, 0, 1 << 30).boxed().toArray()))
              .toList();
      harness.write(TABLE, id, TYPES, rows);
      harness.loads.publish(id, harness.now);
      if (isFlushed) {
        harness.flush();
      }

      assertThat(filled(harness, ENTITIES * ROW_BYTES / 2)).isZero();
      assertThat(filled(harness, ENTITIES * ROW_BYTES * 3 / 2)).isGreaterThan(ENTITIES * ROW_BYTES);
    }
  }

  private static long filled(Harness harness, int capacity) {
    EntityCache cache = new EntityCache(capacity);
    new CacheFiller(cache)
        .fillRows(List.of(harness.store), new int[] {TABLE}, harness.loads, harness.now);
    return cache.usedBytes();
  }
}
