package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.definitions.AggregatedView;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.views.View;
import dev.furrow.core.ViewId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * For each source, a plan for the aggregated views that scores may need at any moment: those that
 * are computing, and the stopped ones of a model that is serving or is one rollback away.
 */
final class WantedViews<P> {
  private record Planned<P>(List<AggregatedView> views, P plan) {}

  private final Supplier<Catalog> catalogs;
  private final BiFunction<List<AggregatedView>, Table, P> planner;
  private Catalog catalog = Catalog.EMPTY;
  private Map<Integer, Planned<P>> planned = Map.of();
  private Map<Integer, P> plans = Map.of();

  WantedViews(Supplier<Catalog> catalogs, BiFunction<List<AggregatedView>, Table, P> planner) {
    this.catalogs = catalogs;
    this.planner = planner;
  }

  /** By table, under the newest catalog. */
  @SuppressWarnings("ReferenceEquality")
  synchronized Map<Integer, P> plans() {
    Catalog newest = catalogs.get();
    if (newest != catalog) {
      Map<Integer, Planned<P>> next = new HashMap<>();
      viewsByTable(newest)
          .forEach(
              (tableId, views) -> {
                Planned<P> known = planned.get(tableId);
                next.put(
                    tableId,
                    known != null && known.views().equals(views)
                        ? known
                        : new Planned<>(views, planner.apply(views, newest.table(tableId))));
              });
      planned = next;
      plans =
          next.entrySet().stream()
              .collect(Collectors.toMap(Map.Entry::getKey, table -> table.getValue().plan()));
      catalog = newest;
    }
    return plans;
  }

  private static Map<Integer, List<AggregatedView>> viewsByTable(Catalog catalog) {
    List<View> all =
        catalog.views().stream()
            .filter(view -> view.definition() instanceof AggregatedView)
            .toList();
    Set<ViewId> pinned = all.stream().allMatch(View::computing) ? Set.of() : pinned(catalog);
    return all.stream()
        .filter(view -> view.computing() || pinned.contains(view.id()))
        .collect(
            Collectors.groupingBy(
                View::tableId,
                Collectors.mapping(
                    view -> (AggregatedView) view.definition(), Collectors.toList())));
  }

  private static Set<ViewId> pinned(Catalog catalog) {
    Set<ViewId> views = new HashSet<>();
    for (Model model : catalog.models()) {
      for (Alias alias : model.aliases().values()) {
        alias
            .inService()
            .flatMap(version -> catalog.pinned(model.version(version).spec().refs()).stream())
            .forEach(feature -> views.add(feature.view().id()));
      }
    }
    return views;
  }
}
