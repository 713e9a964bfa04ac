package dev.furrow.features.fold;

import dev.furrow.features.exact.DoubleSums;
import dev.furrow.features.exact.IntegerSums;

/** The exact sum of each row's value times its event time. */
final class Moment extends WideSum {
  private final boolean isOfDoubles;

  Moment(boolean isOfDoubles) {
    this.isOfDoubles = isOfDoubles;
  }

  @Override
  int cells() {
    return isOfDoubles ? DoubleSums.PRODUCT_CELLS : IntegerSums.SQUARE_CELLS;
  }

  @Override
  void update(BatchFolder batch, PackedSlots steps, int run, Selection rows) {
    long[] cells = batch.fold().cells();
    long[] values = batch.column(steps, run).longs();
    long[] times =
        batch
            .rows()
            .column(batch.fold().plan().columns().ofSlot(Measure.EVENT_TIME.slot()))
            .longs();
    int end = batch.rows().size();
    for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
      Selection passing = batch.passing(steps, step, rows);
      for (int row = passing.first(0, end); row >= 0; row = passing.first(row + 1, end)) {
        if (isOfDoubles) {
          DoubleSums.addProduct(cells, steps.cell(step), values[row], times[row]);
        } else {
          IntegerSums.addProduct(cells, steps.cell(step), values[row], times[row]);
        }
      }
    }
  }
}
