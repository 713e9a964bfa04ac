package dev.furrow.store.memory;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Level;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.RowLayout;
import dev.furrow.store.block.Rows;
import dev.furrow.store.bytes.Buffer;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the batches of a spill file, one after another. Numbers are varints. A batch starts with
 * its kind and its tail's number of columns.
 *
 * <p>One of <b>texts</b> then has, for each, the complement of the cell that refers to it in the
 * next batch of rows, its length, and its bytes.
 *
 * <p>One of <b>rows</b> has a {@link RowLayout}, unless that is the same as the last; the number of
 * rows; the length of each row's key; the keys; and the rows, in order of arrival.
 */
public final class SpilledBatch {
  private static final int TEXTS = 0;
  private static final int ROWS = 1;
  private static final int LAYOUT_AND_ROWS = 2;

  private final Buffer.Cursor in = new Buffer.Cursor();

  /** For the cells that refer to the latest texts, the cells to put in their place. */
  private final Long2LongOpenHashMap references = new Long2LongOpenHashMap();

  private @Nullable RowLayout layout;
  private int kind;
  private int width;
  private int rows;
  private int end;

  /** A release reads no longer batch than those of its level, so a larger run needs a new level. */
  public static int mostRows(Level level) {
    return level.isAtLeast(Level.V0_6) ? 256 : 128;
  }

  static void beginTexts(int width, Buffer out) {
    out.varint(TEXTS);
    out.varint(width);
  }

  static void beginText(long reference, int length, Buffer out) {
    out.varint(~reference);
    out.varint(length);
  }

  static void beginRows(RowRun run, int width, @Nullable RowLayout newLayout, Buffer out) {
    out.varint(newLayout == null ? ROWS : LAYOUT_AND_ROWS);
    out.varint(width);
    if (newLayout != null) {
      newLayout.write(out);
    }
    out.varint(run.size());
    for (int row = 0; row < run.size(); row++) {
      out.varint(run.keyLength(row));
    }
    out.append(run.keys, run.keyStarts[0], run.keyStarts[run.size()] - run.keyStarts[0]);
  }

  /** Moves to the batch in the rest of some verified bytes. */
  public void parse(Buffer bytes, int offset) {
    kind = in.at(bytes.bytes(), offset).count();
    width = in.count();
    rows = 0;
    end = bytes.size();
  }

  public int width() {
    return width;
  }

  /** How many rows {@link #restoreTo} has found. */
  public int rows() {
    return rows;
  }

  /** Adds it to a tail of its width. */
  public void restoreTo(MemTable tail, RowRun run) {
    if (kind == TEXTS) {
      while (in.position() < end) {
        long reference = ~in.varint();
        int length = in.count();
        references.put(reference, tail.chunks.addText(in.bytes(), in.skip(length), length));
      }
      return;
    }
    if (kind == LAYOUT_AND_ROWS) {
      layout = RowLayout.read(in, Rows.strideOf(width));
    }
    rows = in.count();
    run.reset(width, rows, width, in.bytes());
    readKeys(run);
    if (!storeAsPacked(Objects.requireNonNull(layout), tail, run)) {
      Arrays.fill(run.textBytes, 0);
      layout.unpackColumns(in.bytes(), in.position(), run.size(), run.cells(), run.marks);
      for (int column = Columns.ID; !references.isEmpty() && column < width; column++) {
        if (mayRefer(column, tail)) {
          replaceReferences(column, run, tail.chunks);
        }
      }
      tail.store(run);
    }
    if (!references.isEmpty()) {
      references.clear();
    }
  }

  /** Copies the rows' bytes, unless the tail can't take their layout or a reference outgrows it. */
  private boolean storeAsPacked(RowLayout spilled, MemTable tail, RowRun run) {
    if (tail.width() != width || !tail.chunks.follow(spilled)) {
      return false;
    }
    Buffer rows = tail.chunks.packed;
    rows.truncate(0);
    rows.append(in.bytes(), in.position(), run.size() * spilled.rowBytes());
    for (int column : MemTable.SURVEYED) {
      spilled.unpackColumn(rows.bytes(), 0, run.size(), column, run.cells());
    }
    for (int column = Columns.ID; !references.isEmpty() && column < width; column++) {
      if (mayRefer(column, tail) && (column == Columns.ID || spilled.mayBeNegative(column))) {
        spilled.unpackColumn(rows.bytes(), 0, run.size(), column, run.cells());
        replaceReferences(column, run, tail.chunks);
        if (!spilled.repackColumn(run.cells(), run.size(), column, rows.bytes())) {
          return false;
        }
      }
    }
    tail.storePacked(run);
    return true;
  }

  private static boolean mayRefer(int column, MemTable tail) {
    return column == Columns.ID || tail.dictionaries().isString(column);
  }

  private void readKeys(RowRun run) {
    int[] lengths = run.entities;
    for (int row = 0; row < run.size(); row++) {
      lengths[row] = in.count();
    }
    for (int row = 0; row < run.size(); row++) {
      int offset = in.skip(lengths[row]);
      run.setEntity(row, EntityKey.hash(in.bytes(), offset, lengths[row]), offset, lengths[row]);
    }
  }

  private void replaceReferences(int column, RowRun run, Chunks chunks) {
    for (int row = 0; row < run.size(); row++) {
      long cell = run.cell(column, row);
      if (column == Columns.ID ? (run.cell(Columns.KIND, row) & Columns.TEXT_ID) != 0 : cell < 0) {
        long reference = references.get(cell);
        run.setText(column, row, reference, chunks.textLength(reference));
      }
    }
  }
}
