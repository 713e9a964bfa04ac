package dev.furrow.features.fold;

import dev.furrow.features.exact.IntegerSums;
import dev.furrow.features.exact.Limbs;
import dev.furrow.store.bytes.Buffer;

/**
 * The exact sum of whole numbers, or of their squares. Its word is twice the folded sum, or if that
 * is too large, an odd number that says where in the tail the limbs are.
 */
final class IntegerSum extends Accumulator {
  private final boolean squares;

  IntegerSum(boolean squares) {
    this.squares = squares;
  }

  @Override
  int cells() {
    return squares ? IntegerSums.SQUARE_CELLS : IntegerSums.SUM_CELLS;
  }

  @Override
  void update(BatchFolder batch, PackedSlots steps, int run, Selection rows) {
    long[] cells = batch.fold().cells();
    for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
      int cell = steps.cell(step);
      long[] values = batch.passingValues();
      for (int i = 0, count = batch.listPassing(steps, run, step, rows); i < count; i++) {
        if (squares) {
          IntegerSums.addSquare(cells, cell, values[i]);
        } else {
          IntegerSums.add(cells, cell, values[i]);
        }
      }
    }
  }

  @Override
  void save(Fold fold, PackedSlots steps, int run, long[] words, Buffer tail) {
    for (int step = steps.first(run), end = steps.end(run);
        step < end;
        step += PackedSlots.STRIDE) {
      words[steps.right(step)] = word(fold, steps.cell(step), tail);
    }
  }

  private long word(Fold fold, int cell, Buffer tail) {
    long[] cells = fold.cells();
    Limbs.carry(cells, cell, cell + cells() - 1);
    long folded = Buffer.zigzag(IntegerSums.toLong(cells, cell));
    boolean fits =
        squares ? IntegerSums.squaresFitLong(cells, cell) : IntegerSums.fitsLong(cells, cell);
    return fits && folded >= 0 ? folded << 1 : Page.saveLimbs(cells, cell, cells(), tail) << 1 | 1;
  }

  @Override
  void merge(Fold fold, Pages pages, PackedSlots steps, int run) {
    long[] cells = fold.cells();
    for (int step = steps.first(run), end = steps.end(run);
        step < end;
        step += PackedSlots.STRIDE) {
      long word = pages.word(steps, step);
      if ((word & 1) == 0) {
        IntegerSums.add(cells, steps.cell(step), Buffer.unzigzag(word >>> 1));
      } else {
        Page.mergeLimbs(pages.tail(steps, step, word >>> 1), cells, steps.cell(step));
      }
    }
  }
}
