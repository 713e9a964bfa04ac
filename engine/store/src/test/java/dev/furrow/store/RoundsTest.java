package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.Times;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The memory that a node has for tails counts on its shards taking turns. */
class RoundsTest {
  private static final int SHARDS = 24;

  @Test
  void tailsAreNeverMuchOverHalfFullTogether() {
    for (long now = 9 * Times.DAY; now < 10 * Times.DAY; now += 7 * Times.SECOND) {
      long ages = 0;
      for (int shard = 0; shard < SHARDS; shard++) {
        Rounds rounds = Rounds.of(shard);
        ages += now - rounds.lastDue(now);
        assertThat(rounds.servedUntil(rounds.lastDue(now))).isGreaterThan(now + Times.HOUR);
      }
      assertThat(ages / SHARDS).isLessThan(Rounds.LENGTH * 53 / 100);
    }
  }

  @Test
  void shardsThatGetLateRowsTogetherSaveApartAndThenOnceAMinute() {
    long since = 20_000 * Times.DAY;
    long[] saves =
        IntStream.range(0, 12).mapToLong(shard -> Rounds.of(shard).saveOf(since)).toArray();
    for (int shard = 0; shard < saves.length; shard++) {
      assertThat(Rounds.of(shard).saveOf(saves[shard] + Times.SECOND))
          .isEqualTo(saves[shard] + Times.MINUTE);
    }
    Arrays.sort(saves);
    for (int i = 1; i < saves.length; i++) {
      assertThat(saves[i] - saves[i - 1]).isBetween(4 * Times.SECOND, 6 * Times.SECOND);
    }
  }
}
