package dev.furrow.features.fold;

import dev.furrow.store.Block;
import dev.furrow.store.Slice;
import dev.furrow.store.block.RowCopy;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Pick} or {@link NewestRows}, as copies of the best rows: the oldest or the newest. After
 * losing one, it reads on from the worst that it knew.
 */
final class LiveRows extends LiveMeasure {
  /** A row of a slice that is being taken in, or else the only row of a copy. */
  private record Kept(Slice slice, int row, long time, boolean isCopy) {
    long bytes() {
      return isCopy ? ((RowCopy) slice).bytes() : 0;
    }
  }

  private final Measure measure;
  private final Stretches stretches;
  private final boolean wantsOldest;
  private final int limit;
  private final long maxBytes;
  private long bytes;

  /** The best first. */
  private List<Kept> kept = new ArrayList<>();

  /** Every row that is at least as good as this one is kept. If it is null, all are. */
  private @Nullable Kept cutoff;

  LiveRows(Measure measure, Stretches stretches, long maxBytes) {
    this.maxBytes = maxBytes;
    this.measure = measure;
    this.stretches = stretches;
    wantsOldest = measure.kind() == Measure.Kind.FIRST;
    limit = Math.max(1, measure.limit());
  }

  /** A piece is sorted, so it is left at its first row past the cutoff. */
  @Override
  void take(BatchFolder folder, PackedSlots steps, int run, int step, Selection rows, int sign) {
    Selection passing = folder.passing(steps, step, rows);
    Batch batch = folder.rows();
    for (int i = 0; i < batch.pieces(); i++) {
      int piece = wantsOldest ? i : batch.pieces() - 1 - i;
      int start = batch.startOf(piece);
      int end = batch.startOf(piece + 1);
      Slice slice = folder.fold().sliceAt(batch.placeOf(piece, start));
      int row = wantsOldest ? passing.first(start, end) : passing.last(start, end);
      while (row >= 0 && take(slice, Fold.rowAt(batch.placeOf(piece, row)), sign)) {
        row = wantsOldest ? passing.first(row + 1, end) : passing.last(start, row);
      }
    }
  }

  /** Returns false for a row past the cutoff. */
  private boolean take(Slice slice, int row, int sign) {
    if (cutoff != null && compare(slice.block(), row, cutoff) > 0) {
      return false;
    }
    int rank = rankOf(slice.block(), row);
    if (sign == LOST) {
      assert compare(slice.block(), row, kept.get(rank)) == 0 : "it lost a row that it never had";
      bytes -= kept.remove(rank).bytes();
      return true;
    }
    keep(rank, new Kept(slice, row, slice.block().time(row), /* isCopy= */ false));
    if (kept.size() > limit) {
      bytes -= kept.removeLast().bytes();
    }
    cutoff = kept.size() == limit ? kept.getLast() : cutoff;
    return true;
  }

  /** Most rows that are the best for a moment are beaten before this, and so never copied. */
  @Override
  @SuppressWarnings("ReferenceEquality")
  void leaveSlices() {
    for (int rank = 0; rank < kept.size(); rank++) {
      Kept row = kept.get(rank);
      if (!row.isCopy) {
        Kept copy = new Kept(RowCopy.of(row.slice, row.row), 0, row.time, /* isCopy= */ true);
        kept.set(rank, copy);
        cutoff = cutoff == row ? copy : cutoff;
        bytes += copy.bytes();
      }
      if (bytes > maxBytes) {
        throw new FoldAllowance.Exceeded();
      }
    }
  }

  private void keep(int rank, Kept row) {
    kept.add(rank, row);
    bytes += row.bytes();
  }

  /** How many of the kept rows are better. */
  private int rankOf(Block block, int row) {
    int low = 0;
    for (int high = kept.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (compare(block, row, kept.get(middle)) > 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Positive if a row is worse than another. */
  private int compare(Block block, int row, Kept other) {
    int byTime = Long.compare(block.time(row), other.time);
    int order = byTime != 0 ? byTime : block.compareIds(row, other.slice.block(), other.row);
    return wantsOldest ? order : -Integer.signum(order);
  }

  @Override
  boolean repair(Rereader rows) {
    if (kept.size() == limit || cutoff == null) {
      return true;
    }
    long time = cutoff.time;
    LiveRows again = new LiveRows(measure, stretches, maxBytes);
    kept.stream()
        .filter(row -> row.time != time)
        .forEach(row -> again.keep(again.kept.size(), row));
    for (int stretch = stretches.at(time);
        again.kept.size() < limit && stretch >= 0 && stretch < stretches.size();
        stretch += wantsOldest ? 1 : -1) {
      long from = stretches.from(stretch);
      long to = stretches.to(stretch);
      rows.feed(
          again,
          wantsOldest ? Math.max(from, time) : from,
          wantsOldest ? to : Math.min(to, time + 1));
    }
    kept = again.kept;
    bytes = again.bytes;
    cutoff = again.cutoff;
    return true;
  }

  @Override
  void writeTo(Fold fold, int cell) {
    int first = fold.sliceCount();
    kept.reversed().forEach(row -> fold.add(row.slice));
    if (measure.kind() == Measure.Kind.NEWEST) {
      fold.partials().newestRows(cell).keepSlices(first, fold.sliceCount());
    } else if (!kept.isEmpty()) {
      fold.cells()[cell] = kept.getFirst().time;
      fold.cells()[cell + 1] = Fold.place(first, 0);
    }
  }

  @Override
  long bytes() {
    return bytes;
  }
}
