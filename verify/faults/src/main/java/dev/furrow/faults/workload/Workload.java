package dev.furrow.faults.workload;

import dev.furrow.client.ClientConfig;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Model;
import dev.furrow.faults.history.Recorder;
import dev.furrow.faults.history.Table;
import dev.furrow.local.Waiting;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Real clients of a cluster that is known only by its URLs and a token. Records all they do. */
public final class Workload implements AutoCloseable {
  /** Longer than a stream may lag, so that what Kafka acknowledged is due by the audit. */
  private static final Duration SETTLING = Duration.ofSeconds(6);

  /** Half as long again as {@link Table#MAX_LAG}. */
  private static final Duration BETWEEN_DELIVERIES = Duration.ofSeconds(9);

  private static final int BALLAST_WRITES_PER_SECOND = 5;
  private static final int FLOODING_CALLERS = 600;
  private static final int LAST_TALLIES = 100;
  private static final int LONGEST_NAP_MILLIS = 500;
  private static final int FREQUENT_MILLIS = 2000;
  private static final int LEAST_ROUNDS = 8;
  private static final int LEAVERS = 4;
  private static final int SCENARIO_PAUSE_MILLIS = 50;

  private final Session session;
  private final SplittableRandom random;
  private final SetUp setUp;
  private final @Nullable Topic topic;
  private final @Nullable Ledger ledger;
  private final @Nullable Feeds feeds;
  private final @Nullable Losses losses;
  private final Intensity intensity;
  private final Streams streams;
  private final Batches batches;
  private final Aliases aliases;
  private final Aliases challenger;
  private final Aliases batchFed;
  private final Chores chores;
  private final Lookups lookups;
  private final Tallies tallies;
  private final DeepBorrowers deep;
  private final AddedAggregates added;
  private final @Nullable String brokers;
  private List<Scenario> scenarios = List.of();
  private final List<CompletableFuture<Void>> workers = new ArrayList<>();
  private final List<AtomicInteger> roundsOfFrequent = new ArrayList<>();
  private volatile boolean stopping;

  /** Sets up the run's own definitions and models, which needs a sound cluster. */
  public Workload(
      String run,
      ClientConfig config,
      @Nullable String brokers,
      long seed,
      Intensity intensity,
      Recorder recorder) {
    this.intensity = intensity;
    this.brokers = brokers;
    session = new Session(run, intensity.wide(), config, recorder);
    random = new SplittableRandom(seed);
    setUp = new SetUp(session, brokers, intensity.ranged());
    topic = brokers == null ? null : new Topic(session, brokers, setUp);
    ledger = brokers == null || !session.wide ? null : new Ledger(session, brokers);

    streams = new Streams(session);
    batches = new Batches(session, streams, setUp.origin);
    aliases = new Aliases(session, Model.MOVING);
    challenger = new Aliases(session, Model.CHALLENGER);
    batchFed = new Aliases(session, Model.BATCH_FED);
    // Nightly runs that purge an archive queue behind one another, so Purges alone starts them.
    chores = new Chores(session, !intensity.governance());
    tallies = new Tallies(session);
    deep = new DeepBorrowers(session, streams, batches);
    added = new AddedAggregates(session);
    losses =
        brokers == null || !session.wide
            ? null
            : new Losses(session, new LossyTopic(session, brokers, setUp.ranged), setUp, batches);
    setUp.define();
    batches.first(random);
    setUp.registerModels();
    SetUp.await("the first promotion", () -> aliases.promote(1, random));
    if (session.wide) {
      deep.fill(random);
      added.next(() -> false, random);
      new Canaries(session).installModel();
      SetUp.await("the first challenger", () -> challenger.promote(1, random));
      SetUp.await(
          "the batch view's model",
          () -> {
            batches.deliver(random);
            return batchFed.promote(Model.FED, random);
          });
    }
    feeds = session.wide ? new Feeds(session, ledger, random) : null;
    if (losses != null) {
      tallies.installModels(random);
      new GapMoves(session).installModel(random);
    }
    if (intensity.erasures()) {
      Leaver.define(session, random);
    }
    setUp.awaitScoresFromEveryNode();
    // Training labels reach back a second from a score.
    Pace.sleep(Duration.ofSeconds(1));
    lookups = new Lookups(session, chores, setUp);
  }

  public Cues cues() {
    return session.cues;
  }

  /** Tells the clients that go straight to a node which nodes there are now. */
  public void useNodes(List<String> urls) {
    session.nodes = urls.stream().map(URI::create).toList();
  }

  /** How far all shards have read the main Kafka topic. */
  public long topicWatermark() {
    String path = "/v1/tables/" + Table.TOPIC.nameIn(session.run);
    return Times.parse(session.client.get(path).required("watermark").asString());
  }

  /** Sends one more write to all entities, and returns whether it succeeded. */
  public boolean probe() {
    return streams.probe(ThreadLocalRandom.current());
  }

  /**
   * Starts the nightly job of a wide run, for a fault to strike. A node that dies between closing
   * its runs and writing their summaries goes on with the old ones.
   */
  public void startUpkeep() {
    if (session.wide) {
      launch(() -> guarded(() -> deep.closeDay(ThreadLocalRandom.current())));
    }
  }

  /** Starts the clients. Each waits for its answer, then pauses for about the given time. */
  public void start() {
    int ease = intensity.ease();
    session.recorder.note(new Fact.Ready(session.newest()));
    spawn(1, 150 * ease, streams::probe);
    spawn(4, 60 * ease, streams::write);
    spawn(2, 500, batches::next);
    spawn(2, 500, aliases::move);
    spawn(1, 1000, aliases::waver);
    spawn(3, 100 * ease, aliases::read);
    spawn(1, 3000, chores::next);
    spawn(6, 80 * ease, lookups::read);
    spawn(2, 40 * ease, lookups::scoreThroughClient);
    spawn(6, 80 * ease, lookups::scoreOtherwise);
    spawn(1, 500, new TrainingSets(session, lookups)::build);
    if (topic != null) {
      spawn(1, 15 * ease, topic::produce);
    }
    int ballastRows = intensity.ballast() / BALLAST_WRITES_PER_SECOND;
    if (ballastRows > 0) {
      spawn(1, 1000 / BALLAST_WRITES_PER_SECOND, own -> streams.ballast(ballastRows, own));
    }
    if (feeds != null) {
      startWide(feeds, ease);
    }
    for (int entity = 0; intensity.erasures() && entity < LEAVERS; entity++) {
      Leaver leaver = new Leaver(session, entity);
      spawn(1, 300 * ease, leaver::change);
      spawn(1, 60 * ease, leaver::read);
    }
  }

  /**
   * Sets up and starts the clients of {@code --governance}, if the run has them.
   *
   * @param folders where the cluster keeps its data, or null if that is out of reach
   */
  public void startGovernance(@Nullable Supplier<List<Path>> folders) {
    if (!intensity.governance()) {
      return;
    }
    scenarios = governance(folders);
    scenarios.forEach(scenario -> scenario.define(random));
    for (Scenario scenario : scenarios) {
      repeat(scenario::change);
      repeat(scenario::ask);
    }
  }

  private List<Scenario> governance(@Nullable Supplier<List<Path>> folders) {
    List<Scenario> all = new ArrayList<>();
    if (folders != null) {
      all.add(new Purges(session, folders));
    }
    all.add(new Outsider(session));
    all.add(new Expiries(session));
    if (brokers != null) {
      all.add(new Deletions(session, brokers));
      all.add(new Mirrors(session, brokers));
    }
    all.add(new Monitors(session));
    return all;
  }

  private void repeat(Consumer<RandomGenerator> step) {
    RandomGenerator own = random.split();
    Runnable loop =
        () -> {
          do {
            guarded(() -> step.accept(own));
            pause(own.nextInt(2 * SCENARIO_PAUSE_MILLIS * intensity.ease()));
          } while (!stopping);
        };
    launch(loop);
  }

  /** Stops all clients first, since their new files slow a purge. All faults must be healed. */
  public void finishGovernance() {
    stopClients();
    scenarios.forEach(scenario -> guarded(() -> scenario.finish(random)));
  }

  private void startWide(Feeds feeds, int ease) {
    spawn(2, 150, feeds::beat);
    spawn(1, 80, feeds::transact);
    spawn(1, 1500, feeds::override);
    spawn(3, 80, feeds::score);
    spawn(1, 1500, batches::nextImport);
    spawn(1, 700, challenger::move);
    spawn(1, 200 * ease, challenger::read);
    spawn(1, 200 * ease, own -> lookups.scoreOnAnyNode(Model.CHALLENGER, own));
    spawn(1, 1, this::deliverLate);
    spawn(1, 400, batchFed::leaveAndReturn);
    spawn(1, 100 * ease, own -> lookups.scoreOnAnyNode(Model.BATCH_FED, own));
    BusyBorrowers busy = new BusyBorrowers(session, streams, batches);
    spawn(1, 400, busy::next);
    spawn(1, 20 * ease, own -> lookups.scoreBusy(busy.entity(), own));
    startDeep(ease);
    Bursts bursts = new Bursts(session, streams);
    spawn(1, 400 * ease, bursts::throughClient);
    spawn(1, 400 * ease, bursts::downOneConnection);
    spawn(1, 500, own -> Audit.glanceAtAuditLog(session, own));
    TrainingSets training = new TrainingSets(session, lookups);
    spawn(1, 500, training::simulate);
    spawn(1, 2000, own -> training.flag(feeds.takeLedgerScores(), own));
    Protocols protocols = new Protocols(session, lookups.models);
    spawn(2, 100 * ease, protocols::infer);
    if (ledger != null) {
      spawn(1, 300, ledger::bypassKafka);
      spawn(2, 100 * ease, protocols::askFeast);
    }
    if (losses instanceof Losses lossy) {
      spawn(1, 1, own -> lossy.next(() -> stopping, own));
      spawn(2, 60 * ease, tallies::ask);
      spawn(1, 200 * ease, own -> tallies.recent(own).ifPresent(t -> training.retrace(t, own)));
      spawn(1, 700, new GapMoves(session)::next);
    }
    Canaries canaries = new Canaries(session);
    spawn(2, 500, canaries::move);
    spawn(1, 20 * ease, own -> canaries.score(lookups.readyAt, own));
    spawn(1, 100 * ease, canaries::infer);
    spawn(1, 60 * ease, own -> streams.write(Table.SHOPS, own));
    spawn(2, 80 * ease, own -> lookups.scoreOnAnyNode(Model.SEVERAL, own));
    spawn(1, 1000, training::buildSeveral);
    spawn(1, 500, new ScoreSets(session, lookups)::rescore);
    spawn(1, 1000, new Exports(session, lookups)::next);
  }

  private void startDeep(int ease) {
    spawn(2, 100 * ease, deep::write);
    spawn(1, 12_000, deep::load);
    spawn(1, 5000 * ease, deep::closeDay);
    spawn(1, 25_000, own -> added.next(() -> stopping, own));
    spawn(3, 20 * ease, own -> lookups.scoreDeep(deep.entity(own), own));
    spawn(1, 50 * ease, own -> added.score(deep.entity(own), own));
    spawn(1, 1000, own -> lookups.readAtMonthsEnd(deep.entity(own), own));
    spawn(1, 2000, _ -> new NodeMetrics(session).scrapeAll());
  }

  private void deliverLate(RandomGenerator random) {
    batches.deliver(random);
    Waiting.until(() -> stopping, BETWEEN_DELIVERIES);
  }

  /**
   * Has hundreds of callers score and read straight on some nodes, and at once again if they are
   * refused. Their answers are judged as all others are.
   */
  public void flood(List<String> urls, Duration length) {
    long start = session.recorder.now();
    long end = start + length.toNanos() / 1000;
    Runnable caller =
        () -> {
          RandomGenerator own = ThreadLocalRandom.current();
          while (session.recorder.now() < end) {
            lookups.askOnly(URI.create(Session.pick(urls, own)), own);
          }
        };
    try (var callers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < FLOODING_CALLERS; i++) {
        callers.execute(() -> guarded(caller));
      }
    }
    session.recorder.add(start, new Fact.Flood());
  }

  public void startRollbackStorm() {
    spawn(2, 1, aliases::promoteAndRollBack);
  }

  private void spawn(int threads, int pauseMillis, Consumer<RandomGenerator> step) {
    for (int i = 0; i < threads; i++) {
      RandomGenerator own = random.split();
      AtomicInteger rounds = new AtomicInteger();
      if (pauseMillis > 1 && pauseMillis <= FREQUENT_MILLIS) {
        roundsOfFrequent.add(rounds);
      }
      Runnable loop =
          () -> {
            while (!stopping) {
              guarded(() -> step.accept(own));
              rounds.incrementAndGet();
              pause(own.nextInt(2 * pauseMillis));
            }
          };
      launch(loop);
    }
  }

  private void launch(Runnable work) {
    workers.add(CompletableFuture.runAsync(work, Thread.ofPlatform().daemon()::start));
  }

  private void pause(int millis) {
    for (int left = millis; left > 0 && !stopping; left -= LONGEST_NAP_MILLIS) {
      Pace.sleep(Duration.ofMillis(Math.min(left, LONGEST_NAP_MILLIS)));
    }
  }

  private void stopClients() {
    if (stopping) {
      return;
    }
    // Loads and training yield to scoring, so a short run on a saturated machine may have had few.
    Waiting.until(
        () ->
            roundsOfFrequent.stream().allMatch(n -> n.get() >= LEAST_ROUNDS)
                && session.recorder.hasAllExpected(),
        Duration.ofMinutes(1));
    stopping = true;
    Futures.awaitAll(workers);
  }

  /** Stops the clients and reads everything back. All faults must be healed by now. */
  public void finish() {
    stopClients();
    Pace.sleep(SETTLING);
    guarded(this::awaitKafka);
    guarded(this::audit);
  }

  private void awaitKafka() {
    if (topic != null) {
      SetUp.await("the Kafka stream to catch up", lookups::topicIsCurrent);
    }
    for (int i = 0; losses != null && i < LAST_TALLIES; i++) {
      tallies.ask(random);
    }
    if (ledger != null) {
      session.sawPresent(random);
      ledger.drain(session, random);
    }
  }

  private void audit() {
    session.sawPresent(random);
    Audit audit = new Audit(session, random);
    if (losses != null) {
      audit.fetchRows(Table.LOSSY);
    }
    audit.run(lookups, batches.begun());
  }

  /**
   * Puts questions that the cluster has answered to one restored from its backup, and uses that.
   */
  public void tryRestored(ClientConfig config, long backupInstant) {
    Audit audit = new Audit(session, random);
    try (Session restored = new Session(session.run, session.wide, config, session.recorder)) {
      Restoration restoration = new Restoration(restored, backupInstant, random);
      // Nothing else that the workload does may make a restore wait to be confirmed.
      if (setUp.topicRedefinedBy > backupInstant) {
        restoration.confirm();
      }
      config.urls().forEach(url -> guarded(() -> audit.askAgain(url, backupInstant, lookups)));
      guarded(() -> restoration.run(ledger));
    }
  }

  private void guarded(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      session.recorder.note(new Fact.Incident("a client could not go on: " + e));
    }
  }

  @Override
  public void close() {
    stopping = true;
    if (topic != null) {
      topic.close();
    }
    if (ledger != null) {
      ledger.close();
    }
    if (losses != null) {
      losses.close();
    }
    scenarios.forEach(Scenario::close);
    session.close();
  }
}
