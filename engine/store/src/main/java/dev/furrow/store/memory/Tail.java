package dev.furrow.store.memory;

import static dev.furrow.store.block.Predecessors.Verdict.FIRST;
import static dev.furrow.store.block.Predecessors.Verdict.SAME;

import dev.furrow.store.block.BlockHeader;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.PackedRows;
import dev.furrow.store.block.Predecessors.Verdict;

/**
 * Tells a read which rows of a tail it need not compare with those of earlier parts.
 *
 * <p>A row after the horizon has no version in an earlier part. Any other is looked up when it is
 * spilled, and may then get a mark, which never changes. A row without one is always safe.
 */
final class Tail {
  /** No earlier part has a streamed row after this time. */
  final long horizon;

  Tail(long horizon) {
    this.horizon = horizon;
  }

  /** Offers all of an entity's sorted rows: mostly one block, and never an identity in two. */
  void offer(MemTable owner, PackedRows rows, BlockSet blocks) {
    int count = rows.size();
    int late = 0;
    boolean areAllFirst = true;
    for (; late < count && rows.cell(Columns.TIME, late) <= horizon; late++) {
      areAllFirst &= rows.verdict(late) == FIRST;
    }
    if (areAllFirst) {
      owner.offer(rows, BlockHeader.SETTLED, blocks);
      return;
    }
    PackedRows doubtful = blocks.borrowRows();
    PackedRows echoes = blocks.borrowRows();
    doubtful.startPartOf(rows);
    echoes.startPartOf(rows);
    rows.startPartOf(rows);
    for (int from = 0, to = 1; from < late; from = to++) {
      while (to < late && rows.sameIdentity(from, to)) {
        to++;
      }
      Verdict mark = rows.verdict(from);
      (mark == FIRST ? rows : mark == SAME && to - from == 1 ? echoes : doubtful).take(from, to);
    }
    rows.take(late, count);
    owner.offer(rows, BlockHeader.SETTLED, blocks);
    owner.offer(doubtful, BlockHeader.MAIN, blocks);
    owner.offer(echoes, BlockHeader.ECHO, blocks);
  }
}
