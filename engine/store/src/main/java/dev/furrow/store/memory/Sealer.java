package dev.furrow.store.memory;

import dev.furrow.store.block.BlockHeader;
import dev.furrow.store.block.BlockPacker;
import dev.furrow.store.block.Dictionaries;
import dev.furrow.store.block.PackedColumns;
import dev.furrow.store.block.Rows;
import dev.furrow.store.bytes.Buffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Packs a memory table's blocks. A read pays for each, so a short one is packed again with the next
 * rows.
 */
final class Sealer {
  /**
   * Unpacked, a full list or a finished block takes about this at most, so wide ones have few rows.
   */
  static final int CELL_BYTES = 256 << 10;

  private static final int FINISHED_ROWS = 256;
  private static final int FINISHED_BYTES = 32 * 1024;

  /** How many blocks of each tier are sorted together. More would hold up the log for too long. */
  private static final int[] TIER_BLOCKS = {8, 64};

  private static final int TIDIED_BYTES = 3 << 20;

  final int finishedRows;

  private final long loadId;
  private final int width;
  private final PackedColumns reopened = new PackedColumns();
  private final BlockPacker packer = new BlockPacker();
  private final Buffer body = new Buffer();
  private long bytes;

  Sealer(long loadId, int width) {
    this.finishedRows = Rows.fitting(CELL_BYTES, width, 1, FINISHED_ROWS);
    this.loadId = loadId;
    this.width = width;
  }

  boolean isFinished(SealedBlock block) {
    return block.tier > 0 || block.rows >= finishedRows || block.length() >= FINISHED_BYTES;
  }

  /**
   * Unpacks the newest block of a list, unless it is finished, and returns the rest of the list.
   */
  @Nullable SealedBlock reopen(@Nullable SealedBlock newest, Rows target) {
    if (newest == null || isFinished(newest)) {
      return newest;
    }
    unpack(newest, target);
    return newest.previous;
  }

  private void unpack(SealedBlock replaced, Rows target) {
    reopened.parse(replaced.body, 0, replaced);
    target.append(reopened);
    bytes -= replaced.body.length;
  }

  SealedBlock seal(Rows sorted, int flags, @Nullable SealedBlock previous) {
    return seal(sorted, 0, sorted.size(), flags, previous, 0);
  }

  private SealedBlock seal(
      Rows sorted, int from, int to, int flags, @Nullable SealedBlock previous, int tier) {
    BlockHeader header = new BlockHeader();
    header.describe(sorted, from, to, loadId);
    header.flags |= flags;
    body.truncate(0);
    packer.pack(sorted, from, header, body);
    SealedBlock block = new SealedBlock(header, body.toPaddedArray(), previous, tier);
    bytes += block.body.length;
    return block;
  }

  /**
   * For a list whose rows come in no order: sorts its newest blocks together once they are many.
   * Each then spans less time, so a look-up by time reads one of them, not all.
   */
  SealedBlock tidy(SealedBlock newest, int flags, Dictionaries dictionaries) {
    if (newest.tier == TIER_BLOCKS.length || !isFinished(newest)) {
      return newest;
    }
    List<SealedBlock> peers = new ArrayList<>();
    long unpackedBytes = 0;
    SealedBlock rest = newest;
    for (; rest != null && rest.tier == newest.tier; rest = rest.previous) {
      peers.add(rest);
      unpackedBytes += rest.length() + (long) Long.BYTES * Rows.strideOf(width) * rest.rows;
    }
    if (peers.size() < TIER_BLOCKS[newest.tier] && unpackedBytes < TIDIED_BYTES) {
      return newest;
    }
    Rows rows = new Rows();
    rows.reset(width, dictionaries);
    peers.reversed().forEach(peer -> unpack(peer, rows));
    rows.sort();
    int each = Math.ceilDiv(rows.size(), peers.size());
    for (int from = 0; from < rows.size(); from += each) {
      rest = seal(rows, from, Math.min(rows.size(), from + each), flags, rest, newest.tier + 1);
    }
    return tidy(Objects.requireNonNull(rest), flags, dictionaries);
  }

  long bytes() {
    return bytes + body.bytes().length;
  }
}
