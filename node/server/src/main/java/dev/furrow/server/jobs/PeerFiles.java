package dev.furrow.server.jobs;

import dev.furrow.core.Bytes;
import dev.furrow.core.FileDigests;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.net.LocalNode;
import dev.furrow.net.MessageType;
import dev.furrow.net.Transport;
import dev.furrow.replication.CopyStatus;
import dev.furrow.replication.Shards;
import dev.furrow.server.node.Addresses;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.store.FileSet;
import dev.furrow.store.ListedRun;
import dev.furrow.store.Rounds;
import dev.furrow.store.ShardStore;
import dev.furrow.store.StoreFiles;
import dev.furrow.store.Upkeep;
import dev.furrow.store.pacing.Background;
import dev.furrow.store.sharing.Agreement;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Serves this node's {@link StoreFiles} to the other copies, and has its runs agree with theirs.
 */
public final class PeerFiles implements AutoCloseable {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration ANSWER_WITHIN = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofSeconds(5);

  /** A member that was away, or still merging, may soon list the same runs. */
  private static final long AGAIN_AFTER = Rounds.LENGTH / 12;

  /** One copy's side of the agreement. */
  private static final class Side {
    final Agreement agreement = new Agreement();
    long comparedUntil;
    volatile int unagreed;
  }

  private final String self;
  private final Transport transport;
  private final Timeline timeline;
  private final Shards shards;
  private final Counter fetchedRuns;
  private final Map<ShardStore, Side> sides = Collections.synchronizedMap(new WeakHashMap<>());
  private final Periodic schedule;
  private final Executor threads;

  /** They never wait for a peer, whose upkeep may be waiting for them. */
  private final ExecutorService pool = Background.UPKEEP.pool("lend", 2);

  public PeerFiles(
      LocalNode self,
      Transport transport,
      Timeline timeline,
      Shards shards,
      MeterRegistry metrics,
      Upkeep upkeep) {
    this.self = self.name();
    this.transport = transport;
    this.timeline = timeline;
    this.shards = shards;
    fetchedRuns = metrics.counter("furrow.runs.fetched");
    Gauge.builder("furrow.runs.unagreed", this::unagreed).register(metrics);
    threads = upkeep.counting(pool);
    transport.on(
        MessageType.READ_SHARED_FILE,
        (_, body) -> CompletableFuture.supplyAsync(() -> read(new Bytes.Reader(body)), threads));
    transport.on(
        MessageType.LIST_SHARED_FILES,
        (_, body) -> CompletableFuture.supplyAsync(() -> list(new Bytes.Reader(body)), threads));
    schedule = new Periodic("agree-on-files", PAUSE, this::reconcileDue);
  }

  private byte[] read(Bytes.Reader in) {
    return filesOf(in.count()).read(in.string(), in.varint());
  }

  /** Nothing, if the caller has the same list. */
  private byte[] list(Bytes.Reader in) {
    List<ListedRun> runs = filesOf(in.count()).runs();
    return digestOf(runs).equals(in.string()) ? Transport.EMPTY : Json.bytes(runs);
  }

  private static String digestOf(List<ListedRun> runs) {
    return FileDigests.combined(runs.stream().map(ListedRun::toString));
  }

  StoreFiles filesOf(int shard) {
    if (shards.local(shard) instanceof ShardStore store) {
      return store.files();
    }
    throw FurrowException.unavailable(self + " has no copy of shard " + shard + " to read");
  }

  /** Whether some member has a store that it serves from. */
  public static boolean anyServes(int shard, Transport transport, Timeline timeline) {
    byte[] question = new Bytes.Writer().varint(shard).string("").toArray();
    return Futures.awaitAll(
            timeline.catalog().placement(shard).members().stream()
                .map(member -> Addresses.of(timeline.catalog().node(member)))
                .map(
                    address ->
                        transport.call(
                            address, MessageType.LIST_SHARED_FILES, question, CALL_TIMEOUT))
                .map(answer -> answer.handle((_, failure) -> failure == null))
                .toList())
        .contains(true);
  }

  /** The files of another node's copy. */
  FileSet.Source at(String node, int shard) {
    return (sha256, offset) ->
        Futures.await(
            call(
                node,
                MessageType.READ_SHARED_FILE,
                new Bytes.Writer().varint(shard).string(sha256).varint(offset).toArray()));
  }

  /** The files of the shard's other live members. */
  public List<FileSet.Source> ofOtherMembers(int shard) {
    return liveMembers(shard).stream()
        .filter(node -> !isSelf(node))
        .map(node -> at(node, shard))
        .toList();
  }

  CompletableFuture<byte[]> call(String node, MessageType type, byte[] body) {
    return Futures.attempt(
        () ->
            transport.call(Addresses.of(timeline.catalog().node(node)), type, body, CALL_TIMEOUT));
  }

  /** Asks again for as long as the node answers that it is {@linkplain #orStillAtWork at work}. */
  CompletableFuture<byte[]> askUntilDone(
      String node, MessageType type, byte[] body, Duration limit) {
    if (!limit.isPositive()) {
      return CompletableFuture.failedFuture(FurrowException.unavailable(node + " took too long"));
    }
    return call(node, type, body)
        .thenComposeAsync(
            reply ->
                reply.length == 0
                    ? askUntilDone(node, type, body, limit.minus(ANSWER_WITHIN))
                    : CompletableFuture.completedFuture(reply),
            Thread::startVirtualThread);
  }

  /** An answer, or an empty one if that takes so long that the asker might give up. */
  static CompletableFuture<byte[]> orStillAtWork(CompletableFuture<byte[]> answer) {
    return answer
        .copy()
        .completeOnTimeout(Transport.EMPTY, ANSWER_WITHIN.toSeconds(), TimeUnit.SECONDS);
  }

  /** The threads that read files for peers. */
  Executor lending() {
    return threads;
  }

  String self() {
    return self;
  }

  /** In order of name. */
  List<String> liveMembers(int shard) {
    return timeline.catalog().placement(shard).members().stream()
        .filter(timeline.liveNodes()::contains)
        .sorted()
        .toList();
  }

  boolean isSelf(String node) {
    return node.equals(self);
  }

  private void reconcileDue() {
    for (CopyStatus copy : shards.status()) {
      if (shards.local(copy.shard()) instanceof ShardStore store) {
        Side side = sides.computeIfAbsent(store, _ -> new Side());
        long now = store.readableAt();
        if (now > side.comparedUntil && liveMembers(copy.shard()).contains(self)) {
          // Half way through a round, when the merges of the last one have ended.
          side.comparedUntil =
              Rounds.of(copy.shard()).flushOf(now - Rounds.LENGTH / 2) + Rounds.LENGTH / 2;
          if (!reconcile(copy.shard(), store).unagreed().isEmpty()) {
            side.comparedUntil = Math.min(side.comparedUntil, now + AGAIN_AFTER);
          }
        }
      }
    }
  }

  /** Compares a member's runs with the others' now, and waits while it fetches any that differ. */
  public Agreement.Outcome reconcile(int shard, ShardStore store) {
    Side side = sides.computeIfAbsent(store, _ -> new Side());
    synchronized (side) {
      List<ListedRun> own = store.files().runs();
      List<Agreement.Peer> peers =
          Futures.awaitAll(
                  liveMembers(shard).stream()
                      .filter(member -> !isSelf(member) && !own.isEmpty())
                      .map(member -> listOf(member, shard, own))
                      .toList())
              .stream()
              .flatMap(Optional::stream)
              .toList();
      int majority = timeline.catalog().placement(shard).majority();
      Agreement.Outcome outcome = side.agreement.reconcile(store.files(), peers, majority);
      fetchedRuns.increment(outcome.fetched());
      side.unagreed = outcome.unagreed().size();
      return outcome;
    }
  }

  private CompletableFuture<Optional<Agreement.Peer>> listOf(
      String node, int shard, List<ListedRun> own) {
    return call(
            node,
            MessageType.LIST_SHARED_FILES,
            new Bytes.Writer().varint(shard).string(digestOf(own)).toArray())
        .thenApplyAsync(
            reply -> reply.length == 0 ? own : List.of(Json.read(reply, ListedRun[].class)),
            Thread::startVirtualThread)
        .thenApply(runs -> Optional.of(new Agreement.Peer(runs, at(node, shard))))
        .exceptionally(_ -> Optional.empty());
  }

  private int unagreed() {
    synchronized (sides) {
      return shards.status().stream()
          .map(copy -> sides.get(shards.local(copy.shard())))
          .filter(Objects::nonNull)
          .mapToInt(side -> side.unagreed)
          .sum();
    }
  }

  @Override
  public void close() {
    schedule.close();
    pool.shutdown();
  }
}
