package dev.furrow.timeline.member;

import static java.util.Comparator.comparing;

import dev.furrow.timeline.recovery.LogPosition;
import dev.furrow.timeline.recovery.Membership;
import dev.furrow.timeline.recovery.Standing;
import dev.furrow.timeline.recovery.Voter;
import dev.furrow.timeline.wire.DiskReport;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A registry that can never elect again, because its voters' nodes have answered that most of those
 * disks are gone, or that none has an entry that was committed. Silence proves nothing.
 *
 * @param heir the survivor that has the most, on which all survivors agree
 * @param term for the heir to go on in
 * @param gone the voters whose disks are said to be lost
 * @param outrun whether a majority of the disks are there, but old
 */
record LostMajority(Voter heir, long term, List<Voter> gone, boolean outrun) {
  /**
   * The voters are the latest that any of the answers knows of.
   *
   * @param committed known before they were asked, so that a working registry's log reaches it
   */
  static @Nullable LostMajority among(
      Map<String, DiskReport> reports, long history, LogPosition committed) {
    List<Voter> voters =
        Stream.concat(
                DiskReport.standingsIn(reports, history).values().stream(),
                DiskReport.membershipIn(reports.values(), history).stream()
                    .map(Membership::asStanding))
            .max(comparing(Standing::last))
            .orElse(Standing.NOTHING)
            .voters();
    Map<Voter, Standing> survivors = new HashMap<>();
    for (Voter voter : voters) {
      DiskReport report = reports.get(voter.node());
      if (report == null) {
        return null;
      }
      survivors.put(voter, report.standingOf(voter, history));
    }
    survivors.values().removeIf(Standing.NOTHING::equals);
    boolean enough = 2 * survivors.size() > voters.size();
    boolean reached = survivors.values().stream().anyMatch(own -> !own.last().isBefore(committed));
    if (survivors.isEmpty() || (enough && reached)) {
      return null;
    }
    var heir =
        Collections.max(
            survivors.entrySet(),
            comparing((Map.Entry<Voter, Standing> each) -> each.getValue().last())
                .thenComparing(each -> each.getKey().node()));
    long term = survivors.values().stream().mapToLong(Standing::term).max().orElseThrow();
    List<Voter> gone = voters.stream().filter(voter -> !survivors.containsKey(voter)).toList();
    // Beyond any elections among the lost, so that a disk which turns up never has the later log.
    return new LostMajority(
        heir.getKey(), Math.max(term, committed.term()) + LogPosition.ERA, gone, enough);
  }
}
