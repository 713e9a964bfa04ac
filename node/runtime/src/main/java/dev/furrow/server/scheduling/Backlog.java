package dev.furrow.server.scheduling;

import java.time.Duration;

/**
 * What one topic's reader has yet to read. It tells the {@link Governor} how much faster it must
 * go.
 */
public final class Backlog {
  /** Records come in batches, so a shorter span shows no trend. */
  private static final long SPAN_NANOS = Duration.ofMillis(200).toNanos();

  private final Governor governor;
  private long spanBeganAt;
  private long leftBefore;
  private long read;

  public Backlog(Governor governor, long now) {
    this.governor = governor;
    spanBeganAt = now;
  }

  /**
   * Call it after each round, with the records that it took and those that the brokers still have.
   */
  public void note(long taken, long left, long now) {
    read += taken;
    long span = now - spanBeganAt;
    if (span < SPAN_NANOS) {
      return;
    }
    if (read > 0 && left > 0) {
      long behindNanos = (long) ((double) span * left / read);
      governor.noteStream(this, behindNanos, (double) (left - leftBefore) / read, now);
    }
    spanBeganAt = now;
    leftBefore = left;
    read = 0;
  }
}
