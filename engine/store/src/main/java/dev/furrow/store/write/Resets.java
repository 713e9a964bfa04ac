package dev.furrow.store.write;

import static java.util.Objects.requireNonNull;

import dev.furrow.core.FieldType;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.core.rows.LaneMark;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.store.Loads;
import dev.furrow.store.ResetProgress;
import dev.furrow.store.Sight;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.read.LongReads;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Tables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * Keeps each mirror's {@link ResetProgress}, as one note for each step. Until a reset is swept, the
 * table has rows that its database lacks, so its watermark stands still. Used under the store's
 * lock.
 */
final class Resets {
  /** A note has a stamp, and then these two if it says that a lane is read. */
  private static final int LANE = ChangeStamp.CELLS;

  private static final int LANE_COUNT = LANE + 1;
  private static final List<FieldType> TYPES = Collections.nCopies(LANE_COUNT + 1, FieldType.LONG);

  private final Tables tables;
  private final Appender appender;
  private final Health health;

  Resets(Tables tables, Appender appender, Health health) {
    this.tables = tables;
    this.appender = appender;
    this.health = health;
  }

  ResetProgress of(int tableId) {
    StoreTable table = tables.get(tableId);
    if (!table.has(Companion.RESETS)) {
      return ResetProgress.NONE;
    }
    if (table.knownResets() instanceof ResetProgress known) {
      return known;
    }
    ResetProgress recalled = recall(table);
    table.knowResets(recalled);
    return recalled;
  }

  /** Takes a stamp that is of the whole table. Each may come many times. */
  void take(int tableId, ChangeStamp stamp, long acceptedAt) {
    ResetProgress progress = of(tableId);
    boolean isStep =
        switch (stamp.kind()) {
          case SWEPT ->
              progress.isDueForSweep()
                  && requireNonNull(progress.reset()).sentAt() == stamp.sentAt();
          // A table that has had no reset is not whole in the first place.
          case TEAR -> progress.reset() != null && stamp.sentAt() > progress.tears().through();
          default -> progress.isNews(stamp);
        };
    if (isStep) {
      note(tableId, stamp, 0, 0, acceptedAt);
    }
  }

  /**
   * Call it once a write's marks are applied. A watermark comes with every change before some
   * heartbeat, so one that has passed all the others leaves the rows of that commit.
   */
  void mend(int tableId, long watermark, long acceptedAt) {
    ResetProgress.Tears tears = of(tableId).tears();
    if (tears.areOpen() && watermark > tears.through()) {
      ChangeStamp none = ChangeStamp.unlogged(ChangeStamp.Kind.TEAR, false, Times.BEGINNING, 0);
      note(tableId, none, 0, 0, acceptedAt);
    }
  }

  /** The marks as they are to be stored. */
  List<LaneMark> holdBack(int tableId, List<LaneMark> marks, long acceptedAt) {
    if (!of(tableId).isPending()) {
      return marks;
    }
    ChangeStamp reset = requireNonNull(of(tableId).reset());
    List<LaneMark> held = new ArrayList<>();
    for (LaneMark mark : marks) {
      if (mark.watermark() >= reset.endsAt()
          && !(of(tableId).lanesRead().contains(mark.lane())
              && of(tableId).laneCount() == mark.laneCount())) {
        note(tableId, reset, mark.lane(), mark.laneCount(), acceptedAt);
      }
      held.add(
          new LaneMark(
              mark.lane(),
              mark.laneCount(),
              mark.fromOffset(),
              mark.toOffset(),
              Times.BEGINNING,
              mark.lineage()));
    }
    return held;
  }

  private void note(int tableId, ChangeStamp stamp, int lane, int laneCount, long acceptedAt) {
    ResetProgress before = of(tableId);
    Row note = new Row(TYPES.size()).set(LANE, lane).set(LANE_COUNT, laneCount);
    long[] cells = stamp.cells();
    for (int cell = 0; cell < cells.length; cell++) {
      note.set(cell, cells[cell]);
    }
    note.entity(ChangeStamp.WHOLE_TABLE).time(acceptedAt).id(before.steps());
    appender.append(
        tables.getOrCreate(Companion.RESETS.idFor(tableId)),
        LoadState.STREAMED,
        new RowBatch.Builder(TYPES).add(note).build(),
        acceptedAt);
    tables.getOrCreate(tableId).knowResets(after(before, stamp, lane, laneCount, acceptedAt));
  }

  private static ResetProgress after(
      ResetProgress before, ChangeStamp stamp, int lane, int laneCount, long at) {
    if (laneCount > 0) {
      return before.read(lane, laneCount, at);
    }
    return switch (stamp.kind()) {
      case SWEPT -> before.swept(at);
      case TEAR -> before.tornThrough(stamp.sentAt(), at);
      default -> before.begun(stamp, at);
    };
  }

  private ResetProgress recall(StoreTable table) {
    ResetProgress[] progress = {ResetProgress.NONE};
    new LongReads(table.companion(Companion.RESETS), health)
        .history(
            ChangeStamp.WHOLE_TABLE,
            TimeRange.ALL,
            Sight.at(Times.NEVER - 1, Loads.NONE),
            note -> {
              IntToLongFunction cell = field -> (Long) requireNonNull(note.value(field));
              progress[0] =
                  after(
                      progress[0],
                      ChangeStamp.of(cell),
                      (int) cell.applyAsLong(LANE),
                      (int) cell.applyAsLong(LANE_COUNT),
                      note.acceptedAt());
              return true;
            });
    return progress[0];
  }
}
