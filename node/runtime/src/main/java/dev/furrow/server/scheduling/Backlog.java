package dev.furrow.server.scheduling;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * What one topic's reader has yet to read. If the reader lacks a core, it tells the {@link
 * Governor} how much faster it must go. One that waits for brokers or shards gains nothing from
 * refusals.
 *
 * <p>A reader hears of the topic's end only with each fetch, which may bring a second's work. The
 * backlog seems to shrink in between, so a trend is measured from one such news to another.
 */
public final class Backlog {
  /** Records come in batches, so a shorter span shows no trend. */
  private static final long SPAN_NANOS = Duration.ofMillis(200).toNanos();

  /** An end that has not moved for so long is that of a silent topic. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** A reader that queues for a core for less of its time would go little faster with its own. */
  private static final double STARVED = 0.2;

  private static final long UNKNOWN = -1;

  private final Governor governor;
  private final LongSupplier waitedNanos;
  private long waitedAtBegin = UNKNOWN;
  private long spanBeganAt;
  private long leftAtBegin;
  private long leftLast;
  private long read;
  private long behindNanos;
  private double growth;
  private boolean wouldGain;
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
      behindNanos = read == 0 ? 0 : (long) ((double) span * left / read);
      growth = read == 0 ? 0 : (double) (left - leftAtBegin) / read;
      wouldGain = queued > STARVED && (behindNanos < Governor.LOST_NANOS || couldCatchUp(queued));
      spanBeganAt = now;
      leftAtBegin = left;
      read = 0;
    }
    boolean wasBehind = isBehind;
    isBehind = left > 0 && behindNanos >= Governor.CAUGHT_UP_NANOS;
    if (isBehind) {
      governor.noteStream(this, behindNanos, growth, wouldGain, now);
    } else if (wasBehind) {
      governor.noteCaughtUp(this);
    }
  }

  /** Whether it would gain on its records if it did not queue for that part of its time. */
  private boolean couldCatchUp(double queued) {
    return (1 + growth + Governor.MOST_GAIN) * (1 - queued) < 1;
  }
}
