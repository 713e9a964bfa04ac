package dev.furrow.features.fold;

import dev.furrow.features.expr.Expr;
import org.jspecify.annotations.Nullable;

/** A measure of a {@link LiveFold} whose cells do not simply add up. It can also lose rows. */
abstract sealed class LiveMeasure
    permits LiveExtreme, LiveHistogram, LiveLatest, LiveRows, LiveSketch, LiveValues {
  static final int GAINED = 1;
  static final int LOST = -1;

  /** Reads rows of a measure's window again. It may throw, so change nothing before it returns. */
  interface Rereader {
    /** Has a stand-in for the measure gain those with event times in {@code [from, to)}. */
    void feed(LiveMeasure standIn, long from, long to);
  }

  /** Null for a measure whose cells add up. */
  static @Nullable LiveMeasure of(Measure measure, Stretches stretches, long maxBytes) {
    return switch (measure.kind()) {
      case COUNT, SUM, SQUARES, DOUBLE_SUM, DOUBLE_SQUARES, MOMENT, DOUBLE_MOMENT -> null;
      case LATEST -> new LiveLatest((Expr.Variable) measure.column(), stretches, maxBytes);
      case MIN, MAX, ACCEPTED -> new LiveExtreme(measure.kind(), stretches);
      case FIRST, LAST, NEWEST -> new LiveRows(measure, stretches, maxBytes);
      case DISTINCT, FREQUENCIES -> new LiveValues(measure);
      case DISTINCT_SKETCH -> new LiveSketch();
      case HISTOGRAM -> new LiveHistogram(measure);
    };
  }

  /**
   * Gains or loses those of some rows that pass a step's filter. It loses only rows that it has.
   */
  abstract void take(
      BatchFolder batch, PackedSlots steps, int run, int step, Selection rows, int sign);

  /** Copies what it needs of the slices that it has been given, which then end. */
  void leaveSlices() {}

  /** Makes up for what it has lost, or returns false if only all its rows could. */
  boolean repair(Rereader rows) {
    return true;
  }

  /** Once repaired, makes a fold that has had no rows hold its result. */
  abstract void writeTo(Fold fold, int cell);

  /** About the memory that it holds. */
  abstract long bytes();
}
