package dev.furrow.features.aggregate;

import dev.furrow.catalog.views.Window;
import dev.furrow.core.FieldType;
import dev.furrow.features.expr.Condition;
import dev.furrow.features.expr.Expr;
import dev.furrow.features.fold.Fold;
import dev.furrow.features.fold.FoldPlan;
import dev.furrow.features.fold.Measure;
import dev.furrow.features.fold.NewestRows;
import java.util.List;
import java.util.stream.Stream;

/**
 * Another aggregate, over only some chosen events. The fold finds those, and a second folds them.
 */
final class Chosen implements Aggregator {
  private final Measure events;
  private final Aggregation ofChosen;
  private final FoldPlan plan;
  private final int[] cells;

  private Chosen(Measure events, Aggregation ofChosen) {
    this.events = events;
    this.ofChosen = ofChosen;
    FoldPlan.Builder second = new FoldPlan.Builder();
    cells = ofChosen.measures().stream().mapToInt(m -> second.add(m, Window.ALL_TIME)).toArray();
    plan = second.build();
  }

  /**
   * Over so many of the newest events.
   *
   * @param where an event that passes it counts among the newest, even if its value is null
   */
  static Chosen newest(int count, Condition where, Aggregation ofChosen) {
    return new Chosen(Measure.newest(count, where), ofChosen);
  }

  /** Over the newest event for each value of a field. Filters apply only afterwards. */
  static Chosen latestPer(Expr.Variable key, Aggregation ofChosen) {
    Condition hasKey = new Condition.All(List.of(Condition.always(), new Condition.Present(key)));
    return new Chosen(new Measure(Measure.Kind.LATEST, hasKey, key), ofChosen);
  }

  @Override
  public Stream<Expr.Variable> otherVariables() {
    return ofChosen.variables();
  }

  @Override
  public FieldType type(FieldType field) {
    return ofChosen.aggregator().type(field);
  }

  @Override
  public List<Measure> measures(Aggregation of) {
    return List.of(events);
  }

  @Override
  public boolean outgrowsPages() {
    return events.limit() > NewestRows.MAX_SUMMARISED;
  }

  @Override
  public void finish(FeatureMeasures outcome) {
    Fold second = outcome.fold().partials().choice(outcome.cell(0)).foldBy(plan);
    ofChosen.aggregator().finish(outcome.measuredBy(second, cells));
  }

  @Override
  public String toString() {
    return "Chosen " + ofChosen.aggregator();
  }
}
