package dev.furrow.server.gates;

import dev.furrow.catalog.gates.Chart;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** A partition of values by the deciles of a reference sample, with a last bin for nulls (NaN). */
final class Bins {
  private static final int QUANTILES = 10;
  private static final double SMALL_REST = 0.2;

  /** About one new value in n falls beyond each end of a sample of n, by chance alone. */
  private static final int ROWS_TO_TRUST_A_RANGE = 400;

  /** Stands in for the share of an empty bin, whose logarithm would be infinite. */
  private static final double LEAST_SHARE = 1e-4;

  /** Ascending. Bin i holds the values up to edge i, and the next bin those above them all. */
  private final double[] edges;

  /** For drift. Deciles say little of what lies beside a value that nearly all rows have. */
  Bins(double[] reference) {
    this(sorted(reference), /* splitsRest= */ true);
  }

  private Bins(double[] sorted, boolean splitsRest) {
    DoubleStream.Builder found = DoubleStream.builder();
    double previous = Double.NaN;
    for (int step = 1; step < QUANTILES && sorted.length > 0; step++) {
      double edge = sorted[(int) ((sorted.length - 1L) * step / QUANTILES)];
      // A value that fills a decile gets a bin to itself, or a flag that is nearly always set
      // would share one with its opposite.
      if (edge == previous) {
        found.add(Math.nextDown(edge));
      }
      found.add(edge);
      previous = edge;
    }
    if (splitsRest && sorted.length > 0) {
      double usual = sorted[sorted.length / 2];
      double[] below = Arrays.stream(sorted).filter(value -> value < usual).toArray();
      double[] above = Arrays.stream(sorted).filter(value -> value > usual).toArray();
      if (below.length + above.length <= SMALL_REST * sorted.length) {
        addHalves(below, sorted.length, found);
        addHalves(above, sorted.length, found);
      }
    }
    edges = found.build().sorted().distinct().toArray();
  }

  static Bins ofDeciles(double[] reference) {
    return new Bins(sorted(reference), /* splitsRest= */ false);
  }

  private static double[] sorted(double[] values) {
    return Arrays.stream(values).filter(value -> !Double.isNaN(value)).sorted().toArray();
  }

  /** No finer, since a small sample would then leave bins empty by chance. */
  private static void addHalves(double[] sorted, int rows, DoubleStream.Builder edges) {
    if (sorted.length > 0) {
      edges.add(sorted[(sorted.length - 1) / 2]);
      if (rows >= ROWS_TO_TRUST_A_RANGE) {
        edges.add(Math.nextDown(sorted[0])).add(sorted[sorted.length - 1]);
      }
    }
  }

  /** The population stability index. */
  double psi(double[] reference, double[] actual) {
    return psiOfShares(shares(reference), shares(actual));
  }

  static double psiOfShares(double[] expected, double[] found) {
    double sum = 0;
    for (int bin = 0; bin < expected.length; bin++) {
      double before = Math.max(expected[bin], LEAST_SHARE);
      double after = Math.max(found[bin], LEAST_SHARE);
      sum += (after - before) * Math.log(after / before);
    }
    return sum;
  }

  double[] shares(double[] values) {
    double[] counts = new double[edges.length + 2];
    for (double value : values) {
      counts[Double.isNaN(value) ? edges.length + 1 : binOf(value)]++;
    }
    return Arrays.stream(counts).map(count -> count / values.length).toArray();
  }

  /** Two samples side by side, leaving out the bins that both leave empty. */
  Chart chart(String title, String firstName, double[] first, String secondName, double[] second) {
    double[] left = shares(first);
    double[] right = shares(second);
    int[] used =
        IntStream.range(0, left.length).filter(bin -> left[bin] + right[bin] > 0).toArray();
    return Chart.bars(
        title,
        "value",
        "share of rows",
        Arrays.stream(used).mapToObj(this::label).toList(),
        List.of(
            Chart.Series.bars(
                firstName, Arrays.stream(used).mapToDouble(bin -> left[bin]).toArray()),
            Chart.Series.bars(
                secondName, Arrays.stream(used).mapToDouble(bin -> right[bin]).toArray())));
  }

  int binOf(double value) {
    int bin = 0;
    while (bin < edges.length && value > edges[bin]) {
      bin++;
    }
    return bin;
  }

  private String label(int bin) {
    if (bin > edges.length) {
      return "null";
    }
    if (bin == edges.length) {
      return bin == 0 ? "any" : "> " + Report.show(edges[bin - 1]);
    }
    if (bin + 1 < edges.length && edges[bin] == Math.nextDown(edges[bin + 1])) {
      return "< " + Report.show(edges[bin + 1]);
    }
    return (bin > 0 && edges[bin - 1] == Math.nextDown(edges[bin]) ? "= " : "<= ")
        + Report.show(edges[bin]);
  }
}
