package dev.furrow.store.block;

import dev.furrow.store.Block;
import dev.furrow.store.Slice;

/** Visible rows that outlast the read that found them. They never change, so threads share them. */
public record RowCopy(BlockView block, int to) implements Slice {
  /** The objects around the rows. */
  private static final int OVERHEAD_BYTES = 1024;

  public static RowCopy of(Slice slice, int row) {
    RowCopier copier = new RowCopier();
    copier.add(slice, row, row + 1);
    return copier.finish().getFirst();
  }

  /** For a block that is a copy already, as a summary's is. */
  public static RowCopy of(Block copied) {
    return new RowCopy((BlockView) copied, copied.rows());
  }

  /** Those before an event time, which may be none. */
  public RowCopy before(long time) {
    return new RowCopy(block, Math.min(to, block.firstRowFrom(time)));
  }

  public long bytes() {
    return OVERHEAD_BYTES + block.bytes() + 2L * Long.BYTES * block.columns().width();
  }

  @Override
  public int from() {
    return 0;
  }

  @Override
  public boolean isWhole() {
    return to == block.rows;
  }

  @Override
  public boolean isMasked() {
    return false;
  }

  @Override
  public long[] liveMask() {
    throw new IllegalStateException("a copy has no mask");
  }

  @Override
  public long acceptedAt(int row) {
    return block.columns().cell(Columns.ACCEPTED, row);
  }

  @Override
  public long maxAcceptedAt() {
    return block.maxAccepted;
  }

  @Override
  public boolean isSimulated() {
    return false;
  }
}
