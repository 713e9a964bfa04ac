package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.core.Times.HOUR;
import static dev.furrow.features.Shard.START;
import static java.util.stream.Collectors.joining;

import dev.furrow.core.EntityKey;
import dev.furrow.core.LoadState;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Times each kind of aggregate alone over 30 days, served half a day after the upkeep and trained
 * before it. Takes an empty folder, and the events in 30 days of the largest entity.
 */
final class AggregatesBenchmark {
  private static final long UPKEEP = START + 3 * DAY;
  private static final long NOW = UPKEEP + DAY / 2;
  private static final List<String> AGGREGATES =
      List.of(
          "sum, of: amount",
          "sum, of: amount - days",
          "sum, of: amount, where: 'event_time.getHours() < 6'",
          "avg, of: amount, newest: 5",
          "avg, of: amount, newest: 100",
          "avg, of: amount, newest: 1000",
          "approx_distinct, of: type",
          "approx_distinct, of: amount",
          "approx_percentile, of: amount, p: 0.9",
          "percentile, of: days, p: 0.9",
          "percentile, of: amount, p: 0.9",
          "percentile, of: ratio, p: 0.9",
          "mode, of: days",
          "mode, of: type",
          "mode, of: amount");

  /** So many entities from {@code first} on, each with so many events in 30 days. */
  private record Size(int first, int entities, long events) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final Shard shard;
  private final List<Size> sizes;
  private long nextId;

  private AggregatesBenchmark(Shard shard, long largest) {
    this.shard = shard;
    sizes = List.of(new Size(1000, 1000, 100), new Size(1, 100, 648 * 30), new Size(0, 1, largest));
  }

  public static void main(String[] args) {
    try (Shard shard = new Shard(Path.of(args[0]))) {
      AggregatesBenchmark benchmark = new AggregatesBenchmark(shard, Long.parseLong(args[1]));
      benchmark.fill();
      for (int round = 0; round < 3; round++) {
        System.out.println("\nMicroseconds of CPU, served and trained, for each size");
        IntStream.range(0, AGGREGATES.size()).forEach(benchmark::time);
      }
    }
  }

  private void time(int feature) {
    Plan plan = shard.plan("each@v1:f" + feature);
    System.out.printf("%-52s", AGGREGATES.get(feature));
    for (Size size : sizes) {
      System.out.printf(
          " | %9.1f %9.1f",
          micros(() -> shard.read(plan, anyOf(size), NOW, shard.now())),
          micros(() -> shard.train(plan, anyOf(size), UPKEEP - random.nextLong(DAY), NOW)));
    }
    System.out.println();
  }

  private int anyOf(Size size) {
    return size.first() + random.nextInt(size.entities());
  }

  private static double micros(Supplier<Values> read) {
    long cpu = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    int count = 0;
    for (long end = System.nanoTime() + 60_000_000; System.nanoTime() < end; count++) {
      if (read.get().firstNotAvailable() >= 0) {
        throw new IllegalStateException("no value");
      }
    }
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - cpu) / 1e3 / count;
  }

  private void fill() {
    shard.define(RandomLending.SOURCE);
    shard.define(
        IntStream.range(0, AGGREGATES.size())
            .mapToObj(i -> "f%d: {window: 30d, agg: %s}".formatted(i, AGGREGATES.get(i)))
            .collect(
                joining(
                    ", ",
                    "views: [{name: each, version: 1, team: cards, source: events, features: {",
                    "}}]")));
    fill(START - 30 * DAY, START);
    fill(START, UPKEEP - DAY);
    fill(UPKEEP - DAY, UPKEEP);
    shard.summarise();
    fill(UPKEEP, NOW - HOUR / 2);
    shard.flush();
    fill(NOW - HOUR / 2, NOW);
    shard.awaitIdle();
  }

  /** An entity has one text for every ten of its events. */
  private void fill(long from, long to) {
    shard.advanceTo(to);
    RowBatch.Builder rows = RowBatch.builder(shard.catalog().table("events").schema());
    Row row = new Row(5);
    for (Size size : sizes) {
      long gap = 30 * DAY / size.events();
      for (int entity = size.first(); entity < size.first() + size.entities(); entity++) {
        for (long time = from + random.nextLong(gap); time < to; time += gap) {
          row.clear().entity(EntityKey.of(entity)).time(time).id(nextId++);
          rows.add(
              row.setString(0, "k" + random.nextLong(size.events() / 10))
                  .set(1, 100 + random.nextLong(500L << random.nextInt(8)))
                  .set(2, random.nextInt(90))
                  .setDouble(3, random.nextGaussian()));
          if (rows.size() == 100_000) {
            shard.write("events", LoadState.STREAMED, rows.build());
            rows = RowBatch.builder(shard.catalog().table("events").schema());
          }
        }
      }
    }
    shard.write("events", LoadState.STREAMED, rows.build());
  }
}
