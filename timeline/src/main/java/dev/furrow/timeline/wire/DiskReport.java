package dev.furrow.timeline.wire;

import dev.furrow.timeline.gate.Standing;
import dev.furrow.timeline.gate.Voter;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's answer to a starting member.
 *
 * @param seat null if the node is not a member
 * @param hasHistory whether the node knows, by any means, that the registry was founded
 */
public record DiskReport(long disk, @Nullable Seat seat, boolean hasHistory, Standing standing) {
  /** What this says of a voter on that node: nothing, if the voter's disk has been replaced. */
  public Standing standingOf(Voter voter, long history) {
    boolean same = disk == voter.disk() && seat != null && seat.history() == history;
    return same ? standing : Standing.NOTHING;
  }

  /** What each of these nodes holds of a history, on the disk that it has now. */
  public static Map<Voter, Standing> standingsIn(Map<String, DiskReport> byNode, long history) {
    Map<Voter, Standing> standings = new HashMap<>();
    byNode.forEach(
        (node, report) -> {
          Voter voter = new Voter(node, report.disk());
          standings.put(voter, report.standingOf(voter, history));
        });
    return standings;
  }
}
