package dev.furrow.store.read;

import static java.util.Objects.requireNonNull;

import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import dev.furrow.store.NulledKeys;
import dev.furrow.store.RowCells;
import dev.furrow.store.RowVersion;
import dev.furrow.store.Sight;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.Part;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Visibility;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Shows visible rows where they lie, and keeps its buffers from one entity to the next. */
public final class StandingReader {
  private final BlockSet blocks = new BlockSet();
  private final Visibility visibility = new Visibility();
  private final Health health;
  private @Nullable Versions last;

  public StandingReader(Health health) {
    this.health = health;
  }

  public void visit(
      StoreTable table,
      EntityKey entity,
      TimeRange range,
      Sight sight,
      NulledKeys nulled,
      Predicate<RowCells> visitor) {
    try (StoreTable.Pinned pinned =
        table.pin(health, part -> part.overlaps(range.from(), range.to()))) {
      LongReads.findBlocks(table, entity, range, pinned, blocks);
      visibility.reset(table, sight);
      int width = Part.widest(pinned.parts());
      if (last == null || !last.isFor(width, range)) {
        last = new Versions(blocks, width, visibility, range);
      }
      Versions versions = requireNonNull(last).of(table, entity);
      Cells cells = new Cells(versions, entity);
      for (versions.begin(); versions.nextIdentity(); ) {
        cells.row = versions.visibleVersion();
        if (cells.row != Versions.NONE && !nulled.takesRow(versions.rows(), cells.row)) {
          var _ = nulled.applyTo(versions.rows(), cells.row);
          if (!visitor.test(cells)) {
            return;
          }
        }
      }
    }
  }

  private static final class Cells implements RowCells {
    private final Versions versions;
    private final EntityKey entity;
    int row;

    Cells(Versions versions, EntityKey entity) {
      this.versions = versions;
      this.entity = entity;
    }

    @Override
    public long eventTime() {
      return versions.time();
    }

    @Override
    public long acceptedAt() {
      return versions.acceptedAt(row);
    }

    @Override
    public Object id() {
      return versions.id();
    }

    @Override
    public boolean isNull(int field) {
      int column = Columns.FIRST_FIELD + field;
      return column >= versions.width() || !versions.rows().isPresent(column, row);
    }

    @Override
    public long bits(int field) {
      return versions.rows().cell(Columns.FIRST_FIELD + field, row);
    }

    @Override
    public String text(int field) {
      return versions.rows().string(Columns.FIRST_FIELD + field, row);
    }

    @Override
    public RowVersion copy() {
      return versions.copy(entity, row, /* wins= */ true);
    }
  }
}
