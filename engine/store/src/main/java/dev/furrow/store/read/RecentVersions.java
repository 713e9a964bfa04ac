package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.FieldType;
import dev.furrow.core.TimeRange;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.RowId;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.table.StoreTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Finds the streamed versions that were accepted after a record may have been written. */
public final class RecentVersions {
  private final BlockSet blocks = new BlockSet();
  private final StoreTable table;
  private final Health health;
  private final long now;

  public RecentVersions(StoreTable table, Health health, long now) {
    this.table = table;
    this.health = health;
    this.now = now;
  }

  /** Visits an entity's, in no order. */
  public void visit(
      EntityKey entity, TimeRange times, long acceptedFrom, ObjIntConsumer<Columns> visitor) {
    try (StoreTable.Pinned pinned = pin(times, acceptedFrom)) {
      find(
          pinned,
          entity,
          times,
          acceptedFrom,
          one -> visitor.accept(one.block().columns(), one.row()));
    }
  }

  /** Whether the last of those with a row's identity says just what the row does. */
  public boolean endWith(RowBatch rows, int row, long acceptedFrom) {
    return lastMatches(rows, row, acceptedFrom, last -> isSame(last, rows, row));
  }

  /** Whether that one has a value where the row has none. */
  public boolean endWithMoreThan(RowBatch rows, int row, long acceptedFrom) {
    return lastMatches(
        rows,
        row,
        acceptedFrom,
        last ->
            IntStream.range(0, rows.fieldCount())
                .anyMatch(
                    field -> rows.isNull(field, row) && !last.block().isNull(field, last.row())));
  }

  private boolean lastMatches(RowBatch rows, int row, long acceptedFrom, Predicate<Version> test) {
    TimeRange instant = new TimeRange(rows.eventTime(row), rows.eventTime(row) + 1);
    RowId id = RowId.of(rows, row);
    try (StoreTable.Pinned pinned = pin(instant, acceptedFrom)) {
      List<Version> own = new ArrayList<>();
      find(
          pinned,
          rows.entity(row),
          instant,
          acceptedFrom,
          one -> {
            if (id.equals(RowId.of(one.block().columns(), one.row()))) {
              own.add(one);
            }
          });
      return !own.isEmpty() && test.test(Collections.max(own, Version.BY_STRENGTH));
    }
  }

  private static boolean isSame(Version stored, RowBatch rows, int row) {
    BlockView block = stored.block();
    boolean isSame = stored.isRetraction() == rows.isRetraction(row);
    for (int field = 0; isSame && field < rows.fieldCount(); field++) {
      if (rows.isNull(field, row) || block.isNull(field, stored.row())) {
        isSame = rows.isNull(field, row) == block.isNull(field, stored.row());
      } else if (rows.types().get(field).equals(FieldType.STRING)) {
        isSame = rows.texts(field).string(row).equals(block.text(field, stored.row()));
      } else {
        isSame = rows.value(field, row) == block.value(field, stored.row());
      }
    }
    return isSame;
  }

  private StoreTable.Pinned pin(TimeRange times, long acceptedFrom) {
    return table.pin(
        health,
        part ->
            part.isStreamed()
                && part.maxAccepted() >= acceptedFrom
                && part.overlaps(times.from(), times.to()));
  }

  private void find(
      StoreTable.Pinned pinned,
      EntityKey entity,
      TimeRange times,
      long acceptedFrom,
      Consumer<Version> visitor) {
    // Copies purge at different moments, and must find the same.
    long erasedAt = table.erased().erasedAt(entity, now);
    blocks.reset(table.dictionaries(), times.from(), times.to());
    pinned.parts().forEach(part -> part.findSince(entity, acceptedFrom, blocks));
    for (int i = 0; i < blocks.size(); i++) {
      BlockView block = blocks.get(i);
      if (block.maxAccepted < acceptedFrom) {
        continue;
      }
      int end = block.firstRowFrom(times.to());
      for (int row = block.firstRowFrom(times.from()); row < end; row++) {
        long acceptedAt = block.columns().cell(Columns.ACCEPTED, row);
        if (acceptedAt >= acceptedFrom
            && !ErasedRows.covers(erasedAt, block.time(row), acceptedAt)) {
          visitor.accept(Version.of(block, row, 0));
        }
      }
    }
  }
}
