package dev.furrow.timeline.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.StreamBeat;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class StragglersTest {
  private static final long MS = 1_000_000;
  private static final long BEAT = StreamBeat.PERIOD_NANOS;

  private final Stragglers stragglers = new Stragglers(time -> Math.ceilDiv(time, BEAT) * BEAT);

  private void cutTwoShardsAt(long now) {
    stragglers.onRequest(0, now);
    stragglers.onRequest(1, now);
    stragglers.onTick(BitSet.valueOf(new long[] {0b11}));
  }

  @Test
  void aBeatsTickWaitsBrieflyForTheShardsOfBothBeatsBefore() {
    cutTwoShardsAt(3 * MS);
    cutTwoShardsAt(BEAT + 3 * MS);
    stragglers.onRequest(0, 2 * BEAT + 2 * MS);
    assertThat(stragglers.waitLeft(BEAT + 23 * MS, 2 * BEAT + 2 * MS)).isEqualTo(14 * MS);
    stragglers.onRequest(1, 2 * BEAT + 4 * MS);
    assertThat(stragglers.waitLeft(BEAT + 23 * MS, 2 * BEAT + 4 * MS)).isNotPositive();
  }

  @Test
  void aTickStraightAfterAnotherWaitsForItsShards() {
    cutTwoShardsAt(BEAT + 3 * MS);
    stragglers.onRequest(0, BEAT + 20 * MS);
    assertThat(stragglers.waitLeft(BEAT + 23 * MS, BEAT + 23 * MS)).isEqualTo(6 * MS);
  }

  @Test
  void aShardThatWasWrittenOnceIsNotWaitedFor() {
    cutTwoShardsAt(3 * MS);
    stragglers.onRequest(0, BEAT + 2 * MS);
    assertThat(stragglers.waitLeft(23 * MS, BEAT + 2 * MS)).isNotPositive();
  }

  @Test
  void aWriteBetweenBeatsOrAfterASilenceWaitsForNobody() {
    cutTwoShardsAt(3 * MS);
    cutTwoShardsAt(BEAT + 3 * MS);
    stragglers.onRequest(0, BEAT + 50 * MS);
    assertThat(stragglers.waitLeft(BEAT + 23 * MS, BEAT + 50 * MS)).isNotPositive();
    stragglers.onRequest(0, 3 * BEAT + 2 * MS);
    assertThat(stragglers.waitLeft(BEAT + 23 * MS, 3 * BEAT + 2 * MS)).isNotPositive();
  }
}
