package dev.furrow.catalog.tables;

import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.Objects;

/** How a row may be dated that was lost, rejected or erased unseen. */
public final class LostTimes {
  /** Keeps an end within the years that can be written, whatever {@code max_future} is. */
  private static final long FURTHEST_AHEAD = 1_000 * 365 * Times.DAY;

  public static final long YEAR_ONE = Times.parse("0001-01-01T00:00:00Z");

  private LostTimes() {}

  /**
   * The first event time of a row that a missed deletion may be meant for. A load of later times
   * does not take that row away, so it must not fill the gap.
   */
  public static long firstDeletable(TableHistory history, long now) {
    Table table = history.table();
    return table.kind() == Table.Kind.STORED_VIEW
        ? YEAR_ONE
        : Math.max(firstOf(table), history.start(now));
  }

  /** The first event time that any row of a table may have, even one that is loaded later. */
  public static long firstOf(Table table) {
    return Math.max(YEAR_ONE, table.origin());
  }

  /** Those of the rows that were posted to a stream at some acceptance times, up to their end. */
  public static TimeRange ofPosts(Table table, TimeRange lost) {
    long claimed = Math.max(Objects.requireNonNull(table.stream()).completeFrom(), table.origin());
    return new TimeRange(Math.min(claimed, lost.from()), lost.to());
  }

  /** The last event time of a row that was sent to a table by a time. */
  public static long lastDated(Table table, long sentBy) {
    return sentBy + Math.min(Times.of(table.greatestMaxFuture()), FURTHEST_AHEAD);
  }

  /** See {@link Gap.Version#ahead}. Whoever finds a loss ends its range once the rows were sent. */
  public static long aheadOf(Table table, Gap.Cause cause, TimeRange range) {
    return switch (cause) {
      case RETENTION,
          COMPACTION,
          TRUNCATION,
          UNCHECKED,
          RECREATED,
          SKIPPED,
          REJECTS,
          RESTORE,
          RETIRED,
          BROKEN,
          SNAPSHOT ->
          range.to() == Times.NEVER ? 0 : lastDated(table, range.to()) - range.to();
      // These stop no score, so their ranges have all the times that they concern.
      case FLATTENED,
          UNTRIED,
          UNLOADED,
          DROPPED,
          RENAMED,
          DELETION,
          RECOVERY,
          UPGRADE,
          MOVED,
          MISREAD ->
          0;
    };
  }
}
