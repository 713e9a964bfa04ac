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
import dev.furrow.store.engine.Reader;
import dev.furrow.store.engine.Storage;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Measures the store alone, in CPU time of the whole process less that of making the rows. Takes an
 * empty folder; docs/internals/benchmarks.md has the command.
 */
final class StoreBenchmark {
  private static final int SHARDS = 8;
  private static final int ENTITIES = 1_000_000;
  private static final int BUSY_ENTITIES = 500;
  private static final int EVENTS = 40_000_000;
  private static final int VIEWS = 5;
  private static final int SOURCE = 16;
  private static final int SINGLE_VALUES = 17;
  private static final int DEEP = 18;
  private static final int SNAPSHOT = 19;
  private static final int DEEPER = 30;
  private static final int HOT = 31;
  private static final int FIRST_VIEW = 20;
  private static final long SPAN = 30 * Times.DAY;
  private static final String[] KINDS = {"purchase", "fee", "payment", "refund", "withdrawal"};
  private static final List<FieldType> EVENT =
      List.of(
          FieldType.STRING,
          FieldType.STRING,
          FieldType.LONG,
          FieldType.LONG,
          FieldType.LONG,
          FieldType.BOOLEAN);

  private final SplittableRandom random = new SplittableRandom(1);
  private final TestLoads loads = new TestLoads();
  private final Storage storage = new Storage(1L << 30, 2, SegmentHook.NONE);
  private final ShardStore[] stores = new ShardStore[SHARDS];
  private final StoreReader onLoop = Reader.residentOnly();
  private final StoreReader offLoop = Reader.waiting();
  private final int[] views = IntStream.range(FIRST_VIEW, FIRST_VIEW + VIEWS).toArray();
  private StoreReader reader = onLoop;
  private final Row row = new Row(20);
  private final long[] column = new long[Block.MAX_ROWS];
  private long now = Harness.START;
  private long position;
  private long makingNanos;
  private long sink;

  private StoreBenchmark(Path folder) {
    for (int shard = 0; shard < SHARDS; shard++) {
      stores[shard] =
          storage.open(folder.resolve("shard" + shard), loads, Throwable::printStackTrace);
    }
  }

  public static void main(String[] arguments) {
    StoreBenchmark benchmark = new StoreBenchmark(Path.of(arguments[0]));
    try (Storage _ = benchmark.storage) {
      benchmark.run();
    }
  }

  private void run() {
    measureWrite("stream an event", this::stream);
    measureWrite("load a single value", () -> load(SINGLE_VALUES, 1, ENTITIES, 20));
    measureWrite("reload a single value", () -> load(SINGLE_VALUES, 1, ENTITIES, 20));
    measureWrite("load a single value, one per entity", () -> load(SNAPSHOT, 1, 20 * ENTITIES, 1));
    for (int view = FIRST_VIEW; view < FIRST_VIEW + VIEWS; view++) {
      int table = view;
      measureWrite("load a row of 20 values", () -> load(table, 20, ENTITIES, 1));
    }
    measureWrite("stream a busy borrower's event", () -> streamBusy(DEEP, 30));
    measureWrite("the same, with 300 days", () -> streamBusy(DEEPER, 300));
    measureWrite(
        "stream one borrower's million events", () -> stream(HOT, 1_000_000, SPAN, () -> 0));
    for (int round = 0; round < 3; round++) {
      measureRead("latest row of 5 views, 100 values", this::readViews, 0, ENTITIES);
      measureRead(
          "30 days of a quiet borrower, 6 fields",
          n -> readEvents(SOURCE, n, SPAN),
          BUSY_ENTITIES,
          ENTITIES);
      measureRead(
          "24 hours of a busy borrower, 6 fields",
          n -> readEvents(DEEP, n, Times.DAY),
          0,
          BUSY_ENTITIES);
      measureRead(
          "the same, with 300 days", n -> readEvents(DEEPER, n, Times.DAY), 0, BUSY_ENTITIES);
      measureRead(
          "find the slices of a million events", n -> sink += findEvents(HOT, n, SPAN), 0, 1);
    }
    System.out.println("checksum " + sink);
  }

  private long stream() {
    // A quarter of the events go to the busy borrowers, who then have about 648 a day.
    return stream(
        SOURCE,
        EVENTS,
        SPAN,
        () -> random.nextInt(random.nextInt(4) == 0 ? BUSY_ENTITIES : ENTITIES));
  }

  private long streamBusy(int table, int days) {
    return stream(
        table, BUSY_ENTITIES * 648 * days, days * Times.DAY, () -> random.nextInt(BUSY_ENTITIES));
  }

  private long stream(int table, int events, long span, LongSupplier entities) {
    long start = table == SOURCE ? now : now - span;
    int batch = 4000;
    for (int made = 0; made < events; made += batch) {
      long first = made;
      write(
          table,
          LoadState.STREAMED,
          EVENT,
          batch,
          i -> {
            long time = start + (first + i) * (span / events) - random.nextLong(5 * Times.SECOND);
            row.entity(EntityKey.of(entities.getAsLong())).time(time).id(first + i);
            row.setString(0, KINDS[random.nextInt(KINDS.length)])
                .setString(1, "merchant" + random.nextInt(200));
            row.set(2, random.nextInt(500_000)).set(3, random.nextInt(10_000_000));
            row.set(4, random.nextInt(90)).set(5, random.nextInt(2));
          });
      tick(table == SOURCE ? span / events * batch : 1);
    }
    return events;
  }

  private long load(int table, int fields, int entities, int days) {
    long from = Harness.START;
    long id =
        loads.begin(table, LoadState.Kind.LOAD, new TimeRange(from, from + days * Times.DAY), null);
    int batch = 20_000;
    for (int made = 0; made < days * entities; made += batch) {
      int first = made;
      write(
          table,
          id,
          Collections.nCopies(fields, FieldType.LONG),
          batch,
          i -> {
            row.entity(EntityKey.of((first + i) % entities))
                .time(from + (first + i) / entities * Times.DAY);
            for (int field = 0; field < fields; field++) {
              row.set(field, random.nextInt(100_000));
            }
          });
      tick(25 * Times.MILLISECOND);
    }
    loads.seal(id, now);
    for (ShardStore store : stores) {
      sink += store.compare(table, id, Sight.at(now, loads)).added();
    }
    loads.publish(id, now + 1);
    tick(1);
    return (long) days * entities;
  }

  private void write(int table, long loadId, List<FieldType> types, int count, IntConsumer filler) {
    long start = threadNanos();
    RowBatch.Builder builder = new RowBatch.Builder(types, count);
    for (int i = 0; i < count; i++) {
      row.clear();
      filler.accept(i);
      builder.add(row);
    }
    List<RowBatch> parts = builder.build().splitByShard(ShardMap.of(SHARDS));
    makingNanos += threadNanos() - start;
    position++;
    for (int shard = 0; shard < SHARDS; shard++) {
      stores[shard].apply(
          position, now + 1, new ShardWrite(table, loadId, parts.get(shard), List.of()));
    }
  }

  private void tick(long micros) {
    now += micros;
    for (ShardStore store : stores) {
      store.advance(now);
    }
  }

  private void readViews(int number) {
    EntityKey entity = EntityKey.of(number);
    Sight sight = Sight.at(now, loads);
    reader.prefetch(
        stores[entity.shard(SHARDS)],
        views,
        new int[0],
        new Summary[0],
        entity,
        0,
        Long.MAX_VALUE,
        sight);
    for (int view : views) {
      Slice found = reader.latest(stores[entity.shard(SHARDS)], view, entity, now, sight);
      for (int field = 0; field < 20; field++) {
        sink += found.block().value(field, found.from());
      }
    }
  }

  private int findEvents(int table, int number, long window) {
    EntityKey entity = EntityKey.of(number);
    return reader.events(
        stores[entity.shard(SHARDS)], table, entity, now - window, now, Sight.at(now, loads));
  }

  private void readEvents(int table, int number, long window) {
    int slices = findEvents(table, number, window);
    for (int i = 0; i < slices; i++) {
      Slice slice = reader.slice(i);
      slice.block().times(slice.from(), slice.to(), column, 0);
      for (int field = 0; field < EVENT.size(); field++) {
        slice.block().values(field, slice.from(), slice.to(), column, 0);
        sink += column[0];
      }
    }
  }

  /** Includes flushing everything, and the compaction that follows by itself. */
  private void measureWrite(String what, LongSupplier work) {
    makingNanos = 0;
    long bytesBefore = segmentBytes();
    long start = processNanos();
    long rows = work.getAsLong();
    for (ShardStore store : stores) {
      store.flush().join();
    }
    for (long before = 0; processNanos() - before > 50_000_000; ) {
      before = processNanos();
      LockSupport.parkNanos(600_000_000);
    }
    double micros = (processNanos() - start - makingNanos) / 1e3 / rows;
    double bytes = (double) (segmentBytes() - bytesBefore) / rows;
    System.out.printf(
        "%-40s %6.2f us %6.1f bytes; %d segments a shard%n",
        what, micros, bytes, stores[0].stats().segments());
  }

  private void measureRead(String what, IntConsumer read, int fromEntity, int toEntity) {
    int reads = 100_000;
    int fromDisk = 0;
    long start = threadNanos();
    for (int i = 0; i < reads; i++) {
      int entity = random.nextInt(fromEntity, toEntity);
      try {
        reader = onLoop;
        read.accept(entity);
      } catch (NotResidentException e) {
        fromDisk++;
        reader = offLoop;
        read.accept(entity);
      }
    }
    System.out.printf(
        "%-40s %6.2f us; %d from disk%n", what, (threadNanos() - start) / 1e3 / reads, fromDisk);
  }

  private long segmentBytes() {
    return List.of(stores).stream().mapToLong(store -> store.stats().segmentBytes()).sum();
  }

  private static long threadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long processNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
