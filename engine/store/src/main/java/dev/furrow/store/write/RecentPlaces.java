package dev.furrow.store.write;

import dev.furrow.core.Times;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.store.memory.MemoryBudget;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * The entities and event times of the rows that a table has lately accepted. It may claim one that
 * it has not had, but never denies one that it has.
 *
 * <p>It is a series of Bloom filters, each of which is sized to fill in a few seconds. A question
 * goes only to those that took rows in the time that it asks about, which is mostly one.
 */
final class RecentPlaces {
  private static final int FILTERS = 4;
  private static final int MOST_FILTERS = 12;
  private static final int ROWS_PER_WORD = 4;
  private static final int LEAST_WORDS = 16;
  private static final int MOST_WORDS = 1 << 14;
  private static final long MOST_BYTES = 512 << 10;
  private static final long LEAST_MEMORY = 20 * Times.SECOND;
  private static final long FILLING_TIME = 2 * Times.SECOND;

  private static final class Filter {
    final long[] words;
    final long begunAt;
    long lastAcceptedAt;
    int rows;
    @Nullable Filter earlier;

    Filter(int size, long begunAt) {
      words = new long[size];
      this.begunAt = begunAt;
      lastAcceptedAt = begunAt;
    }

    int wordOf(long hash) {
      return (int) (hash >>> Integer.SIZE) & (words.length - 1);
    }
  }

  private final MemoryBudget budget;
  private Filter newest;
  private long unknownThrough;
  private long bytes;

  @SuppressWarnings("UnusedVariable") // keeps the compiler from dropping the loads
  private long prefetched;

  /**
   * @param unknownThrough no row that it will not be given was accepted later
   */
  RecentPlaces(long unknownThrough, long now, MemoryBudget budget) {
    this.budget = budget;
    this.unknownThrough = unknownThrough;
    newest = new Filter(LEAST_WORDS, now);
    charge(Long.BYTES * LEAST_WORDS);
  }

  /**
   * Takes a row in, and says whether another of its place may have been accepted from a time on.
   */
  boolean add(long entityHash, long eventTime, long acceptedAt, long from) {
    long hash = hashOf(entityHash, eventTime);
    long bits = 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
    boolean mayHave = from <= unknownThrough;
    for (Filter filter = newest;
        filter != null && filter.lastAcceptedAt >= from;
        filter = filter.earlier) {
      mayHave |= (filter.words[filter.wordOf(hash)] & bits) == bits;
    }
    newest.words[newest.wordOf(hash)] |= bits;
    newest.lastAcceptedAt = acceptedAt;
    if (++newest.rows == ROWS_PER_WORD * newest.words.length) {
      begin(sizeAfter(newest), acceptedAt);
    }
    return mayHave;
  }

  /** Touches what adding some rows will need, so that their cache misses overlap. */
  void prefetch(RowBatch rows) {
    long touched = 0;
    for (int row = 0; row < rows.size(); row++) {
      touched += newest.words[newest.wordOf(hashOf(rows.entityHash(row), rows.eventTime(row)))];
    }
    prefetched = touched;
  }

  private static long hashOf(long entityHash, long eventTime) {
    return HashCommon.mix(entityHash + HashCommon.mix(eventTime));
  }

  private static int sizeAfter(Filter full) {
    long took = full.lastAcceptedAt - full.begunAt;
    int size = full.words.length;
    int wanted = took < FILLING_TIME ? 4 * size : took > 8 * FILLING_TIME ? size / 2 : size;
    return Math.clamp(wanted, LEAST_WORDS, MOST_WORDS);
  }

  private void begin(int wanted, long now) {
    long most = Math.min(MOST_BYTES, bytes + budget.roomForFilters());
    int size =
        (int)
            Math.min(
                wanted, Long.highestOneBit(Math.max(LEAST_WORDS, most / FILTERS / Long.BYTES)));
    Filter begun = new Filter(size, now);
    begun.earlier = newest;
    newest = begun;
    long total = (long) Long.BYTES * size;
    int kept = 1;
    for (Filter last = begun; last.earlier instanceof Filter next; last = next) {
      long more = (long) Long.BYTES * next.words.length;
      // The small ones from the start of a backlog are asked about until its end.
      boolean isWanted = kept++ < FILTERS || next.lastAcceptedAt > now - LEAST_MEMORY;
      if (!isWanted || total + more > most || kept > MOST_FILTERS) {
        unknownThrough = next.lastAcceptedAt;
        last.earlier = null;
        break;
      }
      total += more;
    }
    charge(total);
  }

  private void charge(long total) {
    budget.filtersGrew(total - bytes);
    bytes = total;
  }

  void close() {
    charge(0);
  }

  long bytes() {
    return bytes;
  }
}
