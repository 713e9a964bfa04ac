package dev.furrow.store;

import dev.furrow.core.Times;

/**
 * What a copy must have of one table on its own disk. It changes no answer: whatever else a read
 * needs comes from the archive.
 *
 * @param from runs with a row at this event time or later are needed
 * @param seenAt but not those that reads at this acceptance time and after have no use for. {@link
 *     Times#BEGINNING} keeps them too.
 * @param settledBy a run that was accepted or published later does not leave yet
 * @param readAt the earliest event time at which {@code carry} must find an entity's row
 */
public record LocalNeed(long from, long seenAt, long settledBy, Carry carry, long readAt) {
  public static final LocalNeed EVERYTHING =
      new LocalNeed(Times.BEGINNING, Times.BEGINNING, Times.BEGINNING, Carry.NOTHING, Times.NEVER);

  /** What stays of each entity when its runs leave. */
  public enum Carry {
    NOTHING,
    /** An event that shows it to exist. */
    NEWEST_EVENT,
    /** The row that gives a stored view's values. */
    LATEST_ROW
  }
}
