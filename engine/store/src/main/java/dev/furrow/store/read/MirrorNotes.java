package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.FieldType;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.core.rows.Row;
import dev.furrow.store.NulledKeys;
import dev.furrow.store.RowVersion;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.RowId;
import dev.furrow.store.block.Rows;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.StoreTable;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds what a mirror has at one entity and time. Every copy finds the same. */
public final class MirrorNotes {
  /**
   * The last that the feed has said of a row.
   *
   * @param stamp while several rows share the id, it has the sum of their digests, and otherwise 0
   *     or a flag
   */
  public record Standing(ChangeStamp stamp, int rows) {
    public static final List<FieldType> TYPES =
        Collections.nCopies(ChangeStamp.CELLS + 1, FieldType.LONG);

    public boolean isThere() {
      return rows > 0;
    }

    /**
     * What a later change leaves. Under a deferred constraint, as when ids are renumbered, a row
     * may come before the one that had its id has gone. Both do so within one transaction.
     */
    public Standing after(ChangeStamp change, boolean isRetraction) {
      if (change.repeats(stamp)) {
        return new Standing(change, isRetraction ? rows : Math.max(1, rows));
      }
      int sharing = change.continues(stamp) ? rows : Math.min(rows, 1);
      if (isRetraction) {
        return new Standing(change, Math.max(0, sharing - 1));
      }
      return new Standing(change, isJoinedBy(change) ? sharing + 1 : Math.max(1, sharing));
    }

    public boolean isJoinedBy(ChangeStamp change) {
      return change.kind() == ChangeStamp.Kind.INSERTION && change.followsInTurn(stamp);
    }

    /** What is left when a row comes to one that has its id, and its values can't be read. */
    public static Standing ofRejectedTwin(ChangeStamp change) {
      return new Standing(change, 0).withDigest(1);
    }

    /** Whether it is such a one, whose transaction has yet to take the older row away. */
    public boolean awaitsTwin() {
      return rows == 0 && stamp.digest() != 0;
    }

    /** Notes that its row is what a transaction left of several with its id. */
    public Standing asSurvivor() {
      return withDigest(1);
    }

    public boolean isSurvivor() {
      return rows == 1 && stamp.digest() != 0;
    }

    public Standing withDigest(long sum) {
      return new Standing(stamp.with(stamp.kind(), sum), rows);
    }

    /** Whether the database has the row, as far as is known since a reset. */
    public boolean outlives(@Nullable ChangeStamp reset) {
      return isThere() && (reset == null || !stamp.precedes(reset));
    }

    public Row toNote() {
      Row note = new Row(TYPES.size()).set(ChangeStamp.CELLS, rows);
      long[] cells = stamp.cells();
      for (int cell = 0; cell < cells.length; cell++) {
        note.set(cell, cells[cell]);
      }
      return note;
    }
  }

  private final BlockSet blocks = new BlockSet();
  private final StoreTable table;
  private final Health health;
  private final long now;

  public MirrorNotes(StoreTable table, Health health, long now) {
    this.table = table;
    this.health = health;
    this.now = now;
  }

  /** By id. The caller may change the map. */
  public NavigableMap<RowId, Standing> standings(EntityKey entity, long time, NulledKeys nulled) {
    NavigableMap<RowId, Standing> found = new TreeMap<>();
    NulledKeys ids = nulled.ofIds();
    visit(
        table.companion(Companion.STAMPS),
        entity,
        time,
        notes -> {
          Map<RowId, Version> newest = new HashMap<>();
          for (Version note : notes) {
            RowId id = RowId.of(note.block().columns(), note.row());
            // Only some copies may have purged it yet.
            if (!ids.takesRow(note.block().columns(), note.row())) {
              newest.merge(id, note, BinaryOperator.maxBy(Version.BY_STRENGTH));
            }
          }
          newest.forEach((id, note) -> found.put(id, standingIn(note)));
        });
    return found;
  }

  static Standing standingIn(Version note) {
    IntToLongFunction cell = field -> note.block().value(field, note.row());
    return new Standing(ChangeStamp.of(cell), (int) cell.applyAsLong(ChangeStamp.CELLS));
  }

  /**
   * Whether a reset has ended a row, or in a view one that shares its place. It takes them in
   * order.
   */
  public Predicate<RowVersion> outdatedBy(ChangeStamp reset) {
    return new Predicate<>() {
      private @Nullable RowVersion previous;
      private Map<RowId, Standing> here = Map.of();

      @Override
      public boolean test(RowVersion row) {
        if (previous == null
            || previous.eventTime() != row.eventTime()
            || !previous.entity().equals(row.entity())) {
          here = standings(row.entity(), row.eventTime(), NulledKeys.NONE);
        }
        previous = row;
        List<Standing> there =
            (reset.isOfView()
                    ? here.values().stream()
                    : Stream.ofNullable(here.get(RowId.of(row.id()))))
                .filter(Standing::isThere)
                .toList();
        return there.isEmpty() || !there.stream().allMatch(one -> one.outlives(reset));
      }
    };
  }

  /**
   * A view has one row for an entity and time, so each version says which of the database's it is.
   * This is neither negative nor a {@link Stamp}, which would mean a deletion.
   */
  public static long linkOf(RowId id) {
    return HashCommon.murmurHash3(~id.hash()) >>> 2;
  }

  /** Takes its link from a streamed version, and says whether it had one. */
  public static boolean unlink(Rows rows, int row) {
    long cell = rows.isPresent(Columns.AVAILABLE, row) ? rows.cell(Columns.AVAILABLE, row) : 0;
    boolean isLink = cell != 0 && cell >>> 62 == 0;
    if (isLink) {
      rows.setCell(Columns.AVAILABLE, row, 0);
    }
    return isLink;
  }

  /**
   * The last stored values of an id that pass a test; null if a retention or purge has taken them.
   */
  public @Nullable Row valuesOf(
      EntityKey entity,
      long time,
      RowId id,
      boolean isView,
      List<FieldType> types,
      NulledKeys nulled,
      Predicate<Row> test) {
    if (nulled.takesLinksAt(time)) {
      return null;
    }
    List<Row> found = new ArrayList<>();
    visit(
        table,
        entity,
        time,
        versions ->
            versions.stream()
                .filter(version -> isOf(id, isView, version.block().columns(), version.row()))
                .filter(version -> !nulled.takesRow(version.block().columns(), version.row()))
                .sorted(Version.BY_STRENGTH.reversed())
                .map(version -> copy(version, types, nulled))
                .filter(test)
                .limit(1)
                .forEach(found::add));
    return found.isEmpty() ? null : found.getFirst();
  }

  private static boolean isOf(RowId id, boolean isView, Columns rows, int row) {
    return isView
        ? rows.isPresent(Columns.AVAILABLE, row) && rows.cell(Columns.AVAILABLE, row) == linkOf(id)
        : !rows.isRetraction(row) && RowId.of(rows, row).equals(id);
  }

  /** Without the erased keys, which only some copies may have purged from it yet. */
  private static Row copy(Version version, List<FieldType> types, NulledKeys nulled) {
    Row row = new Row(types.size());
    for (int field = 0; field < types.size(); field++) {
      BlockView block = version.block();
      if (block.isNull(field, version.row())) {
        continue;
      }
      Object value =
          types.get(field).equals(FieldType.STRING)
              ? block.text(field, version.row())
              : (Object) block.value(field, version.row());
      int index = field;
      if (nulled.notes().stream()
          .map(NulledKeys.Noted::key)
          .anyMatch(
              note ->
                  note.field().index() == index
                      && note.takes(nulled.keys(), value, version.loggedAt()))) {
        continue;
      }
      if (value instanceof Long bits) {
        row.set(field, bits);
      } else {
        row.setString(field, (String) value);
      }
    }
    return row;
  }

  /** The streamed versions are valid only within the visit. */
  private void visit(
      StoreTable source, EntityKey entity, long time, Consumer<List<Version>> visitor) {
    long erasedAt = table.erased().erasedAt(entity, now);
    List<Version> versions = new ArrayList<>();
    try (StoreTable.Pinned pinned =
        source.pin(health, part -> part.isStreamed() && part.overlaps(time, time + 1))) {
      blocks.reset(source.dictionaries(), time, time + 1);
      pinned.parts().forEach(part -> part.find(entity, blocks));
      for (int i = 0; i < blocks.size(); i++) {
        BlockView block = blocks.get(i);
        int end = block.firstRowFrom(time + 1);
        for (int row = block.firstRowFrom(time); row < end; row++) {
          Version version = Version.of(block, row, 0);
          if (version.loggedAt() <= now && !ErasedRows.covers(erasedAt, time, version.loggedAt())) {
            versions.add(version);
          }
        }
      }
      visitor.accept(versions);
    }
  }
}
