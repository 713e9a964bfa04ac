package dev.furrow.features.fold;

import dev.furrow.features.exact.DoubleSums;

/** The exact sum of doubles, or of their squares. */
final class DoubleSum extends WideSum {
  private final boolean squares;

  DoubleSum(boolean squares) {
    this.squares = squares;
  }

  @Override
  int cells() {
    return squares ? DoubleSums.SQUARE_CELLS : DoubleSums.SUM_CELLS;
  }

  @Override
  void update(BatchFolder batch, PackedSlots steps, int run, Selection rows) {
    long[] cells = batch.fold().cells();
    for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
      int cell = steps.cell(step);
      long[] values = batch.passingValues();
      for (int i = 0, count = batch.listPassing(steps, run, step, rows); i < count; i++) {
        if (squares) {
          DoubleSums.addSquare(cells, cell, values[i]);
        } else {
          DoubleSums.add(cells, cell, values[i]);
        }
      }
    }
  }
}
