package dev.furrow.timeline.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class StragglersTest {
  private static final long MS = 1_000_000;

  private final Stragglers stragglers =
      new Stragglers(time -> Math.ceilDiv(time, 80 * MS) * 80 * MS);

  private void cutTwoShardsAt(long now) {
    stragglers.onRequest(0, now);
    stragglers.onRequest(1, now);
    stragglers.onTick(BitSet.valueOf(new long[] {0b11}));
  }

  @Test
  void aBeatsTickWaitsBrieflyForTheShardsOfTheBeatBefore() {
    cutTwoShardsAt(83 * MS);
    stragglers.onRequest(0, 162 * MS);
    assertThat(stragglers.waitLeft(103 * MS, 162 * MS)).isEqualTo(14 * MS);
    stragglers.onRequest(1, 164 * MS);
    assertThat(stragglers.waitLeft(103 * MS, 164 * MS)).isNotPositive();
  }

  @Test
  void aTickStraightAfterAnotherWaitsForItsShards() {
    cutTwoShardsAt(83 * MS);
    stragglers.onRequest(0, 100 * MS);
    assertThat(stragglers.waitLeft(103 * MS, 103 * MS)).isEqualTo(6 * MS);
  }

  @Test
  void aWriteBetweenBeatsOrAfterASilenceWaitsForNobody() {
    cutTwoShardsAt(83 * MS);
    stragglers.onRequest(0, 130 * MS);
    assertThat(stragglers.waitLeft(103 * MS, 130 * MS)).isNotPositive();
    stragglers.onRequest(0, 242 * MS);
    assertThat(stragglers.waitLeft(103 * MS, 242 * MS)).isNotPositive();
  }
}
