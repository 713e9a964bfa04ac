package dev.furrow.replication.wal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.furrow.core.StreamBeat;
import java.time.Duration;
import java.util.function.LongUnaryOperator;

/**
 * Times a busy log's syncs: one for each cut, just soon enough to be in it. An earlier sync would
 * get no write accepted sooner, and each brings a round of messages. For that reason, a sync that
 * would just precede the streams' {@link StreamBeat beat} waits for it. What narrowly misses that
 * sync gets another, or it would cost a whole tick. All times are {@code nanoTime}.
 */
final class Beat {
  /** For the sync, its acknowledgement, the report, and the cut's way back. */
  private static final long LEAD_NANOS = MILLISECONDS.toNanos(8);

  /** The streams' writes come within this time before their beat. */
  private static final long GATHER_NANOS = MILLISECONDS.toNanos(16);

  /** The leader holds a beat's cut for 16 ms, so a sync that starts this late is still in it. */
  private static final long STRAGGLERS_NANOS = MILLISECONDS.toNanos(12);

  /** A peer's appends take about this long from the first to the last. */
  private static final long BETWEEN_STRAGGLERS_NANOS = MILLISECONDS.toNanos(4);

  /** Even a silent stream writes more often than this. */
  private static final long QUIET_NANOS = MILLISECONDS.toNanos(1_000);

  private final LongUnaryOperator beatAfter;
  private final long tickNanos;
  private volatile long cutAt;
  private volatile long syncAt;

  /** The last sync of several entries near a beat, which is the sign of a stream. */
  private volatile long streamedAt;

  private volatile boolean wasSecondInARow;

  /** Takes the shortest time between two cuts, and {@link StreamBeat#beatAfter}. */
  Beat(Duration tick, LongUnaryOperator beatAfter, long now) {
    this.beatAfter = beatAfter;
    tickNanos = tick.toNanos();
    cutAt = syncAt = now - 2 * tickNanos;
    streamedAt = now - QUIET_NANOS;
  }

  /** Returns whether this moves the next sync. A tick's cuts come together, and count as one. */
  boolean onCut(long now) {
    boolean first = cutAt - syncAt <= 0 || now - cutAt > tickNanos;
    if (first) {
      cutAt = now;
    }
    return first;
  }

  void onSync(long now, int entries) {
    syncAt = now;
    if (entries > 1 && beatAfter.applyAsLong(now - GATHER_NANOS) - now < GATHER_NANOS) {
      boolean isSameBeat = now - streamedAt < 2 * GATHER_NANOS;
      wasSecondInARow = isSameBeat ? wasSecondInARow : hadLastBeat(now);
      streamedAt = now;
    }
  }

  boolean hadLastTwoBeats(long now) {
    return wasSecondInARow && hadLastBeat(now);
  }

  private boolean hadLastBeat(long now) {
    return now - streamedAt < StreamBeat.PERIOD_NANOS + GATHER_NANOS;
  }

  /** Not after {@code now} if the node has been quiet. */
  long nextSync(long now) {
    boolean awaitsCut = cutAt - syncAt <= 0;
    long soonest = notBefore(now, awaitsCut ? syncAt + tickNanos : cutAt + tickNanos - LEAD_NANOS);
    if (now - streamedAt >= QUIET_NANOS) {
      return soonest;
    }
    long again = notBefore(now, syncAt + BETWEEN_STRAGGLERS_NANOS);
    if (awaitsCut && beatAfter.applyAsLong(again - STRAGGLERS_NANOS) - now <= 0) {
      return again;
    }
    long beat = beatAfter.applyAsLong(soonest);
    return beat - soonest < GATHER_NANOS ? beat : soonest;
  }

  private static long notBefore(long now, long time) {
    return time - now > 0 ? time : now;
  }
}
