package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.ClockHistory;
import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.catalog.definitions.StoredView;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.tables.Coverage;
import dev.furrow.catalog.tables.GapStanding;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.catalog.views.Feature;
import dev.furrow.catalog.views.View;
import dev.furrow.core.Durations;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Whether the features that a model pins are complete and current, at one time. */
final class FeatureHealth {
  private final Catalog catalog;
  private final long time;

  FeatureHealth(Catalog catalog, long time) {
    this.catalog = catalog;
    this.time = time;
  }

  /** Everything that keeps a version from being promoted, with what to do about each. */
  List<String> objections(ModelSpec spec, Map<Integer, Long> watermarks) {
    Set<String> objections = new LinkedHashSet<>();
    for (Feature feature : catalog.pinned(spec.refs())) {
      Stream.of(unavailable(feature), gapBetweenLoads(feature), stopped(feature.view()))
          .filter(Objects::nonNull)
          .forEach(objections::add);
    }
    for (Table table : catalog.tablesBehind(spec.refs())) {
      long watermark = watermarks.getOrDefault(table.id(), Times.BEGINNING);
      Stream.of(overdue(table.id()), lagging(table, watermark, spec.tolerateLag()))
          .filter(Objects::nonNull)
          .forEach(objections::add);
    }
    long ahead = catalog.cluster().clock().farAhead(time);
    if (Math.abs(ahead) > Times.of(spec.tolerateLag())) {
      String advice = ahead > 0 ? " (correct them, or let them catch up)" : "";
      objections.add(ClockHistory.describe(ahead) + advice);
    }
    return List.copyOf(objections);
  }

  /** Why a read of the feature would now be {@code not_available}. */
  @Nullable String unavailable(Feature feature) {
    ViewId view = feature.ref().view();
    if (feature.state().publishedAt() > time) {
      return view
          + " is not complete: its backfill is not published yet (wait for it; `furrow apply` shows its progress)";
    }
    if (feature.view().tableId() == View.NO_TABLE) {
      return null;
    }
    GapStanding open = catalog.findOpenGap(feature.ref(), time, time);
    if (open != null) {
      return view + " is not complete: " + open.describe();
    }
    Aggregate aggregate = feature.aggregate();
    Coverage coverage = coverage(feature);
    if (aggregate == null) {
      return coverage.contains(time)
          ? null
          : view
              + " is not complete: no load or stream has fed "
              + (coverage.ranges().isEmpty() ? "it" : "it up to now")
              + " (load or import its rows)";
    }
    List<TimeRange> gaps = coverage.gaps(new TimeRange(aggregate.firstInstant(time), time + 1));
    return gaps.isEmpty()
        ? null
        : "%s is not complete: its window has a gap in the history of %s, from %s (import that range, or wait until the window has passed it)"
            .formatted(
                feature.ref(), catalog.table(feature.view().tableId()).name(), gaps.getLast());
  }

  /** Accepted gaps stop nothing, since their tables' teams have chosen answers over refusals. */
  List<String> degradations(List<FeatureRef> refs) {
    return catalog.gapsBehind(refs, time, time).stream()
        .filter(gap -> gap.status() == GapStanding.Status.ACCEPTED)
        .map(gap -> "its answers will be degraded: " + gap.describe())
        .toList();
  }

  @Nullable String stopped(View view) {
    return view.computing()
        ? null
        : "%s is not current: it is stopped (run `furrow view resume %s`)"
            .formatted(view.id(), view.id());
  }

  @Nullable String overdue(int tableId) {
    TableHistory history = catalog.history(tableId);
    long end = history.loadedThrough(time);
    Duration limit = history.table().maxLag();
    if (limit == null || end == Times.BEGINNING || !history.overdue(time)) {
      return null;
    }
    return "%s is not current: its newest load ends at %s, a lag over its max_lag of %s (load newer rows)"
        .formatted(history.table().name(), Times.format(end), Durations.format(limit));
  }

  private @Nullable String gapBetweenLoads(Feature feature) {
    if (!(feature.view().definition() instanceof StoredView stored) || stored.stream() != null) {
      return null;
    }
    List<TimeRange> gaps = coverage(feature).gaps();
    return gaps.isEmpty()
        ? null
        : "%s is not complete: its loads leave a gap from %s (load that range)"
            .formatted(stored.id(), gaps.getLast());
  }

  private @Nullable String lagging(Table table, long watermark, Duration tolerated) {
    long lag =
        catalog.cluster().clock().realLag(catalog.history(table.id()).lag(watermark, time), time);
    if (table.stream() == null || lag <= Times.of(tolerated)) {
      return null;
    }
    return "%s is not current: its stream lags by %s, and the model tolerates %s (let it catch up, or send heartbeats if it is only quiet)"
        .formatted(table.name(), Durations.formatMicros(lag), Durations.format(tolerated));
  }

  private Coverage coverage(Feature feature) {
    return catalog.history(feature.view().tableId()).coverage(time, feature.state().lastField());
  }
}
