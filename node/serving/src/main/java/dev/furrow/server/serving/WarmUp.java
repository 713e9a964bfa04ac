package dev.furrow.server.serving;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.DataPlace;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FeatureNames;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.features.BusyRehearsal;
import dev.furrow.features.Plan;
import dev.furrow.replication.CopyStatus;
import dev.furrow.replication.Shards;
import dev.furrow.server.models.LoadedModel;
import dev.furrow.server.models.Models;
import dev.furrow.server.node.CatalogFreshness;
import dev.furrow.server.scheduling.CrashGuard;
import dev.furrow.server.scheduling.Job;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.store.FileTrees;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.pacing.Background;
import dev.furrow.timeline.Timeline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Rehearses scoring on a node that has just started, so that the JIT compiler has done its work
 * before the node says that it is ready. One that started with nothing to serve rehearses when it
 * gets its first models or copies. The answers go nowhere, and are not logged.
 */
public final class WarmUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final int REHEARSALS = 20_000;
  private static final Duration LONGEST_ROUND = Duration.ofSeconds(3);

  /** The compilers need some 15 s of a core, and get a quarter of the cores beside other work. */
  private static final Duration LONGEST =
      Duration.ofSeconds(60).dividedBy(Math.min(4, Runtime.getRuntime().availableProcessors()));

  private static final Duration LONGEST_SEARCH = Duration.ofSeconds(10);
  private static final int SUBJECTS = 1_000;
  private static final int ROWS_SCANNED = 20_000;
  private static final int ROWS_PER_SUBJECT = 100;

  /** A round in which the compilers worked for less than this share of the time is the last. */
  private static final double QUIET_COMPILERS = 0.5;

  private record Subject(ShardStore store, EntityKey entity) {}

  private final String self;
  private final Path scratch;
  private final Timeline timeline;
  private final Shards shards;
  private final Models models;
  private final Evaluators evaluators;
  private final Periodic watch;
  private volatile boolean compiled;
  private volatile int modelsSeen;
  private volatile long copiesSeen;
  private volatile @Nullable CompletableFuture<Void> rehearsal;

  public WarmUp(
      String self,
      Path dataFolder,
      Timeline timeline,
      Shards shards,
      Models models,
      Evaluators evaluators) {
    scratch = DataPlace.WARM_UP.in(dataFolder);
    this.self = self;
    this.timeline = timeline;
    this.shards = shards;
    this.models = models;
    this.evaluators = evaluators;
    watch = new Periodic("warm-up", Duration.ofSeconds(1), this::rehearseWhatIsNew);
  }

  /** Deletes the rows that a crash has left of a rehearsal, or waits for the one under way. */
  public void deleteScratch() {
    synchronized (scratch) {
      try {
        FileTrees.delete(scratch);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /**
   * The first call that finds the models loaded and the node's copies open starts the rehearsal.
   * Any sooner, it would find no rows and end at once.
   */
  public synchronized boolean isDone() {
    if (rehearsal == null && hasOpenedItsCopies() && models.settled()) {
      rehearsal = start(1);
    }
    return hasEnded();
  }

  /** Whether the first rehearsal is over. It neither waits nor starts one. */
  public boolean hasEnded() {
    return rehearsal instanceof CompletableFuture<Void> first && first.isDone();
  }

  private boolean hasOpenedItsCopies() {
    Catalog catalog = timeline.catalog();
    return catalog.created()
        && CatalogFreshness.isInTouch(timeline)
        && catalog.placements().stream()
            .filter(placement -> placement.members().contains(self))
            .allMatch(placement -> shards.local(placement.shard()) != null);
  }

  /**
   * A node's first copy counts as its start. After that, one with few rows has no traffic that cold
   * code would hurt.
   */
  private void rehearseWhatIsNew() {
    if (isDone()
        && !compiled
        && !served().isEmpty()
        && (served().size() > modelsSeen || freshCopies() > copiesSeen)) {
      Futures.await(start(copiesSeen == 0 ? 1 : SUBJECTS));
    }
  }

  private long freshCopies() {
    return shards.status().stream()
        .flatMap(copy -> Stream.ofNullable(shards.local(copy.shard())))
        .filter(store -> CatalogFreshness.isFresh(timeline, store.readableAt()))
        .count();
  }

  /** It yields, since a stream that is catching up and real requests need the CPU more. */
  private CompletableFuture<Void> start(int leastSubjects) {
    return CompletableFuture.runAsync(
        () ->
            CrashGuard.OF_PROCESS.runUnlessPaused(
                Job.named("warm-up"), () -> rehearse(leastSubjects)),
        task -> Background.BULK.threads("warm-up").newThread(task).start());
  }

  private List<Model> served() {
    return timeline.catalog().models().stream()
        .filter(model -> !model.aliases().isEmpty())
        .toList();
  }

  private void rehearse(int leastSubjects) {
    List<Model> served = served();
    modelsSeen = served.size();
    copiesSeen = freshCopies();
    long deadline = System.nanoTime() + LONGEST_SEARCH.toNanos();
    List<Subject> subjects = served.isEmpty() ? List.of() : subjects(timeline.catalog(), deadline);
    if (subjects.size() < leastSubjects) {
      return;
    }
    LOG.info("Warming up on {} entities", subjects.size());
    // A search that ran out of time says that the node is busy, and not that it has few rows.
    if (subjects.size() >= SUBJECTS || System.nanoTime() - deadline >= 0) {
      rehearseUntilCompiled(served, subjects);
      if (!hasEnded()) {
        // What a start builds would otherwise be copied twice, in long pauses among the first
        // scores.
        System.gc();
      }
    } else {
      rehearseOneRound(served, subjects);
    }
  }

  private void rehearseUntilCompiled(List<Model> served, List<Subject> subjects) {
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    long deadline = System.nanoTime() + LONGEST.toNanos();
    rehearseBusyKeys(served, subjects);
    while (!compiled) {
      long began = System.nanoTime();
      long compilingBefore = compilers.getTotalCompilationTime();
      rehearseOneRound(served, subjects);
      long compiling = MILLISECONDS.toNanos(compilers.getTotalCompilationTime() - compilingBefore);
      long now = System.nanoTime();
      compiled = compiling < QUIET_COMPILERS * (now - began) || now - deadline > 0;
    }
  }

  private void rehearseBusyKeys(List<Model> served, List<Subject> subjects) {
    long deadline = System.nanoTime() + LONGEST_ROUND.toNanos();
    try {
      List<Plan> plans =
          served.stream().map(model -> Futures.await(models.get(newest(model))).plan()).toList();
      for (Subject real : subjects) {
        if (BusyRehearsal.like(real.store(), real.entity(), timeline.catalog(), plans)
            instanceof BusyRehearsal busy) {
          synchronized (scratch) {
            FileTrees.delete(scratch);
            try {
              long reads =
                  busy.run(
                      scratch, real.store().readableAt(), () -> System.nanoTime() - deadline < 0);
              LOG.info("Rehearsed {} reads of busy keys", reads);
            } finally {
              FileTrees.delete(scratch);
            }
          }
          return;
        }
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not rehearse busy keys, so the first will be slow", e);
    }
  }

  private static ModelVersion newest(Model model) {
    return model.version(
        model.aliases().values().stream().mapToInt(Alias::version).max().orElseThrow());
  }

  private void rehearseOneRound(List<Model> served, List<Subject> subjects) {
    long deadline = System.nanoTime() + LONGEST_ROUND.toNanos();
    RandomGenerator random = ThreadLocalRandom.current();
    for (int i = 0; i < REHEARSALS && System.nanoTime() - deadline < 0; i++) {
      try {
        Model model = served.get(i % served.size());
        String accept = random.nextBoolean() ? null : FeatureNames.CBOR;
        // While a stream is behind, as after a restart of all nodes, only replays are evaluated.
        rehearse(model, subjects.get(i % subjects.size()), accept, random.nextBoolean());
      } catch (FurrowException _) {
        // The others go on.
      }
    }
  }

  private void rehearse(Model model, Subject subject, @Nullable String accept, boolean replay) {
    ModelVersion version = newest(model);
    LoadedModel loaded = Futures.await(models.get(version));
    if (loaded.threads() != null) {
      return; // Its real requests would queue behind these.
    }
    ObjectNode body = Json.MAPPER.createObjectNode().put("entity", subject.entity().text());
    loaded
        .plan()
        .inputs()
        .forEach(input -> body.withObjectProperty("inputs").putNull(input.name()));
    long asOf = subject.store().readableAt();
    if (replay) {
      body.put("as_of", Times.format(asOf));
    }
    Question question = new Question(model.name(), "", ScoreRequest.read(Json.bytes(body)), accept);
    Assessment assessment =
        new Assessment(
            timeline, timeline.catalog(), subject.store(), question, asOf, version, loaded);
    evaluators.rehearse(
        loaded.plan().hasParts() ? assessment.with(Others.missing(loaded.plan())) : assessment);
  }

  /**
   * The entities of a sample of recent rows, so that busy ones weigh as they do in traffic. The
   * node is not ready meanwhile, so a slow disk gives a smaller sample.
   */
  private List<Subject> subjects(Catalog catalog, long deadline) {
    List<Subject> found = new ArrayList<>();
    BooleanSupplier goesOn = () -> found.size() < SUBJECTS && System.nanoTime() - deadline < 0;
    for (CopyStatus copy : shards.status()) {
      for (Table table : catalog.tables()) {
        if (goesOn.getAsBoolean() && shards.local(copy.shard()) instanceof ShardStore store) {
          long now = store.readableAt();
          long from = Math.max(now - Times.DAY, store.archived().localFrom(table.id()));
          int[] rows = {0};
          store.scan(
              table.id(),
              new TimeRange(from, Times.NEVER),
              Sight.at(now, timeline.catalog()::loadStates),
              row -> {
                if (rows[0] % ROWS_PER_SUBJECT == 0) {
                  found.add(new Subject(store, row.entity()));
                }
                return goesOn.getAsBoolean() && ++rows[0] < ROWS_SCANNED;
              });
        }
      }
    }
    return found;
  }

  @Override
  public void close() {
    watch.close();
  }
}
