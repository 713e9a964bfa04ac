package dev.furrow.replication.node;

import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.core.Bytes;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.net.MessageType;
import dev.furrow.store.PurgeProgress;
import dev.furrow.store.ShardStore;
import dev.furrow.store.pacing.Background;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks for damage that no read has met yet. Once an interval, each copy verifies its checksums and
 * compares a digest of its rows with the other members'. A copy that a majority contradicts has
 * itself rebuilt; no copy ever judges another. Silence is no agreement, so a copy that too few have
 * answered asks again until the next audit is due.
 *
 * <p>The instant to digest comes from the cluster's time, so that copies agree on it unasked, and
 * each shard has its own, so that the work is spread over the interval.
 */
final class Auditor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Auditor.class);
  private static final Duration DIGEST_TIMEOUT = Duration.ofHours(12);

  private static final long PURGING = -1;
  private static final long ASK_AGAIN_AFTER = 10 * Times.SECOND;

  private record Digest(
      ShardStore store, long at, PurgeProgress mark, CompletableFuture<Sum> value) {}

  /**
   * A digest of a copy's rows. Copies purge at different moments, and differ meanwhile.
   *
   * @param purged the last purge of the copy, or {@link #PURGING}
   */
  private record Sum(long rows, long purged) {
    /** Release 0.3.0 knows no purges. */
    static Sum read(Bytes.Reader in) {
      return new Sum(in.int64(), in.remaining() > 0 ? in.int64() : 0);
    }
  }

  private final ShardPeers peers;
  private final Map<Integer, StoreFolder> folders;
  private final Lender lender;
  private final long interval;
  private final Map<Integer, Long> auditedAt = new HashMap<>();
  private final Map<Integer, CompletableFuture<?>> underWay = new ConcurrentHashMap<>();
  private final Map<Integer, Long> undecidedSince = new ConcurrentHashMap<>();
  private final Map<Integer, Digest> digests = new ConcurrentHashMap<>();

  /** Scans one store at a time, and never waits for a peer, whose scanner may wait for this one. */
  private final ExecutorService scanner =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Background.BULK.threads("scrub"),
          (_, _) -> {
            throw FurrowException.unavailable("this node is stopping");
          });

  Auditor(ShardPeers peers, Map<Integer, StoreFolder> folders, Lender lender, Duration interval) {
    this.peers = peers;
    this.folders = folders;
    this.lender = lender;
    this.interval = Times.of(interval);
  }

  void listen() {
    peers.answer(
        MessageType.STORE_DIGEST,
        in ->
            digest(in.count(), in.int64())
                .thenApply(sum -> ShardPeers.body(0).int64(sum.rows).int64(sum.purged)));
    peers.answer(
        MessageType.STORE_SCRUB, in -> scrub(in.count()).thenApply(_ -> ShardPeers.body(0)));
    peers.answer(
        MessageType.LEASE_SCRUB, in -> scrubLease(in.string()).thenApply(_ -> ShardPeers.body(0)));
  }

  /** Starts the audits that have come due. Called in the protocol's turns. */
  void tick() {
    for (int shard : folders.keySet()) {
      ShardStore store = readable(shard);
      if (store != null && store.readableAt() > 0 && peers.catalog().shardMap().has(shard)) {
        // Half an interval on, every copy that is not badly behind can be read at that instant.
        long settled = store.readableAt() - Math.min(interval / 2, Times.MINUTE);
        long at = settled - Math.floorMod(settled - turnOf(shard), interval);
        Long last = auditedAt.put(shard, at);
        CompletableFuture<?> previous = underWay.get(shard);
        boolean due = last != null && last < at;
        boolean again =
            undecidedSince.get(shard) instanceof Long since
                && peers.time() - since >= ASK_AGAIN_AFTER;
        if ((due || again) && (previous == null || previous.isDone())) {
          underWay.put(
              shard,
              CompletableFuture.runAsync(
                  () -> audit(shard, store, at, due), Thread::startVirtualThread));
        }
      }
    }
  }

  /** It depends on the id alone, or a split would bring half of the other shards' audits due. */
  private long turnOf(int shard) {
    return interval / (1 << 16) * (Integer.reverse(shard) >>> 16);
  }

  private void audit(int shard, ShardStore store, long at, boolean first) {
    undecidedSince.remove(shard);
    try {
      if (first) {
        Futures.await(scrub(shard));
      }
      Sum sum = Futures.await(digest(shard, at));
      long mine = sum.rows;
      ShardPlacement placement = peers.placement(shard);
      List<Sum> answers = digestsOfOthers(placement, at);
      List<Long> others =
          answers.stream()
              .filter(other -> other.purged == sum.purged && sum.purged != PURGING)
              .map(Sum::rows)
              .toList();
      if (scanner.isShutdown()) {
        return;
      }
      String when = Times.format(at);
      for (long other : others) {
        if (other != mine && Collections.frequency(others, other) >= placement.majority()) {
          requireNonNull(folders.get(shard))
              .condemn(store, "Its rows at " + when + " differ from the majority's");
          return;
        }
      }
      int agreeing = Collections.frequency(others, mine);
      long silent = othersOf(placement).count() - others.size();
      int own = placement.members().contains(peers.self()) ? 1 : 0;
      if (silent > 0 && agreeing + own < placement.majority()) {
        undecidedSince.put(shard, peers.time());
        if (first && others.size() == answers.size()) {
          LOG.warn(
              "Shard {}: too few copies have answered to confirm this one's rows at {}",
              shard,
              when);
        }
      } else if (agreeing < others.size()) {
        LOG.error("Shard {}: another copy's rows at {} differ from this one's", shard, when);
      }
    } catch (FurrowException e) {
      if (!scanner.isShutdown()) {
        LOG.warn("Shard {}: the audit ended early. {}", shard, e.getMessage());
      }
    }
  }

  private Stream<String> othersOf(ShardPlacement placement) {
    return placement.members().stream().filter(member -> !member.equals(peers.self()));
  }

  /** Leaves out the members that can't answer. */
  private List<Sum> digestsOfOthers(ShardPlacement placement, long at) {
    Bytes.Writer request = ShardPeers.body(0).varint(placement.shard()).int64(at);
    List<CompletableFuture<List<Sum>>> answers =
        othersOf(placement)
            .map(member -> peers.call(member, MessageType.STORE_DIGEST, request, DIGEST_TIMEOUT))
            .map(call -> call.thenApply(in -> List.of(Sum.read(in))).exceptionally(_ -> List.of()))
            .toList();
    return Futures.awaitAll(answers).stream().flatMap(List::stream).toList();
  }

  /** A store that finds damage tells its folder, which has it rebuilt. */
  private CompletableFuture<Void> scrub(int shard) {
    return CompletableFuture.runAsync(() -> readableAt(shard, 0).scrub(), scanner);
  }

  private CompletableFuture<Void> scrubLease(String lease) {
    return CompletableFuture.runAsync(() -> lender.scrubHere(lease), scanner);
  }

  /** Computed once, however many peers ask. */
  @SuppressWarnings("ReferenceEquality")
  private CompletableFuture<Sum> digest(int shard, long at) {
    ShardStore store = readableAt(shard, at);
    PurgeProgress mark = store.purgeMark();
    return digests
        .compute(
            shard,
            (_, known) ->
                known != null
                        && known.store() == store
                        && known.at() == at
                        && known.mark().equals(mark)
                    ? known
                    : new Digest(
                        store,
                        at,
                        mark,
                        CompletableFuture.supplyAsync(() -> sum(store, at, mark), scanner)))
        .value();
  }

  private static Sum sum(ShardStore store, long at, PurgeProgress mark) {
    long rows = mark.isSettled() ? store.digest(at) : 0;
    return new Sum(
        rows, mark.isSettled() && mark.equals(store.purgeMark()) ? mark.ended() : PURGING);
  }

  private ShardStore readableAt(int shard, long at) {
    ShardStore store = readable(shard);
    if (store == null || store.readableAt() < at) {
      throw FurrowException.unavailable(peers.self() + " has no current copy of shard " + shard);
    }
    return store;
  }

  private @Nullable ShardStore readable(int shard) {
    StoreFolder folder = folders.get(shard);
    return folder == null ? null : folder.readable();
  }

  @Override
  public void close() {
    scanner.shutdownNow();
  }
}
