package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.tables.Extent;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.views.Feature;
import dev.furrow.catalog.views.View;
import dev.furrow.catalog.views.Window;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.store.LocalNeed;
import dev.furrow.store.LocalNeed.Carry;
import dev.furrow.store.Rounds;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What nodes keep of each table on their own disks: all that a read of the present needs, for every
 * computing view, and for every model that is serving or {@linkplain Alias#keptReadyAt kept ready}.
 * That still holds once the table's newest load is reverted.
 */
public final class LocalNeeds {
  private static final long DAY = 4 * Rounds.LENGTH;

  /** For late events, monitors and recent replays, and for copies to agree on their files. */
  private static final long MARGIN = 3 * DAY;

  /** The gate replays a week of requests. */
  private static final long LOGS = 8 * DAY;

  private final Catalog catalog;
  private final Map<Integer, Map<FeatureRef, Feature>> byTable = new HashMap<>();

  private LocalNeeds(Catalog catalog) {
    this.catalog = catalog;
  }

  /**
   * @param coming the features of versions that are about to be given an alias
   */
  public LocalNeeds(Catalog catalog, Collection<List<FeatureRef>> coming, long now) {
    this(catalog);
    coming.forEach(this::add);
    for (View view : catalog.views()) {
      if (view.computing()) {
        for (String name : view.definition().featureNames()) {
          add(List.of(new FeatureRef(view.id(), name)));
        }
      }
    }
    for (Model model : catalog.models()) {
      for (Alias alias : model.aliases().values()) {
        alias.keptReadyAt(now).forEach(version -> add(model.version(version).spec().refs()));
      }
    }
  }

  /** As if nothing else were read. */
  public static LocalNeeds only(Catalog catalog, List<FeatureRef> refs) {
    LocalNeeds needs = new LocalNeeds(catalog);
    needs.add(refs);
    return needs;
  }

  private void add(List<FeatureRef> refs) {
    for (Feature feature : catalog.pinned(refs)) {
      byTable
          .computeIfAbsent(feature.view().tableId(), _ -> new HashMap<>())
          .put(feature.asPinned(), feature);
    }
  }

  public LocalNeed of(int tableId, long now) {
    if (TableSchema.isLog(tableId)) {
      return new LocalNeed(now - LOGS, Times.BEGINNING, now - MARGIN, Carry.NOTHING, Times.NEVER);
    }
    if (!(catalog.findTable(tableId) instanceof Table table) || whyWhole(table, now) != null) {
      return LocalNeed.EVERYTHING;
    }
    if (table.kind() != Table.Kind.SOURCE) {
      return ofView(table, now);
    }
    long from = firstEvent(table, now);
    // A summary's horizon rests on replaced and reverted loads too.
    long seenAt = table.isBatchSource() ? beforeNewestLoad(table, now) : Times.BEGINNING;
    return new LocalNeed(from, seenAt, now - MARGIN, Carry.NEWEST_EVENT, from);
  }

  /** Why none of a table goes to the archive, if none does. */
  public @Nullable String whyWhole(Table table, long now) {
    if (table.kind() != Table.Kind.SOURCE) {
      return table.hadTopicBy(now) ? "a deletion in its topic makes a read list all rows" : null;
    }
    for (Feature feature : featuresOf(table)) {
      if (feature.window() instanceof Window window && window.reach() == Times.NEVER) {
        return feature.ref() + " has no window";
      }
    }
    if (table.hasFixedEntity()) {
      return "a change feed may replace an event of any age";
    }
    long upgradedAt = catalog.upgradeOf(table.id());
    return upgradedAt != Times.NEVER
            && firstEvent(table, now) <= upgradedAt + Times.of(table.greatestMaxFuture())
        ? "its windows still reach back to the upgrade to release 0.4.0"
        : null;
  }

  private long firstEvent(Table source, long now) {
    long then = beforeNewestLoad(source, now);
    long asOf = catalog.history(source.id()).loadedThrough(then) == Times.BEGINNING ? now : then;
    long first = now;
    for (Feature feature : featuresOf(source)) {
      Extent extent = catalog.history(source.id()).at(asOf);
      first = Math.min(first, feature.needs(extent, now, asOf).first());
    }
    return first - MARGIN;
  }

  private LocalNeed ofView(Table view, long now) {
    long readAt =
        now - featuresOf(view).stream().mapToLong(one -> one.ago().longest()).max().orElse(0);
    long from = readAt;
    long seenAt = beforeNewestLoad(view, now);
    LoadState load = newestLoad(view, readAt, seenAt);
    load = load != null ? load : newestLoad(view, readAt, now);
    if (view.stream() == null && load != null) {
      readAt = Math.min(readAt, load.range().to() - 1);
      from = load.range().from();
    }
    from = Math.min(from, readAt - MARGIN);
    return new LocalNeed(from, seenAt, now - MARGIN, Carry.LATEST_ROW, readAt);
  }

  /** The one in which most entities had their latest row by an event time. */
  private @Nullable LoadState newestLoad(Table view, long eventTime, long asOf) {
    return catalog.loadStates(view.id()).stream()
        .filter(load -> load.ownsRange() && load.visibleAt(asOf))
        .filter(load -> load.range().from() <= eventTime)
        .max(
            Comparator.comparingLong((LoadState load) -> load.range().to())
                .thenComparingLong(LoadState::publishedAt))
        .orElse(null);
  }

  /** And at least a day ago. */
  private long beforeNewestLoad(Table table, long now) {
    long published =
        catalog.loadStates(table.id()).stream()
            .filter(load -> load.ownsRange() && load.visibleAt(now))
            .mapToLong(LoadState::publishedAt)
            .max()
            .orElse(now);
    return Math.min(published - 1, now - DAY);
  }

  private Collection<Feature> featuresOf(Table table) {
    return byTable.getOrDefault(table.id(), Map.of()).values();
  }
}
