package dev.furrow.server.ingest;

import dev.furrow.catalog.Catalog;
import dev.furrow.core.Bytes;
import dev.furrow.net.MessageType;
import dev.furrow.net.Transport;
import dev.furrow.replication.Shards;
import dev.furrow.server.node.Addresses;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Holds a reply back until the live copies show the write, so that the writer's next read sees it
 * on any node. This is a courtesy: the wait is short, and it never fails the write.
 */
public final class Visibility {
  private static final MessageType AWAIT = new MessageType(80, MessageType.Lane.DATA);
  private static final Duration PATIENCE = Duration.ofMillis(250);

  private final Transport transport;
  private final Timeline timeline;
  private final Shards allShards;

  public Visibility(Transport transport, Timeline timeline, Shards allShards) {
    this.transport = transport;
    this.timeline = timeline;
    this.allShards = allShards;
    transport.on(AWAIT, (_, body) -> awaitHere(new Bytes.Reader(body)));
  }

  public void awaitAll(long acceptedAt) {
    await(timeline.shardMap().ids(), acceptedAt);
  }

  public void await(Collection<Integer> shards, long acceptedAt) {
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
        (member, question) ->
            answers.add(
                transport.call(
                    Addresses.of(catalog.node(member)), AWAIT, question.toArray(), PATIENCE)));
    awaitBriefly(answers);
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

  private CompletableFuture<byte[]> awaitHere(Bytes.Reader question) {
    long time = question.int64();
    List<CompletableFuture<?>> copies = new ArrayList<>();
    while (question.remaining() > 0) {
      copies.add(allShards.awaitReadable(question.count(), time, PATIENCE));
    }
    return CompletableFuture.allOf(copies.toArray(CompletableFuture[]::new))
        .handle((_, _) -> Transport.EMPTY);
  }
}
