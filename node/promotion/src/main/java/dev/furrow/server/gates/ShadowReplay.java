package dev.furrow.server.gates;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.catalog.models.Staleness;
import dev.furrow.core.Durations;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.LagCause;
import dev.furrow.core.rows.FloatType;
import dev.furrow.features.Evaluator;
import dev.furrow.features.Inputs;
import dev.furrow.features.Plan;
import dev.furrow.features.Values;
import dev.furrow.server.audit.DecisionFilter;
import dev.furrow.server.audit.DecisionSearch;
import dev.furrow.server.audit.LogPage;
import dev.furrow.server.decisions.Decision;
import dev.furrow.server.decisions.DecisionId;
import dev.furrow.server.gates.RequestTrial.Cause;
import dev.furrow.server.models.Feeds;
import dev.furrow.server.models.LoadedModel;
import dev.furrow.server.models.Models;
import dev.furrow.server.node.Rerouting;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.server.serving.Evaluators;
import dev.furrow.server.serving.Gatherer;
import dev.furrow.server.serving.Interruptions;
import dev.furrow.server.serving.Others;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Puts logged requests to a model version, each in its shard and at its own instant. */
public final class ShadowReplay {
  private static final int REQUESTS_PER_CALL = 500;
  private static final int VALUES_PER_CALL = 100_000;
  private static final int GATHERED_AT_ONCE = 10_000;
  private static final long SLICE_NANOS = Duration.ofMillis(250).toNanos();

  /** A logged request, and its place among those that are replayed together. */
  private record Asked(
      EntityKey entity,
      long time,
      @Nullable JsonNode inputs,
      @Nullable Map<String, FloatType> floatTypes,
      Others others,
      int index,
      boolean withoutFeatures) {}

  private record Order(String model, int version, long snapshot, List<Asked> requests) {}

  private final Timeline timeline;
  private final DecisionSearch log;
  private final Evaluators evaluators;
  private final Gatherer gatherer;
  private final ShardCall<byte[], byte[]> inShard;

  public ShadowReplay(
      Timeline timeline,
      ShardCalls calls,
      Workers workers,
      Models models,
      Evaluators evaluators,
      Gatherer gatherer,
      DecisionSearch log) {
    this.gatherer = gatherer;
    this.timeline = timeline;
    this.log = log;
    this.evaluators = evaluators;
    inShard =
        calls.cancellable(
            "shadow",
            ShardCalls.Pace.BACKGROUND,
            (_, store, body, ticket) -> {
              Order order = Json.read(body, Order.class);
              return models
                  .get(versionOf(order))
                  .thenCompose(
                      model ->
                          workers
                              .background()
                              .run(ticket, () -> Json.bytes(replayHere(store, model, order))));
            });
  }

  LogPage<Decision> requests(DecisionFilter filter, @Nullable DecisionId cursor, int limit) {
    return log.find(filter, cursor, limit);
  }

  /**
   * One trial for each request, in order.
   *
   * @param withFeatures how many of the first keep their features
   */
  List<RequestTrial> replay(
      ModelVersion version,
      List<Decision> requests,
      int withFeatures,
      long snapshot,
      Ticket ticket) {
    RequestTrial[] trials = new RequestTrial[requests.size()];
    Plan plan = Plan.compile(timeline.catalog(), version.spec());
    Model model = timeline.catalog().model(version.spec().name());
    Map<Long, List<Integer>> soundByTolerance = new HashMap<>();
    for (int i = 0; i < trials.length; i++) {
      try {
        Decision request = requests.get(i);
        askOf(request).requireKeys(plan);
        var _ = Inputs.parse(plan, request.inputs(), request.floatTypes(), /* isReplay= */ false);
        soundByTolerance
            .computeIfAbsent(model.toleratedLag(version, request.asOf()), _ -> new ArrayList<>())
            .add(i);
      } catch (FurrowException e) {
        trials[i] = RequestTrial.failed(e, null);
      }
    }
    int most = Math.min(GATHERED_AT_ONCE, Gatherer.maxRows(plan));
    soundByTolerance.forEach(
        (tolerated, sound) -> {
          for (int from = 0; from < sound.size(); from += most) {
            List<Integer> some = sound.subList(from, Math.min(sound.size(), from + most));
            replay(
                version,
                gather(plan, tolerated, requests, some, withFeatures, snapshot, ticket),
                snapshot,
                ticket,
                trials);
          }
        });
    return List.of(trials);
  }

  private static Gatherer.Ask askOf(Decision request) {
    return new Gatherer.Ask(request.entity(), request.entities(), request.asOf(), request.asOf());
  }

  /** Like the rest of a trial, the parts are read twice, and the faster counts. */
  private List<Asked> gather(
      Plan plan,
      long tolerated,
      List<Decision> requests,
      List<Integer> some,
      int withFeatures,
      long snapshot,
      Ticket ticket) {
    List<Gatherer.Ask> asks = some.stream().map(requests::get).map(ShadowReplay::askOf).toList();
    List<Others> first = gatherer.forTrial(plan, asks, snapshot, tolerated, ticket);
    List<Others> second = gatherer.forTrial(plan, asks, snapshot, tolerated, ticket);
    List<Asked> gathered = new ArrayList<>();
    for (int i = 0; i < some.size(); i++) {
      Decision request = requests.get(some.get(i));
      Others faster = (first.get(i).nanos() <= second.get(i).nanos() ? first : second).get(i);
      gathered.add(
          new Asked(
              request.entity(),
              request.asOf(),
              request.inputs(),
              request.floatTypes(),
              faster,
              some.get(i),
              some.get(i) >= withFeatures));
    }
    return gathered;
  }

  private void replay(
      ModelVersion version,
      List<Asked> requests,
      long snapshot,
      Ticket ticket,
      RequestTrial[] trials) {
    Rerouting.call(
        timeline,
        map -> {
          replay(
              version,
              requests.stream()
                  .collect(Collectors.groupingBy(asked -> map.shardOf(asked.entity()))),
              snapshot,
              ticket,
              trials);
          return trials;
        });
  }

  private void replay(
      ModelVersion version,
      Map<Integer, List<Asked>> byShard,
      long snapshot,
      Ticket ticket,
      RequestTrial[] trials) {
    int most = Math.clamp(VALUES_PER_CALL / version.spec().features().size(), 1, REQUESTS_PER_CALL);
    // One call at a time, so that the replay does not slow itself and then blame the model.
    byShard.forEach(
        (shard, all) -> {
          for (int done = 0; done < all.size(); ) {
            ticket.check();
            List<Asked> some = all.subList(done, Math.min(all.size(), done + most));
            Order order = new Order(version.spec().name(), version.version(), snapshot, some);
            byte[] answers = Futures.await(inShard.on(shard, snapshot, Json.bytes(order)));
            for (RequestTrial trial : Json.read(answers, RequestTrial[].class)) {
              trials[all.get(done++).index()] = trial;
            }
          }
        });
  }

  /**
   * Tries the first requests, as many as a slice of time allows. Each runs twice and the faster
   * counts, which leaves out warm-up and preemption.
   */
  private List<RequestTrial> replayHere(ShardStore store, LoadedModel model, Order order) {
    long began = System.nanoTime();
    List<RequestTrial> first = new ArrayList<>();
    do {
      first.add(attempt(store, model, order.requests().get(first.size()), order));
    } while (first.size() < order.requests().size() && System.nanoTime() - began < SLICE_NANOS);
    List<RequestTrial> second =
        order.requests().stream()
            .limit(first.size())
            .map(asked -> attempt(store, model, asked, order))
            .toList();

    return IntStream.range(0, first.size())
        .mapToObj(i -> (first.get(i).nanos() <= second.get(i).nanos() ? first : second).get(i))
        .toList();
  }

  private RequestTrial attempt(ShardStore store, LoadedModel model, Asked asked, Order order) {
    long start = System.nanoTime();
    FurrowException lag = null;
    try {
      Plan plan = model.plan();
      Catalog catalog = timeline.catalog();
      Evaluator evaluator = evaluators.ofWorker();
      Values values =
          evaluator.train(
              plan,
              catalog,
              store,
              asked.entity(),
              asked.time(),
              order.snapshot(),
              Inputs.parse(plan, asked.inputs(), asked.floatTypes(), /* isReplay= */ false)
                  .with(asked.others().values()));
      lag =
          excessLag(
              store,
              model
                  .feeds()
                  .ofTrainingRow(
                      evaluator, catalog, store, asked.entity(), asked.time(), order.snapshot()),
              asked,
              order);
      if (values.firstNotAvailable() >= 0) {
        FeatureRef ref = plan.refs().get(values.firstNotAvailable());
        boolean isGap =
            catalog.findOpenGap(ref, asked.time(), asked.time()) != null
                || catalog.findOpenGap(ref, asked.time(), order.snapshot()) != null;
        return RequestTrial.refused(
            isGap ? Cause.FEED : Cause.HISTORY, ref + " is not available", lag);
      }
      if (versionOf(order).spec().unknownEntity() == ModelSpec.UnknownEntity.REFUSE
          && !evaluator.knows(plan, catalog, store, asked.entity(), asked.time())) {
        return RequestTrial.refused(
            Cause.UNKNOWN_KEY,
            "no table had a row of the entity, and this version has `unknown_entity: refuse`",
            lag);
      }
      double score = model.scorer() == null ? Double.NaN : model.scorer().score(values);
      long nanos = System.nanoTime() - start + asked.others().nanos();
      boolean known = evaluator.knows(plan, catalog, store, asked.entity(), order.snapshot());
      return new RequestTrial(
              asked.withoutFeatures() ? null : numbers(values),
              score,
              known,
              nanos,
              null,
              null,
              null,
              null)
          .withLag(lag);
    } catch (FurrowException e) {
      return RequestTrial.failed(e, lag);
    }
  }

  private @Nullable FurrowException excessLag(
      ShardStore store, Feeds.Lag own, Asked asked, Order order) {
    long tolerated =
        timeline.catalog().model(order.model()).toleratedLag(versionOf(order), asked.time());
    Feeds.Lag others = asked.others().lag();
    Feeds.Lag lag = own.worse(others);
    if (!Staleness.isTooStale(lag.micros(), tolerated)) {
      return null;
    }
    String text =
        "%s was over %s behind"
            .formatted(
                lag.table().isEmpty() ? "the cluster's time" : lag.table(),
                Durations.formatMicros(tolerated));
    FurrowException stale = FurrowException.stale(LagCause.FEED, text);
    return Interruptions.excuse(
            timeline.catalog(), store, asked.entity(), asked.time(), lag, others, tolerated)
        ? Interruptions.blamedIn(stale)
        : stale;
  }

  private ModelVersion versionOf(Order order) {
    return timeline.catalog().model(order.model()).version(order.version());
  }

  private static double[] numbers(Values values) {
    double[] numbers = new double[values.size()];
    Arrays.setAll(
        numbers,
        i ->
            values.type(i).equals(FieldType.STRING) && values.isPresent(i)
                ? Observations.code(values.text(i).getBytes(UTF_8))
                : values.number(i));
    return numbers;
  }
}
