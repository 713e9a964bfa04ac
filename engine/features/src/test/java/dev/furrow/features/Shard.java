package dev.furrow.features;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.ClusterRecord;
import dev.furrow.catalog.Purge;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.definitions.Definitions;
import dev.furrow.catalog.parse.DefinitionParser;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.LoadReport;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.HashRange;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import dev.furrow.core.rows.JsonRows;
import dev.furrow.core.rows.RejectMark;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.features.fold.KernelWarmUp;
import dev.furrow.features.fold.LiveFold;
import dev.furrow.registry.Command;
import dev.furrow.registry.Proposal;
import dev.furrow.registry.Registry;
import dev.furrow.registry.RestorePlan;
import dev.furrow.registry.Result;
import dev.furrow.store.Heritage;
import dev.furrow.store.Loads;
import dev.furrow.store.LocalNeed;
import dev.furrow.store.NotResidentException;
import dev.furrow.store.PurgeOrder;
import dev.furrow.store.Removal;
import dev.furrow.store.Rounds;
import dev.furrow.store.ShardStore;
import dev.furrow.store.block.Vectors;
import dev.furrow.store.bytes.ArchiveCache;
import dev.furrow.store.engine.Reader;
import dev.furrow.store.engine.Storage;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** A registry, one store and an evaluator, driven by hand on a clock that the test moves. */
final class Shard implements AutoCloseable {
  static final long START = Times.parse("2027-03-01T00:00:00Z");

  private Registry registry = new Registry();
  private volatile Catalog catalog = Catalog.EMPTY;
  private final Path folder;
  private final Storage storage;
  private long position;
  private Level level;
  private Heritage heritage = Heritage.NONE;

  final Checkpoints checkpoints = new Checkpoints(this::catalog);
  final Summaries summaries = new Summaries(this::catalog);
  // With the process's own, a key that one test made busy would be busy in the next.
  private final BusyKeys busyKeys = BusyKeys.usual();
  private final Evaluator hasty =
      new Evaluator(Reader.residentOnly(), () -> {}, () -> {}, busyKeys);
  final Evaluator evaluator = new Evaluator(Reader.waiting(), () -> {}, () -> {}, busyKeys);
  ShardStore store;

  Shard(Path folder) {
    this(folder, START, 2L << 30);
  }

  Shard(Path folder, long start, long fileBytes) {
    this(folder, start, fileBytes, Level.NEWEST);
  }

  Shard(Path folder, long start, long fileBytes, Level level) {
    this.level = level;
    assertThat(KernelWarmUp.await()).as("folds use vectors").isEqualTo(Vectors.ENABLED);
    this.folder = folder;
    storage = new Storage(1 << 30, 2, checkpoints, fileBytes);
    open();
    List<NodeRecord> founders = List.of(new NodeRecord("n1", "localhost", 1, "a", false));
    submit(start, new Command.CreateCluster("test", 1, 1, founders, "0".repeat(64)));
  }

  void useArchive(ArchiveCache cache) {
    restart(() -> storage.useArchive(cache));
  }

  /** Until the next entry. */
  void replaceCluster(ClusterRecord cluster) {
    catalog = catalog.with(List.of(new Change.PutCluster(cluster)));
  }

  Catalog catalog() {
    return catalog;
  }

  long now() {
    return registry.time();
  }

  long advanceTo(long time) {
    submit(time, new Command.Tick(List.of()));
    return now();
  }

  /** Goes on at level 4 at least, and returns the instant when no old rejects have been found. */
  long upgrade() {
    upgradeTo(level.isAtLeast(Level.V0_4) ? level : Level.V0_4);
    for (Gap gap : catalog.gaps()) {
      if (gap.cause() == Gap.Cause.UPGRADE) {
        submit(new Command.CloseGap(gap.id(), gap.latest().range(), "it has no rejects"));
      }
    }
    return now();
  }

  long upgradeTo(Level next) {
    level = next;
    return advanceTo(now() + 1);
  }

  Result submit(Command command) {
    return submit(now(), command);
  }

  /** Applies definitions, and publishes their backfills. */
  void define(String yaml) {
    apply(yaml).forEach(this::publish);
  }

  /** Applies definitions, and returns the views that wait for a backfill. */
  List<ViewId> apply(String yaml) {
    Definitions definitions = DefinitionParser.parse(List.of(new SourceFile("test.yaml", yaml)));
    Catalog before = catalog;
    Result result = submit(new Command.Apply(definitions, null));
    Expressions.check(before, catalog, definitions);
    return result.as(Result.Applied.class).backfilling();
  }

  void publish(ViewId view) {
    buildCheckpoints();
    summaries.supplement(store);
    submit(new Command.PublishBackfill(view, catalog.view(view).states().size()));
  }

  int buildCheckpoints() {
    return checkpoints.build(store, () -> {});
  }

  /** Streams JSON Lines, and returns their acceptance time. */
  long stream(String target, String json) {
    return write(target, LoadState.STREAMED, rows(target, json));
  }

  long write(String target, long loadId, RowBatch rows) {
    return write(new ShardWrite(catalog.table(target).id(), loadId, rows, List.of()));
  }

  long write(ShardWrite write) {
    store.apply(++position, now() + 1, write);
    return advanceTo(now() + 1);
  }

  /** Puts or retracts a reject's mark, and returns the acceptance time. */
  long mark(Row change) {
    RowBatch marks = RowBatch.builder(RejectMark.SCHEMA).add(change).build();
    ShardWrite write = ShardWrite.streamed(TableSchema.FIRST_USER_ID, RowBatch.EMPTY, List.of());
    return write(ShardWrite.decode(write.marking(marks).encode()));
  }

  /** Stages and publishes JSON Lines, and returns the time of publication. */
  long load(String target, LoadState.Kind kind, TimeRange range, Duration delay, String json) {
    return publishLoad(seal(target, kind, range, delay, json));
  }

  /** Stages JSON Lines and seals them, and returns the load's id. */
  long seal(String target, LoadState.Kind kind, TimeRange range, Duration delay, String json) {
    Command begin = new Command.BeginLoad(target, kind, range, delay, List.of(), null);
    long id = submit(begin).as(Result.LoadChanged.class).id();
    TableSchema schema = catalog.table(target).schema();
    RowReader reader =
        kind == LoadState.Kind.IMPORT ? RowReader.forImport(schema) : new RowReader(schema);
    write(target, id, new JsonRows(reader).readAll(json.getBytes(StandardCharsets.UTF_8)));
    submit(new Command.SealLoad(id));
    return id;
  }

  long publishLoad(long id) {
    LoadReport report = LoadReport.EMPTY;
    submit(new Command.PublishLoad(id, now(), report, 1, true));
    return now();
  }

  Purge beginPurge(Map<Integer, Long> horizons) {
    Purge purge = new Purge(now(), now(), List.of(), horizons, Times.NEVER);
    submit(new Command.BeginPurge(purge));
    return purge;
  }

  void purge(Removal removal, Runnable renewSummaries) {
    Purge purge = catalog.purges().latest();
    store.purge(
        new PurgeOrder(
            purge.instant(),
            removal,
            purge.horizons(),
            _ -> LocalNeed.EVERYTHING,
            _ -> false,
            renewSummaries));
  }

  long erase(String type, long key) {
    submit(Command.Erase.of(catalog.cluster(), type, EntityKey.of(key), "asked", 0));
    long erasedAt = now();
    long newest =
        catalog.tables().stream()
            .mapToLong(table -> store.newestEventTime(table.id()))
            .reduce(0, Math::max);
    submit(new Command.BoundErasure(erasedAt, newest));
    return erasedAt;
  }

  /** Goes on in a cluster that is restored at a later time, and confirmed, from the present. */
  void restoreAt(long time) {
    List<NodeRecord> founders = List.of(new NodeRecord("n1", "localhost", 1, "a", false));
    var create = new Command.CreateCluster("at" + time, 1, 1, founders, "%064d".formatted(time));
    RestorePlan plan = new RestorePlan(create, catalog, now(), List.of(position), null, "a test");
    registry = new Registry();
    while (!registry.catalog().created()) {
      Command next = plan.next(registry.catalog(), now());
      registry.apply(new Proposal(time, Actor.CLUSTER, null, next, level)).result(Result.class);
    }
    advanceTo(now());
  }

  void flush() {
    store.flush().join();
  }

  void compact() {
    store.compact().join();
  }

  /** Closes the runs of a lone, small stream, and waits until they have aged into one. */
  void mergeClosedRuns() {
    flush();
    do {
      compact();
    } while (store.stats().segments() > 1);
  }

  /** Does what a node does each day. */
  void summarise() {
    flush();
    long closedAt = store.compact().join();
    buildCheckpoints();
    summaries.write(store, closedAt, closedAt + Times.DAY + Times.HOUR);
  }

  boolean isIdle() {
    return storage.isIdle();
  }

  void awaitIdle() {
    while (!isIdle()) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  void restart() {
    restart(() -> {});
  }

  void restart(Runnable whileDown) {
    flush();
    reopen(whileDown);
  }

  /** Goes on as the lower half of a shard that has split. */
  void split(HashRange half) {
    long shared = position;
    restart(() -> heritage = new Heritage(half, Heritage.Birth.LOWER_HALF, () -> shared));
  }

  boolean hasSplit() {
    return heritage.hasSibling();
  }

  /** The tails come back from their spills. */
  void saveAndRestart() {
    store.save().join();
    reopen(() -> {});
  }

  void reopen(Runnable whileDown) {
    store.close();
    whileDown.run();
    open();
    store.advance(now());
  }

  Plan plan(String... refs) {
    return Plan.compile(catalog, Arrays.stream(refs).map(FeatureRef::parse).toList());
  }

  /** For an evaluator of its own, to which a key is busy from so many rows or blocks on. */
  static BusyKeys busyFrom(int rows, long bytesEach) {
    return new BusyKeys(
        new BusyKeys.Limits(
            rows, rows, 0, 4 * bytesEach, new LiveFold.Sizes(64, 1 << 20, bytesEach)));
  }

  /** Reads as a server does: without waiting for the disk, if that is possible. */
  Values read(Plan plan, long entity, long eventTime, long asOf) {
    EntityKey key = EntityKey.of(entity);
    try {
      return hasty.read(plan, catalog, store, key, eventTime, asOf, Inputs.NONE);
    } catch (NotResidentException _) {
      return evaluator.read(plan, catalog, store, key, eventTime, asOf, Inputs.NONE);
    }
  }

  /** Reads the present, in one attempt. */
  Values readWaiting(Plan plan, long entity) {
    return evaluator.read(plan, catalog, store, EntityKey.of(entity), now(), now(), Inputs.NONE);
  }

  Values train(Plan plan, long entity, long time, long snapshot) {
    return evaluator.train(plan, catalog, store, EntityKey.of(entity), time, snapshot, Inputs.NONE);
  }

  /** Each value, or else its status. */
  static List<String> shown(Values values) {
    return new ArrayList<>(
        IntStream.range(0, values.size())
            .mapToObj(i -> values.isPresent(i) ? "" + values.boxed(i) : values.status(i).code())
            .toList());
  }

  @Override
  public void close() {
    storage.close();
  }

  private Result submit(long time, Command command) {
    Result result =
        registry
            .apply(new Proposal(time, Actor.CLUSTER, null, command, level))
            .result(Result.class);
    catalog = registry.catalog();
    store.advance(now());
    return result;
  }

  RowBatch rows(String target, String json) {
    return new JsonRows(new RowReader(catalog.table(target).schema()))
        .readAll(json.getBytes(StandardCharsets.UTF_8));
  }

  private void open() {
    Loads loads =
        Loads.withRemovals(
            table -> catalog.loadStates(table),
            table -> catalog.erased(table),
            table -> catalog.cutoffs(table));
    store = storage.open(folder, loads, Rounds.NONE, heritage, Throwable::printStackTrace);
  }
}
