package dev.furrow.scorers.onnx;

/**
 * Decision trees in one array, walked without a branch. A node with many models finds their trees
 * out of the processor's caches, so all trees go down a level at a time and their misses overlap.
 * The array has the roots, and then the next three levels of every tree, which a score sweeps.
 * Below those, each node's next three levels lie together, in about two cache lines.
 *
 * <p>A node is a long: a limit, the place of the first of its two children, and the slot of the row
 * to compare. The second child is taken if the slot is above the limit. A leaf has its weight for a
 * limit, and leads to itself. Slots and limits are the ranks of floats, and each feature has two
 * slots: a null is above everything in one, and below everything in the other.
 */
final class FlatTrees {

  /** It is below every limit. */
  private static final int SLOT_OF_LEAVES = 0;

  private static final int LEVELS_TOGETHER = 3;

  private final long[] nodes;

  /** They decide where two doubles round to the same float. Empty for trees of floats. */
  private final double[] exactLimits;

  private final int trees;
  private final int width;
  private final int slotBits;

  FlatTrees(int size, int trees, int width, boolean inFloats) {
    nodes = new long[size];
    exactLimits = new double[inFloats ? 0 : size];
    this.trees = trees;
    this.width = width;
    slotBits = slotBits(width);
  }

  static boolean canHold(int size, int width) {
    return size <= 1L << (Integer.SIZE - slotBits(width));
  }

  /** Whether a node's children lie apart from it, and not just after its own level. */
  static boolean hasDistantChildren(int depth) {
    return depth < LEVELS_TOGETHER || depth % LEVELS_TOGETHER == 0;
  }

  void setLeaf(int place, float weight) {
    // The bits of -0.0 are the lowest rank, and in a sum from 0 it counts as 0 does.
    set(place, Float.floatToRawIntBits(weight + 0f), place, SLOT_OF_LEAVES);
  }

  /** The threshold must be above the lowest number, if a tie is to count as above it. */
  void setBranch(
      int place,
      int feature,
      double threshold,
      boolean tieIsAbove,
      boolean nullIsAbove,
      int child) {
    int limit = rank((float) threshold);
    if (exactLimits.length > 0) {
      exactLimits[child] = tieIsAbove ? Math.nextDown(threshold) : threshold;
    } else if (tieIsAbove) {
      limit--;
    }
    set(place, limit, child, slot(feature, nullIsAbove));
  }

  private void set(int place, long limit, long child, long slot) {
    nodes[place] = limit << Integer.SIZE | child << slotBits | slot;
  }

  int kib() {
    return Math.ceilDiv(nodes.length + exactLimits.length, 1024 / Long.BYTES);
  }

  /** The weights of the row's leaves in the order of their trees, and then the base. */
  double sum(double[] row, float base) {
    int[] slots = slotsOf(row);
    int[] places = new int[trees];
    for (int tree = 0; tree < trees; tree++) {
      places[tree] = tree;
    }
    while (hasBranch(places)) {
      descend(row, slots, places);
    }
    float ofFloats = 0;
    double ofDoubles = 0;
    for (int place : places) {
      long leaf = nodes[place];
      float weight = Float.intBitsToFloat((int) (leaf >> Integer.SIZE));
      ofFloats += weight;
      ofDoubles += weight;
    }
    return exactLimits.length == 0 ? (double) (ofFloats + base) : ofDoubles + base;
  }

  /** It is the first to read these nodes. The loop is short, so that many misses overlap. */
  private boolean hasBranch(int[] places) {
    long all = 0;
    for (int place : places) {
      all |= nodes[place];
    }
    return (all & ((1L << slotBits) - 1)) != SLOT_OF_LEAVES;
  }

  /** Goes down one level. */
  private void descend(double[] row, int[] slots, int[] places) {
    for (int tree = 0; tree < places.length; tree++) {
      long node = nodes[places[tree]];
      int slot = (int) node & (slots.length - 1);
      int child = (int) node >>> slotBits;
      long margin = (node >> Integer.SIZE) - slots[slot];
      if (exactLimits.length > 0 && margin == 0 && row[(slot - 1) / 2] > exactLimits[child]) {
        margin = -1;
      }
      places[tree] = child + (int) (margin >>> (Long.SIZE - 1));
    }
  }

  private int[] slotsOf(double[] row) {
    int[] slots = new int[1 << slotBits];
    slots[SLOT_OF_LEAVES] = Integer.MIN_VALUE;
    for (int feature = 0; feature < width; feature++) {
      float value = (float) row[feature];
      boolean isNull = Float.isNaN(value);
      slots[slot(feature, false)] = isNull ? Integer.MIN_VALUE : rank(value);
      slots[slot(feature, true)] = isNull ? Integer.MAX_VALUE : rank(value);
    }
    return slots;
  }

  private static int slot(int feature, boolean nullIsAbove) {
    return 2 * feature + (nullIsAbove ? 2 : 1);
  }

  private static int slotBits(int width) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(2 * width);
  }

  /** Orders floats as they compare, with no gap between neighbours. */
  private static int rank(float value) {
    int bits = Float.floatToRawIntBits(value);
    int sign = bits >> (Integer.SIZE - 1);
    return ((bits & Integer.MAX_VALUE) ^ sign) - sign;
  }
}
