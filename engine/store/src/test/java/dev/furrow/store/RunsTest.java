package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.engine.Reader;
import dev.furrow.store.engine.Storage;
import dev.furrow.store.segment.SegmentFile;
import dev.furrow.store.segment.SegmentInfo;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How rows are laid out in runs, files and blocks, and what that spares a read. */
class RunsTest {
  private static final int TABLE = 16;
  private static final int FILE_BYTES = 50_000;
  private static final List<FieldType> TYPES = List.of(FieldType.LONG);
  private static final EntityKey BORROWER = EntityKey.of(1);

  private final StoreReader reader = Reader.waiting();
  @AutoClose private Harness harness;

  @BeforeEach
  void open(@TempDir Path folder) {
    harness = new Harness(folder, new Storage(64 << 20, 2, SegmentHook.NONE, FILE_BYTES));
  }

  @Test
  void aRunIsCutIntoBoundedFilesOfDisjointHashes() {
    write(IntStream.range(0, 20_000).mapToObj(i -> Written.row(i, 1, 1L, (long) i)).toList());
    harness.flush();
    harness.restart();

    List<SegmentInfo> files = files();
    assertThat(files).hasSizeGreaterThan(5).allMatch(file -> file.bytes() < 2 * FILE_BYTES);
    assertThat(files.stream().mapToLong(SegmentInfo::entities).sum()).isEqualTo(20_000);
    assertThat(
            files.stream()
                .flatMap(file -> List.of(file.hashes().min(), file.hashes().max()).stream()))
        .isSortedAccordingTo(Long::compareUnsigned);
    for (int i = 0; i < 20_000; i++) {
      assertThat(reader.events(harness.store, TABLE, EntityKey.of(i), 0, 2, harness.sight()))
          .isOne();
      assertThat(reader.slice(0).block().value(0, 0)).isEqualTo(i);
    }
  }

  @Test
  void closedRunsStayApartFromOpenOnesAfterARestart() {
    for (int i = 0; i < 3; i++) {
      write(events(10L * i, 10));
      harness.flush();
    }
    long closedAt = harness.store.compact().join();
    List<SegmentInfo> closed = files();
    harness.restart();
    for (int i = 3; i < 20; i++) {
      write(events(10L * i, 10));
      harness.flush();
    }

    await().until(() -> files().size() <= 5 && harness.storage.isIdle());
    assertThat(closed).singleElement().matches(file -> file.accepted().max() == closedAt);
    assertThat(files()).containsAll(closed);
  }

  @Test
  void redeliveriesLeaveEveryBlockWholeAndKeepTheirAcceptanceTimes() {
    List<Written> first = events(0, 200);
    write(List.of(first.get(7)));
    write(first);
    harness.flush();
    write(List.of(first.get(50)));
    write(events(200, 200));
    harness.flush();
    long redeliveredAt = harness.now - 1;
    assertThat(harness.storage.upkeep().settledRows()).isEqualTo(2);

    for (Runnable step : List.<Runnable>of(() -> {}, () -> harness.store.compact().join())) {
      step.run();
      assertThat(values()).allMatch(slice -> slice.isWhole() && slice.block().ordinal() >= 0);
      int slices = reader.events(harness.store, TABLE, BORROWER, 0, Times.NEVER, harness.sight());
      List<Reads.Seen> seen = Reads.events(reader, slices, TYPES);
      assertThat(seen).hasSize(400);
      assertThat(seen.get(50).acceptedAt()).isEqualTo(redeliveredAt);
    }
  }

  @Test
  void aMergeLeavesCorrectedAndRetractedRowsOutOfItsMainBlocks() {
    List<Written> first = events(0, 200);
    write(first);
    harness.flush();
    Written wrong = first.get(9);
    write(List.of(Written.row(1, wrong.time(), wrong.id(), -1L), first.get(20).retracted()));
    harness.flush();
    assertThat(values()).anyMatch(Slice::isMasked);

    harness.store.compact().join();

    assertThat(values()).singleElement().matches(Slice::isWhole);
    assertThat(reader.slice(0).block().rows()).isEqualTo(199);
    assertThat(reader.slice(0).block().value(0, 9)).isEqualTo(-1);
  }

  @Test
  void aLateRowDoesNotStretchTheBlockOfThoseThatCameWithIt() {
    List<Written> rows = new ArrayList<>(events(0, 40));
    rows.add(Written.row(1, Harness.START - 2 * Times.DAY, "late", 0L));
    write(rows);
    harness.flush();

    assertThat(values()).extracting(slice -> slice.block().rows()).containsExactly(40, 1);
  }

  @Test
  void aHotBorrowersUnflushedRedeliveriesSpoilNoBlock() {
    List<Written> old = events(0, 5000);
    write(old);
    harness.flush();
    for (int batch = 0; batch < 50; batch++) {
      write(events(5000 + 100L * batch, 100));
      write(List.of(old.get(100 * batch), events(5000 + 50L * batch, 1).getFirst()));
    }

    List<Slice> slices = values();
    assertThat(slices)
        .filteredOn(
            slice ->
                slice.block().ordinal() >= 0 || ((BlockView) slice.block()).hasOnlyFirstVersions())
        .hasSizeGreaterThan(20)
        .allMatch(Slice::isWhole);
    assertThat(Reads.events(reader, slices.size(), TYPES)).hasSize(10_000);
  }

  @Test
  void aBusyBorrowersLateRowsLeaveFewBlocksAtAnyTime() {
    Random random = new Random(1);
    for (int batch = 0; batch < 100; batch++) {
      List<Written> rows = new ArrayList<>();
      for (long i = 1000L * batch; i < 1000L * (batch + 1); i++) {
        long time = i % 10 == 0 ? random.nextLong(i + 1) : i;
        rows.add(Written.row(1, Harness.START + time, i, i));
      }
      write(rows);
    }

    long early = Harness.START + 5_000;
    assertThat(reader.events(harness.store, TABLE, BORROWER, early, early + 500, harness.sight()))
        .isLessThan(20);
    assertThat(Reads.events(reader, values().size(), TYPES)).hasSize(100_000);
  }

  @Test
  void theLastOfABusyBorrowersManyCorrectionsWinsEvenWithinAnInstant() {
    Random random = new Random(2);
    Map<Long, Long> valuesByTime = new HashMap<>();
    for (int batch = 0; batch < 8; batch++) {
      List<Written> rows = new ArrayList<>();
      while (rows.size() < 3000) {
        long time = Harness.START + random.nextInt(4000);
        valuesByTime.put(time, random.nextLong(3));
        rows.add(Written.row(1, time, 0L, valuesByTime.get(time)));
      }
      write(rows);
      if (batch == 7) {
        harness.flush();
      }

      Map<Long, Long> found = new HashMap<>();
      for (Slice slice : values()) {
        IntStream.range(slice.from(), slice.to())
            .filter(slice::isLive)
            .forEach(
                row ->
                    found.merge(
                        slice.block().time(row), slice.block().value(0, row), (_, _) -> -1L));
      }
      assertThat(found).isEqualTo(valuesByTime);
    }
  }

  @Test
  void loadsOfOneRangeMergeIntoFewFilesApartFromTheCurrentOne() {
    long id = 0;
    for (int i = 0; i < 200; i++) {
      id = harness.loads.begin(TABLE, LoadState.Kind.LOAD, new TimeRange(0, 10), null);
      harness.write(TABLE, id, TYPES, List.of(Written.row(1, 1, 0L, id)));
      harness.loads.publish(id, harness.now);
    }
    harness.flush();

    await().until(() -> files().size() <= 4);
    Slice latest = reader.latest(harness.store, TABLE, BORROWER, 5, harness.sight());
    assertThat(latest.block().value(0, latest.from())).isEqualTo(id);
    assertThat(((SegmentFile) latest.block().segment()).loadIds()).containsExactly(id);
  }

  @Test
  void theLastStagedVersionWinsWhenALoadsRunsMergeOutOfOrder() {
    long id = harness.loads.begin(TABLE, LoadState.Kind.LOAD, new TimeRange(0, 10), null);
    for (int flush = 0; flush <= 32; flush++) {
      // The second run has another value, and is too large to merge with the rest.
      long value = flush == 1 ? -1 : 7;
      harness.write(
          TABLE,
          id,
          TYPES,
          IntStream.rangeClosed(1, flush == 1 ? 20_000 : 1)
              .mapToObj(entity -> Written.row(entity, 1, "event", value))
              .toList());
      harness.flush();
    }
    await().until(harness.storage::isIdle);
    harness.loads.publish(id, harness.now);

    assertThat(Reads.events(reader, values().size(), TYPES))
        .extracting(Reads.Seen::values)
        .containsExactly(List.of(7L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thinRunsSettleAndMergeAlikeThroughThePageCacheAndPastIt(
      boolean outgrowsMemory, @TempDir Path other) {
    harness.close();
    harness = new Harness(other);
    System.setProperty("furrow.cacheBytes", outgrowsMemory ? "1" : "0");
    try {
      for (int flush = 0; flush < 3; flush++) {
        // Each flush repeats a hundredth of the first, and brings as many late rows that are new.
        long round = flush;
        write(events(70_000L * flush, 70_000));
        write(
            IntStream.range(2, 20_000)
                .mapToObj(
                    i ->
                        Written.row(
                            i, i % 100 == 0 ? 0 : i % 100 == 1 ? -round : round, 1L, (long) i))
                .toList());
        harness.flush();
      }
      assertThat(harness.storage.upkeep().settledRows()).isEqualTo(2 * 199);
      harness.store.compact().join();
    } finally {
      System.clearProperty("furrow.cacheBytes");
    }

    assertThat(values().stream().mapToInt(slice -> slice.block().rows()).sum()).isEqualTo(210_000);
    List<Block> large = new ArrayList<>();
    harness.store.forEachSegment(segment -> segment.forEachRun(large::addAll));
    assertThat(large)
        .hasSameSizeAs(values().stream().filter(slice -> slice.block().ordinal() >= 0).toList());
    for (int i = 2; i < 20_000; i++) {
      int slices = reader.events(harness.store, TABLE, EntityKey.of(i), -9, 9, harness.sight());
      assertThat(Reads.events(reader, slices, TYPES))
          .extracting(Reads.Seen::values)
          .isEqualTo(Collections.nCopies(i % 100 == 0 ? 1 : 3, List.of((long) i)));
    }
  }

  private static List<Written> events(long first, int count) {
    return LongStream.range(first, first + count)
        .mapToObj(i -> Written.row(1, Harness.START + i * Times.SECOND, "event " + i, i))
        .toList();
  }

  private void write(List<Written> rows) {
    harness.write(TABLE, LoadState.STREAMED, TYPES, rows);
  }

  private List<Slice> values() {
    int slices =
        reader.events(
            harness.store, TABLE, BORROWER, 0, Times.NEVER, harness.sight().withoutEchoes());
    return IntStream.range(0, slices).mapToObj(reader::slice).toList();
  }

  private List<SegmentInfo> files() {
    List<SegmentInfo> files = new ArrayList<>();
    harness.store.forEachSegment(segment -> files.add(((SegmentFile) segment).info()));
    return files;
  }
}
