package dev.furrow.server.training;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.ClusterRecord;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.Staleness;
import dev.furrow.catalog.tables.GapStanding;
import dev.furrow.core.Bytes;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.ShardMap;
import dev.furrow.core.Times;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.features.Evaluator;
import dev.furrow.features.Inputs;
import dev.furrow.features.Plan;
import dev.furrow.features.Sweep;
import dev.furrow.features.Values;
import dev.furrow.server.models.Feeds;
import dev.furrow.server.node.Rerouting;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.FairPool;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.server.serving.DraftViews;
import dev.furrow.server.serving.Evaluators;
import dev.furrow.server.serving.Gatherer;
import dev.furrow.server.serving.Instants;
import dev.furrow.server.serving.Others;
import dev.furrow.server.serving.PlanCaches;
import dev.furrow.server.serving.Refusals;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates label rows inside their shards, each at its own time, with the serving evaluator. */
public final class Training {
  /** The most values, rows times features, in one call. */
  public static final int MAX_CELLS = 1 << 21;

  /** Of all the shards' answers to one call together. */
  private static final long MAX_TEXT_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

  /** So that a shard with few of the labels has room for a few long texts. */
  private static final long SPARE_TEXT_BYTES = 256 << 10;

  /** The room that a text is expected to take. */
  private static final int BYTES_PER_TEXT = 256;

  private static final String BEFORE_KEY = ". It is the label of entity ";

  private static final int ROWS_AHEAD = 16;
  private static final long RECIPE_BYTES = 256 << 10;

  private record Columns(List<ModelSpec.Input> inputs, @Nullable String subject, String draft) {}

  /** What a call wants besides the values. Sent by ordinal; to 0.6.0, a check's is the second. */
  private enum Purpose {
    VALUES,
    WITH_UNKNOWN,
    CHECK
  }

  private record Compiled(Plan plan, Feeds feeds) {}

  private record Drafted(Catalog applied, DraftViews draft, Catalog whole) {}

  private volatile @Nullable Drafted drafted;
  private final Timeline timeline;
  private final Workers workers;
  private final Evaluators evaluators;
  private final Gatherer gatherer;
  private final UnknownKeys unknownKeys;
  private final ShardCall<byte[], byte[]> inShard;
  private final Cache<Columns, Compiled> compiled = PlanCaches.create(Compiled::plan);

  /** By their JSON, which each shard gets with each piece. */
  private final Cache<ByteBuffer, Recipe> recipes =
      Caffeine.newBuilder()
          .maximumWeight(RECIPE_BYTES)
          .<ByteBuffer, Recipe>weigher((json, _) -> json.capacity())
          .build();

  public Training(
      Timeline timeline,
      ShardCalls calls,
      Workers workers,
      Evaluators evaluators,
      Gatherer gatherer) {
    this.gatherer = gatherer;
    this.timeline = timeline;
    this.workers = workers;
    this.evaluators = evaluators;
    unknownKeys = new UnknownKeys(timeline, calls);
    inShard = calls.cancellable("training-rows", ShardCalls.Pace.BACKGROUND, this::evaluateHere);
  }

  /** The newest, with the recipe's draft. */
  @SuppressWarnings("ReferenceEquality")
  Catalog catalog(Recipe recipe) {
    Catalog applied = timeline.catalog();
    if (recipe.draft().views().isEmpty()) {
      return applied;
    }
    // A plan keeps what it has worked out for one catalog only, so a draft's shards share theirs.
    Drafted last = drafted;
    if (last == null
        || last.applied != applied
        || !last.draft.digest().equals(recipe.draft().digest())) {
      last = new Drafted(applied, recipe.draft(), recipe.draft().over(applied));
      drafted = last;
    }
    return last.whole;
  }

  public Plan plan(Recipe recipe) {
    return compile(recipe).plan();
  }

  public int maxRows(Recipe recipe) {
    return Math.clamp(
        MAX_CELLS / Math.max(16, recipe.columns().size()), 1, Gatherer.maxRows(plan(recipe)));
  }

  /** How many labels a client should send at a time: fewer, if there are texts. */
  public int advisedRows(Recipe recipe) {
    Plan plan = plan(recipe);
    long texts =
        IntStream.range(0, plan.size()).filter(i -> plan.type(i).equals(FieldType.STRING)).count();
    return Math.clamp(MAX_TEXT_BYTES / Math.max(1, texts * BYTES_PER_TEXT), 1, maxRows(recipe));
  }

  /**
   * Waits for one row for each label, or refuses them all.
   *
   * @param labels at most {@link #maxRows}; their first fields are the plan's {@link
   *     Plan#labelFields}
   */
  public TrainingRows evaluate(Recipe recipe, RowBatch labels) {
    return evaluate(recipe, labels, Purpose.VALUES);
  }

  /** The same, and finds the rows that are {@link TrainingRows#isUnknown}, which takes longer. */
  public TrainingRows evaluateFindingUnknown(Recipe recipe, RowBatch labels) {
    return evaluate(recipe, labels, Purpose.WITH_UNKNOWN);
  }

  /** The same, but a row whose evaluation is refused is null and stale, and ends no other. */
  public TrainingRows evaluateForCheck(Recipe recipe, RowBatch labels) {
    return evaluate(recipe, labels, Purpose.CHECK);
  }

  @SuppressWarnings("EnumOrdinal")
  private TrainingRows evaluate(Recipe recipe, RowBatch labels, Purpose purpose) {
    if (labels.size() > maxRows(recipe)) {
      throw new FurrowException(
          ErrorCode.TOO_LARGE,
          "send at most " + maxRows(recipe) + " labels at a time for these features");
    }
    ClusterRecord cluster = timeline.catalog().cluster();
    cluster.requireKnown(recipe.snapshot());

    for (int row = 0; row < labels.size(); row++) {
      if (recipe.knownAt(labels.eventTime(row)) > recipe.snapshot()) {
        throw refusalOf(
            labels,
            row,
            ErrorCode.BAD_INPUT,
            "is after the snapshot, " + Times.format(recipe.snapshot()));
      }
      cluster.requireKnown(recipe.knownAt(labels.eventTime(row)));
    }
    byte[] head =
        new Bytes.Writer()
            .varint(labels.size())
            .varint(purpose.ordinal())
            .sized(Json.bytes(recipe))
            .toArray();
    Plan plan = plan(recipe);
    List<Others> found = plan.hasParts() ? gather(recipe, plan, labels) : List.of();
    TrainingRows rows =
        Rerouting.call(timeline, map -> askAll(map, recipe, plan, head, labels, found));
    if (purpose != Purpose.VALUES) {
      unknownKeys.among(plan, labels, recipe.snapshot()).stream().forEach(rows::markUnknown);
    }
    return rows;
  }

  private List<Others> gather(Recipe recipe, Plan plan, RowBatch labels) {
    List<Gatherer.Ask> asks = Labels.asks(plan, labels);
    if (!recipe.hindsight()) {
      return gatherer.forTraining(plan, asks, recipe.snapshot(), recipe.draft(), Ticket.current());
    }
    return gatherer.forScoreSet(
        plan,
        asks.stream()
            .map(
                ask ->
                    new Gatherer.Ask(
                        ask.entity(), ask.entities(), ask.eventTime(), recipe.snapshot()))
            .toList(),
        recipe.snapshot(),
        Ticket.current());
  }

  private TrainingRows askAll(
      ShardMap map, Recipe recipe, Plan plan, byte[] head, RowBatch labels, List<Others> found) {
    List<Share> shares = Share.of(labels, map);
    List<byte[]> answers =
        Share.askAll(
            shares,
            Ticket.current(),
            share ->
                inShard.on(share.shard(), recipe.snapshot(), share.request(head, labels, found)));
    return new TrainingRows(plan, shares, answers, found);
  }

  private CompletableFuture<byte[]> evaluateHere(
      int shard, ShardStore store, byte[] request, Ticket ticket) {
    FairPool threads = workers.background();
    return threads
        .run(ticket, () -> new Part(store, new Bytes.Reader(request)))
        .thenCompose(
            part ->
                threads
                    .runInSlices(ticket, part.labels.size(), part::evaluate)
                    .thenApply(_ -> part.rows.finish()));
  }

  /** One shard's labels of a call, and their rows so far. */
  private final class Part {
    private final Catalog catalog;
    private final ShardStore store;
    private final Purpose purpose;
    private final Recipe recipe;
    private final RowBatch labels;
    private final Bytes.Reader gathered;
    private final Compiled features;
    private final TrainingRows.Writer rows;
    private final Sweep sweep = new Sweep();
    private int expected;

    @SuppressWarnings("EnumOrdinal")
    Part(ShardStore store, Bytes.Reader request) {
      this.store = store;
      Bytes.Reader head = new Bytes.Reader(request.sized());
      int labelsInCall = head.count();
      purpose = Purpose.values()[head.count()];
      byte[] json = head.sized();
      recipe = recipes.get(ByteBuffer.wrap(json), _ -> Json.read(json, Recipe.class));
      catalog = catalog(recipe);
      // The node that asks may have seen the snapshot, and not yet heard that it was lost.
      Instants.requireAnswerable(timeline, recipe.snapshot());
      labels = RowBatch.decode(request.sized());
      gathered = new Bytes.Reader(request.sized());
      features = compile(recipe);
      rows =
          new TrainingRows.Writer(
              features.plan(),
              labels.size(),
              MAX_TEXT_BYTES * labels.size() / labelsInCall + SPARE_TEXT_BYTES);
    }

    /** Rows are evaluated one by one, but the archive must be asked for many at once. */
    private void lookAheadOf(int row) {
      for (; expected < Math.min(row + ROWS_AHEAD, labels.size()); expected++) {
        Evaluator.expect(
            features.plan(),
            catalog,
            store,
            labels.entity(expected),
            labels.eventTime(expected),
            recipe.snapshot());
      }
    }

    void evaluate(int row) {
      if (!store.archived().isEmpty() && !recipe.hindsight()) {
        lookAheadOf(row);
      }
      try {
        evaluateKept(row);
      } catch (FurrowException e) {
        e.rethrowUnless(ErrorCode.GONE);
        rows.setGone(row);
      }
    }

    private void evaluateKept(int row) {
      Evaluator evaluator = evaluators.ofWorker();
      EntityKey entity = labels.entity(row);
      long time = labels.eventTime(row);
      Others others = features.plan().hasParts() ? Others.readFrom(gathered) : Others.NONE;
      Inputs inputs = new Inputs(labels, row, others.values());
      long snapshot = recipe.snapshot();
      Values values;
      try {
        values =
            recipe.hindsight()
                ? evaluator.read(features.plan(), catalog, store, entity, time, snapshot, inputs)
                : evaluator.train(
                    features.plan(), catalog, store, entity, time, time, snapshot, inputs, sweep);
      } catch (FurrowException e) {
        if (e.code() == ErrorCode.GONE || !Refusals.isOfOneRow(e)) {
          throw e;
        }
        if (purpose != Purpose.CHECK) {
          throw refusalOf(labels, row, e.code(), "is refused, since " + e.getMessage());
        }
        rows.setRefused(row);
        return;
      }
      int unavailable = values.firstNotAvailable();
      if (unavailable >= 0) {
        FeatureRef ref = recipe.refs().get(unavailable);
        String why = whyNot(catalog, ref, time, recipe.snapshot());
        throw refusalOf(labels, row, ErrorCode.REFUSED, "has no value of " + ref + ": " + why);
      }
      boolean unknown =
          purpose != Purpose.VALUES
              && !evaluator.knows(features.plan(), catalog, store, entity, recipe.snapshot());
      Feeds.Lag lag =
          recipe.hindsight()
              ? features
                  .feeds()
                  .replayedLag(catalog, store, entity, snapshot)
                  .worse(others.lag())
                  .at(time, snapshot, catalog)
              : features
                  .feeds()
                  .ofTrainingRow(evaluator, catalog, store, entity, time, snapshot)
                  .worse(others.lag());
      boolean stale =
          lag.micros() > 0
              && Staleness.isTooStale(
                  lag.micros(), recipe.toleratedLag(catalog, recipe.knownAt(time)));
      rows.set(row, values, stale, values.isDegraded() || lag.late() > 0, unknown);
    }
  }

  private static String whyNot(Catalog catalog, FeatureRef ref, long time, long snapshot) {
    GapStanding gap = catalog.findOpenGap(ref, time, time);
    gap = gap != null ? gap : catalog.findOpenGap(ref, time, snapshot);
    if (gap != null) {
      return "%s has a gap (%d) in its window, because %s; `furrow import` that range, accept the gap, or leave the row out"
          .formatted(gap.target(), gap.id(), gap.cause().words());
    }
    return "the history does not cover its window, or its backfill was not published by the snapshot; import more history (rows that were loaded or streamed count only from when they arrived), or leave the row out";
  }

  private Compiled compile(Recipe recipe) {
    return compiled.get(
        new Columns(recipe.columns(), recipe.subject(), recipe.draft().digest()),
        columns -> {
          Catalog catalog = catalog(recipe);
          Plan plan = Plan.compile(catalog, columns.inputs(), columns.subject());
          return new Compiled(plan, Feeds.of(catalog, plan));
        });
  }

  private static FurrowException refusalOf(RowBatch labels, int row, ErrorCode code, String fault) {
    String time = Times.format(labels.eventTime(row));
    return new FurrowException(
        code, "a label at " + time + " " + fault + BEFORE_KEY + labels.entity(row));
  }

  /** What may be stored of a refusal, where no purge reaches. */
  public static String withoutKey(String refusal) {
    int end = refusal.indexOf(BEFORE_KEY);
    return end < 0 ? refusal : refusal.substring(0, end);
  }
}
