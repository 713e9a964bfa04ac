package dev.furrow.server.kafka.reader;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.definitions.Watermark;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Futures;
import dev.furrow.core.StreamBeat;
import dev.furrow.core.Times;
import dev.furrow.net.LocalNode;
import dev.furrow.registry.Command;
import dev.furrow.replication.Shards;
import dev.furrow.server.ingest.Present;
import dev.furrow.server.ingest.WriterHeartbeat;
import dev.furrow.server.kafka.changes.ConnectorWatch;
import dev.furrow.server.kafka.client.Assignment;
import dev.furrow.server.kafka.client.Brokers;
import dev.furrow.server.kafka.client.Clients;
import dev.furrow.server.kafka.client.LogSampler;
import dev.furrow.server.kafka.client.Secrets;
import dev.furrow.server.kafka.client.SharedBroker;
import dev.furrow.server.kafka.client.Topic;
import dev.furrow.server.kafka.formats.RecordDecoder;
import dev.furrow.server.kafka.rejects.Quarantine;
import dev.furrow.server.scheduling.CrashGuard;
import dev.furrow.server.scheduling.Job;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The thread that reads one table's topic on one node, for as long as it has an assignment. */
public final class TopicReader {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

  private final LocalNode localNode;
  private final Path dataFolder;
  private final Timeline timeline;
  private final Shards shards;
  private final MeterRegistry metrics;
  private final String self;
  private final int tableId;
  private final FeedOpener opener;
  private final Floors floors;
  private final SharedBroker.Pool brokerPool;
  private final Quarantine quarantine;
  private final ReaderStatus status;
  private final Reach reach;
  private final CrashGuard guard = CrashGuard.OF_PROCESS;

  /** By name, since a slot may be another producer's once the definition has changed. */
  private final Map<String, Long> relayed = new ConcurrentHashMap<>();

  private final Thread thread;
  private volatile boolean stopped;
  private volatile long currentAt = System.nanoTime();

  public TopicReader(
      LocalNode localNode,
      Path dataFolder,
      Timeline timeline,
      Shards shards,
      MeterRegistry metrics,
      Table table,
      FeedOpener opener,
      Floors floors,
      SharedBroker.Pool brokerPool,
      Quarantine quarantine,
      Reach reach) {
    this.localNode = localNode;
    this.dataFolder = dataFolder;
    this.timeline = timeline;
    this.shards = shards;
    this.metrics = metrics;
    this.self = localNode.name();
    this.tableId = table.id();
    this.opener = opener;
    this.floors = floors;
    this.brokerPool = brokerPool;
    this.quarantine = quarantine;
    status = new ReaderStatus(table.name());
    this.reach = reach;
    thread = Thread.ofPlatform().name("kafka-" + table.name()).daemon().unstarted(this::run);
  }

  public TopicReader start() {
    thread.start();
    return this;
  }

  public boolean isRunning() {
    return thread.isAlive();
  }

  public void stop() {
    stopped = true;
  }

  public StreamReport report() {
    return status.report();
  }

  /** How far behind its own partitions are, for a reason that may be this node's. */
  public Duration delay() {
    return Duration.ofNanos(System.nanoTime() - currentAt);
  }

  public void relay(String producer, long time) {
    relayed.merge(producer, time, Math::max);
  }

  private void run() {
    reach.begin();
    while (!stopped) {
      Assignment assignment = Assignment.of(localNode, timeline, tableId);
      if (assignment == null) {
        return;
      }
      if (guard.whyPaused(assignment.jobs()) instanceof String why) {
        status.problem("crash", why);
        LockSupport.parkNanos(RETRY_PAUSE.toNanos());
        reach.begin();
        continue;
      }
      status.solved("crash");
      try {
        readWhileDefinedAs(assignment);
      } catch (RuntimeException e) {
        status.failed(e);
        reach.note(false, false);
        LockSupport.parkNanos(RETRY_PAUSE.toNanos());
      }
    }
  }

  /** What is known of the brokers outlasts a change of the partitions or their leaders. */
  private void readWhileDefinedAs(Assignment first) {
    Map<String, String> properties =
        Secrets.ofNode(dataFolder).resolve(first.table().team(), first.kafka().properties());
    status.conceal(first.kafka().properties(), properties);
    Clients clients = new Clients(first.kafka(), properties);
    try (Brokers brokers = new Brokers(brokerPool, clients, first.kafka().topic());
        ConnectorWatch connector =
            first.table().isMirror()
                ? new ConnectorWatch(first, clients, properties, timeline, status.ofConnector())
                : null) {
      for (Assignment next = first;
          !stopped
              && next != null
              && next.isDefinedAs(first)
              && (connector == null || connector.suits(next));
          next = Assignment.of(localNode, timeline, tableId)) {
        Assignment assignment = next;
        if (guard.whyPaused(assignment.jobs()) != null) {
          return;
        }
        try (TopicWatch watch =
                new TopicWatch(
                    next,
                    clients,
                    brokers,
                    timeline,
                    status,
                    relayedUnder(next.rule()),
                    connector);
            RecordDecoder decoder =
                new RecordDecoder(next, properties, () -> Present.confirmed(timeline));
            LogSampler sampler = new LogSampler(next, () -> clients.sampler(watch.topic()))) {
          guard.run(assignment.jobs(), () -> read(assignment, clients, watch, decoder, sampler));
        }
        // New feeds have yet to prove prompt, so a run of moves would pass for a slow link.
        if (Assignment.of(localNode, timeline, tableId) instanceof Assignment now
            && !now.equals(next)
            && !now.onTrial()) {
          reach.begin();
        }
      }
    }
  }

  private void read(
      Assignment assignment,
      Clients clients,
      TopicWatch watch,
      RecordDecoder decoder,
      LogSampler sampler) {
    reportPartitions(watch.topic());
    status.restart();
    if (assignment.kafka().hasRanges() && !timeline.catalog().isRanged(assignment.table())) {
      status.noteStrays();
    }
    Recipients recipients = assignment.isRanged() ? Recipients.HOMES : Recipients.ALL;
    Destination destination =
        assignment.onTrial()
            ? new TakeoverTrial(timeline, shards, assignment, watch, opener, recipients, reach)
            : new Storing(timeline, metrics, assignment, watch, opener, quarantine);
    Cursor.Context context =
        new Cursor.Context(
            assignment, watch, decoder, sampler, new Holes(watch, sampler), destination, status);
    try {
      while (recipients != null) {
        recipients = runSession(context, watch, clients, recipients);
      }
    } catch (Storing.StrayException _) {
      // The next assignment reads that record again.
    }
  }

  /** Returns {@link Session#next}. */
  private @Nullable Recipients runSession(
      Cursor.Context context, TopicWatch watch, Clients clients, Recipients recipients) {
    Assignment assignment = context.assignment();

    Destination destination = context.destination();
    if (recipients != Recipients.HOMES
        && !assignment.onTrial()
        && assignment.table().everHadRanges()) {
      opener.widen(tableId, context.topic());
    }
    Session session = new Session(timeline, shards, context, clients, recipients);
    LoadMeter meter = new LoadMeter(self, session::readingCpuNanos, System.nanoTime());
    try (session) {
      if (assignment.isRanged() && !assignment.onTrial()) {
        floors.add(session.progress());
      }
      readRounds(assignment, session, watch, destination, meter);
      return session.next();
    } finally {
      floors.remove(session.progress());
      if (destination instanceof TakeoverTrial && timeline.slowNodes().containsKey(self)) {
        reach.failTrialIfItSent();
      }
    }
  }

  /** Returns once the session must end. */
  private void readRounds(
      Assignment assignment,
      Session session,
      TopicWatch watch,
      Destination destination,
      LoadMeter meter) {
    while (session.rest() && !stopped) {
      Assignment next = Assignment.of(localNode, timeline, tableId);
      if (!assignment.equals(next)) {
        // A silent topic's broker holds the fetch under way for longer than a new start takes.
        if (next != null
            && next.onlyAdds(assignment)
            && !session.isAsleep()
            && guard.whyPaused(next.jobs()) == null) {
          watch.extendTo(next);
          session.noteGain();
          List<Job> gained = new ArrayList<>(next.jobs());
          gained.removeAll(assignment.jobs());
          guard.run(gained, () -> readRounds(next, session, watch, destination, meter));
        }
        return;
      }
      if (!advance(watch, session) || !session.round()) {
        return;
      }
      afterRound(assignment, session, watch, destination, meter);
    }
  }

  private void afterRound(
      Assignment assignment,
      Session session,
      TopicWatch watch,
      Destination destination,
      LoadMeter meter) {
    reach.note(watch.reachesLeaders(), session.reachesShards());
    currentAt = assignment.onTrial() ? System.nanoTime() : session.currentAt();
    if (destination instanceof Storing) {
      // Ranges are read where they are stored, whatever their load.
      if (!assignment.isRanged()) {
        reportLoad(meter, session.isBehindAtReading());
      }
      reportMisKeying(assignment.table());
      if (session.hasCaughtUpAgain()) {
        guard.clear(assignment.jobs());
      }
    } else if (destination instanceof TakeoverTrial trial
        && trial.isPassed(session.reachesShards())) {
      submit(new Command.ReportTrialPassed(tableId, self, timeline.processId()));
      reach.noteTrialPassed();
    }
  }

  private Supplier<long[]> relayedUnder(Watermark rule) {
    return () ->
        IntStream.range(0, rule.slots())
            .mapToLong(
                slot -> relayed.getOrDefault(WriterHeartbeat.producer(rule, slot), Times.BEGINNING))
            .toArray();
  }

  private static boolean advance(TopicWatch watch, Session session) {
    return session.isAsleep()
        ? watch.advanceUntil(System.nanoTime() + StreamBeat.PERIOD_NANOS / 2)
        : watch.advance();
  }

  private void reportLoad(LoadMeter meter, boolean behind) {
    Partitions topic = timeline.catalog().findPartitions(tableId);
    if (topic == null || !topic.owners().containsValue(self)) {
      return;
    }
    OptionalInt load = meter.afterRound(System.nanoTime(), behind, topic);
    if (load.isPresent()) {
      // Reading does not wait for it: the meter repeats a report that the catalog lacks.
      Command report = new Command.ReportReaderLoad(tableId, self, load.getAsInt());
      var _ = timeline.submit(Actor.CLUSTER, null, report);
    }
  }

  private void reportMisKeying(Table table) {
    if (status.sawMisKeying() && timeline.catalog().isKeyedByEntity(table, timeline.time())) {
      submit(new Command.ReportMisKeying(tableId));
    }
  }

  private void reportPartitions(Topic topic) {
    String id = topic.id().toString();
    Partitions known = timeline.catalog().findPartitions(tableId);
    if (known == null || known.count() < topic.partitionCount() || !id.equals(known.topicId())) {
      submit(new Command.ReportPartitions(tableId, topic.partitionCount(), id));
    }
  }

  private void submit(Command command) {
    Futures.await(timeline.submit(Actor.CLUSTER, null, command));
  }
}
