package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.engine.Storage;
import dev.furrow.store.sharing.Agreement;
import dev.furrow.store.table.Companion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three copies apply one log, each at its own pace, and come to the same files. */
class SharedRunsTest {
  private static final int EVENTS = 16;
  private static final int VIEW = 17;
  private static final List<FieldType> TYPES = List.of(FieldType.STRING, FieldType.LONG);
  private static final Rounds ROUNDS = Rounds.of(5);

  @TempDir private Path root;
  @AutoClose private Harness log;

  private final List<Copy> copies = new ArrayList<>();
  private final List<Written> sent = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(1);

  private final class Copy {
    final Path folder;
    final Harness source;
    final Agreement agreement = new Agreement();
    ShardStore store;

    Copy(String name, Harness source) {
      folder = root.resolve(name);
      this.source = source;
      store = open();
    }

    ShardStore open() {
      return source.storage.open(folder, source.loads, ROUNDS, source.damage::add);
    }

    void crash() {
      store.close();
      store = open();
    }

    List<ListedRun> settle() {
      source.replayInto(store);
      store.flushThrough(ROUNDS.lastDue(source.now)).join();
      store.compact().join();
      // A merge is idle a moment before its runs are free.
      for (int idle = 0; idle < 10; idle = source.storage.isIdle() ? idle + 1 : 0) {
        LockSupport.parkNanos(2_000_000);
      }
      return store.files().runs();
    }

    Agreement.Outcome reconcile(UnaryOperator<FileSet.Source> network) {
      return agreement.reconcile(
          store.files(),
          copies.stream()
              .filter(other -> !other.equals(this))
              .map(
                  other ->
                      new Agreement.Peer(
                          other.store.files().runs(), network.apply(other.store.files())))
              .toList(),
          2);
    }

    List<String> segmentFiles() {
      return Stream.of(folder.toFile().list())
          .filter(name -> name.endsWith(".seg"))
          .sorted()
          .toList();
    }
  }

  @BeforeEach
  void open() {
    log = new Harness(root.resolve("log"), new Storage(64 << 20, 2, SegmentHook.NONE, 400 << 10));
    Stream.of("a", "b", "c").forEach(name -> copies.add(new Copy(name, log)));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void copiesThatLagFlushAndCrashEndWithTheSameFiles(long seed) {
    random = new SplittableRandom(seed);
    for (int step = 0; step < 70; step++) {
      stream(seed % 2 == 0 ? 3 : 30, 1_500, /* corrects= */ true);
      if (step % 10 == 3) {
        load(step % 20 == 3 ? VIEW : EVENTS);
      }
      log.tick(random.nextLong(4 * Times.HOUR));
      disturb();
    }
    log.tick(64 * Times.DAY);
    copies.forEach(Copy::settle);
    copies.forEach(copy -> copy.reconcile(source -> source));

    List<ListedRun> runs = copies.getFirst().settle();
    assertThat(
            runs.stream()
                .filter(run -> run.contents().loadIds().contains(0L))
                .mapToLong(run -> run.contents().rows())
                .sum())
        .isEqualTo(sent.size());
    for (Copy copy : copies) {
      copy.crash();
      assertThat(copy.settle()).containsExactlyInAnyOrderElementsOf(runs);
      assertThat(copy.reconcile(source -> source).agreed()).hasSameSizeAs(runs);
      assertThat(copy.store.digest(log.now)).isEqualTo(log.store.digest(log.now));
      copy.store.scrub();
    }
    assertThat(log.damage).isEmpty();
  }

  private void disturb() {
    for (Copy copy : copies) {
      switch (random.nextInt(12)) {
        case 0 -> copy.crash();
        case 1 -> copy.store.flush().join();
        case 2 -> copy.store.save().join();
        case 3, 4 -> copy.store.compact().join();
        case 5 -> copy.reconcile(source -> dyingAfter(random.nextInt(30), source, () -> {}));
        case 6 -> {}
        default -> log.replayInto(copy.store);
      }
    }
  }

  @Test
  void privateFlushesAndCrashesLeaveOrdinaryRunsNothingToShip() {
    for (int step = 0; step < 40; step++) {
      stream(60, 2_000, /* corrects= */ false);
      log.tick(2 * Times.HOUR);
      log.replayInto(copies.get(1).store);
      copies.get(1).store.flush().join();
      log.replayInto(copies.get(2).store);
      if (step % 3 == 0) {
        copies.get(2).store.save().join();
      } else {
        copies.get(2).crash();
      }
    }
    log.tick(3 * Times.DAY);
    assertThat(copies.get(0).settle())
        .isNotEmpty()
        .isEqualTo(copies.get(1).settle())
        .isEqualTo(copies.get(2).settle());
  }

  @Test
  void eitherSideMayDieAtAnyPointOfAFetch() {
    ListedRun theirs = diverge();
    Copy copy = copies.get(1);
    List<String> before = copy.segmentFiles();
    FileSet.Source source = copies.get(0).store.files();
    for (int chunks = 0; chunks < theirs.files().bytes() >> 16; chunks++) {
      Path crashed = root.resolve("crashed" + chunks);
      FileSet.Source dying = dyingAfter(chunks, source, () -> copyFolder(copy.folder, crashed));
      assertThatThrownBy(copy.store.files().replace(theirs, dying)::join)
          .hasMessageContaining("died");
      assertThat(copy.segmentFiles()).isEqualTo(before);
      assertThat(new Copy("crashed" + chunks, log).segmentFiles()).isEqualTo(before);
    }
    assertThat(copy.reconcile(each -> each).fetched()).isEqualTo(1);
    assertThat(copy.settle()).containsExactly(theirs);
    assertThat(copies.get(0).reconcile(each -> each).fetched()).isZero();
  }

  @Test
  void twoCopiesThatRaceChooseTheSameVersion() {
    diverge();
    copies.removeLast();
    int fetched =
        copies.parallelStream().mapToInt(copy -> copy.reconcile(each -> each).fetched()).sum();
    assertThat(fetched).isEqualTo(1);
    assertThat(copies.get(0).settle()).isEqualTo(copies.get(1).settle());
  }

  @Test
  void refusesDamagedBytesAndFilesThatWouldFillTheDisk() {
    ListedRun theirs = diverge();
    StoreFiles files = copies.get(1).store.files();
    List<ListedRun> before = files.runs();
    FileSet.Source damaging =
        (sha256, offset) -> {
          byte[] chunk = copies.get(0).store.files().read(sha256, offset);
          chunk[chunk.length / 2] ^= 1;
          return chunk;
        };
    assertThatThrownBy(files.replace(theirs, damaging)::join).hasMessageContaining("other bytes");
    FileSet huge = new FileSet(EVENTS, List.of(new FileSet.File("00", 1L << 60)), List.of());
    assertThatThrownBy(files.replace(new ListedRun(theirs.contents(), huge), damaging)::join)
        .hasMessageContaining("no room");
    assertThat(files.runs()).isEqualTo(before);
    assertThat(log.damage).isEmpty();
  }

  /** As after a bug, or on copies that still have entries which a recovery has undone. */
  @Test
  void keepsItsRowsAgainstAMajorityWhoseFilesAreSoundAndWrong() {
    try (Harness other = new Harness(root.resolve("other log"))) {
      copies.set(1, new Copy("x", other));
      copies.set(2, new Copy("y", other));
      log.write(EVENTS, 0, TYPES, List.of(Written.row(1, log.now, 1L, "shop", 7L)));
      other.write(EVENTS, 0, TYPES, List.of(Written.row(1, other.now, 1L, "shop", 8L)));
      assertFirstKeepsItsOwn(other);
    }
  }

  @Test
  void equalBytesAreNoAgreementUnderOtherDictionaries() {
    try (Harness other = new Harness(root.resolve("other log"))) {
      copies.set(1, new Copy("x", other));
      copies.set(2, new Copy("y", other));
      log.write(EVENTS, 0, TYPES, List.of(Written.row(1, log.now, 1L, "shop", 7L)));
      other.write(EVENTS, 0, TYPES, List.of(Written.row(1, other.now, 1L, "bank", 7L)));
      assertFirstKeepsItsOwn(other);
    }
  }

  @Test
  void aCopyThatMissedLoadsComesToTheSameRuns() {
    // The third replaces the first.
    for (long time : List.of(log.now, log.now + 10, log.now)) {
      long id = log.loads.begin(VIEW, LoadState.Kind.LOAD, new TimeRange(time, time + 10), null);
      log.write(
          VIEW,
          id,
          TYPES,
          IntStream.range(0, 300).mapToObj(key -> Written.row(key, time, 0L, "shop", id)).toList());
      log.loads.publish(id, log.tick(1));
      log.tick(3 * Times.DAY);
      copies.subList(0, 2).forEach(Copy::settle);
    }
    log.tick(64 * Times.DAY);
    copies.forEach(Copy::settle);

    assertThat(copies.getLast().reconcile(source -> source).unagreed())
        .as("runs that only the latecomer has")
        .isEmpty();
  }

  /** A copy that has dropped an abandoned load notes none of its rows as moved. */
  @Test
  void notesOfMovesNeedNoAgreement() {
    try (Harness other = new Harness(root.resolve("other log"))) {
      copies.set(1, new Copy("x", other));
      copies.set(2, new Copy("y", other));
      log.write(
          Companion.MOVED.idFor(EVENTS),
          0,
          List.of(FieldType.LONG),
          List.of(Written.row(1, log.now, 1L, 1L)));
      log.tick(3 * Times.DAY);
      copies.getFirst().settle();

      assertThat(copies.getFirst().segmentFiles()).anyMatch(name -> name.startsWith("moved"));
      assertThat(copies.getFirst().reconcile(source -> source).unagreed()).isEmpty();
    }
  }

  private void assertFirstKeepsItsOwn(Harness other) {
    log.tick(3 * Times.DAY);
    other.tick(3 * Times.DAY);
    copies.forEach(Copy::settle);
    Copy copy = copies.getFirst();
    List<ListedRun> before = copy.settle();
    List<String> files = copy.segmentFiles();
    assertThat(copy.reconcile(source -> source))
        .isEqualTo(new Agreement.Outcome(List.of(), before, 0));
    assertThat(copy.segmentFiles()).hasSize(1).isEqualTo(files);
  }

  /** Has the second copy cut a busy entity's blocks elsewhere, and returns the others' run. */
  private ListedRun diverge() {
    for (int step = 0; step < 20; step++) {
      long from = log.tick(Times.SECOND);
      log.write(
          EVENTS,
          0,
          TYPES,
          LongStream.range(0, 1_700)
              .mapToObj(id -> Written.row(1, from + id, random.nextLong(), "shop", id))
              .toList());
      log.replayInto(copies.get(1).store);
      copies.get(1).store.flush().join();
    }
    log.tick(3 * Times.DAY);
    List<ListedRun> theirs = copies.get(0).settle();
    assertThat(theirs)
        .hasSize(1)
        .isNotEqualTo(copies.get(1).settle())
        .isEqualTo(copies.get(2).settle());
    return theirs.getFirst();
  }

  /** It gives 64 KiB at a time. */
  private static FileSet.Source dyingAfter(int chunks, FileSet.Source source, Runnable atDeath) {
    AtomicInteger left = new AtomicInteger(chunks);
    return (sha256, offset) -> {
      if (left.getAndDecrement() <= 0) {
        atDeath.run();
        throw FurrowException.unavailable("the peer died");
      }
      byte[] chunk = source.read(sha256, offset);
      return Arrays.copyOf(chunk, Math.min(chunk.length, 1 << 16));
    };
  }

  private static void copyFolder(Path from, Path to) {
    try {
      Files.createDirectory(to);
      for (String name : from.toFile().list()) {
        Files.copy(from.resolve(name), to.resolve(name));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Some events are late, some come again, and some may be corrected or retracted. */
  private void stream(int entities, int count, boolean corrects) {
    int first = sent.size();
    for (int i = 0; i < count; i++) {
      Written old = first == 0 ? event(entities, log.now) : sent.get(random.nextInt(first));
      sent.add(
          switch (random.nextInt(corrects ? 0 : 2, 100)) {
            case 2 -> old;
            case 0 -> old.retracted();
            case 1 ->
                new Written(
                    old.entity(), old.time(), old.id(), false, Times.NEVER, List.of("mended", 1L));
            case 3, 4 -> event(entities, log.now - random.nextLong(3 * Times.DAY));
            default -> event(entities, log.now - random.nextLong(Times.MINUTE));
          });
    }
    log.write(EVENTS, 0, TYPES, List.copyOf(sent.subList(first, sent.size())));
  }

  /** There are too many shops for all to get codes. */
  private Written event(int entities, long time) {
    return Written.row(
        random.nextInt(entities),
        time,
        random.nextLong(),
        "shop " + random.nextInt(100_000),
        random.nextLong());
  }

  /** One of events is abandoned, which a copy that lags knows beforehand. */
  private void load(int table) {
    long id =
        log.loads.begin(table, LoadState.Kind.LOAD, new TimeRange(log.now, log.now + 10), null);
    for (int part = 0; part < 3; part++) {
      log.write(
          table,
          id,
          TYPES,
          IntStream.range(0, 300)
              .mapToObj(
                  entity -> Written.row(entity, log.now, 0L, "shop " + random.nextInt(100_000), id))
              .toList());
      disturb();
    }
    if (table == VIEW) {
      log.loads.publish(id, log.tick(1));
    } else {
      log.loads.abandon(id);
    }
  }
}
