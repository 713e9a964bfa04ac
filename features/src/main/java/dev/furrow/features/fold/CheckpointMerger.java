package dev.furrow.features.fold;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.furrow.core.FieldType;
import dev.furrow.features.exact.IntegerSums;
import dev.furrow.features.expr.Expr;
import dev.furrow.features.fold.CheckpointLayout.Reading;
import dev.furrow.features.fold.Measure.Kind;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** Adds checkpoints to a {@link Fold}. */
final class CheckpointMerger {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

  private final Fold fold;
  private final PageBuffer buffer = new PageBuffer();

  /** Where each page that is being merged starts in the buffer. */
  private int[] starts = new int[1];

  private byte[] bytes = {};

  CheckpointMerger(Fold fold) {
    this.fold = fold;
  }

  /** Adds blocks to one window. Returns false, having added nothing, if a page is lacking. */
  boolean merge(Checkpoint checkpoint, int window, long firstPlace) {
    Reading reading = fold.plan().readingsOf(checkpoint.layout())[window];
    int[] pages = reading.pages();
    if (starts.length < pages.length) {
      starts = new int[pages.length];
    }
    buffer.clear();
    for (int i = 0; i < pages.length; i++) {
      starts[i] = buffer.size();
      if (!checkpoint.copyPage(pages[i], buffer)) {
        return false;
      }
    }
    mergeAll(reading.steps(), buffer.bytes(), firstPlace);
    return pages.length > 0;
  }

  /** Adds a page that has a window's own measures, in the order of its steps. */
  void merge(byte[] page, int window, long firstPlace) {
    starts[0] = 0;
    mergeAll(fold.plan().pageSteps(window), page, firstPlace);
  }

  private void mergeAll(Steps steps, byte[] pages, long firstPlace) {
    bytes = pages;
    for (int run = 0; run < steps.end(); run = steps.end(run)) {
      mergeRun(steps, run, firstPlace);
    }
  }

  private void mergeRun(Steps steps, int run, long firstPlace) {
    long[] cells = fold.cells();
    Kind kind = steps.kind(run);
    for (int step = steps.first(run), end = steps.end(run); step < end; step += Steps.STRIDE) {
      int cell = steps.cell(step);
      int page = starts[steps.left(step)];
      int at = page + steps.right(step);
      switch (kind) {
        case COUNT -> cells[cell] += int32(at);
        case SUM -> mergeSum(cells, cell, IntegerSums.SUM_CELLS, at);
        case SQUARES -> mergeSum(cells, cell, IntegerSums.SQUARE_CELLS, at);
        case MIN -> cells[cell] = Math.min(cells[cell], int64(at));
        case MAX -> cells[cell] = Math.max(cells[cell], int64(at));
        case DOUBLE_SUM, DOUBLE_SQUARES -> mergeLimbs(cells, cell, page + int32(at));
        case FIRST, LAST -> {
          long time = int64(at);
          if (time != Long.MIN_VALUE && time != Long.MAX_VALUE) {
            fold.pick(kind, cell, time, firstPlace + int32(at + Long.BYTES));
          }
        }
        case DISTINCT -> mergeSet(steps, step, firstPlace, page + int32(at));
        case ACCEPTED -> throw new IllegalStateException("no layout has acceptance times");
      }
    }
  }

  private void mergeSum(long[] cells, int cell, int limbs, int at) {
    int top = limbs - 1;
    for (int limb = 0; limb < top; limb++) {
      cells[cell + limb] += Integer.toUnsignedLong(int32(at + limb * Integer.BYTES));
    }
    cells[cell + top] += int64(at + top * Integer.BYTES);
  }

  private void mergeLimbs(long[] cells, int cell, int at) {
    int first = cell + uint8(at);
    for (int limb = 0; limb < uint8(at + 1); limb++) {
      cells[first + limb] += int64(at + 2 + limb * Long.BYTES);
    }
  }

  private void mergeSet(Steps steps, int step, long firstPlace, int at) {
    ValueSet set = fold.set(steps.cell(step));
    int next = at + 1;
    for (int word = 0; word < uint8(at); word++, next += Long.BYTES) {
      set.small()[word] |= int64(next);
    }
    int left = int32(next);
    if (left > 0) {
      Expr.Variable column = steps.slot(step).measure().column();
      boolean isPlace = column.type().equals(FieldType.STRING);
      for (next += Integer.BYTES; left > 0; left--, next += Long.BYTES) {
        set.add(isPlace ? fold.uncodedAt(firstPlace + int64(next), column.slot()) : int64(next));
      }
    }
  }

  private int uint8(int at) {
    return Byte.toUnsignedInt(bytes[at]);
  }

  private int int32(int at) {
    return (int) INT.get(bytes, at);
  }

  private long int64(int at) {
    return (long) LONG.get(bytes, at);
  }
}
