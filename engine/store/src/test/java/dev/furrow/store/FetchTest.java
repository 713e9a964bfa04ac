package dev.furrow.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.Times;
import dev.furrow.store.bytes.DirectReads;
import dev.furrow.store.bytes.ExtentCache;
import dev.furrow.store.engine.Reader;
import dev.furrow.store.read.Fetch;
import dev.furrow.store.read.Fetcher;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Direct reads and their cache, on files that are not in the page cache. */
@Timeout(120)
class FetchTest {
  private static final int EVENTS = 16;
  private static final int STORED = 17;
  private static final int ENTITIES = 1500;
  private static final int HUGE = 7;
  private static final List<FieldType> TYPES = List.of(FieldType.LONG, FieldType.LONG);

  private final StoreReader hasty = Reader.residentOnly();
  private final StoreReader waiting = Reader.waiting();
  private final List<List<Object>> expected = new ArrayList<>();
  @TempDir private Path root;
  @AutoClose private Harness harness;
  @AutoClose private DirectReads reads;
  private long from;
  private int batches;
  private int restarts;

  @BeforeEach
  void fillAndLeaveThePageCache() throws Exception {
    assumeTrue(DirectReads.ARE_SUPPORTED);
    reads = Objects.requireNonNull(DirectReads.open());
    harness = new Harness(root.resolve("warm"));
    Random random = new Random(1);
    for (int run = 0; run < 2; run++) {
      write(EVENTS, run, random);
      harness.flush();
    }
    write(STORED, 0, random);
    harness.flush();
    IntStream.range(0, ENTITIES).forEach(entity -> expected.add(read(waiting, entity)));
    harness.store.close();

    // Mapped pages cannot be dropped, so the store is copied.
    Path cold = Files.createDirectory(root.resolve("cold"));
    for (Path file : files(harness.folder)) {
      Path copy = cold.resolve(file.getFileName());
      evict(Files.write(copy, Files.readAllBytes(file), CREATE_NEW, WRITE, SYNC));
    }
    harness.store = harness.storage.open(cold, harness.loads, harness.damage::add);
    harness.store.advance(harness.now);
    // Opens the files. While another test's mappings linger, that takes many reads.
    IntStream.range(0, 100).forEach(_ -> read(waiting, 0));
  }

  /** Every eleventh entity is missing, and the others have from one row to thousands. */
  private void write(int table, int run, Random random) {
    List<Written> rows = new ArrayList<>();
    for (int entity = 0; entity < ENTITIES; entity++) {
      int most = table == STORED ? 3 : entity % 50 == 1 ? 900 : 25;
      int count = entity == HUGE && table == EVENTS ? 12_000 : 1 + random.nextInt(most);
      for (int row = 0; row < count && (entity + run) % 11 != 10; row++) {
        long time = Harness.START - (2 - run) * Times.DAY + row * Times.SECOND;
        rows.add(Written.row(entity, time, time, random.nextLong(), random.nextLong()));
      }
    }
    harness.write(table, 0, TYPES, rows);
  }

  @Test
  void oneBatchFetchesAllThatAReadNeeds() {
    Fetcher fetcher = new Fetcher(reads, new ExtentCache(64 << 20), Runnable::run);
    List<Integer> entities = IntStream.range(HUGE + 1, ENTITIES).boxed().toList();
    serveAndCheck(fetcher, entities.subList(0, 200));
    assumeTrue(batches > 0, "this file system keeps everything in memory");
    assertThat(batches).isLessThanOrEqualTo(200);
    assertThat(restarts).isZero();

    batches = 0;
    serveAndCheck(fetcher, entities.subList(0, 200));
    assertThat(batches).as("the second time, from the cache").isZero();
  }

  @Test
  void blocksThatNoPrefetchForesawComeInFurtherBatchesUnlessTheyArePopular() {
    Fetcher fetcher = new Fetcher(reads, new ExtentCache(64 << 20), Runnable::run);
    from = Harness.START - Times.DAY + 10_000 * Times.SECOND;
    List<Object> first = serveAll(fetcher, List.of(HUGE)).getFirst();
    assumeTrue(batches > 0, "this file system keeps everything in memory");
    assertThat(batches).isGreaterThan(1);
    assertThat(restarts).isZero();

    assertThat(serveAll(fetcher, List.of(HUGE))).containsExactly(first);
    assertThat(restarts).as("the second time, through the page cache").isOne();
    assertThat(first).hasSizeGreaterThanOrEqualTo(2000).isEqualTo(read(waiting, HUGE));
  }

  @Test
  void aCacheThatTurnsOverStaysRightAndWithinItsSize() {
    ExtentCache cache = new ExtentCache(ExtentCache.LEAST_BYTES);
    Fetcher fetcher = new Fetcher(reads, cache, Runnable::run);
    Random random = new Random(2);
    for (int round = 0; round < 30; round++) {
      serveAndCheck(fetcher, random.ints(200, 0, round % 2 == 0 ? ENTITIES : 120).boxed().toList());
    }
    assertThat(cache.usedBytes()).isLessThanOrEqualTo(ExtentCache.LEAST_BYTES);
  }

  @Test
  void readsThatTheKernelRefusesGoThroughThePageCache() {
    reads.close();
    serveAndCheck(
        new Fetcher(reads, new ExtentCache(1 << 20), Runnable::run), List.of(500, 900, HUGE));
  }

  @Test
  void everyReadEndsWhenItsStoreAndItsQueueClose() {
    Fetcher fetcher = new Fetcher(reads, new ExtentCache(1 << 20), Runnable::run);
    List<CompletableFuture<List<Object>>> answers = new ArrayList<>();
    for (int entity = 0; entity < 200; entity++) {
      fetcher.noteNeed();
      Fetch fetch = Objects.requireNonNull(fetcher.lend());
      answers.add(serve(fetch, 300 + entity));
    }
    harness.store.close();
    reads.reap();
    reads.close();

    assertThat(answers).allMatch(CompletableFuture::isDone);
    assertThat(harness.damage).isEmpty();
  }

  @Test
  void damageIsCaughtInWhatIsReadDirectly() throws Exception {
    for (Path path : files(root.resolve("cold"))) {
      if (Files.size(path) > 1 << 20) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rws")) {
          file.seek(file.length() / 2);
          file.write(new byte[(int) file.length() / 4]);
        }
        evict(path);
      }
    }
    Fetcher fetcher = new Fetcher(reads, new ExtentCache(1 << 20), Runnable::run);

    assertThatThrownBy(
            () -> IntStream.range(8, ENTITIES).forEach(i -> serveAndCheck(fetcher, List.of(i))))
        .hasCauseInstanceOf(CorruptStoreException.class);
    assertThat(harness.damage).hasSize(1);
  }

  private void serveAndCheck(Fetcher fetcher, List<Integer> entities) {
    assertThat(serveAll(fetcher, entities))
        .isEqualTo(entities.stream().map(expected::get).toList());
  }

  /** All at once, as on a busy event loop. */
  private List<List<Object>> serveAll(Fetcher fetcher, List<Integer> entities) {
    List<CompletableFuture<List<Object>>> answers = new ArrayList<>();
    for (int entity : entities) {
      fetcher.noteNeed();
      Fetch fetch = Objects.requireNonNull(fetcher.lend());
      answers.add(
          CompletableFuture.completedFuture(fetch)
              .thenCompose(_ -> serve(fetch, entity))
              .whenComplete((_, _) -> fetch.release()));
    }
    while (!answers.stream().allMatch(CompletableFuture::isDone)) {
      reads.reap();
    }
    return answers.stream().map(CompletableFuture::join).toList();
  }

  private CompletableFuture<List<Object>> serve(Fetch fetch, int entity) {
    try {
      return CompletableFuture.completedFuture(fetch.using(() -> read(hasty, entity)));
    } catch (NotResidentException _) {
      if (fetch.lacksBytes()) {
        batches++;
        CompletableFuture<Fetch> read = new CompletableFuture<>();
        fetch.read(() -> read.complete(fetch));
        return read.thenCompose(_ -> serve(fetch, entity));
      }
      restarts++;
      return CompletableFuture.completedFuture(fetch.using(() -> read(waiting, entity)));
    }
  }

  private List<Object> read(StoreReader reader, int entity) {
    EntityKey key = EntityKey.of(Integer.toString(entity));
    ShardStore store = harness.store;
    Sight sight = harness.sight();
    long to = Harness.START;
    reader.prefetch(
        store, new int[] {STORED}, new int[] {EVENTS}, new Summary[1], key, from, to, sight);
    int slices = reader.events(store, EVENTS, key, from, to, sight);
    List<Object> seen = new ArrayList<>(Reads.events(reader, slices, TYPES));
    if (reader.latest(store, STORED, key, to - 1, sight) instanceof Slice latest) {
      seen.add(Reads.row(latest, latest.from(), TYPES));
    }
    return seen;
  }

  static void evict(Path file) throws IOException, InterruptedException {
    new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0").start().waitFor();
  }

  private static List<Path> files(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }
}
