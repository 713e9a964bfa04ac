package dev.furrow.store.memory;

import dev.furrow.store.block.BlockHeader;
import dev.furrow.store.block.BlockPacker;
import dev.furrow.store.block.PackedColumns;
import dev.furrow.store.block.Rows;
import dev.furrow.store.bytes.Buffer;
import org.jspecify.annotations.Nullable;

/**
 * Packs a memory table's blocks. A read pays for each, so a short one is packed again with the next
 * rows. The block that they replace stays, for readers of the older chain.
 */
final class Sealer {
  /**
   * Unpacked, a full list or a finished block takes about this at most, so wide ones have few rows.
   */
  static final int CELL_BYTES = 256 << 10;

  private static final int FINISHED_ROWS = 256;
  private static final int FINISHED_BYTES = 32 * 1024;

  final int finishedRows;

  private final long loadId;
  private final PackedColumns reopened = new PackedColumns();
  private final BlockPacker packer = new BlockPacker();
  private final Buffer body = new Buffer();
  private long bytes;

  Sealer(long loadId, int width) {
    this.finishedRows = Rows.fitting(CELL_BYTES, width, 1, FINISHED_ROWS);
    this.loadId = loadId;
  }

  boolean isFinished(SealedBlock block) {
    return block.rows >= finishedRows || block.length() >= FINISHED_BYTES;
  }

  /**
   * Unpacks the newest block of a list, unless it is finished, and returns the rest of the list.
   */
  @Nullable SealedBlock reopen(@Nullable SealedBlock newest, Rows target) {
    if (newest == null || isFinished(newest)) {
      return newest;
    }
    reopened.parse(newest.body, 0, newest);
    target.append(reopened);
    return newest.previous;
  }

  /**
   * @param lasts whether it will never be reopened
   */
  SealedBlock seal(Rows sorted, int flags, @Nullable SealedBlock previous, boolean lasts) {
    BlockHeader header = new BlockHeader();
    header.describe(sorted, 0, sorted.size(), loadId);
    header.flags |= flags;
    body.truncate(0);
    packer.pack(sorted, 0, header, body);
    SealedBlock block = new SealedBlock(header, body.toPaddedArray(), previous, lasts);
    bytes += block.body.length;
    return block;
  }

  long bytes() {
    return bytes + body.bytes().length;
  }
}
