package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.engine.FolderStore;
import dev.furrow.store.engine.Reader;
import dev.furrow.store.engine.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flushing, compaction and the memory budget, while readers and writers carry on. */
class StorageTest {
  private static final int TABLE = 16;
  private static final List<FieldType> TYPES = List.of(FieldType.LONG);

  @TempDir private Path folder;

  @Test
  void readersSeeEveryRowExactlyOnceThroughSavesFlushesAndMerges() {
    int rowsPerInstant = 400;
    try (Harness harness = new Harness(folder, 1 << 20, SegmentHook.NONE)) {
      AtomicBoolean writing = new AtomicBoolean(true);
      harness.tick(0);
      CompletableFuture<Integer> reads =
          CompletableFuture.supplyAsync(
              () -> {
                StoreReader reader = Reader.waiting();
                int done = 0;
                for (; writing.get(); done++) {
                  long at = harness.store.readableAt();
                  assertThat(count(reader, harness.store, done % 20, at))
                      .isEqualTo((at - Harness.START) * rowsPerInstant / 20);
                }
                return done;
              });
      for (long instant = 0; instant < 600; instant++) {
        long first = instant * rowsPerInstant;
        write(
            harness,
            0,
            rowsPerInstant,
            i -> Written.row(i % 20, first + i * 7919 % 5000, first + i, i));
        if (instant % 7 == 0) {
          var _ = harness.store.save();
        }
      }
      writing.set(false);

      assertThat(reads.join()).isPositive();
      assertThat(harness.store.flushed().position()).isGreaterThan(500);
      await().until(() -> harness.store.stats().segments() < 10);
    }
  }

  @Test
  void aFlushThatIsAwaitedGoesBeforeThoseInLine() {
    CompletableFuture<Void> disk = new CompletableFuture<>();
    List<Integer> tablesWritten = new CopyOnWriteArrayList<>();
    SegmentHook hook =
        segment -> {
          tablesWritten.add(segment.tableId() - TABLE);
          disk.join();
        };
    try (Storage storage = new Storage(64 << 20, 1, hook)) {
      List<CompletableFuture<Progress>> flushes = new ArrayList<>();
      for (int shard = 0; shard < 4; shard++) {
        Harness copy = new Harness(folder.resolve("" + shard), storage);
        copy.write(TABLE + shard, 0, TYPES, List.of(Written.row(1L, 1L, 1L, 1L)));
        CompletableFuture<Progress> flush = copy.store.flush();
        flushes.add(shard == 3 ? copy.store.aheadOfOthers(flush) : flush);
        await().until(() -> !tablesWritten.isEmpty());
      }
      disk.complete(null);
      flushes.forEach(CompletableFuture::join);
    }

    assertThat(tablesWritten.stream().filter(shard -> shard >= 0)).containsExactly(0, 3, 1, 2);
  }

  /** A heap dump showed about 12 KiB for each such table. */
  @Test
  void tinyTablesThatWaitForAFlushCountForAllThatTheyHold() {
    CompletableFuture<Void> disk = new CompletableFuture<>();
    long budget = 2 << 20;
    try (Harness harness = new Harness(folder, budget, _ -> disk.join())) {
      int flushes = 0;
      for (; !harness.storage.isOverBudget(); flushes++) {
        long id = flushes;
        write(harness, 0, 1, i -> Written.row(i, id, id, i));
        var _ = harness.store.flush();
      }
      disk.complete(null);
      assertThat(flushes).isLessThanOrEqualTo((int) (budget / (12 << 10)) + 1);
    }
  }

  @Test
  void writersWaitWhileFlushesAreStuck() {
    CompletableFuture<Void> disk = new CompletableFuture<>();
    long budget = 2 << 20;
    try (Harness harness = new Harness(folder, budget, _ -> disk.join())) {
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () ->
                  LongStream.range(0, 200)
                      .forEach(id -> write(harness, 0, 1000, i -> Written.row(i, id, id, i))));
      try {
        await().until(harness.storage::isOverBudget);
        await()
            .during(Duration.ofMillis(200))
            .until(() -> harness.store.stats().memoryBytes() < 2 * budget);
        assertThat(writer).isNotDone();
      } finally {
        disk.complete(null);
      }
      writer.join();
      assertThat(count(Reader.waiting(), harness.store, 5, harness.now)).isEqualTo(200);
    }
  }

  @Test
  void aFlushWaitsForTheEndOfTheInstant() {
    try (Harness harness = new Harness(folder)) {
      ShardWrite write =
          ShardWrite.streamed(
              TABLE, Written.batch(TYPES, List.of(Written.row(1, 1, 1L, 1L))), List.of());
      harness.apply(write);
      CompletableFuture<Progress> flush = harness.store.flush();
      harness.apply(write);
      harness.tick(5);
      assertThat(flush.join()).isEqualTo(new Progress(2, harness.now));
    }
  }

  @Test
  void refusesWhatItCannotKnow() {
    try (Harness harness = new Harness(folder)) {
      StoreReader reader = Reader.waiting();
      write(harness, 0, 1, i -> Written.row(1, 1, 1L, 1L));
      ShardWrite late = ShardWrite.streamed(TABLE, Written.batch(TYPES, List.of()), List.of());

      assertThatThrownBy(() -> count(reader, harness.store, 1, harness.now + 1))
          .hasMessageContaining("not reached");
      assertThatThrownBy(() -> harness.store.apply(9, harness.now, late))
          .hasMessageContaining("out of order");
      harness.store.close();
      assertThatThrownBy(() -> count(reader, harness.store, 1, harness.now))
          .isInstanceOf(FurrowException.class)
          .hasMessageContaining("closed");
    }
  }

  @Test
  void aBusyBorrowerGetsWholeBlocksWithinDays() {
    try (Harness harness = new Harness(folder)) {
      int events = 150_000;
      for (long half = 0; half < 2; half++) {
        long parity = half;
        write(
            harness, 0, events / 2, i -> Written.row(1, (2 * i + parity) * Times.MINUTE / 2, i, i));
        harness.flush();
      }
      harness.store.compact().join();
      StoreReader reader = Reader.waiting();

      int slices =
          reader.events(harness.store, TABLE, EntityKey.of(1), 0, Times.NEVER, harness.sight());

      List<Integer> ordinals = new ArrayList<>();
      for (int i = 0; i < slices; i++) {
        Block block = reader.slice(i).block();
        assertThat(reader.slice(i).isWhole()).isTrue();
        assertThat(block.minTime() / Times.DAY).isEqualTo(block.maxTime() / Times.DAY);
        ordinals.add(block.ordinal());
      }
      assertThat(slices).isEqualTo(3 * 52 + 1);
      List<Integer> visited = new ArrayList<>();
      harness.store.forEachSegment(
          segment -> segment.forEachRun(run -> run.forEach(block -> visited.add(block.ordinal()))));
      assertThat(visited)
          .isSorted()
          .doesNotHaveDuplicates()
          .hasSameElementsAs(ordinals)
          .startsWith(0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "1"})
  void aSampleReadsPartOfALargeSegmentAndFavoursNoBlock(String cacheBytes) {
    int entities = 6000;
    int rows = Segment.LARGE_BLOCK_ROWS;
    int samples = 200;
    double share = 0.01;
    try (Harness harness = new Harness(folder)) {
      write(harness, 0, entities * rows, i -> Written.row(i / rows, i % rows, i, i));
      harness.flush();
      double[] chances = new double[entities];
      int[] visits = {0};
      ObjDoubleConsumer<List<Block>> visitor =
          (run, chance) -> {
            assertThat(run.getFirst().time(rows - 1)).isEqualTo(rows - 1);
            chances[run.getFirst().ordinal()] += chance;
            visits[0]++;
          };
      Random random = new Random(1);

      System.setProperty("furrow.cacheBytes", cacheBytes);
      try {
        for (int sample = 0; sample < samples; sample++) {
          harness.store.forEachSegment(segment -> segment.sampleRuns(share, random, visitor));
        }
      } finally {
        System.clearProperty("furrow.cacheBytes");
      }

      DoubleSummaryStatistics each = Arrays.stream(chances).summaryStatistics();
      assertThat(visits[0]).isLessThan(samples * entities / 5);
      assertThat(each.getAverage() / samples).isBetween(0.9 * share, 1.1 * share);
      assertThat(each.getMin()).isGreaterThan(each.getMax() / 5);
    }
  }

  @Test
  void findsEachOfManyEntities() {
    try (Harness harness = new Harness(folder)) {
      write(harness, 0, 150_000, i -> Written.row(i, 1, 0L, i));
      harness.flush();
      StoreReader reader = Reader.waiting();
      long wrong =
          LongStream.range(0, 160_000)
              .filter(
                  i -> {
                    Slice found =
                        reader.latest(harness.store, TABLE, EntityKey.of(i), 1, harness.sight());
                    return found == null ? i < 150_000 : found.block().value(0, found.from()) != i;
                  })
              .count();
      assertThat(wrong).isZero();
    }
  }

  /** Each row needs more bits than the one before, until the memory table is out of layouts. */
  @Test
  void valuesThatKeepOutgrowingTheirBitsSurvive() {
    int fields = 12;
    List<FieldType> types = Collections.nCopies(fields, FieldType.LONG);
    List<List<Object>> written = new ArrayList<>();
    try (Harness harness = new Harness(folder)) {
      for (int i = 0; i < Long.SIZE * fields; i++) {
        Object[] values = Collections.nCopies(fields, 0L).toArray();
        values[i % fields] = (i % 2 == 0 ? 1L : -1L) << (i / fields);
        written.add(List.of(values));
        harness.write(TABLE, 0, types, List.of(Written.row(1, i, 1L, values)));
      }
      for (Runnable step : List.<Runnable>of(() -> {}, harness::flush)) {
        step.run();
        List<Object> found = new ArrayList<>();
        harness.store.scan(TABLE, TimeRange.ALL, harness.sight(), row -> found.add(row.values()));
        assertThat(found).isEqualTo(written);
      }
    }
  }

  @Test
  void varintsOfEveryLengthReadBack() {
    long[] values =
        LongStream.range(0, Long.SIZE)
            .flatMap(bit -> LongStream.of(1L << bit, (1L << bit) - 1, -1L << bit))
            .toArray();
    Buffer buffer = new Buffer();
    LongStream.of(values).forEach(buffer::varint);
    Buffer.Cursor cursor = new Buffer.Cursor().at(buffer.bytes(), 0);
    assertThat(LongStream.of(values).map(_ -> cursor.varint()).toArray()).isEqualTo(values);
    assertThat(cursor.position()).isEqualTo(buffer.size());
  }

  @Test
  void textsLargerThanASlabOrABlockSurvive() {
    List<FieldType> types = List.of(FieldType.STRING);
    List<String> texts = List.of("a".repeat(3 << 20), "b".repeat(255), "c".repeat(300_000), "");
    try (Harness harness = new Harness(folder)) {
      for (int i = 0; i < texts.size(); i++) {
        harness.write(TABLE, 0, types, List.of(Written.row(1, i, 1L, texts.get(i))));
        harness.flush();
      }
      harness.store.compact().join();
      List<Object> found = new ArrayList<>();
      harness.store.scan(TABLE, TimeRange.ALL, harness.sight(), row -> found.add(row.value(0)));
      assertThat(found.equals(texts)).isTrue();
    }
  }

  @Test
  void aComparisonSaysWhereTheStreamDiffered() {
    try (Harness harness = new Harness(folder)) {
      write(harness, 0, 4, i -> Written.row(i, 5, 0L, i));
      long load = harness.loads.begin(TABLE, LoadState.Kind.LOAD, new TimeRange(0, 10), null);
      write(harness, load, 5, i -> Written.row(i + 1, i == 4 ? 1 : 5, 0L, i == 0 ? 99 : i + 1));

      LoadComparison found =
          harness.store.compare(TABLE, load, harness.sight(), new TimeRange(3, 10));

      var example = new LoadComparison.Example("1", 5, 0L, 1L, 99L);
      var field = new LoadComparison.FieldDifference(0, 1, 1, Times.BEGINNING, List.of(example));
      assertThat(found)
          .isEqualTo(
              new LoadComparison(5, 0, 2, 1, 1, 2, 0, 0, 0, List.of(), 3, 1, 1, 1, List.of(field)));
    }
  }

  @Test
  void anAbandonedLoadIsDeletedWithItsSidecars() throws IOException {
    try (Harness harness = new Harness(folder)) {
      long load = harness.loads.begin(TABLE, LoadState.Kind.LOAD, new TimeRange(0, 10), null);
      write(harness, load, 100, i -> Written.row(i, 1, 0L, i));
      harness.flush();
      List<Path> sidecars = new ArrayList<>();
      harness.store.forEachSegment(segment -> sidecars.add(segment.sidecar("sums")));
      Files.createFile(sidecars.getFirst());

      harness.loads.abandon(load);

      await().until(() -> List.of(folder.toFile().list()).equals(List.of("manifest")));
    }
  }

  @Test
  void aSealedLoadLeavesMemoryOnlyIfItsEntitiesHaveSeveralRows() {
    try (Harness harness = new Harness(folder)) {
      FolderStore store = (FolderStore) harness.store;
      long wide = harness.loads.begin(TABLE, LoadState.Kind.LOAD, new TimeRange(0, 10), null);
      write(harness, wide, 5_000, i -> Written.row(i, 1, 0L, i));
      harness.loads.seal(wide, harness.now);
      long deep = harness.loads.begin(TABLE, LoadState.Kind.LOAD, new TimeRange(0, 10), null);
      write(harness, deep, 5_000, i -> Written.row(i / 10, i % 10, 0L, i));
      store.maintain();
      assertThat(store.otherBytes()).isPositive();

      harness.loads.seal(deep, harness.now);

      await().until(() -> store.stats().segmentRows() == 10_000);
    }
  }

  private static void write(Harness harness, long load, int count, LongFunction<Written> row) {
    harness.write(TABLE, load, TYPES, LongStream.range(0, count).mapToObj(row).toList());
  }

  private static long count(StoreReader reader, ShardStore store, int entity, long at) {
    int slices =
        reader.events(store, TABLE, EntityKey.of(entity), 0, Times.NEVER, Sight.at(at, Loads.NONE));
    long count = 0;
    for (int i = 0; i < slices; i++) {
      Slice slice = reader.slice(i);
      count +=
          slice.isMasked()
              ? LongStream.of(slice.liveMask()).map(Long::bitCount).sum()
              : slice.to() - slice.from();
    }
    return count;
  }
}
