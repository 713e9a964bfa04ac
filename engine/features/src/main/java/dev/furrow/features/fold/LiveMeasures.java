package dev.furrow.features.fold;

import dev.furrow.core.Times;
import dev.furrow.store.Slice;
import dev.furrow.store.block.RowCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** All the measures of a plan over a set of rows that grows and shrinks. */
final class LiveMeasures {
  private record Member(LiveMeasure measure, int window, int cell) {}

  /** Finds the rows that a window has in a range of event time. */
  interface Finder {
    List<Slice> rowsOf(int window, long from, long to);
  }

  /** With its share of the plan, which it keeps alive. */
  private static final int BYTES_PER_CELL = 128;

  private final FoldPlan plan;
  private final long[] empty;
  private final long[] cells;
  private final List<Member> members = new ArrayList<>();
  private final @Nullable LiveMeasure[] byCell;

  /** Any row that it has had, by which a fold finds the table's dictionaries. */
  private @Nullable RowCopy sample;

  /** Each row counts once for each run of steps that it was offered to. */
  private long rowsCounted;

  private final long maxBytes;

  /** Since the present rows began to come in. A few rows may add much to each of many measures. */
  private long grownBytes;

  LiveMeasures(FoldPlan plan, Stretches stretches, long maxBytes) {
    this.maxBytes = maxBytes;
    this.plan = plan;
    empty = new long[plan.cellCount()];
    plan.clear(empty);
    cells = empty.clone();
    byCell = new LiveMeasure[cells.length];
    for (int window = 0; window < plan.windows().length; window++) {
      for (Slot slot : plan.slots(window)) {
        if (LiveMeasure.of(slot.measure(), stretches, maxBytes) instanceof LiveMeasure measure) {
          members.add(new Member(measure, window, slot.cell()));
          byCell[slot.cell()] = measure;
        }
      }
    }
  }

  /** Has each window gain or lose those of some rows that are not before a time of its own. */
  void take(Fold scratch, List<? extends Slice> slices, IntToLongFunction starts, int sign) {
    if (slices.isEmpty()) {
      return;
    }
    grownBytes = 0;
    if (sample == null) {
      sample = RowCopy.of(slices.getFirst(), slices.getFirst().from());
    }
    scratch.feed(
        plan, starts, slices, (batch, steps, run, rows) -> take(batch, steps, run, rows, sign));
    for (Member member : members) {
      long before = member.measure.bytes();
      member.measure.leaveSlices();
      noteGrowth(member.measure.bytes() - before);
    }
    long[] sums = scratch.cells();

    for (int cell = 0; cell < cells.length; cell++) {
      cells[cell] += sign * (sums[cell] - empty[cell]);
    }
  }

  private void take(BatchFolder batch, PackedSlots steps, int run, Selection rows, int sign) {
    rowsCounted += (long) sign * rows.size();
    for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
      if (!(byCell[steps.cell(step)] instanceof LiveMeasure measure)) {
        batch.update(steps, run, rows); // The whole run adds up.
        return;
      }
      long before = measure.bytes();
      measure.take(batch, steps, run, step, rows, sign);
      noteGrowth(measure.bytes() - before);
    }
  }

  private void noteGrowth(long bytes) {
    grownBytes += bytes;
    if (grownBytes > maxBytes) {
      throw new FoldAllowance.Exceeded();
    }
  }

  /** See {@link LiveMeasure#repair}. */
  boolean repair(Fold scratch, Finder finder) {
    for (Member member : members) {
      if (!member.measure.repair(
          (standIn, from, to) ->
              feed(standIn, member, scratch, finder.rowsOf(member.window, from, to)))) {
        return false;
      }
    }
    return true;
  }

  private void feed(LiveMeasure standIn, Member member, Fold scratch, List<Slice> slices) {
    if (slices.isEmpty()) {
      return;
    }
    scratch.feed(
        plan,
        window -> window == member.window ? Times.BEGINNING : Times.NEVER,
        slices,
        (batch, steps, run, rows) -> {
          for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
            if (steps.cell(step) == member.cell) {
              standIn.take(batch, steps, run, step, rows, LiveMeasure.GAINED);
            }
          }
        });
    standIn.leaveSlices();
  }

  /**
   * Finishes a fold that has just begun, or throws {@link FoldAllowance.Exceeded}. It gets a slice
   * only if some window has a row.
   */
  void writeTo(Fold fold) {
    System.arraycopy(cells, 0, fold.cells(), 0, cells.length);
    if (sample != null && rowsCounted > 0) {
      fold.add(sample);
    }
    for (Member member : members) {
      member.measure.writeTo(fold, member.cell);
    }
    fold.endSummarisedRows();
    if (!fold.partials().settle()) {
      throw new FoldAllowance.Exceeded();
    }
  }

  long bytes() {
    long bytes = (long) BYTES_PER_CELL * cells.length;
    for (Member member : members) {
      bytes += member.measure.bytes();
    }
    return bytes;
  }
}
