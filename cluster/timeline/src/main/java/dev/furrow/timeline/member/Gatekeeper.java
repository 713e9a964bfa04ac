package dev.furrow.timeline.member;

import dev.furrow.timeline.leader.RegistryReplica;
import dev.furrow.timeline.leader.Surroundings;
import dev.furrow.timeline.leader.Survival;
import dev.furrow.timeline.raft.RaftGroup;
import dev.furrow.timeline.recovery.LogPosition;
import dev.furrow.timeline.recovery.RecoveryGate;
import dev.furrow.timeline.recovery.Standing;
import dev.furrow.timeline.recovery.Voter;
import dev.furrow.timeline.wire.Bookmark;
import dev.furrow.timeline.wire.DiskReport;
import dev.furrow.timeline.wire.Dispute;
import dev.furrow.timeline.wire.Testimony;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a member through its {@link RecoveryGate}: by other nodes' answers, or on an operator's
 * word. It runs on the {@link Member}'s thread.
 *
 * @param report this node's own answer
 * @param complain tells the operator what the member waits for
 */
record Gatekeeper(
    Surroundings node,
    Member.Host host,
    Inquiries inquiries,
    Fence fence,
    DiskOverride override,
    Supplier<DiskReport> report,
    Consumer<String> complain) {
  private static final Logger LOG = LoggerFactory.getLogger(Gatekeeper.class);

  /**
   * Returns whether the gate is open.
   *
   * @param listening whether other nodes may still be making themselves known
   */
  boolean pass(RegistryReplica running, boolean listening) throws IOException {
    RecoveryGate gate = running.group().gate();
    Testimony own = host.testimony();
    if (node.memory().dispute() == null
        && running.dispute() instanceof Dispute found
        && !found.asClaim().isOverruled(own.at().term(), own.alone())) {
      node.memory().keep(found);
    }
    if (node.memory().dispute() instanceof Dispute kept) {
      gate.dispute(kept.floor());
    }
    if (!gate.isOpen()) {
      if (listening) {
        return false;
      }
      askAt(running);
    }
    if (gate.isOpen() || (gate.isOutrun() && outliveLostMajority(running))) {
      return gate.isOpen();
    }
    List<String> silent =
        Stream.concat(Voter.nodesOf(gate.awaited()).stream(), gate.silentWitnesses().stream())
            .distinct()
            .toList();
    if (override.use()) {
      LOG.warn("Trusting this disk on an operator's word, without {}", silent);
      gate.trustDisk();
    } else if (!gate.lacksMajority() || !outliveLostMajority(running)) {
      complain.accept(
          ("This registry member must hear from %s before it votes, in case its disk is an old"
                  + " copy. If they can't come back, and this disk was never restored or damaged,"
                  + " write your name and reason into %s")
              .formatted(silent, override.path()));
    }
    return gate.isOpen();
  }

  private void askAt(RegistryReplica running) {
    RecoveryGate gate = running.group().gate();
    long history = running.group().history();
    List<Voter> awaited = gate.awaited();
    long bid = inquiries.bid();
    // Before the others', since this node's feed may otherwise be ahead of all their answers.
    Map<String, DiskReport> own = Map.of(node.local().name(), report.get());
    Map<String, DiskReport> reports = inquiries.ask(Voter.nodesOf(awaited), running.group().self());
    Map<Voter, Standing> answers = DiskReport.answersOf(awaited, reports, history);
    boolean aboutToOpen = answers.size() == awaited.size();
    boolean down = !host.registryIsWorking();
    if (answers.containsValue(Standing.NOTHING) || (aboutToOpen && down)) {
      // These voters may have been replaced or outrun long ago, which any node may know.
      reports.putAll(inquiries.ask(everyNode(), running.group().self()));
    }
    Farewell farewell = inquiries.takeFarewell();
    if (inquiries.bid() != bid) {
      gate.forgetAnswers();
      return;
    }
    reports.putAll(own);
    Standing standing = running.group().standing();
    Witnesses witnesses = Witnesses.in(down ? reports : own, history, standing);
    witnesses.latest().ifPresent(node.memory()::adopt);
    gate.ownLogEndsAt(standing.last());
    running.heed(witnesses.testimonies());
    gate.hearOfCommitted(witnesses.floor());
    List<String> missing = down && aboutToOpen ? witnesses.missing(reports) : List.of();
    gate.awaitWitnesses(missing.isEmpty() || mostDoWithoutThem(standing) ? List.of() : missing);
    // Other nodes' logs set no floor: a newcomer's may be longest, though nobody may vote for it.
    DiskReport.membershipIn(reports.values(), history).ifPresent(gate::hearOf);
    gate.hear(DiskReport.answersOf(awaited, reports, history));
    if (down && !aboutToOpen && farewell != null && farewell.isKeptBy(standing)) {
      gate.openOnProofOfDisk();
    }
  }

  /** They would be serving by now, unless this member has the longest log. */
  private boolean mostDoWithoutThem(Standing standing) {
    return 2 * inquiries.countPastTheirGates(standing.voters()) > standing.voters().size();
  }

  /** Returns whether the majority is lost. */
  boolean outliveLostMajority(RegistryReplica running) throws IOException {
    RaftGroup group = running.group();
    LogPosition committed = group.gate().committed();
    // This log may be old, and the seats may have moved to other nodes since.
    Map<String, DiskReport> reports = inquiries.ask(everyNode(), null);
    Witnesses witnesses = Witnesses.in(reports, group.history(), group.standing());
    group.gate().hearOfCommitted(witnesses.floor());
    LostMajority loss = LostMajority.among(reports, group.history(), committed);
    if (loss == null) {
      return false;
    }
    if (loss.heir().equals(group.self())
        && override.useToCarryOnAlone(reason -> survival(reason, running, witnesses))) {
      LOG.warn("Carrying the registry on from this disk alone, on an operator's word");
      loss.gone().forEach(fence::shutOut);
      group.carryOnAlone(loss.term());
    } else {
      complain.accept(
          ("%s. If they can't come back, write your name and reason into timeline/%s in the data"
                  + " folder of %s, which has the most")
              .formatted(
                  loss.outrun()
                      ? witnesses.objection() + ", so the members' newest disks are gone or away"
                      : "Most of the registry's disks are gone",
                  DiskOverride.FILE,
                  loss.heir().node()));
    }
    return true;
  }

  private static Survival survival(String reason, RegistryReplica running, Witnesses witnesses) {
    List<Bookmark> committed =
        Stream.concat(Stream.of(running.applied()), witnesses.entries().stream()).toList();
    return new Survival(reason, committed, witnesses.disputedAfter());
  }

  private List<String> everyNode() {
    return List.copyOf(node.peers().known().keySet());
  }
}
