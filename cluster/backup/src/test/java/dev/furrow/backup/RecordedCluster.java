package dev.furrow.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.archive.Archive;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.SignOnDefinition;
import dev.furrow.catalog.access.Token;
import dev.furrow.catalog.definitions.Definitions;
import dev.furrow.catalog.definitions.KafkaSettings;
import dev.furrow.catalog.definitions.SourceDefinition;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.definitions.Watermark;
import dev.furrow.catalog.shards.Cut;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.RestorePoint;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.registry.Command;
import dev.furrow.registry.Outcome;
import dev.furrow.registry.PlacementStep;
import dev.furrow.registry.Registry;
import dev.furrow.registry.RegistryNews;
import dev.furrow.registry.RestorePlan;
import dev.furrow.registry.Result;
import dev.furrow.registry.Ruling;
import dev.furrow.registry.ShardProgress;
import dev.furrow.replication.AcceptedLog;
import dev.furrow.store.Progress;
import dev.furrow.store.SegmentHook;
import dev.furrow.store.ShardStore;
import dev.furrow.store.engine.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The real registry, stores and shippers in one thread and in simulated time. Each shard has one
 * store and one log, which serve whichever node is its primary. It remembers all its history.
 */
final class RecordedCluster implements PointWriter.Cluster, AutoCloseable {
  static final List<String> NODES = List.of("a", "b");
  static final ArchiveSettings ARCHIVE = ArchiveSettings.parse("s3://bucket", "20s");
  private static final TableSchema EVENTS =
      TableSchema.source(
          TableSchema.FIRST_USER_ID,
          "events",
          "borrower",
          List.of(new Field("amount", FieldType.LONG)));

  private record Logged(long time, byte[] payload) {}

  final String id;
  final FaultyObjects objects;
  final Archive archive;
  final List<Runnable> uploads = new ArrayList<>();
  final List<Runnable> lateAnswers = new ArrayList<>();
  final NavigableMap<Long, Catalog> catalogs = new TreeMap<>();
  final Storage storage = new Storage(64 << 20, 1, SegmentHook.NONE);
  final List<String> down = new ArrayList<>();
  double late;
  private final Path folder;
  private final Random random;
  private final Registry registry = new Registry();
  private final NavigableMap<Long, byte[]> rulings = new TreeMap<>();
  private final List<ShardStore> stores = new ArrayList<>();
  private final List<List<Logged>> logs = new ArrayList<>();
  private final int[] trimmed;
  private final Map<String, Shipper> shippers = new HashMap<>();
  private final Map<String, Integer> rebuiltAt = new HashMap<>();
  private TimeRange missed = new TimeRange(0, 0);
  private long rulingsKeptAfter;
  private long now;

  RecordedCluster(
      String id, int shards, long start, Path folder, Random random, FaultyObjects objects)
      throws IOException {
    this(id, shards, start, folder, random, objects, null);
  }

  /** With an identity folder, it has the catalog that was restored into that, but no rows. */
  RecordedCluster(
      String id,
      int shards,
      long start,
      Path folder,
      Random random,
      FaultyObjects objects,
      Path identity)
      throws IOException {
    this.id = id;
    this.folder = Files.createDirectories(folder);
    this.random = random;
    this.objects = objects;
    now = start;
    archive = new Archive(objects, id, folder);
    trimmed = new int[shards];
    List<NodeRecord> founders =
        NODES.stream().map(name -> new NodeRecord(name, name, 1, "", false)).toList();
    var create = new Command.CreateCluster(id, shards, 2, founders, Token.hashOf(id), ARCHIVE);
    if (identity == null) {
      commit(create);
      define(null, Map.of(), null);
    } else {
      RestorePoint point = RestorePoint.read(identity);
      RestorePlan plan =
          new RestorePlan(
              create,
              Catalog.decode(point.catalogIn(identity)),
              point.backup().time(),
              Collections.nCopies(shards, 0L),
              point.answersIn(identity),
              point.nothingLost());
      while (!catalog().created()) {
        commit(plan.next(catalog(), now));
      }
    }
    for (int shard = 0; shard < shards; shard++) {
      stores.add(
          storage.open(folder.resolve("" + shard), table -> catalog().loadStates(table), _ -> {}));
      logs.add(new ArrayList<>());
      changePrimary(shard);
    }
    NODES.forEach(this::restart);
  }

  void define(KafkaSettings kafka, Map<String, List<String>> readers, SignOnDefinition oidc) {
    var stream = new StreamSettings(kafka, Times.NEVER, Watermark.CAUGHT_UP);
    var source = new SourceDefinition("cards", EVENTS, stream, Times.NEVER, null, null);
    var definitions =
        new Definitions(
            List.of(source),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            readers,
            Map.of(),
            Map.of(),
            Map.of(),
            oidc,
            Map.of());
    commit(new Command.Apply(definitions, null));
  }

  Catalog catalog() {
    return registry.catalog();
  }

  long time() {
    return now;
  }

  ShardStore store(int shard) {
    return stores.get(shard);
  }

  long positionAt(int shard, long time) {
    return logs.get(shard).stream().filter(entry -> entry.time <= time).count();
  }

  Outcome commit(Command command) {
    now += 1 + random.nextLong(400 * Times.MILLISECOND);
    long after = registry.time();
    Outcome outcome = registry.apply(now, Actor.CLUSTER, null, command);
    assertThat(outcome.result()).isNotInstanceOf(Result.Refused.class);
    if (!outcome.changes().isEmpty()) {
      rulings.put(
          now,
          new Ruling(Level.NEWEST, after, now, outcome.changes(), List.of(), List.of()).encode());
    }
    catalogs.put(now, catalog());
    for (Cut cut : outcome.cuts()) {
      for (int i = (int) cut.from(); i < cut.to(); i++) {
        byte[] payload = logs.get(cut.shard()).get(i).payload;
        logs.get(cut.shard()).set(i, new Logged(now, payload));
        store(cut.shard()).apply(i + 1L, now, ShardWrite.decode(payload));
      }
    }
    stores.forEach(store -> store.advance(now));
    return outcome;
  }

  /** One cut of a few entries. */
  void write(int shard, long load) {
    for (int left = 1 + random.nextInt(3); left > 0; left--) {
      Row row = new Row(1).entity(EntityKey.of(random.nextInt(9))).time(random.nextInt(9));
      RowBatch rows =
          RowBatch.builder(EVENTS).add(row.id(now + left).set(0, random.nextLong())).build();
      ShardWrite write =
          load == LoadState.STREAMED
              ? ShardWrite.streamed(EVENTS.id(), rows, List.of())
              : ShardWrite.staged(EVENTS.id(), load, rows);
      logs.get(shard).add(new Logged(Times.NEVER, write.encode()));
    }
    int epoch = catalog().placement(shard).epochNumber();
    commit(new Command.Tick(List.of(new ShardProgress(shard, epoch, logs.get(shard).size(), 0))));
  }

  void changePrimary(int shard) {
    int epoch = catalog().placement(shard).epochNumber();
    String node = NODES.get((shard + epoch) % NODES.size());
    commit(new Command.Place(List.of(new PlacementStep.NewEpoch(shard, epoch, node, 1, NODES))));
  }

  void restart(String node) {
    Bases bases = new Bases(archive, id, stores::get, this::time, uploads::add);
    shippers.put(
        node,
        new Shipper(
            archive,
            id,
            (shard, position, time, _) -> logAfter(node, shard, position, time),
            bases,
            folder));
  }

  void pass(long time) {
    now += time;
    commit(new Command.Tick(List.of()));
  }

  void trimLog(int shard) {
    trimmed[shard] = logs.get(shard).size();
  }

  /** The shard's primary was copied from a peer's store just now, and has no earlier log. */
  void rebuildPrimary(int shard) {
    rebuiltAt.put(catalog().placement(shard).primary() + shard, logs.get(shard).size());
  }

  void forgetRulings() {
    rulingsKeptAfter = now;
  }

  PointWriter newWriter() {
    return new PointWriter(() -> objects, id, this, Duration.ZERO);
  }

  private CompletableFuture<Optional<AcceptedLog>> logAfter(
      String node, int shard, long position, long time) {
    List<Logged> log = logs.get(shard);
    if (position < Math.max(trimmed[shard], rebuiltAt.getOrDefault(node + shard, 0))) {
      return completedFuture(
          Optional.of(new AcceptedLog(false, List.of(), new Progress(log.size(), now))));
    }
    long known = random.nextDouble() < late ? time - random.nextLong(2 * Times.SECOND) : time;
    List<AcceptedLog.Entry> entries =
        log.stream()
            .skip(position)
            .filter(entry -> entry.time <= known)
            .map(entry -> new AcceptedLog.Entry(entry.time, entry::payload))
            .toList();
    return completedFuture(
        Optional.of(
            new AcceptedLog(true, entries, new Progress(position + entries.size(), known))));
  }

  /** As when every machine is put back, and starts at a later time. */
  void resumeAt(long time) {
    missed = new TimeRange(now + 1, time + 1);
    pass(time + 1 - now);
  }

  @Override
  public RegistryNews newsAfter(long time, boolean withSnapshot) {
    List<byte[]> later =
        time < rulingsKeptAfter ? null : List.copyOf(rulings.tailMap(time, false).values());
    return new RegistryNews(
        now, catalog(), !missed.contains(time), later, withSnapshot ? registry.freeze() : null);
  }

  @Override
  public String witness() {
    return "the entry of " + now;
  }

  @Override
  public CompletableFuture<byte[]> ship(String node, byte[] request) {
    if (down.contains(node)) {
      return CompletableFuture.failedFuture(FurrowException.unavailable("it is down"));
    }
    Executor way = random.nextDouble() < late ? lateAnswers::add : Runnable::run;
    return CompletableFuture.supplyAsync(() -> shippers.get(node).ship(request), way);
  }

  @Override
  public void close() {
    storage.close();
  }
}
