package dev.furrow.server.gates;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Evenly spaced rows, at most {@link Observations#SAMPLE_ROWS}, of however many come. */
final class Sample {
  private List<double[]> rows = new ArrayList<>();
  private int offered;
  private int stride = 1;

  void offer(double[] row) {
    if (offered++ % stride == 0) {
      rows.add(row);
    }
    if (rows.size() > Observations.SAMPLE_ROWS) {
      rows =
          new ArrayList<>(
              IntStream.range(0, (rows.size() + 1) / 2).mapToObj(i -> rows.get(2 * i)).toList());
      stride *= 2;
    }
  }

  List<double[]> rows() {
    return rows;
  }
}
