package dev.furrow.features.aggregate;

import dev.furrow.core.FieldType;
import dev.furrow.features.fold.Measure;
import dev.furrow.features.fold.Measure.Kind;
import java.util.List;

/**
 * Over the {@linkplain Chosen#newest newest} n events, the value in the first, or null if they are
 * fewer.
 */
record NthLast(int n) implements Aggregator {
  private static final FirstOrLast FIRST = new FirstOrLast(Kind.FIRST);

  @Override
  public FieldType type(FieldType field) {
    return field;
  }

  @Override
  public List<Measure> measures(Aggregation of) {
    return List.of(of.ofRows(Kind.FIRST), of.ofRows(Kind.COUNT));
  }

  @Override
  public void finish(FeatureMeasures outcome) {
    if (outcome.firstCell(1) < n) {
      outcome.setNull();
    } else {
      FIRST.finish(outcome);
    }
  }
}
