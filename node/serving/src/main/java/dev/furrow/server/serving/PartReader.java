package dev.furrow.server.serving;

import com.github.benmanes.caffeine.cache.Cache;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.models.Staleness;
import dev.furrow.core.Bytes;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.features.Evaluator;
import dev.furrow.features.Gathered;
import dev.furrow.features.Inputs;
import dev.furrow.features.Plan;
import dev.furrow.features.PlanPart;
import dev.furrow.features.Sweep;
import dev.furrow.features.Values;
import dev.furrow.replication.Shards;
import dev.furrow.server.models.Feeds;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.FairPool;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates one part of a plan for some keys, on copies of their shards. */
final class PartReader {
  /** Which evaluation and which lag a caller wants. */
  enum Kind {
    LIVE,
    /** Live, and within the limit of {@link HeavyScores}. From level 5. */
    SCORE,
    REPLAY,
    /** A replay of many keys, which nobody waits for. */
    SCORE_SET,
    TRAINING;

    boolean isBulk() {
      return this == SCORE_SET || this == TRAINING;
    }
  }

  /**
   * What all the reads of one gathering share.
   *
   * @param instant what a copy must have: the acceptance time, or the snapshot of training
   * @param allowance in bulk, the bytes that values may take on average; otherwise those that one
   *     part's texts may take, or 0 for as many as a request's
   * @param toleratedLag a part whose stream is further behind is not computed, and its values are
   *     missing. The caller must refuse for the answer's lag. In bulk it is computed all the same.
   *     Either way, such a lag says whether it is {@linkplain Interruptions excused}.
   */
  record Order(Kind kind, long instant, long allowance, DraftViews draft, long toleratedLag) {
    Order(Kind kind, long instant, long allowance, DraftViews draft) {
      this(kind, instant, allowance, draft, ANY_LAG);
    }

    Order(Kind kind, long instant) {
      this(kind, instant, 0, DraftViews.NONE);
    }

    Order tolerating(long lag) {
      return new Order(kind, instant, allowance, draft, lag);
    }

    Order allowing(long bytes) {
      return new Order(kind, instant, bytes, draft, toleratedLag);
    }

    boolean isRefusedFor(Feeds.Lag lag) {
      return Staleness.isTooStale(lag.streamMicros(), toleratedLag);
    }

    boolean isRationed() {
      return !kind.isBulk() && allowance > 0;
    }
  }

  record Lookup(EntityKey key, long eventTime, long asOf) {}

  /**
   * @param values see {@link Gathered#encode}
   */
  record Answer(byte[] values, Feeds.Lag lag, long nanos) {
    /** In bulk work, it costs only its own row. */
    static final Answer GONE = new Answer(Gathered.gone(), Feeds.Lag.NONE, 0);
  }

  /** All that the answer to a live score's lookup depends on, besides its instant. */
  private record Subject(
      String digest, Lookup lookup, long allowance, long toleratedLag, boolean isPatient) {}

  private static final long SHARED_BYTES_PER_TICK = Runtime.getRuntime().maxMemory() / 512;

  /** The reply to a digest whose spec this node does not know. Any other has an answer. */
  private static final byte[] SEND_THE_SPEC = {};

  static final long ANY_LAG = Long.MAX_VALUE;

  /** So that a shard with few of the keys has room for a few long texts. */
  private static final long SPARE_BYTES = 256 << 10;

  /** No value but a text takes more. */
  private static final long BYTES_PER_NUMBER = 64;

  private final Timeline timeline;
  private final Shards shards;
  private final Workers workers;
  private final Evaluators evaluators;
  private final ShardCall<byte[], byte[]> promptly;
  private final ShardCall<byte[], byte[]> inBackground;
  private final SharedAnswers evaluated;
  private final SharedAnswers asked;
  private final Counter evaluations;
  private final Counter callsMade;

  /** By their specs' digests. */
  private final Cache<String, FedPlan> plans = PlanCaches.create(FedPlan::plan);

  PartReader(
      Timeline timeline,
      Shards shards,
      ShardCalls calls,
      Workers workers,
      Evaluators evaluators,
      MeterRegistry metrics) {
    // Apart, or two copies that ask each other could each wait for its own call.
    evaluated = new SharedAnswers(timeline, SHARED_BYTES_PER_TICK);
    asked = new SharedAnswers(timeline, SHARED_BYTES_PER_TICK);
    evaluations = metrics.counter("furrow.part.evaluations");
    callsMade = metrics.counter("furrow.part.calls");
    this.timeline = timeline;
    this.shards = shards;
    this.workers = workers;
    this.evaluators = evaluators;
    promptly = calls.cancellable("part", ShardCalls.Pace.INTERACTIVE, this::answerPromptly);
    inBackground =
        calls.cancellable("training-part", ShardCalls.Pace.BACKGROUND, this::answerInSlices);
  }

  /** For bulk work: one answer for each lookup, all of which are in one shard. */
  CompletableFuture<List<Answer>> readAll(
      PlanPart part, int shard, Order order, List<Lookup> lookups, Ticket ticket) {
    byte[] message = encode(part.spec(), order, lookups);
    return ticket
        .call(() -> inBackground.on(shard, order.instant(), message))
        .thenApply(PartReader::decode);
  }

  /**
   * For a request that a caller waits for.
   *
   * @param mayEvaluate whether this thread may do the work, as one that talks to peers may not
   */
  CompletableFuture<Answer> read(
      PlanPart part, int shard, Order order, Lookup lookup, Ticket ticket, boolean mayEvaluate) {
    return mayEvaluate
            && shards.local(shard) instanceof ShardStore store
            && store.readableAt() >= order.instant()
            && plans.getIfPresent(part.digest()) instanceof FedPlan compiled
        ? answerHere(part.digest(), compiled, store, order, lookup, ticket)
        : shared(
            asked,
            part.digest(),
            order,
            lookup,
            ticket,
            () -> ask(part, shard, order, lookup, ticket));
  }

  private CompletableFuture<Answer> shared(
      SharedAnswers answers,
      String digest,
      Order order,
      Lookup lookup,
      Ticket ticket,
      Supplier<CompletableFuture<Answer>> find) {
    if (order.kind() != Kind.SCORE) {
      return find.get();
    }
    return answers.get(
        order.instant(),
        new Subject(
            digest,
            lookup,
            order.allowance(),
            order.toleratedLag(),
            HeavyScores.isPatient(ticket, System.nanoTime())),
        ticket.team(),
        find,
        evaluators.threadsForForwarded(ticket));
  }

  private CompletableFuture<Answer> ask(
      PlanPart part, int shard, Order order, Lookup lookup, Ticket ticket) {
    Function<String, CompletableFuture<byte[]>> naming =
        plan -> {
          callsMade.increment();
          byte[] message = encode(plan, order, List.of(lookup));
          return ticket.call(() -> promptly.on(shard, order.instant(), message));
        };
    boolean knowsDigests = timeline.catalog().cluster().level().isAtLeast(Level.V0_6);
    return naming
        .apply(knowsDigests ? part.digest() : part.spec())
        .thenCompose(
            reply ->
                Arrays.equals(reply, SEND_THE_SPEC)
                    ? naming.apply(part.spec())
                    : CompletableFuture.completedFuture(reply))
        .thenApply(reply -> decode(reply).getFirst());
  }

  private static byte[] encode(String specOrDigest, Order order, List<Lookup> lookups) {
    Bytes.Writer out = new Bytes.Writer(specOrDigest.length() + 128).string(specOrDigest);
    out.string(order.kind().name()).int64(order.instant()).varint(order.allowance());
    out.sized(order.draft().encode()).varint(lookups.size());
    lookups.forEach(one -> out.sized(one.key().bytes()).int64(one.eventTime()).int64(one.asOf()));
    if (order.toleratedLag() != ANY_LAG) {
      out.varint(order.toleratedLag()); // Last, where a node of 0.5.0 overlooks it.
    }
    return out.toArray();
  }

  private CompletableFuture<Answer> answerHere(
      String digest, FedPlan part, ShardStore store, Order order, Lookup lookup, Ticket ticket) {
    return shared(
        evaluated,
        digest,
        order,
        lookup,
        ticket,
        () -> evaluateHere(digest, part, store, order, lookup, ticket));
  }

  private CompletableFuture<Answer> evaluateHere(
      String digest, FedPlan part, ShardStore store, Order order, Lookup lookup, Ticket ticket) {
    Catalog catalog = timeline.catalog();
    Feeds.Lag lag =
        order.kind() == Kind.SCORE
            ? judged(
                part.feeds().lag(catalog, store, lookup.key(), lookup.asOf()),
                catalog,
                store,
                order,
                lookup)
            : null;
    if (lag != null && order.isRefusedFor(lag)) {
      return CompletableFuture.completedFuture(new Answer(new byte[0], lag, 0));
    }
    evaluations.increment();
    return evaluators.hereIfQuick(
        ticket,
        evaluator ->
            evaluator.prefetch(
                part.plan(), catalog, store, lookup.key(), lookup.eventTime(), lookup.asOf()),
        evaluator -> evaluate(evaluator, catalog, part, store, order, lookup, lag, null),
        order.kind() == Kind.SCORE ? () -> List.of(digest, lookup.key()) : null);
  }

  private static Feeds.Lag judged(
      Feeds.Lag lag, Catalog catalog, ShardStore store, Order order, Lookup lookup) {
    return Interruptions.judge(
        catalog, store, lookup.key(), lookup.asOf(), lag, order.toleratedLag());
  }

  private static List<Answer> decode(byte[] body) {
    List<Answer> answers = new ArrayList<>();
    for (Bytes.Reader in = new Bytes.Reader(body); in.remaining() > 0; ) {
      answers.add(new Answer(in.sized(), Feeds.Lag.readFrom(in), in.varint()));
    }
    return answers;
  }

  /** As if the key were in this shard, with the lag of the shard's slowest key. It may wait. */
  Answer probe(PlanPart part, ShardStore store, Lookup lookup) {
    FedPlan compiled = compile(timeline.catalog(), part.spec(), DraftViews.NONE);
    Order order = new Order(Kind.LIVE, lookup.asOf());
    return new Answer(
        evaluate(
                evaluators.ofWorker(),
                timeline.catalog(),
                compiled,
                store,
                order,
                lookup,
                null,
                null)
            .values(),
        compiled.feeds().lag(timeline.catalog(), store, null, lookup.asOf()),
        0);
  }

  private CompletableFuture<byte[]> answerPromptly(
      int shard, ShardStore store, byte[] body, Ticket ticket) {
    Call call = new Call(store, body);
    Lookup lookup = call.lookups.getFirst();
    Order order = call.order;
    boolean hasSpec = !PlanPart.isDigest(call.specOrDigest);
    String digest = hasSpec ? PlanPart.digestOf(call.specOrDigest) : call.specOrDigest;
    FedPlan known = plans.getIfPresent(digest);
    if (known == null && !hasSpec) {
      return CompletableFuture.completedFuture(SEND_THE_SPEC);
    }
    CompletableFuture<FedPlan> part =
        known != null
            ? CompletableFuture.completedFuture(known)
            : workers.interactive().run(ticket, call::compiled);
    return part.thenComposeAsync(
            compiled -> answerHere(digest, compiled, store, order, lookup, ticket),
            evaluators.threadsForForwarded(ticket))
        .thenApply(answer -> call.write(answer).toArray());
  }

  private CompletableFuture<byte[]> answerInSlices(
      int shard, ShardStore store, byte[] body, Ticket ticket) {
    FairPool threads = workers.background();
    Call call = new Call(store, body);
    return threads
        .run(ticket, call::compiled)
        .thenCompose(
            compiled ->
                threads
                    .runInSlices(
                        ticket,
                        call.lookups.size(),
                        i -> call.answer(i, compiled, evaluators.ofWorker()))
                    .thenApply(_ -> call.out.toArray()));
  }

  /** Another node's lookups, and their answers so far. Only bulk work has more than one. */
  private final class Call {
    final List<Lookup> lookups = new ArrayList<>();
    final Bytes.Writer out = new Bytes.Writer();
    private final ShardStore store;
    private final String specOrDigest;
    private final Order order;
    private Catalog catalog = timeline.catalog();
    private @Nullable Sweep sweep;
    private long valueBytes;

    Call(ShardStore store, byte[] body) {
      this.store = store;
      Bytes.Reader in = new Bytes.Reader(body);
      specOrDigest = in.string();
      Order asked =
          new Order(
              Kind.valueOf(in.string()), in.int64(), in.varint(), DraftViews.decode(in.sized()));
      for (int left = in.count(); left > 0; left--) {
        lookups.add(new Lookup(EntityKey.ofCanonical(in.sized()), in.int64(), in.int64()));
      }
      order = in.remaining() > 0 ? asked.tolerating(in.varint()) : asked;
      // The node that asks may have seen the instant, and not yet heard that it was lost.
      Instants.requireAnswerable(timeline, order.instant());
    }

    /** May take long. */
    FedPlan compiled() {
      catalog = order.draft().over(catalog);
      return compile(catalog, specOrDigest, order.draft());
    }

    Bytes.Writer write(Answer answer) {
      answer.lag().writeTo(out.sized(answer.values()));
      return out.varint(answer.nanos());
    }

    void answer(int index, FedPlan compiled, Evaluator evaluator) {
      sweep = sweep == null ? new Sweep() : sweep;
      Answer answer;
      try {
        answer =
            evaluate(evaluator, catalog, compiled, store, order, lookups.get(index), null, sweep);
      } catch (FurrowException e) {
        if (e.code() == ErrorCode.GONE) {
          answer = Answer.GONE;
        } else if (Refusals.isOfOneRow(e) && catalog.cluster().level().isAtLeast(Level.V0_7)) {
          answer = new Answer(Gathered.refused(e), Feeds.Lag.NONE, 0);
        } else {
          throw e;
        }
      }
      write(answer);
      valueBytes += answer.values().length;
      if (order.kind().isBulk()
          && valueBytes
              > order.allowance() * lookups.size() * compiled.plan().size() + SPARE_BYTES) {
        throw new FurrowException(
            ErrorCode.TOO_LARGE,
            "these labels' texts are too long for one call; send fewer at a time");
      }
    }
  }

  private FedPlan compile(Catalog catalog, String spec, DraftViews draft) {
    return plans.get(
        draft.digest() + PlanPart.digestOf(spec),
        _ -> new FedPlan(catalog, PlanPart.compile(catalog, spec)));
  }

  /** Follows a read. Most pairs of keys have no row, so that is no sign of a mistake. */
  private static boolean isUnknown(
      Evaluator evaluator, Catalog catalog, Plan plan, ShardStore store, Lookup lookup) {
    try {
      return !plan.hasCompositeKey()
          && catalog.cluster().follows(Level.V0_7, lookup.asOf())
          && !evaluator.knows(plan, catalog, store, lookup.key(), lookup.asOf());
    } catch (FurrowException e) {
      e.rethrowUnless(ErrorCode.GONE);
      return false;
    }
  }

  private static Answer evaluate(
      Evaluator evaluator,
      Catalog catalog,
      FedPlan part,
      ShardStore store,
      Order order,
      Lookup lookup,
      Feeds.@Nullable Lag knownLag,
      @Nullable Sweep sweep) {
    long began = System.nanoTime();
    EntityKey key = lookup.key();
    long asOf = lookup.asOf();
    Values values =
        order.kind() == Kind.TRAINING
            ? evaluator.train(
                part.plan(),
                catalog,
                store,
                key,
                lookup.eventTime(),
                asOf,
                order.instant(),
                Inputs.NONE,
                sweep)
            : evaluator.read(
                part.plan(), catalog, store, key, lookup.eventTime(), asOf, Inputs.NONE);
    boolean isUnknown =
        order.kind() != Kind.TRAINING && isUnknown(evaluator, catalog, part.plan(), store, lookup);
    Feeds.Lag lag =
        switch (order.kind()) {
          case LIVE, SCORE ->
              knownLag != null ? knownLag : part.feeds().lag(catalog, store, key, asOf);
          case REPLAY, SCORE_SET -> part.feeds().replayedLag(catalog, store, key, asOf);
          case TRAINING ->
              judged(
                  part.feeds().ofTrainingRow(evaluator, catalog, store, key, asOf, order.instant()),
                  catalog,
                  store,
                  order,
                  lookup);
        };
    byte[] encoded = Gathered.encode(values, isUnknown);
    if (order.isRationed()
        && encoded.length > order.allowance() + BYTES_PER_NUMBER * values.size()) {
      throw new FurrowException(ErrorCode.TOO_LARGE, "this part's texts must be asked for alone");
    }
    return new Answer(encoded, lag, System.nanoTime() - began);
  }
}
