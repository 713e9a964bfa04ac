package dev.furrow.server.gates;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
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
import dev.furrow.server.models.LoadedModel;
import dev.furrow.server.models.Models;
import dev.furrow.server.node.Rerouting;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.server.serving.DraftViews;
import dev.furrow.server.serving.Evaluators;
import dev.furrow.server.serving.Gatherer;
import dev.furrow.server.serving.Others;
import dev.furrow.server.serving.Refusals;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Puts logged requests to a model version, each in its shard and at its own instant. */
public final class ShadowReplay {
  /** How far back traffic counts as live. */
  static final Duration RECENT = Duration.ofDays(7);

  private static final String GONE = "what it read is gone";
  private static final int MAX_REQUESTS = 100_000;
  private static final int REQUESTS_PER_CALL = 500;
  private static final int GATHERED_AT_ONCE = 10_000;
  private static final long SLICE_NANOS = Duration.ofMillis(250).toNanos();

  /**
   * What became of one request.
   *
   * @param features null if it failed, or lies beyond the sample
   * @param score NaN if it failed, or the model is external
   * @param known whether a table has a row of its entity at the snapshot, as for a holdout's rows
   */
  record Trial(
      double @Nullable [] features,
      double score,
      boolean known,
      long nanos,
      @Nullable String error) {
    /** The cluster's trouble is not the model's, and is thrown on. */
    static Trial failed(FurrowException failure) {
      if (failure.code().retryable()) {
        throw failure;
      }
      return new Trial(
          null,
          Double.NaN,
          false,
          0,
          failure.code() == ErrorCode.GONE ? GONE : Refusals.withoutValues(failure));
    }

    /** Such a request says nothing of the model. */
    boolean wasSkipped() {
      return GONE.equals(error);
    }

    static String commonestError(List<Trial> trials) {
      Map<String, Long> counts =
          trials.stream()
              .map(Trial::error)
              .filter(Objects::nonNull)
              .collect(Collectors.groupingBy(error -> error, TreeMap::new, Collectors.counting()));
      return counts.entrySet().stream()
          .max(Map.Entry.comparingByValue())
          .map(Map.Entry::getKey)
          .orElse("");
    }
  }

  /** A logged request, and its place among all those of the run. */
  private record Asked(
      EntityKey entity,
      long time,
      @Nullable JsonNode inputs,
      @Nullable Map<String, FloatType> floatTypes,
      Others others,
      int index) {}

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
        calls.async(
            "shadow",
            ShardCalls.Pace.BACKGROUND,
            (_, store, body) -> {
              Order order = Json.read(body, Order.class);
              return models
                  .get(versionOf(order))
                  .thenApplyAsync(
                      model -> Json.bytes(replayHere(store, model, order)), workers.background());
            });
  }

  /**
   * The model's newest live requests. Refused ones count, or a model's first version could never be
   * tried; but not those that were malformed.
   */
  List<Decision> recentRequests(String model, Set<String> callers, int atLeast, long snapshot) {
    long first = timeline.catalog().model(model).versions().getFirst().registeredAt();
    TimeRange times = new TimeRange(Math.max(snapshot - Times.of(RECENT), first), snapshot + 1);
    return requests(model, callers, null, times, atLeast);
  }

  /** The same within any times, and if {@code served} is given, only those of one version. */
  List<Decision> requests(
      String model,
      Set<String> callers,
      DecisionFilter.@Nullable Served served,
      TimeRange times,
      int atLeast) {
    int wanted = Math.clamp(atLeast, Observations.SAMPLE_ROWS, MAX_REQUESTS);
    DecisionFilter live =
        new DecisionFilter(
            model, null, null, null, EnumSet.allOf(Decision.Outcome.class), times, callers, served);
    List<Decision> requests = new ArrayList<>();
    DecisionId cursor = null;
    do {
      LogPage<Decision> page = log.find(live, cursor, wanted - requests.size());
      page.entries().stream().filter(decision -> !decision.wasMalformed()).forEach(requests::add);
      cursor = page.next();
    } while (cursor != null && requests.size() < wanted);
    return requests;
  }

  /** One trial for each request, in order. */
  List<Trial> replay(ModelVersion version, List<Decision> requests, long snapshot, Ticket ticket) {
    Trial[] trials = new Trial[requests.size()];
    Plan plan = Plan.compile(timeline.catalog(), version.spec());
    List<Integer> sound = new ArrayList<>();
    for (int i = 0; i < trials.length; i++) {
      try {
        askOf(requests.get(i)).requireKeys(plan);
        sound.add(i);
      } catch (FurrowException e) {
        trials[i] = Trial.failed(e);
      }
    }
    int most = Math.min(GATHERED_AT_ONCE, Gatherer.maxRows(plan));
    for (int from = 0; from < sound.size(); from += most) {
      List<Integer> some = sound.subList(from, Math.min(sound.size(), from + most));
      replay(version, gather(plan, requests, some, snapshot, ticket), snapshot, ticket, trials);
    }
    return List.of(trials);
  }

  private static Gatherer.Ask askOf(Decision request) {
    return new Gatherer.Ask(request.entity(), request.entities(), request.asOf(), request.asOf());
  }

  /** Like the rest of a trial, the parts are read twice, and the faster counts. */
  private List<Asked> gather(
      Plan plan, List<Decision> requests, List<Integer> some, long snapshot, Ticket ticket) {
    List<Gatherer.Ask> asks = some.stream().map(requests::get).map(ShadowReplay::askOf).toList();
    List<Others> first = gatherer.forTraining(plan, asks, snapshot, DraftViews.NONE, ticket);
    List<Others> second = gatherer.forTraining(plan, asks, snapshot, DraftViews.NONE, ticket);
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
              some.get(i)));
    }
    return gathered;
  }

  private void replay(
      ModelVersion version, List<Asked> requests, long snapshot, Ticket ticket, Trial[] trials) {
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
      Trial[] trials) {
    // One call at a time, so that the replay does not slow itself and then blame the model.
    byShard.forEach(
        (shard, all) -> {
          for (int done = 0; done < all.size(); ) {
            ticket.check();
            List<Asked> some = all.subList(done, Math.min(all.size(), done + REQUESTS_PER_CALL));
            Order order = new Order(version.spec().name(), version.version(), snapshot, some);
            byte[] answers = Futures.await(inShard.on(shard, snapshot, Json.bytes(order)));
            for (Trial trial : Json.read(answers, Trial[].class)) {
              trials[all.get(done++).index()] = trial;
            }
          }
        });
  }

  /**
   * Tries the first requests, as many as a slice of time allows. Each runs twice and the faster
   * counts, which leaves out warm-up and preemption.
   */
  private List<Trial> replayHere(ShardStore store, LoadedModel model, Order order) {
    long began = System.nanoTime();
    List<Trial> first = new ArrayList<>();
    do {
      first.add(attempt(store, model, order.requests().get(first.size()), order));
    } while (first.size() < order.requests().size() && System.nanoTime() - began < SLICE_NANOS);
    List<Trial> second =
        order.requests().stream()
            .limit(first.size())
            .map(asked -> attempt(store, model, asked, order))
            .toList();

    return IntStream.range(0, first.size())
        .mapToObj(i -> (first.get(i).nanos() <= second.get(i).nanos() ? first : second).get(i))
        .toList();
  }

  private Trial attempt(ShardStore store, LoadedModel model, Asked asked, Order order) {
    long start = System.nanoTime();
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
      if (values.firstNotAvailable() >= 0) {
        throw FurrowException.refused(
            plan.refs().get(values.firstNotAvailable()) + " is not available");
      }
      if (versionOf(order).spec().unknownEntity() == ModelSpec.UnknownEntity.REFUSE
          && !evaluator.knows(plan, catalog, store, asked.entity(), asked.time())) {
        throw FurrowException.refused(
            "no table had a row of the entity, and this version has `unknown_entity: refuse`");
      }
      double score = model.scorer() == null ? Double.NaN : model.scorer().score(values);
      long nanos = System.nanoTime() - start + asked.others().nanos();
      boolean known = evaluator.knows(plan, catalog, store, asked.entity(), order.snapshot());
      return new Trial(
          asked.index() < Observations.SAMPLE_ROWS ? numbers(values) : null,
          score,
          known,
          nanos,
          null);
    } catch (FurrowException e) {
      return Trial.failed(e);
    }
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
