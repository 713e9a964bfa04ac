package dev.furrow.replication.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BeatTest {
  private static final long MS = 1_000_000;

  private final Beat beat =
      new Beat(Duration.ofMillis(20), time -> Math.ceilDiv(time, 80 * MS) * 80 * MS, 0);

  @Test
  void aQuietLogSyncsAtOnceAndThenOnceATick() {
    assertThat(beat.nextSync(0)).isLessThanOrEqualTo(0);
    beat.onSync(0, 1);
    assertThat(beat.nextSync(0)).isEqualTo(20 * MS);
  }

  @Test
  void aLateSyncDoesNotMakeTheNextOneLate() {
    beat.onSync(100 * MS, 1);
    beat.onCut(101 * MS);
    assertThat(beat.nextSync(101 * MS)).isEqualTo(113 * MS);
  }

  @Test
  void onlyALogWithStreamsWaitsForTheirBeatAndOnlyIfThatIsNear() {
    beat.onSync(0, 1);
    assertThat(beat.nextSync(70 * MS)).isEqualTo(70 * MS);
    beat.onSync(80 * MS, 12);
    assertThat(beat.nextSync(130 * MS)).isEqualTo(130 * MS);
    assertThat(beat.nextSync(150 * MS)).isEqualTo(160 * MS);
    assertThat(beat.nextSync(161 * MS)).isEqualTo(161 * MS);
  }

  @Test
  void whatNarrowlyMissesTheBeatsSyncGetsAnotherBeforeTheCut() {
    beat.onSync(80 * MS, 12);
    assertThat(beat.nextSync(81 * MS)).isEqualTo(84 * MS);
    assertThat(beat.nextSync(87 * MS)).isEqualTo(87 * MS);
    beat.onSync(87 * MS, 12);
    assertThat(beat.hadLastTwoBeats(88 * MS)).isFalse();
    assertThat(beat.nextSync(88 * MS)).isEqualTo(91 * MS);
    assertThat(beat.nextSync(93 * MS)).as("too late for the cut").isEqualTo(107 * MS);
    beat.onCut(89 * MS);
    assertThat(beat.nextSync(90 * MS)).isEqualTo(101 * MS);
  }

  @Test
  void aFloodOfFetchedCutsDoesNotPutTheSyncOff() {
    beat.onSync(0, 1);
    for (long now = MS; now <= 13 * MS; now += MS) {
      beat.onCut(now);
    }
    assertThat(beat.nextSync(13 * MS)).isEqualTo(13 * MS);
  }
}
