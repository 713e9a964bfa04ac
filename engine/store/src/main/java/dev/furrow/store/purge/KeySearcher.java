package dev.furrow.store.purge;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.HashRange;
import dev.furrow.core.KeyField;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.NulledKey;
import dev.furrow.store.KeySearch;
import dev.furrow.store.NulledKeys;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.EntityWalk;
import dev.furrow.store.block.RowId;
import dev.furrow.store.block.Rows;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.read.EventFinder;
import dev.furrow.store.read.NulledKeyFinder;
import dev.furrow.store.table.StoreTable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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
  private final Set<KeySearch.Find> finds = new LinkedHashSet<>();

  public KeySearcher(StoreTable table, StoreTable notes, KeySearch search, Health health) {
    this.table = table;
    this.notes = notes;
    this.search = search;
    this.health = health;
  }

  /** Of the store's hashes. */
  public KeySearch.Page page(HashRange hashes) {
    try (StoreTable.Pinned pinned = table.pin(health, _ -> true)) {
      EntityWalk walk =
          new EntityWalk(pinned.parts(), table.dictionaries(), TimeRange.ALL)
              .within(new HashRange(search.leastHash(), hashes.last()));
      walk.skipTowards(search.leastHash());
      long last = 0;
      for (long read = 0; walk.next(); last = walk.hash()) {
        if ((finds.size() >= PAGE_FINDS || read >= PAGE_ROWS) && walk.hash() != last) {
          return new KeySearch.Page(List.copyOf(finds), walk.hash());
        }
        EntityKey entity = EntityWalk.toEntity(walk.key());
        for (int i = 0; i < walk.blocks().size(); i++) {
          health.check();
          read += walk.blocks().get(i).rows;
          search(entity, walk.blocks().get(i));
        }
      }
    }
    boolean isLast = hashes.last() == HashRange.ALL.last();
    return new KeySearch.Page(List.copyOf(finds), isLast ? null : hashes.last() + 1);
  }

  private void search(EntityKey entity, BlockView block) {
    if (namesAnyErased(block)) {
      var times = new TimeRange(block.minTime, block.maxTime + 1);
      NulledKeys noted = finder.find(notes, table, entity, times, EventFinder.EVER);
      long erasedAt = table.erased().erasedAt(entity, Times.NEVER);
      block.unpackTo(rows);
      for (int row = 0; row < rows.size(); row++) {
        // A row that goes with its own entity must leave no note, which would keep that key.
        if (!ErasedRows.covers(
            erasedAt, rows.cell(Columns.TIME, row), rows.cell(Columns.ACCEPTED, row))) {
          var _ = noted.applyTo(rows, row);
          if (!noted.takesRow(rows, row)) {
            search(entity, row);
          }
        }
      }
    }
  }

  /** It reads no acceptance times. */
  private boolean namesAnyErased(BlockView block) {
    var keys = table.erased().keys();
    for (KeyField field : search.fields()) {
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

  private void search(EntityKey entity, int row) {
    long time = rows.cell(Columns.TIME, row);
    for (KeyField field : search.fields()) {
      int column = Columns.FIRST_FIELD + field.index();
      var note = new NulledKey(table.id(), field, time, search.erasedBy(), search.storedBy());
      Object value =
          field.isId()
              ? RowId.of(rows, row).asText()
              : column < rows.width() ? rows.value(column, row) : null;
      if (note.takes(table.erased().keys(), value, rows.cell(Columns.ACCEPTED, row))) {
        finds.add(new KeySearch.Find(entity, note));
      }
    }
  }
}
