package dev.furrow.server.audit;

import static java.util.Objects.requireNonNullElse;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Extent;
import dev.furrow.catalog.tables.Needed;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Ago;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.FurrowException;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.server.serving.History;
import dev.furrow.server.serving.Standings;
import dev.furrow.store.RowVersion;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One table's rows behind a decision. Each list holds the newest of its rows, oldest first.
 *
 * @param whose absent for the subject's own rows at the decision's instant
 * @param seen a source's events in the manifest's widest window, or a stored view's latest row,
 *     each with its standing today
 * @param later late rows and corrections for the same span, which the decision could not see, and
 *     older rows that count only now
 */
record RowsBehind(
    String target,
    @Nullable Whose whose,
    long seenCount,
    List<History.Version> seen,
    long laterCount,
    List<History.Version> later) {

  /**
   * The key that a part of a decision was read for.
   *
   * @param via the feature that gave the key, if the request did not
   */
  record Whose(String entityType, EntityKey entity, @Nullable FeatureRef via, @Nullable Ago ago) {}

  /**
   * Asks for the rows behind some features of one key.
   *
   * @param then the decision's instant
   * @param tables how many the whole explanation has
   */
  record Order(
      EntityKey entity,
      @Nullable Whose whose,
      List<FeatureRef> refs,
      long eventTime,
      long then,
      long now,
      int limit,
      int tables) {}

  /** What tells one version of a row from every other. */
  private record Key(long eventTime, Object id, long acceptedAt, long loadId) {
    static Key of(RowVersion row) {
      return new Key(row.eventTime(), row.id(), row.acceptedAt(), row.loadId());
    }
  }

  /** The last few of the rows that it is given. */
  private static final class Tail {
    final SequencedMap<Key, RowVersion> rows = new LinkedHashMap<>();
    final Table table;
    final int limit;
    final long maxBytes;
    long count;
    long bytes;

    Tail(Table table, int limit, long maxBytes) {
      this.maxBytes = maxBytes;
      this.table = table;
      this.limit = limit;
    }

    void add(RowVersion row) {
      count++;
      if (rows.put(Key.of(row), row) == null) {
        bytes += History.Version.weightOf(table, row);
      }
      while (rows.size() > limit || (rows.size() > 1 && bytes > maxBytes)) {
        bytes -= History.Version.weightOf(table, rows.pollFirstEntry().getValue());
      }
    }

    List<History.Version> shown() {
      return rows.values().stream().map(row -> History.Version.of(table, row)).toList();
    }
  }

  static List<RowsBehind> of(Catalog catalog, ShardStore store, Order order) {
    return catalog.tablesBehind(order.refs()).stream()
        .map(table -> of(catalog, store, order, table))
        .toList();
  }

  private static RowsBehind of(Catalog catalog, ShardStore store, Order order, Table table) {
    long then = order.then();
    long now = order.now();
    long time = order.eventTime();
    int limit = order.limit();
    boolean stored = table.kind() != Table.Kind.SOURCE;
    TimeRange windows = spanAt(then, catalog, order, table);
    // A later load moves the end of a batch source's windows.
    long end = Math.max(windows.to(), spanAt(now, catalog, order, table).to());
    TimeRange span = new TimeRange(windows.from(), end);
    catalog.requireRetained(table.id(), stored ? time : span.from());
    // An explanation has two lists for each table.
    long maxBytes = History.MAX_BYTES / 2 / Math.max(4, order.tables());
    Tail seen = new Tail(table, limit, maxBytes);
    Sight served = Sight.at(then, catalog::loadStates);
    Sight today = Sight.at(now, catalog::loadStates);
    RowVersion latest = stored ? store.latest(table.id(), order.entity(), time, served) : null;
    RowVersion corrected =
        stored ? latestUnlessGone(store, table, order.entity(), time, today) : null;
    // By place among a source's versions, as their keys might not fit in memory.
    BitSet countedThen = new BitSet();
    if (!stored) {
      AtomicInteger next = new AtomicInteger();
      store.history(
          table.id(),
          order.entity(),
          span,
          served,
          row -> {
            boolean counted = counts(row) && windows.contains(row.eventTime());
            countedThen.set(next.getAndIncrement(), counted);
            if (counted) {
              seen.add(row);
            }
            return true;
          });
    } else if (latest != null) {
      seen.add(latest);
      // The row that corrects it may be dated before it.
      long first = Math.min(latest.eventTime(), requireNonNullElse(corrected, latest).eventTime());
      span = new TimeRange(first, span.to());
    }
    Standings standings =
        new Standings(
            stored ? latestUnlessGone(store, table, order.entity(), now, today) : null, now);
    Tail later = new Tail(table, limit, maxBytes);
    AtomicInteger place = new AtomicInteger();
    // A retraction or a revert may uncover a row that was there all along.
    Predicate<RowVersion> isUncovered =
        stored
            ? row -> isSame(row, corrected) && !isSame(row, latest)
            : row -> !countedThen.get(place.getAndIncrement()) && counts(row);
    store.history(
        table.id(),
        order.entity(),
        span,
        today,
        row -> {
          if (row.acceptedAt() > then || isUncovered.test(row)) {
            later.add(standings.mend(row));
          } else {
            seen.rows.replace(Key.of(row), standings.mend(row));
          }
          return true;
        });
    return new RowsBehind(
        table.name(), order.whose(), seen.count, seen.shown(), later.count, later.shown());
  }

  private static @Nullable RowVersion latestUnlessGone(
      ShardStore store, Table table, EntityKey entity, long time, Sight sight) {
    try {
      return store.latest(table.id(), entity, time, sight);
    } catch (FurrowException e) {
      e.rethrowUnless(ErrorCode.GONE);
      return null;
    }
  }

  private static boolean counts(RowVersion row) {
    return row.standing() == RowVersion.Standing.CURRENT && !row.retraction();
  }

  private static boolean isSame(RowVersion row, @Nullable RowVersion other) {
    return other != null && Key.of(row).equals(Key.of(other));
  }

  /** The event times that the order's features read of a table, as it stood at an instant. */
  private static TimeRange spanAt(long asOf, Catalog catalog, Order order, Table table) {
    if (table.kind() != Table.Kind.SOURCE) {
      return new TimeRange(Times.BEGINNING, order.eventTime() + 1);
    }
    Extent extent = catalog.history(table.id()).at(asOf);
    List<Needed> windows =
        catalog.pinned(order.refs()).stream()
            .filter(feature -> feature.view().tableId() == table.id())
            .map(feature -> catalog.featureAt(feature, asOf))
            .map(feature -> extent.needs(feature, order.eventTime(), asOf))
            .toList();
    return new TimeRange(
        windows.stream().mapToLong(Needed::first).min().orElse(Times.BEGINNING),
        windows.stream().mapToLong(Needed::end).max().orElse(order.eventTime()) + 1);
  }
}
