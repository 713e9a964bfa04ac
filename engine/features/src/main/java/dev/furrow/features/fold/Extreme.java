package dev.furrow.features.fold;

import dev.furrow.features.expr.Types;
import dev.furrow.store.bytes.Buffer;

/** The least or greatest order key. The least is the greatest with every bit flipped. */
final class Extreme extends Accumulator {
  static final int LEAST = -1;
  static final int GREATEST = 0;

  private final int flip;

  Extreme(int flip) {
    this.flip = flip;
  }

  @Override
  long empty() {
    return Long.MIN_VALUE ^ flip;
  }

  @Override
  void update(BatchFolder batch, PackedSlots steps, int run, Selection rows) {
    long[] cells = batch.fold().cells();
    long order = steps.orderMask(run);
    for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
      long greatest = cells[steps.cell(step)] ^ flip;
      long[] values = batch.passingValues();
      for (int i = 0, count = batch.listPassing(steps, run, step, rows); i < count; i++) {
        greatest = Math.max(greatest, Types.orderKey(values[i], order) ^ flip);
      }
      cells[steps.cell(step)] = greatest ^ flip;
    }
  }

  /** Adding one wraps the word of no rows round to 0. */
  @Override
  void save(Fold fold, PackedSlots steps, int run, long[] words, Buffer tail) {
    long[] cells = fold.cells();
    for (int step = steps.first(run), end = steps.end(run);
        step < end;
        step += PackedSlots.STRIDE) {
      words[steps.right(step)] = Buffer.zigzag(cells[steps.cell(step)] ^ flip) + 1;
    }
  }

  @Override
  void merge(Fold fold, Pages pages, PackedSlots steps, int run) {
    long[] cells = fold.cells();
    for (int step = steps.first(run), end = steps.end(run);
        step < end;
        step += PackedSlots.STRIDE) {
      long saved = Buffer.unzigzag(pages.word(steps, step) - 1);
      cells[steps.cell(step)] = Math.max(cells[steps.cell(step)] ^ flip, saved) ^ flip;
    }
  }

  /** A lost row is harmless unless it was the page's extreme, and nothing has taken its place. */
  @Override
  boolean mergeWithout(Fold lost, Fold fold, Pages pages, PackedSlots steps, int run) {
    for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
      long gone = lost.cells()[steps.cell(step)] ^ flip;
      if (gone == Buffer.unzigzag(pages.word(steps, step) - 1)
          && gone > (fold.cells()[steps.cell(step)] ^ flip)) {
        return false;
      }
    }
    merge(fold, pages, steps, run);
    return true;
  }
}
