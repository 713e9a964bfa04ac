package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.TimeRange;
import dev.furrow.core.rows.Provenance;
import dev.furrow.store.Note;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.Dictionaries;
import dev.furrow.store.block.Part;
import dev.furrow.store.block.RowId;
import dev.furrow.store.table.Table;
import java.util.ArrayList;
import java.util.List;

/** Lists the provenances that a companion table has for an entity, in no order. */
final class NoteFinder {
  private final BlockSet blocks;

  NoteFinder(boolean residentOnly) {
    blocks = new BlockSet(residentOnly, null);
  }

  List<Note> find(
      Table owner,
      List<Part> parts,
      EntityKey entity,
      TimeRange range,
      long acceptedBy,
      Runnable onLongWork) {
    blocks.reset(Dictionaries.NONE, range.from(), range.to());
    for (Part part : parts) {
      if (part.overlaps(range.from(), range.to()) && part.minAccepted() <= acceptedBy) {
        part.find(entity, blocks);
      }
    }
    List<Note> found = new ArrayList<>();
    for (int i = 0; i < blocks.size(); i++) {
      if (found.size() >= ArrivalFinder.MANY) {
        onLongWork.run();
      }
      BlockView block = blocks.get(i);
      int end = block.firstRowFrom(range.to());
      for (int row = block.firstRowFrom(range.from()); row < end; row++) {
        if (block.columns().cell(Columns.ACCEPTED, row) <= acceptedBy) {
          found.add(read(block.columns(), row));
        }
      }
    }
    long erasedAt = owner.erased().erasedAt(entity, acceptedBy);
    found.removeIf(note -> ErasedRows.covers(erasedAt, note.time(), note.acceptedAt()));
    return found;
  }

  static Note read(Columns rows, int row) {
    return new Note(
        rows.cell(Columns.TIME, row),
        RowId.of(rows, row),
        rows.cell(Columns.ACCEPTED, row),
        Provenance.of(cell -> rows.cell(Columns.FIRST_FIELD + cell, row)));
  }

  /** See {@link BlockSet#release}. */
  long release() {
    return blocks.release();
  }
}
