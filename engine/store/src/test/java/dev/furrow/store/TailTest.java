package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.engine.Reader;
import dev.furrow.store.engine.Storage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Recent events stay in memory through saves and restarts, and a read needs no run for them. */
class TailTest {
  private static final int TABLE = 16;
  private static final List<FieldType> TYPES = List.of(FieldType.LONG);

  @TempDir private Path folder;
  @AutoClose private Harness harness;

  @BeforeEach
  void flushThreeEvents() {
    harness = new Harness(folder);
    write(event(10, 1), event(20, 2), event(30, 3));
    harness.flush();
  }

  @Test
  void aSaveKeepsRowsInMemoryAndARestartNeedsNoLog() {
    write(event(50, 5), event(40, 4));
    harness.save();
    harness.store.close();

    harness.store = harness.storage.open(folder, harness.loads, harness.damage::add);

    assertThat(harness.store.flushed()).isEqualTo(new Progress(2, harness.now));
    assertThat(harness.store.stats().segmentRows()).isEqualTo(3);
    assertThat(inMemory()).containsExactly("settled [4, 5]");
  }

  @Test
  void rowsOfManyLayoutsAndTheirTextsComeBack() {
    List<FieldType> types = new ArrayList<>(Collections.nCopies(8, FieldType.LONG));
    types.add(FieldType.STRING);
    Random random = new Random(1);
    for (int step = 0; step < 8 * 50; step++) {
      Object[] values = {0L, 0L, 0L, 0L, 0L, 0L, 0L, 0L, "x".repeat(65 + random.nextInt(2_000))};
      values[step % 8] = 3L << (step / 8);
      harness.write(
          TABLE + 1, 0, types, List.of(Written.row(step % 5, step, "id " + step, values)));
      if (step % 100 == 99) {
        long digest = harness.store.digest(harness.now);
        harness.save();
        harness.restart();
        assertThat(harness.store.digest(harness.now)).isEqualTo(digest);
      }
    }
  }

  @Test
  void aSaveSettlesLateEventsAndRepeatsForGood() {
    write(event(15, 7), event(20, 2), event(30, 33), event(40, 4));
    assertThat(inMemory()).containsExactly("settled [4]", "in doubt [7, 2, 33]");

    harness.save();

    assertThat(inMemory()).containsExactly("settled [7, 4]", "in doubt [33]");
    harness.restart();
    assertThat(inMemory()).containsExactly("settled [7, 4]", "in doubt [33]");
  }

  @Test
  void aRepeatThatIsThenCorrectedIsInDoubtAgain() {
    write(event(20, 2));
    harness.save();
    write(event(20, 22));
    harness.save();

    assertThat(inMemory()).containsExactly("in doubt [2, 22]");
  }

  @Test
  void aBusyEntitysSealedRowsKeepTheirVerdictsWhileTheRunsAreOnlyOnDisk() {
    write(event(15, 7), event(20, 2), event(30, 33));
    harness.save();
    harness.restart();
    write(LongStream.range(100, 1_200).mapToObj(time -> event(time, 0)).toArray(Written[]::new));

    assertThat(inMemory()).contains("in doubt [33]");
  }

  @Test
  void aLateEventIsSavedAfterAMinuteUnasked() {
    write(event(15, 7));

    harness.tick(Times.MINUTE + 1);

    await().until(() -> inMemory().equals(List.of("settled [7]")));
  }

  @Test
  void onlyWhatIsInRunsIsClosed() {
    long flushedAt = harness.now;
    write(event(40, 4));
    harness.save();
    harness.restart();
    assertThat(harness.store.compact().join()).isEqualTo(flushedAt);

    harness.flush();

    assertThat(harness.store.compact().join()).isEqualTo(harness.now);
    assertThat(inMemory()).isEmpty();
  }

  @Test
  void aNodeWithLessMemoryFlushesWhatItCannotKeep() {
    writeMany(40);
    harness.save();
    long digest = harness.store.digest(harness.now);
    harness.store.close();

    try (Storage small = new Storage(100_000, 1, SegmentHook.NONE)) {
      ShardStore store = small.open(folder, harness.loads, harness.damage::add);

      await().until(() -> small.memoryTableBytes() == 0);
      assertThat(store.digest(harness.now)).isEqualTo(digest);
    }
  }

  @Test
  void aSlowScanKeepsItsMemoryFromBeingReused() {
    writeMany(40);
    AtomicLong sum = new AtomicLong();

    harness.store.scan(
        TABLE,
        new TimeRange(40, 41),
        harness.sight(),
        row -> {
          if (sum.getAndAdd((Long) row.value(0)) == 0) {
            harness.flush();
            await().pollDelay(Duration.ofMillis(1500)).until(() -> inMemory().isEmpty());
            writeMany(41);
            writeMany(1_000_000);
          }
          return true;
        });

    assertThat(sum).hasValue(LongStream.range(0, 20_000).map(i -> 40 + i).sum());
  }

  @Test
  void listsManyKeysInPagesOfAnySize() {
    write(
        LongStream.range(0, 100_000)
            .mapToObj(i -> Written.row(i, 40, 1L, i))
            .toArray(Written[]::new));
    List<EntityKey> all = harness.store.keys(TABLE, TimeRange.ALL, harness.sight(), 0, 200_000);

    List<EntityKey> paged = new ArrayList<>();
    for (int limit : new int[] {1, 500, 70_000, 70_000}) {
      long from = paged.isEmpty() ? 0 : paged.getLast().hash() + 1;
      paged.addAll(harness.store.keys(TABLE, TimeRange.ALL, harness.sight(), from, limit));
    }

    assertThat(paged).hasSize(100_000).isEqualTo(all);
  }

  private static Written event(long time, long value) {
    return Written.row(1, time, "event " + time, value);
  }

  private void write(Written... rows) {
    harness.write(TABLE, 0, TYPES, List.of(rows));
  }

  private void writeMany(long time) {
    write(
        LongStream.range(0, 20_000)
            .mapToObj(i -> Written.row(i * time, time, 1L, time + i))
            .toArray(Written[]::new));
  }

  /** Each block in memory that a score would read, with all its values. */
  private List<String> inMemory() {
    StoreReader reader = Reader.waiting();
    Sight sight = harness.sight().withoutEchoes();
    int slices = reader.events(harness.store, TABLE, EntityKey.of(1), 0, Times.NEVER, sight);
    List<String> blocks = new ArrayList<>();
    for (int i = 0; i < slices; i++) {
      if (reader.slice(i).block() instanceof BlockView block && block.segment() == null) {
        List<Long> values =
            LongStream.range(0, block.rows).mapToObj(row -> block.value(0, (int) row)).toList();
        blocks.add((block.isSettled() ? "settled " : "in doubt ") + values);
      }
    }
    return blocks;
  }
}
