package dev.furrow.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlushTurnsTest {
  private static final int RETAINED_FILES = 16;

  private final FlushTurns turns = new FlushTurns();

  @ParameterizedTest
  @ValueSource(ints = {12, 16, 96, 100})
  void shardsFlushApartAndTheLogStaysBounded(int shards) {
    long[] oldestFile = new long[shards];
    for (long file = RETAINED_FILES; file < 200; file++) {
      long excess = file - RETAINED_FILES + 1;
      NavigableSet<Integer> waiting = new TreeSet<>();
      IntStream.range(0, shards).filter(shard -> oldestFile[shard] < excess).forEach(waiting::add);

      List<Integer> flushed = turns.take(waiting, shards, excess, false, 0);

      assertThat(flushed).hasSizeLessThanOrEqualTo(shards / RETAINED_FILES + 1);
      for (int shard : flushed) {
        assertThat(file - oldestFile[shard]).isLessThan(2 * RETAINED_FILES);
        oldestFile[shard] = file;
      }
    }
    assertThat(oldestFile).doesNotContain(0);
  }

  @Test
  void aShardThatCannotFlushHoldsUpNoOtherInAQuietLog() {
    NavigableSet<Integer> waiting = new TreeSet<>(List.of(3, 7));

    assertThat(turns.take(waiting, 12, 1, false, 0)).containsExactly(3);
    assertThat(turns.take(waiting, 12, 1, false, 1_000)).isEmpty();
    assertThat(turns.take(waiting, 12, 1, false, 2_000)).containsExactly(7);
    assertThat(turns.take(waiting, 12, 1, false, 4_000)).containsExactly(3);
  }

  @Test
  void allFlushTogetherForAPurgeButNotAtEveryTick() {
    NavigableSet<Integer> waiting = new TreeSet<>(List.of(3, 7, 9));

    assertThat(turns.take(waiting, 12, 1, true, 0)).containsExactly(3, 7, 9);
    assertThat(turns.take(waiting, 12, 1, true, 1_000)).isEmpty();
    assertThat(turns.take(waiting, 12, 1, true, 2_000)).containsExactly(3, 7, 9);
  }
}
