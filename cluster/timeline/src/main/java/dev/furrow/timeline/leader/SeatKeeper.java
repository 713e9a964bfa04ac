package dev.furrow.timeline.leader;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.core.FurrowException;
import dev.furrow.net.MessageType;
import dev.furrow.timeline.placement.Roster;
import dev.furrow.timeline.placement.Seating;
import dev.furrow.timeline.placement.Symptom;
import dev.furrow.timeline.raft.RaftGroup;
import dev.furrow.timeline.recovery.Membership;
import dev.furrow.timeline.recovery.Voter;
import dev.furrow.timeline.threads.Loop;
import dev.furrow.timeline.wire.Dismissal;
import dev.furrow.timeline.wire.Messages;
import dev.furrow.timeline.wire.Peers;
import dev.furrow.timeline.wire.Seat;
import dev.furrow.timeline.wire.Update;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out what {@link Seating} decides, and dismisses the members that have been replaced. */
final class SeatKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(SeatKeeper.class);
  private static final Duration ENLIST_TIMEOUT = Duration.ofSeconds(10);
  private static final long RETRY_NANOS = Duration.ofMillis(500).toNanos();
  private static final long ROLL_CALL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long NEWCOMER_PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long LONGEST_CATCH_UP_NANOS = Duration.ofMinutes(3).toNanos();

  private final Peers peers;
  private final Seating seating;
  private final RaftGroup group;
  private final SeatAudit audit;
  private final Loop loop;
  private boolean busy;
  private @Nullable Membership committed;

  /** The voter that the change under way adds, and when it was last seen on its disk. */
  private @Nullable Voter newcomer;

  private long newcomerSeenAt;
  private long newcomerDueAt;

  /** Grows while newcomers are passed over, since every one of them may merely be slow. */
  private long catchUpNanos = NEWCOMER_PATIENCE_NANOS;

  SeatKeeper(Surroundings node, RaftGroup group, Proposer proposer, Loop loop) {
    this.peers = node.peers();
    this.group = group;
    audit = new SeatAudit(proposer);
    this.loop = loop;
    seating = new Seating(node.settings().replaceAfter());
    node.newcomers().unseated().forEach(seating::failedToEnlist);
  }

  void step(Catalog catalog, Roster roster, long term) {
    if (busy || group.isMembershipChanging()) {
      abandonIfNewcomerIsGone(roster);
      passOverIfNewcomerIsLate(catalog, roster);
      return;
    }
    List<Voter> voters = group.voters();
    audit.begin(catalog, group.firstVoters());
    audit.record(voters);
    Seating.Change change = seating.next(voters, catalog, roster, group::takesPart).orElse(null);
    if (change == null) {
      dismissOthers(voters, catalog, roster, term);
    } else if (group.self().equals(change.retire())) {
      // A leader outside the new membership would hold promises that no gate asks about.
      Seating.without(group.self(), voters).stream()
          .filter(voter -> roster.isLive(voter.node()) && group.takesPart(voter))
          .findFirst()
          .ifPresent(successor -> await(change, group.stepDown(successor)));
    } else {
      await(
          change,
          enlist(change.enlist(), voters)
              .thenComposeAsync(added -> replace(voters, change.retire(), added), loop));
    }
  }

  /** It counts a newcomer among the voters, whose node is therefore not ready yet. */
  Update.Roll roll(List<String> dead, Map<String, Symptom> slow, List<String> cold) {
    // The entry moves on only with the voters, since every node is told of a new roll.
    if (group.committedMembership() instanceof Membership now
        && (committed == null || !committed.voters().equals(now.voters()))) {
      committed = now;
    }
    List<Voter> seated =
        Stream.concat(group.voters().stream(), Stream.ofNullable(newcomer)).distinct().toList();
    return new Update.Roll(dead, seated, committed, slow, cold);
  }

  /**
   * Ratis looks for a newcomer's silence only while nothing else happens, which in a ticking
   * registry is never. The change would wait for good, so a new term ends it.
   */
  private void abandonIfNewcomerIsGone(Roster roster) {
    Voter awaited = newcomer;
    if (awaited == null
        || (roster.isLive(awaited.node()) && roster.disk(awaited.node()) == awaited.disk())) {
      newcomerSeenAt = System.nanoTime();
    } else if (System.nanoTime() - newcomerSeenAt > NEWCOMER_PATIENCE_NANOS) {
      LOG.warn("{} went away before it was seated, so the registry elects a leader anew", awaited);
      newcomerSeenAt = System.nanoTime();
      var _ = group.stepDown(null);
    }
  }

  /** A live one may never catch up, as on a full disk. It is waited for if it is still the best. */
  private void passOverIfNewcomerIsLate(Catalog catalog, Roster roster) {
    Voter awaited = newcomer;
    List<Voter> voters = group.voters();
    if (awaited == null || voters.contains(awaited) || System.nanoTime() - newcomerDueAt < 0) {
      return;
    }
    seating.failedToEnlist(awaited.node());
    Optional<String> best =
        seating.next(voters, catalog, roster, group::takesPart).map(Seating.Change::enlist);
    if (!best.equals(Optional.of(awaited.node()))) {
      LOG.warn("{} has not caught up with the registry, and is passed over", awaited);
      group.passOver(awaited);
      catchUpNanos = Math.min(2 * catchUpNanos, LONGEST_CATCH_UP_NANOS);
      newcomerDueAt = System.nanoTime() + catchUpNanos;
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every failure.
  private void await(Seating.Change change, CompletableFuture<Void> work) {
    busy = true;
    work.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            LOG.warn("Can't yet make {}: {}", change, FurrowException.of(failure).getMessage());
          }
          loop.after(RETRY_NANOS, this::endChange);
        });
  }

  private void endChange() {
    if (newcomer != null && group.voters().contains(newcomer)) {
      catchUpNanos = NEWCOMER_PATIENCE_NANOS;
    } else if (newcomer != null) {
      // Ratis may give up on it before it is late, and it would be called anew each time.
      seating.failedToEnlist(newcomer.node());
    }
    busy = false;
    newcomer = null;
  }

  private CompletableFuture<Optional<Voter>> enlist(@Nullable String node, List<Voter> voters) {
    if (node == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    byte[] offer = Messages.encode(new Seat(group.history(), voters));
    return peers
        .call(node, MessageType.ENLIST, offer, ENLIST_TIMEOUT)
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                seating.failedToEnlist(node);
              }
            },
            loop)
        .thenApply(reply -> Optional.of(Messages.decode(reply, Voter.class)));
  }

  /**
   * One voter at a time. One that takes no part goes first, since it only raises the majority. But
   * not from an even number: with two seats vacant, the registry would look whole.
   */
  private CompletableFuture<Void> replace(
      List<Voter> before, @Nullable Voter retired, Optional<Voter> added) {
    if (!group.voters().equals(before) || added.filter(before::contains).isPresent()) {
      return done();
    }
    newcomer = added.orElse(null);
    newcomerSeenAt = System.nanoTime();
    newcomerDueAt = newcomerSeenAt + catchUpNanos;
    UnaryOperator<List<Voter>> add = now -> Stream.concat(now.stream(), added.stream()).toList();
    UnaryOperator<List<Voter>> retire = now -> Seating.without(retired, now);
    boolean retireFirst = retired != null && !group.takesPart(retired) && before.size() % 2 == 1;
    return reconfigure(retireFirst ? retire : add)
        .thenComposeAsync(_ -> reconfigure(retireFirst ? add : retire), loop);
  }

  private CompletableFuture<Void> reconfigure(UnaryOperator<List<Voter>> change) {
    List<Voter> before = group.voters();
    List<Voter> after = change.apply(before);
    if (after.equals(before)) {
      return done();
    }
    // Voters that died a moment ago still seem to take part, so they must answer once more.
    long asked = System.nanoTime();
    boolean weakens = before.stream().anyMatch(v -> !after.contains(v) && group.takesPart(v));
    CompletableFuture<Void> answered = new CompletableFuture<>();
    loop.after(weakens ? ROLL_CALL_NANOS : 0, () -> answered.complete(null));
    return answered.thenCompose(
        _ -> {
          if (weakens && !Seating.hasMajority(after, v -> group.takesPartSince(v, asked))) {
            throw FurrowException.unavailable("too few of " + after + " take part");
          }
          if (!group.voters().equals(before)) {
            throw FurrowException.unavailable("another leader has changed the members");
          }
          LOG.info("Changing the registry's members from {} to {}", before, after);
          return group.reconfigure(after).thenRunAsync(() -> audit.record(after), loop);
        });
  }

  /** Until every voter knows the new membership, a restarted one may need the old member's word. */
  private void dismissOthers(List<Voter> voters, Catalog catalog, Roster roster, long term) {
    for (NodeRecord node : catalog.nodes()) {
      long disk = roster.isLive(node.name()) ? roster.disk(node.name()) : 0;
      if (disk != 0
          && !voters.contains(new Voter(node.name(), disk))
          && group.isMembershipSettled()) {
        peers.send(node.name(), MessageType.DISMISS, Messages.encode(new Dismissal(disk, term)));
      }
    }
  }

  private static CompletableFuture<Void> done() {
    return CompletableFuture.completedFuture(null);
  }
}
