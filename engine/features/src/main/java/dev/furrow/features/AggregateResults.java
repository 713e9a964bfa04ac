package dev.furrow.features;

import dev.furrow.catalog.views.Window;
import dev.furrow.core.FieldType;
import dev.furrow.features.aggregate.Aggregation;
import dev.furrow.features.aggregate.Aggregator;
import dev.furrow.features.aggregate.FeatureMeasures;
import dev.furrow.features.expr.Expr;
import dev.furrow.features.fold.Fold;
import dev.furrow.features.fold.FoldPlan;
import dev.furrow.features.fold.Footprint;
import dev.furrow.store.Block;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Turns the measures of a finished fold into features' values. Like a fold's steps, they are packed
 * in one array, which comes back into the processor's cache faster than an object for each.
 */
final class AggregateResults {
  /**
   * One feature.
   *
   * @param index its place among the values
   * @param cells of each of the aggregation's measures
   */
  record Draft(int index, Aggregation aggregation, int[] cells) {
    /** Adds the aggregation's measures and fields to a plan. */
    static Draft of(int index, Aggregation aggregation, Window window, FoldPlan.Builder plan) {
      plan.addFields(aggregation.fields());
      int[] cells = aggregation.measures().stream().mapToInt(m -> plan.add(m, window)).toArray();
      return new Draft(index, aggregation, cells);
    }

    private Finisher finisher() {
      return Footprint.shared(
          new Finisher(
              aggregation.aggregator(),
              aggregation.of(),
              aggregation.of().type(),
              1 + cells.length));
    }
  }

  /** What the features of one run have in common. Each takes {@code stride} ints. */
  private record Finisher(Aggregator aggregator, Expr of, FieldType type, int stride) {}

  /** For each run its end, and then for each feature its place and its cells. */
  private final int[] packed;

  private final Finisher[] finishers;

  AggregateResults(List<Draft> drafts) {
    Map<Finisher, List<Draft>> runs =
        drafts.stream()
            .sorted(Comparator.comparing(draft -> draft.aggregation().aggregator().toString()))
            .collect(
                Collectors.groupingBy(Draft::finisher, LinkedHashMap::new, Collectors.toList()));
    finishers = runs.keySet().toArray(Finisher[]::new);
    IntArrayList ints = new IntArrayList();
    runs.forEach(
        (finisher, run) -> {
          ints.add(ints.size() + 1 + run.size() * finisher.stride());
          for (Draft draft : run) {
            ints.add(draft.index());
            ints.addElements(ints.size(), draft.cells());
          }
        });
    packed = ints.toIntArray();
  }

  void addUsedTo(List<Object> used) {
    used.addAll(List.of(this, packed, finishers));
  }

  /** Sets the values that have a mode. */
  void write(Fold fold, long time, Modes modes, byte mode, Values values) {
    Cursor cursor = new Cursor(fold, packed, time, values, modes, mode);
    for (int run = 0, start = 0; run < finishers.length; run++, start = packed[start]) {
      cursor.finisher = finishers[run];
      cursor.next = start + 1;
      cursor.end = packed[start];
      Aggregator.finishAll(cursor.finisher.aggregator(), cursor);
    }
  }

  private static final class Cursor implements FeatureMeasures.Series {
    private final Fold fold;
    private final long time;
    private final Values values;
    private final Modes modes;
    private final byte mode;
    private Finisher finisher;
    private int next;
    private int end;
    private int index;

    // Where the cells of its measures are listed.
    private final int[] cells;
    private int firstMeasure;

    @SuppressWarnings("NullAway.Init") // It gets a finisher before each run.
    Cursor(Fold fold, int[] cells, long time, Values values, Modes modes, byte mode) {
      this.modes = modes;
      this.mode = mode;
      this.cells = cells;
      this.fold = fold;
      this.time = time;
      this.values = values;
    }

    @Override
    public boolean next() {
      while (next < end) {
        index = cells[next];
        firstMeasure = next + 1;
        next += finisher.stride();
        if (modes.of(index) == mode) {
          return true;
        }
      }
      return false;
    }

    @Override
    public Fold fold() {
      return fold;
    }

    @Override
    public int cell(int measure) {
      return cells[firstMeasure + measure];
    }

    @Override
    public FeatureMeasures measuredBy(Fold other, int[] otherCells) {
      Cursor same = new Cursor(other, otherCells, time, values, modes, mode);
      same.finisher = finisher;
      same.index = index;
      return same;
    }

    @Override
    public void setText(String text) {
      values.setText(index, text);
    }

    @Override
    public FieldType fieldType() {
      return finisher.type();
    }

    @Override
    public long time() {
      return time;
    }

    @Override
    public void set(long bits) {
      values.set(index, bits);
    }

    @Override
    public void setNumber(double value) {
      values.setNumber(index, value);
    }

    @Override
    public void setWide(BigInteger unscaled) {
      values.setWide(index, unscaled);
    }

    @Override
    public void setFrom(Block block, int row) {
      if (finisher.of() instanceof Expr.Variable(int field, FieldType type) && field >= 0) {
        values.setFrom(index, type, block, field, row);
      } else {
        values.compute(index, finisher.of(), new RowFrame(block, row));
      }
    }

    @Override
    public void setNull() {
      values.setNull(index, Status.MISSING);
    }
  }
}
