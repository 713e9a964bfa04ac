package dev.furrow.server.scheduling;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * What one topic's reader has yet to read. If the reader lacks a core, it tells the {@link
 * Governor} how much faster it must go. One that waits for brokers or shards gains nothing from
 * refusals.
 *
 * <p>A reader hears of the topic's end only with each fetch, which may bring a second's work. The
 * backlog seems to shrink in between, so a trend is measured from one such news to another. It
 * leaps when the reader gains partitions or steps back for a shard, so only what shows twice in a
 * row counts.
 */
public final class Backlog {
  /** Records come in batches, so a shorter span shows no trend. */
  private static final long SPAN_NANOS = Duration.ofMillis(200).toNanos();

  /** An end that has not moved for so long is that of a silent topic. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long UNKNOWN = -1;

  private record Trend(long behindNanos, double growth) {
    static final Trend NONE = new Trend(0, 0);
  }

  private final Governor governor;
  private final LongSupplier waitedNanos;
  private long waitedAtBegin = UNKNOWN;
  private long spanBeganAt;
  private long leftAtBegin;
  private long leftLast;
  private long read;
  private Trend before = Trend.NONE;
  private long behindNanos;
  private double growth;
  private double curable;
  private boolean isBehind;

  public Backlog(Governor governor, long now) {
    this(governor, () -> CoreTimes.ofThisThread().waited(), now);
  }

  /**
   * @param waitedNanos how long the reader has queued for a core, in all
   */
  Backlog(Governor governor, LongSupplier waitedNanos, long now) {
    this.waitedNanos = waitedNanos;
    this.governor = governor;
    spanBeganAt = now;
  }

  /**
   * Call it on the reader's thread after each round, with the records that it took and those that
   * the brokers still have.
   */
  public void note(long taken, long left, long now) {
    boolean isNews = left == 0 || left + taken > leftLast;
    leftLast = left;
    read += taken;
    long span = now - spanBeganAt;
    if (span >= (isNews ? SPAN_NANOS : SILENCE_NANOS)) {
      long waited = left == 0 ? UNKNOWN : waitedNanos.getAsLong();
      double queued = waitedAtBegin == UNKNOWN ? 0 : (double) (waited - waitedAtBegin) / span;
      waitedAtBegin = waited;
      Trend trend =
          read == 0
              ? Trend.NONE
              : new Trend(
                  (long) ((double) span * left / read), (double) (left - leftAtBegin) / read);
      behindNanos = Math.min(trend.behindNanos(), before.behindNanos());
      growth = Math.min(trend.growth(), before.growth());
      before = trend;
      boolean isLost = behindNanos >= Governor.LOST_NANOS && !couldCatchUp(queued);
      curable = isLost ? 0 : queued / Math.max(1 - queued, Double.MIN_NORMAL);
      spanBeganAt = now;
      leftAtBegin = left;
      read = 0;
    }
    boolean wasBehind = isBehind;
    isBehind = left > 0 && behindNanos >= Governor.CAUGHT_UP_NANOS;
    if (isBehind) {
      governor.noteStream(this, behindNanos, growth, curable, now);
    } else if (wasBehind) {
      governor.noteCaughtUp(this);
    }
  }

  /** Whether it would gain on its records if it did not queue for that part of its time. */
  private boolean couldCatchUp(double queued) {
    return (1 + growth + Governor.MOST_GAIN) * (1 - queued) < 1;
  }
}
