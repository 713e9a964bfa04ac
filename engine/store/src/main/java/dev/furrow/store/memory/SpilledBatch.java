package dev.furrow.store.memory;

import dev.furrow.core.EntityKey;
import dev.furrow.store.block.BlockHeader;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.PackedColumns;
import dev.furrow.store.bytes.Buffer;

/**
 * A reusable view of up to {@link RowRun#MAX_ROWS} rows of a spill file, in order of arrival.
 *
 * <p>A batch is its number of rows, its first row's time and its last acceptance time, as varints.
 * For each row there follows a varint, with the length of its key above the two bits of its
 * {@linkplain Tail mark}, and that key. The rest is a {@linkplain PackedColumns block's body}.
 */
public final class SpilledBatch {
  private static final int MARK_BITS = 2;

  private final BlockHeader header = new BlockHeader();
  private final PackedColumns columns = new PackedColumns();
  private final Buffer.Cursor in = new Buffer.Cursor();
  private int keysAt;

  static void appendHeader(BlockHeader header, Buffer out) {
    out.varint(header.rows);
    out.varint(Buffer.zigzag(header.minTime));
    out.varint(header.maxAccepted);
  }

  static void beginKey(int length, int mark, Buffer out) {
    out.varint((long) length << MARK_BITS | mark);
  }

  /** Takes verified bytes. */
  public void parse(byte[] bytes, int offset) {
    in.at(bytes, offset);
    header.rows = in.count();
    header.minTime = Buffer.unzigzag(in.varint());
    header.maxAccepted = in.varint();
    keysAt = in.position();
    for (int row = 0; row < header.rows; row++) {
      in.skip(in.count() >>> MARK_BITS);
    }
    columns.parse(bytes, in.position(), header);
  }

  public int width() {
    return columns.width();
  }

  /** Makes its rows those of a run, with their texts in the tail that they are for. */
  public void fill(RowRun run, MemTable tail) {
    run.reset(tail.width(), header.rows, width(), in.bytes());
    run.isSaved = true;
    in.at(in.bytes(), keysAt);
    for (int row = 0; row < header.rows; row++) {
      int lengthAndMark = in.count();
      int length = lengthAndMark >>> MARK_BITS;
      int offset = in.skip(length);
      run.marks[row] = (byte) (lengthAndMark & ((1 << MARK_BITS) - 1));
      run.setEntity(row, EntityKey.hash(in.bytes(), offset, length), offset, length);
    }
    for (int column = 0; column < width(); column++) {
      columns.copy(column, 0, header.rows, run.cells(), run.start(column));
      if (column == Columns.AVAILABLE || columns.hasAbsent(column)) {
        copyPresence(column, run);
      }
      if (columns.hasTexts() && (column == Columns.ID || tail.dictionaries().isString(column))) {
        copyTexts(column, run, tail);
      }
    }
  }

  private void copyPresence(int column, RowRun run) {
    for (int row = 0; row < header.rows; row++) {
      if (columns.isPresent(column, row)) {
        run.setPresent(column, row, run.cell(column, row));
      } else {
        run.clear(column, row);
      }
    }
  }

  private void copyTexts(int column, RowRun run, MemTable tail) {
    for (int row = 0; row < header.rows; row++) {
      long cell = run.cell(column, row);
      if (column == Columns.ID ? (run.cell(Columns.KIND, row) & Columns.TEXT_ID) != 0 : cell < 0) {
        byte[] text = columns.spell(cell);
        run.setText(column, row, tail.addText(text, 0, text.length), text.length);
      }
    }
  }
}
