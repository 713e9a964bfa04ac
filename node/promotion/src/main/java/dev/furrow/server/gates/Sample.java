package dev.furrow.server.gates;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * At most {@link #mostRows} of however many rows come, each as likely as any other. Evenly spaced
 * ones could all be of one date, in a holdout that is sorted by borrower.
 */
final class Sample {
  static final int MOST_ROWS = 5_000;

  /** A run holds a few samples, and a node does a few runs at once. */
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 48;

  // Seeded, so that one holdout always gets one result.
  private final Random random = new Random(0);
  private final List<double[]> rows = new ArrayList<>();
  private int offered;

  /** How many rows of so many features are kept. */
  static int mostRows(int features) {
    return Math.clamp(
        MOST_BYTES / Double.BYTES / features, 2 * LiveEvidence.LEAST_REQUESTS, MOST_ROWS);
  }

  void offer(double[] row) {
    int place = random.nextInt(++offered);
    if (rows.size() < mostRows(row.length)) {
      rows.add(row);
    } else if (place < rows.size()) {
      rows.set(place, row);
    }
  }

  List<double[]> rows() {
    return rows;
  }
}
