package dev.furrow.client;

/** The gaps between one {@link Pool}'s scores, which tell whether one should wait for the next. */
final class ScoreGaps {
  private static final int REMEMBERED = 8;

  private final long lingerNanos;
  private long lastAt;
  private long usual;

  ScoreGaps(long lingerNanos, long now) {
    this.lingerNanos = lingerNanos;
    this.lastAt = now - lingerNanos;
    this.usual = lingerNanos;
  }

  /**
   * Counts a score, and says whether another is likely within the linger. Two that meet by chance
   * have no third.
   */
  boolean promisesAnother(long now) {
    long gap = now - lastAt;
    lastAt = now;
    usual += (Math.min(gap, 2 * lingerNanos) - usual) / REMEMBERED;
    return Math.max(gap, usual) < lingerNanos;
  }
}
