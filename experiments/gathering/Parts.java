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


/** Times each part of the fraud model on one thread, over a copy of a node's folder from its set-up. */
public class Parts {
  static Catalog catalog;
  static long now;
  static final Map<Integer, ShardStore> stores = new TreeMap<>();
  static Evaluator evaluator;
  static final Evaluator waiting = new Evaluator(Reader.waiting());
  static DirectReads device;
  static Fetcher fetcher;
  static long batches, restarts, nanos, digest;

  public static void main(String[] args) throws Exception {
    Path node = Path.of(args[0]);
    // The registry's own snapshot follows a header of unknown length.
    byte[] snapshot = Files.readAllBytes(node.resolve("snapshot"));
    for (int at = 0; catalog == null; at++) {
      try {
        catalog = dev.furrow.registry.Registry.restore(Arrays.copyOfRange(snapshot, at, snapshot.length)).catalog();
      } catch (RuntimeException notHere) {
        Objects.checkIndex(at, 1000);
      }
    }
    Storage storage = new Storage(1 << 30, 1, SegmentHook.NONE);
    storage.guardMerges(() -> false, Runnable::run);
    Loads loads = Loads.withRemovals(catalog::loadStates, catalog::erased, catalog::cutoffs);
    for (Path shard : Files.list(node.resolve("shards")).filter(Files::isDirectory).toList()) {
      int id = Integer.parseInt(shard.getFileName().toString());
      Path folder = Files.list(shard).filter(Files::isDirectory).findAny().get();
      stores.put(id, storage.open(folder, loads, Rounds.of(id), Throwable::printStackTrace));
      now = Math.max(now, stores.get(id).readableAt());
    }
    stores.values().forEach(store -> store.advance(now));
    ModelSpec spec = catalog.model("bench_model_fraud").latest().spec();
    Plan whole = Plan.compile(catalog, spec);
    Sight sight = Sight.at(now, catalog::loadStates);
    if (Boolean.getBoolean("rewrite")) {
      Summaries summaries = new Summaries(() -> catalog);
      for (ShardStore store : stores.values()) {
        Summary old = store.summary(catalog.table("bench_payments_by_card").id(), now, sight);
        long began = System.nanoTime();
        summaries.write(store, old.asOf(), old.asOf() + 7 * Times.HOUR);
        System.out.println("summaries: " + (System.nanoTime() - began) / 1_000_000 + " ms");
      }
    }
    ExtentCache cache = new ExtentCache(ExtentCache.LEAST_BYTES);
    CacheFiller filler = new CacheFiller(cache.small());
    int[] tables = catalog.tablesBehind(spec.refs()).stream().mapToInt(table -> table.id()).toArray();
    filler.holdIndexes(List.copyOf(stores.values()), tables, catalog::loadStates, now);
    filler.fillRows(List.copyOf(stores.values()), tables, catalog::loadStates, now);
    evaluator = new Evaluator(Reader.residentOnly().caching(cache.small(), () -> true));
    device = DirectReads.open();
    fetcher = new Fetcher(device, cache, Runnable::run);
    KernelWarmUp.await();

    long firstBorrower = stores.values().stream()
        .flatMap(store -> store.keys(catalog.table(17).id(), TimeRange.ALL, sight, 0, 100_000).stream())
        .mapToLong(key -> Long.parseLong(key.text())).min().orElse(0);
    record Case(String name, Plan plan, long base, int from, int to, boolean isZipf) {}
    List<Plan> parts = whole.parts().stream().map(part -> PlanPart.compile(catalog, part.spec())).toList();
    List<Case> cases = List.of(
        new Case("card", whole, 1_000_000_000_000L, 0, 1800, false),
        new Case("merchant", parts.get(0), 2_000_000_000_000L, 0, 900, true),
        new Case("  0-10", parts.get(0), 2_000_000_000_000L, 0, 10, true),
        new Case("  10-60", parts.get(0), 2_000_000_000_000L, 10, 60, true),
        new Case("  60-350", parts.get(0), 2_000_000_000_000L, 60, 350, true),
        new Case("  350-", parts.get(0), 2_000_000_000_000L, 350, 900, true),
        new Case("device", parts.get(1), 3_000_000_000_000L, 0, 900, false),
        new Case("link", parts.get(2), 1_000_000_000_000L, 0, 1800, false),
        new Case("borrower", parts.get(3), firstBorrower, 0, 900, false));
    Inputs others = Inputs.NONE.with(new Gathered(whole.parts().stream().map(Gathered::missing).toList()));
    int rounds = Integer.getInteger("rounds", 12);
    for (int round = 1; round <= rounds; round++) {
      for (Case one : cases) {
        if (!one.name.matches(System.getProperty("only", ".*"))) {
          continue;
        }
        if (round % 4 == 0) {
          new ProcessBuilder("sh", "-c", "sync -f $0; for f in $0/shards/*/*/table{38,39,40}-* $0/shards/*/*/*.summary; do dd if=$f iflag=nocache count=0; done".replace("$0/shards/*/*/table{38,39,40}-* ", "$0/shards/*/*/table3[89]-* $0/shards/*/*/table40-* "), node.toString())
              .redirectError(ProcessBuilder.Redirect.DISCARD).start().waitFor();
        }
        Random random = new Random(1);
        batches = restarts = nanos = digest = 0;
        long reads = device.startedReads();
        long summarised = Evaluator.summarisedScans();
        int count = 1000;
        for (int done = 0; done < count; ) {
          int rank = one.isZipf
              ? (int) ((one.from + .5) * Math.pow((one.to + .5) / (one.from + .5), random.nextDouble()) - .5)
              : random.nextInt(one.from, one.to);
          EntityKey key = EntityKey.of(one.base + rank);
          if (stores.get(catalog.shardMap().shardOf(key)) instanceof ShardStore store) {
            read(one.plan, store, key, one.plan.hasParts() ? others : Inputs.NONE);
            done++;
          }
        }
        if (round > rounds - 2 || round == 4) {
          System.out.printf("%d %-9s %6.1f us  reads %.2f  batches %.2f  restarts %.2f  summarised %.2f  %x%n", round, one.name, nanos / 1e3 / count,
              (device.startedReads() - reads) / (double) count, batches / (double) count, restarts / (double) count,
              (Evaluator.summarisedScans() - summarised) / (double) count, digest);
        }
      }
    }
    System.out.println("busy keys " + BusyKeys.ofProcess().count());
    System.exit(0);
  }

  static void read(Plan plan, ShardStore store, EntityKey key, Inputs inputs) {
    fetcher.noteNeed();
    Fetch fetch = fetcher.lend();
    long began = System.nanoTime();
    try {
      fetch.prepare(() -> evaluator.prefetch(plan, catalog, store, key, now, now));
    } catch (NotResidentException _) {
      // A file is not open yet.
    }
    Values values = null;
    for (int batch = 0; values == null; ) {
      if (fetch.lacksBytes()) {
        nanos += System.nanoTime() - began;
        boolean[] done = {false};
        fetch.read(() -> done[0] = true);
        while (!done[0]) {
          device.reap();
        }
        batch++;
        batches++;
        began = System.nanoTime();
      }
      try {
        values = fetch.using(() -> evaluator.read(plan, catalog, store, key, now, now, inputs));
      } catch (NotResidentException _) {
        if (!fetch.lacksBytes() || batch == 4) {
          restarts++;
          values = fetch.using(() -> waiting.read(plan, catalog, store, key, now, now, inputs));
        }
      }
    }
    nanos += System.nanoTime() - began;
    digest = 31 * digest + Arrays.hashCode(Gathered.encode(values));
    fetch.release();
  }
}
