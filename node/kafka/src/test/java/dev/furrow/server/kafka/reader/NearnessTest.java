package dev.furrow.server.kafka.reader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NearnessTest {
  private static final long SECOND = 1_000_000_000;

  private long cpuNanos = 7 * SECOND;
  private final Nearness near = new Nearness(cpuNanos);

  private void readAt(long recordsPerCpuSecond, int cpuSeconds) {
    for (int round = 0; round < 100 * cpuSeconds; round++) {
      cpuNanos += SECOND / 100;
      near.note(recordsPerCpuSecond / 100, cpuNanos);
    }
  }

  @Test
  void aQuickReaderStepsBackOverAFailover() {
    readAt(400_000, 2);
    assertThat(near.records()).isEqualTo(600_000);
  }

  @Test
  void aReaderThatSlowsDownKeepsTheOtherShardsWaitingNoLonger() {
    readAt(400_000, 3);
    readAt(100_000, 3);
    assertThat(near.records()).isEqualTo(150_000);
  }

  @Test
  void aNewOrIdleReaderStepsBackALittle() {
    assertThat(near.records()).isEqualTo(Nearness.LEAST_RECORDS);
    readAt(100, 3);
    assertThat(near.records()).isEqualTo(Nearness.LEAST_RECORDS);
  }
}
