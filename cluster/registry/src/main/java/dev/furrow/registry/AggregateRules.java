package dev.furrow.registry;

import static dev.furrow.catalog.definitions.ExpressionNames.EVENT_TIME;

import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.catalog.definitions.Aggregate.Agg;
import dev.furrow.catalog.definitions.AggregatedView;
import dev.furrow.catalog.definitions.ExpressionNames;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import dev.furrow.core.rows.TableSchema;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Checks the aggregates of one apply against their sources. */
final class AggregateRules {
  private static final Set<Agg> ARITHMETIC =
      EnumSet.of(Agg.SUM, Agg.AVG, Agg.VARIANCE, Agg.STDDEV, Agg.SLOPE);

  private final ApplyPlan plan;
  private final Map<Integer, NameIndex> fieldIndexes = new HashMap<>();

  AggregateRules(ApplyPlan plan) {
    this.plan = plan;
  }

  /** Checks a new aggregate, and finds the newest field that it reads. */
  int lastField(ViewId view, Aggregate aggregate, Table source) {
    FeatureRef ref = new FeatureRef(view, aggregate.name());
    TableSchema schema = source.schema();
    if (aggregate.window() == null && source.origin() == Times.BEGINNING) {
      plan.invalid(
          ref,
          "without a window it covers all time, so source %s must declare its origin"
              .formatted(source.name()));
    }
    if (aggregate.novelty() instanceof String novelty && !plan.deliberation.since(Level.V0_6)) {
      plan.invalid(
          ref, novelty + " can't be defined during an upgrade; run `furrow upgrade finish` first");
    }
    NameIndex fields = fieldIndexes.computeIfAbsent(source.id(), _ -> NameIndex.ofFields(schema));
    if (aggregate.latestPer() instanceof String name && fields.of(name) < 0) {
      plan.invalid(
          ref,
          "`latest_per` needs a field, and source %s has none called %s"
              .formatted(source.name(), name));
    }
    if (aggregate.of() instanceof String of) {
      int field = fields.of(of);
      if (field < 0 && !mayBeExpression(of, schema)) {
        plan.invalid(ref, "source %s has no field %s".formatted(source.name(), of));
      } else if (field >= 0
          && ARITHMETIC.contains(aggregate.agg())
          && !schema.fields().get(field).type().numeric()) {
        plan.invalid(
            ref,
            "it needs a number, and %s is a %s".formatted(of, schema.fields().get(field).type()));
      }
    }
    return aggregate.names(schema).map(fields::of).reduce(TableHistory.NO_FIELD, Math::max);
  }

  /** Whether it is one is checked where it is compiled. */
  private boolean mayBeExpression(String of, TableSchema schema) {
    return plan.deliberation.since(Level.V0_4)
        && (ExpressionNames.in(of).noneMatch(of::equals)
            || of.equals(EVENT_TIME)
            || of.equals(schema.timeColumn()));
  }

  /** A field goes before an expression or the time, so a new one could change what a view means. */
  void requireSameMeanings(AggregatedView view, TableSchema before, TableSchema after) {
    if (after.fields().size() == before.fields().size()) {
      return;
    }
    for (Aggregate aggregate : view.features()) {
      Stream.concat(
              Stream.ofNullable(aggregate.of()), aggregate.names(before).filter(EVENT_TIME::equals))
          .filter(name -> before.indexOf(name) < 0 && after.indexOf(name) >= 0)
          .findFirst()
          .ifPresent(
              name ->
                  plan.invalid(
                      view.source(),
                      "a field '%s' would change what %s means; give it another name"
                          .formatted(name, new FeatureRef(view.id(), aggregate.name()))));
    }
  }
}
