package dev.furrow.timeline.leader;

import dev.furrow.timeline.feed.Absences;
import dev.furrow.timeline.placement.Roster;
import dev.furrow.timeline.placement.Symptom;
import dev.furrow.timeline.raft.RaftGroup;
import dev.furrow.timeline.recovery.Voter;
import dev.furrow.timeline.wire.NodeWaits;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the lead from a slow leader, which would need seconds to find that out and to hand over.
 * Each member keeps a roster of the members for this, and so judges by the leader's own rule. It
 * runs on the member's thread.
 */
final class LeaderWatch {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderWatch.class);

  /** Long enough for two elections. */
  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(3);

  private final RaftGroup group;
  private final Absences absences;
  private final Roster members = new Roster();
  private final OwnTime time = new OwnTime(members);
  private Duration restsUntil = Duration.ZERO;

  LeaderWatch(RaftGroup group, Absences absences) {
    this.group = group;
    this.absences = absences;
  }

  void heard(String member, NodeWaits its) {
    time.advance();
    members.heard(member, its.processId(), 0, /* follows= */ true, List.of());
    members.heard(member, its.waits());
  }

  /** By the leader's last word or this member's own comparison. */
  Map<String, Symptom> slowNodes() {
    Map<String, Symptom> slow = new HashMap<>(members.slowNodes());
    slow.putAll(absences.slow());
    return slow;
  }

  void step() {
    time.advance();
    List<String> nodes = Voter.nodesOf(group.voters());
    members.forgetIfCutOff(nodes);
    members.review(nodes);
    Map<String, Symptom> slow = slowNodes();
    // One that this member does not hear may be sound, so Raft's own vote must settle that.
    if (group.heardLeader() instanceof String leader
        && slow.get(leader) instanceof Symptom symptom
        && !slow.containsKey(group.self().node())
        && group.couldLeadAtOnce()
        && members.now().compareTo(restsUntil) >= 0) {
      LOG.warn(
          "The leader {} is slow, as {}, so another member takes over",
          leader,
          symptom.description());
      restsUntil = members.now().plus(BETWEEN_TRIES);
      group.deposeLeader(leader);
    }
  }
}
