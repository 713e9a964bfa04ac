package dev.furrow.server.rehearsal;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.features.Evaluator;
import dev.furrow.net.LocalNode;
import dev.furrow.replication.CopyStatus;
import dev.furrow.replication.Shards;
import dev.furrow.server.models.LoadedModel;
import dev.furrow.server.models.Models;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.server.serving.Assessment;
import dev.furrow.server.serving.Evaluators;
import dev.furrow.server.serving.FirstMinute;
import dev.furrow.server.serving.Gatherer;
import dev.furrow.server.serving.Question;
import dev.furrow.server.serving.RecentCalls;
import dev.furrow.server.serving.Refusals;
import dev.furrow.server.serving.ScoreRequest;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in a rehearsal: it puts its shards, and its callers' recent requests, to an
 * alias's holder and to the target of a move. The answers go nowhere, and are not logged.
 */
final class RehearsalRun {
  /** A look does not soon repeat a request that took longer than this. */
  private static final Duration COSTLY = Duration.ofMillis(50);

  private static final Duration COSTLY_KEPT = Duration.ofSeconds(30);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final EntityKey ANYONE = EntityKey.of(0);

  /** Why a rehearsal is held, which decides how long it may take. */
  enum Purpose {
    /** Only the shards are tried. */
    PROBE,
    /** For the status, which any number of callers may ask for. */
    LOOK,
    MOVE,
    /** A promotion's second attempt. Unlike a rollback, it can wait. */
    PATIENT_MOVE;

    /** For copies to catch up, and again for models to load. */
    Duration patience() {
      return Duration.ofMillis(this == PATIENT_MOVE ? 1_500 : 300);
    }

    /** After this a node starts no more work, and says what it has found. */
    Duration limit() {
      return Duration.ofSeconds(this == PATIENT_MOVE ? 4 : 1);
    }
  }

  /**
   * @param target {@link Alias#NONE} if there is none
   * @param feedsMissing whether the registry names the target's missing feeds itself
   */
  record Cast(String model, String alias, int holder, int target, boolean feedsMissing) {}

  /**
   * @param time copies that lack this instant are left out
   */
  record Order(long time, Purpose purpose, List<Cast> casts) {}

  /**
   * @param lacksHistory whether a feature was not available, as across a gap
   */
  record Refusal(ErrorCode code, String message, boolean lacksHistory) {
    Refusal(ErrorCode code, String message) {
      this(code, message, false);
    }

    /** Whether it comes of a passing state, and so leaves open if the request is sound. */
    boolean passes() {
      return code.retryable() || lacksHistory;
    }

    boolean resembles(Refusal other) {
      return code == other.code && lacksHistory == other.lacksHistory;
    }
  }

  /**
   * How each version took a shard as a whole, a caller's request, or with neither, being loaded.
   *
   * @param time when the caller sent it
   * @param tried false if time ran out, or the target was still being loaded
   */
  record Take(
      @Nullable Integer shard,
      @Nullable Way way,
      long time,
      boolean tried,
      @Nullable Refusal holder,
      @Nullable Refusal target) {}

  /** A caller, and a hash of the names of its inputs. */
  record Way(String caller, int inputNames) {}

  /** A caller's request, and what has come of it so far. */
  private static final class Audition {
    final Scene scene;
    final RecentCalls.Call call;
    final Question question;
    final ShardStore store;
    volatile Take take;

    Audition(Scene scene, RecentCalls.Call call, Question question, ShardStore store) {
      this.scene = scene;
      this.call = call;
      this.question = question;
      this.store = store;
      take =
          new Take(
              null, new Way(question.caller(), call.inputNames()), call.time(), false, null, null);
    }
  }

  /**
   * A call is replaced when its caller sends another, and a model when its alias or override
   * changes.
   */
  private record Costly(RecentCalls.Call call, Model model, Cast cast) {}

  /** Another shard did not answer, which says nothing of a version. The request stays untried. */
  private static final class Unheard extends RuntimeException {
    private static final long serialVersionUID = 1;

    Unheard(FurrowException cause) {
      super(cause);
    }
  }

  private record Player(ModelVersion version, CompletableFuture<LoadedModel> loading) {}

  private record Scene(Cast cast, Player holder, Player target) {}

  /**
   * @param shards those that were tried
   * @param takes for each cast, in order
   * @param forgottenBefore see {@link FirstMinute}
   */
  record Review(List<Integer> shards, List<List<Take>> takes, long forgottenBefore) {}

  private final LocalNode self;
  private final Timeline timeline;
  private final Shards allShards;
  private final Workers workers;
  private final Models models;
  private final Evaluators evaluators;
  private final Gatherer gatherer;
  private final RecentCalls calls;
  private final FirstMinute firstMinute;

  /** One thread, so that looks take a core at most, and never stand before a move or a score. */
  private final Executor looks =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("status").daemon().factory());

  private final Cache<Costly, Take> costly =
      Caffeine.newBuilder().maximumSize(1_000).expireAfterWrite(COSTLY_KEPT).build();

  RehearsalRun(
      LocalNode self,
      Timeline timeline,
      Shards allShards,
      Workers workers,
      Models models,
      Evaluators evaluators,
      Gatherer gatherer,
      RecentCalls calls,
      FirstMinute firstMinute) {
    this.self = self;
    this.timeline = timeline;
    this.allShards = allShards;
    this.workers = workers;
    this.models = models;
    this.evaluators = evaluators;
    this.gatherer = gatherer;
    this.calls = calls;
    this.firstMinute = firstMinute;
  }

  CompletableFuture<Review> play(Order order) {
    long deadline = System.nanoTime() + order.purpose().limit().toNanos();
    Map<Integer, CompletableFuture<ShardStore>> copies = new TreeMap<>();
    for (CopyStatus copy : allShards.status()) {
      copies.put(
          copy.shard(),
          allShards.awaitReadable(copy.shard(), order.time(), order.purpose().patience()));
    }
    return settled(order, copies.values())
        .thenComposeAsync(
            _ -> {
              Map<Integer, ShardStore> stores = new TreeMap<>();
              copies.forEach(
                  (shard, copy) -> {
                    if (copy.state() == Future.State.SUCCESS) {
                      stores.put(shard, copy.resultNow());
                    }
                  });
              return play(order, stores, deadline);
            },
            workers.interactive());
  }

  private CompletableFuture<Review> play(
      Order order, Map<Integer, ShardStore> stores, long deadline) {
    requireTime(deadline);
    List<Scene> scenes =
        order.casts().stream()
            .map(
                cast ->
                    new Scene(
                        cast,
                        player(cast, cast.holder()),
                        player(cast, cast.target() == Alias.NONE ? cast.holder() : cast.target())))
            .toList();
    return settled(
            order,
            scenes.stream()
                .flatMap(scene -> Stream.of(scene.holder().loading(), scene.target().loading()))
                .toList())
        .thenComposeAsync(
            _ -> review(order.purpose(), scenes, stores, deadline), workers.interactive());
  }

  private CompletableFuture<Review> review(
      Purpose purpose, List<Scene> scenes, Map<Integer, ShardStore> stores, long deadline) {
    List<List<Take>> takes = new ArrayList<>();
    List<List<Audition>> auditions = new ArrayList<>();
    for (Scene scene : scenes) {
      requireTime(deadline);
      List<Take> ofScene = new ArrayList<>();
      if (purpose != Purpose.PROBE) {
        ofScene.add(
            new Take(null, null, 0, true, unloaded(scene.holder()), unloaded(scene.target())));
      }
      ofScene.addAll(tryShards(scene, stores));
      takes.add(ofScene);
      auditions.add(purpose == Purpose.PROBE ? List.of() : auditions(scene, stores));
    }
    List<Audition> all = auditions.stream().flatMap(List::stream).toList();
    return CompletableFuture.runAsync(
            () ->
                all.stream()
                    .takeWhile(_ -> isAhead(deadline))
                    .forEach(one -> tryToHear(one, purpose)),
            purpose == Purpose.LOOK && !all.isEmpty() ? looks : workers.interactive())
        .completeOnTimeout(null, deadline - System.nanoTime(), TimeUnit.NANOSECONDS)
        .thenApply(
            _ -> {
              for (int i = 0; i < takes.size(); i++) {
                takes.get(i).addAll(auditions.get(i).stream().map(one -> one.take).toList());
              }
              return new Review(List.copyOf(stores.keySet()), takes, firstMinute.forgottenBefore());
            });
  }

  private static boolean isAhead(long deadline) {
    return deadline - System.nanoTime() > 0;
  }

  private static void requireTime(long deadline) {
    if (!isAhead(deadline)) {
      throw FurrowException.unavailable("the rehearsal ran out of time");
    }
  }

  private Player player(Cast cast, int number) {
    ModelVersion version = timeline.catalog().model(cast.model()).version(number);
    return new Player(version, models.get(version));
  }

  private List<Take> tryShards(Scene scene, Map<Integer, ShardStore> stores) {
    List<Take> takes = new ArrayList<>();
    boolean tried = scene.target().loading().isDone();

    Cast cast = scene.cast();
    Question plain =
        new Question(
            cast.model(),
            "",
            new ScoreRequest(ANYONE, cast.alias(), null, null, false, Times.NEVER, false),
            null);
    stores.forEach(
        (shard, store) -> {
          // The target first: lag only grows, so the holder can't seem better than it is.
          Refusal target = refusal(scene.target(), store, plain, this::probe);
          Refusal holder = refusal(scene.holder(), store, plain, this::probe);
          takes.add(new Take(shard, null, 0, tried, holder, target));
        });
    return takes;
  }

  private List<Audition> auditions(Scene scene, Map<Integer, ShardStore> stores) {
    List<Audition> auditions = new ArrayList<>();
    for (RecentCalls.Call call : calls.of(scene.cast().model(), scene.cast().alias())) {
      Question question = call.question();
      if (stores.get(timeline.shardMap().shardOf(question.request().entity()))
          instanceof ShardStore store) {
        auditions.add(new Audition(scene, call, question, store));
      }
    }
    return auditions;
  }

  private void tryToHear(Audition one, Purpose purpose) {
    try {
      hear(one, purpose);
    } catch (Unheard _) {
      // Its take still says that it was not tried.
    }
  }

  private void hear(Audition one, Purpose purpose) {
    Scene scene = one.scene;
    Costly key = new Costly(one.call, timeline.catalog().model(scene.cast().model()), scene.cast());
    if (purpose == Purpose.LOOK && costly.getIfPresent(key) instanceof Take earlier) {
      one.take = earlier;
      return;
    }
    long began = THREADS.getCurrentThreadCpuTime();
    boolean tried = scene.target().loading().isDone();
    BiConsumer<Assessment, Evaluator> answer =
        (assessment, evaluator) -> gathered(assessment, purpose).make(evaluator);
    Refusal target = refusal(scene.target(), one.store, one.question, answer);
    Refusal holder = refusal(scene.holder(), one.store, one.question, answer);
    if (holder != null && holder.passes() && target != null && !target.passes()) {
      // Lag or a gap comes first, and may hide that the holder would not take this key either.
      Refusal ofKey =
          refusal(scene.holder(), one.store, one.question, Assessment::requireAcceptedKey);
      holder = ofKey != null && !ofKey.passes() ? ofKey : holder;
    }
    one.take = new Take(null, one.take.way(), one.call.time(), tried, holder, target);
    if (tried && THREADS.getCurrentThreadCpuTime() - began > COSTLY.toNanos()) {
      costly.put(key, one.take);
    }
  }

  private void probe(Assessment assessment, Evaluator evaluator) {
    assessment
        .with(
            gatherer.probe(
                assessment.model().plan(), assessment.store(), ANYONE, assessment.asOf()))
        .requireServable(evaluator);
  }

  private Assessment gathered(Assessment assessment, Purpose purpose) {
    if (!assessment.model().plan().hasParts()) {
      return assessment;
    }
    try {
      return Futures.await(
          assessment
              .gathered(gatherer, Ticket.CLUSTER)
              .orTimeout(purpose.patience().toMillis(), TimeUnit.MILLISECONDS));
    } catch (FurrowException e) {
      throw e.code().retryable() ? new Unheard(e) : e;
    }
  }

  private @Nullable Refusal unloaded(Player player) {
    String where = "node " + self.name();
    return switch (player.loading().state()) {
      case FAILED ->
          new Refusal(
              ErrorCode.INTERNAL,
              "%s can't load it: %s"
                  .formatted(
                      where, FurrowException.of(player.loading().exceptionNow()).getMessage()));
      case RUNNING, CANCELLED ->
          player.version().spec().artifact() == null
              ? null
              : new Refusal(ErrorCode.UNAVAILABLE, where + " has not loaded its file yet");
      case SUCCESS -> null;
    };
  }

  private @Nullable Refusal refusal(
      Player player,
      ShardStore store,
      Question question,
      BiConsumer<Assessment, Evaluator> attempt) {
    if (player.loading().state() != Future.State.SUCCESS) {
      return null;
    }
    try {
      long asOf = store.readableAt();
      attempt.accept(
          new Assessment(
              timeline,
              timeline.catalog(),
              store,
              question,
              asOf,
              player.version(),
              player.loading().resultNow()),
          evaluators.ofWorker());
      return null;
    } catch (FurrowException e) {
      return new Refusal(e.code(), Refusals.withoutValues(e), e instanceof Assessment.NotAvailable);
    }
  }

  private static CompletableFuture<?> settled(
      Order order, Collection<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
        .orTimeout(order.purpose().patience().toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> null);
  }
}
