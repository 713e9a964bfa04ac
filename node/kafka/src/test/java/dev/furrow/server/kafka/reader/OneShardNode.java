package dev.furrow.server.kafka.reader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.KeyFields;
import dev.furrow.catalog.Purge;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.definitions.Watermark;
import dev.furrow.catalog.parse.DefinitionParser;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.LoadReport;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.HashRange;
import dev.furrow.core.KeyField;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.LocalDays;
import dev.furrow.core.ShardMap;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.core.rows.JsonRows;
import dev.furrow.core.rows.LaneMark;
import dev.furrow.core.rows.NulledKey;
import dev.furrow.core.rows.NulledOnArrival;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.features.Evaluator;
import dev.furrow.features.Inputs;
import dev.furrow.features.Plan;
import dev.furrow.features.Values;
import dev.furrow.net.ClusterIdentity;
import dev.furrow.net.LocalNode;
import dev.furrow.net.NodeAddress;
import dev.furrow.net.Transport;
import dev.furrow.registry.Command;
import dev.furrow.registry.Outcome;
import dev.furrow.registry.Proposal;
import dev.furrow.registry.Registry;
import dev.furrow.registry.Result;
import dev.furrow.replication.Receipt;
import dev.furrow.replication.Shards;
import dev.furrow.server.kafka.changes.ProofStore;
import dev.furrow.server.kafka.changes.ProvenCommit;
import dev.furrow.server.kafka.client.Assignment;
import dev.furrow.server.kafka.client.Fetches;
import dev.furrow.server.kafka.client.LogSampler;
import dev.furrow.server.kafka.client.Position;
import dev.furrow.server.kafka.client.Topic;
import dev.furrow.server.kafka.formats.RecordDecoder;
import dev.furrow.server.kafka.rejects.ErasedRejects;
import dev.furrow.server.kafka.rejects.Quarantine;
import dev.furrow.server.kafka.rejects.Reject;
import dev.furrow.server.kafka.rejects.RejectGap;
import dev.furrow.server.kafka.rejects.RejectMarks;
import dev.furrow.server.kafka.rejects.RejectPages;
import dev.furrow.server.kafka.rejects.RejectReplay;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.Accounts;
import dev.furrow.store.Heritage;
import dev.furrow.store.KeySearch;
import dev.furrow.store.Loads;
import dev.furrow.store.LocalNeed;
import dev.furrow.store.PurgeOrder;
import dev.furrow.store.Rounds;
import dev.furrow.store.SegmentHook;
import dev.furrow.store.ShardStore;
import dev.furrow.store.engine.Reader;
import dev.furrow.store.engine.Storage;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * The real reader, quarantine, replay, registry, store and evaluator of one table, without threads
 * or sockets between them, on a clock that the test moves.
 */
final class OneShardNode implements AutoCloseable {
  static final long START = Times.parse("2027-03-01T00:00:00Z");

  private static final LocalNode SELF =
      LocalNode.of(
          ClusterIdentity.generate(List.of(), 1, 1, "", false),
          "a",
          new NodeAddress("127.0.0.1", 1),
          "127.0.0.1",
          "");

  private static final Change PLACED =
      new Change.PutPlacement(new ShardPlacement(0, List.of("a"), List.of(), List.of(), List.of()));

  private final Registry registry = new Registry();
  private final Workers workers = new Workers();
  private final Storage storage = new Storage(64 << 20, 1, SegmentHook.NONE);
  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  private final Evaluator evaluator = new Evaluator(Reader.waiting());
  private final Map<Integer, LaneMark> marks = new HashMap<>();
  private final ReaderStatus status = new ReaderStatus("test");
  private final ModelTopic topic;
  private final Random random;
  private final Sweeper sweeper;
  private Path folder;
  private Heritage heritage = Heritage.NONE;
  private final Loads loads;
  private volatile ShardStore store;
  private Supplier<@Nullable ChangeStamp> snapshots = () -> null;
  private Supplier<long[]> promises = () -> new long[] {now()};
  private final Timeline timeline;
  private final Quarantine quarantine;
  private final RejectReplay replay;
  private volatile Catalog catalog = Catalog.EMPTY;
  private Level level;
  private List<String> presumed = List.of();
  private @Nullable Cursor cursor;
  private Map<Integer, Long> logStarts = Map.of();
  Uuid topicId = Uuid.ONE_UUID;
  private PendingPromises confirmations = new PendingPromises();

  private final Set<Integer> unowned = new HashSet<>();
  private Topic described;
  private int marksWritten;

  OneShardNode(Path folder, ModelTopic topic, Random random, Level level) {
    this.topic = topic;
    this.random = random;
    this.level = level;
    this.folder = folder;
    loads =
        Loads.withRemovals(
            id -> catalog.loadStates(id), id -> catalog.erased(id), id -> catalog.cutoffs(id));
    store = storage.open(folder, loads, Throwable::printStackTrace);
    List<NodeRecord> founders = List.of(new NodeRecord("a", "localhost", 1, "a", false));
    submit(START, new Command.CreateCluster("test", 1, 1, founders, "0".repeat(64)));
    timeline =
        stub(
            Timeline.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "catalog", "currentCatalog" -> catalog;
                  case "shardMap" -> ShardMap.of(1);
                  case "now", "time" -> now();
                  case "barrier" -> completedFuture(now());
                  case "liveNodes" -> Set.of("a");
                  case "watch" -> null;
                  case "submit" -> completedFuture(submit(now(), (Command) arguments[2]));
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    Shards shards =
        stub(
            Shards.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "local" -> store;
                  case "awaitReadable" -> completedFuture(store);
                  case "write" -> write((ShardWrite) arguments[1]);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    Transport transport = stub(Transport.class, (_, _, _) -> null);
    ShardCalls calls =
        new ShardCalls(SELF, transport, timeline, shards, workers, new Accounts(meters));
    sweeper = new Sweeper("a", timeline, shards, calls);
    quarantine = new Quarantine(timeline, shards, calls, meters);
    replay =
        new RejectReplay(
            timeline, shards, calls, quarantine, new RejectMarks(timeline, shards, calls));
  }

  synchronized long now() {
    return registry.time();
  }

  void pass(long micros) {
    submit(now() + micros, new Command.Tick(List.of()));
  }

  void define(String yaml) {
    var apply =
        new Command.Apply(DefinitionParser.parse(List.of(new SourceFile("t.yaml", yaml))), null);
    for (ViewId view : submit(now(), apply).result(Result.Applied.class).backfilling()) {
      submit(now(), new Command.PublishBackfill(view, catalog.view(view).states().size()));
    }
    restartReader();
  }

  /** The next one knows only what the shard has stored. */
  void restartReader() {
    cursor = null;
  }

  void upgradeTo(Level next) {
    level = next;
    submit(now(), new Command.ReportLevels(Map.of("a", level.number())));
    submit(now(), new Command.RaiseLevel(level.number())).result(Result.class);
    restartReader();
  }

  /** Has the reader take an optional field for one that only an upgrade made so. */
  void presume(String field) {
    presumed = List.of(field);
    restartReader();
  }

  void erase(long entity) {
    erase(table().schema().entityColumn(), EntityKey.of(entity));
  }

  void erase(String type, EntityKey key) {
    submit(now(), Command.Erase.of(catalog.cluster(), type, key, "asked", now()))
        .result(Result.class);
  }

  /** Notes the erased keys that other entities' rows have, as a purge does first. */
  void noteKeys() {
    int id = table().id();
    RowBatch.Builder notes = RowBatch.builder(NulledKey.SCHEMA);
    store
        .search(new KeySearch(id, KeyFields.of(catalog, id), now(), now(), 0), HashRange.ALL)
        .finds()
        .forEach(find -> notes.add(find.note().toRow(find.entity())));
    write(ShardWrite.streamed(NulledKey.SCHEMA.id(), notes.build(), List.of())).join();
  }

  boolean isAnyErasureHeldUpByRejects() {
    return !ErasedRejects.heldUp(store, catalog, now()).isEmpty();
  }

  void purgeNotedKeys() {
    purge(Map.of());
  }

  void purgeExpired() {
    purge(Map.of(table().id(), catalog.horizon(table().id())));
  }

  private void purge(Map<Integer, Long> horizons) {
    submit(
            now() + 1,
            new Command.BeginPurge(new Purge(now(), now(), List.of(), horizons, Times.NEVER)))
        .result(Result.class);
    long instant = catalog.purges().latest().instant();
    store.purge(
        new PurgeOrder(
            instant, _ -> null, horizons, _ -> LocalNeed.EVERYTHING, _ -> false, () -> {}));
  }

  /** Has a mirror's reader hear its connector's notifications and heartbeats. */
  void follow(Supplier<@Nullable ChangeStamp> lastSnapshot, LongSupplier lastHeartbeat) {
    snapshots = lastSnapshot;
    promises =
        () -> {
          long at = lastHeartbeat.getAsLong();
          ChangeStamp place = ChangeStamp.unlogged(ChangeStamp.Kind.SNAPSHOT, false, at + 1, at);
          return new ProvenCommit(at, place).toPromise();
        };
  }

  /** The reader hears of no other heartbeat until the next such call, or {@link #follow}. */
  void hear(ProvenCommit heartbeat) {
    promises = heartbeat::toPromise;
  }

  void amend(LocalDays zone) {
    submit(now(), new Command.ReportZoneRules("2999a", zone)).result(Result.class);
    restartReader();
  }

  void reportPartitions() {
    submit(
            now(),
            new Command.ReportPartitions(table().id(), topic.partitions(), topicId.toString()))
        .result(Result.class);
  }

  void sweep() {
    sweeper.look(table(), 0);
  }

  long watermark() {
    return store.watermark(table().id(), now());
  }

  ProofStore proofStore() {
    return new ProofStore(timeline, table().id());
  }

  boolean isAmidReset() {
    return store.resetProgress(table().id()).isPending();
  }

  boolean isWhole() {
    return requireNonNull(table().connector()).hasSwept();
  }

  List<Gap.Cause> openGaps() {
    return catalog.history(table().id()).gaps().stream()
        .filter(gap -> !gap.closed())
        .map(Gap::cause)
        .toList();
  }

  void compact() {
    flush();
    store.compact().join();
  }

  void restart() {
    store.save().join();
    store.close();
    store = storage.open(folder, loads, Rounds.NONE, heritage, Throwable::printStackTrace);
    restartReader();
  }

  /** Goes on as the upper half of its shard. */
  void split() {
    flush();
    long position = store.position();
    folder = folder.resolveSibling(folder.getFileName() + "-child");
    heritage =
        new Heritage(HashRange.ALL.split(2).getLast(), Heritage.Birth.UPPER_HALF, () -> position);
    try {
      store.forkInto(Files.createDirectory(folder));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    restart();
  }

  boolean has(long entity) {
    return heritage.hashes().contains(EntityKey.of(entity).hash());
  }

  /** Valid until the next call. */
  Values training(List<String> refs, long entity, long time) {
    Plan plan = Plan.compile(catalog, refs.stream().map(FeatureRef::parse).toList());
    return evaluator.train(plan, catalog, store, EntityKey.of(entity), time, now(), Inputs.NONE);
  }

  synchronized int marksWritten() {
    return marksWritten;
  }

  void flush() {
    store.flush().join();
  }

  /** Reads one round of so many polls. Returns whether the last found no more. */
  boolean read(int polls) {
    Cursor reader = take(polls);
    assertThat(reader.pump()).as("broken feeds").isEmpty();
    ShardFeed feed = reader.feeds().getFirst();
    return feed.partitions().stream().allMatch(at -> feed.nextOffset(at) == topic.end(at));
  }

  /** The bad records are filed, but the shard gets nothing. */
  void readAndCrash() {
    take(topic.partitions());
    restartReader();
  }

  /** Whether the topic has dropped a record that the shard has not passed. */
  synchronized boolean lacksUnreadRecords() {
    return !IntStream.range(0, topic.partitions())
        .allMatch(
            at ->
                topic.hasAllFrom(
                    at,
                    marks.get(at) instanceof LaneMark last ? Topic.offsetOf(last.toOffset()) : 0));
  }

  /**
   * Whether it has dropped the last that the shard has passed, by which a reader checks the log.
   */
  synchronized boolean lacksLastReadRecord() {
    return marks.values().stream()
        .anyMatch(
            last ->
                Topic.offsetOf(last.toOffset()) > 0
                    && !topic.hasAllFrom(last.lane(), Topic.offsetOf(last.toOffset()) - 1));
  }

  boolean hasSeenMisKeying() {
    return status.sawMisKeying();
  }

  int discard() {
    RejectPages pages = new RejectPages(quarantine, table().id(), now());
    List<Reject> all = pages.nextPage();
    pages.discard(all);
    return all.size();
  }

  private Cursor take(int polls) {
    Cursor reader = cursor == null ? open() : cursor;
    cursor = reader;
    for (int partition = 0; partition < topic.partitions(); partition++) {
      confirmations.add(partition, new Position(topic.end(partition), 0), promises.get());
    }
    for (int i = 0; i < polls; i++) {
      reader.take(reader.poll(Duration.ZERO), now());
    }
    reader.endRound();
    while (reader.awaitsQuarantine()) {
      assertThat(reader.lostRejects()).isFalse();
      LockSupport.parkNanos(20_000);
    }
    return reader;
  }

  /** Then closes the rejects' gaps if none is left, as the guide says to. */
  RejectReplay.Outcome replay() {
    RejectReplay.Outcome outcome =
        replay.run(
            table(),
            new RecordDecoder(assignment(), Map.of(), this::now),
            RejectReplay.OnConflict.KEEP_STORED,
            Times.NEVER);
    if (outcome.remaining() == 0) {
      new RejectGap(timeline, table().id()).closeOpenedBy(Times.NEVER, Actor.CLUSTER, "replayed");
    }
    return outcome;
  }

  void closeGaps() {
    for (Gap gap : catalog.history(table().id()).gaps()) {
      submit(now(), new Command.CloseGap(gap.id(), gap.versions().getLast().range(), "sent again"))
          .result(Result.class);
    }
  }

  /** Valid until the next call. */
  Values values(List<String> refs, long entity, long eventTime, long asOf) {
    Plan plan = Plan.compile(catalog, refs.stream().map(FeatureRef::parse).toList());
    return evaluator.read(plan, catalog, store, EntityKey.of(entity), eventTime, asOf, Inputs.NONE);
  }

  void post(String json) {
    RowBatch rows =
        new JsonRows(new RowReader(table().schema().withPaths(Map.of())))
            .readAll(json.getBytes(UTF_8));
    if (table().kind() == Table.Kind.SOURCE) {
      rows = rows.asPosted(table().hasFixedEntity());
    }
    write(ShardWrite.streamed(table().id(), rows, List.of())).join();
  }

  /** Publishes a load of JSON Lines. */
  void load(TimeRange range, String json) {
    publish(LoadState.Kind.LOAD, range, List.of(json));
  }

  void publish(LoadState.Kind kind, TimeRange range, List<String> chunks) {
    long id = stage(kind, range, chunks);
    submit(now(), new Command.SealLoad(id));
    submit(now(), new Command.PublishLoad(id, now(), LoadReport.EMPTY, 1, true))
        .result(Result.class);
  }

  long stage(LoadState.Kind kind, TimeRange range, List<String> chunks) {
    Duration delay = kind == LoadState.Kind.IMPORT ? Duration.ofMinutes(1) : null;
    var begin = new Command.BeginLoad(table().name(), kind, range, delay, List.of(), null);
    long id = submit(now(), begin).result(Result.LoadChanged.class).id();
    for (String json : chunks) {
      RowBatch rows =
          new JsonRows(new RowReader(table().schema().withPaths(Map.of())))
              .readAll(json.getBytes(UTF_8));
      boolean areChanges =
          table().kind() == Table.Kind.SOURCE
              && table().hasFixedEntity()
              && level.isAtLeast(Level.V0_5);
      write(ShardWrite.staged(table().id(), id, areChanges ? rows.asPosted(true) : rows)).join();
    }
    return id;
  }

  List<Gap> gaps() {
    return catalog.history(table().id()).gaps();
  }

  /** The reader hears where the partitions start, as it does a few times a minute. */
  void showLogStarts() {
    logStarts =
        IntStream.range(0, topic.partitions())
            .boxed()
            .collect(Collectors.toMap(at -> at, topic::start));
  }

  private Table table() {
    return catalog.table(TableSchema.FIRST_USER_ID);
  }

  private Assignment assignment() {
    List<Integer> all = IntStream.range(0, topic.partitions()).boxed().toList();
    Table table = table().withStream(requireNonNull(table().stream()).presuming(presumed));
    return new Assignment(
        table, requireNonNull(table().kafka()), Watermark.CAUGHT_UP, all, false, false, level);
  }

  @SuppressWarnings("NullAway") // The feed is opened here, so nothing asks a broker where to start.
  private Cursor open() {
    Assignment assignment = assignment();
    Topic described = Topic.of(assignment, topicId, topic.partitions());
    confirmations = new PendingPromises();
    TopicFacts facts =
        stub(
            TopicFacts.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "topic" -> described;
                  case "confirmations" -> confirmations;
                  case "isSameTopic", "requireSameTopic" -> true;

                  case "tombstoneLife" -> Duration.ofDays(1);

                  case "logStarts" -> logStarts;
                  case "reachedBy" -> Times.NEVER;
                  case "snapshot" -> snapshots.get();
                  case "notice" -> null;
                  case "cameAfterErasure", "cameBy" -> false; // So timestamps decide.
                  case "oldest" -> new Position(topic.start((int) arguments[0]), 0);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
    LogSampler sampler = new LogSampler(assignment, () -> topic.consumer(new Random(0), 1));
    var context =
        new Cursor.Context(
            assignment,
            facts,
            new RecordDecoder(assignment, Map.of(), this::now),
            sampler,
            new Holes(facts, sampler),
            new Storing(timeline, meters, assignment, facts, null, quarantine),
            status);
    Cursor opened =
        new Cursor(context, topic.consumer(random, 6), new Fetches(() -> 0), ShardMap.of(1));
    this.described = described;
    List<Integer> own = described.own().stream().filter(one -> !unowned.contains(one)).toList();
    opened.add(feedOf(described.withOnly(own)), now());
    return opened;
  }

  /**
   * Leaves a partition to another node, from the reader's next start until it {@link #gains} it.
   */
  void leave(int partition) {
    unowned.add(partition);
  }

  void gains(int partition) {
    unowned.remove(partition);
    ShardFeed further = feedOf(described.withOnly(List.of(partition)));
    cursor.extend(cursor.feeds().getFirst(), further, now());
  }

  private ShardFeed feedOf(Topic described) {
    ShardFeed.Lanes lanes = new ShardFeed.Lanes(described.own());
    for (int partition : described.own()) {
      if (marks.get(partition) instanceof LaneMark last) {
        lanes.set(
            partition,
            last.toOffset(),
            Topic.positionOf(last.toOffset(), last.lineage()).printed(last.print()),
            last.watermark());
      } else {
        lanes.set(partition, LaneMark.NO_OFFSET, new Position(0, 0), Times.BEGINNING);
      }
    }
    return new ShardFeed(this::write, new ShardFeed.Part(0, described, 1), table().schema(), lanes);
  }

  private synchronized CompletableFuture<Receipt> write(ShardWrite write) {
    // As a node does, so that no log gets an erased row.
    ErasedRows erased = catalog.erased(write.tableId());
    List<KeyField> keys = KeyFields.of(catalog, write.tableId());
    if (NulledOnArrival.of(write, keys, erased, Times.NEVER) instanceof NulledOnArrival nulled) {
      return write(nulled.notes()).thenCompose(_ -> write(nulled.rest()));
    }
    ShardWrite own = heritage.hasSibling() ? write.within(heritage.hashes()) : write;
    byte[] logged = own.without(erased, Times.NEVER).encode();
    boolean applied =
        !write.overlooks(erased, Times.NEVER)
            && store.apply(store.position() + 1, now() + 1, ShardWrite.decode(logged));
    write.marks().forEach(mark -> marks.put(mark.lane(), mark));
    marksWritten += write.marks().size();
    pass(1);
    return completedFuture(new Receipt(now(), applied));
  }

  private synchronized Outcome submit(long time, Command command) {
    Outcome outcome = registry.apply(new Proposal(time, Actor.CLUSTER, null, command, level));
    catalog = registry.catalog().with(List.of(PLACED));
    store.advance(now());
    return outcome;
  }

  private static <T> T stub(Class<T> type, InvocationHandler answers) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, answers));
  }

  @Override
  public void close() {
    workers.close();
    storage.close();
  }
}
