package dev.furrow.timeline.wire;

import dev.furrow.timeline.recovery.Membership;
import dev.furrow.timeline.recovery.Standing;
import dev.furrow.timeline.recovery.Voter;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's answer to a starting member.
 *
 * @param seat null if the node is not a member
 * @param hasHistory whether the node knows, by any means, that the registry was founded
 * @param membership the newest that the node was told of, with a seat or without
 * @param stored the entry in its data folder, which {@code testimony} may have replaced by a later
 * @param dispute if the node has followed a registry that was refuted
 * @param wasFed whether a registry has fed the node since its process started
 */
public record DiskReport(
    long disk,
    @Nullable Seat seat,
    boolean hasHistory,
    Standing standing,
    @Nullable Membership membership,
    @Nullable Testimony testimony,
    @Nullable Testimony stored,
    @Nullable Dispute dispute,
    boolean wasFed) {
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

  /** What these reports say of those voters whose nodes gave one. */
  public static Map<Voter, Standing> answersOf(
      List<Voter> voters, Map<String, DiskReport> byNode, long history) {
    Map<Voter, Standing> answers = new HashMap<>();
    for (Voter voter : voters) {
      if (byNode.get(voter.node()) instanceof DiskReport report) {
        answers.put(voter, report.standingOf(voter, history));
      }
    }
    return answers;
  }

  /** The newest membership of a history that any of these nodes was told of. */
  public static Optional<Membership> membershipIn(Collection<DiskReport> reports, long history) {
    return reports.stream()
        .flatMap(report -> Stream.ofNullable(report.membership()))
        .filter(membership -> membership.history() == history)
        .max(Comparator.comparing(Membership::at));
  }
}
