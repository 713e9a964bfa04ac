package dev.furrow.features.fold;

import dev.furrow.catalog.views.Window;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.Slice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * For a summary's record, folds those windows of whole months that share their end. The record's
 * own fold can't, since all of its windows take the newest rows.
 */
final class PastMonths {
  private final Fold fold = new Fold();

  /** Where each of its slices is among those of the record's fold. */
  private final IntArrayList origins = new IntArrayList();

  /**
   * @param ranks gives the place in the record of a row of the record's fold
   */
  PastMonths(LongUnaryOperator ranks, LargeSets largeSets) {
    fold.saveFor(place -> ranks.applyAsLong(originOf(place)), largeSets);
  }

  /** Folds those of another fold's windows and rows that end at an instant. */
  void fold(Fold whole, TimeRange serves, long end, Checkpoint.Source checkpoints) {
    Window[] windows = whole.plan().windows();
    fold.begin(
        whole.plan(),
        i ->
            SummaryLayout.pagesEnd(windows[i], serves) == end
                ? windows[i].start(end)
                : Times.NEVER);
    origins.clear();
    for (int index = 0; index < whole.sliceCount(); index++) {
      Slice slice = whole.sliceAt(Fold.place(index, 0));
      if (slice.block().maxTime() <= end) {
        add(slice, index);
      } else if (slice.block().minTime() <= end) {
        addBefore(Math.min(slice.to(), slice.block().firstRowFrom(end + 1)), slice, index);
      }
    }
    fold.finishAtOnce(checkpoints);
  }

  private void addBefore(int end, Slice slice, int origin) {
    long[] descending =
        IntStream.iterate(end - 1, row -> row >= slice.from(), row -> row - 1)
            .filter(slice::isLive)
            .asLongStream()
            .toArray();
    if (descending.length > 0) {
      add(new ChosenRows(slice, descending, 0, descending.length), origin);
    }
  }

  private void add(Slice slice, int origin) {
    fold.add(slice);
    origins.add(origin);
  }

  Fold results() {
    return fold;
  }

  /** A row's place in the record's fold. */
  long originOf(long place) {
    return Fold.place(origins.getInt(Fold.sliceOf(place)), Fold.rowAt(place));
  }
}
