package dev.furrow.store;

/** Lets derived data be built before readers meet a segment. */
@FunctionalInterface
public interface SegmentHook {
  SegmentHook NONE = segment -> {};

  /**
   * Called on a background thread, for each segment written. A failure is logged, and the segment
   * becomes visible regardless. The segments found when a store opens are visible at once, and are
   * passed here soon after.
   */
  void beforeVisible(Segment segment);

  /** Called in place of the other, on a thread that may wait for the shard's other copies. */
  default void beforeVisible(SharedSegment shared) {
    beforeVisible(shared.segment());
  }
}
