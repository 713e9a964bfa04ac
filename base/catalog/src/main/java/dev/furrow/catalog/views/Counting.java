package dev.furrow.catalog.views;

import dev.furrow.catalog.ClusterRecord;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.core.Level;
import dev.furrow.core.LocalDays;
import dev.furrow.core.Times;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How an aggregate counts time at some instant.
 *
 * @param days the zone whose days its window, its hop and an {@code ago} count
 */
public record Counting(@Nullable LocalDays days, Feed feed) {
  /** Also that of any feature which is no aggregate. */
  public static final Counting PLAIN = new Counting(null, Feed.STREAM);

  private static final long SHORTEST_DAY = 23 * Times.HOUR;

  /** Where a window ends. */
  public enum Feed {
    /** With the time that is read. */
    STREAM,
    /** Before the newest load's end, which the load leaves out too. */
    LOADS,
    /** The same, and under a hop of whole days at the last midnight. */
    DAILY_LOADS
  }

  /**
   * That of an aggregate over a source.
   *
   * @param asOf the acceptance time that is read, or the snapshot for a simulated value
   */
  public static Counting of(
      Feature feature, TableHistory source, ClusterRecord cluster, long asOf) {
    LocalDays days = feature.days().at(cluster.calendars(), asOf);
    long loadedSince = loadedSince(source.table(), cluster, asOf);
    if (loadedSince == Times.BEGINNING) {
      return new Counting(days, Feed.STREAM);
    }
    boolean needsToday = needsToday(source, feature.state().definedAt(), loadedSince);
    return new Counting(days, needsToday ? Feed.LOADS : Feed.DAILY_LOADS);
  }

  /** It is settled at one instant, so that neither an outage nor a raised limit moves a window. */
  private static boolean needsToday(TableHistory source, long definedAt, long loadedSince) {
    Duration maxLag = source.table().maxLagAt(Math.max(definedAt, loadedSince));
    return (maxLag != null && Times.of(maxLag) < Times.DAY)
        || (definedAt < loadedSince && source.at(loadedSince).cadence().interval() < SHORTEST_DAY);
  }

  /**
   * Since when a source's windows have gone by its loads, or {@link Times#BEGINNING} if they did
   * not at {@code asOf}.
   */
  public static long loadedSince(Table source, ClusterRecord cluster, long asOf) {
    if (!source.isBatchSource() || !cluster.follows(Level.V0_5, asOf)) {
      return Times.BEGINNING;
    }
    long upgradedAt = cluster.levels().beganAt(Level.V0_5);
    if (source.formerStream() instanceof Table.FormerStream stream) {
      return stream.until() <= asOf ? Math.max(stream.until(), upgradedAt) : Times.BEGINNING;
    }
    return Math.max(source.createdAt(), upgradedAt);
  }
}
