package dev.furrow.server.jobs;

import dev.furrow.core.Bytes;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.net.MessageType;
import dev.furrow.net.Transport;
import dev.furrow.replication.Shards;
import dev.furrow.store.FileSet;
import dev.furrow.store.Rounds;
import dev.furrow.store.RowComparison;
import dev.furrow.store.ShardStore;
import dev.furrow.store.SummaryOffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has one copy of a shard write a round's summaries, and tells the others where to fetch them.
 *
 * <p>Members take turns. A copy asks the round's builder, which starts if it has not, and asks
 * again while that is at work. It writes its own if the builder fails, is silent or takes too long,
 * so two copies that pick different builders lose only CPU. No thread is held while waiting, since
 * the builder may be waiting for this node in another shard.
 */
final class SummaryBuilders {
  private static final Logger LOG = LoggerFactory.getLogger(SummaryBuilders.class);
  private static final Duration CATCH_UP_WAIT = Duration.ofSeconds(2);

  /** Half of the time for which the last round's summaries still serve. */
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(30);

  /** What a builder has written, and where. */
  record Offers(List<SummaryOffer> all, FileSet.Source source, RowComparison.Peer builder) {
    static final Offers NONE =
        new Offers(
            List.of(), (_, _) -> Transport.EMPTY, _ -> new RowComparison.Answer(Set.of(), 0));
  }

  /** Ends a round of this node's copy with summaries of its own, unless it has ended. */
  interface Builder {
    CompletableFuture<Void> build(int shard, ShardStore store, long due);
  }

  private record Round(int shard, long due) {}

  private record Question(int shard, RowComparison rows) {}

  private final Shards shards;
  private final PeerFiles peers;
  private final Builder builder;
  private final Map<Round, CompletableFuture<Void>> underWay = new ConcurrentHashMap<>();
  private final Executor checking;
  private final Map<Question, CompletableFuture<byte[]>> comparing = new ConcurrentHashMap<>();

  /**
   * @param checking threads that never wait for a peer
   */
  SummaryBuilders(
      Transport transport, Shards shards, PeerFiles peers, Executor checking, Builder builder) {
    this.checking = checking;
    this.shards = shards;
    this.peers = peers;
    this.builder = builder;
    transport.on(MessageType.BUILD_SUMMARIES, (_, body) -> buildHere(new Bytes.Reader(body)));
    transport.on(MessageType.COMPARE_ROWS, (_, body) -> compareHere(body));
  }

  /** Never fails, and has no offers if this copy is to write its own. */
  CompletableFuture<Offers> offersFor(int shard, long due) {
    List<String> members = peers.liveMembers(shard);
    if (members.isEmpty()) {
      return CompletableFuture.completedFuture(Offers.NONE);
    }
    String node = members.get(Math.floorMod(shard + due / Rounds.LENGTH, members.size()));
    if (peers.isSelf(node)) {
      return CompletableFuture.completedFuture(Offers.NONE);
    }
    byte[] round = new Bytes.Writer().varint(shard).int64(due).toArray();
    return peers
        .askUntilDone(node, MessageType.BUILD_SUMMARIES, round, LONGEST_WAIT)
        .thenApply(
            reply ->
                new Offers(
                    List.of(Json.read(reply, SummaryOffer[].class)),
                    peers.at(node, shard),
                    rows -> compareAt(node, new Question(shard, rows))))
        .exceptionally(
            failure -> {
              LOG.info(
                  "Shard {}: {} gave no summaries. {}",
                  shard,
                  node,
                  FurrowException.of(failure).getMessage());
              return Offers.NONE;
            });
  }

  private RowComparison.Answer compareAt(String node, Question question) {
    byte[] reply =
        Futures.await(
            peers.askUntilDone(node, MessageType.COMPARE_ROWS, Json.bytes(question), LONGEST_WAIT));
    return Json.read(reply, RowComparison.Answer.class);
  }

  private CompletableFuture<byte[]> compareHere(byte[] body) {
    comparing.values().removeIf(CompletableFuture::isDone);
    return PeerFiles.orStillAtWork(
        comparing.computeIfAbsent(
            Json.read(body, Question.class),
            asked ->
                CompletableFuture.supplyAsync(
                    () -> Json.bytes(peers.filesOf(asked.shard()).compare(asked.rows())),
                    checking)));
  }

  private CompletableFuture<byte[]> buildHere(Bytes.Reader in) {
    Round round = new Round(in.count(), in.int64());
    underWay.values().removeIf(CompletableFuture::isDone);
    return PeerFiles.orStillAtWork(
        shards
            .awaitReadable(round.shard(), round.due(), CATCH_UP_WAIT)
            .thenComposeAsync(
                store ->
                    underWay
                        .computeIfAbsent(
                            round, _ -> builder.build(round.shard(), store, round.due()))
                        .thenApply(_ -> Json.bytes(store.files().offers(round.due()))),
                Thread::startVirtualThread));
  }
}
