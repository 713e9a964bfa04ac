package dev.furrow.store.block;

import dev.furrow.store.bytes.Buffer;

/**
 * Gives a row from memory the body that it will have in a segment, for a flush to copy. Most loads
 * bring an entity one row, and sorting and cutting that costs more than packing it.
 */
public final class LoneRows {
  private final Part owner;
  private final long loadId;
  private final Buffer packed = new Buffer();
  private final long[] cells;
  private final int width;

  public LoneRows(Part owner, long loadId) {
    this.owner = owner;
    this.loadId = loadId;
    width = owner.width();
    cells = new long[Rows.strideOf(width)];
  }

  /** Returns an array whose start takes the next row. */
  public byte[] roomFor(RowLayout layout) {
    packed.truncate(packed.claim(layout.rowBytes()));
    return packed.bytes();
  }

  /** The row must be its entity's only one in the part, and refer to no text. */
  public void offer(RowLayout layout, BlockSet blocks) {
    layout.unpack(packed.bytes(), cells);
    Buffer body = blocks.records;
    int start = body.size();
    body.varint(2L * width);
    OnlyRow.pack(cells, width, body);
    BlockView block = blocks.draft();
    block.loadId = loadId;
    block.rows = 1;
    block.minTime = block.maxTime = cells[Columns.TIME];
    block.maxAccepted = cells[Columns.ACCEPTED];
    block.flags = BlockHeader.flagsOf(cells[Columns.KIND], cells[width]);
    block.ofArray(owner, body.bytes(), start, body.size() - start);
    blocks.offer();
  }
}
