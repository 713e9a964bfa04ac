package dev.furrow.server.scoresets;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.catalog.models.ScoreSet;
import dev.furrow.catalog.models.Staleness;
import dev.furrow.core.Bytes;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.ReasonCode;
import dev.furrow.core.ShardMap;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.features.Evaluator;
import dev.furrow.features.Inputs;
import dev.furrow.features.Plan;
import dev.furrow.features.Values;
import dev.furrow.server.models.Feeds;
import dev.furrow.server.models.LoadedModel;
import dev.furrow.server.models.Models;
import dev.furrow.server.node.Rerouting;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.FairPool;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.server.serving.Assessment;
import dev.furrow.server.serving.Evaluators;
import dev.furrow.server.serving.Gatherer;
import dev.furrow.server.serving.Instants;
import dev.furrow.server.serving.Others;
import dev.furrow.server.serving.Refusals;
import dev.furrow.server.training.Labels;
import dev.furrow.server.training.Share;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Scores many keys inside their shards, on threads that yield to live requests. Only scores travel.
 */
final class SetScorer {
  /**
   * @param rows decodes the keys' rows, in order
   * @param others what was gathered for each; empty if the plan has no parts
   */
  record Scored(Supplier<List<ScoredRow>> rows, List<Others> others) {}

  private final Timeline timeline;
  private final FairPool threads;
  private final Models models;
  private final Evaluators evaluators;
  private final Gatherer gatherer;
  private final ShardCall<byte[], byte[]> inShard;

  SetScorer(
      Timeline timeline,
      ShardCalls calls,
      Workers workers,
      Models models,
      Evaluators evaluators,
      Gatherer gatherer) {
    this.timeline = timeline;
    this.threads = workers.background();
    this.models = models;
    this.evaluators = evaluators;
    this.gatherer = gatherer;
    inShard = calls.cancellable("score-set", ShardCalls.Pace.BACKGROUND, this::scoreHere);
  }

  /** Waits for the shards. */
  Scored score(ScoreSet set, Plan plan, RowBatch keys, Ticket ticket) {
    List<Others> found = plan.hasParts() ? gather(set, plan, keys, ticket) : List.of();
    return Rerouting.call(timeline, map -> score(map, set, keys, found, ticket));
  }

  private Scored score(
      ShardMap map, ScoreSet set, RowBatch keys, List<Others> found, Ticket ticket) {
    List<Share> shares = Share.of(keys, map);
    byte[] head = Json.bytes(set);
    List<byte[]> answers =
        Share.askAll(
            shares,
            ticket,
            share -> inShard.on(share.shard(), set.asOf(), share.request(head, keys, found)));
    return new Scored(() -> inOrder(shares, answers, keys.size()), found);
  }

  private static List<ScoredRow> inOrder(List<Share> shares, List<byte[]> answers, int count) {
    ScoredRow[] rows = new ScoredRow[count];
    for (int i = 0; i < shares.size(); i++) {
      Bytes.Reader answer = new Bytes.Reader(answers.get(i));
      for (int row : shares.get(i).rows()) {
        rows[row] = ScoredRow.readFrom(answer);
      }
    }
    return List.of(rows);
  }

  private List<Others> gather(ScoreSet set, Plan plan, RowBatch keys, Ticket ticket) {
    List<Gatherer.Ask> asks =
        Labels.asks(plan, keys).stream()
            .map(ask -> new Gatherer.Ask(ask.entity(), ask.entities(), set.eventTime(), set.asOf()))
            .toList();
    return gatherer.forScoreSet(plan, asks, set.asOf(), ticket);
  }

  private CompletableFuture<byte[]> scoreHere(
      int shard, ShardStore store, byte[] body, Ticket ticket) {
    Bytes.Reader in = new Bytes.Reader(body);
    ScoreSet set = Json.read(in.sized(), ScoreSet.class);
    return models
        .get(set.versionIn(timeline.catalog()))
        .thenCompose(model -> threads.run(ticket, () -> new Work(set, model, store, in)))
        .thenCompose(
            work ->
                threads
                    .runInSlices(ticket, work.keys.size(), work::scoreRow)
                    .thenApply(_ -> work.out.toArray()));
  }

  /** One share, and its rows so far. */
  private final class Work {
    final RowBatch keys;
    final Bytes.Writer out = new Bytes.Writer();
    private final Catalog catalog = timeline.catalog();
    private final ScoreSet set;
    private final LoadedModel model;
    private final ShardStore store;
    private final Bytes.Reader gathered;
    private final long toleratedLag;
    private final boolean refusesUnknown;

    Work(ScoreSet set, LoadedModel model, ShardStore store, Bytes.Reader share) {
      this.set = set;
      this.model = model;
      this.store = store;
      // The node that asks may have seen the instant, and not yet heard that it was lost.
      Instants.requireAnswerable(timeline, set.asOf());
      keys = RowBatch.decode(share.sized());
      gathered = new Bytes.Reader(share.sized());
      ModelVersion version = set.versionIn(catalog);
      toleratedLag = catalog.model(set.model()).toleratedLag(version, set.asOf());
      refusesUnknown = version.spec().unknownEntity() == ModelSpec.UnknownEntity.REFUSE;
    }

    void scoreRow(int row) {
      try {
        scoreKept(row);
      } catch (FurrowException e) {
        // History that is lacking is lacking for every key.
        if (!Refusals.isOfOneRow(e) || e instanceof Assessment.NotAvailable) {
          throw e;
        }
        String refusal = e.code().code() + ": " + e.getMessage();
        new ScoredRow(Double.NaN, false, false, false, refusal, List.of()).writeTo(out);
      }
    }

    private void scoreKept(int row) {
      Evaluator evaluator = evaluators.ofWorker();
      Plan plan = model.plan();
      EntityKey key = keys.entity(row);
      Others others = plan.hasParts() ? Others.readFrom(gathered) : Others.NONE;
      Inputs inputs = new Inputs(keys, row, others.values());
      Values values =
          evaluator.read(plan, catalog, store, key, set.eventTime(), set.asOf(), inputs);
      Assessment.NotAvailable.refuseAny(values, plan, catalog, set.eventTime(), set.asOf());
      boolean unknown = !evaluator.knows(plan, catalog, store, key, set.asOf());
      Feeds.Lag lag =
          model
              .feeds()
              .replayedLag(catalog, store, key, set.asOf())
              .worse(others.lag())
              .at(set.eventTime(), set.asOf(), catalog);
      boolean degraded = values.isDegraded() || Staleness.degrades(lag.micros(), lag.late());
      boolean unknownOther = !others.values().unknownTypes(plan).isEmpty();
      judge(
              values,
              Staleness.isTooStale(lag.micros(), toleratedLag),
              degraded,
              unknown,
              unknownOther)
          .writeTo(out);
    }

    /** What is wrong with one key must not cost millions of others their scores. */
    private ScoredRow judge(
        Values values,
        boolean stale,
        boolean degraded,
        boolean unknownSubject,
        boolean unknownOther) {
      boolean unknown = unknownSubject || unknownOther;
      String refusal = "no table has the key, and the model has `unknown_entity: refuse`";
      if (!(unknownSubject && refusesUnknown)) {
        try {
          double score = Objects.requireNonNull(model.scorer()).score(values);
          if (Double.isFinite(score)) {
            return new ScoredRow(score, stale, degraded, unknown, "", reasons(values, score));
          }
          refusal = "the model gave the score " + score;
        } catch (FurrowException failure) {
          if (failure.code() != ErrorCode.REFUSED) {
            throw failure;
          }
          refusal = "the model failed on these values, or at a reason's baseline";
        }
      }
      return new ScoredRow(Double.NaN, stale, degraded, unknown, refusal, List.of());
    }

    private List<ReasonCode> reasons(Values values, double score) {
      return set.reasons() == 0
          ? List.of()
          : Objects.requireNonNull(model.reasons()).find(values.numbers(), score, set.reasons());
    }
  }
}
