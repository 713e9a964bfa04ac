package dev.furrow.bench.workload;

import java.util.random.RandomGenerator;

/**
 * Boosted trees of the size that a lender trains. Each tree is full, and node n has the children 2n
 * + 1 and 2n + 2. Leaves are small multiples of 1/1024, so their sum is exact in any order.
 */
public final class Forest {
  public static final int TREES = 200;
  private static final int DEPTH = 6;
  static final int BRANCHES = (1 << DEPTH) - 1;
  static final int NODES = 2 * BRANCHES + 1;

  final int width;
  final int[] features;

  /** A branch's threshold, or a leaf's weight. */
  final float[] values;

  /**
   * @param samples real rows, whose values become the thresholds, so that rows take many paths
   */
  public Forest(int trees, float[][] samples, RandomGenerator random) {
    features = new int[trees * NODES];
    values = new float[trees * NODES];
    width = samples[0].length;
    for (int node = 0; node < values.length; node++) {
      if (isLeaf(node)) {
        values[node] = random.nextInt(-512, 512) / 1024f;
      } else {
        features[node] = random.nextInt(width);
        float sample = samples[random.nextInt(samples.length)][features[node]];
        values[node] = Float.isNaN(sample) ? 0 : sample;
      }
    }
  }

  static boolean isLeaf(int node) {
    return node % NODES >= BRANCHES;
  }

  static boolean takesNullFirst(int node) {
    return node % 2 == 0;
  }

  /** A null is NaN. */
  public double score(float[] row) {
    double sum = 0;
    for (int root = 0; root < values.length; root += NODES) {
      int node = 0;
      while (node < BRANCHES) {
        float value = row[features[root + node]];
        boolean first =
            Float.isNaN(value) ? takesNullFirst(root + node) : value <= values[root + node];
        node = 2 * node + (first ? 1 : 2);
      }
      sum += values[root + node];
    }
    return sum;
  }

  public byte[] asOnnx() {
    return ForestGraph.of(this);
  }
}
