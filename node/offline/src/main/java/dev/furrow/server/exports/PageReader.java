package dev.furrow.server.exports;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.server.serving.Standings;
import dev.furrow.store.Lifetime;
import dev.furrow.store.Loads;
import dev.furrow.store.RowVersion;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads one page of an export from one copy of a shard, an entity at a time. */
final class PageReader {
  /** A page ends with the row that takes it past this. */
  static final long BYTES = 4 << 20;

  private static final int BYTES_PER_CELL = 32;
  private static final int LISTED = 4_096;

  /** Hashes are unsigned, and the keys that share one may be listed in any order. */
  private static final Comparator<EntityKey> ORDER =
      Comparator.comparing((EntityKey key) -> key.hash(), Long::compareUnsigned)
          .thenComparing(EntityKey::bytes, Arrays::compareUnsigned);

  private final ShardStore store;
  private final Export export;
  private final @Nullable Table table;
  private final int tableId;
  private final TimeRange range;
  private final Sight sight;
  private final long rowBytes;

  /** Whether each entity also has the row that stood at the retention's horizon. */
  private final boolean carries;

  private final List<Lifetime> rows = new ArrayList<>();
  private final List<EntityKey> entities;
  private final long shardsLast;
  private final ExportCursor start;
  private long bytes;
  private @Nullable ExportCursor stop;

  // Of the entity that is being read: its last event time so far, and how many rows that has had.
  private long time;
  private long atTime;

  PageReader(
      ShardStore store, Catalog catalog, Export export, ExportCursor start, long shardsLast) {
    this.store = store;
    this.export = export;
    this.start = start;
    this.shardsLast =
        Long.compareUnsigned(shardsLast, start.last()) < 0 ? shardsLast : start.last();
    table = export.tableIn(catalog);
    tableId = table == null ? TableSchema.DECISIONS_ID : table.id();
    range = export.rangeIn(catalog);
    sight = Sight.at(export.asOf(), table == null ? Loads.NONE : catalog::loadStates);
    rowBytes = (long) BYTES_PER_CELL * (export.columnsIn(catalog).size() + 4);
    carries =
        table != null
            && table.kind() != Table.Kind.SOURCE
            && export.from() == Times.NEVER
            && range.from() != Times.BEGINNING;
    TimeRange listed = carries ? new TimeRange(Times.BEGINNING, range.to()) : range;
    entities =
        store.entities(tableId, listed, start.first(), LISTED).stream().sorted(ORDER).toList();
  }

  int entityCount() {
    return entities.size();
  }

  /** Call it for each of those, in order. */
  void read(int index) {
    EntityKey entity = entities.get(index);
    int order = start.within() == null ? 1 : ORDER.compare(entity, start.within());
    if (stop != null || order < 0 || Long.compareUnsigned(entity.hash(), shardsLast) > 0) {
      return;
    }
    int before = rows.size();
    try {
      long first = firstTimeOf(entity);
      long from = order == 0 ? Math.max(first, start.time()) : first;
      long given = order == 0 && from == start.time() ? start.given() : 0;
      time = from;
      atTime = 0;
      visit(
          entity,
          new TimeRange(from, range.to()),
          one -> {
            long at = one.row().eventTime();
            atTime = at == time ? atTime + 1 : 1;
            time = at;
            // A purge takes the withdrawn rows between the one that is kept and the horizon.
            return (at == from && atTime <= given) || (at > first && at < range.from()) || add(one);
          });
      // Last, since a purge may have taken some of its rows meanwhile.
      store.erased(tableId).requireKept(entity, export.asOf());
    } catch (FurrowException e) {
      e.rethrowUnless(ErrorCode.GONE);
      rows.subList(before, rows.size()).clear();
    }
  }

  private long firstTimeOf(EntityKey entity) {
    try {
      return carries
              && store.latest(tableId, entity, range.from(), sight) instanceof RowVersion kept
          ? kept.eventTime()
          : range.from();
    } catch (FurrowException e) {
      e.rethrowUnless(ErrorCode.GONE);
      return range.from();
    }
  }

  private void visit(EntityKey entity, TimeRange times, Predicate<Lifetime> visitor) {
    if (export.versions()) {
      store.lifetimes(tableId, entity, times, sight, visitor);
      return;
    }
    Standings standings =
        table != null && table.hadTopicBy(export.asOf())
            ? Standings.of(store, table, entity, export.asOf(), sight)
            : new Standings(null, export.asOf());
    store.history(
        tableId,
        entity,
        times,
        sight,
        row ->
            row.retraction()
                || standings.mend(row).standing() != RowVersion.Standing.CURRENT
                || visitor.test(new Lifetime(row, row.acceptedAt(), Times.NEVER)));
  }

  private boolean add(Lifetime one) {
    rows.add(one);
    bytes += rowBytes;
    for (Object value : one.row().values()) {
      bytes += value instanceof String text ? text.length() : 0;
    }
    if (bytes >= BYTES) {
      EntityKey entity = one.row().entity();
      stop = new ExportCursor(entity.hash(), start.last(), entity, time, atTime);
    }
    return stop == null;
  }

  List<Lifetime> rows() {
    return rows;
  }

  /** Null once the cursor's whole range is read. */
  @Nullable ExportCursor next() {
    if (stop != null) {
      return stop;
    }
    long read =
        entities.size() >= LISTED && Long.compareUnsigned(entities.getLast().hash(), shardsLast) < 0
            ? entities.getLast().hash()
            : shardsLast;
    return read == start.last() ? null : ExportCursor.from(read + 1, start.last());
  }
}
