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
import dev.furrow.store.RowCells;
import dev.furrow.store.RowVersion;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.StandingRows;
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

  // How many entities are listed at first, and at most.
  private static final int FIRST_LISTED = 64;
  private static final int MOST_LISTED = 4_096;

  /** So that a page comes soon, however few of them have rows to give. */
  private static final int MOST_ENTITIES = 1 << 16;

  private interface Visitor {
    /** Returns whether to go on. */
    boolean take(RowCells row, long from, long until);
  }

  /** Where the rows go. */
  interface Page {
    void add(EntityKey entity, RowCells row, long from, long until);

    /** Ends an entity, which may have had no rows. */
    void endEntity(boolean isKept);

    long bytes();
  }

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
  private final StandingRows standing;

  /** Whether each entity also has the row that stood at the retention's horizon. */
  private final boolean carries;

  private final Page page;
  private final long shardsLast;
  private final ExportCursor start;
  private List<EntityKey> entities = List.of();
  private int listedSoFar;

  /** The last hash that has been listed, once any has. */
  private long listedThrough;

  private @Nullable ExportCursor stop;

  // Of the entity that is being read: its last event time so far, and how many rows that has had.
  private long time;
  private long atTime;

  PageReader(
      ShardStore store,
      Catalog catalog,
      Export export,
      ExportCursor start,
      long shardsLast,
      Page page) {
    this.page = page;
    this.store = store;
    this.export = export;
    this.start = start;
    this.shardsLast =
        Long.compareUnsigned(shardsLast, start.last()) < 0 ? shardsLast : start.last();
    table = export.tableIn(catalog);
    tableId = table == null ? TableSchema.DECISIONS_ID : table.id();
    range = export.rangeIn(catalog);
    sight = Sight.at(export.asOf(), table == null ? Loads.NONE : catalog::loadStates);
    standing = store.standing(tableId, sight);
    carries =
        table != null
            && table.kind() != Table.Kind.SOURCE
            && export.from() == Times.NEVER
            && range.from() != Times.BEGINNING;
  }

  /** Lists about as many more entities as the page has room for, and returns how many. */
  int listMore() {
    if (listedSoFar > 0
        && (stop != null || listedThrough == shardsLast || listedSoFar >= MOST_ENTITIES)) {
      return 0;
    }
    long room = listedSoFar * (BYTES - page.bytes()) / Math.max(1, page.bytes());
    int wanted = Math.clamp(room, FIRST_LISTED, MOST_LISTED);
    TimeRange times = carries ? new TimeRange(Times.BEGINNING, range.to()) : range;
    long first = listedSoFar == 0 ? start.first() : listedThrough + 1;
    entities = store.entities(tableId, times, first, wanted).stream().sorted(ORDER).toList();
    listedSoFar += entities.size();
    listedThrough =
        entities.size() >= wanted && Long.compareUnsigned(entities.getLast().hash(), shardsLast) < 0
            ? entities.getLast().hash()
            : shardsLast;
    return entities.size();
  }

  /** Call it for each of those, in order. */
  void read(int index) {
    EntityKey entity = entities.get(index);
    int order = start.within() == null ? 1 : ORDER.compare(entity, start.within());
    if (stop != null || order < 0 || Long.compareUnsigned(entity.hash(), shardsLast) > 0) {
      return;
    }
    try {
      long first = firstTimeOf(entity);
      long from = order == 0 ? Math.max(first, start.time()) : first;
      long given = order == 0 && from == start.time() ? start.given() : 0;
      time = from;
      atTime = 0;
      visit(
          entity,
          new TimeRange(from, range.to()),
          (row, since, until) -> {
            long at = row.eventTime();
            atTime = at == time ? atTime + 1 : 1;
            time = at;
            // A purge takes the withdrawn rows between the one that is kept and the horizon.
            return (at == from && atTime <= given)
                || (at > first && at < range.from())
                || add(entity, row, since, until);
          });
      // Last, since a purge may have taken some of its rows meanwhile.
      store.erased(tableId).requireKept(entity, export.asOf());
      page.endEntity(/* isKept= */ true);
    } catch (FurrowException e) {
      e.rethrowUnless(ErrorCode.GONE);
      page.endEntity(/* isKept= */ false);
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

  private void visit(EntityKey entity, TimeRange times, Visitor visitor) {
    Predicate<RowCells> stands = row -> visitor.take(row, row.acceptedAt(), Times.NEVER);
    if (export.versions()) {
      store.lifetimes(
          tableId, entity, times, sight, one -> visitor.take(one.row(), one.from(), one.until()));
    } else if (table != null
        && table.kind() != Table.Kind.SOURCE
        && table.hadTopicBy(export.asOf())) {
      Standings standings = Standings.of(store, table, entity, export.asOf(), sight);
      store.history(
          tableId,
          entity,
          times,
          sight,
          row ->
              row.retraction()
                  || standings.mend(row).standing() != RowVersion.Standing.CURRENT
                  || stands.test(row));
    } else {
      standing.visit(entity, times, stands);
    }
  }

  private boolean add(EntityKey entity, RowCells row, long from, long until) {
    page.add(entity, row, from, until);
    if (page.bytes() >= BYTES) {
      stop = new ExportCursor(entity.hash(), start.last(), entity, time, atTime);
    }
    return stop == null;
  }

  /** Keeps the rows as objects. */
  static final class WholeRows implements Page {
    private static final int BYTES_PER_CELL = 32;

    final List<Lifetime> all = new ArrayList<>();
    private int kept;
    private long bytes;

    @Override
    public void add(EntityKey entity, RowCells row, long from, long until) {
      RowVersion copy = row.copy();
      all.add(new Lifetime(copy, from, until));
      bytes += BYTES_PER_CELL * (copy.values().size() + 4L);
      for (Object value : copy.values()) {
        bytes += value instanceof String text ? text.length() : 0;
      }
    }

    @Override
    public void endEntity(boolean isKept) {
      all.subList(isKept ? all.size() : kept, all.size()).clear();
      kept = all.size();
    }

    @Override
    public long bytes() {
      return bytes;
    }
  }

  /** Null once the cursor's whole range is read. */
  @Nullable ExportCursor next() {
    if (stop != null) {
      return stop;
    }
    return listedThrough == start.last()
        ? null
        : ExportCursor.from(listedThrough + 1, start.last());
  }
}
