package dev.furrow.features.fold;

import dev.furrow.store.bytes.Buffer;

/** A sum that seldom fits a word. Its word says where in the tail the limbs are. */
abstract sealed class WideSum extends Accumulator permits DoubleSum, Moment {
  @Override
  void save(Fold fold, PackedSlots steps, int run, long[] words, Buffer tail) {
    long[] cells = fold.cells();
    for (int step = steps.first(run), end = steps.end(run);
        step < end;
        step += PackedSlots.STRIDE) {
      words[steps.right(step)] = Page.saveLimbs(cells, steps.cell(step), cells(), tail);
    }
  }

  @Override
  void merge(Fold fold, Pages pages, PackedSlots steps, int run) {
    for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
      Page.mergeLimbs(
          pages.tail(steps, step, pages.word(steps, step)), fold.cells(), steps.cell(step));
    }
  }
}
