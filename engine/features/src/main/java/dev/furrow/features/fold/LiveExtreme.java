package dev.furrow.features.fold;

import dev.furrow.features.expr.Types;
import dev.furrow.store.Slice;
import dev.furrow.store.block.Columns;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;

/**
 * An {@link Extreme} or an {@link Acceptance}, as the greatest key in each stretch. One that has
 * lost its greatest keeps it as a bound, and is read again only once no other stretch is as high.
 */
final class LiveExtreme extends LiveMeasure {
  private final Measure.Kind kind;
  private final long flip;
  private final Stretches stretches;
  private final LongArrayList greatest = LongArrayList.of(Long.MIN_VALUE);
  private final BitSet onlyBounds = new BitSet();

  /** No stretch is higher. */
  private int leader;

  LiveExtreme(Measure.Kind kind, Stretches stretches) {
    this.kind = kind;
    this.stretches = stretches;
    flip = kind == Measure.Kind.MIN ? Extreme.LEAST : Extreme.GREATEST;
  }

  @Override
  void take(BatchFolder folder, PackedSlots steps, int run, int step, Selection rows, int sign) {
    while (greatest.size() < stretches.size()) {
      greatest.add(Long.MIN_VALUE);
    }
    Selection passing = folder.passing(steps, step, rows);
    Batch batch = folder.rows();
    long[] values = kind == Measure.Kind.ACCEPTED ? null : folder.column(steps, run).longs();
    for (int piece = 0; piece < batch.pieces(); piece++) {
      int start = batch.startOf(piece);
      int end = batch.startOf(piece + 1);
      Slice slice = folder.fold().sliceAt(batch.placeOf(piece, start));
      int shift = Fold.rowAt(batch.placeOf(piece, start)) - start;
      for (int row = passing.first(start, end); row >= 0; ) {
        int stretch = stretches.at(slice.block().time(row + shift));
        int stretchEnd = Math.min(end, slice.block().firstRowFrom(stretches.to(stretch)) - shift);
        long key =
            values == null
                ? lastAccepted(slice, shift, passing, row, stretchEnd)
                : greatestKey(values, steps.orderMask(run), passing, row, stretchEnd);
        if (key >= greatest.getLong(stretch)) {
          greatest.set(stretch, key);
          onlyBounds.set(stretch, sign == LOST);
          leader = sign == GAINED && key >= greatest.getLong(leader) ? stretch : leader;
        }
        row = passing.first(stretchEnd, end);
      }
    }
  }

  private static long lastAccepted(Slice slice, int shift, Selection rows, int from, int to) {
    long last = Long.MIN_VALUE;
    for (int row = from; row >= 0; row = rows.first(row + 1, to)) {
      last = Math.max(last, slice.acceptedAt(row + shift));
    }
    return last;
  }

  private long greatestKey(long[] values, long orderMask, Selection rows, int from, int to) {
    long key = Long.MIN_VALUE;
    for (int word = from >> 6; word << 6 < to; word++) {
      long rest = rows.words[word] & Columns.rowBits(to, word) & ~Columns.rowBits(from, word);
      for (; rest != 0; rest &= rest - 1) {
        long value = values[(word << 6) + Long.numberOfTrailingZeros(rest)];
        key = Math.max(key, Types.orderKey(value, orderMask) ^ flip);
      }
    }
    return key;
  }

  @Override
  boolean repair(Rereader rows) {
    if (onlyBounds.get(leader)) {
      elect();
    }
    while (onlyBounds.get(leader)) {
      LiveExtreme again = new LiveExtreme(kind, new Stretches(Integer.MAX_VALUE));
      rows.feed(again, stretches.from(leader), stretches.to(leader));
      greatest.set(leader, again.greatest.getLong(0));
      onlyBounds.clear(leader);
      elect();
    }
    return true;
  }

  private void elect() {
    for (int stretch = 0; stretch < greatest.size(); stretch++) {
      int order = Long.compare(greatest.getLong(stretch), greatest.getLong(leader));
      leader = order > 0 || (order == 0 && !onlyBounds.get(stretch)) ? stretch : leader;
    }
  }

  @Override
  void writeTo(Fold fold, int cell) {
    fold.cells()[cell] = greatest.getLong(leader) ^ flip;
  }

  @Override
  long bytes() {
    return (long) Long.BYTES * greatest.elements().length;
  }
}
