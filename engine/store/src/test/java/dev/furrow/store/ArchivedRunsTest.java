package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedKeys;
import dev.furrow.core.Erasure;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.HashRange;
import dev.furrow.core.LoadState;
import dev.furrow.core.ShardMap;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.engine.Reader;
import dev.furrow.store.engine.Storage;
import dev.furrow.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One old run, larger than the cache, and an archive that fails it. */
class ArchivedRunsTest {
  private static final int TABLE = 16;

  @TempDir Path folder;
  private final Random random = new Random(1);
  private TestArchive archive;
  private Harness harness;
  private LocalNeed nothing;
  private List<Object> values;

  @BeforeEach
  void writeARun() {
    archive = new TestArchive(folder);
    Storage storage = new Storage(64 << 20, 1, SegmentHook.NONE, 4 << 20);
    storage.useArchive(archive.cache);
    harness = new Harness(folder.resolve("store"), storage);
    writeRun(Harness.START);
    nothing = nothingBefore(harness.now);
    values = scan();
  }

  private void writeRun(long lastTime) {
    write(LoadState.STREAMED, lastTime, 40_000);
    age();
  }

  private void write(long loadId, long lastTime, int count) {
    List<Written> rows =
        LongStream.range(0, count)
            .mapToObj(
                i ->
                    new Written(
                        EntityKey.of(i % 300),
                        lastTime - i,
                        i,
                        false,
                        Times.NEVER,
                        List.of(random.nextLong())))
            .toList();
    harness.write(TABLE, loadId, List.of(FieldType.LONG), rows);
  }

  private void publish(LoadState.Kind kind, TimeRange range, long lastTime) {
    long id = harness.loads.begin(TABLE, kind, range, null);
    write(id, lastTime, 5_000);
    harness.tick(1);
    harness.loads.seal(id, harness.now + 1);
    harness.tick(1);
    harness.loads.publish(id, harness.now + 1);
    harness.tick(1);
  }

  private void age() {
    harness.tick(20 * Times.DAY);
    harness.flush();
    harness.store.compact().join();
  }

  private static LocalNeed nothingBefore(long time) {
    return new LocalNeed(time, Times.BEGINNING, time, LocalNeed.Carry.NEWEST_EVENT, time);
  }

  @AfterEach
  void close() {
    harness.close();
    assertThat(harness.damage).isEmpty();
  }

  @Test
  void aRunThatIsNotTakenStays() {
    harness.store.archived().shed(_ -> nothing, _ -> false);
    harness.restart();
    assertThat(harness.store.archived().files()).isEmpty();
    assertThat(scan()).isEqualTo(values);
  }

  @Test
  void anOldPatchStaysToCountTheRowsThatItHidesAndKeepsNoLoadWithIt() {
    long earlier = Harness.START - Times.DAY;
    publish(LoadState.Kind.LOAD, new TimeRange(earlier - Times.DAY, earlier + 1), earlier);
    publish(LoadState.Kind.PATCH, TimeRange.ALL, Harness.START);
    age();
    await().until(harness.storage::isIdle);
    harness.store.archived().shed(_ -> nothingBefore(harness.now), archive);

    archive.whileAway(
        () -> {
          write(LoadState.STREAMED, Harness.START, 3);
          harness.tick(1);
        });

    assertThat(harness.store.hiddenRows(TABLE)).isEqualTo(3);
    assertThat(harness.store.archived().files()).as("the stream's and the load's").hasSize(2);
  }

  @Test
  void aPatchLeavesNothingLackingForAMove() throws IOException {
    shed();
    harness.tick(Times.DAY);
    publish(LoadState.Kind.PATCH, TimeRange.ALL, harness.now);

    assertThat(harness.store.archived().lacking(TABLE, nothing)).isZero();
    assertThat(harness.store.archived().lacking(TABLE, LocalNeed.EVERYTHING)).isPositive();
  }

  @Test
  void aStrangerNeedsNoReplacedLoadWhileACutoffAwaitsItsPurge() {
    long earlier = Harness.START - Times.DAY;
    for (int load = 0; load < 2; load++) {
      publish(LoadState.Kind.LOAD, new TimeRange(earlier - Times.DAY, earlier + 1), earlier);
      age();
    }
    await().until(harness.storage::isIdle);
    harness.store.archived().shed(_ -> nothingBefore(harness.now), archive);
    harness.loads.cutOff(TABLE, harness.now, Harness.START + 1, /* keepsLatest= */ false);
    harness.tick(1);
    StoreReader reader = Reader.waiting();

    archive.whileAway(
        () -> {
          for (int key : List.of(7, 7_000)) {
            assertThat(reader.hasEvent(harness.store, TABLE, EntityKey.of(key), harness.sight()))
                .isEqualTo(key == 7);
          }
        });
  }

  @Test
  void anErasedKeyNeedsNoArchivedRowWhileACutoffAwaitsItsPurge() {
    writeRun(harness.now);
    await().until(harness.storage::isIdle);
    harness.store.archived().shed(_ -> nothingBefore(harness.now), archive);
    EntityKey key = EntityKey.of(7);
    Erasure erasure = Erasure.of(1, "borrower", key, harness.now);
    harness.loads.erased = ErasedKeys.NONE.plus(1, List.of(erasure)).of(List.of("borrower"));
    harness.tick(1);
    harness.loads.cutOff(TABLE, harness.now, Harness.START + 1, /* keepsLatest= */ false);
    harness.tick(1);

    archive.whileAway(
        () ->
            assertThat(Reader.waiting().hasEvent(harness.store, TABLE, key, harness.sight()))
                .isFalse());
  }

  @Test
  @KnownBug(failsWith = "a row that a retraction uncovered")
  void aRetractionLeavesTheLatestRowReadableWhileTheArchiveIsAway() throws IOException {
    shed();
    EntityKey key = EntityKey.of(0);
    Runnable read =
        () ->
            assertThat(harness.store.latest(TABLE, key, harness.now, harness.sight())).isNotNull();
    archive.whileAway(read);

    Written retraction = new Written(key, Harness.START, 0L, true, Times.NEVER, List.of(0L));
    harness.write(TABLE, LoadState.STREAMED, List.of(FieldType.LONG), List.of(retraction));
    harness.tick(1);
    read.run();

    assertThatCode(() -> archive.whileAway(read))
        .as("a row that a retraction uncovered")
        .doesNotThrowAnyException();
  }

  @Test
  void aDamagedObjectGivesTheRightRowsOrARefusal() throws IOException {
    Path object = shed();
    byte[] sound = Files.readAllBytes(object);
    int refusals = 0;
    for (int i = 0; i < 40; i++) {
      byte[] bad = i % 10 == 0 ? Arrays.copyOf(sound, random.nextInt(sound.length)) : sound.clone();
      bad[bad.length - 1 - random.nextInt(i % 2 == 0 ? bad.length : 5_000)] ^= 4;
      Files.write(object, bad);
      archive.emptyCache();
      try {
        assertThat(scan()).isEqualTo(values);
      } catch (FurrowException e) {
        assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(archive.cache.suspects()).isNotEmpty();
        refusals++;
      }
    }
    assertThat(refusals).isGreaterThan(30);
    assertThatThrownBy(() -> harness.store.archived().fetch(_ -> LocalNeed.EVERYTHING, () -> {}))
        .hasMessageContaining("the archive has lost or damaged");

    Files.write(object, sound);
    archive.emptyCache();
    assertThat(scan()).isEqualTo(values);
    assertThat(Files.size(folder.resolve("cache"))).isLessThan(sound.length);
  }

  @Test
  void aScrubFindsDamageInTheCarriedRows() throws IOException {
    shed();
    harness.store.scrub();
    try (Stream<Path> files = Files.walk(folder.resolve("store"))) {
      Path carried =
          files.filter(file -> file.toString().endsWith(".carried")).findAny().orElseThrow();
      byte[] bytes = Files.readAllBytes(carried);
      bytes[bytes.length / 2] ^= 4;
      Files.write(carried, bytes);
    }

    assertThatThrownBy(harness.store::scrub).hasMessageContaining(".carried");
    assertThat(harness.damage).isNotEmpty();
    harness.damage.clear();
  }

  @Test
  void theDigestsOfAShardThatHasSplitOftenAddUp() throws IOException {
    long whole = harness.store.digest(harness.now);
    shed();
    archive.whileAway(() -> assertThat(digestOfParts(16)).isEqualTo(whole));
    assertThat(digestOfParts(32)).isEqualTo(whole);
    ShardMap map = ShardMap.of(7);
    assertThat(map.rangeOf(12).split(2))
        .isEqualTo(map.childrenOf(12).stream().map(map::rangeOf).toList());
  }

  @Test
  void aChildDoesNotSearchTheArchiveForItsSiblingsEntities() throws IOException {
    writeRun(harness.now);
    writeRun(harness.now + 100 * Times.DAY);
    harness.store.archived().shed(_ -> nothing, archive);
    Heritage half =
        new Heritage(HashRange.ALL.split(2).getFirst(), Heritage.Birth.LOWER_HALF, () -> 0);
    ShardStore child = harness.fork(folder.resolve("child"), half);
    await().until(() -> harness.storage.isIdle() && child.stats().segmentRows() < 50_000);
    archive.emptyCache();
    long reads = archive.cache.reads();

    child.archived().shed(_ -> nothingBefore(harness.now), archive);

    assertThat(child.archived().files()).hasSize(2);
    assertThat(archive.cache.reads()).isEqualTo(reads);
  }

  private long digestOfParts(int count) {
    long sum = 0;
    for (HashRange part : HashRange.ALL.split(count)) {
      Heritage heritage = new Heritage(part, Heritage.Birth.LOWER_HALF, () -> 0);
      try (ShardStore child = harness.fork(folder.resolve(count + "-" + part.first()), heritage)) {
        sum += child.digest(harness.now);
      } catch (IOException e) {
        throw new AssertionError(e);
      }
    }
    return sum;
  }

  private Path shed() throws IOException {
    harness.store.archived().shed(_ -> nothing, archive);
    assertThat(harness.store.stats().segments()).isZero();
    try (Stream<Path> objects = Files.walk(folder.resolve("files"))) {
      return objects.filter(Files::isRegularFile).findAny().orElseThrow();
    }
  }

  private List<Object> scan() {
    List<Object> found = new ArrayList<>();
    harness.store.scan(TABLE, TimeRange.ALL, harness.sight(), row -> found.add(Reads.Seen.of(row)));
    return found;
  }
}
