package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Provenance;
import dev.furrow.store.Note;
import dev.furrow.store.Sight;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.Dictionaries;
import dev.furrow.store.block.Part;
import dev.furrow.store.block.Rows;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entity's row in {@link Companion#EXPIRED}. It is durable before any row that it speaks of is
 * removed, so a read that looks at it last knows whether it has missed one.
 *
 * @param from the event time of the oldest row that may be gone
 * @param before none from this event time on is gone
 * @param settledAt all those were accepted, or published, by this time
 * @param knownAt one of them was visible from this time through {@code settledAt}; {@link
 *     Times#NEVER} if none was at the end
 * @param firstAt none was accepted, or published, before this time; {@link #UNDATED} if release
 *     0.4.0 noted any
 */
public record Expired(long from, long before, long settledAt, long knownAt, long firstAt) {
  /** Whether one of those rows is visible to a read. */
  public enum Seen {
    YES,
    NO,
    UNKNOWN
  }

  public static final long UNDATED = 0;
  public static final int WIDTH = Columns.FIRST_FIELD + 3;

  static @Nullable Expired find(Table table, EntityKey entity, Sight sight, BlockSet scratch) {
    scratch.reset(Dictionaries.NONE, Times.BEGINNING, Times.NEVER);
    for (Part part : table.companion(Companion.EXPIRED).parts()) {
      part.find(entity, scratch);
    }
    return scratch.size() == 0 ? null : of(scratch.get(0), table, entity, sight);
  }

  /** Null if an erasure has taken all the rows that it speaks of. */
  public static @Nullable Expired of(BlockView block, Table table, EntityKey entity, Sight sight) {
    Columns row = block.columns();
    Expired expired =
        new Expired(
            row.cell(Columns.FIRST_FIELD, 0),
            block.maxTime + 1,
            row.cell(Columns.FIRST_FIELD + 1, 0),
            row.cell(Columns.FIRST_FIELD + 2, 0),
            row.cell(Columns.ID, 0));
    long erasedAt = table.erased().erasedAt(entity, sight.acceptedBy());
    return ErasedRows.covers(erasedAt, block.maxTime, expired.settledAt) ? null : expired;
  }

  /** Whether one version of a row may go. */
  public boolean covers(long eventTime, long acceptedAt) {
    return eventTime < before && acceptedAt <= settledAt;
  }

  /** Makes this the buffer's only row. */
  public Rows into(Rows rows) {
    long[] fields = {from, settledAt, knownAt};
    rows.reset(WIDTH, Dictionaries.NONE);
    int row = rows.claim(1, 0);
    for (int column = 0; column < WIDTH; column++) {
      rows.setCell(
          column, row, column < Columns.FIRST_FIELD ? 0 : fields[column - Columns.FIRST_FIELD]);
    }
    rows.setCell(Columns.TIME, row, before - 1);
    rows.setCell(Columns.ACCEPTED, row, settledAt);
    rows.setCell(Columns.ID, row, firstAt);
    long absent = 1L << Columns.AVAILABLE | 1L << Columns.ID_LOW;
    rows.setCell(WIDTH, row, ((1L << WIDTH) - 1) & ~absent);
    return rows;
  }

  /**
   * Whether a view's read gives the same without the rows that may be gone.
   *
   * @param found the event time of its row, or {@link Times#BEGINNING} if it found none
   * @param publishedAt when its batch was. {@link Times#BEGINNING} for a streamed or simulated row,
   *     which yields to an earlier patch.
   * @param deletions those that it saw
   */
  public boolean spares(
      long found, long publishedAt, List<Note> deletions, Table table, Sight sight) {
    return found >= before
        || sight.importsBy() < firstAt
        || deletions.stream().anyMatch(this::isTakenBy)
        || isReloadedFrom(Math.max(from, found), table, sight)
        || ((found == Times.BEGINNING || publishedAt > settledAt) && areWithdrawn(table, sight));
  }

  /** Whether all were retracted or hidden, and no revert can have brought one back. */
  private boolean areWithdrawn(Table table, Sight sight) {
    return wereWithdrawn() && settledAt <= sight.acceptedBy() && !mayBeBack(table, sight);
  }

  /** Whether none of a view's rows stood when they were settled. */
  public boolean wereWithdrawn() {
    return knownSince(/* isView= */ true) == Times.NEVER;
  }

  /** Whether one may stand by a revert since, which it can't under a load that settled them all. */
  public boolean mayBeBack(Table table, Sight sight) {
    return sight.loads().of(table.id()).stream()
            .filter(load -> load.visibleAt(settledAt) && load.revertedAt() <= sight.acceptedBy())
            .anyMatch(load -> load.range().overlaps(new TimeRange(from, before)))
        && !isLoadedSince(settledAt, from, table, sight);
  }

  /** They count as they stood when they were noted, unless a later load hides them all. */
  public Seen seenBy(Sight sight, Table table, boolean isView) {
    long asOf = sight.acceptedBy();
    if (sight.importsBy() < firstAt || (firstAt != UNDATED && isReloadedFrom(from, table, sight))) {
      return Seen.NO;
    }
    if (asOf >= knownSince(isView)) {
      return Seen.YES;
    }
    return asOf < settledAt ? Seen.UNKNOWN : Seen.NO;
  }

  /** Release 0.4.0 did not note it of a view, whose rows it took only from under a later one. */
  public long knownSince(boolean isView) {
    return isView && firstAt == UNDATED ? Math.min(knownAt, settledAt) : knownAt;
  }

  /** Whether one later load hides all those rows from an event time on. */
  public boolean isReloadedFrom(long first, Table table, Sight sight) {
    return isLoadedSince(settledAt + 1, first, table, sight);
  }

  private boolean isLoadedSince(long since, long first, Table table, Sight sight) {
    TimeRange unknown = new TimeRange(first, before);
    return table.loads(sight.loads()).owners(unknown, sight.acceptedBy()).stream()
        .filter(load -> load.publishedAt() >= since)
        .anyMatch(load -> load.range().from() <= unknown.from() && load.range().to() >= before);
  }

  private boolean isTakenBy(Note deletion) {
    return precedes(deletion)
        && (deletion.provenance().kind() == Provenance.Kind.ENTITY_DELETED
            || deletion.time() >= before - 1);
  }

  /** Whether all those rows came before a deletion, in both orders. */
  public boolean precedes(Note deletion) {
    return settledAt < Math.min(deletion.provenance().writtenAt(), deletion.acceptedAt());
  }
}
