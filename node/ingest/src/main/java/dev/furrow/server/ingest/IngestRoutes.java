package dev.furrow.server.ingest;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.ClockHistory;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.definitions.Watermark;
import dev.furrow.catalog.shards.DiskRoom;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.views.Calendars;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.LoadState;
import dev.furrow.core.LocalDays;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import dev.furrow.core.rows.LaneMark;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.RowChecks;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.TimeRules;
import dev.furrow.core.rows.Unlinkings;
import dev.furrow.core.rows.WriteId;
import dev.furrow.registry.Command;
import dev.furrow.registry.Result;
import dev.furrow.replication.Receipt;
import dev.furrow.replication.Shards;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Bodies;
import dev.furrow.server.http.LargeBodies;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.node.Watermarks;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Takes events, stored views' rows and heartbeats over HTTP. */
public final class IngestRoutes implements RouteGroup {
  /** Shards without rows hear of a watermark in steps of this size, and not with every request. */
  private static final long SPREAD_STEP = 200 * Times.MILLISECOND;

  /** For a caller that sets no deadline. This node gives up on a write after as long. */
  private static final Duration USUAL_DEADLINE = Duration.ofSeconds(10);

  /** Enough for a frozen primary to be replaced, and well within the lag that scoring allows. */
  private static final Duration HEARTBEAT_PATIENCE = Duration.ofMillis(2_500);

  private record Now(@Micros long time, int slowdown, @Nullable LocalDays calendar) {}

  private record HeartbeatBody(@Nullable JsonNode time, @Nullable String producer) {}

  private record HeartbeatReply(@Micros long acceptedAt, @Nullable String warning) {}

  private final Timeline timeline;
  private final Shards shards;
  private final LargeBodies largeBodies;
  private final MeterRegistry metrics;
  private final Propagation propagation;
  private final Blankings blankings;
  private final LateRetractions lateRetractions;

  private final RowMemory memory = new RowMemory();
  private final BiConsumer<Table, WriterHeartbeat> topicHeartbeats;

  /** By table, the watermark that this node last sent to every shard. */
  private final Map<Integer, Long> spread = new ConcurrentHashMap<>();

  /** Heartbeats for a table that Kafka feeds go to {@code topicHeartbeats}. */
  public IngestRoutes(
      Timeline timeline,
      Shards shards,
      LargeBodies largeBodies,
      MeterRegistry metrics,
      Propagation propagation,
      Blankings blankings,
      LateRetractions lateRetractions,
      BiConsumer<Table, WriterHeartbeat> topicHeartbeats) {
    this.timeline = timeline;
    this.shards = shards;
    this.largeBodies = largeBodies;
    this.metrics = metrics;
    this.propagation = propagation;
    this.blankings = blankings;
    this.lateRetractions = lateRetractions;
    this.topicHeartbeats = topicHeartbeats;
  }

  @Override
  public void addTo(Routes routes) {

    var time =
        routes
            .get("/v1/time", Access.ANY_TOKEN, request -> now(request.query("zone")))
            .skipsBarrier();
    time.takes("zone");
    time.vital();
    Access writer = Access.role(Role.WRITER);
    routes.post("/v1/sources/{name}/events", writer, this::write).bodyLimit(Bodies.ROWS_LIMIT);
    routes.post("/v1/views/{name}/rows", writer, this::write).bodyLimit(Bodies.ROWS_LIMIT);
    routes.post("/v1/sources/{name}/heartbeat", writer, this::heartbeat);
    routes.post("/v1/views/{name}/heartbeat", writer, this::heartbeat);
  }

  private Now now(@Nullable String zone) {
    RegistryContact.require(timeline);
    long time = timeline.time();
    boolean slowed = timeline.catalog().cluster().clock().ahead(time) > 0;
    return new Now(
        time, slowed ? ClockHistory.SLOWDOWN : 1, zone == null ? null : calendarOf(zone));
  }

  /** The rules by which a client reads a zone's times, since its own Java may know an older law. */
  private LocalDays calendarOf(String zone) {
    LocalDays own = LocalDays.of(TimeRules.zoneId(zone).getId());
    return timeline.catalog().cluster().calendars().editionAt(own.zone(), Times.NEVER)
            instanceof Calendars.Edition kept
        ? kept.days()
        : own;
  }

  private Table target(Request request) {
    Table table = DefinitionLease.catalog(timeline).table(request.parameter("name"));
    RowBodies.requireWriter(request, table);
    return table;
  }

  private WriteReply write(Request request) {
    Table table = target(request);
    RowReader reader = new RowReader(table.schema());
    return write(
        request,
        table,
        RowBodies.mostRows(request),
        reader,
        () -> RowBodies.read(request, reader, Blankings.ofPosts(timeline.catalog(), table)));
  }

  /** A binary batch passes no reader. */
  private static boolean hasUpdate(RowBatch rows) {
    return rows.hasProvenances()
        && IntStream.range(0, rows.size())
            .anyMatch(row -> rows.provenance(row) != null && !rows.isRetraction(row));
  }

  /**
   * Stores rows whose writer was authorized, and waits until they are durable.
   *
   * @param table from {@link DefinitionLease#catalog}
   * @param reader the one that {@code body} reads with
   */
  public WriteReply write(
      Request request,
      Table table,
      long mostRows,
      RowReader reader,
      Supplier<RowBodies.Rows> body) {
    timeline.catalog().requireFed(table);
    table.requireTakesCorrections();
    if (table.isBatchSource()) {
      throw FurrowException.refused(
          table.name()
              + " has `feed: batch`, so it takes rows only by `furrow load`, `import` or `patch`");
    }
    Deadline deadline = Deadline.of(request, timeline, USUAL_DEADLINE);
    WriteId id = WriteIds.of(request);
    return memory.within(
        mostRows,
        table.schema(),
        () -> store(table, reader, largeBodies.compute(request, body), deadline, id));
  }

  private WriteReply store(
      Table table, RowReader reader, RowBodies.Rows body, Deadline deadline, WriteId id) {
    RowBatch rows = body.batch();
    if (!table.hasFixedEntity() && (reader.hasReadUpdate() || hasUpdate(rows))) {
      throw FurrowException.badInput(RowReader.MAY_MOVE);
    }
    RowChecks.eachRow(
        rows,
        row ->
            RowChecks.requireFromOrigin(
                table.schema(), table.origin(), rows.eventTime(row), rows.isRetraction(row)));
    long now = Present.requireNotFuture(timeline, table.schema(), rows);
    if (rows.hasAvailableAt()) {
      throw RowChecks.inField(RowReader.AVAILABLE_AT, "belongs to imports only");
    }
    blankings.refuse(table, body);
    lateRetractions.refuse(table, rows);
    if (rows.size() > 0) {
      NamedFields.report(
          timeline, table.id(), LoadState.STREAMED, body.named(), !body.undeclared().isEmpty());
    }

    if ((table.kafka() != null && !table.takesHttpRows())
        || (table.awaitsFirstPost() && rows.size() > 0)) {
      Command report = new Command.ReportHttpRows(table.id());
      Futures.await(timeline.submit(Actor.CLUSTER, null, report)).result(Result.Done.class);
    }

    long watermark = watermarkShownBy(table, rows, now);
    List<LaneMark> marks =
        watermark != Times.BEGINNING && table.stream() instanceof StreamSettings stream
            ? List.of(stream.mark(0, watermark))
            : List.of();
    Map<Integer, CompletableFuture<Receipt>> writes =
        ShardWrites.start(
            shards,
            asChanges(table, rows).splitByShard(timeline.shardMap()),
            deadline,
            part ->
                ShardWrite.streamed(table.id(), announced(table, part), marks)
                    .readBy(table.schema())
                    .withId(id));
    Receipt receipt = ShardWrites.await(timeline, writes.values(), deadline);
    if (!receipt.applied()) {
      throw new FurrowException(
          ErrorCode.OUTCOME_UNKNOWN,
          "the table gained a field while the rows were on their way, and only some may be stored;"
              + " send them again, and each row counts once");
    }
    long acceptedAt = receipt.acceptedAt();
    metrics
        .counter("furrow.ingest.rows", "table", table.name(), "via", "http")
        .increment(rows.size());

    // Only now, since rows that are refused must move no watermark.
    Map<Integer, CompletableFuture<Receipt>> others = Map.of();
    if (watermark > spread.getOrDefault(table.id(), Times.BEGINNING) + SPREAD_STEP) {
      spread.merge(table.id(), watermark, Math::max);
      others = markShards(table, marks, withFullShards(writes.keySet()));
    }
    // A shard that holds none of the rows must not fail the write by being down.
    Propagation.awaitBriefly(others.values());
    long shownAt = acceptedAt;
    for (Map.Entry<Integer, CompletableFuture<Receipt>> other : others.entrySet()) {
      if (other.getValue().state() == CompletableFuture.State.SUCCESS) {
        writes.put(other.getKey(), other.getValue());
        shownAt = Math.max(shownAt, other.getValue().resultNow().acceptedAt());
      } else {
        spread.remove(table.id());
      }
    }
    propagation.await(table.id(), writes.keySet(), shownAt);
    String warning =
        receipt.hiddenRows() == 0
            ? null
            : HiddenRows.warning(rows, timeline.catalog().history(table.id()), acceptedAt);
    return new WriteReply(
        acceptedAt, rows.size(), body.undeclared(), receipt.hiddenRows(), warning);
  }

  /** A posted row takes its place by its acceptance, even among the records of a later topic. */
  private RowBatch asChanges(Table table, RowBatch rows) {
    return table.kind() == Table.Kind.SOURCE ? rows.asPosted(table.hasFixedEntity()) : rows;
  }

  /** A shard that has had no record yet must note these rows' entities too. */
  private static RowBatch announced(Table table, RowBatch rows) {
    return table.mayUnlinkRows() && rows.provenance(0) instanceof Provenance post && post.isJudged()
        ? Unlinkings.announcedWith(rows)
        : rows;
  }

  /** Other shards' rows don't show that one is complete which is refusing its own. */
  private Set<Integer> withFullShards(Set<Integer> written) {
    Catalog catalog = timeline.catalog();
    Set<Integer> all = new HashSet<>(written);
    catalog.placements().stream()
        .filter(placement -> catalog.lacksRoom(placement, DiskRoom.LOW))
        .forEach(placement -> all.add(placement.shard()));
    return all;
  }

  /** Rows sent over HTTP say nothing about a topic, nor about what a producer still holds. */
  private static long watermarkShownBy(Table table, RowBatch rows, long now) {
    StreamSettings stream = table.stream();
    long watermark = Times.BEGINNING;
    if (stream != null
        && stream.kafka() == null
        && stream.watermark().kind() == Watermark.Kind.EVENT_TIME) {
      for (int row = 0; row < rows.size(); row++) {
        watermark = Math.max(watermark, Watermarks.shownBy(rows.eventTime(row), now));
      }
    }
    return watermark;
  }

  private HeartbeatReply heartbeat(Request request) {
    Table table = target(request);
    timeline.catalog().requireFed(table);
    StreamSettings stream = table.stream();
    if (stream == null) {
      throw FurrowException.refused(
          table.name() + " is fed by batch, so its loads say how complete it is, not heartbeats");
    }
    HeartbeatBody body = request.json(HeartbeatBody.class);
    Watermark rule = stream.watermark();
    JsonNode time = Bodies.required(body.time(), "time");
    WriterHeartbeat beat =
        Present.judge(
            timeline,
            now -> WriterHeartbeat.read(table.schema(), rule, time, body.producer(), now));
    if (rule.kind() == Watermark.Kind.CAUGHT_UP) {
      return new HeartbeatReply(timeline.time(), null);
    }
    if (stream.kafka() != null) {
      topicHeartbeats.accept(table, beat);
      return new HeartbeatReply(timeline.time(), null);
    }
    return awaitHeartbeat(
        table, markShards(table, List.of(stream.mark(beat.slot(), beat.time())), Set.of()));
  }

  /**
   * A shard that takes no writes must not hold up the producer's next heartbeat, or all the others
   * would go stale with it. To miss one only leaves that shard's watermark behind.
   */
  private HeartbeatReply awaitHeartbeat(
      Table table, Map<Integer, CompletableFuture<Receipt>> writes) {
    long patientUntil = timeline.now() + Times.of(HEARTBEAT_PATIENCE);
    Propagation.awaitAtMost(HEARTBEAT_PATIENCE, writes.values());
    List<Integer> missed =
        writes.entrySet().stream()
            .filter(write -> write.getValue().state() != CompletableFuture.State.SUCCESS)
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    String warning = null;
    if (!missed.isEmpty() && missed.size() < writes.size()) {
      missed.forEach(writes::remove);
      warning = "shards " + missed + " have not confirmed it, and may lag; see `furrow status`";
    }
    RegistryContact.await(timeline, writes.values(), patientUntil);
    long acceptedAt = ShardWrites.await(timeline, writes.values()).acceptedAt();
    propagation.await(table.id(), writes.keySet(), acceptedAt);
    return new HeartbeatReply(acceptedAt, warning);
  }

  private Map<Integer, CompletableFuture<Receipt>> markShards(
      Table table, List<LaneMark> marks, Set<Integer> except) {
    ShardWrite write = ShardWrite.streamed(table.id(), RowBatch.EMPTY, marks);
    Map<Integer, CompletableFuture<Receipt>> writes = new HashMap<>();
    // A child must not get the marks before the rows that were sent to its parent.
    for (int shard : timeline.shardMap().outside(except)) {
      writes.put(shard, shards.write(shard, write));
    }
    return writes;
  }
}
