import dev.furrow.bench.workload.*;
import dev.furrow.bench.workload.Definitions;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.parse.*;
import dev.furrow.core.*;
import dev.furrow.core.rows.*;
import dev.furrow.features.*;
import dev.furrow.registry.*;
import dev.furrow.store.*;
import dev.furrow.store.engine.*;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.*;
import java.util.stream.*;

/** Plays one copy of the harrow shape in one process, and times what summaries cost and save. */
public class SummaryCosts {
  static final long END = Times.parse("2027-03-01T00:00:00Z") + Harrow.END_TIME_OF_DAY;
  static final long STEP = 6 * Times.HOUR;
  static final int MEASURED_DAYS = 16;

  final Registry registry = new Registry();
  volatile Catalog catalog = Catalog.EMPTY;
  final Checkpoints checkpoints = new Checkpoints(() -> catalog);
  final Summaries summaries = new Summaries(() -> catalog);
  final LongAdder checkpointNanos = new LongAdder();
  final Storage storage =
      new Storage(
          1 << 30, 2, segment -> checkpointNanos.add(cpu(() -> checkpoints.beforeVisible(segment))));
  final Evaluator evaluator = new Evaluator(Reader.waiting());
  final ShardStore store;
  final Dataset data;
  final Definitions definitions;
  long position;
  long summaryNanos;

  SummaryCosts(Path folder, int borrowers, int days) {
    data = new Dataset(Shape.HARROW, 1, borrowers, 0, 1, END, new Harrow(days, false, 0));
    definitions = new Definitions(data);
    store = storage.open(folder, table -> catalog.loadStates(table), Throwable::printStackTrace);
  }

  public static void main(String[] args) throws Exception {
    SummaryCosts lab = new SummaryCosts(Path.of(args[0]), Integer.parseInt(args[1]), Integer.parseInt(args[2]));
    lab.playHistory();
    lab.read("from summaries");
    if (Boolean.getBoolean("historyOnly")) {
      lab.store.dropSummariesExcept(Set.of());
      lab.read("from runs and checkpoints");
      System.exit(0);
    }
    lab.correct("20 minutes of today, unchanged", END - Times.HOUR, 20 * Times.MINUTE, 0);
    lab.correct("20 minutes of yesterday, unchanged", END - 13 * Times.HOUR, 20 * Times.MINUTE, 0);
    lab.correct("20 minutes of yesterday, changed", END - 13 * Times.HOUR, 20 * Times.MINUTE, 7);
    lab.correct("20 minutes 10 days ago, changed", END - 10 * Times.DAY, 20 * Times.MINUTE, 7);
    lab.correct("all of yesterday, unchanged", Harrow.startOfDay(END) - Times.DAY, Times.DAY, 0);
    lab.addAggregates();
    lab.store.dropSummariesExcept(Set.of());
    lab.read("from runs and checkpoints");
    lab.storage.close();
    System.exit(0);
  }

  void playHistory() throws InterruptedException {
    long start = data.requireHarrow().start(data);
    var founder = new dev.furrow.catalog.shards.NodeRecord("n1", "localhost", 1, "a", false);
    submit(start, new Command.CreateCluster("lab", 1, 1, List.of(founder), "0".repeat(64)));
    apply(definitions.source("localhost:9092")).forEach(Runnable::run);
    apply(Map.of("views", definitions.viewsAndGates().get("views"))).forEach(Runnable::run);
    long measuredFrom = Harrow.startOfDay(END) - MEASURED_DAYS * Times.DAY;
    double mergeSeconds = 0;
    for (long from = start; from < END; from += STEP) {
      if (from == measuredFrom + STEP) {
        checkpointNanos.reset();
        summaryNanos = 0;
        mergeSeconds = -storage.upkeep().cpuSeconds();
      }
      if (from > start) {
        long closedAt = store.compact().join();
        long until = from + STEP + Times.HOUR;
        summaryNanos += cpu(() -> summaries.write(store, closedAt, until));
        if (from == Harrow.startOfDay(END)) {
          awaitIdle();
          double each = 1e3 * data.borrowers() * MEASURED_DAYS;
          mergeSeconds += storage.upkeep().cpuSeconds();
          System.out.printf(
              "us a borrower and day: summaries %.0f, checkpoints %.0f, flushes and merges %.0f%n",
              summaryNanos / each,
              checkpointNanos.sum() / each,
              (1e9 * mergeSeconds - checkpointNanos.sum()) / each);
        }
      }
      TimeRange arrivals = new TimeRange(from, Math.min(END, from + STEP));
      submit(arrivals.to() - 2, new Command.Tick(List.of()));
      write(LoadState.STREAMED, b -> new Ledger(data, b).deliveries(arrivals), (_, _) -> {});
      submit(arrivals.to(), new Command.Tick(List.of()));
      store.flush().join();
      awaitIdle();
    }
  }

  /** Loads a range again for every borrower, reads, and reverts the load. */
  void correct(String title, long from, long length, long addedCents) throws InterruptedException {
    TimeRange range = new TimeRange(from, from + length);
    var begin =
        new Command.BeginLoad(
            Definitions.SOURCE, LoadState.Kind.LOAD, range, null, List.of(), null);
    long id = submit(registry.time(), begin).as(Result.LoadChanged.class).id();
    TimeRange arrivals = new TimeRange(from, Math.min(END, range.to() + 3 * Times.DAY));
    int amount = catalog.table(Definitions.SOURCE).schema().indexOf("amount");
    write(
        id,
        b -> new Ledger(data, b).deliveries(arrivals).filter(e -> range.contains(e.time())),
        (event, row) -> row.set(amount, event.amount() + addedCents));
    submit(registry.time(), new Command.SealLoad(id));
    var report = new dev.furrow.catalog.tables.LoadReport(0, 0, 0, 0, 0, 0, 0, List.of(), 0);
    submit(registry.time(), new Command.PublishLoad(id, registry.time(), report, 1, true));
    store.flush().join();
    awaitIdle();
    read("after a load of " + title);
    submit(registry.time(), new Command.RevertLoad(id, null));
  }

  void addAggregates() {
    for (int i = 0; i < 4; i++) {
      var sum = Map.of("agg", "sum", "of", "amount", "where", "amount > 7.7" + i, "window", "30d");
      var view = Map.of("source", Definitions.SOURCE, "features", Map.of("sum", sum));
      List<Runnable> publish = apply(Map.of("views", List.of(Definitions.view("new" + i, view))));
      double each = 1e3 * data.borrowers();
      System.out.printf(
          "one more 30-day aggregate, us a borrower: checkpoints %.0f, summaries %.0f%n",
          cpu(() -> checkpoints.build(store, () -> {})) / each, cpu(() -> summaries.supplement(store)) / each);
      publish.forEach(Runnable::run);
    }
    read("with one of those", "new0@v1:sum");
  }

  void read(String title, String... moreFeatures) {
    List<Plan> plans = new ArrayList<>();
    for (Model model : definitions.models()) {
      Stream<String> refs =
          model.features().stream().filter(Feature.Aggregate.class::isInstance).map(Feature::ref);
      plans.add(
          Plan.compile(
              catalog, Stream.concat(refs, Stream.of(moreFeatures)).map(FeatureRef::parse).toList()));
    }
    SplittableRandom random = new SplittableRandom(1);
    int reads = 20_000;
    long now = registry.time();
    long summarised = Evaluator.summarisedScans();
    Runnable round =
        () -> {
          for (int i = 0; i < reads; i++) {
            Plan plan = plans.get(random.nextInt(plans.size()));
            EntityKey key = data.key(random.nextInt(data.borrowers()));
            evaluator.read(plan, catalog, store, key, now, now, Inputs.NONE);
          }
        };
    var rounds = LongStream.range(0, 5).map(_ -> cpu(round) / reads / 1000).skip(2).summaryStatistics();
    System.out.printf(
        "a read %s: %d-%d us, %.3f summaries%n",
        title,
        rounds.getMin(),
        rounds.getMax(),
        (Evaluator.summarisedScans() - summarised) / (5.0 * reads));
  }

  void write(long loadId, IntFunction<Stream<Event>> events, BiConsumer<Event, Row> change) {
    var table = catalog.table(Definitions.SOURCE);
    var types = table.schema().fields().stream().map(Field::type).toList();
    RowBatch.Builder batch = new RowBatch.Builder(types);
    Row row = new Row(types.size());
    for (int borrower = 0; borrower < data.borrowers(); borrower++) {
      EntityKey key = data.key(borrower);
      events
          .apply(borrower)
          .forEach(
              event -> {
                change.accept(event, event.fill(row.clear().entity(key)));
                batch.add(row);
              });
    }
    long time = registry.time() + 1;
    store.apply(++position, time, new ShardWrite(table.id(), loadId, batch.build(), List.of()));
    submit(time, new Command.Tick(List.of()));
  }

  /** Returns what publishes each new view. */
  List<Runnable> apply(Map<String, ?> yaml) {
    var file = new SourceFile("lab.yaml", Json.MAPPER.writeValueAsString(yaml));
    var apply = new Command.Apply(DefinitionParser.parse(List.of(file)), null);
    return submit(registry.time(), apply).as(Result.Applied.class).backfilling().stream()
        .map(view -> new Command.PublishBackfill(view, catalog.view(view).states().size()))
        .<Runnable>map(command -> () -> submit(registry.time(), command))
        .toList();
  }

  Result submit(long time, Command command) {
    Result result = registry.apply(time, Actor.CLUSTER, null, command).result(Result.class);
    catalog = registry.catalog();
    store.advance(registry.time());
    return result;
  }

  void awaitIdle() throws InterruptedException {
    while (!storage.isIdle()) {
      Thread.sleep(5);
    }
  }

  static long cpu(Runnable work) {
    long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    work.run();
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
  }
}
