package dev.furrow.server.kafka;

import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import java.util.Comparator;
import java.util.List;

/**
 * Tells the rows that a load overtook while they waited in the topic. One that brings a deleted
 * entity back would otherwise pass for the newer, and undo that load. Not thread-safe.
 */
final class LateRows {
  private final Destination destination;
  private List<LoadState> known = List.of();
  private List<LoadState> newestFirst = List.of();

  LateRows(Destination destination) {
    this.destination = destination;
  }

  @SuppressWarnings("ReferenceEquality") // an equal list only costs a sort
  boolean isLate(long eventTime, long writtenAt) {
    List<LoadState> loads = destination.loads();
    if (loads != known) {
      known = loads;
      newestFirst =
          loads.stream()
              .filter(load -> load.ownsRange() && load.visibleAt(Times.NEVER - 1))
              .sorted(Comparator.comparingLong(LoadState::publishedAt).reversed())
              .toList();
    }
    for (int i = 0; i < newestFirst.size() && newestFirst.get(i).publishedAt() > writtenAt; i++) {
      if (newestFirst.get(i).range().contains(eventTime)) {
        return true;
      }
    }
    return false;
  }
}
