package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.store.bytes.RadixSort;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RadixSortTest {
  @Test
  void ordersKeysOfEveryWidthAndSign() {
    Random random = new Random(1);
    for (int trial = 0; trial < 1000; trial++) {
      int shift = trial % Long.SIZE;
      long middle = random.nextBoolean() ? 0 : random.nextLong();
      long[] keys = random.longs(random.nextInt(200)).map(key -> middle + (key >> shift)).toArray();
      int[] indexes = IntStream.range(0, keys.length).filter(_ -> random.nextInt(8) > 0).toArray();
      long[] expected = Arrays.stream(indexes).mapToLong(i -> keys[i]).sorted().toArray();

      RadixSort.byKeys(indexes, keys);

      assertThat(Arrays.stream(indexes).mapToLong(i -> keys[i]).toArray()).isEqualTo(expected);
    }
  }
}
