package dev.furrow.server.kafka.reader;

import dev.furrow.core.Times;
import dev.furrow.server.kafka.client.Position;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Promises that come true once a partition has been read far enough. Each was made before the
 * broker gave the partition's end, so whatever it covers lies before that offset.
 */
final class PendingPromises {
  /** Bounds memory while reading is stalled. A dropped promise only holds a watermark back. */
  private static final int MOST_PER_PARTITION = 4_096;

  private final Map<Integer, NavigableMap<Long, long[]>> byEnd = new HashMap<>();
  private final Map<Integer, Position> newestEnds = new HashMap<>();

  /** Each of {@code promised} is a time, indexed like a heartbeat's slot. */
  void add(int partition, Position end, long[] promised) {
    newestEnds.put(partition, end);
    NavigableMap<Long, long[]> ends = byEnd.computeIfAbsent(partition, _ -> new TreeMap<>());
    // A truncated log ends earlier than it did.
    ends.tailMap(end.offset(), false).clear();
    ends.put(end.offset(), promised);
    if (ends.size() > MOST_PER_PARTITION) {
      ends.pollFirstEntry();
    }
  }

  /** Where the partition ended when it was last confirmed, with its leader's epoch then. */
  @Nullable Position end(int partition) {
    return newestEnds.get(partition);
  }

  /** Whether the partition has these very promises already. */
  boolean isNewest(int partition, long[] promised) {
    NavigableMap<Long, long[]> ends = byEnd.get(partition);
    return ends != null && Arrays.equals(ends.lastEntry().getValue(), promised);
  }

  long confirmed(int partition, long position, int slot) {
    long[] promised = confirmed(partition, position);
    return promised == null ? Times.BEGINNING : promised[slot];
  }

  /** The last that are true once the partition is read up to a position. */
  long @Nullable [] confirmed(int partition, long position) {
    NavigableMap<Long, long[]> ends = byEnd.get(partition);
    Map.Entry<Long, long[]> passed = ends == null ? null : ends.floorEntry(position);
    return passed == null ? null : passed.getValue();
  }
}
