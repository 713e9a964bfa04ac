package dev.furrow.features.fold;

import dev.furrow.store.Block;
import dev.furrow.store.Slice;
import dev.furrow.store.SummaryWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** The rows of a fold that go into one summary record: each once, and in order. */
final class KeptRows {
  private static final int WORDS = Block.MAX_ROWS / Long.SIZE;

  private final Fold fold;

  /** A bit for each {@linkplain Fold#place place}. */
  private long[] wanted = {};

  /** For each of those words, how many bits the earlier ones have. */
  private int[] wantedBefore = {};

  private int words;
  private int count;

  // For each wanted row, in order of place.
  private long[] places = {};
  private long[] times = {};
  private int[] ranks = {};

  private int[] order = {};

  KeptRows(Fold fold) {
    this.fold = fold;
  }

  void clear() {
    words = WORDS * fold.sliceCount();
    wanted = LongArrays.grow(wanted, words);
    Arrays.fill(wanted, 0, words, 0);
  }

  void add(long place) {
    wanted[(int) (place >>> 6)] |= 1L << place;
  }

  /** Adds the visible rows with event times in {@code [from, to)}. */
  void addBetween(long from, long to) {
    for (int index = 0; index < fold.sliceCount() && from < to; index++) {
      int first = (int) Fold.place(index, 0);
      Slice slice = fold.sliceAt(first);
      if (slice.block().minTime() < to && slice.block().maxTime() >= from) {
        int end = Math.min(slice.to(), slice.block().firstRowFrom(to));
        Bits.set(
            wanted, first + Math.max(slice.from(), slice.block().firstRowFrom(from)), first + end);
        for (int word = 0; slice.isMasked() && word < WORDS; word++) {
          wanted[WORDS * index + word] &= slice.liveMask()[word];
        }
      }
    }
  }

  int size() {
    int size = 0;
    for (int word = 0; word < words; word++) {
      size += Long.bitCount(wanted[word]);
    }
    return size;
  }

  /** Sorts the rows, and hands them to a writer. */
  void writeTo(SummaryWriter writer) {
    list();
    IntArrays.mergeSort(order, 0, count, this::compare, Arrays.copyOf(order, count));
    for (int rank = 0; rank < count; ) {
      long first = places[order[rank]];
      int length = 0;
      do {
        ranks[order[rank]] = rank;
        rank++;
        length++;
      } while (rank < count && follows(places[order[rank]], first + length - 1));
      writer.keep(fold.sliceAt(first).block(), Fold.rowAt(first), Fold.rowAt(first) + length);
    }
  }

  private static boolean follows(long place, long other) {
    return place == other + 1 && Fold.rowAt(place) > 0;
  }

  /** A written row's place in its record. */
  long rankOf(long place) {
    int word = (int) (place >>> 6);
    return ranks[wantedBefore[word] + Long.bitCount(wanted[word] & ((1L << place) - 1))];
  }

  private void list() {
    int size = size();
    places = LongArrays.grow(places, size);
    times = LongArrays.grow(times, size);
    ranks = IntArrays.grow(ranks, size);
    order = IntArrays.grow(order, size);
    wantedBefore = IntArrays.grow(wantedBefore, words);
    count = 0;
    for (int word = 0; word < words; word++) {
      wantedBefore[word] = count;
      for (long rest = wanted[word]; rest != 0; ) {
        int first = Long.numberOfTrailingZeros(rest);
        int length = Long.numberOfTrailingZeros(~(rest >>> first));
        long place = (long) Long.SIZE * word + first;
        int row = Fold.rowAt(place);
        fold.sliceAt(place).block().times(row, row + length, times, count);
        for (int i = 0; i < length; i++, count++) {
          places[count] = place + i;
          order[count] = count;
        }
        rest &= rest + Long.lowestOneBit(rest);
      }
    }
  }

  private int compare(int one, int other) {
    int byTime = Long.compare(times[one], times[other]);
    return byTime != 0 ? byTime : fold.orderOfTied(places[one], places[other]);
  }
}
