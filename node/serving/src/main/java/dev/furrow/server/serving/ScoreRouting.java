package dev.furrow.server.serving;

import dev.furrow.core.Bytes;
import dev.furrow.core.Times;
import dev.furrow.server.node.CopyChoice;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes a score to the copy of its subject's shard that {@link CopyChoice} picks. */
final class ScoreRouting {
  private final Timeline timeline;
  private final Evaluators evaluators;
  private final ScoreAnswering answering;
  private final ShardCall<byte[], byte[]> onAnyCopy;
  private final ShardCall<byte[], byte[]> atSharedInstant;
  private final CopyChoice copies;
  private final Counter forwarded;

  ScoreRouting(
      Timeline timeline,
      ShardCalls calls,
      MeterRegistry metrics,
      Evaluators evaluators,
      ScoreAnswering answering) {
    this.timeline = timeline;
    this.evaluators = evaluators;
    this.answering = answering;
    copies = calls.copies();
    FunctionCounter.builder("furrow.further.attempts", calls, ShardCalls::furtherAttempts)
        .register(metrics);
    forwarded = metrics.counter("furrow.forwarded.scores");
    onAnyCopy =
        calls.cancellable(
            "score",
            ShardCalls.Pace.INTERACTIVE,
            (shard, store, body, ticket) ->
                answerForwarded(shard, store, () -> Question.decode(body), ticket));
    atSharedInstant =
        calls.cancellable(
            "score-at",
            ShardCalls.Pace.INTERACTIVE,
            (shard, store, body, ticket) -> {
              Bytes.Reader in = new Bytes.Reader(body);
              return answerForwarded(
                  shard, store, () -> Question.decode(in.sized()).sharing(in.int64()), ticket);
            });
  }

  CompletableFuture<byte[]> route(Question question, byte @Nullable [] body) {
    if (question.sharedInstant() != Times.NEVER) {
      return route(question, body, question.sharedInstant());
    }
    return Instants.unlessUncommitted(
        timeline, question.request().asOf(), time -> route(question, body, time));
  }

  private CompletableFuture<byte[]> route(Question question, byte @Nullable [] body, long time) {
    int shard = timeline.shardMap().shardOf(question.request().entity());
    return copies.answer(
        shard,
        time,
        new CopyChoice.Call<>() {
          @Override
          public CompletableFuture<byte[]> here(ShardStore store, Ticket attempt) {
            return answering.answerHere(shard, store, question, attempt);
          }

          @Override
          public CompletableFuture<byte[]> elsewhere() {
            forwarded.increment();
            return callFor(question).elsewhere(shard, time, encode(question, body));
          }

          @Override
          public CompletableFuture<byte[]> anywhere() {
            forwarded.increment();
            return callFor(question).on(question.request().entity(), time, encode(question, body));
          }
        });
  }

  private ShardCall<byte[], byte[]> callFor(Question question) {
    return question.sharedInstant() == Times.NEVER ? onAnyCopy : atSharedInstant;
  }

  private byte[] encode(Question question, byte @Nullable [] body) {
    byte[] encoded = question.encode(body);
    return question.sharedInstant() == Times.NEVER
        ? encoded
        : new Bytes.Writer().sized(encoded).int64(question.sharedInstant()).toArray();
  }

  /** Not on the peers' event loop, where scoring would hold up replication and heartbeats. */
  private CompletableFuture<byte[]> answerForwarded(
      int shard, ShardStore store, Supplier<Question> question, Ticket ticket) {
    return CompletableFuture.completedFuture(question)
        .thenComposeAsync(
            _ -> answering.answerHere(shard, store, question.get(), ticket),
            evaluators.threadsForForwarded(ticket));
  }
}
