package dev.furrow.store.purge;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.HashRange;
import dev.furrow.core.KeyField;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.NulledKey;
import dev.furrow.store.KeySearch;
import dev.furrow.store.Loads;
import dev.furrow.store.NulledKeys;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.EntityWalk;
import dev.furrow.store.block.RowId;
import dev.furrow.store.block.Rows;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.read.EventFinder;
import dev.furrow.store.read.NulledKeyFinder;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.StoreTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers one {@link KeySearch}. */
public final class KeySearcher {
  /** A page ends after the entity that passes either. */
  private static final int PAGE_FINDS = 10_000;

  private static final long PAGE_ROWS = 100_000_000;

  private final StoreTable table;
  private final StoreTable notes;
  private final KeySearch search;
  private final Health health;
  private final NulledKeyFinder finder = new NulledKeyFinder(false);
  private final Rows rows = new Rows();
  private final Map<Long, LoadState> loads = new HashMap<>();

  /** One note for each place, or a repeated search would skip the rows that were seen first. */
  private final Map<Place, Long> seenFrom = new LinkedHashMap<>();

  private record Place(EntityKey entity, KeyField field, long time) {}

  public KeySearcher(
      StoreTable table, StoreTable notes, Loads known, KeySearch search, Health health) {
    this.table = table;
    this.notes = notes;
    this.search = search;
    this.health = health;
    known.of(table.id()).forEach(load -> loads.put(load.id(), load));
  }

  /** Of the store's hashes. */
  public KeySearch.Page page(HashRange hashes) {
    long last = walk(null, fields(field -> field.index() != KeyField.VIEW_ID), hashes.last());
    for (Companion kind : Companion.WITH_IDS) {
      boolean isStamps = kind == Companion.STAMPS;
      var _ =
          walk(kind, fields(field -> isStamps ? field.isId() : field.index() == KeyField.ID), last);
    }
    List<KeySearch.Find> finds = new ArrayList<>();
    seenFrom.forEach(
        (place, from) -> finds.add(new KeySearch.Find(place.entity, noteFor(place, from))));
    return new KeySearch.Page(finds, last == HashRange.ALL.last() ? null : last + 1);
  }

  private List<KeyField> fields(Predicate<KeyField> wanted) {
    return search.fields().stream().filter(wanted).toList();
  }

  /**
   * Returns the last hash that it has looked at.
   *
   * @param kind null for the table itself, which alone may end a page early
   */
  private long walk(@Nullable Companion kind, List<KeyField> fields, long lastHash) {
    if (fields.isEmpty() || (kind != null && !table.has(kind))) {
      return lastHash;
    }
    StoreTable source = kind == null ? table : table.companion(kind);
    try (StoreTable.Pinned pinned = source.pin(health, _ -> true)) {
      EntityWalk walk =
          new EntityWalk(pinned.parts(), source.dictionaries(), TimeRange.ALL)
              .within(new HashRange(search.leastHash(), lastHash));
      walk.skipTowards(search.leastHash());
      long last = 0;
      for (long read = 0; walk.next(); last = walk.hash()) {
        boolean isFull = seenFrom.size() >= PAGE_FINDS || read >= PAGE_ROWS;
        if (kind == null && isFull && walk.hash() != last) {
          return walk.hash() - 1;
        }
        EntityKey entity = EntityWalk.toEntity(walk.key());
        for (int i = 0; i < walk.blocks().size(); i++) {
          health.check();
          read += walk.blocks().get(i).rows;
          if (namesAnyErased(walk.blocks().get(i), fields)) {
            search(kind, entity, walk.blocks().get(i), fields);
          }
        }
      }
    }
    return lastHash;
  }

  private void search(
      @Nullable Companion kind, EntityKey entity, BlockView block, List<KeyField> fields) {
    var times = new TimeRange(block.minTime, block.maxTime + 1);
    NulledKeys all = finder.find(notes, table, entity, times, EventFinder.EVER);
    NulledKeys noted = kind == null ? all : all.ofIds();
    long erasedAt = table.erased().erasedAt(entity, Times.NEVER);
    block.unpackTo(rows);
    for (int row = 0; row < rows.size(); row++) {
      long time = rows.cell(Columns.TIME, row);
      long storedAt = rows.cell(Columns.ACCEPTED, row);
      // A row that goes with its own entity must leave no note, which would keep that key.
      if (ErasedRows.covers(erasedAt, time, storedAt) || noted.takesRow(rows, row)) {
        continue;
      }
      var _ = noted.applyTo(rows, row);
      for (KeyField field : fields) {
        Place place = new Place(entity, field, time);
        if (noteFor(place, Times.NEVER)
            .takes(table.erased().keys(), valueOf(field, row), storedAt)) {
          seenFrom.merge(place, firstSeen(kind, field, block.loadId, storedAt), Math::min);
        }
      }
    }
  }

  /** An import is simulated at earlier instants, and a flattened feed's notes mark them. */
  private long firstSeen(@Nullable Companion kind, KeyField field, long loadId, long storedAt) {
    if (field.index() == KeyField.VIEW_ID) {
      return Times.NEVER;
    }
    if (kind != null && kind != Companion.STAMPS) {
      return Times.BEGINNING;
    }
    if (loadId == LoadState.STREAMED) {
      return Math.min(storedAt, search.storedBy());
    }
    return loads.get(loadId) instanceof LoadState load && load.kind() != LoadState.Kind.IMPORT
        ? Math.min(load.publishedAt(), search.storedBy())
        : Times.BEGINNING;
  }

  private NulledKey noteFor(Place place, long from) {
    return new NulledKey(
        table.id(), place.field, place.time, search.erasedBy(), search.storedBy(), from);
  }

  /** It reads no acceptance times. */
  private boolean namesAnyErased(BlockView block, List<KeyField> fields) {
    var keys = table.erased().keys();
    for (KeyField field : fields) {
      for (int row = 0; row < block.rows; row++) {
        if (field.erasedAt(keys, valueOf(field, block, row), search.erasedBy())
            != Times.BEGINNING) {
          return true;
        }
      }
    }
    return false;
  }

  private static @Nullable Object valueOf(KeyField field, BlockView block, int row) {
    int index = field.index();
    if (field.isId()) {
      return RowId.of(block.columns(), row).asText();
    }
    if (block.isNull(index, row)) {
      return null;
    }
    return field.type().numeric() ? block.value(index, row) : block.text(index, row);
  }

  private @Nullable Object valueOf(KeyField field, int row) {
    int column = Columns.FIRST_FIELD + field.index();
    return field.isId()
        ? RowId.of(rows, row).asText()
        : column < rows.width() ? rows.value(column, row) : null;
  }
}
