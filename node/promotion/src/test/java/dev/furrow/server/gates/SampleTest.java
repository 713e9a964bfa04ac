package dev.furrow.server.gates;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SampleTest {
  private static final int ROWS = 60_000;

  private static List<Integer> sampleOf(int rows) {
    Sample sample = new Sample();
    IntStream.range(0, rows).forEach(row -> sample.offer(new double[] {row}));
    return sample.rows().stream().map(row -> (int) row[0]).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 12})
  void eachDateOfAPanelHasItsShareHoweverItIsSorted(int dates) {
    List<Integer> kept = sampleOf(ROWS);

    double[] sortedByBorrower = new double[dates];
    double[] sortedByDate = new double[dates];
    for (int row : kept) {
      sortedByBorrower[row % dates] += 1.0 / kept.size();
      sortedByDate[row / (ROWS / dates)] += 1.0 / kept.size();
    }
    for (int date = 0; date < dates; date++) {
      assertThat(sortedByBorrower[date]).isCloseTo(1.0 / dates, within(0.02));
      assertThat(sortedByDate[date]).isCloseTo(1.0 / dates, within(0.02));
    }
  }

  @Test
  void oneHoldoutAlwaysGivesTheSameFullSample() {
    assertThat(sampleOf(ROWS))
        .hasSize(Sample.MOST_ROWS)
        .doesNotHaveDuplicates()
        .isEqualTo(sampleOf(ROWS));
  }

  @Test
  void aSmallHoldoutIsKeptWhole() {
    assertThat(sampleOf(Sample.MOST_ROWS))
        .isEqualTo(IntStream.range(0, Sample.MOST_ROWS).boxed().toList());
  }
}
