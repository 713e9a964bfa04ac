package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.ClockHistory;
import dev.furrow.catalog.Purge;
import dev.furrow.catalog.tables.Extent;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.Needed;
import dev.furrow.catalog.tables.Retention;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.views.Feature;
import dev.furrow.catalog.views.Window;
import dev.furrow.core.Durations;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.registry.PinsInUse.Pin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sets each {@link Retention}, and moves its horizon. No horizon passes what a version needs that
 * serves, or that a rollback may name.
 */
final class RetentionRules {
  /** A copy that lags still scores at an instant from before a step. */
  private static final long SCORES_UNDER_WAY = Times.MINUTE;

  private final Deliberation deliberation;
  private final Catalog catalog;
  private final Map<Integer, List<Pin>> pins;

  private RetentionRules(Deliberation deliberation) {
    this.deliberation = deliberation;
    catalog = deliberation.soFar();
    pins =
        PinsInUse.of(catalog, catalog.models()).stream()
            .collect(Collectors.groupingBy(pin -> pin.feature().view().tableId()));
  }

  /** Follows the apply's sources and views, which must be valid. */
  static void define(ApplyPlan plan) {
    if (!plan.definitions.retention().isEmpty()) {
      RetentionRules rules = new RetentionRules(plan.deliberation);
      plan.definitions.retention().forEach((target, period) -> rules.define(plan, target, period));
    }
  }

  private void define(ApplyPlan plan, String target, Duration declared) {
    Table table = catalog.table(target);
    Duration before = catalog.retentionOf(table.id());
    Duration period = declared.equals(Retention.FOREVER) ? null : declared;
    if (Objects.equals(before, period)) {
      return;
    }
    var _ = AnnotationRules.requireOwner(deliberation, catalog, target);
    long former = catalog.horizon(table.id());
    long horizon = former;
    if (period != null && (before == null || period.compareTo(before) < 0)) {
      objectionsTo(table, period).forEach(problem -> plan.conflicts(target, problem));
      horizon = reachable(table.id(), deliberation.time - Times.of(period));
    }
    deliberation.change(
        new Change.PutRetention(new Retention(table.id(), period, horizon, deliberation.time)));
    List<String> edits = new ArrayList<>();
    edits.add("retention " + (period == null ? "forever" : Durations.format(period)));
    if (horizon == former) {
      edits.add("its rows from before %s stay gone".formatted(Times.format(horizon)));
    } else {
      edits.add(
          "this DELETES its rows from before %s for good%s"
              .formatted(
                  Times.format(horizon),
                  table.kind() == Table.Kind.SOURCE ? "" : ", but for each entity's last"));
    }
    List<String> cut = period == null ? List.of() : featuresCut(table, period);
    if (!cut.isEmpty()) {
      edits.add(ApplyPlan.list("feature", cut) + " will need older rows, and be refused");
    }
    plan.record(target, edits);
  }

  private List<String> objectionsTo(Table table, Duration period) {
    List<String> problems = new ArrayList<>();
    for (Pin pin : pins.getOrDefault(table.id(), List.of())) {
      if (shortfall(pin.feature(), period) instanceof String need) {
        problems.add(
            "%s is serving or a rollback target, and its %s".formatted(pin.version(), need));
      }
    }
    if (clockError() != 0) {
      problems.add("nothing is deleted by a time in doubt: " + ClockHistory.describe(clockError()));
    }
    return problems;
  }

  private long clockError() {
    return catalog.cluster().clock().farAhead(deliberation.time);
  }

  private List<String> featuresCut(Table table, Duration period) {
    return catalog.views().stream()
        .filter(view -> view.tableId() == table.id())
        .flatMap(
            view ->
                view.definition().featureNames().stream()
                    .map(name -> new FeatureRef(view.id(), name)))
        .filter(ref -> shortfall(catalog.feature(ref), period) != null)
        .map(FeatureRef::toString)
        .toList();
  }

  static Result step(Deliberation deliberation) {
    // The operator may have yet to repeat a longer retention.
    if (deliberation.catalog.restores().awaitConfirmation()) {
      return deliberation.done();
    }
    RetentionRules rules = new RetentionRules(deliberation);
    for (Retention kept : deliberation.catalog.retentions()) {
      if (kept.isDueAt(deliberation.time) && rules.clockError() == 0) {
        long horizon = rules.reachable(kept.tableId(), kept.nextHorizon());
        deliberation.change(
            new Change.PutRetention(
                new Retention(kept.tableId(), kept.period(), horizon, deliberation.time)));
      }
    }
    return deliberation.done();
  }

  /**
   * A batch source's windows end with its newest load, so its horizon may wait for the next. It
   * also leaves room to revert that load.
   */
  private long reachable(int tableId, long wanted) {
    Extent extent = catalog.history(tableId).at(deliberation.time);
    long time = deliberation.time - SCORES_UNDER_WAY;
    long endIfReverted =
        catalog.loadStates(tableId).stream()
            .filter(
                load ->
                    extent.table().isBatchSource()
                        && load.ownsRange()
                        && load.visibleAt(deliberation.time))
            .mapToLong(load -> load.range().to())
            .filter(end -> end < extent.loaded().end())
            .max()
            .orElse(Times.NEVER);
    long horizon = wanted;
    for (Pin pin : pins.getOrDefault(tableId, List.of())) {
      Feature feature = pin.feature();
      Needed needed = extent.needsIfLoadedTo(feature, feature.readAt(time), time, endIfReverted);
      horizon = Math.min(horizon, firstKept(feature, extent, needed));
    }
    return Math.max(horizon, catalog.horizon(tableId));
  }

  /** A stored view keeps the row that stood at its horizon. */
  private static long firstKept(Feature feature, Extent extent, Needed needed) {
    return feature.aggregate() == null
        ? needed.end()
        : Math.max(extent.table().origin(), needed.first());
  }

  /** Why a version with these features may not be promoted. */
  static List<String> objections(Catalog catalog, List<FeatureRef> refs, long time) {
    List<String> objections = new ArrayList<>();
    for (Feature feature : catalog.pinned(refs)) {
      if (catalog.findTable(feature.view().tableId()) instanceof Table table) {
        if (catalog.retentionOf(table.id()) instanceof Duration period
            && shortfall(feature, period) instanceof String need) {
          objections.add(
              "%s in %s, which has %s".formatted(need, table.name(), Durations.format(period)));
        } else if (gone(catalog, feature, time) instanceof String problem) {
          objections.add(problem);
        }
      }
    }
    return objections;
  }

  /** Why a score would now be refused as gone, for a feature that has a table. */
  static @Nullable String gone(Catalog catalog, Feature feature, long time) {
    Extent extent = catalog.history(feature.view().tableId()).at(time);
    long horizon = catalog.horizon(extent.table().id());
    return firstKept(feature, extent, feature.needs(extent, time, time)) < horizon
        ? "%s needs rows of %s from before %s, which its retention has ended"
            .formatted(feature.asPinned(), extent.table().name(), Times.format(horizon))
        : null;
  }

  /** A purge may have kept a view's load in place of older rows, which a revert would need. */
  static void requireRevertible(Catalog catalog, Load load) {
    Purge purge = catalog.purges().latest();
    LoadState state = load.state();
    if (catalog.table(load.tableId()).kind() != Table.Kind.SOURCE
        && state.ownsRange()
        && state.publishedAt() <= purge.lastInstantIn(catalog)
        && state.range().from() <= purge.horizon(load.tableId())
        && purge.horizons().containsKey(load.tableId())) {
      throw FurrowException.refused(
          "load %d can't be reverted, since its view's retention has deleted rows beneath it (load that range again instead)"
              .formatted(load.id()));
    }
  }

  /** What a feature needs, if a period is too short for it. */
  private static @Nullable String shortfall(Feature feature, Duration period) {
    long span = feature.ago().longest();
    if (feature.window() instanceof Window window) {
      if (window.reach() == Times.NEVER) {
        return feature.asPinned() + " has no window, and so needs `retention: forever`";
      }
      span += window.furthestBack();
    }
    return span > Times.of(period)
        ? "%s needs at least `retention: %s`"
            .formatted(feature.asPinned(), Durations.formatMicros(span))
        : null;
  }
}
