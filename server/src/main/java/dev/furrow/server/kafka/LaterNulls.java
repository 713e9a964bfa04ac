package dev.furrow.server.kafka;

import dev.furrow.core.Times;
import dev.furrow.core.rows.Row;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the rows of nulls that a cursor has dated after their deletion's own time. They would
 * also hide a row that is inserted again with its old time, which then needs a gap.
 */
final class LaterNulls {
  private static final int MOST = 50_000;

  /** By entity's hash, the event time of the latest. */
  private final Long2LongLinkedOpenHashMap times = new Long2LongLinkedOpenHashMap();

  /** Says which row was hidden, if any needs a gap. */
  private @Nullable String detail;

  private long latestEvent = Times.BEGINNING;

  void add(Row nulls) {
    times.mergeLong(nulls.entityHash(), nulls.eventTime(), Math::max);
    if (times.size() > MOST) {
      times.removeFirstLong();
    }
  }

  void check(Row row, long now) {
    if (times.isEmpty() || row.isRetraction()) {
      return;
    }
    long time = times.getOrDefault(row.entityHash(), Times.BEGINNING);
    if (row.eventTime() < time) {
      detail =
          "deleted entities such as %s have a row again, which the deletion's nulls at %s hide"
              .formatted(row.entityKey(), Times.format(time));
      latestEvent = Math.max(latestEvent, Math.max(time, now));
    } else {
      times.remove(row.entityHash());
    }
  }

  /** Call this before the rows that were checked are written. */
  void settle(Destination destination) {
    if (detail != null) {
      destination.doubtDeletion(latestEvent, detail);
      detail = null;
    }
  }
}
