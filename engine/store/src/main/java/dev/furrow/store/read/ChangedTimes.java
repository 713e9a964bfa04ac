package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.store.Sight;
import dev.furrow.store.TimeSet;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.Part;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Visibility;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The event times at which an entity gets a version during a stretch of the past, each with its
 * instant. While no load is published or reverted, what is visible changes at those times only.
 */
public final class ChangedTimes {
  private final TimeRange events;
  private final long by;

  // In order of instant.
  private final LongArrayList instants = new LongArrayList();
  private final LongArrayList times = new LongArrayList();

  private ChangedTimes(TimeRange events, long by) {
    this.events = events;
    this.by = by;
  }

  /**
   * Those that come after a sight, and by a later instant. It may wait for the disk.
   *
   * @return null if there are more than {@code most}
   */
  static @Nullable ChangedTimes find(
      StoreTable table, EntityKey entity, TimeRange events, Sight after, long by, int most) {
    Visibility visibility = new Visibility().reset(table, after);
    BlockSet blocks = new BlockSet(/* residentOnly= */ false, null);
    blocks.reset(table.dictionaries(), events.from(), events.to());
    for (Part part : table.parts()) {
      if (part.overlaps(events.from(), events.to()) && mayHaveAny(part, visibility, by)) {
        part.find(entity, blocks);
      }
    }
    ChangedTimes found = new ChangedTimes(events, by);
    for (int i = 0; i < blocks.size() && found.times.size() <= most; i++) {
      found.add(blocks.get(i), visibility);
    }
    LongArrays.radixSort(found.instants.elements(), found.times.elements(), 0, found.times.size());
    return found.times.size() > most ? null : found;
  }

  private static boolean mayHaveAny(Part part, Visibility visibility, long by) {
    return part.isStreamed()
        ? part.minAccepted() <= by && part.maxAccepted() > visibility.acceptedBy()
        : Arrays.stream(part.loadIds()).anyMatch(id -> visibility.isSimulated(visibility.load(id)));
  }

  private void add(BlockView block, Visibility visibility) {
    LoadState load = visibility.load(block.loadId);
    if (visibility.precedence(block.loadId) == Visibility.UNSEEN
        || visibility.acceptsAll(load, block)) {
      return;
    }
    Columns rows = block.columns();
    int end = block.firstRowFrom(events.to());
    for (int row = block.firstRowFrom(events.from()); row < end; row++) {
      long instant = visibility.acceptedAt(load, rows, row);
      if (instant > visibility.acceptedBy() && instant <= by) {
        instants.add(instant);
        times.add(rows.cell(Columns.TIME, row));
      }
    }
  }

  /** Whether it reaches an instant, and all event times before one. */
  public boolean reaches(long instant, long eventsTo) {
    return instant <= by && eventsTo <= events.to();
  }

  /** The instant by which about so many more have come, or {@code limit} if that is earlier. */
  public long instantOf(int count, long after, long limit) {
    int last = countBy(after) + count;
    return last < instants.size() ? Math.min(limit, instants.getLong(last)) : limit;
  }

  /** Those that come between two instants, and a few others that make the ranges fewer. */
  TimeSet between(long after, long until) {
    long[] sorted = Arrays.copyOfRange(times.elements(), countBy(after), countBy(until));
    Arrays.sort(sorted);
    TimeSet set = new TimeSet();
    for (int first = 0, last = 0; first < sorted.length; first = ++last) {
      while (last + 1 < sorted.length && sorted[last + 1] - sorted[first] <= until - after) {
        last++;
      }
      set.add(sorted[first], sorted[last] + 1);
    }
    return set;
  }

  private int countBy(long instant) {
    int low = 0;
    for (int high = instants.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (instants.getLong(middle) <= instant) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public long bytes() {
    return 2L * Long.BYTES * times.elements().length;
  }
}
