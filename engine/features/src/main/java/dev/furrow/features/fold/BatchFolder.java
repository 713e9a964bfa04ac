package dev.furrow.features.fold;

import dev.furrow.features.expr.Types;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a plan's filters over a batch, and hands its rows to the {@link Accumulator}s. */
final class BatchFolder {
  /** Stands in for {@link #update}. The narrow steps have taken their rows even so. */
  interface Sink {
    void update(BatchFolder batch, PackedSlots steps, int run, Selection rows);
  }

  private final Fold fold;
  private final Batch batch;
  private final Comparer comparer = new Comparer();
  private final Wires wires = new Wires();
  private final Selection present = new Selection();
  private final Selection passing = new Selection();
  private final long[] passingValues = new long[Batch.CAPACITY];
  private Selection[] scopes = {};

  BatchFolder(Fold fold, Batch batch) {
    this.fold = fold;
    this.batch = batch;
  }

  /** Folds, for each window, the rows that count toward it, and clears its selection. */
  void foldWindows(Selection[] inWindow, @Nullable Sink sink) {
    FoldPlan plan = fold.plan();
    batch.compute();
    plan.circuit().run(batch, comparer, wires);
    for (int window = 0; window < plan.windows().length; window++) {
      batch.dropDead(inWindow[window]);
    }
    boolean needsOnlyOthers = foldNarrow(plan.narrowSteps(), inWindow) && sink == null;
    WindowSteps left = needsOnlyOthers ? plan.otherSteps() : plan.steps();
    for (int window = 0; window < plan.windows().length; window++) {
      if (!inWindow[window].isEmpty()) {
        foldRuns(left, window, inWindow[window], sink);
        inWindow[window].clear();
      }
    }
  }

  /** Takes the steps whose columns are narrow, and returns whether that was all. */
  private boolean foldNarrow(NarrowSteps steps, Selection[] inWindow) {
    if (!batch.prefersNarrow()) {
      return false;
    }
    if (scopes.length < steps.scopeCount()) {
      scopes = Stream.generate(Selection::new).limit(steps.scopeCount()).toArray(Selection[]::new);
    }
    boolean areAllNarrow = true;
    for (int scope = 0; scope < steps.scopeCount(); scope++) {
      int column = steps.columnOf(scope);
      if (isNarrow(column)) {
        scopes[scope].copy(withoutNulls(inWindow[steps.windowOf(scope)], column));
      } else {
        scopes[scope].clear();
        areAllNarrow = false;
      }
    }
    steps.fold(batch.ints(), wires, scopes, fold.cells());
    return areAllNarrow;
  }

  private boolean isNarrow(int column) {
    return column == Slot.NO_COLUMN ? batch.prefersNarrow() : batch.column(column).isNarrow();
  }

  private void foldRuns(WindowSteps all, int window, Selection rows, @Nullable Sink sink) {
    PackedSlots steps = all.steps();
    for (int run = all.firstRun(window); run < all.end(window); run = steps.end(run)) {
      Selection counted = withoutNulls(rows, steps.column(run));
      if (sink == null) {
        update(steps, run, counted);
      } else {
        sink.update(this, steps, run, counted);
      }
    }
  }

  /** Hands rows to a run's accumulator, unless the narrow steps have taken them. */
  void update(PackedSlots steps, int run, Selection rows) {
    if (!NarrowSteps.has(steps, run) || !isNarrow(steps.column(run))) {
      steps.accumulator(run).update(this, steps, run, rows);
    }
  }

  private Selection withoutNulls(Selection rows, int column) {
    if (column == Slot.NO_COLUMN || !batch.column(column).hasNulls()) {
      return rows;
    }
    present.keepPresent(rows, batch.column(column));
    return present;
  }

  Fold fold() {
    return fold;
  }

  Batch rows() {
    return batch;
  }

  Wires wires() {
    return wires;
  }

  FoldColumn column(PackedSlots steps, int run) {
    return batch.column(steps.column(run));
  }

  /** Those of some rows that pass a step's filter. It is valid until the next call. */
  Selection passing(PackedSlots steps, int step, Selection rows) {
    passing.filter(rows, wires, steps, step);
    return passing;
  }

  /** Puts the values of the rows that pass in {@link #passingValues}, and returns their number. */
  int listPassing(PackedSlots steps, int run, int step, Selection rows) {
    long[] values = column(steps, run).longs();
    int count = 0;
    for (int words = rows.used; words != 0; words &= words - 1) {
      int word = Integer.numberOfTrailingZeros(words);
      long rest = wires.passing(steps, step, rows, word);
      if (rest == -1) {
        System.arraycopy(values, word << 6, passingValues, count, Long.SIZE);
        count += Long.SIZE;
        continue;
      }
      for (; rest != 0; rest &= rest - 1) {
        passingValues[count++] = values[(word << 6) + Long.numberOfTrailingZeros(rest)];
      }
    }
    return count;
  }

  /** Likewise for their order keys, in which a double's two zeros are one. */
  int listKeys(PackedSlots steps, int run, int step, Selection rows) {
    int count = listPassing(steps, run, step, rows);
    long orderMask = steps.orderMask(run);
    for (int i = 0; orderMask != 0 && i < count; i++) {
      passingValues[i] = Types.orderKey(Types.withoutNegativeZero(passingValues[i]), orderMask);
    }
    return count;
  }

  long[] passingValues() {
    return passingValues;
  }
}
