package dev.furrow.replication.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Values by log position. Positions are dense, so it keeps them in pages: a tree with a node for
 * each would miss the processor's cache a dozen times a look-up.
 */
final class PositionMap<V> {
  static final long NONE = Long.MAX_VALUE;

  private static final int PAGE = 256;

  private static final class Page<V> {
    final List<@Nullable V> values = new ArrayList<>(Collections.nCopies(PAGE, null));

    /** No value here has ever been in an earlier record. */
    long oldestRecord = Long.MAX_VALUE;
  }

  private final ToLongFunction<V> recordOf;

  /** By their first position. */
  private final NavigableMap<Long, Page<V>> pages = new TreeMap<>();

  /** No later position has ever had a value. */
  private long greatest = -1;

  /** The page that was last asked for, as the next nearly always is. */
  private @Nullable Page<V> recent;

  private long recentStart;

  /**
   * @param recordOf the sequence number of a value's record in the journal
   */
  PositionMap(ToLongFunction<V> recordOf) {
    this.recordOf = recordOf;
  }

  @Nullable V get(long position) {
    if (recent == null || recentStart != position - slot(position)) {
      recentStart = position - slot(position);
      recent = pages.get(recentStart);
    }
    Page<V> page = recent;
    return page == null ? null : page.values.get(slot(position));
  }

  void set(long position, @Nullable V value) {
    greatest = Math.max(greatest, position);
    Page<V> page = pages.computeIfAbsent(position - slot(position), _ -> new Page<>());
    page.values.set(slot(position), value);
    if (value != null) {
      page.oldestRecord = Math.min(page.oldestRecord, recordOf.applyAsLong(value));
    }
  }

  /** The first later position that has a value, or {@link #NONE}. */
  long firstAfter(long position) {
    if (position >= greatest) {
      return NONE;
    }
    for (Map.Entry<Long, Page<V>> page = pages.higherEntry(position - PAGE);
        page != null;
        page = pages.higherEntry(page.getKey())) {
      for (int slot = (int) Math.max(0, position + 1 - page.getKey()); slot < PAGE; slot++) {
        if (page.getValue().values.get(slot) != null) {
          return page.getKey() + slot;
        }
      }
    }
    return NONE;
  }

  Stream<V> valuesAfter(long position) {
    return inPagesWith(Long.MAX_VALUE, position);
  }

  /** The records of the values at later positions, up to a sequence number. */
  LongStream recordsAfter(long position, long newestRecord) {
    return inPagesWith(newestRecord, position)
        .mapToLong(recordOf)
        .filter(record -> record <= newestRecord);
  }

  private Stream<V> inPagesWith(long recordOrOlder, long after) {
    return pages.tailMap(after - PAGE, false).entrySet().stream()
        .filter(page -> page.getValue().oldestRecord <= recordOrOlder)
        .flatMap(
            page ->
                page.getValue().values.stream()
                    .skip(Math.max(0, after - page.getKey() + 1))
                    .filter(Objects::nonNull));
  }

  /** Drops the values whose records were in a stretch. */
  void trimmed(Journal.Stretch records) {
    removeIf(records.through(), value -> records.contains(recordOf.applyAsLong(value)));
  }

  void removeIf(Predicate<V> unwanted) {
    removeIf(Long.MAX_VALUE, unwanted);
  }

  private void removeIf(long recordOrOlder, Predicate<V> unwanted) {
    recent = null;
    for (Iterator<Page<V>> all = pages.values().iterator(); all.hasNext(); ) {
      Page<V> page = all.next();
      if (page.oldestRecord <= recordOrOlder) {
        page.values.replaceAll(value -> value == null || unwanted.test(value) ? null : value);
        if (page.values.stream().allMatch(Objects::isNull)) {
          all.remove();
        }
      }
    }
  }

  void clear() {
    recent = null;
    pages.clear();
  }

  private static int slot(long position) {
    return Math.floorMod(position, PAGE);
  }
}
