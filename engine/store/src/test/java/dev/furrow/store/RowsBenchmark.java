package dev.furrow.store;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.ShardMap;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.store.engine.Reader;
import dev.furrow.store.engine.Storage;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the harrow shape's events cost one copy: thinly spread among many borrowers, and 648 a day
 * for a few. Takes an empty folder; docs/internals/benchmarks.md has the command.
 */
final class RowsBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int SHARDS = 12;
  private static final int TABLE = 16;
  private static final int MERCHANT = 9;
  private static final int[] CHOICES = {8, 4, 16, 6, 6};
  private static final List<String> WORDS =
      Stream.iterate(0, i -> i + 1).limit(16).map(i -> "category".substring(i % 7) + i).toList();
  private static final List<FieldType> TYPES =
      Stream.of(
              Collections.nCopies(5, FieldType.STRING),
              Collections.nCopies(4, FieldType.LONG),
              List.of(FieldType.STRING))
          .flatMap(List::stream)
          .toList();

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<ShardStore> stores = new ArrayList<>();
  private final Storage storage;
  private final Path folder;
  private final Row row = new Row(TYPES.size());
  private long now = Harness.START;
  private long position;
  private long events;
  private long applyNanos;

  private RowsBenchmark(Storage storage, Path folder) {
    this.storage = storage;
    this.folder = folder;
    open();
  }

  private void open() {
    stores.forEach(ShardStore::close);
    stores.clear();
    for (int shard = 0; shard < SHARDS; shard++) {
      stores.add(storage.open(folder.resolve("" + shard), Loads.NONE, Throwable::printStackTrace));
    }
  }

  public static void main(String[] arguments) {
    for (int round = 0; round < Integer.getInteger("rounds", 3); round++) {
      Path folder = Path.of(arguments[0], "round" + round);
      try (Storage storage = new Storage(2L << 30, 2, SegmentHook.NONE)) {
        new RowsBenchmark(storage, folder.resolve("thin")).thin();
        new RowsBenchmark(storage, folder.resolve("deep")).deep();
      }
    }
  }

  /** A minute of 45,000 events a second, nearly each for another borrower. */
  private void thin() {
    measure("thin", 40_000_000, 2, 1500, 900, 20 * Times.MILLISECOND);
  }

  /** Six hours. */
  private void deep() {
    measure("deep", 20_000, 6, 600, 900, 6 * Times.SECOND);
  }

  private double readMicros(int borrowers) {
    StoreReader reader = Reader.waiting();
    NarrowColumns columns = new NarrowColumns();
    int[] fields = IntStream.range(0, MERCHANT).toArray();
    int reads = 100_000;
    long start = THREADS.getCurrentThreadCpuTime();
    for (int i = 0; i < reads; i++) {
      EntityKey entity = EntityKey.of(random.nextInt(borrowers));
      ShardStore store = stores.get(entity.shard(SHARDS));
      int found = reader.events(store, TABLE, entity, 0, now, Sight.at(now, Loads.NONE));
      for (int each = 0; each < found; each++) {
        Slice slice = reader.slice(each);
        columns.reset(fields, fields);
        slice.block().narrowValues(columns, slice.from(), slice.to(), 0);
      }
    }
    return (THREADS.getCurrentThreadCpuTime() - start) / 1e3 / reads;
  }

  private void measure(String what, int borrowers, int saves, int ticks, int rows, long tick) {
    events = 0;
    applyNanos = 0;
    double diskBefore = diskBytes();
    long writtenBefore = storage.upkeep().writtenBytes();
    long beforeSaves = nanosOf("flush");
    double halfwayRead = 0;
    for (int save = 1; save <= saves; save++) {
      for (int i = 0; i < ticks; i++) {
        write(borrowers, rows, tick);
      }
      stores.forEach(store -> store.save().join());
      halfwayRead = 2 * save == saves ? readMicros(borrowers) : halfwayRead;
    }
    long beforeFlush = nanosOf("flush");
    double spilled = storage.upkeep().writtenBytes() - (double) writtenBefore;
    double memory = stores.stream().mapToLong(store -> store.stats().memoryBytes()).sum();
    long beforeRestart = THREADS.getCurrentThreadCpuTime();
    open();
    long restart = THREADS.getCurrentThreadCpuTime() - beforeRestart;
    stores.forEach(store -> store.flush().join());
    System.out.printf(
        "%s: ns an event: append %d, spill %d, restart %d, flush %d;"
            + " bytes: memory %.1f, spilled %.1f, flushed %.1f; a read halfway %.2f us%n",
        what,
        applyNanos / events,
        (beforeFlush - beforeSaves) / events,
        restart / events,
        (nanosOf("flush") - beforeFlush) / events,
        memory / events,
        spilled / events,
        (diskBytes() - diskBefore) / events,
        halfwayRead);
  }

  /** Writes one batch, whose events happened in the last 50 ms but for the late ones. */
  private void write(int borrowers, int rows, long tick) {
    now += tick;
    RowBatch.Builder builder = new RowBatch.Builder(TYPES, rows);
    for (int i = 0; i < rows; i++) {
      builder.add(i > 0 && random.nextInt(100) == 0 ? row : fill(random.nextInt(borrowers)));
    }
    List<byte[]> entries =
        builder.build().splitByShard(ShardMap.of(SHARDS)).stream()
            .map(
                part ->
                    new ShardWrite(TABLE, LoadState.STREAMED, part, List.of()).encode(Level.NEWEST))
            .toList();
    position++;
    events += rows;
    long start = THREADS.getCurrentThreadCpuTime();
    for (int shard = 0; shard < SHARDS; shard++) {
      stores.get(shard).apply(position, now, ShardWrite.decode(entries.get(shard)));
      stores.get(shard).advance(now);
    }
    applyNanos += THREADS.getCurrentThreadCpuTime() - start;
  }

  private Row fill(long borrower) {
    double late = random.nextInt(100) < 3 ? 2e6 * Math.pow(129_600, random.nextDouble()) : 0;
    long time = now - 1 - random.nextInt(50_000) - (long) late;
    row.clear().entity(EntityKey.of(borrower));
    row.time(random.nextInt(100) < 5 ? time - time % Times.SECOND : time);
    row.id(new UUID(random.nextLong(), random.nextLong()).toString());
    for (int field = 0; field < CHOICES.length; field++) {
      row.setString(field, WORDS.get(random.nextInt(CHOICES[field])));
    }
    row.set(5, 100 + random.nextLong(500L << random.nextInt(10)));
    row.set(6, random.nextLong(-50_000, 1_000_000)).set(8, random.nextInt(2));
    if (random.nextInt(100) >= 3) {
      row.set(7, random.nextInt(100) < 85 ? 0 : random.nextInt(91));
    }
    long merchant = (long) (100 * Math.pow(1001, random.nextDouble())) - 100;
    row.provenance(recordOf(borrower));
    return row.setString(MERCHANT, "merchant-" + merchant);
  }

  /** From a producer with a partitioner of its own. */
  private Provenance recordOf(long borrower) {
    long writtenAt = now - 100 * Times.MILLISECOND - random.nextInt(50_000);
    return new Provenance(Provenance.Kind.ROW, 1, (int) (borrower % 4), 0, events, writtenAt, 0)
        .judged(Provenance.Clock.TRUSTED, Provenance.KeyRole.NONE)
        .inTurn(true)
        .asPlain(Provenance.Kind.EVENT);
  }

  private double diskBytes() {
    return stores.stream().mapToLong(store -> store.stats().segmentBytes()).sum();
  }

  private static long nanosOf(String job) {
    return Arrays.stream(THREADS.getThreadInfo(THREADS.getAllThreadIds()))
        .filter(thread -> thread != null && thread.getThreadName().contains(job))
        .mapToLong(thread -> THREADS.getThreadCpuTime(thread.getThreadId()))
        .sum();
  }
}
