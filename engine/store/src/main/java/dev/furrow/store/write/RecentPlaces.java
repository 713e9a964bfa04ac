package dev.furrow.store.write;

import dev.furrow.core.Times;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;

/**
 * The entities and event times of the rows that a table has lately accepted. It may claim one that
 * it has not had, but never denies one that it has.
 *
 * <p>It is a series of Bloom filters, each of which is sized to fill in a few seconds. A question
 * goes only to those that took rows in the time that it asks about, which is mostly one.
 */
final class RecentPlaces {
  private static final int FILTERS = 4;
  private static final int ROWS_PER_WORD = 4;
  private static final int LEAST_WORDS = 16;
  private static final int MOST_WORDS = 1 << 14;
  private static final long FILLING_TIME = 2 * Times.SECOND;

  private static final class Filter {
    final long[] words;
    final long begunAt;
    long lastAcceptedAt;
    int rows;

    Filter(int size, long begunAt) {
      words = new long[size];
      this.begunAt = begunAt;
      lastAcceptedAt = begunAt;
    }

    int wordOf(long hash) {
      return (int) (hash >>> Integer.SIZE) & (words.length - 1);
    }
  }

  /** From the oldest to the newest. */
  private final List<Filter> filters = new ArrayList<>();

  private long unknownThrough;
  private long bytes;

  /**
   * @param unknownThrough no row that it will not be given was accepted later
   */
  RecentPlaces(long unknownThrough, long now) {
    this.unknownThrough = unknownThrough;
    begin(LEAST_WORDS, now);
  }

  /**
   * Takes a row in, and says whether another of its place may have been accepted from a time on.
   */
  boolean add(long entityHash, long eventTime, long acceptedAt, long from) {
    long hash = HashCommon.murmurHash3(entityHash + HashCommon.mix(eventTime));
    long bits = 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
    boolean mayHave = from <= unknownThrough;
    for (int i = filters.size() - 1; i >= 0 && filters.get(i).lastAcceptedAt >= from; i--) {
      Filter filter = filters.get(i);
      mayHave |= (filter.words[filter.wordOf(hash)] & bits) == bits;
    }
    Filter newest = filters.getLast();
    newest.words[newest.wordOf(hash)] |= bits;
    newest.lastAcceptedAt = acceptedAt;
    if (++newest.rows == ROWS_PER_WORD * newest.words.length) {
      begin(sizeAfter(newest), acceptedAt);
    }
    return mayHave;
  }

  private static int sizeAfter(Filter full) {
    long took = full.lastAcceptedAt - full.begunAt;
    int size = full.words.length;
    int wanted = took < FILLING_TIME ? 4 * size : took > 8 * FILLING_TIME ? size / 2 : size;
    return Math.clamp(wanted, LEAST_WORDS, MOST_WORDS);
  }

  private void begin(int size, long now) {
    if (filters.size() == FILTERS) {
      Filter oldest = filters.removeFirst();
      unknownThrough = oldest.lastAcceptedAt;
      bytes -= (long) Long.BYTES * oldest.words.length;
    }
    filters.add(new Filter(size, now));
    bytes += (long) Long.BYTES * size;
  }

  long bytes() {
    return bytes;
  }
}
