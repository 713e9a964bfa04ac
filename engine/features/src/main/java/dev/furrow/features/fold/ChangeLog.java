package dev.furrow.features.fold;

import dev.furrow.core.Times;
import dev.furrow.store.block.RowCopy;
import dev.furrow.store.read.EntityEvents;
import dev.furrow.store.read.EntityEvents.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest changes to a busy key's events, so that each is worked out once for all its {@link
 * LiveFold}s. Threads may race to work one out, but none waits while another does.
 */
public final class ChangeLog implements LiveFold.Changes {
  private static final int JOINED_ROWS = 4096;
  private static final long MAX_AGE = 5 * Times.SECOND;

  private final long maxBytes;

  /** By when they begin. They do not overlap. */
  private final NavigableMap<Long, Change> changes = new TreeMap<>();

  private long end = Times.BEGINNING;
  private long bytes;

  public ChangeLog(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public synchronized long bytes() {
    return bytes;
  }

  @Override
  public @Nullable Change next(long from, long to, EntityEvents events, Effort effort) {
    return to > from ? joined(from, to, events, effort) : first(from, to, events, effort);
  }

  /**
   * The next changes as one, since a take costs as much as some hundred rows. All losses then come
   * first, so it stops before a change that may lose a row which an earlier one gained.
   */
  private @Nullable Change joined(long from, long to, EntityEvents events, Effort effort) {
    List<RowCopy> lost = new ArrayList<>();
    List<RowCopy> gained = new ArrayList<>();
    long by = from;
    while (by != to && LiveFold.rowsIn(lost) + LiveFold.rowsIn(gained) < JOINED_ROWS) {
      Change change = first(by, to, events, effort);
      if (change == null) {
        return null;
      }
      if (by != from && change.lost().stream().anyMatch(rows -> rows.maxAcceptedAt() > from)) {
        break;
      }
      lost.addAll(change.lost());
      gained.addAll(change.gained());
      by = change.by();
    }
    return new Change(from, by, lost, gained);
  }

  private @Nullable Change first(long from, long to, EntityEvents events, Effort effort) {
    long stop;
    synchronized (this) {
      Map.Entry<Long, Change> near =
          from < to ? changes.ceilingEntry(from) : changes.lowerEntry(from);
      if (near != null && leads(near.getValue(), from, to)) {
        return near.getValue();
      }
      long nextKnown = Objects.requireNonNullElse(changes.higherKey(from), end);
      stop = to < from || from >= end ? to : Math.min(to, nextKnown);
    }
    Change found =
        events.change(
            Math.min(from, stop), Math.max(from, stop), FoldAllowance.USUAL, effort::expectLong);
    if (found != null) {
      keep(found);
    }
    return found;
  }

  private static boolean leads(Change change, long from, long to) {
    return from < to
        ? change.after() == from && change.by() <= to
        : change.by() == from && change.after() >= to;
  }

  private synchronized void keep(Change change) {
    if (change.after() < end) {
      return;
    }
    changes.put(change.after(), change);
    end = change.by();
    bytes += change.bytes();
    while (!changes.isEmpty()
        && (bytes > maxBytes || changes.firstEntry().getValue().by() < end - MAX_AGE)) {
      bytes -= changes.pollFirstEntry().getValue().bytes();
    }
  }
}
