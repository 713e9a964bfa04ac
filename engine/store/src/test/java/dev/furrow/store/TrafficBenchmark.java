package dev.furrow.store;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.LoadState;
import dev.furrow.core.ShardMap;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.store.engine.Reader;
import dev.furrow.store.engine.Storage;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives one node's stores what they get from the standard shape at 40,000 requests/s, as fast as
 * they take it. Takes an empty folder and the seconds to play; docs/internals/benchmarks.md has the
 * command.
 */
final class TrafficBenchmark {
  private static final int SHARDS = 12;
  private static final int BORROWERS = 1_000_000;
  private static final long TICK = 20 * Times.MILLISECOND;
  private static final int TICKS_A_SECOND = 50;
  private static final int REQUESTS_A_TICK = 800;
  private static final int READS_A_TICK = 50;

  /** The write-ahead log fills in this time, and then makes a store flush. */
  private static final int TICKS_IN_LOG = 30 * TICKS_A_SECOND;

  private static final int SOURCE = 16;
  private static final int FIRST_VIEW = 20;
  private static final int VIEWS = 4;
  private static final List<FieldType> EVENT = types(5, 4);
  private static final List<FieldType> DECISION = types(5, 3);
  private static final List<FieldType> VIEW = types(0, 20);
  private static final List<String> WORDS =
      IntStream.range(0, 60).mapToObj(i -> "category".substring(i % 7) + i).toList();
  private static final List<String> DIGESTS =
      IntStream.range(0, 60).mapToObj("%064x"::formatted).toList();

  private final SplittableRandom random = new SplittableRandom(1);
  private final TestLoads loads = new TestLoads();
  private final Storage storage = new Storage(661L << 20, 2, SegmentHook.NONE);
  private final List<ShardStore> stores = new ArrayList<>();
  private final StoreReader reader = Reader.waiting();
  private final Row row = new Row(VIEW.size());
  private final NarrowColumns columns = new NarrowColumns();
  private final int[] fields = IntStream.range(0, EVENT.size()).toArray();
  private long now = Harness.START;
  private long position;
  private long eventId;
  private long loadId;
  private long loaded;
  private long applyNanos;
  private long compareNanos;
  private long readNanos;
  private long slices;

  private TrafficBenchmark(Path folder) {
    for (int shard = 0; shard < SHARDS; shard++) {
      stores.add(storage.open(folder.resolve("shard" + shard), loads, Throwable::printStackTrace));
    }
  }

  public static void main(String[] arguments) {
    TrafficBenchmark benchmark = new TrafficBenchmark(Path.of(arguments[0]));
    try (Storage _ = benchmark.storage) {
      benchmark.measure("warm-up", 60);
      benchmark.measure("measured", Integer.parseInt(arguments[1]));
    }
  }

  private void measure(String what, int seconds) {
    applyNanos = compareNanos = readNanos = slices = 0;
    long othersBefore = processNanos() - threadNanos();
    int ticks = seconds * TICKS_A_SECOND;
    for (int tick = 0; tick < ticks; tick++) {
      play(tick);
    }
    double thousandRequests = 1e3 * ticks * REQUESTS_A_TICK;
    long others = processNanos() - threadNanos() - othersBefore;
    System.out.printf(
        "%s: %.2f us a request and copy (apply %.2f, compare %.2f, other threads %.2f);"
            + " a read %.2f us, %.1f slices%n",
        what,
        (applyNanos + compareNanos + others) / thousandRequests,
        applyNanos / thousandRequests,
        compareNanos / thousandRequests,
        others / thousandRequests,
        readNanos / 1e3 / ticks / READS_A_TICK,
        (double) slices / ticks / READS_A_TICK);
  }

  private void play(int tick) {
    for (int node = 0; node < 3; node++) {
      write(SOURCE, LoadState.STREAMED, EVENT, REQUESTS_A_TICK * 5 / 2, _ -> fillEvent());
    }
    write(TableSchema.DECISIONS_ID, LoadState.STREAMED, DECISION, REQUESTS_A_TICK, _ -> decide());
    load();
    now += TICK;
    stores.forEach(store -> store.advance(now));
    for (int shard = 0; tick % TICKS_A_SECOND == 0 && shard < SHARDS; shard++) {
      if (now - Math.max(Harness.START, stores.get(shard).flushed().time()) > TICKS_IN_LOG * TICK) {
        var _ = stores.get(shard).flush().join();
      }
    }
    read();
  }

  private void fillEvent() {
    long borrower = random.nextInt(10) == 0 ? skewed(250) : random.nextInt(BORROWERS);
    row.entity(EntityKey.of(borrower)).time(now - TICK + eventId % 6000).id(eventId++);
    for (int field = 0; field < 5; field++) {
      row.setString(field, WORDS.get(random.nextInt(4 + 3 * field)));
    }
    row.set(5, random.nextInt(250_000)).set(6, random.nextInt(1_000_000));
    row.set(8, random.nextInt(2));
    if (random.nextInt(30) > 0) {
      row.set(7, random.nextInt(90));
    }
  }

  private void decide() {
    int model = random.nextInt(60);
    row.entity(EntityKey.of(skewed(1))).time(now).id(random.nextLong() >>> 16);
    row.setString(0, "ANSWERED").setString(1, WORDS.get(model)).setString(2, "production");
    row.setString(3, DIGESTS.get(model)).setString(4, "underwriting");
    row.set(5, 1).setDouble(6, random.nextDouble()).set(7, random.nextInt(80));
  }

  private void load() {
    int table = FIRST_VIEW + (int) (loaded / BORROWERS % VIEWS);
    if (loaded % BORROWERS == 0) {
      loadId = loads.begin(table, LoadState.Kind.LOAD, new TimeRange(0, Times.DAY), null);
    }
    write(table, loadId, VIEW, 2 * REQUESTS_A_TICK, _ -> fillLoaded());
    if (loaded % BORROWERS == 0) {
      loads.seal(loadId, now + 1);
      long start = threadNanos();
      // One of a shard's three copies compares.
      for (ShardStore store : stores.subList(0, SHARDS / 3)) {
        var _ = store.compare(table, loadId, Sight.at(now, loads));
      }
      compareNanos += threadNanos() - start;
      loads.publish(loadId, now + 2);
    }
  }

  private void fillLoaded() {
    row.entity(EntityKey.of(loaded++ % BORROWERS)).time(Times.HOUR);
    for (int field = 0; field < VIEW.size(); field++) {
      if (random.nextInt(50) > 0) {
        long whole = random.nextInt(field % 3 == 1 ? 850 : 100_000);
        row.set(field, field % 3 == 0 ? Double.doubleToLongBits(random.nextDouble()) : whole);
      }
    }
  }

  private void write(int table, long load, List<FieldType> types, int count, IntConsumer filler) {
    RowBatch.Builder builder = new RowBatch.Builder(types, count);
    for (int i = 0; i < count; i++) {
      row.clear();
      filler.accept(i);
      builder.add(row);
    }
    List<byte[]> entries =
        builder.build().splitByShard(ShardMap.of(SHARDS)).stream()
            .map(rows -> new ShardWrite(table, load, rows, List.of()).encode())
            .toList();
    position++;
    long start = threadNanos();
    for (int shard = 0; shard < SHARDS; shard++) {
      stores.get(shard).apply(position, now + 1, ShardWrite.decode(entries.get(shard)));
    }
    applyNanos += threadNanos() - start;
  }

  /** Finds a borrower's events and unpacks their fields, as a request would. */
  private void read() {
    Sight sight = Sight.at(now, loads);
    long start = threadNanos();
    for (int i = 0; i < READS_A_TICK; i++) {
      EntityKey entity = EntityKey.of(skewed(1));
      int found = reader.events(stores.get(entity.shard(SHARDS)), SOURCE, entity, 0, now, sight);
      for (int each = 0; each < found; each++) {
        Slice slice = reader.slice(each);
        // Checkpoints stand in for the rows of a segment's large blocks.
        if (slice.block().ordinal() < 0) {
          columns.reset(fields, fields);
          slice.block().narrowValues(columns, slice.from(), slice.to(), 0);
        }
      }
      slices += found;
    }
    readNanos += threadNanos() - start;
  }

  /** Rank r, in proportion to 1 / (r + offset). */
  private long skewed(double offset) {
    return (long) (offset * Math.pow(1 + BORROWERS / offset, random.nextDouble()) - offset);
  }

  private static List<FieldType> types(int strings, int numbers) {
    return Stream.concat(
            Collections.nCopies(strings, FieldType.STRING).stream(),
            Collections.nCopies(numbers, FieldType.LONG).stream())
        .toList();
  }

  private static long threadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long processNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
