package dev.furrow.features.fold;

import dev.furrow.store.bytes.Buffer;
import java.util.function.LongConsumer;

/** The state of a measure that does not fit in cells. It belongs to one fold, and is reused. */
abstract sealed class Partial permits DistinctSketch, Frequencies, Histogram, Choice {
  private boolean isDropped;

  /** Becomes that of a measure over no rows. */
  final void begin(Measure measure, int window) {
    isDropped = false;
    reset(measure, window);
  }

  abstract void reset(Measure measure, int window);

  /** Adds those of some rows that pass a step's filter. */
  abstract void add(BatchFolder batch, PackedSlots steps, int run, int step, Selection rows);

  /** Appends bytes that depend only on its rows, or returns false if it is too large for a page. */
  abstract boolean save(Buffer tail);

  abstract void merge(Buffer.Cursor saved);

  /** See {@link Accumulator#mergeWithout}. */
  abstract boolean mergeWithout(Partial lost, Buffer.Cursor saved);

  /** If so, it takes the rows of a checkpoint that found it too large, and is not dropped. */
  boolean maySaveMoreThanACheckpoint() {
    return false;
  }

  /** Tells the places of the rows that what it saves refers to. */
  void forEachNamedRow(LongConsumer places) {}

  /** Does any work that it has put off, and returns false if it is dropped. */
  boolean settle() {
    return !isDropped;
  }

  /** About the memory that it holds. */
  abstract long bytes();

  /** Gives up on it: it takes no more rows, and is saved as too large. */
  final void drop() {
    isDropped = true;
  }

  final boolean isDropped() {
    return isDropped;
  }
}
