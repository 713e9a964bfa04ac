package dev.furrow.features.fold;

import dev.furrow.store.Slice;
import dev.furrow.store.bytes.Buffer;
import java.util.function.LongConsumer;

/**
 * All that is particular to one kind of {@link Measure}: how it takes rows, how it is saved on a
 * {@link Page}, and how what was saved merges. It holds nothing; a measure's state is its cells.
 *
 * <p>Rows and pages are taken, and pages written, for a whole run of {@link PackedSlots} at once,
 * so that the loops inside make no virtual call.
 */
abstract sealed class Accumulator
    permits Acceptance,
        PartialMeasure,
        Counter,
        DistinctValues,
        Extreme,
        IntegerSum,
        Pick,
        WideSum {
  int cells() {
    return 1;
  }

  /** Its first cell over no rows. The others are 0. */
  long empty() {
    return 0;
  }

  /** Whether it reads the values of a field, and not just which rows pass. */
  boolean readsValues() {
    return true;
  }

  /** False if a slice's bounds show that its rows would leave a measure as it is. */
  boolean mayChange(long firstCell, Slice slice) {
    return true;
  }

  /** Adds those of some rows that pass each step's filter. */
  abstract void update(BatchFolder batch, PackedSlots steps, int run, Selection rows);

  /** Whether what it saves can refer to rows, which a summary must then keep. */
  boolean mayNameRows() {
    return false;
  }

  /** Tells the places of those rows. */
  void forEachNamedRow(Fold fold, int cell, LongConsumer places) {}

  /** Sets each step's word of a page, which is best small. What does not fit goes to the tail. */
  abstract void save(Fold fold, PackedSlots steps, int run, long[] words, Buffer tail);

  /** False if a measure of the run was too large to save. */
  boolean isSaved(Fold fold, Pages pages, PackedSlots steps, int run) {
    return true;
  }

  abstract void merge(Fold fold, Pages pages, PackedSlots steps, int run);

  /**
   * Merges pages less some of their rows, into a fold that has all its other rows already. This way
   * suits any measure whose cells add up.
   *
   * @param lost a fold of all the pages' rows at some event times
   * @return false if the result can't be told without the pages' other rows
   */
  boolean mergeWithout(Fold lost, Fold fold, Pages pages, PackedSlots steps, int run) {
    merge(fold, pages, steps, run);
    long[] cells = fold.cells();
    long[] lostCells = lost.cells();
    int width = cells();
    for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
      for (int cell = steps.cell(step); cell < steps.cell(step) + width; cell++) {
        cells[cell] -= lostCells[cell];
      }
    }
    return true;
  }
}
