package dev.furrow.server.node;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Outliers;
import dev.furrow.net.MessageType;
import dev.furrow.net.Transport;
import dev.furrow.replication.Shards;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import dev.furrow.timeline.placement.Symptom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The one home of the choice of a copy: whether this node's own will do, and in which order to ask
 * the others. It goes by the registry's verdicts of dead and slow, and by what this node has seen
 * sooner: late answers, unanswered pings, and the races that its {@link OwnDisk} has lost. Any
 * current copy answers rightly, so no promise rests on this.
 */
public final class CopyChoice {
  /** With so many calls on their way to other copies, a lagging one here takes what it can. */
  private static final int MANY_UNDER_WAY = 32;

  private static final long STALE_COUNTS_FOR = Duration.ofSeconds(1).toNanos();

  /** The ways in which one call can be answered. */
  public interface Call<T> {
    CompletableFuture<T> here(ShardStore store, Ticket attempt);

    /** On any copy but this node's. */
    CompletableFuture<T> elsewhere();

    /** On each copy in turn, {@linkplain #byPreference the best first}. */
    CompletableFuture<T> anywhere();
  }

  /** With the time to ask three copies, this keeps a refusal within a second. */
  private static final Duration PING_TIMEOUT = Duration.ofMillis(600);

  /** Under overload every call is late, and each answer to a ping would be followed by the next. */
  private static final long PING_PAUSE = Duration.ofMillis(100).toNanos();

  private static final long SILENCE_COUNTS_FOR = Duration.ofSeconds(1).toNanos();
  private static final Comparator<Ranked> BEST_FIRST = Comparator.comparing(Ranked::rank);
  private static final long LATE = Duration.ofMillis(10).toNanos();

  private static final long STALL_COUNTS_FOR = Duration.ofMillis(250).toNanos();

  /** The best first. */
  private enum Rank {
    OWN,
    /** The request has just called it, so the two calls can share a packet and a wake-up. */
    CALLED,
    /** Its pages are warm. */
    PRIMARY,
    OTHER,
    SLOW,
    /** It lags, or its disk is slow. */
    OWN_BUT_BEHIND,
    DEAD
  }

  private record Ranked(String node, Rank rank) {}

  private final class Peer {
    final Outliers.Node standing = outliers.newNode();
    final AtomicBoolean pinging = new AtomicBoolean();
    volatile long silentUntil = System.nanoTime();
    volatile long pingedAt = System.nanoTime() - PING_PAUSE;
    volatile long stalledAt = System.nanoTime();
    volatile long heardAt = System.nanoTime();

    boolean isStalled(long now) {
      return stalledAt - heardAt > 0 && now - stalledAt < STALL_COUNTS_FOR;
    }
  }

  private final String self;
  private final Transport transport;
  private final Timeline timeline;
  private final Shards shards;
  private final OwnDisk ownDisk = new OwnDisk(System::nanoTime);
  private final AtomicInteger underWay = new AtomicInteger();

  /** By shard, the {@code nanoTime} at which its other copies were stale too. */
  private final Map<Integer, Long> staleAt = new ConcurrentHashMap<>();

  private final Outliers outliers = new Outliers();
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();

  CopyChoice(String self, Transport transport, Timeline timeline, Shards shards) {
    this.self = self;
    this.transport = transport;
    this.timeline = timeline;
    this.shards = shards;
    timeline.watch(Symptom.READS, ownDisk::shunnedFor);
    transport.on(
        MessageType.PING_COPY, (_, _) -> CompletableFuture.completedFuture(Transport.EMPTY));
  }

  /** Has a call answered by a copy that is readable at {@code time}, without a hop if it can. */
  public <T> CompletableFuture<T> answer(int shard, long time, Call<T> call) {
    ShardStore own = usable(shard);
    if (own == null || own.readableAt() < time) {
      return counted(call.anywhere());
    }
    Ticket ticket = Ticket.current();
    if (CatalogFreshness.isCurrent(timeline, own, time)) {
      return here(own, ticket, call);
    }
    return underWay.get() >= MANY_UNDER_WAY || CatalogFreshness.awaitsElection(timeline, own)
        ? hereUnlessStale(shard, own, ticket, call)
        : counted(call.anywhere());
  }

  /** This node's copy, if no other could tell more of the present. */
  public @Nullable ShardStore ownOfThePresent(int shard) {
    return usable(shard) instanceof ShardStore own
            && (CatalogFreshness.isCurrent(timeline, own, 0)
                || CatalogFreshness.awaitsElection(timeline, own))
        ? own
        : null;
  }

  /** See {@link OwnDisk#race}. */
  public <T> CompletableFuture<T> raceOwnDisk(
      Ticket ticket,
      Function<Ticket, CompletableFuture<T>> here,
      Supplier<CompletableFuture<T>> elsewhere) {
    return ownDisk.race(ticket, here, elsewhere);
  }

  private @Nullable ShardStore usable(int shard) {
    return ownDisk.isShunned() ? null : shards.local(shard);
  }

  private <T> CompletableFuture<T> here(ShardStore own, Ticket ticket, Call<T> call) {
    return ownDisk.race(
        ticket, attempt -> call.here(own, attempt), () -> counted(call.elsewhere()));
  }

  /**
   * While all are stale, as after a full stop, few calls are passed on: the copies need the time.
   */
  private <T> CompletableFuture<T> hereUnlessStale(
      int shard, ShardStore own, Ticket ticket, Call<T> call) {
    return Futures.attempt(() -> here(own, ticket, call))
        .exceptionallyCompose(
            failure ->
                isStaleCopy(failure) && !areOthersStale(shard)
                    ? counted(ticket.call(call::anywhere))
                        .whenComplete((_, theirs) -> noteOthers(shard, theirs))
                    : Futures.refusal(FurrowException.of(failure)));
  }

  private <T> CompletableFuture<T> counted(CompletableFuture<T> answer) {
    underWay.incrementAndGet();
    return answer.whenComplete((_, _) -> underWay.decrementAndGet());
  }

  private boolean areOthersStale(int shard) {
    return staleAt.get(shard) instanceof Long at && System.nanoTime() - at < STALE_COUNTS_FOR;
  }

  private void noteOthers(int shard, @Nullable Throwable failure) {
    if (failure == null) {
      staleAt.remove(shard);
    } else if (isStaleCopy(failure)) {
      staleAt.put(shard, System.nanoTime());
    }
  }

  private static boolean isStaleCopy(Throwable failure) {
    FurrowException refusal = FurrowException.of(failure);
    return refusal.code() == ErrorCode.STALE && refusal.anotherNodeMayDoBetter();
  }

  /**
   * Notes how an attempt on another node has just ended. One team's overload says nothing of how
   * that node serves the others, so it does not count.
   */
  void note(String node, long beganAt, @Nullable Throwable failure) {
    long now = System.nanoTime();
    boolean poor = now - beganAt > LATE;
    if (failure != null && !poor) {
      FurrowException refusal = FurrowException.of(failure);
      poor = refusal.anotherNodeMayDoBetter() && refusal.code() != ErrorCode.OVERLOADED;
    }
    peer(node).standing.attempted(beganAt, now, poor);
  }

  /** A call to the node has ended, whether or not it was still awaited. */
  void heardFrom(String node) {
    peer(node).heardAt = System.nanoTime();
  }

  /**
   * A call is overdue. If its node has answered none for as long, it is asked last until it does.
   */
  void noteOverdue(String node, long patience) {
    long now = System.nanoTime();
    if (!node.equals(self) && now - peer(node).heardAt >= patience) {
      peer(node).stalledAt = now;
    }
  }

  /**
   * The nodes with a copy of the shard, the best first.
   *
   * @param called the node that the same request called last
   */
  List<String> byPreference(Catalog catalog, int shard, long time, @Nullable String called) {
    if (shard >= catalog.allPlacements().size() || catalog.placement(shard).members().isEmpty()) {
      throw FurrowException.unavailable("shard " + shard + " has no copies yet; try again");
    }
    ShardPlacement placement = catalog.placement(shard);
    Set<String> live = timeline.liveNodes();
    long now = System.nanoTime();
    List<Ranked> ranked = new ArrayList<>();
    for (List<String> nodes : List.of(placement.members(), placement.retiring())) {
      for (String node : nodes) {
        Rank rank = rank(node, placement, live, time, now);
        boolean isWell = rank == Rank.PRIMARY || rank == Rank.OTHER;
        ranked.add(new Ranked(node, isWell && node.equals(called) ? Rank.CALLED : rank));
      }
    }
    ranked.sort(BEST_FIRST);
    List<String> nodes = new ArrayList<>(ranked.size());
    for (Ranked copy : ranked) {
      nodes.add(copy.node());
    }
    return nodes;
  }

  private Rank rank(String node, ShardPlacement placement, Set<String> live, long time, long now) {
    if (node.equals(self)) {
      return usable(placement.shard()) instanceof ShardStore own
              && CatalogFreshness.isCurrent(timeline, own, time)
          ? Rank.OWN
          : Rank.OWN_BUT_BEHIND;
    }
    Peer peer = peer(node);
    if (!live.contains(node) || now - peer.silentUntil < 0) {
      return Rank.DEAD;
    }
    if (peer.isStalled(now) || peer.standing.isEjected(now) || timeline.isAskedLast(node)) {
      return Rank.SLOW;
    }
    return node.equals(placement.primary()) ? Rank.PRIMARY : Rank.OTHER;
  }

  /**
   * Tells a node that is frozen or out of reach from one that is at work on a long call: whether it
   * has just failed a ping. Asking sends the next.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The outcome is kept in the peer.
  boolean isSilent(String node) {
    if (node.equals(self)) {
      return false;
    }
    Peer peer = peer(node);
    if (System.nanoTime() - peer.pingedAt > PING_PAUSE && peer.pinging.compareAndSet(false, true)) {
      peer.pingedAt = System.nanoTime();
      Futures.attempt(
              () ->
                  transport.call(
                      Addresses.of(timeline.catalog().node(node)),
                      MessageType.PING_COPY,
                      Transport.EMPTY,
                      PING_TIMEOUT))
          .whenComplete(
              (_, failure) -> {
                peer.silentUntil = System.nanoTime() + (failure == null ? 0 : SILENCE_COUNTS_FOR);
                peer.pinging.set(false);
              });
    }
    return System.nanoTime() - peer.silentUntil < 0;
  }

  private Peer peer(String node) {
    return peers.computeIfAbsent(node, _ -> new Peer());
  }
}
