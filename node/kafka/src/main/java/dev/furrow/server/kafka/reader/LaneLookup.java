package dev.furrow.server.kafka.reader;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.Level;
import dev.furrow.core.rows.LaneMark;
import dev.furrow.net.MessageType;
import dev.furrow.net.Transport;
import dev.furrow.replication.Shards;
import dev.furrow.server.kafka.client.Topic;
import dev.furrow.server.node.Addresses;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.store.LanePosition;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks shards where a reader's own partitions stand. Questions that come together go to each
 * primary's node in one call. One that gets no answer there is put to any copy, by itself.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every outcome ends in a question's answer.
final class LaneLookup {
  private static final long GATHER_MILLIS = 2;
  private static final Duration CATCH_UP_WAIT = Duration.ofMillis(250);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  /**
   * @param only the lanes to answer for. Null below level 6, which answers for all.
   */
  record Question(
      int tableId,
      int count,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Integer> only) {}

  /**
   * In the order of the question's lanes.
   *
   * @param prints null from a node of release 0.5.0
   */
  record Answer(long[] offsets, long[] lineages, long[] watermarks, long @Nullable [] prints) {
    StoredLane lane(int index) {
      long print = prints == null ? LaneMark.NO_PRINT : prints[index];
      return new StoredLane(offsets[index], lineages[index], watermarks[index], print);
    }
  }

  record Addressed(int shard, long time, Question question) {}

  private record Waiting(Addressed asked, CompletableFuture<@Nullable Answer> answer) {}

  private final Transport transport;
  private final Timeline timeline;
  private final Shards shards;
  private final ShardCall<Question, Answer> anyCopy;
  private final Map<String, List<Waiting>> byNode = new HashMap<>();

  LaneLookup(Transport transport, Timeline timeline, Shards shards, ShardCalls calls) {
    this.transport = transport;
    this.timeline = timeline;
    this.shards = shards;
    anyCopy =
        calls.json(
            "kafka-lanes",
            ShardCalls.Pace.INTERACTIVE,
            Question.class,
            Answer.class,
            (_, store, question) -> read(store, question));
    transport.on(
        MessageType.STORED_LANES,
        (_, body) ->
            CompletableFuture.supplyAsync(
                () -> Json.bytes(answerAll(Json.read(body, Addressed[].class))),
                Thread::startVirtualThread));
  }

  /** The lanes of the topic's own partitions, from a copy that is readable at {@code time}. */
  CompletableFuture<Map<Integer, StoredLane>> find(int shard, long time, int tableId, Topic topic) {
    boolean asksForOwn = timeline.catalog().cluster().level().isAtLeast(Level.V0_6);
    List<Integer> own = topic.own();
    Question question = new Question(tableId, topic.partitionCount(), asksForOwn ? own : null);
    CompletableFuture<@Nullable Answer> ofPrimary = new CompletableFuture<>();
    if (asksForOwn
        && timeline.catalog().placement(shard).primary() instanceof String primary
        && timeline.liveNodes().contains(primary)) {
      gather(primary, new Waiting(new Addressed(shard, time, question), ofPrimary));
    } else {
      ofPrimary.complete(null);
    }
    return ofPrimary
        .thenCompose(
            answer ->
                answer == null
                    ? anyCopy.on(shard, time, question)
                    : CompletableFuture.completedFuture(answer))
        .thenApply(
            answer -> {
              Map<Integer, StoredLane> lanes = HashMap.newHashMap(own.size());
              for (int i = 0; i < own.size(); i++) {
                lanes.put(own.get(i), answer.lane(asksForOwn ? i : own.get(i)));
              }
              return lanes;
            });
  }

  private synchronized void gather(String node, Waiting waiting) {
    if (!byNode.containsKey(node)) {
      CompletableFuture.delayedExecutor(
              GATHER_MILLIS, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
          .execute(() -> ask(node, takeGathered(node)));
    }
    byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(waiting);
  }

  private synchronized List<Waiting> takeGathered(String node) {
    return Objects.requireNonNull(byNode.remove(node));
  }

  private void ask(String node, List<Waiting> all) {
    try {
      byte[] body = Json.bytes(all.stream().map(Waiting::asked).toList());
      byte[] reply =
          Futures.await(
              transport.call(
                  Addresses.of(timeline.catalog().node(node)),
                  MessageType.STORED_LANES,
                  body,
                  CALL_TIMEOUT));
      @Nullable Answer[] answers = Json.read(reply, Answer[].class);
      for (int i = 0; i < answers.length; i++) {
        all.get(i).answer().complete(answers[i]);
      }
    } catch (FurrowException _) {
      // The calls to each shard will say what is wrong.
    } finally {
      all.forEach(waiting -> waiting.answer().complete(null));
    }
  }

  /** Null for each shard that this node can't answer for. */
  private List<@Nullable Answer> answerAll(Addressed[] questions) {
    List<CompletableFuture<ShardStore>> stores =
        Arrays.stream(questions)
            .map(asked -> shards.awaitReadable(asked.shard(), asked.time(), CATCH_UP_WAIT))
            .toList();
    List<@Nullable Answer> answers = new ArrayList<>();
    for (int i = 0; i < questions.length; i++) {
      try {
        answers.add(read(Futures.await(stores.get(i)), questions[i].question()));
      } catch (FurrowException _) {
        answers.add(null);
      }
    }
    return answers;
  }

  private static Answer read(ShardStore store, Question question) {
    List<Integer> only = question.only();
    int count = only == null ? question.count() : only.size();
    long[] prints = new long[count];
    Answer answer = new Answer(new long[count], new long[count], new long[count], prints);
    for (int i = 0; i < count; i++) {
      int lane = only == null ? i : only.get(i);
      // First, so that it is never of a later write than the lineage that vouches for it.
      answer.watermarks()[i] = store.watermark(question.tableId(), lane, store.readableAt());
      LanePosition position = store.position(question.tableId(), lane);
      answer.offsets()[i] = position.nextOffset();
      answer.lineages()[i] = position.lineage();
      prints[i] = position.print();
    }
    return answer;
  }
}
