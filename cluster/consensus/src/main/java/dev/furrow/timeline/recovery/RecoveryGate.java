package dev.furrow.timeline.recovery;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a member that starts on an old disk from undoing what it promised before.
 *
 * <p>Raft is safe only if members remember their votes and acknowledgements, and a restored disk
 * looks like any other. So every start is suspect. The gate's <em>floor</em> is the highest term
 * and entry that another voter holds, or that any node knows to be committed.
 *
 * <p>The states, of which all but the last keep the member out of Raft:
 *
 * <ul>
 *   <li><b>Asking.</b> At the start. A voter of the freshest log has yet to answer, or after a stop
 *       of all nodes a witness has.
 *   <li><b>Outlived.</b> Most of those voters' disks are gone. It asks again.
 *   <li><b>Outrun.</b> No log reaches an entry that was committed, so most disks are old. It asks
 *       again. A dispute leads here from any state, with a floor that only a recovery reaches.
 *   <li><b>Open.</b> None of those holds, or an operator has vouched for the disk.
 * </ul>
 *
 * <p>The invariants, which an operator's word does not lift:
 *
 * <ol>
 *   <li>The member neither follows a leader nor leads in a term below the floor's.
 *   <li>It votes in no term up to the floor's, since it may have voted there already.
 *   <li>It votes only for a candidate, itself included, whose log reaches the floor.
 *   <li>The committed floor never falls, so only a recovery, which records the loss, gets past an
 *       entry that no log has.
 * </ol>
 *
 * <p>Whatever a member promised, the member that asked for the promise knows. So with a minority of
 * old disks these keep Raft safe. With more, they keep all that any witness remembers. A member
 * need not catch up before it votes, which would deadlock after a power cut of all members.
 */
public final class RecoveryGate {
  private final Voter self;
  private final Map<Voter, Standing> answers = new HashMap<>();
  private LogPosition ownLast;
  private Standing freshest;
  private long floorTerm;
  private LogPosition committed = LogPosition.START;
  private List<String> silentWitnesses = List.of();
  private boolean open;

  public RecoveryGate(Voter self, Standing own) {
    this.self = self;
    this.ownLast = own.last();
    this.freshest = own;
  }

  /** The voters yet to answer. Membership may have changed, so the freshest log names them. */
  public synchronized List<Voter> awaited() {
    boolean askAll = isOutrun();
    boolean askGone = lacksMajority();
    return freshest.voters().stream()
        .filter(voter -> !voter.equals(self))
        .filter(voter -> askAll || !answers.containsKey(voter) || (askGone && isGone(voter)))
        .toList();
  }

  /** Whether no log that it has heard of reaches an entry that was committed. */
  public synchronized boolean isOutrun() {
    return ownLast.orLater(floorOfOthers()).isBefore(committed);
  }

  /** The latest entry that any node has said is committed. */
  public synchronized LogPosition committed() {
    return committed;
  }

  public synchronized List<String> silentWitnesses() {
    return silentWitnesses;
  }

  /**
   * Whether too many of those voters' disks are gone for them to elect. They may just have been
   * replaced since this disk was copied, by voters that hold its promises, so the gate stays shut.
   */
  public synchronized boolean lacksMajority() {
    long gone = freshest.voters().stream().filter(this::isGone).count();
    return 2 * gone >= freshest.voters().size();
  }

  private boolean isGone(Voter voter) {
    return Standing.NOTHING.equals(answers.get(voter));
  }

  /** Goes by these voters if no log has later ones: those who answered may all be old disks. */
  public synchronized void hearOf(Membership membership) {
    if (!open && freshest.last().isBefore(membership.at())) {
      freshest = membership.asStanding();
    }
  }

  /** A lone member elects itself even behind a shut gate, which lengthens its log. */
  public synchronized void ownLogEndsAt(LogPosition last) {
    ownLast = last;
  }

  /** Takes any node's word that this entry was committed. */
  public synchronized void hearOfCommitted(LogPosition entry) {
    committed = committed.orLater(entry);
    floorTerm = Math.max(floorTerm, entry.term());
  }

  /** Shuts the gate on a history that a witness has refuted, until a log reaches that floor. */
  public synchronized void dispute(LogPosition floor) {
    if (committed.isBefore(floor)) {
      hearOfCommitted(floor);
      answers.clear();
      open = false;
    }
  }

  /** Stays shut while there are any. They replace those of an earlier call. */
  public synchronized void awaitWitnesses(List<String> silent) {
    silentWitnesses = List.copyOf(silent);
  }

  /** Takes answers to questions that were asked after this member started, and opens if it may. */
  public synchronized void hear(Map<Voter, Standing> round) {
    if (open) {
      return;
    }
    answers.putAll(round);
    for (Standing standing : round.values()) {
      floorTerm = Math.max(floorTerm, standing.term());
      if (freshest.last().isBefore(standing.last())) {
        freshest = standing;
      }
    }
    open = awaited().isEmpty() && !isOutrun() && silentWitnesses.isEmpty();
  }

  /** Does without the silent voters, since this disk is known to have kept all its promises. */
  public synchronized void openOnProofOfDisk() {
    open |= !isOutrun() && !lacksMajority();
  }

  /** Waits for every voter again. */
  public synchronized void forgetAnswers() {
    answers.clear();
  }

  /** Opens on the answers so far. Safe only if this disk has forgotten nothing. */
  public synchronized void trustDisk() {
    open = true;
  }

  public synchronized boolean isOpen() {
    return open;
  }

  /** Whether to take entries and snapshots from the leader of this term, or to be that one. */
  public synchronized boolean admitsLeader(long term) {
    return open && term >= floorTerm;
  }

  /** Whether a candidate with this log may sound out the voters, which binds nobody. */
  public synchronized boolean admitsPreVote(LogPosition candidateLast) {
    return open && !candidateLast.isBefore(committed.orLater(floorOfOthers()));
  }

  /** Whether a candidate may have this member's vote, if Raft's own rules agree. */
  public synchronized boolean admitsVote(long term, LogPosition candidateLast) {
    return term > floorTerm && admitsPreVote(candidateLast);
  }

  // Raft compares candidates with this member's own log, which a later leader may cut short.
  private LogPosition floorOfOthers() {
    return answers.values().stream()
        .map(Standing::last)
        .max(LogPosition::compareTo)
        .orElse(LogPosition.START);
  }
}
