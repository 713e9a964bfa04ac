package dev.furrow.features.fold;

import dev.furrow.features.expr.Types;
import dev.furrow.features.fold.Circuit.Literals;
import dev.furrow.features.fold.Circuit.Thresholds;
import dev.furrow.store.Block;
import dev.furrow.store.block.Columns;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;

/**
 * Sets the input wires of a {@link Circuit}. It belongs to one thread. Narrow columns go to the
 * {@link VectorKernels}, and the loops here take any values on any processor.
 */
final class Comparer {
  /** With more keys than this, one search for each row beats a pass of vectors for each key. */
  private static final int MAX_PASSES = 48;

  private static final int FEW_KEYS = 12;

  /** Most dictionaries have no more codes than this. */
  private static final int FIRST_CODES = 1024;

  /** The difference of two numbers under this magnitude fits a long. */
  private static final long SMALL = 1L << 62;

  private final int[] narrowKeys = new int[MAX_PASSES];
  private final int[] reached = new int[Long.SIZE];
  private final int[] classesByCode = new int[FIRST_CODES];
  private final Int2IntOpenHashMap classesByLaterCode = new Int2IntOpenHashMap();

  /** All zero between calls. */
  private long[] buckets = {};

  /** Sets the wires that say which rows reach each key. */
  void compare(Thresholds input, FoldColumn column, Wires wires) {
    long[] keys = input.keys();
    if (column.isNarrow() && input.orderMask() == 0 && input.wires().length <= MAX_PASSES) {
      for (int i = 0; i < input.wires().length; i++) {
        narrowKeys[i] = Math.clamp(keys[i], -Block.NARROW, Block.NARROW) - 1;
      }
      VectorKernels.over(column, narrowKeys, input.wires(), wires);
      return;
    }
    boolean isPlain =
        input.orderMask() == 0
            && input.wires().length <= FEW_KEYS
            && keys[0] > -SMALL
            && keys[keys.length - 1] < SMALL;
    for (int word = 0; word < Bits.words(column.size()); word++) {
      if (!isPlain || !subtract(input, column, word, wires)) {
        rank(input, column, word, wires);
      }
    }
  }

  /** Sets the wires that say which rows equal each literal. */
  void match(Literals input, FoldColumn column, Wires wires) {
    if (column.isNarrow() && input.wires().length <= MAX_PASSES) {
      for (int i = 0; i < input.wires().length; i++) {
        narrowKeys[i] = column.dictionary().codeOf(input.texts()[i]);
      }
      VectorKernels.equal(column, narrowKeys, input.wires(), wires);
      return;
    }
    Arrays.fill(classesByCode, 0, Math.clamp(column.dictionary().size(), 1, FIRST_CODES), 0);
    classesByLaterCode.clear();
    for (int i = 0; i < input.texts().length; i++) {
      int code = column.dictionary().codeOf(input.texts()[i]);
      if (code >= FIRST_CODES) {
        classesByLaterCode.put(code, i + 1);
      } else if (code >= 0) {
        classesByCode[code] = i + 1;
      }
    }
    for (int word = 0; word < Bits.words(column.size()); word++) {
      classify(input, column, word, wires);
    }
  }

  /**
   * Reads each row's bit off the sign of its difference from the key, for two keys at a time.
   * Returns false if a value is so large that a difference may have overflowed.
   */
  private static boolean subtract(Thresholds input, FoldColumn column, int word, Wires wires) {
    long[] values = column.longs();
    int first = word << 6;
    int end = Bits.endOf(word, column.size());
    int last = input.wires().length - 1;
    long large = 0;
    for (int i = 0; i <= last; i += 2) {
      int j = Math.min(i + 1, last);
      long oneKey = input.keys()[i];
      long otherKey = input.keys()[j];
      long belowOne = 0;
      long belowOther = 0;
      for (int row = end - 1; row >= first; row--) {
        long value = values[row];
        large |= value + SMALL;
        belowOne = 2 * belowOne + ((value - oneKey) >>> 63);
        belowOther = 2 * belowOther + ((value - otherKey) >>> 63);
      }
      wires.set(input.wires()[i], word, ~belowOne & column.present(word));
      wires.set(input.wires()[j], word, ~belowOther & column.present(word));
    }
    return large >= 0;
  }

  /** Buckets the rows by how many keys they reach; a key's rows are then all buckets above it. */
  private void rank(Thresholds input, FoldColumn column, int word, Wires wires) {
    long[] values = column.longs();
    long[] keys = input.keys();
    int first = word << 6;
    int count = Bits.endOf(word, column.size()) - first;
    makeBuckets(keys.length + 1);
    // One step of every row's binary search at a time, so that the steps do not wait on each other.
    Arrays.fill(reached, 0, count, 0);
    for (int step = (keys.length + 1) >> 1; step > 0; step >>= 1) {
      for (int i = 0; i < count; i++) {
        long key = Types.orderKey(values[first + i], input.orderMask());
        reached[i] += step & ~(int) Columns.less(key, keys[reached[i] + step - 1]);
      }
    }
    for (int i = 0; i < count; i++) {
      buckets[reached[i]] |= 1L << i;
    }
    long rows = buckets[keys.length];
    buckets[keys.length] = 0;
    for (int i = input.wires().length - 1; i >= 0; i--) {
      wires.set(input.wires()[i], word, rows & column.present(word));
      rows |= buckets[i];
      buckets[i] = 0;
    }
  }

  private void classify(Literals input, FoldColumn column, int word, Wires wires) {
    long[] codes = column.longs();
    makeBuckets(input.wires().length + 1);
    for (int row = word << 6, end = Bits.endOf(word, column.size()); row < end; row++) {
      int code = (int) codes[row];
      buckets[code < FIRST_CODES ? classesByCode[code] : laterClass(input, column, code)] |=
          1L << row;
    }
    buckets[0] = 0;
    for (int i = 0; i < input.wires().length; i++) {
      wires.set(input.wires()[i], word, buckets[i + 1] & column.present(word));
      buckets[i + 1] = 0;
    }
  }

  private int laterClass(Literals input, FoldColumn column, int code) {
    return code < UncodedTexts.FIRST_CODE
        ? classesByLaterCode.get(code)
        : input.classes().getOrDefault(column.text(code), 0);
  }

  private void makeBuckets(int count) {
    if (buckets.length < count) {
      buckets = new long[count];
    }
  }
}
