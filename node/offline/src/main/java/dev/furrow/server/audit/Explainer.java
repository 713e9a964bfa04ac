package dev.furrow.server.audit;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Restores;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.catalog.models.Predictor;
import dev.furrow.catalog.tables.GapStanding;
import dev.furrow.core.CompositeKey;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.Micros;
import dev.furrow.core.ReasonCode;
import dev.furrow.core.Times;
import dev.furrow.features.Inputs;
import dev.furrow.features.Plan;
import dev.furrow.features.PlanPart;
import dev.furrow.features.Status;
import dev.furrow.features.Values;
import dev.furrow.scorers.Scorer;
import dev.furrow.server.decisions.Decision;
import dev.furrow.server.decisions.Subjects;
import dev.furrow.server.http.Disclosures;
import dev.furrow.server.models.LoadedModel;
import dev.furrow.server.models.Models;
import dev.furrow.server.models.ReasonFinder;
import dev.furrow.server.node.Annex;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.server.serving.Evaluators;
import dev.furrow.server.serving.Gatherer;
import dev.furrow.server.serving.Others;
import dev.furrow.server.serving.PlanGrants;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.cfg.JsonNodeFeature;

/** Replays a decision beside its entity's rows, and says what has changed since. */
public final class Explainer {
  /**
   * @param others the plan's parts for each of the three replays, in the order of a {@link Line}
   * @param tables how many {@link RowsBehind} the explanation has
   */
  private record Question(
      Decision decision,
      Approvals approvals,
      int events,
      long now,
      List<Others> others,
      int tables) {}

  @JsonInclude(JsonInclude.Include.ALWAYS)
  private record Value(
      @Nullable Object value,
      Status status,
      @Micros long eventTime,
      @Micros long acceptedAt,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean degraded) {}

  /**
   * @param share what it added to the bias of a linear model, or to the log-odds of a logistic one
   * @param then what the model got
   * @param corrected the value for the same instant, as it is known today
   * @param now today's value
   */
  private record Line(
      String name,
      String feature,
      @Nullable Double share,
      Value then,
      Value corrected,
      Value now) {}

  /**
   * @param reproduced whether the replay gave the logged score and reasons, bit for bit
   * @param notReplayed why no score could be computed again
   * @param correctedScore what the same model makes of the corrected values
   * @param reasons all the adverse ones, if the manifest has any, whatever the request asked for
   * @param gaps those within its features' reach at its instant, whenever they were found
   * @param unconfirmedRestore the one that made all values degraded at its instant
   */
  private record Explanation(
      Decision decision,
      @Nullable String entityType,
      Approvals provenance,
      @Micros long now,
      @Nullable Double bias,
      boolean reproduced,
      @Nullable String notReplayed,
      @Nullable Double correctedScore,
      @Nullable List<ReasonCode> reasons,
      @Nullable List<ReasonCode> correctedReasons,
      List<Line> features,
      List<GapStanding> gaps,
      Restores.@Nullable Restore unconfirmedRestore,
      List<RowsBehind> rows) {}

  /** A copy of an evaluator's result, which its next call overwrites. */
  private record Replay(
      List<Value> values,
      @Nullable Double score,
      List<Double> shares,
      @Nullable List<ReasonCode> reasons) {
    boolean reproduces(Decision decision) {
      return Objects.equals(score, decision.score())
          && (decision.reasons() == null
              || (reasons != null && Collections.indexOfSubList(reasons, decision.reasons()) == 0));
    }
  }

  /**
   * What scores the replays. A decision outlives its model, and the features need none.
   *
   * @param absence why the model does not load
   */
  private record Judge(
      @Nullable Scorer scorer, @Nullable ReasonFinder reasons, @Nullable String absence) {
    static Judge of(LoadedModel model, @Nullable Throwable failure) {
      if (failure == null) {
        return new Judge(model.scorer(), model.reasons(), null);
      }
      FurrowException cause = FurrowException.of(failure);
      if (cause.code().retryable()) {
        throw cause;
      }
      return new Judge(null, null, cause.getMessage());
    }

    /** Null if there are none to be had, which must not keep the rest from being explained. */
    @Nullable List<ReasonCode> reasonsFor(double[] row, double score) {
      try {
        return reasons == null ? null : reasons.find(row, score, ReasonCode.MOST);
      } catch (FurrowException failure) {
        if (failure.code() != ErrorCode.REFUSED) {
          throw failure;
        }
        return null;
      }
    }
  }

  /** Keeps a decimal's trailing zeros. */
  private static final ObjectReader EXACT =
      Json.MAPPER.reader().without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

  private final Timeline timeline;
  private final Annex annex;
  private final Evaluators evaluators;
  private final Gatherer gatherer;
  private final ShardCall<byte[], byte[]> inShard;
  private final ShardCall<byte[], byte[]> rowsOfPart;

  public Explainer(
      Timeline timeline,
      Annex annex,
      ShardCalls calls,
      Workers workers,
      Models models,
      Evaluators evaluators,
      Gatherer gatherer) {
    this.timeline = timeline;
    this.annex = annex;
    this.evaluators = evaluators;
    this.gatherer = gatherer;
    rowsOfPart =
        calls.cancellable(
            "explain-part",
            ShardCalls.Pace.BACKGROUND,
            (_, store, body, ticket) ->
                workers
                    .heavy()
                    .run(
                        ticket,
                        () ->
                            Json.bytes(
                                RowsBehind.of(
                                    timeline.catalog(),
                                    store,
                                    Json.read(body, RowsBehind.Order.class)))));
    inShard =
        calls.async(
            "explain",
            ShardCalls.Pace.BACKGROUND,
            (_, store, body) -> {
              Question question = Json.read(body, Question.class);
              return models
                  .get(versionToReplay(timeline.catalog(), question.decision()))
                  .handle(Judge::of)
                  .thenApplyAsync(
                      judge -> Json.bytes(explainHere(store, question, judge)), workers.heavy());
            });
  }

  /** The explanation of an answered decision, in JSON, with this many rows of each table. */
  byte[] explain(Decision decision, int events, Disclosures disclosures, Disclosures.Grant grant) {
    // Another node may have made the decision at an instant that this one has yet to hear of.
    long now =
        timeline.time() >= decision.asOf() ? timeline.time() : Futures.await(timeline.barrier());
    Catalog catalog = timeline.catalog();
    Plan plan = Plan.compileWithTimes(catalog, versionToReplay(catalog, decision).spec());
    List<Others> others =
        Futures.awaitAll(
            List.of(
                gather(plan, decision, decision.asOf(), decision.asOf()),
                gather(plan, decision, decision.asOf(), now).exceptionally(Explainer::noneIfGone),
                gather(plan, decision, now, now).exceptionally(Explainer::noneIfGone)));
    int tables =
        (int) plan.tableIds().count()
            + plan.parts().stream()
                .mapToInt(part -> catalog.tablesBehind(part.refs()).size())
                .sum();
    // Not beside the shard, where a wait for the annex would hold a thread that scores need.
    Approvals approvals =
        Approvals.of(catalog.model(decision.model()), decision, annex.wholeResults());
    Question question = new Question(decision, approvals, events, now, others, tables);
    byte[] explanation = Futures.await(inShard.on(decision.entity(), now, Json.bytes(question)));
    new PlanGrants(disclosures, grant, catalog, plan)
        .recordAll(
            Stream.of(decision.entity()),
            others.stream().filter(one -> !areGone(plan, one)).toList());
    return plan.hasParts() ? withRowsOfParts(explanation, plan, question) : explanation;
  }

  /** Logs the reasons of one version's decisions under the keys that they read. */
  void discloseReasons(List<Decision> alike, Disclosures disclosures, Disclosures.Grant grant) {
    if (grant.restrictions().isEmpty()) {
      return;
    }
    Catalog catalog = timeline.catalog();
    Plan plan = Plan.compile(catalog, versionToReplay(catalog, alike.getFirst()).spec());
    List<Others> others = new ArrayList<>();
    for (Decision decision : plan.hasParts() ? alike : List.<Decision>of()) {
      try {
        others.add(
            Futures.await(gather(plan, decision, decision.asOf(), decision.asOf()))
                .withoutValues());
      } catch (FurrowException e) {
        if (e.code().retryable()) {
          throw e;
        }
        // Its links can no longer be followed, as after an erasure, so only its subject is known.
        disclosures.recordAll(grant, Stream.of(decision.entity()));
      }
    }
    new PlanGrants(disclosures, grant, catalog, plan)
        .recordAll(alike.stream().map(Decision::entity), others);
  }

  private CompletableFuture<Others> gather(
      Plan plan, Decision decision, long eventTime, long asOf) {
    return gatherer.gatherElsewhere(
        plan,
        new Gatherer.Ask(decision.entity(), decision.entities(), eventTime, asOf),
        Ticket.current());
  }

  private static Others noneIfGone(Throwable failure) {
    FurrowException.of(failure).rethrowUnless(ErrorCode.GONE);
    return Others.NONE;
  }

  /** A later change may uncover a row that is gone, though the decision's own are kept. */
  private static Replay blankIfGone(Plan plan, Supplier<Replay> replay) {
    try {
      return replay.get();
    } catch (FurrowException e) {
      e.rethrowUnless(ErrorCode.GONE);
      var none = new Value(null, Status.NOT_AVAILABLE, Times.NEVER, Times.NEVER, false);
      return new Replay(Collections.nCopies(plan.size(), none), null, List.of(), null);
    }
  }

  private static boolean areGone(Plan plan, Others others) {
    return plan.hasParts() && others.values().parts().isEmpty();
  }

  private static Others requireFound(Plan plan, Others others) {
    if (areGone(plan, others)) {
      throw FurrowException.gone("a part needs rows that are gone");
    }
    return others;
  }

  /** Adds the rows of each key that the decision read besides its subject's. */
  private byte[] withRowsOfParts(byte[] explanation, Plan plan, Question question) {
    JsonNode whole = EXACT.readTree(explanation);
    long then = question.decision().asOf();
    for (int number = 0; number < plan.parts().size(); number++) {
      PlanPart part = plan.parts().get(number);
      if (question.others().getFirst().keys().get(number) instanceof EntityKey key) {
        var whose =
            new RowsBehind.Whose(
                CompositeKey.typeOf(part.keyColumns()),
                key,
                part.link() == null ? null : part.link().feature(),
                part.ago().isNone() ? null : part.ago());
        for (var read : byTimeRead(part, then).entrySet()) {
          var order =
              new RowsBehind.Order(
                  key,
                  whose,
                  read.getValue(),
                  read.getKey(),
                  then,
                  question.now(),
                  question.events(),
                  question.tables());
          byte[] rows = Futures.await(rowsOfPart.on(key, question.now(), Json.bytes(order)));
          EXACT.readTree(rows).forEach(whole.withArrayProperty("rows")::add);
        }
      }
    }
    return Json.bytes(whole);
  }

  private Map<Long, List<FeatureRef>> byTimeRead(PlanPart part, long asOf) {
    Map<Long, List<FeatureRef>> refs = new LinkedHashMap<>();
    for (int i = 0; i < part.refs().size(); i++) {
      long time = part.readAt(part.calendarOf().get(i), timeline.catalog(), asOf, asOf);
      refs.computeIfAbsent(time, _ -> new ArrayList<>()).add(part.refs().get(i));
    }
    return refs;
  }

  private Explanation explainHere(ShardStore store, Question question, Judge judge) {
    Catalog catalog = timeline.catalog();
    Decision decision = question.decision();
    ModelSpec spec = versionToReplay(catalog, decision).spec();
    Plan plan = Plan.compileWithTimes(catalog, spec);
    long now = plan.hasParts() ? question.now() : store.readableAt();
    Inputs inputs = Inputs.parse(plan, decision.inputs(), true);
    Iterator<Others> others = question.others().iterator();
    BiFunction<Long, Long, Replay> replay =
        (eventTime, acceptedBy) ->
            copy(
                evaluators
                    .ofWorker()
                    .read(
                        plan,
                        catalog,
                        store,
                        decision.entity(),
                        eventTime,
                        acceptedBy,
                        inputs.with(requireFound(plan, others.next()).values())),
                judge);
    Replay then = replay.apply(decision.asOf(), decision.asOf());
    Replay corrected = blankIfGone(plan, () -> replay.apply(decision.asOf(), now));
    Replay today = blankIfGone(plan, () -> replay.apply(now, now));
    List<Line> lines =
        IntStream.range(0, plan.size())
            .mapToObj(
                i ->
                    new Line(
                        spec.features().get(i).label(),
                        plan.refs().get(i).toString(),
                        then.shares().isEmpty() ? null : then.shares().get(i),
                        then.values().get(i),
                        corrected.values().get(i),
                        today.values().get(i)))
            .toList();
    return new Explanation(
        decision,
        new Subjects(catalog).of(decision).orElse(null),
        question.approvals(),
        now,
        spec.model() instanceof Predictor.Weighted weighted ? weighted.bias() : null,
        judge.absence() == null && then.reproduces(decision),
        judge.absence(),
        corrected.score(),
        then.reasons(),
        corrected.reasons(),
        lines,
        gapsBehind(catalog, spec, decision.asOf(), now),
        catalog.restores().unconfirmedAt(decision.asOf()),
        RowsBehind.of(
            catalog,
            store,
            new RowsBehind.Order(
                decision.entity(),
                null,
                plan.hasParts() ? plan.ownFeatures(catalog) : spec.refs(),
                decision.asOf(),
                decision.asOf(),
                now,
                question.events(),
                question.tables())));
  }

  /** Each as the decision met it, or, if it was found later, as it is now. */
  private static List<GapStanding> gapsBehind(
      Catalog catalog, ModelSpec spec, long asOf, long now) {
    return Stream.concat(
            catalog.gapsBehind(spec.refs(), asOf, asOf).stream(),
            catalog.gapsBehind(spec.refs(), asOf, now).stream()
                .filter(gap -> gap.openedAt() > asOf))
        .toList();
  }

  private static Replay copy(Values values, Judge judge) {
    Scorer scorer = judge.scorer();
    List<Value> copies =
        IntStream.range(0, values.size())
            .mapToObj(
                i ->
                    new Value(
                        values.boxed(i),
                        values.status(i),
                        values.eventTime(i),
                        values.acceptedAt(i),
                        values.isDegraded(i)))
            .toList();
    if (scorer == null || values.firstNotAvailable() >= 0) {
      return new Replay(copies, null, List.of(), null);
    }
    double score = scorer.scoreOrNaN(values.numbers());
    return new Replay(
        copies,
        Double.isFinite(score) ? score : null,
        scorer.shares(values),
        judge.reasonsFor(values.numbers(), score));
  }

  /** A decision can be logged after a recovery that lost the rows and versions of its instant. */
  static ModelVersion versionToReplay(Catalog catalog, Decision decision) {
    catalog.cluster().requireKnown(decision.asOf());
    return catalog.model(decision.model()).version(Objects.requireNonNull(decision.version()));
  }
}
