package dev.furrow.features.fold;

import dev.furrow.store.Block;
import dev.furrow.store.Slice;

/** Some of the visible rows of a slice. */
final class ChosenRows implements Slice {
  private final Slice slice;
  private final int from;
  private final int to;
  private final long[] mask;

  /** Takes the rows of a mask, which must not change. */
  ChosenRows(Slice slice, long[] mask) {
    this.slice = slice;
    this.mask = mask;
    from = slice.from();
    to = slice.to();
  }

  /** Takes the {@linkplain Fold#place places} {@code [first, end)} of an array, which descend. */
  ChosenRows(Slice slice, long[] places, int first, int end) {
    this.slice = slice;
    mask = new long[Block.MAX_ROWS / Long.SIZE];
    from = Fold.rowAt(places[end - 1]);
    to = Fold.rowAt(places[first]) + 1;
    for (int i = first; i < end; i++) {
      mask[Fold.rowAt(places[i]) >> 6] |= 1L << places[i];
    }
  }

  @Override
  public Block block() {
    return slice.block();
  }

  @Override
  public int from() {
    return from;
  }

  @Override
  public int to() {
    return to;
  }

  @Override
  public boolean isWhole() {
    return false;
  }

  @Override
  public boolean isMasked() {
    return true;
  }

  @Override
  public long[] liveMask() {
    return mask;
  }

  @Override
  public long acceptedAt(int row) {
    return slice.acceptedAt(row);
  }

  @Override
  public long maxAcceptedAt() {
    return slice.maxAcceptedAt();
  }

  @Override
  public boolean isSimulated() {
    return slice.isSimulated();
  }
}
