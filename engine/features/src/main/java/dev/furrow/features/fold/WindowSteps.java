package dev.furrow.features.fold;

import java.util.List;

/**
 * The filtering steps of some slots of each window, one window after another.
 *
 * @param firstRuns where each window's runs start, and then where the last one's end
 */
@SuppressWarnings("ArrayRecordComponent")
record WindowSteps(PackedSlots steps, int[] firstRuns) {
  static WindowSteps of(List<List<Slot>> slots) {
    List<PackedSlots> byWindow = slots.stream().map(PackedSlots::filtering).toList();
    int[] firstRuns = new int[slots.size() + 1];
    for (int window = 0; window < slots.size(); window++) {
      firstRuns[window + 1] = firstRuns[window] + byWindow.get(window).end();
    }
    return new WindowSteps(new PackedSlots(byWindow), firstRuns);
  }

  int firstRun(int window) {
    return firstRuns[window];
  }

  /** Where a window's last run ends. */
  int end(int window) {
    return firstRuns[window + 1];
  }

  /** See {@link Footprint}. */
  void addUsedTo(List<Object> used) {
    used.addAll(List.of(this, firstRuns));
    steps.addUsedTo(used);
  }
}
