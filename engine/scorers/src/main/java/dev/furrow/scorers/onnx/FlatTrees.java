package dev.furrow.scorers.onnx;

/**
 * Decision trees in one array, walked without a branch. Many trees go down a level at a time, so
 * that the processor waits for their cache misses together.
 *
 * <p>A node is two longs: a limit, and then the slot of the row to compare with it and the distance
 * to the first of its two children. The second is taken if the slot is above the limit. A leaf has
 * its weight for a limit, and leads to itself. Slots and limits are {@linkplain #rank ranks}. A
 * null has the highest, and a node that sends nulls the other way adds one, which makes it the
 * lowest.
 */
final class FlatTrees {
  private static final int TREES_AT_ONCE = 32;

  private final long[] nodes;
  private final int[] roots;
  private final int width;
  private final boolean inFloats;

  FlatTrees(int size, int[] roots, int width, boolean inFloats) {
    nodes = new long[2 * size];
    this.roots = roots;
    this.width = width;
    this.inFloats = inFloats;
  }

  /** It looks at the slot after the features', which is above no limit. */
  void setLeaf(int place, double weight) {
    set(place, Double.doubleToRawLongBits(weight), width, 0, 0);
  }

  void setBranch(int place, int feature, long limit, boolean nullIsAbove, int firstChild) {
    int added = nullIsAbove ? 0 : 1;
    set(place, limit + added, feature, added, firstChild - place);
  }

  private void set(int place, long limit, long slot, long added, long distance) {
    nodes[2 * place] = limit;
    nodes[2 * place + 1] = distance << Integer.SIZE | slot << 1 | added;
  }

  /** Orders numbers as they compare, with no gap between neighbours. */
  static long rank(double value) {
    long bits = Double.doubleToRawLongBits(value);
    long sign = bits >> (Long.SIZE - 1);
    return ((bits & Long.MAX_VALUE) ^ sign) - sign;
  }

  int kib() {
    return Math.ceilDiv(nodes.length, 1024 / Long.BYTES);
  }

  /** The weights of the row's leaves in the order of their trees, and then the base. */
  double sum(double[] row, float base) {
    long[] slots = slotsOf(row);
    int[] places = roots.clone();
    float ofFloats = 0;
    double ofDoubles = 0;
    for (int from = 0; from < places.length; from += TREES_AT_ONCE) {
      int to = Math.min(from + TREES_AT_ONCE, places.length);
      descend(slots, places, from, to);
      for (int tree = from; tree < to; tree++) {
        double weight = Double.longBitsToDouble(nodes[2 * places[tree]]);
        ofFloats += (float) weight;
        ofDoubles += weight;
      }
    }
    return inFloats ? (double) (ofFloats + base) : ofDoubles + base;
  }

  private void descend(long[] slots, int[] places, int from, int to) {
    for (int moved = 1; moved != 0; ) {
      moved = 0;
      for (int tree = from; tree < to; tree++) {
        long limit = nodes[2 * places[tree]];
        long way = nodes[2 * places[tree] + 1];
        int step =
            (int) (way >> Integer.SIZE) + oneIfAbove(slots[(int) way >> 1] + (way & 1), limit);
        places[tree] += step;
        moved |= step;
      }
    }
  }

  /** The sign of their difference, put right where that overflows. */
  private static int oneIfAbove(long value, long limit) {
    long margin = limit - value;
    return (int) ((margin ^ ((limit ^ value) & (margin ^ limit))) >>> (Long.SIZE - 1));
  }

  private long[] slotsOf(double[] row) {
    long[] slots = new long[width + 1];
    slots[width] = Long.MIN_VALUE;
    for (int feature = 0; feature < width; feature++) {
      double value = inFloats ? (double) (float) row[feature] : row[feature];
      slots[feature] = Double.isNaN(value) ? Long.MAX_VALUE : rank(value);
    }
    return slots;
  }
}
