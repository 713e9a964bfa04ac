package dev.furrow.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ShardMapTest {
  @Test
  void everyMapGivesEachHashToOneShardWithinItsAncestors() {
    for (int founded : List.of(1, 2, 3, 7, 12, 1000)) {
      for (int splits = 0; splits < 100; splits++) {
        ShardMap map = new ShardMap(founded, splits);
        assertThat(map.ids()).hasSize(founded + splits);
        long next = 0;
        for (int shard : map.inHashOrder()) {
          HashRange range = map.rangeOf(shard);
          assertThat(range.first()).isEqualTo(next);
          for (long hash : List.of(range.first(), range.last())) {
            assertThat(map.shardOf(hash)).isEqualTo(shard);
            assertThat(map.ancestorsOf(shard))
                .allMatch(old -> map.hasSplit(old) && map.rangeOf(old).contains(hash));
          }
          assertThat(map.childrenOf(shard)).allMatch(child -> map.parentOf(child) == shard);
          next = range.last() + 1;
        }
        assertThat(next).isZero();
      }
    }
  }

  @Test
  void aShardThatHasSplitStandsForItsDescendants() {
    ShardMap map = new ShardMap(2, 3);
    assertThat(map.heirsOf(0)).containsExactly(6, 7, 3);
    assertThat(map.outside(List.of(0, 4))).containsExactly(5);
  }

  /** Stored data, and the clients of release 0.3.0, go by equal ranges. */
  @Test
  void theFirstMapAndEachDoublingHaveEqualRanges() {
    for (int count : List.of(12, 24, 48)) {
      ShardMap map = new ShardMap(12, count - 12);
      List<Integer> ordered = map.inHashOrder();
      assertThat(new SplittableRandom(count).longs(10_000))
          .allMatch(hash -> map.shardOf(hash) == ordered.get(EntityKey.shardOf(hash, count)));
    }
  }
}
