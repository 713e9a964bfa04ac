package dev.furrow.store.purge;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedKeys;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.FieldType;
import dev.furrow.core.KeyField;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.FieldSearch;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.EntityWalk;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.table.StoreTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Answers one {@link FieldSearch}, from every version of a table's rows. */
public final class FieldSearcher {
  private static final long LEAST_NUMBER = Math.powExact(10L, FieldSearch.SHORTEST - 1);

  /** A longer number is never there by chance either. */
  private static final int MOST_DIGITS = 19;

  private final StoreTable table;
  private final FieldSearch search;
  private final Health health;
  private final ErasedKeys keys;
  private final List<KeyField> asKeys;

  public FieldSearcher(StoreTable table, FieldSearch search, Health health) {
    this.table = table;
    this.search = search;
    this.health = health;
    keys = table.erased().keys();
    asKeys =
        keys.entityTypes().stream().map(type -> new KeyField(0, FieldType.STRING, type)).toList();
  }

  public List<FieldSearch.Tally> tallies() {
    List<Column> columns = new ArrayList<>();
    search.textFields().forEach(field -> columns.add(new Column(field, /* isText= */ true)));
    search.numberFields().forEach(field -> columns.add(new Column(field, /* isText= */ false)));
    try (StoreTable.Pinned pinned = table.pin(health, _ -> true)) {
      EntityWalk walk =
          new EntityWalk(pinned.parts(), table.dictionaries(), TimeRange.ALL)
              .within(table.hashes());
      while (walk.next()) {
        for (int i = 0; i < walk.blocks().size(); i++) {
          health.check();
          for (Column column : columns) {
            column.read(walk, walk.blocks().get(i));
          }
        }
      }
    }
    List<FieldSearch.Tally> tallies = new ArrayList<>();
    columns.forEach(column -> column.addTo(tallies));
    return tallies;
  }

  private static int digitsOf(String value) {
    int first = value.charAt(0) == '-' ? 1 : 0;
    for (int i = first; i < value.length(); i++) {
      if (value.charAt(i) < '0' || value.charAt(i) > '9') {
        return FieldSearch.TEXT;
      }
    }
    return Math.min(value.length() - first, MOST_DIGITS);
  }

  private final class Column {
    private final int field;
    private final boolean isText;
    private final long[] valuesByDigits = new long[MOST_DIGITS + 1];
    private final Map<Integer, Set<Long>> erasuresByDigits = new HashMap<>();

    /** The codes of the texts that were seen to be no erased keys. */
    private final BitSet cleared = new BitSet();

    Column(int field, boolean isText) {
      this.field = field;
      this.isText = isText;
    }

    void read(EntityWalk walk, BlockView block) {
      for (int row = 0; row < block.rows; row++) {
        if (block.isNull(field, row)) {
          continue;
        }
        long cell = block.value(field, row);
        if (!isText) {
          var _ =
              (cell >= LEAST_NUMBER || cell <= -LEAST_NUMBER)
                  && isErased(Long.toString(cell), walk, block, row);
        } else if (cell < 0 || block.isFormat1()) { // It has no code, or one of its file's own.
          var _ = isErased(block.text(field, row), walk, block, row);
        } else if (!cleared.get((int) cell)) {
          cleared.set((int) cell, !isErased(block.text(field, row), walk, block, row));
        }
      }
    }

    /** Counts a value, and notes the erasures that reach it in this row. */
    private boolean isErased(String value, EntityWalk walk, BlockView block, int row) {
      if (value.length() < FieldSearch.SHORTEST) {
        return false;
      }
      int digits = digitsOf(value);
      valuesByDigits[digits]++;
      boolean isErased = false;
      for (KeyField asKey : asKeys) {
        long erasedAt = asKey.erasedAt(keys, value, search.erasedBy());
        isErased |= erasedAt != Times.BEGINNING;
        if (erasedAt != Times.BEGINNING && outlives(erasedAt, walk, block, row)) {
          erasuresByDigits.computeIfAbsent(digits, _ -> new HashSet<>()).add(erasedAt);
        }
      }
      return isErased;
    }

    /** Whether an erasure reaches a row that does not go with its own entity. */
    private boolean outlives(long erasedAt, EntityWalk walk, BlockView block, int row) {
      EntityKey entity = EntityWalk.toEntity(walk.key());
      long time = block.time(row);
      long storedAt = block.columns().cell(Columns.ACCEPTED, row);
      return ErasedRows.covers(erasedAt, time, storedAt)
          && !ErasedRows.covers(table.erased().erasedAt(entity, search.erasedBy()), time, storedAt);
    }

    void addTo(List<FieldSearch.Tally> tallies) {
      for (int digits = 0; digits <= MOST_DIGITS; digits++) {
        if (valuesByDigits[digits] > 0) {
          Set<Long> erasures = erasuresByDigits.getOrDefault(digits, Set.of());
          tallies.add(new FieldSearch.Tally(field, digits, valuesByDigits[digits], erasures));
        }
      }
    }
  }
}
