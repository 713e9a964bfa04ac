package dev.furrow.server.kafka.changes;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.server.kafka.formats.SignalDecoder;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Works out a table's last snapshot from its connector's notifications, which come in any order.
 */
public final class SnapshotLog {
  private final Connector connector;
  private final TreeSet<Long> starts = new TreeSet<>();
  private final TreeSet<Long> ends = new TreeSet<>();
  private long lastNamedAt = Times.BEGINNING;
  private long lastScannedAt = Times.BEGINNING;
  private long rowsScanned;
  private long truncatedAt;
  private volatile @Nullable ChangeStamp last;

  public SnapshotLog(Connector connector) {
    this.connector = connector;
  }

  public synchronized void add(SignalDecoder.Notification step) {
    if (!step.connector().equals(connector.name())) {
      return;
    }
    if (step.type().equals("STARTED")) {
      starts.add(step.at());
    } else if (step.type().equals("COMPLETED")) {
      ends.add(step.at());
    } else if (connector.isOfTable(step.table())) {
      lastNamedAt = Math.max(lastNamedAt, step.at());
      if (step.type().equals("TABLE_SCAN_COMPLETED")
          && step.hasSucceeded()
          && step.at() >= lastScannedAt) {
        lastScannedAt = step.at();
        rowsScanned = step.rows();
      }
    }
    last = find();
  }

  /**
   * Whether a snapshot's row that was sent then is of the {@link #last} or an earlier one. Such a
   * row names its table as a notification does.
   */
  boolean announces(long sentAt) {
    long milli = sentAt - Math.floorMod(sentAt, Times.MILLISECOND);
    return (last instanceof ChangeStamp known && milli <= known.endsAt()) || names(milli);
  }

  private synchronized boolean names(long at) {
    if (!(starts.floor(at) instanceof Long start)
        || (ends.ceiling(start) instanceof Long end && end < at)) {
      return false;
    }
    lastNamedAt = Math.max(lastNamedAt, start);
    last = find();
    return true;
  }

  public @Nullable ChangeStamp last() {
    return last;
  }

  /** When the table's last snapshot began, or a later truncation that is swept; otherwise 0. */
  long resetAt(long sweptAt) {
    return Math.max(sweptAt, last instanceof ChangeStamp known ? known.sentAt() : 0);
  }

  /** Takes one that the table's reader has come upon. */
  synchronized void noteTruncation(long sentAt) {
    truncatedAt = Math.max(truncatedAt, sentAt);
  }

  /** When the last of those was sent, or 0. */
  synchronized long truncatedAt() {
    return truncatedAt;
  }

  /** How many rows the last snapshot read, if it has ended and said so; otherwise 0. */
  synchronized long rowsScanned() {
    return rowsScanned;
  }

  /** The table's last row is sent only at the end of the whole snapshot, after its scan's. */
  private @Nullable ChangeStamp find() {
    if (!(starts.floor(lastNamedAt) instanceof Long start)) {
      return null;
    }
    Long end = ends.ceiling(lastNamedAt);
    Long next = starts.higher(lastNamedAt);
    long endedAt =
        end != null && lastScannedAt >= start && (next == null || end <= next) ? end : Times.NEVER;
    return ChangeStamp.unlogged(
        ChangeStamp.Kind.SNAPSHOT, connector.viewId() != null, start, endedAt);
  }
}
