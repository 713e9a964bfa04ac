package dev.furrow.server.kafka.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.shards.Demand;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.shards.UsualFields;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LoadMeterTest {
  private static final long ROUND_NANOS = 20_000_000;
  private static final Demand KNOWN = new Demand(2, Map.of("a", 10));

  private long nanos;
  private long cpuNanos;
  private final LoadMeter meter = new LoadMeter("a", () -> cpuNanos, nanos);

  @Test
  void aSteadyLoadIsReportedOnlyWhenItIsNews() {
    assertThat(reports(20, 10, false, Demand.AMPLE)).containsExactly(10);
    assertThat(reports(60, 12, false, KNOWN)).isEmpty();
    assertThat(reports(20, 30, false, KNOWN)).containsExactly(30);
  }

  @Test
  void aBusyOrStarvedReaderAsksForHelpWithinASecond() {
    assertThat(reports(1, 90, false, KNOWN)).containsExactly(Demand.SATURATED);
    assertThat(reports(1, 10, true, KNOWN)).containsExactly(Demand.SATURATED);
    assertThat(reports(60, 10, true, Demand.AMPLE)).isEmpty();
  }

  private List<Integer> reports(int seconds, int percent, boolean behind, Demand known) {
    Partitions topic =
        new Partitions(
            16,
            2,
            Map.of(0, "a", 1, "b"),
            Map.of(),
            Map.of(),
            known,
            Times.NEVER,
            UsualFields.UNKNOWN,
            Map.of(),
            null,
            null,
            null);
    List<Integer> reports = new ArrayList<>();
    for (int round = 0; round < 50 * seconds; round++) {
      nanos += ROUND_NANOS;
      cpuNanos += ROUND_NANOS * percent / 100;
      meter.afterRound(nanos, behind, topic).ifPresent(reports::add);
    }
    return reports;
  }
}
