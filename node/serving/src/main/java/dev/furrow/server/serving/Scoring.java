package dev.furrow.server.serving;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.core.Bytes;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.replication.Shards;
import dev.furrow.server.decisions.Decision;
import dev.furrow.server.decisions.ShardedLog;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Disclosures;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.Response;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.models.Models;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.Account;
import dev.furrow.server.scheduling.Accounts;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The door of a scoring request: reads it, has it routed, and accounts for its outcome. */
public final class Scoring implements RouteGroup {
  /** Inputs are kept in the decision log, which holds this much in a field. */
  public static final int MAX_BODY_BYTES = 32 << 10;

  private final Timeline timeline;
  private final Evaluators evaluators;
  private final ShardedLog<Decision> log;
  private final ScoreAnswering answering;
  private final ScoreRouting routing;

  public Scoring(
      Timeline timeline,
      Shards shards,
      ShardCalls calls,
      Workers workers,
      Accounts accounts,
      MeterRegistry metrics,
      Models models,
      Evaluators evaluators,
      Gatherer gatherer,
      ShardedLog<Decision> log,
      Disclosures disclosures) {
    this.timeline = timeline;
    this.evaluators = evaluators;
    this.log = log;
    answering =
        new ScoreAnswering(
            timeline, shards, workers, accounts, models, evaluators, gatherer, log, disclosures);
    routing = new ScoreRouting(timeline, calls, metrics, evaluators, answering);
  }

  @Override
  public void addTo(Routes routes) {
    routes
        .postAsync("/v1/models/{name}/score", Access.role(Role.SCORER), this::respond)
        .bodyLimit(MAX_BODY_BYTES);
  }

  /**
   * Completes with the answer in JSON. Never blocks.
   *
   * @param sharedInstant see {@link Instants#sharedBy}; a replay has its own
   */
  public CompletableFuture<byte[]> score(
      String model, Actor caller, ScoreRequest request, long sharedInstant) {
    Question question = new Question(model, caller, request, null);
    return score(request.isReplay() ? question : question.sharing(sharedInstant), null);
  }

  public RecentCalls recentCalls() {
    return answering.recentCalls();
  }

  private CompletableFuture<Response> respond(Request request) {
    String accept = request.header("accept");
    ScoreRequest body = ScoreRequest.read(request.body());
    Question question = new Question(request.parameter("name"), request.actor(), body, accept);
    return score(question.ofCall(callOf(request)), request.body())
        .thenApply(answer -> Response.of(ScoreWriter.mediaTypeOf(answer), answer));
  }

  /** A node may run one request twice too, as when it confirms a denial. */
  private static int callOf(Request request) {
    return request.header("furrow-call-id") instanceof String id
        ? id.hashCode() ^ Bytes.checksum(request.body())
        : request.serial();
  }

  /**
   * @param body what the request was read from, if that was a score's own JSON
   */
  private CompletableFuture<byte[]> score(Question question, byte @Nullable [] body) {
    evaluators.adoptThread();
    long began = System.nanoTime();
    Ticket ticket = Ticket.current();
    return Futures.attempt(() -> routing.route(question, body))
        .whenComplete(
            (_, failure) -> {
              if (failure != null && ticket.wasTakenAway()) {
                return; // Its caller gets the outcome of another loop's attempt.
              }
              if (answering.accountOf(question) instanceof Account account) {
                account.record(failure == null, System.nanoTime() - began);
              }
              if (failure != null) {
                logRefusal(question, FurrowException.of(failure));
              }
            });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nobody waits for a refusal to be stored.
  private void logRefusal(Question question, FurrowException refusal) {
    int shard = timeline.shardMap().shardOf(question.request().entity());
    // Logging a refused replay would store an erased key again.
    if (refusal.code() != ErrorCode.GONE
        && log.hasRoom(shard)
        && timeline.catalog().findModel(question.model()) != null) {
      log.record(question.refused(timeline.now(), refusal));
    }
  }
}
