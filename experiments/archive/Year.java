import dev.furrow.archive.*;
import dev.furrow.bench.workload.*;
import dev.furrow.bench.workload.Definitions;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.parse.*;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.tables.LoadReport;
import dev.furrow.core.*;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.core.rows.*;
import dev.furrow.features.*;
import dev.furrow.registry.*;
import dev.furrow.store.*;
import dev.furrow.store.bytes.ArchiveCache;
import dev.furrow.store.engine.*;
import java.io.File;
import java.lang.reflect.Proxy;
import java.nio.file.*;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

/** Plays 400 days of one copy of the harrow shape in one process, with an archive in a folder. */
public class Year {
  static final int DAYS = Integer.getInteger("days", 400);
  static final long END = Times.parse("2027-03-01T00:00:00Z") + Harrow.END_TIME_OF_DAY;

  final Registry registry = new Registry();
  volatile Catalog catalog = Catalog.EMPTY;
  volatile int delayMillis;
  final Summaries summaries = new Summaries(() -> catalog);
  final Storage storage = new Storage(1 << 30, 2, new Checkpoints(() -> catalog));
  final Evaluator evaluator = new Evaluator(Reader.waiting());
  final Dataset data = new Dataset(Shape.HARROW, 1, Integer.getInteger("borrowers", 50), 0, 1, END, new Harrow(DAYS, false, 0));
  final Definitions definitions = new Definitions(data);
  final Random random = new Random(1);
  final Path folder;
  final Archive archive;
  ArchiveCache cache;
  ShardStore store;
  long position;

  Year(Path folder) throws Exception {
    this.folder = folder;
    ObjectStore near = ObjectStore.at(ArchiveUrl.of(Files.createDirectories(folder.resolve("archive"))));
    Object far =
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              Thread.sleep(delayMillis);
              return method.invoke(near, arguments);
            });
    archive = new Archive((ObjectStore) far, "lab", folder);
    open();
  }

  public static void main(String[] args) throws Exception {
    new Year(Path.of(args[0])).play();
    System.exit(0);
  }

  void open() {
    cache = new ArchiveCache(ArchiveCache.Origin.of(archive), folder.resolve("cache"), 64 << 20);
    storage.useArchive(cache);
    store = storage.open(folder.resolve("store"), id -> catalog.loadStates(id), Throwable::printStackTrace);
  }

  void play() throws Exception {
    long start = data.requireHarrow().start(data);
    var founder = new NodeRecord("n1", "localhost", 1, "a", false);
    submit(start, new Command.CreateCluster("lab", 1, 1, List.of(founder), "0".repeat(64)));
    apply(definitions.source("localhost:9092"));
    apply(Map.of("views", definitions.viewsAndGates().get("views")));
    var refs = definitions.models().getFirst().features().stream().map(Feature::ref);
    Plan plan = Plan.compile(catalog, refs.map(FeatureRef::parse).toList());
    SortedMap<Long, String> served = new TreeMap<>();
    System.out.println("day\tlocal_bytes\tarchived_bytes\tarchived_files\treads");
    for (int day = 1; day <= DAYS; day++) {
      pass(new TimeRange(start + (day - 1) * Times.DAY, start + day * Times.DAY));
      served.put(registry.time(), read(plan, data.key(0), registry.time()));
      read(plan, EntityKey.of("nobody"), registry.time());
      List<FileSet.File> archived = store.archived().files();
      System.out.printf(
          "%d\t%d\t%d\t%d\t%d%n",
          day,
          Stream.of(folder.resolve("store").toFile().listFiles()).mapToLong(File::length).sum(),
          archived.stream().mapToLong(FileSet.File::bytes).sum(),
          archived.size(),
          cache.reads());
    }
    if (Boolean.getBoolean("purge")) {
      timePurges();
      return;
    }
    delayMillis = 20;
    for (long then : List.copyOf(served.keySet()).subList(31, 36)) {
      store.close();
      long began = System.nanoTime();
      open();
      store.advance(registry.time());
      long opened = System.nanoTime();
      boolean isSame = read(plan, data.key(0), then).equals(served.get(then));
      System.out.printf(
          "# opened in %d ms; a year-old read took %d ms and %d reads; same bits: %b%n",
          (opened - began) / 1_000_000, (System.nanoTime() - opened) / 1_000_000, cache.reads(), isSame);
    }
    List<ShardStore> twins = new ArrayList<>();
    long before = liveHeap();
    for (int i = 0; i < 20; i++) {
      Path twin = Files.createDirectories(folder.resolve("twin" + i));
      store.forkInto(twin);
      twins.add(storage.open(twin, id -> catalog.loadStates(id), Throwable::printStackTrace));
    }
    System.out.printf("# heap of a store, with its dictionaries: %d KB%n", (liveHeap() - before) / 1000 / twins.size());
  }

  /** The first key has hardly a row, but a text of its own, for which the whole table is searched. */
  void timePurges() {
    LocalNeeds needs = new LocalNeeds(catalog, List.of(), Long.MAX_VALUE);
    for (int borrower = 0; borrower < 5; borrower++) {
      EntityKey key = borrower == 0 ? EntityKey.of("nobody") : data.key(borrower);
      Removal.Rule rule = new Removal.Rule() {
        public Predicate<Removal.Row> of(EntityKey entity) { return entity.equals(key) ? _ -> true : null; }
        public List<HashRange> hashes() { return List.of(new HashRange(key.hash(), key.hash())); }
      };
      if (borrower == 0) {
        TimeRange hour = new TimeRange(END - Times.HOUR, END);
        int text = data.eventFields().stream().map(Field::type).toList().indexOf(FieldType.STRING);
        write(catalog.table(Definitions.SOURCE).id(), data.eventFields(), 0,
            (b, row) -> new Ledger(data, b).deliveries(hour).limit(1).map(event -> event.fill(row.get()).entity(key).setString(text, "rare")));
      }
      submit(registry.time() + 1, new Command.Tick(List.of()));
      Set<FileSet.File> archived = new HashSet<>(store.archived().files());
      Set<File> local = Set.of(folder.resolve("store").toFile().listFiles());
      double before = storage.upkeep().cpuSeconds();
      long read = cache.readBytes();
      storage.upkeep().run(() -> {
        store.purge(new PurgeOrder(registry.time(), _ -> rule, Map.of(), table -> needs.of(table, registry.time()), this::secure, () -> {}));
        return true;
      });
      System.out.printf(
          "# purged %s in %.2f CPU-s: wrote %d MB of local and %d MB of archived files, read %d MB of the archive%n",
          key, storage.upkeep().cpuSeconds() - before,
          Stream.of(folder.resolve("store").toFile().listFiles()).filter(file -> !local.contains(file)).mapToLong(File::length).sum() / 1_000_000,
          store.archived().files().stream().filter(file -> !archived.contains(file)).mapToLong(FileSet.File::bytes).sum() / 1_000_000,
          (cache.readBytes() - read) / 1_000_000);
    }
  }

  boolean secure(Map<FileSet.File, Path> files) {
    files.forEach((file, path) -> archive.secure(file.sha256(), path));
    return true;
  }

  long liveHeap() throws InterruptedException {
    Thread.sleep(12_000);
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  String read(Plan plan, EntityKey key, long time) {
    Values values = evaluator.read(plan, catalog, store, key, time, time, Inputs.NONE);
    return IntStream.range(0, plan.size()).mapToObj(i -> values.status(i) + " " + values.boxed(i)).toList()
        + " " + evaluator.knows(plan, catalog, store, key, time);
  }

  void pass(TimeRange day) throws InterruptedException {
    submit(day.to() - Times.SECOND, new Command.Tick(List.of()));
    write(catalog.table(Definitions.SOURCE).id(), data.eventFields(), 0,
        (b, row) -> new Ledger(data, b).deliveries(day).map(event -> event.fill(row.get())));
    List<Field> decision = IntStream.range(0, 6).mapToObj(i -> new Field("f" + i, FieldType.LONG)).toList();
    write(TableSchema.DECISIONS_ID, decision, 0,
        (_, row) -> Stream.generate(row).limit(Harrow.REQUESTS_PER_DAY).peek(one -> {
          one.time(random.nextLong(day.from(), day.to())).id(random.nextLong());
          IntStream.range(0, decision.size()).forEach(field -> one.set(field, random.nextLong()));
        }));
    for (StoredView view : definitions.storedViews()) {
      TimeRange range = new TimeRange(day.from() - Times.DAY, day.from());
      var begin = new Command.BeginLoad(view.target(), LoadState.Kind.LOAD, range, null, List.of(), null);
      long id = submit(registry.time(), begin).as(Result.LoadChanged.class).id();
      write(catalog.table(view.target()).id(), view.fields(), id,
          (b, row) -> Stream.of(view.fill(row.get().time(range.from()), data.seed(), b, id)));
      submit(registry.time(), new Command.SealLoad(id));
      submit(registry.time(), new Command.PublishLoad(id, registry.time(), LoadReport.EMPTY, 1, true));
    }
    submit(day.to(), new Command.Tick(List.of()));
    store.flush().join();
    long closedAt = store.compact().join();
    summaries.write(store, closedAt, closedAt + 7 * Times.HOUR);
    while (!storage.isIdle()) {
      Thread.sleep(2);
    }
    LocalNeeds needs = new LocalNeeds(catalog, List.of(), Long.MAX_VALUE);
    store.archived().fetch(table -> needs.of(table, closedAt), () -> {});
    store.archived().shed(table -> needs.of(table, closedAt), this::secure);
  }

  void write(int table, List<Field> fields, long load, BiFunction<Integer, Supplier<Row>, Stream<Row>> rows) {
    RowBatch.Builder batch = new RowBatch.Builder(fields.stream().map(Field::type).toList());
    for (int borrower = 0; borrower < data.borrowers(); borrower++) {
      EntityKey key = data.key(borrower);
      rows.apply(borrower, () -> new Row(fields.size()).entity(key)).forEach(batch::add);
    }
    long time = registry.time() + 1;
    store.apply(++position, time, new ShardWrite(table, load, batch.build(), List.of()));
    submit(time, new Command.Tick(List.of()));
  }

  void apply(Map<String, ?> yaml) {
    var file = new SourceFile("lab.yaml", Json.MAPPER.writeValueAsString(yaml));
    var apply = new Command.Apply(DefinitionParser.parse(List.of(file)), null);
    for (ViewId view : submit(registry.time(), apply).as(Result.Applied.class).backfilling()) {
      submit(registry.time(), new Command.PublishBackfill(view, catalog.view(view).states().size()));
    }
  }

  Result submit(long time, Command command) {
    Result result = registry.apply(time, Actor.CLUSTER, null, command).result(Result.class);
    catalog = registry.catalog();
    store.advance(registry.time());
    return result;
  }
}
