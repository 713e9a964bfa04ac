package dev.furrow.timeline.leader;

import static java.util.Comparator.comparingLong;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.shards.Cut;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.core.Times;
import dev.furrow.net.MessageType;
import dev.furrow.timeline.recovery.LogPosition;
import dev.furrow.timeline.wire.Behind;
import dev.furrow.timeline.wire.Bookmark;
import dev.furrow.timeline.wire.Dispute;
import dev.furrow.timeline.wire.Halt;
import dev.furrow.timeline.wire.Heartbeat;
import dev.furrow.timeline.wire.Messages;
import dev.furrow.timeline.wire.Peers;
import dev.furrow.timeline.wire.Update;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of the feed: each node gets the catalog's changes and its own shards' cuts.
 *
 * <p>A heartbeat is answered only with a tick that was proposed after it arrived. Such a tick is
 * later than everything committed before the heartbeat was sent, even if this leader has been
 * deposed. That makes it a proof of being current, a safe place to start a feed, and a fair test of
 * what the node claims to have seen.
 */
final class Fanout {
  /** Bounds the updates that only move time on, to 4,000 a second in all. */
  private static final long QUIET_MICROS_PER_NODE = 250;

  /** A larger catalog would hold up the heartbeats and Raft's messages that share the lane. */
  private static final long LARGEST_SENT_BYTES = 1 << 20;

  private static final class Subscriber {
    final String node;
    Heartbeat newest;
    @Nullable Heartbeat beforeTick;
    @Nullable Heartbeat answered;
    boolean fed;
    int restarts;
    long sentThrough;
    Set<Integer> shards = Set.of();
    Update.@Nullable Roll told;

    Subscriber(String node, Heartbeat newest) {
      this.node = node;
      this.newest = newest;
    }

    boolean needsStart(Heartbeat heartbeat) {
      return !fed || heartbeat.restarts() != restarts;
    }
  }

  private final RegistryState state;
  private final Peers peers;
  private final Runnable onImageReady;
  private final Consumer<Dispute> onRefuted;
  private final Map<String, Subscriber> subscribers = new HashMap<>();
  private Map<String, Set<Integer>> shardsByNode;
  private Update.Roll roll = Update.Roll.EMPTY;
  private LogPosition position = LogPosition.START;
  private boolean refuted;

  Fanout(RegistryState state, Peers peers, Runnable onImageReady, Consumer<Dispute> onRefuted) {
    this.onRefuted = onRefuted;
    this.onImageReady = onImageReady;
    this.state = state;
    this.peers = peers;
    shardsByNode = shardsByNode(state.catalog());
  }

  /** Returns whether the node is waiting for the next tick. */
  boolean heard(String node, Heartbeat heartbeat) {
    Subscriber subscriber = subscribers.get(node);
    if (subscriber == null || subscriber.newest.processId() != heartbeat.processId()) {
      subscriber = new Subscriber(node, heartbeat);
      subscribers.put(node, subscriber);
    }
    subscriber.newest = heartbeat;
    return heartbeat.urgent() || subscriber.needsStart(heartbeat);
  }

  void setRoll(Update.Roll newest) {
    // An unchanged roll stays the same object, which makes comparing it for each node free.
    if (!newest.equals(roll)) {
      roll = newest;
    }
  }

  /** Stops feeding a node until it is heard again. */
  void drop(String node) {
    subscribers.remove(node);
  }

  boolean allHaveApplied(long time) {
    return subscribers.values().stream().allMatch(s -> !s.fed || s.newest.applied() >= time);
  }

  void beforeTick() {
    subscribers.values().forEach(subscriber -> subscriber.beforeTick = subscriber.newest);
  }

  /**
   * Passes on the entry that has just been applied.
   *
   * @param isTick whether this is the entry that was proposed after {@link #beforeTick}
   */
  void onEntry(LogPosition at, List<Change> changes, List<Cut> cuts, boolean isTick) {
    position = at;
    if (isTick && !refuted) {
      hearWitnesses();
    }
    if (refuted) {
      return;
    }
    if (changes.stream().anyMatch(Change.PutPlacement.class::isInstance)) {
      shardsByNode = shardsByNode(state.catalog());
    }
    Map<String, List<Cut>> cutsByNode = new HashMap<>();
    for (Cut cut : cuts) {
      hosts(state.catalog().placement(cut.shard()))
          .forEach(node -> cutsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(cut));
    }
    long quietUntil = state.newest().time() - QUIET_MICROS_PER_NODE * subscribers.size();
    for (Subscriber subscriber : List.copyOf(subscribers.values())) {
      Heartbeat heartbeat = isTick ? subscriber.beforeTick : null;
      List<Cut> own = cutsByNode.getOrDefault(subscriber.node, List.of());
      if (heartbeat != null && !admits(subscriber, heartbeat)) {
        continue;
      }
      if (heartbeat != null && subscriber.needsStart(heartbeat)) {
        subscriber.restarts = heartbeat.restarts();
        subscriber.sentThrough = heartbeat.applied();
        subscriber.shards = Set.of();
        subscriber.told = null;
        subscriber.fed = false;
        send(subscriber, List.of(), heartbeat);
      } else if (subscriber.fed) {
        boolean owesProof = heartbeat != null && !heartbeat.equals(subscriber.answered);
        boolean hasNews = !changes.isEmpty() || !own.isEmpty() || owesProof;
        if (hasNews || subscriber.sentThrough <= quietUntil) {
          send(subscriber, own, owesProof ? heartbeat : null);
        }
      }
    }
  }

  private void hearWitnesses() {
    Arbiter arbiter = new Arbiter(state.reigns(), position.term(), roll.voters().size());
    for (Subscriber subscriber : subscribers.values()) {
      // A node that is being fed claims this leader's own entry, and any that it has heard of
      // since.
      if (subscriber.beforeTick instanceof Heartbeat word
          && (subscriber.needsStart(word) || word.claims().size() > 1)) {
        for (Heartbeat.Claim claim : word.claims()) {
          if (arbiter.judge(subscriber.node, claim) instanceof Dispute found) {
            refuted = true;
            haltFollowers(found);
            onRefuted.accept(found);
            return;
          }
        }
      }
    }
  }

  /** Their copies would otherwise go on answering for instants that the witness knows better. */
  private void haltFollowers(Dispute dispute) {
    String reason =
        dispute.witness()
            + " has seen registry entries that this node's registry lacks, or read of them in the"
            + " archive, so most of its members were started on old disks. Start this node again: it will serve nothing, and the"
            + " members' logs say what to do";
    for (Subscriber subscriber : subscribers.values()) {
      Stream<Bookmark> seen = subscriber.newest.claims().stream().map(Heartbeat.Claim::entry);
      if (subscriber.fed || seen.noneMatch(state.reigns()::contradicts)) {
        halt(subscriber, subscriber.newest, reason, dispute);
      }
    }
  }

  private void halt(Subscriber to, Heartbeat its, String reason, @Nullable Dispute dispute) {
    long history = state.newest().history();
    Halt halt = new Halt(its.processId(), reason, history, roll.voters().size(), dispute);
    peers.send(to.node, MessageType.HALT, Messages.encode(halt));
  }

  /** Whether the node may be fed. One that never may is told to stop. */
  private boolean admits(Subscriber subscriber, Heartbeat heartbeat) {
    Bookmark seen = heartbeat.seen();
    String reason = null;
    boolean known = state.catalog().findNode(subscriber.node) != null;
    if (!seen.equals(Bookmark.NONE) && seen.history() != state.newest().history()) {
      reason =
          "two registries were founded with this cluster's identity, as when a founder starts on"
              + " an empty folder out of the others' reach. Empty the data folder of that founder";
    } else if (subscriber.needsStart(heartbeat) && state.reigns().contradicts(seen)) {
      if (!holdsTheOnlyDisk(subscriber.node, seen)) {
        reason =
            "the registry does not have the entry of "
                + Times.format(seen.time())
                + " that this node saw, and has carried on without it. Move this node's data"
                + " folder away";
      } else if (heartbeat.applied() != Bookmark.NONE.time()) {
        reason = "it saw entries that were lost with the other disks; start it again as it is";
      }
    } else if (!known && !seen.equals(Bookmark.NONE) && !isVoter(subscriber.node)) {
      reason = "this node was removed from the cluster; empty its data folder to join it anew";
    }
    if (reason != null) {
      halt(subscriber, heartbeat, reason, null);
      subscribers.remove(subscriber.node);
    }
    return known && reason == null;
  }

  /** The survivor of three may be ahead of its own registry log, since no copy can disagree. */
  private boolean holdsTheOnlyDisk(String node, Bookmark seen) {
    Catalog catalog = state.catalog();
    return catalog.created()
        && catalog.nodes().size() <= 3
        && node.equals(peers.self().node())
        && catalog.cluster().lost().stream().anyMatch(lost -> lost.contains(seen.time()));
  }

  /** A removed node has to run until its seat has passed on. */
  private boolean isVoter(String node) {
    return roll.voters().stream().anyMatch(voter -> voter.node().equals(node));
  }

  private void send(Subscriber subscriber, List<Cut> newCuts, @Nullable Heartbeat toAnswer) {
    List<Update.EntryChanges> changes = state.changesAfter(subscriber.sentThrough);
    byte[] whole = null;
    Bookmark base = null;
    if (changes == null && state.catalog().size().total() > LARGEST_SENT_BYTES) {
      base = subscriber.newest.base();
      changes = state.changesAfter(base);
      if (changes == null) {
        var behind = new Behind(subscriber.newest.processId(), base, state.earliestBase());
        peers.send(subscriber.node, MessageType.BEHIND, Messages.encode(behind));
        subscriber.fed = false;
        return;
      }
    } else if (changes == null) {
      CatalogImage image = state.image(onImageReady);
      if (!image.isReady()) {
        subscriber.fed = false; // A later tick starts it.
        return;
      }
      whole = image.bytes();
      changes = image.since();
    }
    Set<Integer> shards = shardsByNode.getOrDefault(subscriber.node, Set.of());
    Map<Integer, Long> positions = new HashMap<>();
    List<Cut> cuts = new ArrayList<>(newCuts);
    for (int shard : shards) {
      if (!subscriber.shards.contains(shard)) {
        positions.put(shard, state.position(shard));
        cuts.removeIf(cut -> cut.shard() == shard);
        cuts.addAll(state.retainedCuts(shard));
      }
    }
    cuts.sort(comparingLong(Cut::time));
    Bookmark through = state.newest();
    Update update =
        new Update(
            subscriber.newest.processId(),
            subscriber.restarts,
            !subscriber.fed,
            subscriber.sentThrough,
            through,
            whole,
            base,
            changes,
            cuts,
            positions,
            toAnswer == null ? null : new Update.Proof(toAnswer.nonce(), through.time()),
            Objects.equals(roll, subscriber.told) ? null : roll,
            position);
    peers.send(subscriber.node, MessageType.UPDATE, update.encode());
    subscriber.fed = true;
    subscriber.sentThrough = through.time();
    subscriber.shards = shards;
    subscriber.told = roll;
    if (toAnswer != null) {
      subscriber.answered = toAnswer;
    }
  }

  private static Map<String, Set<Integer>> shardsByNode(Catalog catalog) {
    Map<String, Set<Integer>> shards = new HashMap<>();
    for (ShardPlacement placement : catalog.allPlacements()) {
      hosts(placement)
          .forEach(
              node -> shards.computeIfAbsent(node, _ -> new HashSet<>()).add(placement.shard()));
    }
    return shards;
  }

  private static Stream<String> hosts(ShardPlacement placement) {
    return Stream.of(placement.members(), placement.learners(), placement.retiring())
        .flatMap(Collection::stream);
  }
}
