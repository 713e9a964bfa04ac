package dev.furrow.store;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.store.engine.Reader;
import dev.furrow.store.engine.Storage;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * What runs cost to keep and to read, with 1% of events delivered again, 3% up to three days late,
 * and 5% in whole seconds. Its arguments are an empty folder, and day, hot or loads.
 */
public final class RunsBenchmark {
  private static final int TABLE = 16;
  private static final int BORROWERS = 4000;
  private static final int EVENTS_A_DAY = 648;
  private static final int FLUSHES_A_DAY = 432;
  private static final List<FieldType> TYPES =
      List.of(FieldType.STRING, FieldType.LONG, FieldType.LONG, FieldType.LONG);

  private final SplittableRandom random = new SplittableRandom(1);
  private final TestLoads loads = new TestLoads();
  private final Storage storage = new Storage(1L << 30, 2, SegmentHook.NONE);
  private final ShardStore store;
  private final StoreReader reader = Reader.waiting();
  private final List<Written> recent = new ArrayList<>();
  private long now = Harness.START;
  private long position;
  private long applyNanos;

  private RunsBenchmark(Path folder) {
    store = storage.open(folder, loads, Throwable::printStackTrace);
  }

  public static void main(String[] arguments) {
    RunsBenchmark benchmark = new RunsBenchmark(Path.of(arguments[0]));
    try (Storage _ = benchmark.storage) {
      switch (arguments[1]) {
        case "day" -> benchmark.day();
        case "hot" -> benchmark.hot();
        default -> benchmark.loads();
      }
    }
  }

  /** Flushes that have one or two events for each borrower, as at full rate. */
  private void day() {
    for (int day = 0; day < 3; day++) {
      for (int hour = 0; hour < 24; hour++) {
        stream(BORROWERS * EVENTS_A_DAY / 24, Times.HOUR, () -> random.nextInt(BORROWERS));
        flush();
      }
      close();
    }
    Upkeep upkeep = storage.upkeep();
    double cpu = upkeep.cpuSeconds();
    long bytes = upkeep.writtenBytes();
    int closed = store.stats().segments();
    long open = 0;
    Reading reading = new Reading();
    for (int i = 0; i < FLUSHES_A_DAY; i++) {
      int count = BORROWERS * EVENTS_A_DAY / FLUSHES_A_DAY;
      stream(count, Times.DAY / FLUSHES_A_DAY, () -> random.nextInt(BORROWERS));
      flush();
      open += store.stats().segments() - closed;
      for (int read = 0; read < 50; read++) {
        reading.read(random.nextInt(BORROWERS));
      }
    }
    close();
    double events = (double) BORROWERS * EVENTS_A_DAY;
    System.out.printf(
        "%.2f open runs; %.2f us and %.0f bytes of upkeep an event; %s%n",
        (double) open / FLUSHES_A_DAY,
        (upkeep.cpuSeconds() - cpu) * 1e6 / events,
        (upkeep.writtenBytes() - bytes) / events,
        reading);
  }

  /** One borrower with a million events, who gets 3,000 more a second. */
  private void hot() {
    for (int day = 0; day < 30; day++) {
      stream(1_000_000 / 30, Times.DAY, () -> 0);
      flush();
      close();
    }
    for (String what : List.of("warm-up", "measured")) {
      Reading reading = new Reading();
      applyNanos = 0;
      for (int tick = 0; tick < 3000; tick++) {
        stream(60, 20 * Times.MILLISECOND, () -> 0);
        reading.read(0);
      }
      System.out.printf("%s: %.2f us to apply an event; %s%n", what, applyNanos / 180e6, reading);
    }
  }

  /** The latest row of a view that is loaded again and again, or for one new day after another. */
  private void loads() {
    for (int table = TABLE; table <= TABLE + 1; table++) {
      for (int count = 10; count <= 10_000; count += 10) {
        loadTen(table, table == TABLE ? 0 : count * Times.DAY, table == TABLE ? 0 : Times.DAY);
        if (count == 10 || count == 10_000) {
          flush();
          System.out.printf(
              "%d loads, %s: %d files; %.2f us with a row, %.2f us without%n",
              count,
              table == TABLE ? "one range" : "a day each",
              store.stats().segments(),
              latestMicros(table, 0),
              latestMicros(table, 100));
        }
      }
    }
  }

  private void loadTen(int table, long from, long step) {
    List<LoadState> begun = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      TimeRange range = new TimeRange(from + i * step, from + i * step + Times.DAY);
      begun.add(loads.get(loads.begin(table, LoadState.Kind.LOAD, range, null)));
    }
    for (LoadState load : begun) {
      List<Written> rows = new ArrayList<>();
      for (int borrower = 0; borrower < 100; borrower++) {
        rows.add(Written.row(borrower, load.range().from(), 0L, load.id()));
      }
      RowBatch batch = Written.batch(List.of(FieldType.LONG), rows);
      apply(new ShardWrite(table, load.id(), batch, List.of()), 20);
    }
    for (int i = 0; i < 10; i++) {
      loads.publish(begun.get(i).id(), now - 10 + i);
    }
    store.flush().join();
  }

  private double latestMicros(int table, int firstBorrower) {
    Sight sight = Sight.at(now, loads);
    double least = Double.MAX_VALUE;
    for (int round = 0; round < 100; round++) {
      long start = threadNanos();
      for (int i = 0; i < 200; i++) {
        var _ =
            reader.latest(store, table, EntityKey.of(firstBorrower + i % 100), Times.NEVER, sight);
      }
      least = Math.min(least, (threadNanos() - start) / 2e5);
    }
    return least;
  }

  private void stream(int count, long period, LongSupplier borrower) {
    List<Written> rows = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      boolean again = !recent.isEmpty() && random.nextInt(100) == 0;
      rows.add(
          again ? recent.get(random.nextInt(recent.size())) : event(borrower.getAsLong(), now));
      if (rows.size() == 60 || i == count - 1) {
        remember(rows.getLast());
        apply(
            ShardWrite.streamed(TABLE, Written.batch(TYPES, rows), List.of()),
            period * rows.size() / count);
        rows.clear();
      }
    }
  }

  private void remember(Written row) {
    if (recent.size() < 1000) {
      recent.add(row);
    } else {
      recent.set(random.nextInt(recent.size()), row);
    }
  }

  private Written event(long borrower, long arrival) {
    long time = arrival - random.nextLong(20 * Times.MILLISECOND);
    if (random.nextInt(100) < 3) {
      time -=
          (long) (2 * Times.SECOND * Math.pow(1.5 * Times.DAY / Times.SECOND, random.nextDouble()));
    }
    time -= random.nextInt(20) == 0 ? time % Times.SECOND : 0;
    return Written.row(
        borrower,
        time,
        new UUID(random.nextLong(), random.nextLong()).toString(),
        "kind" + random.nextInt(12),
        random.nextLong(250_000),
        random.nextLong(100_000),
        random.nextLong(90));
  }

  private void apply(ShardWrite write, long micros) {
    long start = threadNanos();
    store.apply(++position, now + 1, write);
    applyNanos += threadNanos() - start;
    now += micros;
    store.advance(now);
  }

  private void flush() {
    store.flush().join();
    awaitIdle();
  }

  private void close() {
    store.compact().join();
    awaitIdle();
  }

  private void awaitIdle() {
    for (int calm = 0; calm < 2; calm = storage.isIdle() ? calm + 1 : 0) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  private static long threadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  /** Finds 30 days of events, and counts the rows that nothing derived could stand in for. */
  private final class Reading {
    private long reads;
    private long nanos;
    private long looseRows;

    void read(long borrower) {
      Sight sight = Sight.at(now, loads);
      long start = threadNanos();
      int slices =
          reader.events(
              store,
              TABLE,
              EntityKey.of(borrower),
              now - 30 * Times.DAY,
              now,
              sight.withoutEchoes());
      nanos += threadNanos() - start;
      reads++;
      for (int i = 0; i < slices; i++) {
        Slice slice = reader.slice(i);
        boolean lasts = slice.block().ordinal() >= 0;
        looseRows += lasts && slice.isWhole() ? 0 : slice.to() - slice.from();
      }
    }

    @Override
    public String toString() {
      return "a read takes %.1f us, and leaves %d rows to fold"
          .formatted(nanos / 1e3 / reads, looseRows / reads);
    }
  }
}
