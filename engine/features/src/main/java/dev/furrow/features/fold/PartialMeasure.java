package dev.furrow.features.fold;

import dev.furrow.store.bytes.Buffer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * A measure whose state is a {@link Partial}. Its cell is the number of that among the fold's, and
 * its word one more than where in the tail that is saved.
 */
final class PartialMeasure extends Accumulator {
  private static final long TOO_LARGE = 0;

  private final Function<Fold, Partial> maker;
  private final boolean readsValues;

  PartialMeasure(Function<Fold, Partial> maker) {
    this(maker, /* readsValues= */ true);
  }

  PartialMeasure(Function<Fold, Partial> maker, boolean readsValues) {
    this.maker = maker;
    this.readsValues = readsValues;
  }

  @Override
  boolean readsValues() {
    return readsValues;
  }

  Partial newPartial(Fold fold) {
    return maker.apply(fold);
  }

  @Override
  void update(BatchFolder batch, PackedSlots steps, int run, Selection rows) {
    for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
      Partial partial = batch.fold().partials().at(steps.cell(step));
      if (!partial.isDropped()) {
        partial.add(batch, steps, run, step, rows);
      }
    }
  }

  @Override
  boolean mayNameRows() {
    return true;
  }

  @Override
  void forEachNamedRow(Fold fold, int cell, LongConsumer places) {
    fold.partials().at(cell).forEachNamedRow(places);
  }

  @Override
  void save(Fold fold, PackedSlots steps, int run, long[] words, Buffer tail) {
    for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
      Partial partial = fold.partials().at(steps.cell(step));
      int start = tail.size();
      if (!partial.isDropped() && partial.save(tail)) {
        words[steps.right(step)] = start + 1L;
      } else {
        words[steps.right(step)] = TOO_LARGE;
        tail.truncate(start);
      }
    }
  }

  @Override
  boolean isSaved(Fold fold, Pages pages, PackedSlots steps, int run) {
    for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
      if (pages.word(steps, step) == TOO_LARGE
          && (!fold.partials().areOnlySaved()
              || fold.partials().at(steps.cell(step)).maySaveMoreThanACheckpoint())) {
        return false;
      }
    }
    return true;
  }

  @Override
  void merge(Fold fold, Pages pages, PackedSlots steps, int run) {
    for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
      Partial partial = fold.partials().at(steps.cell(step));
      long word = pages.word(steps, step);
      if (word == TOO_LARGE) {
        partial.drop(); // More rows would only make it larger.
      } else if (!partial.isDropped()) {
        partial.merge(pages.tail(steps, step, word - 1));
      }
    }
  }

  @Override
  boolean mergeWithout(Fold lost, Fold fold, Pages pages, PackedSlots steps, int run) {
    for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
      Partial partial = fold.partials().at(steps.cell(step));
      Partial gone = lost.partials().at(steps.cell(step));
      if (partial.isDropped()
          || gone.isDropped()
          || !partial.mergeWithout(gone, pages.tail(steps, step, pages.word(steps, step) - 1))) {
        return false;
      }
    }
    return true;
  }
}
