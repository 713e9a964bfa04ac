package dev.furrow.server.kafka;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.Repeated;
import dev.furrow.core.Times;
import dev.furrow.net.LocalNode;
import dev.furrow.net.MessageType;
import dev.furrow.net.Transport;
import dev.furrow.replication.Shards;
import dev.furrow.server.http.Disclosures;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.ingest.Propagation;
import dev.furrow.server.ingest.WriterHeartbeat;
import dev.furrow.server.kafka.client.Assignment;
import dev.furrow.server.kafka.client.ReaderRoom;
import dev.furrow.server.kafka.client.SharedBroker;
import dev.furrow.server.kafka.legacy.OldRejects;
import dev.furrow.server.kafka.reader.FeedOpener;
import dev.furrow.server.kafka.reader.Floors;
import dev.furrow.server.kafka.reader.Reach;
import dev.furrow.server.kafka.reader.StreamReport;
import dev.furrow.server.kafka.reader.Sweeper;
import dev.furrow.server.kafka.reader.TopicReader;
import dev.furrow.server.kafka.rejects.Quarantine;
import dev.furrow.server.kafka.rejects.RejectMarks;
import dev.furrow.server.kafka.rejects.RejectRoutes;
import dev.furrow.server.node.Addresses;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.timeline.Timeline;
import dev.furrow.timeline.placement.Symptom;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a reader for each topic of which the registry has assigned this node some partitions. */
public final class KafkaIngest implements RouteGroup, AutoCloseable {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CHECK_PAUSE = Duration.ofMillis(200);

  private static final Duration DELETION_NOTICE = Duration.ofDays(7);

  record Relay(int tableId, String producer, long time) {}

  private final LocalNode self;
  private final Path dataFolder;
  private final Transport transport;
  private final Timeline timeline;
  private final Shards shards;
  private final MeterRegistry metrics;
  private final FeedOpener opener;
  private final Floors floors;
  private final Sweeper sweeper;
  private final SharedBroker.Pool brokers = new SharedBroker.Pool();
  private final Quarantine quarantine;
  private final RejectMarks marks;
  private final OldRejects oldRejects;
  private final RejectRoutes rejectRoutes;
  private final Map<Integer, TopicReader> readers = new ConcurrentHashMap<>();
  private final Map<Integer, Reach> reaches = new ConcurrentHashMap<>();
  private final ScheduledExecutorService supervisor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("kafka-supervisor").daemon().factory());

  public KafkaIngest(
      LocalNode self,
      Path dataFolder,
      Transport transport,
      Timeline timeline,
      Shards shards,
      ShardCalls calls,
      MeterRegistry metrics,
      Propagation propagation,
      Disclosures disclosures) {
    this.self = self;
    this.dataFolder = dataFolder;
    this.transport = transport;
    this.timeline = timeline;
    this.shards = shards;
    this.metrics = metrics;
    opener = new FeedOpener(transport, timeline, shards, calls);
    sweeper = new Sweeper(self.name(), timeline, shards, calls);
    floors = new Floors(transport, timeline, shards);
    quarantine = new Quarantine(timeline, shards, calls, metrics);
    marks = new RejectMarks(timeline, shards, calls);
    oldRejects = new OldRejects(dataFolder, timeline, quarantine, marks);
    rejectRoutes =
        new RejectRoutes(
            dataFolder, timeline, shards, calls, quarantine, marks, propagation, disclosures);
    transport.on(MessageType.RELAY_HEARTBEAT, (_, body) -> relayHere(Json.read(body, Relay.class)));
    transport.on(
        MessageType.STREAM_REPORT, (_, body) -> reportHere(Json.read(body, Integer.class)));
    timeline.watch(
        Symptom.STREAMS, () -> longest(readers.values().stream().map(TopicReader::delay)));
    timeline.watch(Symptom.LINK, () -> longest(reaches.values().stream().map(Reach::linkWait)));
    var _ = Repeated.on(supervisor, "kafka-supervisor", CHECK_PAUSE, this::supervise);
  }

  @Override
  public void addTo(Routes routes) {
    rejectRoutes.addTo(routes);
  }

  /** See {@link Quarantine#settle}. */
  public void settleRejects() {
    quarantine.settle();
  }

  /** Passes a heartbeat to the topic's readers, which hold it until they have caught up. */
  public void relay(Table table, WriterHeartbeat beat) {
    Partitions partitions = timeline.catalog().findPartitions(table.id());
    if (partitions == null || partitions.owners().isEmpty()) {
      throw FurrowException.unavailable(
          "no node reads the topic of %s yet; see: furrow table %s"
              .formatted(table.name(), table.name()));
    }
    Set<String> owners = Set.copyOf(partitions.owners().values());
    String producer =
        WriterHeartbeat.producer(Objects.requireNonNull(table.stream()).watermark(), beat.slot());
    Futures.awaitAll(
        ask(owners, MessageType.RELAY_HEARTBEAT, new Relay(table.id(), producer, beat.time())));
  }

  /** What the live nodes have to say about a table's topic. */
  public StreamReport report(Table table) {
    if (timeline.catalog().restores().awaitConfirmation()) {
      String problem =
          "no topic is read until `furrow confirm-restore`; first apply any later definitions, and repeat any later erasures";
      return new StreamReport(List.of(problem), List.of());
    }
    Stream<CompletableFuture<StreamReport>> readers =
        ask(timeline.liveNodes(), MessageType.STREAM_REPORT, table.id()).stream()
            .map(answer -> answer.thenApply(body -> Json.read(body, StreamReport.class)));
    return joined(
        Stream.of(readers, missedDeletions(table), markedEntities(table)).flatMap(some -> some));
  }

  /** A line for each of the tables in which rejects mark some entity. It waits a second at most. */
  public List<String> rejectWarnings(List<Table> tables) {
    return joined(
            tables.stream().filter(table -> table.kafka() != null).flatMap(this::markedEntities))
        .problems();
  }

  private static StreamReport joined(Stream<CompletableFuture<StreamReport>> answers) {
    return answers.toList().stream()
        .map(answer -> answer.exceptionally(_ -> StreamReport.CLEAR).join())
        .reduce(StreamReport.CLEAR, StreamReport::plus);
  }

  private Stream<CompletableFuture<StreamReport>> markedEntities(Table table) {
    long now = timeline.time();
    String problem =
        "values that may lack rejected records are degraded; see `furrow rejects %s`, and replay or discard them"
            .formatted(table.name());
    return timeline.shardMap().ids().stream()
        .map(shard -> problemIf(marks.anyIn(shard, table.id(), now), problem));
  }

  /** A row that should be gone still counts, so even one such reject is a problem. */
  private Stream<CompletableFuture<StreamReport>> missedDeletions(Table table) {
    long now = timeline.time();
    Quarantine.Query query = Quarantine.Query.deletion(table.id(), now - Times.of(DELETION_NOTICE));
    String problem =
        "deletions in the topic were not applied, so their rows still count; find them with `furrow rejects %s`, and %s"
            .formatted(
                table.name(),
                table.isMirror()
                    ? "replay them, or have the connector take a snapshot and discard them"
                    : "retract the rows with `furrow patch`");
    return timeline.shardMap().ids().stream()
        .map(shard -> quarantine.page(shard, now, query))
        .map(page -> problemIf(page.thenApply(found -> !found.rejects().isEmpty()), problem));
  }

  private static CompletableFuture<StreamReport> problemIf(
      CompletableFuture<Boolean> holds, String problem) {
    return holds
        .thenApply(yes -> yes ? new StreamReport(List.of(problem), List.of()) : StreamReport.CLEAR)
        .orTimeout(CALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    supervisor.close();
    rejectRoutes.close();
    readers.values().forEach(TopicReader::stop);
  }

  private List<CompletableFuture<byte[]>> ask(
      Collection<String> names, MessageType type, Object question) {
    Catalog catalog = timeline.catalog();
    return catalog.nodes().stream()
        .filter(record -> names.contains(record.name()))
        .map(Addresses::of)
        .map(address -> transport.call(address, type, Json.bytes(question), CALL_TIMEOUT))
        .toList();
  }

  private CompletableFuture<byte[]> relayHere(Relay relay) {
    TopicReader reader = readers.get(relay.tableId());
    if (reader == null) {
      throw FurrowException.unavailable("the topic's partitions are moving; try again");
    }
    reader.relay(relay.producer(), relay.time());
    return CompletableFuture.completedFuture(Transport.EMPTY);
  }

  private CompletableFuture<byte[]> reportHere(int tableId) {
    TopicReader reader = readers.get(tableId);
    return CompletableFuture.completedFuture(
        Json.bytes(reader == null ? StreamReport.CLEAR : reader.report()));
  }

  private static @Nullable Duration longest(Stream<Duration> waits) {
    return waits.max(Comparator.naturalOrder()).orElse(null);
  }

  private void supervise() {
    readers.values().removeIf(reader -> !reader.isRunning());
    List<Assignment> assignments =
        timeline.catalog().tables().stream()
            .flatMap(table -> Stream.ofNullable(Assignment.of(self, timeline, table.id())))
            .toList();
    if (timeline.slowNodes().get(self.name()) == Symptom.LINK) {
      reaches.values().forEach(Reach::noteLinkFoundSlow);
    }
    sweeper.startDue();
    ReaderRoom.shareAmong(assignments.size());
    for (Assignment assignment : assignments) {
      Table table = assignment.table();
      oldRejects.markOnce(assignment);
      if (!readers.containsKey(table.id())) {
        Reach reach = reaches.computeIfAbsent(table.id(), id -> new Reach(self, timeline, id));
        readers.put(
            table.id(),
            new TopicReader(
                    self,
                    dataFolder,
                    timeline,
                    shards,
                    metrics,
                    table,
                    opener,
                    floors,
                    brokers,
                    quarantine,
                    reach)
                .start());
      }
    }
  }
}
