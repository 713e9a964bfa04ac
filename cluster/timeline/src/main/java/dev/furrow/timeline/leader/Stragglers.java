package dev.furrow.timeline.leader;

import dev.furrow.core.StreamBeat;
import java.time.Duration;
import java.util.BitSet;
import java.util.function.LongUnaryOperator;

/**
 * The shards that are likely to ask for a cut in a moment, and so are worth a tick's waiting: those
 * of a tick that has just been, and after the streams' {@link StreamBeat beat}, those of both beats
 * before. All times are {@code nanoTime}s.
 */
final class Stragglers {
  private static final long GRACE_NANOS = Duration.ofMillis(6).toNanos();

  /** The reports of a beat's sync come within this time. */
  private static final long AFTER_BEAT_NANOS = Duration.ofMillis(16).toNanos();

  private final LongUnaryOperator beatAfter;
  private final BitSet ofLastTick = new BitSet();
  private final BitSet regulars = new BitSet();
  private BitSet ofLastBeat = new BitSet();
  private BitSet ofThisBeat = new BitSet();
  private long beatAt;

  /** Takes {@link StreamBeat#beatAfter}. */
  Stragglers(LongUnaryOperator beatAfter) {
    this.beatAfter = beatAfter;
  }

  void onRequest(int shard, long now) {
    followBeat(now);
    ofLastTick.clear(shard);
    regulars.clear(shard);
    if (now - beatAt < 2 * AFTER_BEAT_NANOS) {
      ofThisBeat.set(shard);
    }
  }

  void onTick(BitSet shardsWithCuts) {
    ofLastTick.clear();
    ofLastTick.or(shardsWithCuts);
  }

  /** How much longer to hold a tick that has been allowed since {@code allowedAt}, if positive. */
  long waitLeft(long allowedAt, long now) {
    followBeat(now);
    return Math.max(
        ofLastTick.isEmpty() ? 0 : allowedAt + GRACE_NANOS - now,
        regulars.isEmpty() ? 0 : beatAt + AFTER_BEAT_NANOS - now);
  }

  private void followBeat(long now) {
    long newest = beatAfter.applyAsLong(now) - StreamBeat.PERIOD_NANOS;
    long beats = Math.round((double) (newest - beatAt) / StreamBeat.PERIOD_NANOS);
    if (beats != 0) {
      regulars.clear();
      regulars.or(ofLastBeat);
      ofLastBeat = beats == 1 ? ofThisBeat : new BitSet();
      regulars.and(ofLastBeat);
      ofThisBeat = new BitSet();
      beatAt = newest;
    }
  }
}
