package dev.furrow.features.fold;

import dev.furrow.core.Times;
import dev.furrow.store.Block;
import dev.furrow.store.Slice;
import dev.furrow.store.block.RowCopier;
import dev.furrow.store.block.RowCopy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where windows of a {@link LiveFold} start or end. It looks ahead for the next row, so that most
 * of its moves read nothing.
 */
final class Edge {
  /** Finds the visible rows of {@code [from, to)}. */
  interface Finder {
    List<Slice> between(long from, long to);
  }

  /** A move that has yet to be {@linkplain #make made}, and the rows that it passes. */
  record Move(long to, long clearTo, List<RowCopy> passed) {}

  static final long MOST_LOOK_AHEAD = Times.MINUTE;

  private long at;

  /** No visible row lies in {@code [at, clearTo)}. */
  private long clearTo;

  private long lookAhead = Times.SECOND;

  Edge(long at) {
    this.at = at;
    clearTo = at;
  }

  long at() {
    return at;
  }

  /** Null if the rows that it would pass are too many to copy. */
  @Nullable Move plan(long to, Finder rows) {
    if (to >= at && to <= clearTo) {
      return new Move(to, clearTo, List.of());
    }
    long end = Math.max(at, to);
    long next = to < at ? at : to + lookAhead;
    RowCopier passed = new RowCopier();
    for (Slice slice : rows.between(Math.min(at, to), next)) {
      int row = Math.max(slice.from(), slice.block().firstRowFrom(end));
      next = row < slice.to() ? Math.min(next, slice.block().time(row)) : next;
      passed.addVisible(slice, row);
      if (passed.bytes() > FoldAllowance.USUAL) {
        return null;
      }
    }
    return new Move(to, to < at ? to : next, passed.finish());
  }

  void make(Move move) {
    if (move.clearTo > clearTo) {
      lookAhead = Math.clamp(8 * (move.clearTo - move.to), Times.MILLISECOND, MOST_LOOK_AHEAD);
    }
    at = move.to;
    clearTo = move.clearTo;
  }

  /** Call it with all rows that become visible. */
  void notice(Block rows) {
    if (rows.maxTime() >= at) {
      clearTo = Math.min(clearTo, rows.time(rows.firstRowFrom(at)));
    }
  }
}
