package dev.furrow.bench;

import dev.furrow.bench.Meter.Usage;
import dev.furrow.bench.Notes.SetUpNote;
import dev.furrow.bench.TroubleOptions.Stage;
import dev.furrow.bench.TroubleOptions.Turn;
import dev.furrow.bench.oracle.Answer;
import dev.furrow.bench.oracle.ClockLead;
import dev.furrow.bench.oracle.FraudOracle.Scored;
import dev.furrow.bench.workload.Dataset;
import dev.furrow.bench.workload.Definitions;
import dev.furrow.bench.workload.LiveStream;
import dev.furrow.bench.workload.Outage;
import dev.furrow.bench.workload.Run;
import dev.furrow.bench.workload.Shape;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Topology;
import dev.furrow.core.FurrowException;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.local.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One driver's run of requests, events and a backfill against a cluster that is set up. */
final class ServingBenchmark {

  /** Requests start after the stream, since until then the models refuse as stale. */
  private static final long STREAM_LEAD = 2 * Times.SECOND;

  /** Events that are visible this soon after the run are on time, not a backlog. */
  static final double NO_BACKLOG_MILLIS = 1_000;

  private static final Duration OTHER_DRIVER_LIMIT = Duration.ofMinutes(10);
  private static final int FAULTS_SHOWN = 10;

  private final Options options;
  private final Dataset data;
  private final Testbed testbed;
  private final FurrowClient client;
  private final Notes notes;
  private final Progress progress;
  private final Definitions definitions;
  private final Topology topology;
  private final @Nullable SliceAudit audit;
  private final Callers callers;
  private final LiveStream stream;
  private final TimeRange measured;
  private final Outage outage;
  private final @Nullable StreamLag lag;
  private final Rollbacks rollbacks;
  private final ThreadTimes threads;
  private final @Nullable Troubles trouble;

  /** Only if other drivers send events that this one's answers count. */
  private final @Nullable ClockLead clockAtStart;

  ServingBenchmark(
      Options options,
      Dataset data,
      List<Team> teams,
      Testbed testbed,
      Notes notes,
      Progress progress) {
    this.options = options;
    this.data = data;
    this.testbed = testbed;
    this.client = testbed.client();
    this.notes = notes;
    this.progress = progress;
    this.definitions = new Definitions(data);
    this.topology = client.topology();
    refuseAfterBrokenRun();
    this.clockAtStart =
        data.shape() == Shape.FRAUD && options.drivers > 1 ? notes.measureClock() : null;
    if (clockAtStart != null) {
      notes.recordClock(options.driver, clockAtStart);
    }
    this.audit =
        notes
            .setUp()
            .map(SetUpNote::costs)
            .map(costs -> new SliceAudit(options, data, testbed, costs))
            .orElse(null);
    List<Turn> turns = options.trouble.turns();
    Stage stage =
        turns.isEmpty() ? null : new Stage(options, testbed, new SideCalls(client), progress);
    List<Trouble> troubles =
        stage != null && options.driver == 0
            ? turns.stream().map(turn -> turn.setUp().apply(stage)).toList()
            : Collections.nCopies(turns.size(), _ -> {});
    if (data.shape().hasEvents() && options.drivers == 1) {
      awaitReaders();
    }
    Callers usual = testbed.newCallers(teams);
    this.callers =
        options.trouble.restartAll ? new InsistentCallers(usual, Times.of(options.timeout)) : usual;
    long start = options.start();
    long from = start + STREAM_LEAD + Times.of(options.warmup);
    this.measured = new TimeRange(from, from + Times.of(options.duration));
    long events = (long) (Clock.seconds(measured.to() - start) * options.eventRate());
    this.stream =
        new LiveStream(
            start,
            options.eventRate(),
            events,
            options.driver,
            options.drivers,
            notes.runsOf(0).stream()
                .filter(Run::finished)
                .mapToLong(run -> run.stream().count())
                .sum(),
            options.trouble.busySpell(from));
    this.outage = options.outage(from);
    this.lag =
        options.lagAt == null ? null : new StreamLag(client, data, definitions, stream, outage);
    this.threads = new ThreadTimes(testbed);
    this.rollbacks = new Rollbacks(client, data, definitions);
    this.trouble = stage == null ? null : new Troubles(stage, troubles, measured);
  }

  private void awaitReaders() {
    try (Topic topic = new Topic(testbed.brokers())) {
      topic.awaitReaders(client, Definitions.SOURCE, data.partitions());
    }
    CardPayments.of(testbed, data).ifPresent(CardPayments::awaitReaders);
  }

  /** Other drivers of this run have begun too, but they leave this one's borrowers alone. */
  private void refuseAfterBrokenRun() {
    for (Run run : notes.allRuns()) {
      LiveStream other = run.stream();
      if (!run.finished()
          && (other.drivers() != options.drivers || other.driver() == options.driver)) {
        throw FurrowException.refused(
            "an earlier run broke off, so nobody knows which events it sent; use a new cluster");
      }
    }
  }

  Report run() {
    try (callers) {
      Traffic traffic =
          new Traffic(callers, options, data, definitions, stream, measured, lag, trouble);
      EventFeed feed = new EventFeed(testbed.brokers(), data, stream, outage);
      Freshness freshness = new Freshness(client, data, stream, outage);
      Backfill backfill =
          new Backfill(client, data, definitions.storedViews(), options.backfillRate());
      notes.record(new Run(stream, List.of(), false));
      Usage usage = drive(traffic, feed, freshness, backfill);
      notes.record(
          new Run(stream, backfill.published(), lag == null ? null : lag.correction(), true));
      List<String> faults = check(traffic.kept(), traffic.keptSwipes());
      long wrong = faults.size() + (lag == null ? 0 : lag.staleAnswers());
      return report(traffic, feed, freshness, backfill, usage, wrong);
    }
  }

  private Usage drive(Traffic traffic, EventFeed feed, Freshness freshness, Backfill backfill) {
    long firstRequest = stream.start() + STREAM_LEAD;
    CompletableFuture<Usage> usage = new CompletableFuture<>();
    Tasks tasks =
        new Tasks()
            .add(() -> traffic.run(firstRequest))
            .add(() -> threads.watch(measured))
            .add(() -> narrate(traffic, feed, firstRequest))
            .add(
                () -> {
                  Clock.sleepUntil(measured.from());
                  usage.complete(new Meter(testbed, topology).readUntil(measured.to()));
                });
    if (data.shape().hasEvents()) {
      tasks.add(() -> feed.run(measured)).add(() -> freshness.run(measured));
    }
    CardPayments.of(testbed, data).ifPresent(cards -> tasks.add(() -> cards.send(stream)));
    if (options.driver == 0 && options.backfillRate() > 0) {
      tasks.add(() -> backfill.run(firstRequest, measured));
    }
    if (audit != null) {
      tasks.add(() -> audit.watch(measured));
    }
    if (options.driver == 0 && lag instanceof StreamLag scenario) {
      tasks.add(() -> scenario.overrideAndCorrect(measured, progress));
    }
    if (options.driver == 0) {
      plan(tasks, options.rollbacksAt, "rolling back", () -> rollbacks.run(measured.to()));
    }
    if (options.driver == 0 && trouble instanceof Troubles scenario) {
      tasks.add(() -> scenario.cause(progress, this::awaitRestarted));
    }
    String victim = options.victim;
    plan(tasks, options.nightlyAt, "the nightly job", () -> client.post("/v1/nightly", Map.of()));
    plan(tasks, options.trainAt, "a training set", this::train);
    plan(tasks, options.killAt, "killing " + victim, () -> testbed.ownCluster().kill(victim));
    plan(tasks, options.restartAt, "restarting " + victim, this::restartVictim);
    plan(tasks, options.freezeAt, "freezing " + victim, () -> testbed.ownCluster().pause(victim));
    tasks.run();
    return usage.join();
  }

  private void restartVictim() {
    testbed.restart(options.victim);
    awaitRestarted();
  }

  private void awaitRestarted() {
    if (audit != null) {
      audit.awaitRestarted();
    }
  }

  private void train() {
    if (new TrainingBenchmark(client, data, options.trainingRows).build() > 0) {
      throw new IllegalStateException("a training row differs from its replayed answer");
    }
  }

  private void plan(Tasks tasks, @Nullable Duration offset, String what, Runnable action) {
    if (offset != null) {
      tasks.add(
          () -> {
            Clock.sleepUntil(measured.from() + Times.of(offset));
            progress.say(what);
            action.run();
          });
    }
  }

  private void narrate(Traffic traffic, EventFeed feed, long start) {
    long every = Times.of(options.progressEvery);
    for (long time = start + every; time <= measured.to(); time += every) {
      Clock.sleepUntil(time);
      progress.say(traffic.describeRecent(time > measured.from()) + feed.describeRecent());
    }
  }

  private List<String> check(List<Answer> answers, List<Scored> swipes) {
    progress.say("replaying and checking %,d answers".formatted(answers.size() + swipes.size()));
    if (!Waiting.until(this::backfillIsRecorded, OTHER_DRIVER_LIMIT)) {
      throw FurrowException.unavailable("driver 0 did not finish, so its loads are not known");
    }
    List<String> faults = new ArrayList<>(Checker.faults(client, data, notes.allRuns(), answers));
    CardPayments.of(testbed, data)
        .ifPresent(cards -> faults.addAll(cards.faults(notes.allRuns(), swipes, skew())));
    if (trouble != null) {
      faults.addAll(trouble.faults());
    }
    faults.stream().limit(FAULTS_SHOWN).forEach(fault -> progress.say("WRONG: " + fault));
    return faults;
  }

  /** How far another driver's clock may be ahead of this one's. */
  private long skew() {
    if (clockAtStart == null) {
      return 0;
    }
    ClockLead own = clockAtStart.spanning(notes.measureClock());
    notes.recordClock(options.driver, own);
    long skew = own.skewOf(notes.clocksBeside(stream));
    progress.say(
        "the other drivers' clocks are at most %.0f ms ahead".formatted(Clock.millis(skew)));
    return skew;
  }

  private boolean backfillIsRecorded() {
    notes.refresh();
    return notes.runsOf(0).stream().allMatch(Run::finished);
  }

  private static long checkedAfterALoad(Traffic traffic, Backfill backfill) {
    long first =
        backfill.published().stream().mapToLong(Run.Reload::publishedAt).min().orElse(Times.NEVER);
    return traffic.kept().stream().filter(answer -> answer.score().asOf() >= first).count();
  }

  private Report report(
      Traffic traffic,
      EventFeed feed,
      Freshness freshness,
      Backfill backfill,
      Usage usage,
      long wrong) {
    double seconds = Clock.seconds(Times.of(options.duration));
    long answered = traffic.latencies.count() - traffic.misses();
    // The nodes' CPU is the whole cluster's, and every driver sends an equal share.
    double answeredByCluster = (double) answered * options.drivers;
    double backlog = freshness.backlogMillis();
    double lateSeconds = backlog > NO_BACKLOG_MILLIS ? backlog / 1_000 : 0;
    TimeRange warmUp = new TimeRange(stream.start(), measured.from());
    traffic.slowest.describe(progress);
    Report report =
        new Report()
            .put("requests_per_s", answered / seconds)
            .put("events_per_s", feed.measuredEvents() / (seconds + lateSeconds))
            .put("p50_ms", traffic.latencies.millisAt(50))
            .put("p99_ms", traffic.latencies.millisAt(99))
            .put("p999_ms", traffic.latencies.millisAt(99.9))
            .put("misses", traffic.misses())
            .putPercent(
                "missed_percent", (double) traffic.misses(), (double) traffic.latencies.count())
            .put("checked", traffic.kept().size() + traffic.keptSwipes().size())
            .put("wrong", wrong)
            .put("server_cpu_s", usage.server())
            .put("requests_per_cpu_s", answeredByCluster / usage.server())
            .put("freshness_p99_ms", freshness.p99Millis())
            .put("freshness_p50_ms", freshness.p50Millis())
            .put("backlog_ms", backlog)
            .put("max_ms", traffic.latencies.millisAt(100))
            .put("worst_span_p99_ms", traffic.worstSpanP99Millis())
            .put("worst_10s_p99_ms", traffic.slowest.worstP99Millis(measured))
            .put("warmup_worst_10s_p99_ms", traffic.slowest.worstP99Millis(warmUp))
            .put("warmup_misses", traffic.warmUpMisses())
            .put("warmup_p99_ms", traffic.warmUpP99Millis())
            .put("forwarded_share", usage.forwarded() / answeredByCluster)
            .put("broker_us_per_request", usage.broker() * Times.SECOND / answeredByCluster)
            .put("interrupt_us_per_request", usage.interrupts() * Times.SECOND / answeredByCluster)
            .put("backfill_rows_per_s", backfill.measuredRows() / seconds)
            .put("loads_published", backfill.published().size())
            .put("checked_after_a_load", checkedAfterALoad(traffic, backfill))
            .put("disk_reads_per_request", usage.diskReads() / answeredByCluster)
            .put("broker_cpu_s", usage.broker())
            .put("driver_cpu_s", usage.driver())
            .put("events_late_max_ms", feed.longestDelayMillis())
            .put("driver_late_p99_ms", traffic.sendDelays.millisAt(99));
    double upkeep = usage.upkeep() / answeredByCluster;
    if (audit != null) {
      TimeRange run = new TimeRange(stream.start(), measured.to());
      upkeep =
          audit.report(report, usage, answeredByCluster, traffic.warmUpMisses(), run, progress);
    }
    double cost = (usage.server() - usage.upkeep()) / answeredByCluster + upkeep;
    CostByPart parts = new CostByPart(threads.byKind());
    parts.describe(answeredByCluster, progress);
    parts.report(report, answeredByCluster, cost, upkeep);
    report
        .put("requests_per_cpu_s", 1 / cost)
        .putPercent("compilers_percent", parts.compilersShare(), 1);
    if (lag != null) {
      lag.report(report, measured);
    }
    if (trouble != null) {
      trouble.report(report, progress);
    }
    if (stream.spell() != null) {
      report
          .put("busy_p50_ms", traffic.busyLatencies.millisAt(50))
          .put("busy_p99_ms", traffic.busyLatencies.millisAt(99))
          .put("beside_busy_p99_ms", traffic.besideBusyLatencies.millisAt(99));
    }
    if (data.shape() == Shape.FRAUD) {
      report
          .put("fraud_checked", traffic.keptSwipes().size())
          .put("fraud_p50_ms", traffic.fraudLatencies.millisAt(50))
          .put("fraud_p99_ms", traffic.fraudLatencies.millisAt(99));
    }
    if (options.rollbacksAt != null) {
      rollbacks.report(report);
    }
    return data.hasHotBorrower()
        ? report.put("hot_p99_ms", traffic.hotLatencies.millisAt(99))
        : report;
  }
}
