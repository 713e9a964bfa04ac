package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.catalog.definitions.AggregatedView;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.catalog.views.Feature;
import dev.furrow.catalog.views.View;
import dev.furrow.catalog.views.Window;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.LocalDays;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.features.aggregate.Aggregation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * For each source, a plan for the aggregated views that scores may need at any moment: those that
 * are computing, and the stopped ones of a model that is serving or is one rollback away.
 */
final class WantedViews<P> {
  /** One feature of such a view. */
  record Wanted(Aggregate aggregate, Window window, List<LocalDays> partZones) {
    Aggregation over(TableSchema source) {
      return Aggregation.of(aggregate, source, partZones);
    }
  }

  private record Planned<P>(List<Wanted> features, P plan) {}

  private final Supplier<Catalog> catalogs;
  private final BiFunction<List<Wanted>, Table, P> planner;
  private Catalog catalog = Catalog.EMPTY;
  private List<?> basis = List.of();
  private Map<Integer, Planned<P>> planned = Map.of();
  private Map<Integer, P> plans = Map.of();

  WantedViews(Supplier<Catalog> catalogs, BiFunction<List<Wanted>, Table, P> planner) {
    this.catalogs = catalogs;
    this.planner = planner;
  }

  /** By table, under the newest catalog. */
  @SuppressWarnings("ReferenceEquality")
  synchronized Map<Integer, P> plans() {
    Catalog newest = catalogs.get();
    if (newest == catalog) {
      return plans;
    }
    List<?> newBasis = basisOf(newest);
    if (!newBasis.equals(basis)) {
      Map<Integer, Planned<P>> next = new HashMap<>();
      featuresByTable(newest)
          .forEach(
              (tableId, features) -> {
                Planned<P> known = planned.get(tableId);
                next.put(
                    tableId,
                    known != null && known.features().equals(features)
                        ? known
                        : new Planned<>(features, planner.apply(features, newest.table(tableId))));
              });
      planned = next;
      plans =
          next.entrySet().stream()
              .collect(Collectors.toMap(Map.Entry::getKey, table -> table.getValue().plan()));
      basis = newBasis;
    }
    catalog = newest;
    return plans;
  }

  /**
   * All that the features depend on. Most changes, such as a stored view's load, leave it alone.
   */
  private static List<?> basisOf(Catalog catalog) {
    List<TableHistory> sources =
        catalog.views().stream()
            .filter(view -> view.definition() instanceof AggregatedView)
            .map(view -> catalog.history(view.tableId()))
            .toList();
    return sources.isEmpty()
        ? List.of()
        : List.of(catalog.cluster(), catalog.views(), catalog.models(), sources);
  }

  private Map<Integer, List<Wanted>> featuresByTable(Catalog catalog) {
    List<View> all =
        catalog.views().stream()
            .filter(view -> view.definition() instanceof AggregatedView)
            .toList();
    Set<ViewId> pinned = all.stream().allMatch(View::computing) ? Set.of() : pinned(catalog);
    Map<Integer, List<Wanted>> byTable = new HashMap<>();
    for (View view : all) {
      if (view.computing() || pinned.contains(view.id())) {
        featuresOf(view, catalog)
            .forEach(
                one -> byTable.computeIfAbsent(view.tableId(), _ -> new ArrayList<>()).add(one));
      }
    }
    return byTable;
  }

  private static Stream<Wanted> featuresOf(View view, Catalog catalog) {
    List<Aggregate> all = ((AggregatedView) view.definition()).features();
    long origin = catalog.table(view.tableId()).origin();
    return all.stream()
        .map(
            one -> {
              Feature feature = catalog.feature(new FeatureRef(view.id(), one.name()));
              return new Wanted(
                  one,
                  Window.of(one, feature.counting(), origin),
                  feature.state().partZonesAt(catalog.cluster().calendars(), Times.NEVER));
            });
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
