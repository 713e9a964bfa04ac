package dev.furrow.store.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BurstTest {
  private static final long PIECE_NANOS = Burst.STEP_NANOS / 5;

  private final List<Long> workedAtYields = new ArrayList<>();
  private long now = Long.MAX_VALUE - Burst.STEP_NANOS;
  private long worked;

  @Test
  void itYieldsAsItBeginsAndAfterEachStep() {
    burst(/* othersTake= */ 0).perform(() -> work(16));

    assertThat(workedAtYields)
        .containsExactly(0L, Burst.STEP_NANOS, 2 * Burst.STEP_NANOS, 3 * Burst.STEP_NANOS);
  }

  @Test
  void onACrowdedCoreItGetsWholeStepsAndLosesOnlySoMuch() {
    long began = now;

    burst(Burst.MOST_GIVEN_NANOS / 3).perform(() -> work(1_000));

    assertThat(workedAtYields).containsExactly(0L, Burst.STEP_NANOS, 2 * Burst.STEP_NANOS);
    assertThat(now - began).isEqualTo(worked + Burst.MOST_GIVEN_NANOS);
  }

  @Test
  void theThreadKeepsItsCoreAfterTheBurst() {
    burst(0).perform(() -> work(1));
    work(100);

    assertThat(workedAtYields).containsExactly(0L);
  }

  private Burst burst(long othersTake) {
    return new Burst(
        () -> now,
        () -> {
          workedAtYields.add(worked);
          now += othersTake;
        });
  }

  private boolean work(int pieces) {
    for (int piece = 0; piece < pieces; piece++) {
      Burst.giveWay();
      now += PIECE_NANOS;
      worked += PIECE_NANOS;
    }
    return true;
  }
}
