package dev.furrow.features.fold;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.store.bytes.Buffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ValueCountsTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final ValueCounts counts = new ValueCounts(new FoldAllowance(Long.MAX_VALUE));
  private final SortedMap<Long, Integer> truth = new TreeMap<>();

  @Test
  void savedAndNewKeysAreCountedTogetherInAnyOrder() {
    for (int round = 0; round < 300; round++) {
      counts.clear();
      truth.clear();
      int spread = 1 << random.nextInt(1, 12);
      for (int step = random.nextInt(4); step >= 0; step--) {
        long[] keys = random.longs(1 + random.nextInt(spread), -spread, spread).toArray();
        if (random.nextBoolean()) {
          addSaved(keys);
        } else {
          addNew(keys, Math.ceilDiv(keys.length, 1 << random.nextInt(5)));
        }
      }
      assertThat(counts.at(1).key()).isEqualTo(truth.firstKey());
      assertThat(counts.countCommonest()).isEqualTo(Collections.max(truth.values()));
      Map<Long, Integer> found = new HashMap<>();
      for (int number = counts.countWaiting(); number > 0; number--) {
        found.put(counts.key(number), counts.count(number));
      }
      assertThat(found).isEqualTo(truth);
    }
  }

  private void addNew(long[] keys, int count) {
    counts.addAll(keys, count);
    for (int i = 0; i < count; i++) {
      truth.merge(keys[i], 1, Integer::sum);
    }
  }

  private void addSaved(long[] keys) {
    SortedMap<Long, Integer> saved = new TreeMap<>();
    for (long key : keys) {
      saved.merge(key, 1, Integer::sum);
      truth.merge(key, 1, Integer::sum);
    }
    Buffer bytes = new Buffer();
    long last = 0;
    for (Map.Entry<Long, Integer> entry : saved.entrySet()) {
      bytes.varint(entry.getKey() - last);
      bytes.varint(entry.getValue());
      last = entry.getKey();
    }
    counts.addSaved(new Buffer.Cursor().at(bytes.bytes(), 0), saved.size());
  }
}
