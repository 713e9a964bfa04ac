package dev.furrow.server.serving;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.core.Bytes;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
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
import dev.furrow.server.node.CatalogFreshness;
import dev.furrow.server.node.OwnDisk;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.Account;
import dev.furrow.server.scheduling.Accounts;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.server.serving.Holders.Holder;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes a scoring request to a copy of its entity's shard, has it answered there, and logs it. */
public final class Scoring implements RouteGroup {
  /** Inputs are kept in the decision log, which holds this much in a field. */
  public static final int MAX_BODY_BYTES = 32 << 10;

  private static final Duration DURABLE_WAIT = Duration.ofSeconds(4);
  private static final Duration ALIAS_WAIT = Duration.ofMillis(250);

  private final Timeline timeline;
  private final Shards shards;
  private final Workers workers;
  private final Accounts accounts;
  private final Models models;
  private final Evaluators evaluators;
  private final Gatherer gatherer;
  private final ShardedLog<Decision> log;
  private final Disclosures disclosures;
  private final ShardCall<byte[], byte[]> onAnyCopy;
  private final ShardCall<byte[], byte[]> atSharedInstant;
  private final OwnDisk ownDisk;
  private final Holders holders = new Holders();
  private final RecentCalls recentCalls = new RecentCalls();
  private final Forwarding forwarding;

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
    this.shards = shards;
    this.workers = workers;
    this.accounts = accounts;
    this.models = models;
    this.evaluators = evaluators;
    this.gatherer = gatherer;
    this.log = log;
    this.disclosures = disclosures;
    ownDisk = calls.ownDisk();
    forwarding = new Forwarding(metrics);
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
    return recentCalls;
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
        : System.identityHashCode(request);
  }

  /**
   * @param body what the request was read from, if that was a score's own JSON
   */
  private CompletableFuture<byte[]> score(Question question, byte @Nullable [] body) {
    evaluators.adoptThread();
    long began = System.nanoTime();
    return Futures.attempt(() -> route(question, body))
        .whenComplete(
            (_, failure) -> {
              if (accountOf(question) instanceof Account account) {
                account.record(failure == null, System.nanoTime() - began);
              }
              if (failure != null) {
                logRefusal(question, FurrowException.of(failure));
              }
            });
  }

  /** Null if there is no such model. */
  private @Nullable Account accountOf(Question question) {
    Catalog catalog = timeline.catalog();
    if (holders.find(catalog, question, Times.NEVER) instanceof Holder holder) {
      return holder.account();
    }
    return catalog.findModel(question.model()) == null ? null : accounts.ofModel(question.model());
  }

  private CompletableFuture<byte[]> route(Question question, byte @Nullable [] body) {
    if (question.sharedInstant() != Times.NEVER) {
      return route(question, body, question.sharedInstant());
    }
    return Instants.unlessUncommitted(
        timeline, question.request().asOf(), time -> route(question, body, time));
  }

  private CompletableFuture<byte[]> route(Question question, byte @Nullable [] body, long time) {
    int shard = timeline.shardMap().shardOf(question.request().entity());
    ShardStore local = shards.local(shard);
    Supplier<CompletableFuture<byte[]>> anywhere =
        () ->
            forwarding.counted(
                callFor(question).on(question.request().entity(), time, encode(question, body)));
    if (local == null || ownDisk.isShunned() || local.readableAt() < time) {
      return anywhere.get();
    }
    Ticket ticket = Ticket.current();
    Supplier<CompletableFuture<byte[]>> here =
        () ->
            ownDisk.race(
                ticket,
                attempt -> answerHere(shard, local, question, attempt),
                () ->
                    forwarding.counted(
                        callFor(question).elsewhere(shard, time, encode(question, body))));
    if (CatalogFreshness.isCurrent(timeline, local, time)) {
      return here.get();
    }
    return forwarding.isBusy() || CatalogFreshness.awaitsElection(timeline, local)
        ? forwarding.hereUnlessStale(shard, here, () -> ticket.call(anywhere))
        : anywhere.get();
  }

  private ShardCall<byte[], byte[]> callFor(Question question) {
    return question.sharedInstant() == Times.NEVER ? onAnyCopy : atSharedInstant;
  }

  private byte[] encode(Question question, byte @Nullable [] body) {
    byte[] encoded = question.encode(body, timeline.catalog().cluster().level());
    return question.sharedInstant() == Times.NEVER
        ? encoded
        : new Bytes.Writer().sized(encoded).int64(question.sharedInstant()).toArray();
  }

  /** Not on the peers' event loop, where scoring would hold up replication and heartbeats. */
  private CompletableFuture<byte[]> answerForwarded(
      int shard, ShardStore store, Supplier<Question> question, Ticket ticket) {
    return CompletableFuture.completedFuture(question)
        .thenComposeAsync(
            _ -> answerHere(shard, store, question.get(), ticket),
            evaluators.threadsForForwarded(ticket));
  }

  private CompletableFuture<byte[]> answerHere(
      int shard, ShardStore store, Question question, Ticket ticket) {
    Catalog catalog = timeline.catalog();
    boolean isSettled = holders.find(catalog, question, store.readableAt()) != null;
    Model model = isSettled ? null : catalog.findModel(question.model());
    long moved =
        model == null || model.moves().isEmpty() ? 0 : model.moves().getLast().acceptedAt();
    if (moved <= store.readableAt() || question.request().isReplay()) {
      return answer(store, question, ticket, question.request().isReplay());
    }
    // The old model would be within P7, but whoever just moved the alias expects the new one.
    return shards
        .awaitReadable(shard, moved, ALIAS_WAIT)
        .exceptionally(_ -> store)
        .thenComposeAsync(
            current -> answer(current, question, ticket, false),
            task -> workers.interactive().execute(ticket, task));
  }

  /**
   * @param isCaughtUp whether a model with parts has no need to wait for {@link Gatherer#caughtUp}
   */
  private CompletableFuture<byte[]> answer(
      ShardStore store, Question question, Ticket ticket, boolean isCaughtUp) {
    ticket.check();
    long asOf =
        Instants.toRead(timeline, store, question.request().asOf(), question.sharedInstant());
    Catalog catalog = timeline.catalog();
    Function<Holder, CompletableFuture<byte[]>> answerBy =
        holder -> {
          ticket.alsoCharge(holder.account());
          Assessment assessment = Assessment.of(timeline, catalog, store, question, asOf, holder);
          return holder.loaded().plan().hasParts()
              ? gatherAndAssess(assessment, holder, ticket, isCaughtUp)
              : assess(assessment, holder, ticket);
        };
    if (holders.find(catalog, question, asOf) instanceof Holder holder) {
      holder.calls().note(question, asOf);
      return answerBy.apply(holder);
    }
    return resolve(catalog, question, asOf).thenCompose(answerBy);
  }

  private CompletableFuture<Holder> resolve(Catalog catalog, Question question, long asOf) {
    ModelVersion version = question.resolve(catalog, asOf);
    RecentCalls.Usual calls = recentCalls.new Usual();
    calls.note(question, asOf);
    long lag = catalog.model(question.model()).toleratedLag(version, asOf);
    return models
        .get(version)
        .thenApply(
            loaded -> {
              Account account = accounts.ofModel(question.model());
              Holder holder = new Holder(asOf, version, loaded, lag, account, calls);
              holders.offer(catalog, question, holder);
              return holder;
            });
  }

  private CompletableFuture<byte[]> assess(Assessment assessment, Holder holder, Ticket ticket) {
    if (assessment.staleOnEveryNode() instanceof FurrowException stale) {
      return refuse(assessment, stale);
    }
    return evaluators
        .assess(assessment, ticket)
        .thenCompose(answer -> logged(assessment, holder, answer));
  }

  private CompletableFuture<byte[]> gatherAndAssess(
      Assessment assessment, Holder holder, Ticket ticket, boolean isCaughtUp) {
    Question question = assessment.question();
    ShardStore store = assessment.store();
    if (!isCaughtUp && assessment.asOf() < timeline.time()) {
      return evaluators.after(
          gatherer.caughtUp(question.request().entity(), store),
          ticket,
          _ -> answer(store, question, ticket, true));
    }
    // Other nodes would spend on its parts the time that the stream needs to catch up.
    if (assessment.staleOnEveryNode() instanceof FurrowException stale) {
      return refuse(assessment, stale);
    }
    return evaluators.after(
        assessment.gatheredInTime(gatherer, ticket),
        ticket,
        whole -> assess(whole, holder, ticket));
  }

  private CompletableFuture<byte[]> refuse(Assessment assessment, FurrowException stale) {
    boolean isOurs =
        Interruptions.explain(
            timeline.catalog(),
            assessment.store(),
            assessment.question().request().entity(),
            assessment.asOf(),
            assessment.feeds(),
            assessment.toleratedLag());
    return Futures.refusal(isOurs ? Interruptions.blamedIn(stale).onEveryNode() : stale);
  }

  private CompletableFuture<byte[]> logged(
      Assessment assessment, Holder holder, Assessment.Answer answer) {
    if (!(answer.grant() instanceof Disclosures.Grant grant)) {
      return decided(assessment, holder, answer);
    }
    return new PlanGrants(disclosures, grant, assessment.catalog(), assessment.model().plan())
        .record(answer.decision().entity(), assessment.others())
        .thenCompose(
            _ -> {
              assessment.requireWithinLag();
              return decided(assessment, holder, answer);
            });
  }

  private CompletableFuture<byte[]> decided(
      Assessment assessment, Holder holder, Assessment.Answer answer) {
    CompletableFuture<Void> stored = log.record(answer.decision());
    holder.calls().noteAnswered(assessment.question(), answer.decision().asOf());
    if (!assessment.question().request().durable()) {
      return CompletableFuture.completedFuture(answer.body());
    }
    log.hurry(answer.decision());
    return stored
        .copy()
        .orTimeout(DURABLE_WAIT.toMillis(), TimeUnit.MILLISECONDS)
        .thenApply(
            _ -> {
              assessment.requireWithinLag();
              return answer.body();
            });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nobody waits for a refusal to be stored.
  private void logRefusal(Question question, FurrowException refusal) {
    int shard = timeline.shardMap().shardOf(question.request().entity());
    // Logging a refused replay would store an erased key again.
    if (refusal.code() != ErrorCode.GONE
        && log.hasRoom(shard)
        && timeline.catalog().findModel(question.model()) != null) {
      log.record(question.refused(timeline.now(), refusal, timeline.catalog().cluster().level()));
    }
  }
}
