package dev.furrow.core;

import static dev.furrow.core.Bursts.MOST_GIVEN_NANOS;
import static dev.furrow.core.Bursts.STEP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BurstsTest {
  private static final long PIECE_NANOS = STEP_NANOS / 5;

  private final List<Long> workedAtYields = new ArrayList<>();
  private long now = Long.MAX_VALUE - STEP_NANOS;
  private long wantedUntil = now + 1_000 * StreamBeat.PERIOD_NANOS;
  private long worked;
  private long othersTake;
  private final Bursts thread =
      new Bursts(
          () -> now,
          () -> {
            workedAtYields.add(worked);
            now += othersTake;
          });

  @Test
  void aThreadYieldsAsItWakesAndAfterEachStep() {
    workFor(3 * STEP_NANOS + PIECE_NANOS);

    assertThat(workedAtYields).containsExactly(0L, STEP_NANOS, 2 * STEP_NANOS, 3 * STEP_NANOS);
  }

  @Test
  void onACrowdedCoreItLosesOnlySoMuchOfEachBeat() {
    othersTake = MOST_GIVEN_NANOS / 2;
    long kept = STEP_NANOS + 5 * MOST_GIVEN_NANOS;

    workFor(2 * StreamBeat.PERIOD_NANOS);

    assertThat(workedAtYields).containsExactly(0L, STEP_NANOS, kept, kept + STEP_NANOS);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 4, 11, 50, 70, 500})
  void itKeepsMostOfItsTimeHoweverLongAYieldTakes(long millis) {
    othersTake = millis * 1_000_000;
    long span = 400 * StreamBeat.PERIOD_NANOS;

    workFor(span);

    assertThat(worked).isGreaterThan(span * 3 / 4);
  }

  @Test
  void itKeepsItsCoreOnceTheGovernorsWordHasLapsed() {
    wantedUntil = now + PIECE_NANOS;

    workFor(StreamBeat.PERIOD_NANOS);

    assertThat(workedAtYields).containsExactly(0L);
  }

  private void workFor(long nanos) {
    for (long end = now + nanos; now - end < 0; now += PIECE_NANOS, worked += PIECE_NANOS) {
      thread.yieldIfDue(wantedUntil);
    }
  }
}
