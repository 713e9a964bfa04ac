package dev.furrow.store;

import dev.furrow.core.TimeRange;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Derived files with one record for each busy entity of a table: what reads in a stretch of event
 * time need of all the rows accepted by some instant. The store keeps it, and knows when a record
 * may stand in for those rows. What the records' notes mean is their writer's business.
 */
public interface Summary {
  /** The acceptance time that it was made at. */
  long asOf();

  /** The load that it counts in though that was published later, or 0. */
  long foreseenLoad();

  /** The event times of the reads that it is for. */
  TimeRange serves();

  /** What its writer said of all the notes. */
  byte[] layout();

  /**
   * The fields that its records' rows keep. Any other would read as null, and so must not be read.
   * Null for a summary of a release before 0.7.0, which does not say.
   */
  @Nullable IntList fields();

  /** Those that were added to it later. They have the same times, and other notes. */
  List<Summary> supplements();

  /** Whether a load has since changed what it holds of the event times from {@code from} on. */
  boolean isOvertaken(long from, Sight sight);

  @Nullable Object attachment();

  void attach(Object attachment);
}
