package dev.furrow.server.models;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.ClockHistory;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.core.Durations;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import dev.furrow.server.ingest.Watermarks;
import dev.furrow.store.ShardStore;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tables behind some features, and how far they lag. Serving and training judge by this. */
public final class Feeds {
  /**
   * The lag of the feed that is furthest behind. A batch feed counts only once past its max lag.
   *
   * @param table empty if the cluster's time is further from the clocks than any feed is behind
   * @param micros {@code Long.MAX_VALUE} if the feed has never delivered
   */
  public record Lag(String table, long micros, boolean clocksLeapt) {
    static final Lag NONE = new Lag("", 0);

    Lag(String table, long micros) {
      this(table, micros, false);
    }

    public String describe() {
      if (table.isEmpty()) {
        return ClockHistory.describe(clocksLeapt ? -micros : micros);
      }
      return micros == Long.MAX_VALUE
          ? table + " has delivered nothing yet"
          : table + " is " + Durations.formatMicros(micros) + " behind";
    }
  }

  private final int[] tableIds;

  /** Null for a source. */
  private final @Nullable ViewId[] storedViews;

  private Feeds(List<Table> tables) {
    tableIds = tables.stream().mapToInt(Table::id).toArray();
    storedViews =
        tables.stream()
            .map(table -> table.kind() == Table.Kind.SOURCE ? null : ViewId.parse(table.name()))
            .toArray(ViewId[]::new);
  }

  public static Feeds of(Catalog catalog, List<FeatureRef> refs) {
    return new Feeds(List.copyOf(catalog.tablesBehind(refs)));
  }

  /** As it stood at {@code asOf}, which may be long ago. */
  public Lag lag(Catalog catalog, ShardStore store, @Nullable EntityKey entity, long asOf) {
    return simulatedLag(catalog, store, entity, asOf, asOf);
  }

  /** As it would have stood, had the imports published by {@code snapshot} arrived on time. */
  public Lag simulatedLag(
      Catalog catalog, ShardStore store, @Nullable EntityKey entity, long asOf, long snapshot) {
    ClockHistory clock = catalog.cluster().clock();
    long ahead = clock.farAhead(asOf);
    Lag worst = ahead == 0 ? Lag.NONE : new Lag("", Math.abs(ahead), ahead < 0);
    for (int feed = 0; feed < tableIds.length; feed++) {
      TableHistory history = catalog.history(tableIds[feed]);
      Table table = history.table();
      Duration limit = table.maxLagAt(asOf);
      if (table.stream() == null && limit == null) {
        continue;
      }
      long lag =
          history.lag(
              table.stream() == null
                  ? Times.BEGINNING
                  : Watermarks.of(catalog, table, store, entity, asOf),
              asOf);
      if (snapshot > asOf) {
        lag = Math.min(lag, sinceLaterImport(history, asOf, snapshot));
      }
      lag = clock.realLag(lag, asOf);
      if (table.stream() == null && limit != null) {
        lag = lag <= Times.of(limit) ? 0 : lag;
      } else if (storedViews[feed] instanceof ViewId view) {
        // A stopped view is not current, whatever its watermark claims.
        lag = Math.max(lag, clock.realLag(catalog.view(view).stoppedFor(asOf), asOf));
      }
      if (lag > worst.micros()) {
        worst = new Lag(table.name(), lag);
      }
    }
    return worst;
  }

  private static long sinceLaterImport(TableHistory history, long asOf, long snapshot) {
    long least = Long.MAX_VALUE;
    for (LoadState load : history.loadStates()) {
      if (load.kind() == LoadState.Kind.IMPORT
          && load.publishedAt() > asOf
          && load.visibleAt(snapshot)
          && load.range().from() <= asOf) {
        least = Math.min(least, Math.max(0, asOf - load.range().to()));
      }
    }
    return least;
  }
}
