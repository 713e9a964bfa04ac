package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Coverage;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.views.Feature;
import dev.furrow.catalog.views.View;
import dev.furrow.catalog.views.Window;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Why a feature's value would not be whole at some time.
 *
 * @param wholeFrom when its window will lie within its source's history; never, unless waiting is
 *     all that it takes
 */
public record Shortfall(Status status, String reason, @Micros long wholeFrom) {
  /** What a read would say. */
  public enum Status {
    NOT_AVAILABLE,
    DEGRADED
  }

  /** Refusals before marks, and the longest lasting first. */
  private static final Comparator<Shortfall> WORST_FIRST =
      Comparator.comparing(Shortfall::status).thenComparingLong(one -> -one.wholeFrom());

  /** Whole features are left out. A derived one has the worst of those that it is derived from. */
  public static Map<FeatureRef, Shortfall> ofAll(Catalog catalog, long time) {
    FeatureHealth health = new FeatureHealth(catalog, time);
    Map<FeatureRef, Optional<Shortfall>> own = new HashMap<>();
    Map<FeatureRef, Shortfall> found = new LinkedHashMap<>();
    for (View view : catalog.views()) {
      for (String name : view.definition().featureNames()) {
        FeatureRef ref = new FeatureRef(view.id(), name);
        catalog.pinned(List.of(ref)).stream()
            .map(used -> own.computeIfAbsent(used.asPinned(), _ -> of(catalog, health, used, time)))
            .flatMap(Optional::stream)
            .min(WORST_FIRST)
            .ifPresent(worst -> found.put(ref, worst));
      }
    }
    return found;
  }

  private static Optional<Shortfall> of(
      Catalog catalog, FeatureHealth health, Feature feature, long time) {
    if (health.unavailable(feature) instanceof String reason) {
      boolean hasGaps = !catalog.gapsBehind(List.of(feature.asPinned()), time, time).isEmpty();
      long wholeFrom = hasGaps ? Times.NEVER : windowFilledAt(catalog, feature, time);
      return Optional.of(new Shortfall(Status.NOT_AVAILABLE, reason, wholeFrom));
    }
    return health.degradations(feature).reversed().stream()
        .findFirst()
        .or(() -> mayHaveDoubles(catalog, feature, time))
        .map(reason -> new Shortfall(Status.DEGRADED, reason, Times.NEVER));
  }

  /** Only a read finds out which entities have any. */
  private static Optional<String> mayHaveDoubles(Catalog catalog, Feature feature, long time) {
    long upgradedAt = catalog.upgradeOf(feature.view().tableId());
    if (upgradedAt == Times.NEVER) {
      return Optional.empty();
    }
    Table source = catalog.table(feature.view().tableId());
    return source.isPlainAt(time)
            || feature.needs(catalog.history(source.id()).at(time), time, time).first()
                > upgradedAt + Times.of(source.greatestMaxFuture())
        ? Optional.empty()
        : Optional.of(
            "an entity is marked if %s had one of its ids at two times before release 0.4.0 (load those times again, or apply `fixed_entity: false` if it never was a change feed)"
                .formatted(source.name()));
  }

  private static long windowFilledAt(Catalog catalog, Feature feature, long time) {
    if (!(feature.window() instanceof Window window)
        || window.reach() == Times.NEVER
        || feature.state().publishedAt() > time) {
      return Times.NEVER;
    }
    Coverage coverage =
        catalog.history(feature.view().tableId()).coverage(time, feature.state().lastField());
    if (coverage.end() != Times.NEVER) {
      return Times.NEVER;
    }
    return window.firstWithin(coverage.ranges().getLast().from()) + feature.ago().longest();
  }
}
