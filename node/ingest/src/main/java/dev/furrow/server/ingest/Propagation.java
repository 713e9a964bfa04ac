package dev.furrow.server.ingest;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.core.Bytes;
import dev.furrow.net.MessageType;
import dev.furrow.net.Transport;
import dev.furrow.replication.Shards;
import dev.furrow.server.node.Addresses;
import dev.furrow.server.node.GatheringInstant;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Holds a reply back until the live copies show the write, so that the writer's next read sees it
 * on any node. This is a courtesy: the wait is short, and it never fails the write. The writes of
 * one tick share one question to each node, unless it lags.
 */
public final class Propagation {
  private static final Duration PATIENCE = Duration.ofMillis(250);

  private static final Duration SHARED_PATIENCE = Duration.ofMillis(10);

  /** Whether all of a node's copies showed this time. */
  private record Shared(long time, CompletableFuture<Boolean> isShown) {}

  private final Map<String, Shared> newest = new ConcurrentHashMap<>();
  private final Transport transport;
  private final String self;
  private final Timeline timeline;
  private final Shards allShards;
  private final GatheringInstant gathering;

  public Propagation(
      String self,
      Transport transport,
      Timeline timeline,
      Shards allShards,
      GatheringInstant gathering) {
    this.gathering = gathering;
    this.self = self;
    this.transport = transport;
    this.timeline = timeline;
    this.allShards = allShards;
    transport.on(MessageType.AWAIT_WRITE, (_, body) -> awaitHere(new Bytes.Reader(body)));
  }

  /** For a change of the catalog. */
  public void awaitAll(long acceptedAt) {
    await(timeline.shardMap().ids(), acceptedAt);
  }

  /** For a write to a table, of its rows or its watermark. */
  public void await(int tableId, Collection<Integer> shards, long acceptedAt) {
    await(shards, acceptedAt);
    Duration hold = gathering.holdAfterWriting(tableId);
    if (hold.isPositive()) {
      awaitAtMost(hold, List.of(new CompletableFuture<>()));
    }
  }

  private void await(Collection<Integer> shards, long acceptedAt) {
    Catalog catalog = timeline.catalog();
    Set<String> live = timeline.liveNodes();
    Map<String, Bytes.Writer> questions = new HashMap<>();
    for (int shard :
        shards.stream().flatMap(written -> catalog.shardMap().heirsOf(written).stream()).toList()) {
      for (String member : catalog.placement(shard).members()) {
        if (live.contains(member)) {
          questions
              .computeIfAbsent(member, _ -> new Bytes.Writer().int64(acceptedAt))
              .varint(shard);
        }
      }
    }
    List<CompletableFuture<?>> answers = new ArrayList<>();
    questions.forEach(
        (member, question) -> answers.add(ask(catalog.node(member), acceptedAt, question)));
    awaitBriefly(answers);
  }

  private CompletableFuture<Boolean> ask(NodeRecord node, long time, Bytes.Writer question) {
    Shared shared =
        newest.compute(
            node.name(),
            (_, last) ->
                last != null && last.time() >= time
                    ? last
                    : new Shared(time, call(node, new Bytes.Writer().int64(time))));
    return shared
        .isShown()
        .exceptionally(_ -> false)
        .thenCompose(
            shown -> shown ? CompletableFuture.completedFuture(true) : call(node, question));
  }

  private CompletableFuture<Boolean> call(NodeRecord node, Bytes.Writer question) {
    return transport
        .call(Addresses.of(node), MessageType.AWAIT_WRITE, question.toArray(), PATIENCE)
        .thenApply(answer -> answer[0] == 1);
  }

  /** Waits a short while for work whose failure does not matter to the caller. */
  static void awaitBriefly(Collection<? extends CompletableFuture<?>> work) {
    awaitAtMost(PATIENCE, work);
  }

  static void awaitAtMost(Duration patience, Collection<? extends CompletableFuture<?>> work) {
    CompletableFuture.allOf(work.toArray(CompletableFuture[]::new))
        .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> null)
        .join();
  }

  /** A question that names no shard is about all. */
  private CompletableFuture<byte[]> awaitHere(Bytes.Reader question) {
    long time = question.int64();
    List<CompletableFuture<?>> copies = new ArrayList<>();
    Duration patience = question.remaining() == 0 ? SHARED_PATIENCE : PATIENCE;
    if (question.remaining() == 0) {
      for (ShardPlacement placement : timeline.catalog().placements()) {
        if (placement.members().contains(self)) {
          copies.add(allShards.awaitReadable(placement.shard(), time, patience));
        }
      }
    }
    while (question.remaining() > 0) {
      copies.add(allShards.awaitReadable(question.count(), time, patience));
    }
    return CompletableFuture.allOf(copies.toArray(CompletableFuture[]::new))
        .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
        .handle((_, failure) -> new byte[] {(byte) (failure == null ? 1 : 0)});
  }
}
