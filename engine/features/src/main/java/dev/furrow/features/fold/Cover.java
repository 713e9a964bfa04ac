package dev.furrow.features.fold;

import dev.furrow.store.Block;
import dev.furrow.store.Slice;
import java.util.Arrays;

/** The slices of a fold, and which of them each window takes from checkpoints. */
final class Cover {
  /** Is told how the windows get each slice. */
  interface Visitor {
    /** Returns false to decline a checkpoint, whose blocks the window must then get otherwise. */
    boolean checkpoint(Checkpoint checkpoint, int window, int firstSlice);

    /** Some window {@linkplain #needsRows needs rows} of this slice. */
    void rows(int slice);
  }

  private Slice[] slices = {};
  private long[] minTimes = {};
  private long[] maxTimes = {};

  /** How many whole large blocks follow each other from a slice on, counting its own. */
  private int[] runLengths = {};

  private long rowCount;
  private int size;

  /** The slices before this one are a summary's. */
  private int summarised;

  /** The fold takes the slices before this one by itself. */
  private int firstWalked;

  private int windows;
  private long[] starts = {};

  /** For each window, the first slice that no checkpoint taken so far covers. */
  private int[] uncovered = {};

  void reset(int windowCount) {
    windows = windowCount;
    if (starts.length < windows) {
      starts = new long[windows];
      uncovered = new int[windows];
    }
    size = 0;
    rowCount = 0;
    summarised = 0;
    firstWalked = 0;
  }

  /** Notes that the slices so far are a summary's whole record, which walks leave out. */
  void endSummary() {
    endSummarisedRows();
    firstWalked = size;
  }

  /** Notes that the slices so far are some of a summary's rows, in order. */
  void endSummarisedRows() {
    summarised = size;
  }

  boolean isSummarised(int index) {
    return index < summarised;
  }

  void setStart(int window, long time) {
    starts[window] = time;
  }

  void add(Slice slice) {
    if (size == slices.length) {
      slices = Arrays.copyOf(slices, Math.max(16, 2 * size));
      minTimes = Arrays.copyOf(minTimes, slices.length);
      maxTimes = Arrays.copyOf(maxTimes, slices.length);
      runLengths = new int[slices.length];
    }
    slices[size] = slice;
    minTimes[size] = slice.block().minTime();
    maxTimes[size] = slice.block().maxTime();
    rowCount += slice.to() - slice.from();
    size++;
  }

  /** Call it after the last slice. Returns whether any may have a checkpoint. */
  boolean findRuns() {
    boolean any = false;
    Block next = null;
    for (int index = size - 1; index >= 0; index--) {
      Block block = slices[index].block();
      if (block.ordinal() >= 0 && slices[index].isWhole()) {
        runLengths[index] = next != null && next.follows(block) ? runLengths[index + 1] + 1 : 1;
        next = block;
        any = true;
      } else {
        runLengths[index] = 0;
        next = null;
      }
    }
    return any;
  }

  void walk(Checkpoint.Source checkpoints, Visitor visitor) {
    Arrays.fill(uncovered, 0, windows, firstWalked);
    for (int index = 0; index < size; index++) {
      if (isNeeded(index) && !(runLengths[index] > 0 && cover(index, checkpoints, visitor))) {
        visitor.rows(index);
      }
    }
  }

  /** Offers the checkpoint that starts at a slice, and returns whether that settled the slice. */
  private boolean cover(int index, Checkpoint.Source checkpoints, Visitor visitor) {
    Checkpoint checkpoint = null;
    for (int window = 0; window < windows; window++) {
      if (needsRows(window, index) && starts[window] <= minTimes[index]) {
        checkpoint = checkpoint != null ? checkpoint : checkpoints.startingWith(block(index));
        if (checkpoint == null || checkpoint.span() > runLengths[index]) {
          return false;
        }
        if (visitor.checkpoint(checkpoint, window, index)) {
          uncovered[window] = index + checkpoint.span();
        }
      }
    }
    return !isNeeded(index);
  }

  private boolean isNeeded(int index) {
    for (int window = 0; window < windows; window++) {
      if (needsRows(window, index)) {
        return true;
      }
    }
    return false;
  }

  /** During a walk: whether a window reaches a slice, and has not taken it from a checkpoint. */
  boolean needsRows(int window, int index) {
    return uncovered[window] <= index && starts[window] <= maxTimes[index];
  }

  long start(int window) {
    return starts[window];
  }

  Slice slice(int index) {
    return slices[index];
  }

  Block block(int index) {
    return slices[index].block();
  }

  long rowCount() {
    return rowCount;
  }

  int size() {
    return size;
  }
}
