package dev.furrow.store.segment;

import static dev.furrow.store.block.BlockHeader.CORRECTION;
import static dev.furrow.store.block.BlockHeader.ECHO;
import static dev.furrow.store.block.BlockHeader.MAIN;
import static dev.furrow.store.block.BlockHeader.SUPERSEDED;
import static dev.furrow.store.block.Predecessors.FREE_LOOK_UPS;
import static dev.furrow.store.block.Predecessors.ROWS_PER_LOOK_UP;

import dev.furrow.store.block.BlockHeader;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.EntityWalk;
import dev.furrow.store.block.Part;
import dev.furrow.store.block.Predecessors;
import dev.furrow.store.block.Predecessors.Verdict;
import dev.furrow.store.block.Rows;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives each version of an entity's rows its {@linkplain BlockHeader#role role} in a new run, so
 * that reads need not compare them with each other, or with those of earlier runs.
 */
final class Settler {
  private final EntityWalk walk;
  private final boolean settles;
  private final EarlierRuns earlier;
  private final Predecessors predecessors = new Predecessors(false);

  /** No earlier run has a row after this time. */
  private final long horizon;

  private long credit;
  private byte[] roles = {};

  /** Whether the first identity of the next rows had versions among the last. */
  private boolean wasSplit;

  /**
   * @param earlier null to compare versions only within the run
   */
  Settler(EntityWalk walk, @Nullable List<? extends Part> earlier, boolean isOpen) {
    this.walk = walk;
    this.settles = earlier != null;
    this.earlier = new EarlierRuns(earlier == null ? List.of() : earlier);
    horizon = this.earlier.horizon();
    credit = isOpen ? (long) FREE_LOOK_UPS * ROWS_PER_LOOK_UP : Long.MAX_VALUE / 2;
  }

  int mainFlags() {
    return settles ? BlockHeader.SETTLED : 0;
  }

  /** Whether its header alone shows that each of a block's rows has the main role. */
  boolean isAllMain(BlockView block) {
    boolean isAll =
        block.role() == MAIN
            && !block.has(BlockHeader.REPEATS | BlockHeader.RETRACTIONS)
            && (block.isSettled() || block.minTime > horizon);
    credit += isAll ? block.rows : 0;
    return isAll;
  }

  /**
   * The role of each row of a batch. It is valid until the next call. The batches must have all of
   * the new run's versions of their identities, but for its echoes.
   *
   * @param isSplit whether the last identity has more versions in the next batch
   */
  byte[] assign(Rows rows, boolean isSplit) {
    int count = rows.size();
    roles = roles.length < count ? new byte[2 * count] : roles;
    credit += count;
    predecessors.reset(rows);
    for (int row = 0; row < count && rows.cell(Columns.TIME, row) <= horizon; row++) {
      if (isSettled(rows, row) || (row > 0 && rows.sameIdentity(row - 1, row))) {
        continue;
      }
      if (earlier.mayHave(walk.hash(), rows.cell(Columns.TIME, row))) {
        predecessors.ask(row);
      } else {
        predecessors.ruleOut(row);
      }
    }
    if (predecessors.hasQuestions()) {
      lookUp(earlier.takeCandidates());
    }
    for (int from = 0, to = 1; from < count; from = to++) {
      while (to < count && rows.sameIdentity(from, to)) {
        to++;
      }
      boolean isFirst = rows.cell(Columns.TIME, from) > horizon || isSettled(rows, from);
      Verdict first = isFirst ? Verdict.FIRST : predecessors.of(from);
      if (isSplit && to == count) {
        // An echo may count as a change, so these need not wait to see what follows them.
        Arrays.fill(roles, from, to, (byte) SUPERSEDED);
      } else {
        boolean followsOthers = wasSplit && from == 0 && first == Verdict.SAME;
        assignVersions(rows, from, to, followsOthers ? Verdict.DIFFERENT : first);
      }
    }
    wasSplit = isSplit;
    return roles;
  }

  private void lookUp(List<Part> runs) {
    if (credit >= ROWS_PER_LOOK_UP) {
      credit -= ROWS_PER_LOOK_UP;
      predecessors.begin();
      predecessors.lookUp(EntityWalk.toEntity(walk.key()), runs);
    }
  }

  /**
   * @param first how the first of one identity's versions relates to the earlier runs
   */
  private void assignVersions(Rows rows, int from, int to, Verdict first) {
    int current = to - 1;
    // Only neighbours can tell an echo. A load's other runs may have a version between these.
    while (settles && current > from && isEcho(rows, current)) {
      roles[current--] = ECHO;
    }
    Arrays.fill(roles, from, current, (byte) SUPERSEDED);
    if (first == Verdict.SAME && current == from) {
      roles[current] = ECHO;
    } else if (first != Verdict.FIRST) {
      roles[current] = CORRECTION;
    } else if (rows.isRetraction(current)) {
      // The stream's has nothing left to beat. A patch's still beats other loads, and the stream.
      roles[current] = (byte) (settles ? SUPERSEDED : CORRECTION);
    } else {
      roles[current] = MAIN;
    }
  }

  private boolean isSettled(Rows rows, int row) {
    return walk.blocks().get(rows.source(row)).isSettled();
  }

  private static boolean isEcho(Rows rows, int row) {
    // In a view, that cell tells a deletion from a row of nulls. An event's is only its postmark.
    boolean isEvent = !rows.hasNumericId(row) || rows.cell(Columns.ID, row) != 0;
    return (isEvent || rows.sameCell(Columns.AVAILABLE, row - 1, row))
        && rows.hasSameValues(row - 1, rows, row, rows.dictionaries());
  }
}
