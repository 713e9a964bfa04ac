package dev.furrow.server.scheduling;

import java.time.Duration;

/**
 * What one topic's reader has yet to read. It tells the {@link Governor} how much faster it must
 * go.
 *
 * <p>A reader hears of the topic's end only with each fetch, which may bring a second's work. The
 * backlog seems to shrink in between, so a trend is measured from one such news to another.
 */
public final class Backlog {
  /** Records come in batches, so a shorter span shows no trend. */
  private static final long SPAN_NANOS = Duration.ofMillis(200).toNanos();

  /** An end that has not moved for so long is that of a silent topic. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private final Governor governor;
  private long spanBeganAt;
  private long leftAtBegin;
  private long leftLast;
  private long read;
  private long behindNanos;
  private double growth;

  public Backlog(Governor governor, long now) {
    this.governor = governor;
    spanBeganAt = now;
  }

  /**
   * Call it after each round, with the records that it took and those that the brokers still have.
   */
  public void note(long taken, long left, long now) {
    boolean isNews = left == 0 || left + taken > leftLast;
    leftLast = left;
    read += taken;
    long span = now - spanBeganAt;
    if (span >= (isNews ? SPAN_NANOS : SILENCE_NANOS)) {
      behindNanos = read == 0 ? 0 : (long) ((double) span * left / read);
      growth = read == 0 ? 0 : (double) (left - leftAtBegin) / read;
      spanBeganAt = now;
      leftAtBegin = left;
      read = 0;
    }
    if (behindNanos > 0) {
      governor.noteStream(this, left == 0 ? 0 : behindNanos, growth, now);
    }
  }
}
