package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.catalog.definitions.Aggregate.Agg;
import dev.furrow.catalog.definitions.AggregatedView;
import dev.furrow.catalog.definitions.Definitions;
import dev.furrow.catalog.definitions.DerivedView;
import dev.furrow.catalog.definitions.StoredView;
import dev.furrow.catalog.definitions.ViewDefinition;
import dev.furrow.catalog.views.View;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.features.expr.ExprCompiler;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Checks the expressions and types of definitions before they are applied. */
public final class Expressions {
  private static final int MAX_PROBLEMS = 50;
  private static final int MAX_LARGE = 1_000;
  private static final Set<Agg> LARGE =
      EnumSet.of(
          Agg.PERCENTILE, Agg.MODE, Agg.APPROX_DISTINCT, Agg.APPROX_PERCENTILE, Agg.NTH_LAST);

  private Expressions() {}

  static void check(Catalog before, Catalog after, Definitions definitions) {
    check(before, after, definitions, () -> {});
  }

  /**
   * Refuses as bad input, with a reason and a place for each, features that can't be computed.
   *
   * @param after the catalog as it would be with the definitions applied
   * @param betweenFeatures throws once nobody waits for the verdict
   */
  public static void check(
      Catalog before, Catalog after, Definitions definitions, Runnable betweenFeatures) {
    List<String> problems = new ArrayList<>();
    for (ViewDefinition view : definitions.views()) {
      List<String> names = view.featureNames();
      for (int index = 0; index < names.size() && problems.size() < MAX_PROBLEMS; index++) {
        betweenFeatures.run();
        FeatureRef ref = new FeatureRef(view.id(), names.get(index));
        try {
          Plan.compile(after, List.of(ref));
          // A feature's text can't change, so one that was accepted must stay acceptable.
          if (before.findFeature(ref) == null) {
            textsOf(after, view, index).forEach(ExprCompiler::requireUnambiguous);
          }
        } catch (FurrowException e) {
          problems.add(definitions.locate(ref, e.getMessage()));
        }
      }
    }
    definitions.views().stream()
        .flatMap(
            view -> view instanceof AggregatedView one ? Stream.of(one.source()) : Stream.empty())
        .distinct()
        .filter(
            source ->
                largeAggregates(after, source)
                    > Math.max(MAX_LARGE, largeAggregates(before, source)))
        .forEach(
            source ->
                problems.add(
                    ("source %s would have over %d aggregates that are percentiles, modes, approximate or nth_last,"
                            + " or have `newest`, `latest_per` or an expression in `of`; each takes memory in every"
                            + " summary, so stop a view that is no longer used")
                        .formatted(source, MAX_LARGE)));
    if (!problems.isEmpty()) {
      throw new FurrowException(ErrorCode.BAD_INPUT, String.join("\n", problems), problems);
    }
  }

  private static Stream<String> textsOf(Catalog catalog, ViewDefinition view, int feature) {
    return switch (view) {
      case AggregatedView aggregated -> {
        Aggregate aggregate = aggregated.features().get(feature);
        boolean computes = aggregate.computes(catalog.table(aggregated.source()).schema());
        yield Stream.concat(
            Stream.ofNullable(aggregate.where()),
            Stream.ofNullable(computes ? aggregate.of() : null));
      }
      case DerivedView derived -> Stream.of(derived.features().get(feature).expr());
      case StoredView _ -> Stream.empty();
    };
  }

  /** A fold of all of a source's views holds up to 30 KB for each of these. */
  private static long largeAggregates(Catalog catalog, String source) {
    long count = 0;
    for (View view : catalog.views()) {
      if (view.computing()
          && view.definition() instanceof AggregatedView aggregated
          && aggregated.source().equals(source)) {
        TableSchema schema = catalog.table(view.tableId()).schema();
        count +=
            aggregated.features().stream()
                .filter(
                    one ->
                        LARGE.contains(one.agg())
                            || one.newest() != null
                            || one.latestPer() != null
                            || one.computes(schema))
                .count();
      }
    }
    return count;
  }
}
