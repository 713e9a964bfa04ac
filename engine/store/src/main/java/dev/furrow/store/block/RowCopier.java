package dev.furrow.store.block;

import dev.furrow.core.LoadState;
import dev.furrow.store.Block;
import dev.furrow.store.Slice;
import java.util.ArrayList;
import java.util.List;

/** Collects rows of one entity, in any order, for {@link RowCopy}s. It is used once. */
public final class RowCopier {
  private Rows rows = new Rows();

  /** Takes the rows {@code [from, to)} of a slice's block, whatever its mask. */
  public void add(Slice slice, int from, int to) {
    BlockView block = (BlockView) slice.block();
    Columns columns = block.columns();
    if (rows.size() == 0) {
      rows.reset(columns.width(), block.dictionaries());
    } else if (columns.width() > rows.width()) {
      widen(columns.width());
    }
    int first = rows.size();
    rows.append(columns, from, to, 0);
    for (int row = from; block.loadId != LoadState.STREAMED && row < to; row++) {
      rows.setCell(Columns.ACCEPTED, first + row - from, slice.acceptedAt(row));
    }
  }

  /** Takes a slice's visible rows before a row. */
  public void addVisible(Slice slice, int end) {
    int to = Math.min(end, slice.to());
    for (int from = slice.from(), row = from; from < to; from = ++row) {
      while (row < to && slice.isLive(row)) {
        row++;
      }
      if (from < row) {
        add(slice, from, row);
      }
    }
  }

  public long bytes() {
    return rows.bytes();
  }

  /** In order of identity. */
  public List<RowCopy> finish() {
    rows.sort();
    List<RowCopy> copies = new ArrayList<>();
    for (int from = 0; from < rows.size(); from += Block.MAX_ROWS) {
      int to = Math.min(rows.size(), from + Block.MAX_ROWS);
      copies.add(new RowCopy(BlockView.of(rows, from, to), to - from));
    }
    return copies;
  }

  private void widen(int width) {
    Rows wider = new Rows();
    wider.reset(width, rows.dictionaries());
    wider.append(rows, 0, rows.size());
    rows = wider;
  }
}
