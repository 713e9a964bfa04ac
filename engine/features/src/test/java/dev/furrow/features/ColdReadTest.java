package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.core.Times.HOUR;
import static dev.furrow.core.Times.MINUTE;
import static dev.furrow.features.Shard.START;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Field;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.store.Loads;
import dev.furrow.store.NotResidentException;
import dev.furrow.store.bytes.DirectReads;
import dev.furrow.store.bytes.ExtentCache;
import dev.furrow.store.engine.CacheFiller;
import dev.furrow.store.engine.Reader;
import dev.furrow.store.read.Fetch;
import dev.furrow.store.read.Fetcher;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a score reads from disk, for a borrower with 648 events a day of whom nothing is cached. */
@Timeout(300)
class ColdReadTest {
  private static final int PER_DAY = 648;
  private static final int BORROWERS = 5;

  /** Those with only today's events and stored rows, so that no file is small enough to copy. */
  private static final int NEIGHBOURS = 400;

  private static final int STORED_VIEWS = 2;
  private static final int FILTERS = 200;
  private static final long FLUSH_EVERY = 30 * MINUTE;
  private static final List<String> AGGREGATES =
      List.of("count", "sum", "avg", "count", "max", "sum", "stddev", "count", "last", "min");

  private record Cost(long reads, long bytes) {}

  @TempDir private Path folder;
  @AutoClose private Shard shard;
  @AutoClose private DirectReads reads;
  private final List<String> aggregates = new ArrayList<>();
  private int types = 5;

  @ParameterizedTest
  @CsvSource({"32, 30d, 4", "320, 30d, 4", "370, 365d, 5"})
  void takesAFewReadsWhateverTheAgeOfTheHistory(int days, String longest, int mostReads) {
    assumeTrue(DirectReads.ARE_SUPPORTED);
    reads = Objects.requireNonNull(DirectReads.open());
    shard = new Shard(folder, START - days * DAY, 2L << 30);
    define(List.of("1h", "24h", "7d", longest));
    playHistory(days);
    Plan model = shard.plan(aggregates.subList(0, 100).toArray(String[]::new));
    Plan stored = shard.plan("profile0@v1:a", "profile1@v1:a");

    // Half a day after the upkeep, three open runs have rows of each borrower.
    while (shard.now() < START + 12 * HOUR) {
      stream(shard.now(), shard.now() + FLUSH_EVERY, BORROWERS + NEIGHBOURS);
    }
    shard.restart(this::leaveThePageCache);
    cacheIndexes(model);
    cacheIndexes(stored);
    for (int borrower = 0; borrower < BORROWERS; borrower++) {
      Cost cost = readCold(model, borrower);
      assumeTrue(cost.reads() > 0, "this file system keeps everything in memory");
      assertThat(cost.reads()).isLessThanOrEqualTo(mostReads);
      assertThat(cost.bytes()).isLessThanOrEqualTo(64_000);
      assertThat(readCold(stored, borrower).reads()).isLessThanOrEqualTo(STORED_VIEWS);
    }
  }

  @Test
  void takesOneReadOnceTheCacheIsFilled() {
    assumeTrue(DirectReads.ARE_SUPPORTED);
    reads = Objects.requireNonNull(DirectReads.open());
    shard = new Shard(folder, START - 32 * DAY, 2L << 30);
    define(List.of("1h", "24h", "7d", "30d"));
    playHistory(32);
    Plan model = shard.plan("activity0@v1:f3", "profile0@v1:a", "profile1@v1:a");
    int[] tables = model.tableIds().toArray();
    shard.restart(this::leaveThePageCache);

    ExtentCache cache = new ExtentCache(1 << 20);
    CacheFiller filler = new CacheFiller(cache.small());
    Loads loads = shard.catalog()::loadStates;
    filler.holdIndexes(List.of(shard.store), tables, loads, shard.now());
    filler.fillRows(List.of(shard.store), tables, loads, shard.now());

    for (int i = 0; i < 4 * BORROWERS; i++) {
      assertThat(read(model, i % BORROWERS, cache).reads()).isLessThanOrEqualTo(1);
    }

    // By now only the summary is fetched ahead. Rows that have left the cache come in a later
    // batch.
    ExtentCache emptied = new ExtentCache(1 << 20);
    assertThat(model.isLikelyToNeedNoRuns()).isTrue();
    read(model, 0, emptied);
    assertThat(model.isLikelyToNeedNoRuns()).isFalse();
  }

  @Test
  void nineLoansAndWholeMonthsTakeOneRead() {
    assumeTrue(DirectReads.ARE_SUPPORTED);
    reads = Objects.requireNonNull(DirectReads.open());
    shard = new Shard(folder, START - 96 * DAY, 2L << 30);
    types = 9;
    define(List.of("1h"));
    shard.define(
        """
        views:
          - name: credit
            version: 1
            team: cards
            source: events
            features:
              exposure: {agg: sum, of: balance, latest_per: type, where: "amount > 0", window: 400d}
              income: {agg: sum, of: amount, window: 3mo, align: month}
              so_far: {agg: sum, of: amount, window: month}
              trend: {agg: slope, of: balance, window: 90d}
              third: {agg: nth_last, n: 3, of: amount, window: 90d}
        """);
    playHistory(96);
    Plan model =
        shard.plan(
            Stream.of("exposure", "income", "so_far", "trend", "third")
                .map("credit@v1:"::concat)
                .toArray(String[]::new));
    shard.restart(this::leaveThePageCache);
    ExtentCache cache = new ExtentCache(1 << 20);
    new CacheFiller(cache.small())
        .holdIndexes(
            List.of(shard.store),
            model.tableIds().toArray(),
            shard.catalog()::loadStates,
            shard.now());

    for (int borrower = 0; borrower < BORROWERS; borrower++) {
      assertThat(read(model, borrower, cache).reads()).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void aBusyBorrowersLateEventsTakeNoReadOnceTheyAreSaved() {
    assumeTrue(DirectReads.ARE_SUPPORTED);
    reads = Objects.requireNonNull(DirectReads.open());
    shard = new Shard(folder, START - 8 * DAY, 2L << 30);
    define(List.of("1h", "24h", "3d", "7d"));
    playHistory(8);
    Plan model = shard.plan("activity0@v1:f0", "activity0@v1:f3");
    // The first 1,024 are sealed by the restart, and the others stay in the list.
    for (int events : new int[] {1_000, 150}) {
      shard.advanceTo(shard.now() + HOUR);
      write(shard.now() - HOUR, shard.now(), 1, events);
      shard.store.save().join();
    }
    Loads loads = shard.catalog()::loadStates;
    shard.reopen(this::leaveThePageCache);
    ExtentCache cache = new ExtentCache(1 << 20);
    new CacheFiller(cache.small())
        .holdIndexes(List.of(shard.store), model.tableIds().toArray(), loads, shard.now());

    assertThat(read(model, 0, cache).reads()).isLessThanOrEqualTo(1);
  }

  private void define(List<String> windows) {
    shard.define(
        """
        sources:
          - {name: events, team: cards, entity: borrower, id: id, time: time, watermark: caught_up,
             complete_from: 2025-01-01T00:00:00Z,
             fields: {type: string, merchant: string, amount: decimal(2), balance: decimal(2)}}
        """);
    List<String> features = new ArrayList<>();
    for (int i = 0; i < 2 * FILTERS * windows.size(); i++) {
      String agg = AGGREGATES.get(i % AGGREGATES.size());
      String of = agg.equals("count") ? "" : i % 7 == 0 ? "of: balance," : "of: amount,";
      String where = "type != 't%d' && amount > %d".formatted(i / 8 % 5, i / 8);
      String window = windows.get((i + i / AGGREGATES.size()) % windows.size());
      features.add(
          "f%d: {agg: %s, %s where: \"%s\", window: %s}".formatted(i, agg, of, where, window));
      aggregates.add("activity%d@v1:f%d".formatted(i / 100, i));
    }
    StringBuilder views = new StringBuilder("views:\n");
    for (int first = 0; first < features.size(); first += 100) {
      views.append(
          "- {name: activity%d, version: 1, team: cards, source: events, features: {%s}}\n"
              .formatted(first / 100, String.join(", ", features.subList(first, first + 100))));
    }
    for (int view = 0; view < STORED_VIEWS; view++) {
      views.append(
          "- {name: profile%d, version: 1, team: cards, entity: borrower, time: time, feed: batch, max_lag: 36h, features: {a: double, b: double}}\n"
              .formatted(view));
    }
    shard.define(views.toString());
  }

  private void playHistory(int days) {
    for (int left = days; left > 0; ) {
      int step = left > 16 ? Math.min(32, left - 16) : left > 4 ? 4 : 1;
      stream(START - left * DAY, START - (left - step) * DAY, BORROWERS);
      shard.compact();
      left -= step;
    }
    for (int night = 3; night > 0; night--) {
      long time = START - night * DAY;
      String rows =
          IntStream.range(0, BORROWERS + NEIGHBOURS)
              .mapToObj(
                  i ->
                      "{\"borrower\": %d, \"time\": \"%s\", \"a\": %d.1, \"b\": 0.3}"
                          .formatted(i, Times.format(time), i))
              .collect(joining("\n"));
      for (int view = 0; view < STORED_VIEWS; view++) {
        String target = "profile" + view + "@v1";
        shard.load(target, LoadState.Kind.LOAD, new TimeRange(time, time + DAY), null, rows);
      }
    }
    shard.summarise();
  }

  /** Streams and flushes a period's events, of which 3% are up to three days late. */
  private void stream(long from, long to, int borrowers) {
    shard.advanceTo(Math.max(shard.now(), to));
    write(from, to, borrowers, Math.ceilDiv((to - from) * PER_DAY, DAY));
    shard.flush();
    shard.awaitIdle();
  }

  private void write(long from, long to, int borrowers, long eventsEach) {
    List<Field> fields = shard.catalog().table("events").schema().fields();
    RowBatch.Builder batch = new RowBatch.Builder(fields.stream().map(Field::type).toList());
    Row row = new Row(fields.size());
    SplittableRandom random = new SplittableRandom(from / MINUTE);
    for (int borrower = 0; borrower < borrowers; borrower++) {
      for (long i = eventsEach; i > 0; i--) {
        long delay = random.nextInt(100) < 3 ? random.nextLong(3 * DAY) : 0;
        row.clear().entity(EntityKey.of(borrower)).time(random.nextLong(from, to) - delay);
        row.id(new UUID(random.nextLong(), random.nextLong()).toString());
        row.setString(0, "t" + random.nextInt(types)).setString(1, "m" + random.nextInt(100_000));
        batch.add(row.set(2, random.nextInt(50_000)).set(3, random.nextInt(5_000_000)));
        if (random.nextInt(100) == 0) {
          batch.add(row);
        }
      }
    }
    shard.write("events", LoadState.STREAMED, batch.build());
  }

  /** Pages that were mapped may linger, so each file is replaced by a copy. */
  private void leaveThePageCache() {
    try {
      for (File file : folder.toFile().listFiles(File::isFile)) {
        byte[] bytes = Files.readAllBytes(file.toPath());
        Files.delete(file.toPath());
        Files.write(file.toPath(), bytes, CREATE_NEW, WRITE, SYNC);
        new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0").start().onExit().join();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Looks for borrowers that no file has. */
  private void cacheIndexes(Plan plan) {
    IntStream.range(1, 300).forEach(absent -> shard.readWaiting(plan, -absent));
  }

  /** Reads as an event loop does, which fails here if it would need a thread that may wait. */
  private Cost readCold(Plan plan, int borrower) {
    return read(plan, borrower, new ExtentCache(1 << 20));
  }

  private Cost read(Plan plan, int borrower, ExtentCache cache) {
    Evaluator evaluator = new Evaluator(Reader.residentOnly().caching(cache.small(), () -> true));
    Fetch fetch = new Fetcher(reads, cache, Runnable::run).lend();
    EntityKey key = EntityKey.of(borrower);
    long now = shard.now();
    Cost before = new Cost(reads.startedReads(), reads.startedBytes());
    fetch.prepare(() -> evaluator.prefetch(plan, shard.catalog(), shard.store, key, now, now));
    while (true) {
      if (fetch.lacksBytes()) {
        AtomicBoolean isDone = new AtomicBoolean();
        fetch.read(() -> isDone.set(true));
        while (!isDone.get()) {
          reads.reap();
        }
      }
      try {
        Values values =
            fetch.using(
                () ->
                    evaluator.read(plan, shard.catalog(), shard.store, key, now, now, Inputs.NONE));
        assertThat(Shard.shown(values)).doesNotContain("not_available");
        return new Cost(
            reads.startedReads() - before.reads(), reads.startedBytes() - before.bytes());
      } catch (NotResidentException e) {
        assertThat(fetch.lacksBytes()).as("the event loop can fetch what is lacking").isTrue();
      }
    }
  }
}
