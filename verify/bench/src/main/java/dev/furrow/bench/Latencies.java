package dev.furrow.bench;

import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Lengths of time, recorded from any thread and kept to three significant digits. */
final class Latencies {
  private final Histogram micros = new ConcurrentHistogram(3);

  void record(long lengthMicros) {
    micros.recordValue(Math.max(0, lengthMicros));
  }

  void add(Latencies others) {
    micros.add(others.micros);
  }

  long count() {
    return micros.getTotalCount();
  }

  /** Not a number if nothing was recorded. */
  double millisAt(double percentile) {
    return count() == 0 ? Double.NaN : Clock.millis(micros.getValueAtPercentile(percentile));
  }
}
