import dev.furrow.bench.workload.*;
import dev.furrow.bench.workload.Definitions;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.parse.*;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.tables.LoadReport;
import dev.furrow.core.*;
import dev.furrow.core.rows.*;
import dev.furrow.features.*;
import dev.furrow.features.fold.KernelWarmUp;
import dev.furrow.registry.*;
import dev.furrow.store.*;
import dev.furrow.store.bytes.*;
import dev.furrow.store.engine.*;
import dev.furrow.store.read.*;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

/**
 * Times the reads of harrow's scores in one process, with summaries from the device. A folder that
 * has been played before is only opened.
 */
public class ScoreReads {
  static final long END = Times.parse("2027-03-01T00:00:00Z") + Harrow.END_TIME_OF_DAY;
  static final int SHARDS = 12;
  static final int WARM_UP = 7;
  static final long[] OTHER_WORK = new long[32 << 20];
  static int otherWorkAt;
  static byte[] garbage;
  static final boolean ROWS = !Boolean.getBoolean("extentsOnly");
  static final com.sun.management.ThreadMXBean THREAD =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  final Registry registry = new Registry();
  volatile Catalog catalog = Catalog.EMPTY;
  final Storage storage = new Storage(1 << 30, 2, SegmentHook.NONE);
  final List<ShardStore> stores = new ArrayList<>();
  Dataset data;
  Definitions definitions;
  long position;

  void main(String[] args) throws Exception {
    KernelWarmUp.await();
    data = new Dataset(Shape.HARROW, 1, Integer.parseInt(args[1]), 0, 1, END, new Harrow(32, false, 0));
    definitions = new Definitions(data);
    for (int i = 0; i < SHARDS; i++) {
      stores.add(storage.open(Path.of(args[0], "s" + i), id -> catalog.loadStates(id), Throwable::printStackTrace));
    }
    play();
    stores.forEach(store -> store.save().join()); // which settles the late rows
    new ProcessBuilder("sh", "-c", "for f in $0/*/*.summary; do dd if=$f iflag=nocache count=0; done", args[0]).start().waitFor();
    measure();
    System.exit(0);
  }

  void play() {
    long start = data.requireHarrow().start(data);
    var node = new NodeRecord("n1", "localhost", 1, "a", false);
    submit(start, new Command.CreateCluster("lab", 1, 1, List.of(node), "0".repeat(64)));
    define(definitions.postedSource());
    define(Map.of("views", definitions.viewsAndGates().get("views")));
    long round = Harrow.startOfDay(END) + 8 * Times.HOUR;
    for (long from = start; from < round; from += Times.DAY) {
      stream(new TimeRange(from, Math.min(round, from + Times.DAY)));
    }
    for (StoredView view : definitions.storedViews()) {
      var begin = new Command.BeginLoad(view.target(), LoadState.Kind.LOAD, data.range(), null, List.of(), null);
      long id = submit(registry.time(), begin).as(Result.LoadChanged.class).id();
      write(view.target(), id, (b, row) -> Stream.of(view.fill(row.get().time(data.storedRowTime()), 1, b, id)));
      submit(registry.time(), new Command.SealLoad(id));
      var report = new LoadReport(0, 0, 0, 0, 0, 0, 0, List.of(), 0);
      submit(registry.time(), new Command.PublishLoad(id, registry.time(), report, 1, true));
    }
    for (ShardStore store : stores) {
      if (store.flushed().position() < position) {
        store.flush().join();
        new Summaries(() -> catalog).write(store, store.compact().join(), round + 7 * Times.HOUR);
      }
    }
    for (long from = round; from < END; from += 2 * Times.MINUTE) {
      stream(new TimeRange(from, from + 2 * Times.MINUTE));
    }
  }

  void measure() throws Exception {
    Plan[] plans =
        definitions.models().stream()
            .map(model -> model.features().stream().map(Feature::ref).map(FeatureRef::parse).toList())
            .map(refs -> Plan.compile(catalog, refs))
            .toArray(Plan[]::new);
    long now = registry.time();
    ExtentCache cache = new ExtentCache(3200L * data.borrowers());
    int[] tables = Arrays.stream(plans).flatMapToInt(Plan::tableIds).distinct().toArray();
    CacheFiller filler = new CacheFiller(cache.small());
    filler.holdIndexes(stores, tables, catalog::loadStates, now);
    filler.fillRows(stores, tables, catalog::loadStates, now);
    Evaluator evaluator = new Evaluator(Reader.residentOnly().caching(cache.small(), () -> ROWS));
    Evaluator waiting = new Evaluator(Reader.waiting());
    DirectReads device = DirectReads.open();
    Fetcher fetcher = new Fetcher(device, cache, Runnable::run);
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < WARM_UP + Integer.getInteger("rounds", 6); round++) {
      boolean isCold = round > WARM_UP;
      int count = isCold ? 4_000 : 8_000;
      int planCount = plans.length;
      int borrowers = data.borrowers();
      for (int i = 0; round == 1 && i < 40_000; i++) {
        garbage = new byte[64 << 10]; // so that the collector moves the plans, as in a node
      }
      int restarts = 0;
      long digest = 0;
      long[][] nanos = new long[3][count];
      long readsBefore = device.startedReads();
      long bytesBefore = device.startedBytes();
      long allocated = THREAD.getCurrentThreadAllocatedBytes();
      for (int i = 0; i < count; i++) {
        Plan plan = plans[random.nextInt(planCount)];
        EntityKey key = data.key(random.nextInt(borrowers));
        ShardStore store = stores.get(key.shard(SHARDS));
        fetcher.noteNeed();
        doOtherWork(isCold);
        long began = System.nanoTime();
        Fetch fetch = fetcher.lend();
        try {
          fetch.prepare(() -> evaluator.prefetch(plan, catalog, store, key, now, now));
          nanos[0][i] = System.nanoTime() - began;
          if (fetch.lacksBytes()) {
            began = System.nanoTime();
            boolean[] done = {false};
            fetch.read(() -> done[0] = true);
            nanos[1][i] = System.nanoTime() - began;
            while (!done[0]) {
              device.reap();
            }
          }
          doOtherWork(isCold);
          began = System.nanoTime();
          Values values = fetch.using(() -> evaluator.read(plan, catalog, store, key, now, now, Inputs.NONE));
          nanos[2][i] = System.nanoTime() - began;
          for (int index = 0; index < values.size(); index++) {
            digest = 31 * digest + (values.isPresent(index) ? values.bits(index) : -1);
          }
        } catch (NotResidentException _) {
          restarts++;
          waiting.read(plan, catalog, store, key, now, now, Inputs.NONE);
        }
        fetch.release();
      }
      System.out.printf(
          "%s: locate %.1f us, submit %.1f, evaluate %.1f; %.2f reads of %d bytes; %d restarts; %d bytes allocated; digest %x%n",
          isCold ? "cold" : "warm", micros(nanos[0]), micros(nanos[1]), micros(nanos[2]),
          (device.startedReads() - readsBefore) / (double) count,
          (device.startedBytes() - bytesBefore) / count,
          restarts,
          (THREAD.getCurrentThreadAllocatedBytes() - allocated) / count, (int) digest);
    }
  }

  /** As in a node: the core's own caches last for two requests, and the shared one for sixty. */
  static void doOtherWork(boolean isCold) {
    for (int line = 0; isCold && line < 4096; line++) {
      OTHER_WORK[otherWorkAt = (otherWorkAt + 8) % OTHER_WORK.length]++;
    }
  }

  /** The mean without the slowest twentieth, which other processes have interrupted. */
  static double micros(long[] nanos) {
    return Arrays.stream(nanos).sorted().limit(nanos.length / 20 * 19).average().orElseThrow() / 1e3;
  }

  void stream(TimeRange arrivals) {
    submit(arrivals.to() - 2, new Command.Tick(List.of()));
    write(Definitions.SOURCE, LoadState.STREAMED, (b, row) -> new Ledger(data, b).deliveries(arrivals).map(event -> event.fill(row.get())));
  }

  void write(String target, long loadId, BiFunction<Integer, Supplier<Row>, Stream<Row>> rows) {
    var table = catalog.table(target);
    long time = registry.time() + 1;
    position++;
    Row row = new Row(table.schema().fields().size());
    for (int shard = 0; shard < SHARDS && stores.get(shard).position() < position; shard++) {
      RowBatch.Builder batch = new RowBatch.Builder(table.schema().types());
      for (int borrower = 0; borrower < data.borrowers(); borrower++) {
        EntityKey key = data.key(borrower);
        if (key.shard(SHARDS) == shard) {
          rows.apply(borrower, () -> row.clear().entity(key)).forEach(batch::add);
        }
      }
      stores.get(shard).apply(position, time, new ShardWrite(table.id(), loadId, batch.build(), List.of()));
    }
    submit(time, new Command.Tick(List.of()));
  }

  void define(Map<String, ?> yaml) {
    var files = List.of(new SourceFile("lab.yaml", Json.MAPPER.writeValueAsString(yaml)));
    Result applied = submit(registry.time(), new Command.Apply(DefinitionParser.parse(files), null));
    for (var view : applied.as(Result.Applied.class).backfilling()) {
      submit(registry.time(), new Command.PublishBackfill(view, catalog.view(view).states().size()));
    }
  }

  Result submit(long time, Command command) {
    Result result = registry.apply(time, Actor.CLUSTER, null, command).result(Result.class);
    catalog = registry.catalog();
    stores.forEach(store -> store.advance(registry.time()));
    return result;
  }
}
