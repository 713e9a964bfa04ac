package dev.furrow.features.aggregate;

import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.core.FieldType;
import dev.furrow.features.exact.Spread;
import dev.furrow.features.expr.Expr;
import dev.furrow.features.fold.Measure;
import dev.furrow.features.fold.Measure.Kind;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** One aggregate: which fields it takes, which measures it needs, and its value from those. */
public interface Aggregator {
  static Aggregator of(Aggregate aggregate) {
    return switch (aggregate.agg()) {
      case COUNT -> new Count();
      case COUNT_DISTINCT -> new CountDistinct();
      case SUM -> new Sum();
      case AVG -> new Average();
      case VARIANCE -> new Variance(Spread.VARIANCE);
      case STDDEV -> new Variance(Spread.DEVIATION);
      case MIN -> new MinOrMax(Kind.MIN);
      case MAX -> new MinOrMax(Kind.MAX);
      case FIRST -> new FirstOrLast(Kind.FIRST);
      case LAST -> new FirstOrLast(Kind.LAST);
      case NTH_LAST -> new NthLast(Objects.requireNonNull(aggregate.n()));
      case SLOPE -> new Slope();
      case TIME_SINCE_LAST -> new TimeSinceLast();
      case PERCENTILE -> new Percentile(shareOf(aggregate));
      case MODE -> new Mode();
      case APPROX_DISTINCT -> new ApproxDistinct();
      case APPROX_PERCENTILE -> new ApproxPercentile(shareOf(aggregate));
    };
  }

  private static PercentileShare shareOf(Aggregate aggregate) {
    return new PercentileShare(BigDecimal.valueOf(Objects.requireNonNull(aggregate.p())));
  }

  default boolean needsField() {
    return true;
  }

  default boolean accepts(FieldType field) {
    return true;
  }

  FieldType type(FieldType field);

  List<Measure> measures(Aggregation of);

  /** The variables that it reads besides those of its {@link Aggregation}'s value and rows. */
  default Stream<Expr.Variable> otherVariables() {
    return Stream.empty();
  }

  /** Whether its measures are often too large to save. It then must not slow others' reads. */
  default boolean outgrowsPages() {
    return false;
  }

  void finish(FeatureMeasures outcome);

  /**
   * Finishes one feature after another. The commonest aggregates have loops of their own, into
   * which the compiler can put their few instructions.
   */
  static void finishAll(Aggregator aggregator, FeatureMeasures.Series features) {
    switch (aggregator) {
      case Count count -> {
        while (features.next()) {
          count.finish(features);
        }
      }
      case Sum sum -> {
        while (features.next()) {
          sum.finish(features);
        }
      }
      case Average average -> {
        while (features.next()) {
          average.finish(features);
        }
      }
      case MinOrMax extreme -> {
        while (features.next()) {
          extreme.finish(features);
        }
      }
      default -> {
        while (features.next()) {
          aggregator.finish(features);
        }
      }
    }
  }
}
