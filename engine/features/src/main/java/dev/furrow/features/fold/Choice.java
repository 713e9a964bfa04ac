package dev.furrow.features.fold;

import dev.furrow.store.Block;

/** A measure that chooses some rows, over which a second fold computes an aggregate. */
public abstract sealed class Choice extends Partial permits LatestPerValue, NewestRows {
  final Fold fold;

  Choice(Fold fold) {
    this.fold = fold;
  }

  /** Folds just its rows, whatever the plan's windows. The result is valid until the next call. */
  public final Fold foldBy(FoldPlan plan) {
    fold.requireFields(plan.measuredFields());
    Fold second = fold.partials().secondFold();
    second.begin(plan, _ -> Long.MIN_VALUE);
    addTo(second);
    second.finish(Checkpoint.Source.NONE, fold.onHeavyWork());
    return second;
  }

  abstract void addTo(Fold second);

  /** Adds rows by their {@linkplain Fold#place places}, of which those in one slice descend. */
  final void addPlaces(Fold second, long[] places, int count) {
    addSlices(second, places, count, /* areSummarised= */ true);
    second.endSummarisedRows();
    addSlices(second, places, count, /* areSummarised= */ false);
  }

  private void addSlices(Fold second, long[] places, int count, boolean areSummarised) {
    for (int end = count, first = end; end > 0; end = first) {
      while (first > 0 && places[first - 1] / Block.MAX_ROWS == places[end - 1] / Block.MAX_ROWS) {
        first--;
      }
      if (fold.isSummarised(places[first]) == areSummarised) {
        second.add(new ChosenRows(fold.sliceAt(places[first]), places, first, end));
      }
    }
  }
}
