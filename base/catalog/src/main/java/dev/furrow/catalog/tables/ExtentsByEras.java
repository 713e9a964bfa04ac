package dev.furrow.catalog.tables;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A table's extents, by the eras of a training row and of its snapshot. */
final class ExtentsByEras {
  private record Entry(long eras, Extent extent) {}

  private final Map<Long, Entry> all = new ConcurrentHashMap<>();

  /** The last to be worked out, which serves every row of most sets. Threads may race on it. */
  private @Nullable Entry newest;

  Extent get(int era, int snapshotEra, Supplier<Extent> make) {
    long eras = (long) era << Integer.SIZE | snapshotEra;
    if (newest instanceof Entry known && known.eras == eras) {
      return known.extent;
    }
    Entry entry = all.get(eras);
    if (entry == null) {
      entry = all.computeIfAbsent(eras, _ -> new Entry(eras, make.get()));
      newest = entry;
    }
    return entry.extent;
  }
}
