package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.ClockHistory;
import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.catalog.definitions.StoredView;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.Staleness;
import dev.furrow.catalog.tables.Cadence;
import dev.furrow.catalog.tables.Coverage;
import dev.furrow.catalog.tables.Extent;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.GapStanding;
import dev.furrow.catalog.tables.Needed;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.catalog.views.Feature;
import dev.furrow.catalog.views.View;
import dev.furrow.core.Durations;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.Level;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import java.time.Duration;
import java.util.ArrayList;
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
    Set<String> objections = new LinkedHashSet<>(Retirement.objections(catalog, spec.refs()));
    objections.addAll(RetentionRules.objections(catalog, spec.refs(), time));
    Stream.ofNullable(catalog.restores().problemAt(time)).forEach(objections::add);
    for (Feature feature : catalog.pinned(spec.refs())) {
      Stream.of(
              unavailableOrBoundToBe(feature),
              lackingHistory(feature),
              unfed(feature),
              stopped(feature.view()))
          .filter(Objects::nonNull)
          .forEach(objections::add);
    }
    for (Table table : catalog.tablesBehind(spec.refs())) {
      objections.addAll(unseenFields(table, spec));
      long watermark = watermarks.getOrDefault(table.id(), Times.BEGINNING);
      Stream.of(
              overdue(table.id()),
              missedLoad(table.id(), /* surely= */ true),
              ofUnknownCadence(table.id()),
              lagging(table, watermark, spec.tolerateLag()))
          .filter(Objects::nonNull)
          .forEach(objections::add);
    }
    long ahead = catalog.cluster().clock().farAhead(time);
    if (Staleness.isTooStale(Math.abs(ahead), Times.of(spec.tolerateLag()))) {
      String advice = ahead > 0 ? " (correct them, or let them catch up)" : "";
      objections.add(ClockHistory.describe(ahead) + advice);
    }
    return List.copyOf(objections);
  }

  private List<String> unseenFields(Table table, ModelSpec spec) {
    List<Feature> readers =
        catalog.pinned(spec.refs()).stream()
            .filter(one -> one.view().tableId() == table.id())
            .toList();
    return UnseenField.of(catalog, table).stream()
        .filter(unseen -> readers.stream().anyMatch(one -> unseen.isReadBy(one, table.schema())))
        .map(UnseenField::problem)
        .toList();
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
    GapStanding open = catalog.findOpenGap(feature.asPinned(), time, time);
    if (open != null) {
      return view + " is not complete: " + open.describe();
    }
    Aggregate aggregate = feature.aggregate();
    Coverage coverage = answerable(feature);
    if (aggregate == null) {
      return coverage.contains(feature.readAt(time))
          ? null
          : view
              + " is not complete: no load or stream has fed "
              + (coverage.ranges().isEmpty()
                  ? "it"
                  : feature.ago().isNone() ? "it up to now" : "it for " + feature.ago() + " ago")
              + " (load or import its rows)";
    }
    List<TimeRange> gaps = coverage.gaps(window(feature));
    return gaps.isEmpty()
        ? null
        : "%s is not complete: its window has a gap in the history of %s, from %s (import that range, or wait until the window has passed it)"
            .formatted(
                feature.asPinned(), catalog.table(feature.view().tableId()).name(), gaps.getLast());
  }

  private @Nullable String unavailableOrBoundToBe(Feature feature) {
    return unavailable(feature) instanceof String now ? now : holeAhead(feature);
  }

  /**
   * Why a read will be {@code not_available} once its window has moved on. One that has an {@code
   * ago}, or whole months, ends before the present.
   */
  @Nullable String holeAhead(Feature feature) {
    if (feature.view().tableId() == View.NO_TABLE) {
      return null;
    }
    String lead = feature.asPinned() + " will not be complete once it reaches ";
    for (GapStanding gap : gapsAhead(feature).reversed()) {
      if (gap.status() == GapStanding.Status.OPEN) {
        return lead + "this: " + gap.describe();
      }
    }
    List<TimeRange> holes = answerable(feature).gaps(ahead(feature).covered());
    return holes.isEmpty()
        ? null
        : "%sa gap in the history of %s, from %s (import that range)"
            .formatted(lead, catalog.table(feature.view().tableId()).name(), holes.getLast());
  }

  /** The times up to now that only later reads will need. */
  private Needed ahead(Feature feature) {
    Extent extent = catalog.history(feature.view().tableId()).at(time);
    long last = feature.needsFrom(extent, time).last();
    return new Needed(Math.min(feature.needs(extent, time, time).last(), last) + 1, last, last);
  }

  private List<GapStanding> gapsAhead(Feature feature) {
    if (feature.view().tableId() == View.NO_TABLE) {
      return List.of();
    }
    Needed ahead = ahead(feature);
    return catalog.history(feature.view().tableId()).standings(time).stream()
        .filter(gap -> ahead.first() <= ahead.last() && gap.touches(ahead.first(), ahead.last()))
        .map(gap -> gap.asMetBy(ahead))
        .toList();
  }

  /** Why answers would be degraded. Accepted gaps are their teams' choice of that over refusals. */
  List<String> degradations(List<FeatureRef> refs) {
    return catalog.pinned(refs).stream()
        .flatMap(
            feature ->
                Stream.concat(
                    degradations(feature).stream(),
                    gapsAhead(feature).stream()
                        .filter(gap -> gap.status() == GapStanding.Status.ACCEPTED)
                        .map(GapStanding::describe)))
        .distinct()
        .map(reason -> "its answers will be degraded: " + reason)
        .toList();
  }

  /** The same for one feature, without those that it is derived from. */
  List<String> degradations(Feature feature) {
    Stream<String> restore = Stream.ofNullable(catalog.restores().problemAt(time));
    return Stream.concat(restore, ofItsTable(feature).stream()).toList();
  }

  private List<String> ofItsTable(Feature feature) {
    int tableId = feature.view().tableId();
    if (tableId == View.NO_TABLE) {
      return List.of();
    }
    List<String> reasons = new ArrayList<>();
    catalog.gapsBehind(List.of(feature.asPinned()), time, time).stream()
        .filter(gap -> gap.status() == GapStanding.Status.ACCEPTED)
        .forEach(gap -> reasons.add(gap.describe()));
    if (reasons.isEmpty() && unavailable(feature) == null) {
      Stream.ofNullable(unknownHistory(feature)).forEach(reasons::add);
    }
    Stream.ofNullable(unfed(feature)).forEach(reasons::add);
    Stream.ofNullable(missedLoad(tableId, /* surely= */ false)).forEach(reasons::add);
    return reasons;
  }

  /** The event times that an aggregate needs history for. */
  private TimeRange window(Feature feature) {
    Extent extent = catalog.history(feature.view().tableId()).at(time);
    return feature.needs(extent, time, time).covered();
  }

  private @Nullable String unfed(Feature feature) {
    if (feature.aggregate() == null) {
      return null;
    }
    TableHistory source = catalog.history(feature.view().tableId());
    Needed needed = feature.needs(source.at(time), time, time);
    return source.at(time).isUnfed(needed.first(), needed.end())
        ? "%s is not current: it has taken loads but never a posted row, so nothing vouches for the time after them (in its definition, write `feed: batch` and a `max_lag` in place of `watermark`; or post its rows)"
            .formatted(source.table().name())
        : null;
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
    if (limit == null
        || end == Times.BEGINNING
        || !history.at(time).isOverdue(age(history), time)) {
      return null;
    }
    return "%s is not current: its newest load ends at %s, a lag over its max_lag of %s (load newer rows)"
        .formatted(history.table().name(), Times.format(end), Durations.format(limit));
  }

  /**
   * @param surely only if the view's loads have shown how often they come
   */
  private @Nullable String missedLoad(int tableId, boolean surely) {
    TableHistory history = catalog.history(tableId);
    Cadence cadence = history.at(time).cadence();
    if (!history.at(time).isLate(age(history), time) || (surely && !cadence.established())) {
      return null;
    }
    return "%s is not current: its newest load ends at %s, and one is expected every %s (load newer rows, or state its max_lag)"
        .formatted(
            history.table().name(),
            Times.format(history.loadedThrough(time)),
            Durations.formatMicros(cadence.interval()));
  }

  /** Until loads or a max lag show how old its rows may be, only a night's age is known to do. */
  private @Nullable String ofUnknownCadence(int tableId) {
    TableHistory history = catalog.history(tableId);
    long end = history.loadedThrough(time);
    if (!catalog.cluster().follows(Level.V0_7, time)
        || history.table().stream() != null
        || history.table().maxLag() != null
        || history.at(time).cadence().established()
        || end == Times.BEGINNING
        || !Cadence.NIGHTLY.isLate(age(history))) {
      return null;
    }
    return "%s is not known to be current: its newest load ends at %s, and nothing says how old that may be (load newer rows, or state its max_lag)"
        .formatted(history.table().name(), Times.format(end));
  }

  /** Of a batch table's newest load. */
  private long age(TableHistory history) {
    long age = history.lag(Times.BEGINNING, time);
    return catalog.cluster().follows(Level.V0_3, time)
        ? catalog.cluster().clock().realLag(age, time)
        : age;
  }

  /** Without a ttl, no waiting gets past the time before a history begins, so that only warns. */
  private @Nullable String lackingHistory(Feature feature) {
    if (feature.aggregate() != null) {
      return Stream.concat(
              catalog.gapsBehind(List.of(feature.asPinned()), time, time).stream(),
              gapsAhead(feature).stream())
          .filter(gap -> gap.cause() == Gap.Cause.UNLOADED)
          .filter(gap -> gap.status() == GapStanding.Status.ACCEPTED)
          .map(gap -> feature.ref().view() + " is not complete: " + gap.describe())
          .findFirst()
          .orElse(null);
    }
    if (!(feature.view().definition() instanceof StoredView stored)) {
      return null;
    }
    List<TimeRange> holes = coverage(feature).gaps();
    if (stored.stream() == null && !holes.isEmpty()) {
      return "%s is not complete: its loads leave a gap from %s (load that range)"
          .formatted(stored.id(), holes.getLast());
    }
    Extent extent = catalog.history(feature.view().tableId()).at(time);
    boolean hasHoles = !extent.coverage(TableHistory.NO_FIELD).gaps().isEmpty();
    return unavailable(feature) == null && (stored.ttl() != null || hasHoles)
        ? unknownHistory(feature)
        : null;
  }

  /** Why some entity's newest row may be unknown, or may lack the feature. */
  private @Nullable String unknownHistory(Feature feature) {
    if (!(feature.view().definition() instanceof StoredView stored)) {
      return null;
    }
    Extent extent = catalog.history(feature.view().tableId()).at(time);
    Needed times = feature.needs(extent, time, time);
    TimeRange needed = new TimeRange(extent.neededFrom(times.first()), times.last() + 1);
    String wait = stored.ttl() == null ? "" : ", or wait until its ttl has passed it";
    List<TimeRange> unknown = extent.coverage(TableHistory.NO_FIELD).gaps(needed);
    if (!unknown.isEmpty()) {
      return "%s is not complete: it has no history from %s, where an entity's newest row may be (load or import that range, with --allow-empty if it has no rows%s)"
          .formatted(stored.id(), unknown.getLast(), wait);
    }
    List<TimeRange> lacking = coverage(feature).gaps(needed);
    return lacking.isEmpty()
        ? null
        : "%s is not complete: the rows from %s were stored without it (load or import that range again%s)"
            .formatted(feature.ref(), lacking.getLast(), wait);
  }

  private @Nullable String lagging(Table table, long watermark, Duration tolerated) {
    long lag =
        catalog.cluster().clock().realLag(catalog.history(table.id()).lag(watermark, time), time);
    if (table.stream() == null || !Staleness.isTooStale(lag, Times.of(tolerated))) {
      return null;
    }
    return "%s is not current: its stream lags by %s, and the model tolerates %s (let it catch up, or send heartbeats if it is only quiet)"
        .formatted(table.name(), Durations.formatMicros(lag), Durations.format(tolerated));
  }

  private Coverage answerable(Feature feature) {
    return catalog
        .history(feature.view().tableId())
        .at(time)
        .answerable(feature.state().lastField());
  }

  private Coverage coverage(Feature feature) {
    return catalog.history(feature.view().tableId()).coverage(time, feature.state().lastField());
  }
}
