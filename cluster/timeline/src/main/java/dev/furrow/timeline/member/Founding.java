package dev.furrow.timeline.member;

import dev.furrow.timeline.recovery.Voter;
import dev.furrow.timeline.wire.DiskReport;
import dev.furrow.timeline.wire.Seat;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a first start from a wiped disk, which look the same from inside. Only the first founder
 * founds, and only when every founding member says that it knows of no history. The seats it hands
 * out name disks, so a founder that comes back empty finds no seat of its own and has to wait to be
 * enlisted like any other node.
 */
final class Founding {
  private Founding() {}

  /**
   * The seat that a founding member without one should take now, if any.
   *
   * @param reports from those founding members that answered, itself included
   */
  static @Nullable Seat seatFor(
      Voter self, List<String> members, Map<String, DiskReport> reports, LongSupplier newHistory) {
    for (DiskReport report : reports.values()) {
      Seat seat = report.seat();
      if (seat != null && seat.firstVoters().contains(self)) {
        return seat;
      }
    }
    boolean founds =
        self.node().equals(members.getFirst())
            && reports.keySet().containsAll(members)
            && reports.values().stream().noneMatch(DiskReport::hasHistory);
    if (!founds) {
      return null;
    }
    List<Voter> voters =
        reports.entrySet().stream()
            .map(report -> new Voter(report.getKey(), report.getValue().disk()))
            .toList();
    return new Seat(newHistory.getAsLong(), voters);
  }

  /** Whether a history was founded and every founding member has lost its part of it. */
  static boolean isLost(List<String> members, Map<String, DiskReport> reports) {
    return reports.keySet().containsAll(members)
        && reports.values().stream().anyMatch(DiskReport::hasHistory)
        && reports.values().stream().allMatch(report -> report.seat() == null);
  }
}
