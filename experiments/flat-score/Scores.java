import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.models.*;
import dev.furrow.core.*;
import dev.furrow.core.rows.*;
import dev.furrow.features.*;
import dev.furrow.features.fold.KernelWarmUp;
import dev.furrow.scorers.Scorer;
import dev.furrow.scorers.loading.Scorers;
import dev.furrow.scorers.onnx.Trials;
import dev.furrow.store.*;
import dev.furrow.store.bytes.*;
import dev.furrow.store.engine.*;
import dev.furrow.store.read.*;
import java.io.ByteArrayOutputStream;
import java.nio.file.*;
import java.util.*;
import java.util.stream.*;

/** One build's scores, over a copy of a node's folder from the set-up of a benchmark. */
public class Scores implements ByTurns.Build {
  static final boolean CACHES = !Boolean.getBoolean("inMemory");

  static final int PART = Integer.getInteger("part", -1);

  record Loaded(Plan plan, Scorer scorer) {}

  record Borrower(EntityKey key, ShardStore store) {}

  final Map<Integer, ShardStore> stores = new TreeMap<>();
  final List<Loaded> models = new ArrayList<>();
  final List<Borrower> borrowers = new ArrayList<>();
  final Random random = new Random(1);
  Evaluator reader;
  Borrower busy;
  long born;
  long events;
  Catalog catalog;
  long now;
  Evaluator evaluator;
  Evaluator waiting = new Evaluator(Reader.waiting());
  DirectReads device;
  Fetcher fetcher;

  public Scores(Path node) throws Exception {
    open(node);
    reader = new Evaluator(Reader.waiting());
    KernelWarmUp.await();
  }

  void open(Path node) throws Exception {
    // The registry's own snapshot follows a header of unknown length.
    byte[] snapshot = Files.readAllBytes(
        Files.walk(node.resolve("timeline")).filter(file -> file.toString().matches(".*/snapshot\\.[0-9_]+")).findAny().get());
    for (int at = 0; catalog == null; at++) {
      try {
        catalog = dev.furrow.registry.Registry.restore(Arrays.copyOfRange(snapshot, at, snapshot.length)).catalog();
      } catch (RuntimeException notHere) {
        Objects.checkIndex(at, 1000);
      }
    }
    Storage storage = new Storage(1 << 30, 1, SegmentHook.NONE);
    storage.guardMerges(() -> false, Runnable::run);
    Thread.sleep(300);
    Loads loads = Loads.withRemovals(catalog::loadStates, catalog::erased, catalog::cutoffs);
    for (int shard : catalog.shardMap().ids()) {
      Path folder = Files.list(node.resolve("shards/" + shard)).filter(Files::isDirectory).findAny().get();
      stores.put(shard, storage.open(folder, loads, Rounds.of(shard), Throwable::printStackTrace));
      now = Math.max(now, stores.get(shard).readableAt());
    }
    born = now;
    stores.values().forEach(store -> store.advance(now));
    for (Model model : catalog.models()) {
      ModelSpec spec = model.latest().spec();
      Plan plan = Plan.compile(catalog, spec);
      if (PART >= 0 && plan.hasParts()) {
        models.add(new Loaded(PlanPart.compile(catalog, plan.parts().get(PART).spec()), null));
      } else if (PART < 0 && plan.size() > 100 && !plan.hasParts() && plan.inputs().isEmpty()) {
        Scorer scorer = Scorers.load(spec.model(), plan.refs(), plan::type, this::artifact, Trials.OF_HOLDERS);
        models.add(new Loaded(plan, scorer));
      }
    }
    int[] tables = models.stream().flatMapToInt(model -> model.plan.tableIds()).distinct().toArray();
    Sight sight = Sight.at(now, catalog::loadStates);
    for (ShardStore store : stores.values()) {
      store.keys(tables[tables.length - 1], TimeRange.ALL, sight, 0, 10_000)
          .forEach(key -> borrowers.add(new Borrower(key, store)));
    }
    ExtentCache cache = new ExtentCache(Math.max(ExtentCache.LEAST_BYTES, 3200L * borrowers.size()));
    CacheFiller filler = new CacheFiller(cache.small());
    List<ShardStore> all = List.copyOf(stores.values());
    if (CACHES) {
      filler.holdIndexes(all, tables, catalog::loadStates, now);
      filler.fillRows(all, tables, catalog::loadStates, now);
      new ProcessBuilder("sh", "-c", "for f in $0/shards/*/*/*.summary; do dd if=$f iflag=nocache count=0; done", node.toString())
          .start().waitFor();
    }
    evaluator = new Evaluator(Reader.residentOnly().caching(cache.small(), () -> CACHES));
    device = DirectReads.open();
    fetcher = new Fetcher(device, cache, Runnable::run);
    System.out.printf("%d models, %d borrowers, at %s%n", models.size(), borrowers.size(), Times.format(now));
  }

  byte[] artifact(String digest) {
    EntityKey key = EntityKey.of(digest);
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    stores.get(catalog.shardMap().shardOf(key))
        .history(TableSchema.ARTIFACTS_ID, key, TimeRange.ALL, Sight.at(now, catalog::loadStates), row -> {
          if (row.standing() == RowVersion.Standing.CURRENT && row.value(0) instanceof String chunk) {
            file.writeBytes(Base64.getDecoder().decode(chunk));
          }
          return true;
        });
    return file.toByteArray();
  }

  @Override
  public long score(int modelNumber, int borrowerNumber, Runnable otherWork, long[] nanos) {
    Loaded model = models.get(modelNumber % models.size());
    Borrower borrower = borrowers.get(borrowerNumber % borrowers.size());
    Plan plan = model.plan;
    Scorer scorer = model.scorer;
    EntityKey key = borrower.key;
    ShardStore store = borrower.store;
    fetcher.noteNeed();
    Fetch fetch = CACHES ? fetcher.lend() : null;
    Values values = null;
    otherWork.run();
    if (fetch != null) {
      long began = System.nanoTime();
      fetch.prepare(() -> evaluator.prefetch(plan, catalog, store, key, now, now));
      nanos[0] = System.nanoTime() - began;
    }
    while (values == null) {
      if (fetch != null && fetch.lacksBytes()) {
        awaitDevice(fetch);
        otherWork.run();
      }
      long began = System.nanoTime();
      try {
        values = fetch == null
            ? evaluator.read(plan, catalog, store, key, now, now, Inputs.NONE)
            : fetch.using(() -> evaluator.read(plan, catalog, store, key, now, now, Inputs.NONE));
      } catch (NotResidentException _) {
        if (fetch == null || !fetch.lacksBytes()) {
          values = waiting.read(plan, catalog, store, key, now, now, Inputs.NONE);
        }
      }
      nanos[1] += System.nanoTime() - began;
    }
    long began = System.nanoTime();
    double score = scorer == null ? 0 : scorer.score(values);
    nanos[2] = System.nanoTime() - began;
    long digest = digest(score, values);
    if (fetch != null) {
      fetch.release();
    }
    return digest;
  }

  /** 190 events of the busiest borrower, of which 3% are late and 1% repeat earlier ones. */
  @Override
  public void beat() {
    int table = models.getFirst().plan.tableIds().findFirst().getAsInt();
    StoreReader finder = Reader.waiting();
    Sight sight = Sight.at(now, catalog::loadStates);
    if (busy == null) {
      busy = Collections.max(borrowers, Comparator.comparing(one -> finder.events(one.store, table, one.key, 0, now, sight)));
    }
    finder.events(busy.store, table, busy.key, born - 8 * Times.DAY, born - 7 * Times.DAY, sight);
    Block sample = finder.slice(0).block();
    now += 64 * Times.MILLISECOND;
    List<FieldType> types = catalog.table(table).schema().types();
    RowBatch.Builder rows = new RowBatch.Builder(types);
    for (int i = 0; i < 190; i++) {
      long number = random.nextInt(100) == 0 ? random.nextLong(events + 1) : events++;
      SplittableRandom own = new SplittableRandom(number);
      long late = own.nextInt(100) < 3 ? own.nextLong(Times.SECOND << own.nextInt(18)) : 0;
      Row row = new Row(types.size()).entity(busy.key).time(born + number * 330 - late);
      row.id(new UUID(own.nextLong(), own.nextLong()).toString());
      int at = own.nextInt(sample.rows());
      for (int field = 0; field < types.size(); field++) {
        if (!sample.isNull(field, at)) {
          var _ = types.get(field).equals(FieldType.STRING)
              ? row.setString(field, sample.text(field, at))
              : row.set(field, sample.value(field, at));
        }
      }
      rows.add(row);
    }
    busy.store.apply(busy.store.position() + 1, now, ShardWrite.streamed(table, rows.build(), List.of()));
    busy.store.advance(now);
  }

  @Override
  public long scoreBusy(int modelNumber) {
    Plan plan = models.get(modelNumber % models.size()).plan;
    return digest(0, reader.read(plan, catalog, busy.store, busy.key, now, now, Inputs.NONE));
  }

  @Override
  public void summarise() {
    Summaries summaries = new Summaries(() -> catalog);
    ShardStore store = stores.values().iterator().next();
    long asOf = summaries.madeAt(store);
    summaries.write(store, asOf, asOf + 7 * Times.HOUR);
  }

  static long digest(double score, Values values) {
    long digest = Double.doubleToLongBits(score) + (values.isDegraded() ? 1 : 0);
    for (int index = 0; index < values.size(); index++) {
      digest = 31 * digest + (values.isPresent(index) ? values.bits(index) : -1);
    }
    return digest;
  }

  @Override
  public long deviceReads() {
    return device.startedReads();
  }

  void awaitDevice(Fetch fetch) {
    boolean[] done = {false};
    fetch.read(() -> done[0] = true);
    while (!done[0]) {
      device.reap();
    }
  }
}
