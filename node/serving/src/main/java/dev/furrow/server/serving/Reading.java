package dev.furrow.server.serving;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.github.benmanes.caffeine.cache.Cache;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.ClockHistory;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.models.Staleness;
import dev.furrow.core.Entities;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.LagCause;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import dev.furrow.core.rows.FloatType;
import dev.furrow.features.Evaluator;
import dev.furrow.features.Inputs;
import dev.furrow.features.Plan;
import dev.furrow.features.Status;
import dev.furrow.features.Values;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Bodies;
import dev.furrow.server.http.Disclosures;
import dev.furrow.server.http.Disclosures.Grant;
import dev.furrow.server.http.Disclosures.Way;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.Response;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.models.Feeds;
import dev.furrow.server.node.CatalogFreshness;
import dev.furrow.server.node.CopyChoice;
import dev.furrow.server.node.DiskFailure;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads an entity's features at any pair of times. */
public final class Reading implements RouteGroup {
  /** The body of a read. A time that is {@link Times#NEVER} takes its default. */
  public record Query(
      EntityKey entity,
      @Nullable Entities entities,
      List<String> features,
      @Micros long eventTime,
      @Micros long asOf,
      @Nullable JsonNode inputs,
      @Nullable List<String> float32,
      @Nullable Map<String, FloatType> floatTypes) {
    public Query {
      Bodies.required(entity, "entity");
      if (Bodies.required(features, "features").isEmpty()) {
        throw FurrowException.badInput("features must name at least one feature");
      }
      features.forEach(feature -> Bodies.required(feature, "features"));
      inputs = ScoreRequest.checked(inputs);
      floatTypes = FloatType.ofInputs(inputs, float32, floatTypes);
      float32 = null;
      if (eventTime == Times.BEGINNING) {
        throw FurrowException.badInput("event_time must be an instant");
      }
    }
  }

  @JsonInclude(JsonInclude.Include.ALWAYS)
  private record Value(
      String feature,
      @Nullable Object value,
      Status status,
      @Micros long eventTime,
      @Micros long acceptedAt,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean degraded) {}

  /** Only a read of the newest instant has a lag, so one that names its instant never changes. */
  private record Answer(
      @Micros long eventTime,
      @Micros long asOf,
      @Nullable Long lagMs,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean degraded,
      List<Value> values) {}

  private record Order(
      Actor recipient,
      Query query,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long sharedInstant) {}

  private record Read(ShardStore store, Order order, FedPlan fed, boolean refusesLag) {
    Plan plan() {
      return fed.plan();
    }

    Query query() {
      return order.query();
    }
  }

  private static final int FEW_FEATURES = 256;

  /** About 500 features. Only to parse and answer so many takes a millisecond or more. */
  private static final int WIDE_BYTES = 16 << 10;

  private final Timeline timeline;
  private final Disclosures disclosures;
  private final Evaluators evaluators;
  private final Gatherer gatherer;
  private final CopyChoice copies;
  private final ShardCall<byte[], byte[]> onAnyCopy;
  private final ShardCall<byte[], byte[]> onAnyFreshCopy;
  private final Cache<List<String>, FedPlan> plans = PlanCaches.create(FedPlan::plan);

  public Reading(
      Timeline timeline,
      ShardCalls calls,
      Evaluators evaluators,
      Gatherer gatherer,
      Disclosures disclosures) {
    this.disclosures = disclosures;
    this.evaluators = evaluators;
    this.gatherer = gatherer;
    this.timeline = timeline;
    copies = calls.copies();
    onAnyCopy = call(calls, "read", false);
    onAnyFreshCopy = call(calls, "fresh-read", true);
  }

  @Override
  public void addTo(Routes routes) {
    routes.postAsync(
        "/v1/read",
        Access.role(Role.READER),
        request -> read(request).thenApply(answer -> Response.of(Response.JSON, answer)));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose takes up the inner future.
  private CompletableFuture<byte[]> read(Request request) {
    Actor recipient = request.actor();
    return request.body().length < WIDE_BYTES
        ? readHereIfQuick(recipient, request.json(Query.class), request.ticket())
        : evaluators
            .asLongWork(
                request.ticket(), _ -> read(recipient, request.json(Query.class), onAnyCopy))
            .thenCompose(answer -> answer);
  }

  /** A small read of the present, of features that were read before, stays on its event loop. */
  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose takes up the inner future.
  private CompletableFuture<byte[]> readHereIfQuick(Actor recipient, Query query, Ticket ticket) {
    int shard = timeline.shardMap().shardOf(query.entity());
    if (query.asOf() == Times.NEVER
        && query.eventTime() == Times.NEVER
        && query.features().size() <= FEW_FEATURES
        && copies.ownOfThePresent(shard) instanceof ShardStore store
        && plans.getIfPresent(query.features()) instanceof FedPlan fed
        && !fed.plan().hasParts()) {
      Plan plan = fed.plan();
      Read read = new Read(store, new Order(recipient, query, null), fed, false);
      Gatherer.Ask ask = choose(store, read.order());
      ask.requireKeys(plan);
      evaluators.adoptThread();
      return copies
          .raceOwnDisk(
              ticket,
              attempt ->
                  evaluators
                      .hereIfQuick(
                          attempt,
                          evaluator ->
                              evaluator.prefetch(
                                  plan,
                                  timeline.catalog(),
                                  store,
                                  ask.entity(),
                                  ask.eventTime(),
                                  ask.asOf()),
                          evaluator -> answer(evaluator, read, ask, Others.NONE))
                      .thenCompose(answer -> answer),
              () -> onAnyCopy.elsewhere(shard, 0, Json.bytes(read.order())))
          .exceptionallyCompose(
              thrown -> {
                FurrowException failure = DiskFailure.explain(thrown, ErrorCode.UNAVAILABLE);
                return failure.anotherNodeMayDoBetter() && ticket.whyEnded() == null
                    ? ticket.call(() -> read(recipient, query, onAnyCopy))
                    : Futures.refusal(failure);
              });
    }
    return read(recipient, query, onAnyCopy);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose takes up the inner future.
  private ShardCall<byte[], byte[]> call(ShardCalls calls, String name, boolean refusesLag) {
    return calls.cancellable(
        name,
        ShardCalls.Pace.INTERACTIVE,
        (_, store, body, ticket) -> {
          Function<Evaluator, CompletableFuture<byte[]>> work =
              evaluator ->
                  begin(evaluator, store, Json.read(body, Order.class), refusesLag, ticket);
          var begun =
              body.length < WIDE_BYTES
                  ? evaluators.onWorker(ticket, work)
                  : evaluators.asLongWork(ticket, work);
          return begun.thenCompose(answer -> answer);
        });
  }

  private CompletableFuture<byte[]> begin(
      Evaluator evaluator, ShardStore store, Order order, boolean refusesLag, Ticket ticket) {
    Query query = order.query();
    Gatherer.Ask ask = choose(store, order);
    FedPlan fed = plans.get(query.features(), this::compile);
    Plan plan = fed.plan();
    ask.requireKeys(plan);
    Read read = new Read(store, order, fed, refusesLag);
    if (!plan.hasParts()) {
      return answer(evaluator, read, ask, Others.NONE);
    }
    return query.asOf() != Times.NEVER || ask.asOf() >= timeline.time()
        ? gatherAndAnswer(read, ask, ticket)
        : gatherer
            .reach(timeline.time(), query.entity(), store)
            .thenComposeAsync(
                _ -> gatherAndAnswer(read, choose(store, order), ticket),
                evaluators.threadsForForwarded(ticket));
  }

  private FedPlan compile(List<String> features) {
    Catalog catalog = timeline.catalog();
    return new FedPlan(
        catalog, Plan.compileWithTimes(catalog, features.stream().map(FeatureRef::parse).toList()));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose takes up the inner future.
  private CompletableFuture<byte[]> gatherAndAnswer(Read read, Gatherer.Ask ask, Ticket ticket) {
    return gatherer
        .gather(read.plan(), ask, read.query().asOf() != Times.NEVER, ticket)
        .thenCompose(
            others ->
                evaluators.onWorker(ticket, evaluator -> answer(evaluator, read, ask, others)))
        .thenCompose(answer -> answer);
  }

  /**
   * Completes with the answer in JSON, or refuses the lag that a model would by default. Never
   * blocks.
   *
   * @param sharedInstant see {@link Instants#sharedBy}
   */
  public CompletableFuture<byte[]> readFresh(Actor recipient, Query query, long sharedInstant) {
    return sharedInstant == Times.NEVER
        ? read(recipient, query, onAnyFreshCopy)
        : onAnyFreshCopy.on(
            query.entity(), sharedInstant, Json.bytes(new Order(recipient, query, sharedInstant)));
  }

  private CompletableFuture<byte[]> read(
      Actor recipient, Query query, ShardCall<byte[], byte[]> call) {
    return Instants.unlessUncommitted(
        timeline,
        query.asOf(),
        time -> call.on(query.entity(), time, Json.bytes(new Order(recipient, query, null))));
  }

  /** A time that is far from the clocks must not pass for now. */
  private void requireThePresent(long asOf) {
    long ahead = timeline.catalog().cluster().clock().farAhead(asOf);
    if (ahead != 0) {
      throw FurrowException.stale(
          LagCause.COPY, ClockHistory.describe(ahead) + ", so a read must name its event_time");
    }
  }

  private Feeds.Lag lagOfFeeds(Read read, Others others, long asOf) {
    return read.fed()
        .feeds()
        .lag(timeline.catalog(), read.store(), read.query().entity(), asOf)
        .worse(others.lag());
  }

  /** How far the slowest feed is behind the event time, as a score would have it of the present. */
  private long lag(Read read, Feeds.Lag feeds, long eventTime, long asOf) {
    long lag = CatalogFreshness.lag(timeline, asOf, feeds.micros());
    if (read.refusesLag() && Staleness.isTooStale(lag)) {
      throw stale(timeline, feeds, read.store(), asOf);
    }
    long earlier = Math.max(0, asOf - eventTime);
    return Math.max(
        feeds.at(eventTime, asOf, timeline.catalog()).micros(),
        Math.max(lag, feeds.missedLoad()) - earlier);
  }

  static FurrowException stale(Timeline timeline, Feeds.Lag feeds, ShardStore store, long asOf) {
    String advice = "; /v1/read answers despite lag, and says how much";
    // Under a crowd, the instant grows old while the request waits on a healthy copy.
    String cause =
        CatalogFreshness.isCurrent(timeline, store, 0)
            ? Instants.explainAge(timeline, store, asOf)
            : "this copy is not known to be current";
    return Staleness.isTooStale(feeds.micros())
            && (CatalogFreshness.isCurrent(timeline, store, 0)
                || CatalogFreshness.awaitsElection(timeline, store))
        ? FurrowException.stale(LagCause.FEED, feeds.describe() + advice).onEveryNode()
        : FurrowException.stale(LagCause.COPY, cause + advice);
  }

  private Gatherer.Ask choose(ShardStore store, Order order) {
    Query query = order.query();
    long shared = Objects.requireNonNullElse(order.sharedInstant(), Times.NEVER);
    long asOf = Instants.toRead(timeline, store, query.asOf(), shared);
    long eventTime = query.eventTime() == Times.NEVER ? asOf : query.eventTime();
    if (query.eventTime() == Times.NEVER && query.asOf() == Times.NEVER) {
      requireThePresent(asOf);
    }
    return new Gatherer.Ask(query.entity(), query.entities(), eventTime, asOf);
  }

  private CompletableFuture<byte[]> answer(
      Evaluator evaluator, Read read, Gatherer.Ask ask, Others others) {
    Query query = read.query();
    Plan plan = read.plan();
    long eventTime = ask.eventTime();
    long asOf = ask.asOf();
    Grant grant =
        new Grant(
            read.order().recipient(),
            Way.READ,
            Restrictions.on(timeline.catalog(), plan.refs()),
            asOf);
    Inputs inputs =
        Inputs.parse(plan, query.inputs(), query.floatTypes(), query.asOf() != Times.NEVER)
            .with(others.values());
    Values values =
        evaluator.read(
            plan, timeline.catalog(), read.store(), query.entity(), eventTime, asOf, inputs);
    List<Value> found =
        IntStream.range(0, plan.size())
            .mapToObj(
                i ->
                    new Value(
                        query.features().get(i),
                        values.boxed(i),
                        values.status(i),
                        values.eventTime(i),
                        values.acceptedAt(i),
                        values.isDegraded(i)))
            .toList();
    Feeds.Lag feeds = query.asOf() == Times.NEVER ? lagOfFeeds(read, others, asOf) : null;
    if (feeds != null && !grant.restrictions().isEmpty()) {
      var _ = lag(read, feeds, eventTime, asOf); // A refusal discloses nothing.
    }
    return new PlanGrants(disclosures, grant, timeline.catalog(), plan)
        .record(query.entity(), others)
        .thenApply(
            _ -> {
              long late = feeds == null ? 0 : feeds.at(eventTime, asOf, timeline.catalog()).late();
              Long lag = feeds == null ? null : lag(read, feeds, eventTime, asOf);
              return Json.bytes(
                  new Answer(
                      eventTime,
                      asOf,
                      lag == null ? null : lag / Times.MILLISECOND,
                      lag != null && Staleness.degrades(lag, late),
                      found));
            });
  }
}
