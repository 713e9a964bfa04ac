package dev.furrow.features.fold;

import dev.furrow.core.FieldType;
import dev.furrow.features.expr.Condition;
import dev.furrow.features.expr.Expr;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One mergeable quantity over the rows that pass a filter. Aggregates are computed from measures,
 * and share them: an average and a sum of the same rows need one sum between them.
 *
 * @param rows passes no row in which the column is null
 * @param column a field by its index, {@link #EVENT_TIME}, or an expression over those
 * @param limit how many rows {@link Kind#NEWEST} takes; otherwise 0
 */
public record Measure(Kind kind, Condition rows, Expr column, int limit) {
  public static final Expr.Variable EVENT_TIME = new Expr.Variable(-1, FieldType.TIMESTAMP);

  /** What is measured. */
  @SuppressWarnings("ImmutableEnumChecker") // Accumulators hold nothing.
  public enum Kind {
    COUNT(new Counter()),
    SUM(new IntegerSum(/* squares= */ false)),
    SQUARES(new IntegerSum(/* squares= */ true)),
    DOUBLE_SUM(new DoubleSum(/* squares= */ false)),
    DOUBLE_SQUARES(new DoubleSum(/* squares= */ true)),
    MIN(new Extreme(Extreme.LEAST)),
    MAX(new Extreme(Extreme.GREATEST)),
    FIRST(new Pick(/* isFirst= */ true)),
    LAST(new Pick(/* isFirst= */ false)),
    DISTINCT(new DistinctValues()),
    ACCEPTED(new Acceptance()),
    FREQUENCIES(new PartialMeasure(Frequencies::new)),
    DISTINCT_SKETCH(new PartialMeasure(_ -> new DistinctSketch())),
    HISTOGRAM(new PartialMeasure(_ -> new Histogram())),
    NEWEST(new PartialMeasure(NewestRows::new, /* readsValues= */ false)),
    MOMENT(new Moment(/* isOfDoubles= */ false)),
    DOUBLE_MOMENT(new Moment(/* isOfDoubles= */ true)),
    LATEST(new PartialMeasure(LatestPerValue::new));

    final Accumulator accumulator;

    Kind(Accumulator accumulator) {
      this.accumulator = accumulator;
    }
  }

  public Measure(Kind kind, Condition rows, Expr column) {
    this(kind, rows, column, 0);
  }

  public static Measure newest(int limit, Condition rows) {
    return new Measure(Kind.NEWEST, rows, EVENT_TIME, limit);
  }

  /** A measure of the rows themselves rather than of a field. */
  public static Measure ofRows(Kind kind, Condition rows) {
    return new Measure(kind, rows, EVENT_TIME);
  }

  /** The source's fields that it measures or filters by. */
  IntStream fields() {
    return Stream.concat(column.variables(), rows.variables())
        .mapToInt(Expr.Variable::slot)
        .filter(slot -> slot >= 0);
  }

  boolean reads(int field) {
    return fields().anyMatch(own -> own == field);
  }

  /** Names the measure in checkpoint files, whichever views it serves. */
  public String key() {
    return kind + (limit == 0 ? " " : " " + limit + " ") + column + " " + rows;
  }
}
