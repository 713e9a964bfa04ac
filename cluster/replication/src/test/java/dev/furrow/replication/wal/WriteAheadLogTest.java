package dev.furrow.replication.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import dev.furrow.catalog.shards.Cut;
import dev.furrow.replication.protocol.Entry;
import dev.furrow.replication.protocol.Journal;
import dev.furrow.replication.protocol.Journal.Slot;
import dev.furrow.replication.wal.FaultyDisk.Fault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WriteAheadLogTest {
  private static final int SHARD = 7;
  private static final int EPOCH = 5;
  private static final int PREAMBLE_BYTES = 12;
  private static final int SMALL = 20;
  private static final int SMALL_RECORD = LogRecord.HEADER_BYTES + SMALL;

  @TempDir Path folder;

  private final FaultyDisk disk = new FaultyDisk();
  private final AtomicInteger syncs = new AtomicInteger();
  private final List<Long> positions = new ArrayList<>();
  private final List<Cut> cuts = new ArrayList<>();

  @Test
  void recordsOfAnySizeComeBackAfterARestart() throws IOException {
    Cut cut = new Cut(SHARD, 0, 3, 1_700_000_000_000_000L);
    try (WriteAheadLog log = open()) {
      log.append(SHARD, entry(1, 0));
      log.append(SHARD, entry(2, 3 << 20));
      Slot third = log.append(SHARD, entry(3, SMALL));
      awaitSync(log, log.append(cut));
      assertThat(third.read()).isEqualTo(entry(3, SMALL).payload());
    }

    assertThat(recovered()).containsExactly(1L, 2L, 3L);
    assertThat(cuts).containsExactly(cut);
  }

  @Test
  void writesShareSyncs() throws IOException {
    try (WriteAheadLog log = open()) {
      appendAndSync(log, 1, 2_000);
    }

    assertThat(syncs.get()).isLessThan(1_000);
    assertThat(recovered()).hasSize(2_000);
  }

  @Test
  void aTailTornAtAnyByteKeepsTheWholeRecordsBeforeIt() throws IOException {
    byte[] whole = fileOfThreeRecords();
    Path file = files().getFirst();
    for (int length = 0; length <= whole.length; length++) {
      Files.write(file, Arrays.copyOf(whole, length));

      long intact = Math.max(0, length - PREAMBLE_BYTES) / SMALL_RECORD;
      assertThat(recovered()).isEqualTo(LongStream.rangeClosed(1, intact).boxed().toList());
    }
  }

  @Test
  void aFlippedByteNeverYieldsAWrongRecord() throws IOException {
    byte[] whole = fileOfThreeRecords();
    Path file = files().getFirst();
    for (int at = 0; at < whole.length; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 0x10;
      Files.write(file, damaged);

      List<Long> expected = new ArrayList<>(List.of(1L, 2L, 3L));
      if (at >= PREAMBLE_BYTES) {
        int record = (at - PREAMBLE_BYTES) / SMALL_RECORD;
        boolean inHeader = (at - PREAMBLE_BYTES) % SMALL_RECORD < LogRecord.HEADER_BYTES;
        expected.subList(record, inHeader ? 3 : record + 1).clear();
      }
      assertThat(recovered()).as("byte %d", at).isEqualTo(expected);
    }
  }

  @Test
  void recordsWrittenAfterATornTailSurviveTheNextRestart() throws IOException {
    byte[] whole = fileOfThreeRecords();
    Files.write(files().getFirst(), Arrays.copyOf(whole, whole.length - 1));
    try (WriteAheadLog log = open()) {
      appendAndSync(log, 3, 4);
    }

    assertThat(recovered()).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void damageAfterTheSyncIsCaughtOnReading() throws IOException {
    try (WriteAheadLog log = open()) {
      // Too large to be kept in memory.
      Slot slot = log.append(SHARD, entry(1, 9 << 20));
      awaitSync(log, slot.sequence());
      byte[] bytes = Files.readAllBytes(files().getFirst());
      bytes[bytes.length - 1]++;
      Files.write(files().getFirst(), bytes);

      assertThatIOException().isThrownBy(slot::read).withMessageContaining("damaged record");
    }
  }

  @Test
  void aFileOfALaterReleaseIsRefusedRatherThanSkipped() throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(fileOfThreeRecords()).putInt(4, 2).putInt(8, ~2);
    Files.write(files().getFirst(), bytes.array());

    assertThatIOException().isThrownBy(this::open).withMessageContaining("format version 2");
  }

  @ParameterizedTest
  @EnumSource(names = {"FULL", "FAILED_SYNC"})
  void aFailingDiskConfirmsNothingAndLosesNothing(Fault fault) throws IOException {
    try (WriteAheadLog log = open()) {
      Slot before = appendAndSync(log, 1, 2);
      disk.set(fault);
      Slot during = log.append(SHARD, entry(3, SMALL));
      await().until(log::isFailing);
      await().during(Duration.ofMillis(450)).until(() -> log.syncedThrough() == before.sequence());
      assertThat(during.read()).isEqualTo(entry(3, SMALL).payload());

      disk.set(Fault.NONE);
      appendAndSync(log, 4, 4);
      assertThat(log.isFailing()).isFalse();
      assertThat(during.read()).isEqualTo(entry(3, SMALL).payload());
    }

    assertThat(recovered()).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void aBacklogIsCongestionUntilItIsSynced() throws IOException {
    try (WriteAheadLog log = open()) {
      disk.set(Fault.FAILED_SYNC);
      Slot big = log.append(SHARD, entry(1, 33 << 20));
      assertThat(log.isCongested()).isTrue();

      disk.set(Fault.NONE);
      awaitSync(log, big.sequence());
      assertThat(log.isCongested()).isFalse();
    }
  }

  @Test
  void trimmingDropsOnlyWholeFilesUpToTheGivenRecord() throws IOException {
    try (WriteAheadLog log = open(64 << 10)) {
      for (int position = 1; position <= 20; position++) {
        awaitSync(log, log.append(SHARD, entry(position, 6 << 10)).sequence());
      }
      assertThat(log.excessThrough()).isEqualTo(10);
      assertThat(log.isExcessAwaited()).isFalse();
      assertThat(log.dropThrough(4)).isFalse();
      assertThat(log.isExcessAwaited()).isTrue();

      assertThat(log.trim(4, new long[0])).last().isEqualTo(new Journal.Stretch(3, 4));
      await().until(() -> files().size() == 16);
      assertThat(log.isExcessAwaited()).isFalse();
    }

    assertThat(recovered()).isEqualTo(LongStream.rangeClosed(5, 20).boxed().toList());
  }

  @Test
  void trimmingSparesTheFilesOfRecordsThatAreNeeded() throws IOException {
    try (WriteAheadLog log = open(64 << 10)) {
      for (int position = 1; position <= 8; position++) {
        awaitSync(log, log.append(SHARD, entry(position, 6 << 10)).sequence());
      }

      log.trim(6, new long[] {1, 4});
      await().until(() -> files().size() == 4);
    }

    assertThat(recovered()).containsExactly(1L, 4L, 7L, 8L);
  }

  private byte[] fileOfThreeRecords() throws IOException {
    try (WriteAheadLog log = open()) {
      appendAndSync(log, 1, 3);
    }
    return Files.readAllBytes(files().getFirst());
  }

  private static Entry entry(long position, int size) {
    byte[] payload = new byte[size];
    new Random(position).nextBytes(payload);
    return new Entry(EPOCH, position, payload);
  }

  private static Slot appendAndSync(WriteAheadLog log, long first, long last) {
    Slot slot = null;
    for (long position = first; position <= last; position++) {
      slot = log.append(SHARD, entry(position, SMALL));
    }
    awaitSync(log, slot.sequence());
    return slot;
  }

  private static void awaitSync(WriteAheadLog log, long sequence) {
    await().pollInterval(Duration.ofMillis(2)).until(() -> log.syncedThrough() >= sequence);
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.sorted().toList();
    }
  }

  private List<Long> recovered() throws IOException {
    open().close();
    return positions;
  }

  private WriteAheadLog open() throws IOException {
    return open(1 << 30);
  }

  private WriteAheadLog open(long retainedBytes) throws IOException {
    positions.clear();
    cuts.clear();
    WriteAheadLog log =
        new WriteAheadLog(
            folder, retainedBytes, Duration.ofMillis(8), disk, syncs::incrementAndGet);
    log.start(
        new Journal.Recovery() {
          @Override
          public void recover(int shard, int epoch, long position, Slot slot) {
            try {
              assertThat(slot.read()).isEqualTo(entry(position, slot.size()).payload());
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
            assertThat(List.of(shard, epoch)).containsExactly(SHARD, EPOCH);
            positions.add(position);
          }

          @Override
          public void recover(Cut cut, long sequence) {
            cuts.add(cut);
          }
        });
    return log;
  }
}
