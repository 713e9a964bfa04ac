package dev.furrow.features;

import dev.furrow.core.FieldType;
import dev.furrow.features.aggregate.Aggregation;
import dev.furrow.features.aggregate.Aggregator;
import dev.furrow.features.aggregate.Outcome;
import dev.furrow.features.expr.Expr;
import dev.furrow.features.fold.Fold;
import dev.furrow.features.fold.FoldPlan;
import dev.furrow.features.fold.Window;
import dev.furrow.store.Block;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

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
    /** Adds the aggregation's measures to a plan. */
    static Draft of(int index, Aggregation aggregation, Window window, FoldPlan.Builder plan) {
      int[] cells = aggregation.measures().stream().mapToInt(m -> plan.add(m, window)).toArray();
      return new Draft(index, aggregation, cells);
    }

    private IntStream packed() {
      return IntStream.concat(
          IntStream.of(
              index, aggregation.of() instanceof Expr.Variable field ? field.slot() : COMPUTED),
          IntStream.of(Arrays.copyOf(cells, Outcome.MAX_MEASURES)));
    }
  }

  /** In place of a field, like the event time's slot, which is negative too. */
  private static final int COMPUTED = -1;

  private static final int INDEX = 0;
  private static final int FIELD = 1;
  private static final int CELLS = 2;
  private static final int STRIDE = CELLS + Outcome.MAX_MEASURES;

  private final int[] packed;
  private final Aggregator[] aggregators;
  private final FieldType[] fieldTypes;
  private final Expr[] columns;

  AggregateResults(List<Draft> drafts) {
    // Features of one aggregate lie together and share it, so that the call to it is predictable.
    Function<Draft, Aggregator> aggregator = draft -> draft.aggregation().aggregator();
    List<Draft> sorted =
        drafts.stream().sorted(Comparator.comparing(aggregator.andThen(String::valueOf))).toList();
    Map<Aggregator, Aggregator> shared = new HashMap<>();
    packed = sorted.stream().flatMapToInt(Draft::packed).toArray();
    aggregators =
        sorted.stream()
            .map(aggregator)
            .map(one -> shared.computeIfAbsent(one, _ -> one))
            .toArray(Aggregator[]::new);
    columns = sorted.stream().map(draft -> draft.aggregation().of()).toArray(Expr[]::new);
    fieldTypes = Arrays.stream(columns).map(Expr::type).toArray(FieldType[]::new);
  }

  void addUsedTo(List<Object> used) {
    used.addAll(List.of(this, packed, aggregators, fieldTypes));
    used.addAll(List.of(aggregators));
  }

  /** Sets the values whose places are wanted. */
  void write(Fold fold, long time, IntPredicate wanted, Values values) {
    Cursor cursor = new Cursor(fold, packed, time, values);
    for (int result = 0; result < aggregators.length; result++) {
      cursor.result = result;
      cursor.firstMeasure = result * STRIDE + CELLS;
      if (wanted.test(cursor.index())) {
        aggregators[result].finish(cursor);
      }
    }
  }

  private final class Cursor implements Outcome {
    private final Fold fold;
    private final long time;
    private final Values values;
    private int result;

    // Where the cells of its measures are listed.
    private final int[] cells;
    private int firstMeasure;

    Cursor(Fold fold, int[] cells, long time, Values values) {
      this.cells = cells;
      this.fold = fold;
      this.time = time;
      this.values = values;
    }

    int index() {
      return packed[result * STRIDE + INDEX];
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
    public Outcome measuredBy(Fold other, int[] otherCells) {
      Cursor same = new Cursor(other, otherCells, time, values);
      same.result = result;
      return same;
    }

    @Override
    public void setText(String text) {
      values.setText(index(), text);
    }

    @Override
    public FieldType fieldType() {
      return fieldTypes[result];
    }

    @Override
    public long time() {
      return time;
    }

    @Override
    public void set(long bits) {
      values.set(index(), bits);
    }

    @Override
    public void setNumber(double value) {
      values.setNumber(index(), value);
    }

    @Override
    public void setWide(BigInteger unscaled) {
      values.setWide(index(), unscaled);
    }

    @Override
    public void setFrom(Block block, int row) {
      int field = packed[result * STRIDE + FIELD];
      if (field < 0) {
        values.compute(index(), columns[result], new RowFrame(block, row));
      } else {
        values.setFrom(index(), block, field, row);
      }
    }

    @Override
    public void setNull() {
      values.setNull(index(), Status.MISSING);
    }
  }
}
