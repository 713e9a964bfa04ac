package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LoadState;
import dev.furrow.core.LoadState.Kind;
import dev.furrow.core.ShardMap;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.store.Heritage.Birth;
import dev.furrow.store.bytes.DirectReads;
import dev.furrow.store.bytes.EntityCache;
import dev.furrow.store.engine.CacheFiller;
import dev.furrow.store.engine.Reader;
import dev.furrow.store.engine.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random histories of streams, loads, saves, flushes, compactions and restarts, read at random
 * times and held against {@link NaiveTable}. {@code -Dseeds=N} runs more of them.
 */
class StoreModelTest {
  private static final int TABLE = 16;
  private static final int STEPS = 144;

  @TempDir Path folder;

  private final List<Long> instants = new ArrayList<>(List.of(Harness.START));
  private final List<Written> sent = new ArrayList<>();
  private SplittableRandom random;
  private Harness harness;
  private RandomRows rows;
  private NaiveTable model;
  private ModelChecks checks;
  private boolean hasIds;
  private boolean purges;
  private boolean expires;
  private long horizon = Times.BEGINNING;
  private final List<Loss> losses = new ArrayList<>();
  private CacheFiller filler;
  private EntityCache cache;
  private TestArchive archive;
  private LocalNeed need = LocalNeed.EVERYTHING;
  private long hiddenRows;
  private ModelChecks withoutStaying;

  private final Map<Long, List<Written>> patches = new HashMap<>();

  private record Loss(EntityKey entity, TimeRange times, long at) {}

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void readsAgreeWithTheModel(long seed) {
    play(seed, false);
  }

  static LongStream aThirdOfTheSeeds() {
    return LongStream.range(0, seeds().count() / 3);
  }

  static LongStream fewSeeds() {
    return seeds().filter(seed -> seed % 7 == 1);
  }

  @ParameterizedTest
  @MethodSource("fewSeeds")
  void soDoThoseOfIdentitiesWhoseVersionsFillSeveralBatchesOfAMerge(long seed) {
    play(seed, true);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3, 6, 9, 12, 15, 18, 21})
  void soDoTheCachedLatestRowsOfAViewThatHasOnlyLoads(long seed) {
    assumeTrue(DirectReads.ARE_SUPPORTED);
    cache = new EntityCache(1 << 20);
    filler = new CacheFiller(cache);
    play(seed, false);
    assertThat(cache.usedBytes()).isPositive();
  }

  @ParameterizedTest
  @MethodSource("aThirdOfTheSeeds")
  void soDoThoseOfRunsThatGoToTheArchiveAndBack(long seed) {
    archive = new TestArchive(folder);
    play(seed, false);
    assertThat(archive.cache.reads()).isPositive();
  }

  @ParameterizedTest
  @MethodSource("fewSeeds")
  void soDoThoseOfWhatPurgesLeave(long seed) {
    archive = seed % 4 == 3 ? null : new TestArchive(folder);
    purges = true;
    play(seed, false);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3})
  void soDoThoseOfWhatARetentionLeavesUnlessTheyAreGone(long seed) {
    archive = seed % 2 == 0 ? null : new TestArchive(folder);
    expires = true;
    play(seed, false);
  }

  private void play(long seed, boolean isCrowded) {
    random = new SplittableRandom(seed);
    hasIds = seed % 3 != 0;
    rows = new RandomRows(random, hasIds);
    if (isCrowded) {
      rows.crowd();
    }
    long memory = seed % 4 == 0 ? 300_000 : 64 << 20;
    Storage storage =
        new Storage(
            memory,
            2,
            SegmentHook.NONE,
            seed % 5 < 2 ? 20_000 : archive != null ? 200_000 : 1 << 30);
    if (archive != null) {
      storage.useArchive(archive.cache);
    }
    try (Harness opened = new Harness(folder.resolve("a"), storage)) {
      harness = opened;
      harness.tick(0);
      model = new NaiveTable(TABLE, harness.loads);
      Reader reader =
          cache == null ? Reader.waiting().staying() : Reader.waiting().caching(cache, () -> true);
      checks = new ModelChecks(TABLE, model, rows, reader);
      withoutStaying = new ModelChecks(TABLE, model, rows, Reader.waiting());
      if (cache != null) {
        harness.tick(Math.max(0, RandomRows.TIMES.to() - harness.now)); // or nothing is filled
      }
      if (expires) {
        playWithRetention();
        return;
      }
      for (int step = 0; step < STEPS; step++) {
        change();
        if (archive != null && step % 12 == 11) {
          moveRuns();
        }
        if (purges && step % 17 == 16) {
          loseSomeRows();
        }
        read();
      }
      finalChecks();
      if (seed % 2 == 0) {
        split();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void playWithRetention() {
    long removed = 0;
    for (int step = 0; step < STEPS; step++) {
      change();
      if (step % 24 == 23) {
        removed += expire(RandomRows.TIMES.from() + step * Times.HOUR);
      }
      for (int i = 0; i < 8; i++) {
        try {
          readRetained(rows.time(RandomRows.TIMES), anySight());
        } catch (FurrowException e) {
          assertThat(e.code()).isEqualTo(ErrorCode.GONE);
        }
      }
    }
    assertThat(removed).isPositive();
    ShardStore twin = harness.storage.open(folder.resolve("b"), harness.loads, harness.damage::add);
    harness.replayInto(twin);
    twin.purge(expiry());
    assertThat(twin.digest(harness.now)).isEqualTo(harness.store.digest(harness.now));
    harness.store.scrub();
    assertThat(harness.damage).isEmpty();
  }

  /** Returns how many versions went. Only later changes can make a read of the present gone. */
  private long expire(long before) {
    if (archive != null) {
      shedRuns();
    }
    boolean isFirst = horizon == Times.BEGINNING;
    horizon = before;
    long versions = storedVersions();
    harness.store.purge(expiry());
    harness.restart();
    for (int i = 0; isFirst && i < 20; i++) {
      readRetained(horizon + Times.HOUR * i * i, harness.sight());
    }
    if (hasIds) {
      TimeRange old = new TimeRange(Times.BEGINNING, horizon);
      model
          .entities()
          .forEach(
              entity ->
                  harness.store.history(
                      TABLE, entity, old, harness.sight(), row -> fail("kept " + row)));
    }
    return versions - storedVersions();
  }

  private PurgeOrder expiry() {
    Map<Integer, Long> horizons = harness.loads.cutOff(TABLE, harness.now, horizon, !hasIds);
    return new PurgeOrder(harness.now, _ -> null, horizons, _ -> need, archive, () -> {});
  }

  private long storedVersions() {
    List<RowVersion> all = new ArrayList<>();
    model
        .entities()
        .forEach(
            entity ->
                harness.store.history(TABLE, entity, TimeRange.ALL, harness.sight(), all::add));
    return all.size();
  }

  private void readRetained(long time, Sight sight) {
    if (hasIds) {
      checks.events(harness.store, rows.entity(), new TimeRange(horizon, Times.NEVER), sight);
      checks.presence(harness.store, rows.entity(), sight);
    } else {
      checks.latest(harness.store, rows.entity(), time, sight);
    }
  }

  private void change() {
    switch (random.nextInt(24)) {
      case 0, 1 -> beginLoad();
      case 2, 3, 4, 5, 6, 7, 8 -> stepLoad();
      case 9, 10 -> harness.flush();
      case 12, 13 -> harness.save();
      case 14 -> {
        harness.save();
        harness.restart();
      }
      case 11 -> {
        switch (random.nextInt(3)) {
          case 0 -> harness.store.compact().join();
          case 1 -> harness.restart();
          default -> rows.addField();
        }
      }
      default -> {
        if (cache == null) {
          writeInstant(null);
        } else if (random.nextInt(3) == 0) {
          filler.fillRows(List.of(harness.store), new int[] {TABLE}, harness.loads, harness.now);
        }
      }
    }
    instants.add(harness.now);
    harness.tick(1 + random.nextLong(20 * Times.MINUTE));
  }

  private void shedRuns() {
    harness.tick(random.nextLong(9, 70) * Times.DAY);
    harness.flush();
    harness.store.compact().join();
    await().pollInterval(Duration.ofMillis(2)).until(harness.storage::isIdle);
    long from = random.nextInt(3) > 0 ? RandomRows.TIMES.to() : rows.time(RandomRows.TIMES);
    long readAt = random.nextBoolean() ? from : rows.time(RandomRows.TIMES);
    need =
        new LocalNeed(
            from,
            random.nextBoolean() ? Times.BEGINNING : anyInstant(),
            harness.now,
            hasIds ? LocalNeed.Carry.NEWEST_EVENT : LocalNeed.Carry.LATEST_ROW,
            readAt);
    ArchivedRuns archived = harness.store.archived();
    archived.shed(_ -> need, archive);
    archived.fetch(_ -> need, () -> {});
    assertThat(archived.lacking(TABLE, need)).isZero();
  }

  /** Afterwards, no read of the present may call the archive. */
  private void moveRuns() {
    shedRuns();
    long from = need.from();
    long readAt = need.readAt();
    harness.restart();
    archive.whileAway(
        () -> {
          for (int i = 0; i < 20; i++) {
            checks.events(
                harness.store, rows.entity(), new TimeRange(from, Times.NEVER), harness.sight());
            if (archive.hasJustTaken && hasIds) {
              checks.presence(harness.store, rows.entity(), harness.sight());
            } else if (archive.hasJustTaken) {
              checks.latest(
                  harness.store,
                  rows.entity(),
                  readAt + random.nextLong(i * Times.HOUR + 1),
                  harness.sight());
            }
          }
          harness.store.scrub();
          var _ = harness.store.digest(harness.now);
          writeInstant(null);
          harness.flush();
        });
  }

  private void loseSomeRows() {
    Loss loss =
        new Loss(rows.entity(), random.nextBoolean() ? TimeRange.ALL : rows.range(), harness.now);
    Predicate<Written> goes =
        row -> row.entity().equals(loss.entity) && loss.times.contains(row.time());
    losses.add(loss);
    model.remove(goes);
    patches.values().forEach(patch -> patch.removeIf(goes));
    purge(harness.store);
    checks.history(harness.store, loss.entity, harness.sight(), harness.loads);
  }

  private void purge(ShardStore store) {
    Removal.Rule rule =
        entity ->
            row ->
                losses.stream()
                    .anyMatch(
                        loss ->
                            loss.entity.equals(entity)
                                && loss.times.contains(row.eventTime())
                                && row.acceptedAt() <= loss.at);
    store.purge(
        new PurgeOrder(losses.getLast().at, _ -> rule, Map.of(), _ -> need, archive, () -> {}));
  }

  private void beginLoad() {
    Kind kind = List.of(Kind.LOAD, Kind.IMPORT, Kind.PATCH).get(random.nextInt(3));
    Duration delay = kind == Kind.IMPORT ? Duration.ofHours(random.nextInt(100)) : null;
    long id =
        harness.loads.begin(TABLE, kind, kind == Kind.PATCH ? TimeRange.ALL : rows.range(), delay);
    writeInstant(harness.loads.get(id));
  }

  private void stepLoad() {
    List<LoadState> loads =
        harness.loads.of(TABLE).stream()
            .filter(load -> !load.abandoned() && load.revertedAt() == Times.NEVER)
            .filter(load -> load.publishedAt() == Times.NEVER || random.nextInt(12) == 0)
            .toList();
    if (loads.isEmpty()) {
      return;
    }
    LoadState load = loads.get(random.nextInt(loads.size()));
    int choice = random.nextInt(12);
    if (load.publishedAt() != Times.NEVER) {
      harness.loads.revert(load.id(), harness.now + 1);
    } else if (choice == 0) {
      harness.loads.abandon(load.id());
    } else if (choice < 4) {
      writeInstant(load);
    } else if (load.sealedAt() == Times.NEVER) {
      harness.loads.seal(load.id(), harness.now + 1);
    } else {
      Sight before = harness.sight();
      LoadComparison forecast = harness.store.compare(TABLE, load.id(), before);
      harness.loads.publish(load.id(), harness.now + 1);
      if (load.range().from() >= horizon) {
        checks.comparison(
            forecast, load, before, Sight.at(harness.now + 1, harness.loads), harness.loads);
      }
    }
    harness.tick(1);
  }

  private void writeInstant(LoadState load) {
    long loadId = load == null ? LoadState.STREAMED : load.id();
    TimeRange range =
        load != null && load.ownsRange()
            ? load.range()
            : random.nextBoolean() ? rows.range() : RandomRows.TIMES;
    for (int entries = 1 + random.nextInt(3); entries > 0; entries--) {
      int fields = rows.types().size() - random.nextInt(2);
      List<Written> batch = new ArrayList<>();
      for (int left = random.nextInt(random.nextInt(25) == 0 ? 3000 : 30); left > 0; left--) {
        boolean patch = load != null && load.kind() == Kind.PATCH;
        Written row =
            rows.row(
                range, fields, patch || random.nextInt(40) == 0, load != null && loadId % 2 == 0);
        batch.add(random.nextInt(4) == 0 ? again(row, range, fields) : row);
        sent.add(batch.getLast());
      }
      boolean stored =
          harness.apply(
              new ShardWrite(
                  TABLE, loadId, Written.batch(rows.types().subList(0, fields), batch), List.of()));
      assertThat(stored).isEqualTo(load == null || load.sealedAt() == Times.NEVER);
      if (stored) {
        batch.forEach(row -> model.add(row, harness.now + 1, loadId));
        if (load != null && !load.ownsRange()) {
          patches.computeIfAbsent(loadId, _ -> new ArrayList<>()).addAll(batch);
        }
        hiddenRows +=
            load == null ? batch.stream().filter(row -> isOwned(row) || isPatched(row)).count() : 0;
      }
    }
    harness.tick(1);
  }

  /** A row that was sent before, mostly just now, if it fits. Some are corrected on the way. */
  private Written again(Written otherwise, TimeRange range, int fields) {
    int back = 1 + random.nextInt(random.nextBoolean() ? 3 : 1 + sent.size());
    Written row = back > sent.size() ? otherwise : sent.get(sent.size() - back);
    if (!range.contains(row.time()) || row.values().size() > fields) {
      return otherwise;
    }
    Written source = random.nextInt(3) == 0 ? otherwise : row;
    return new Written(
        row.entity(),
        row.time(),
        row.id(),
        source.retraction(),
        source.availableAt(),
        source.values());
  }

  private boolean isOwned(Written row) {
    return harness.loads.of(TABLE).stream()
        .anyMatch(
            load ->
                load.ownsRange()
                    && load.visibleAt(harness.now + 1)
                    && load.range().contains(row.time()));
  }

  private boolean isPatched(Written row) {
    return harness.loads.of(TABLE).stream()
        .filter(load -> load.visibleAt(harness.now + 1))
        .flatMap(load -> patches.getOrDefault(load.id(), List.of()).stream())
        .anyMatch(
            patched ->
                patched.entity().equals(row.entity())
                    && patched.time() == row.time()
                    && patched.id().equals(row.id()));
  }

  private Sight anySight() {
    long at = random.nextBoolean() ? harness.now : anyInstant();
    return switch (random.nextInt(4)) {
      case 0 -> anySimulation(at, Math.max(at, anyInstant()));
      case 1 -> anySimulation(Math.min(at, rows.time(RandomRows.TIMES)), harness.now);
      default -> Sight.at(at, harness.loads);
    };
  }

  private Sight anySimulation(long at, long snapshot) {
    return switch (Math.floorMod(at + snapshot, 3)) {
      case 0 -> Sight.simulatedBeforeUpgrade(at, snapshot, harness.loads);
      case 1 -> Sight.simulated(at, snapshot, harness.loads, Sight.NO_BATCH);
      default -> Sight.simulated(at, snapshot, harness.loads, id -> id % 2 == 0);
    };
  }

  private long anyInstant() {
    return instants.get(random.nextInt(instants.size())) - random.nextInt(2);
  }

  private void read() {
    if (archive != null) {
      checks.presence(harness.store, rows.entity(), anySight());
    }
    checks.events(
        harness.store,
        rows.entity(),
        random.nextBoolean() ? TimeRange.ALL : rows.range(),
        anySight());
    for (int i = 0; !hasIds && i < 3; i++) {
      EntityKey entity = rows.entity();
      long time = rows.time(RandomRows.TIMES);
      Sight sight = anySight();
      checks.latestAndEarlier(harness.store, entity, time, sight);
      withoutStaying.latest(harness.store, entity, time, sight);
    }
    for (int i = 0; cache != null && i < 20; i++) {
      checks.latest(harness.store, rows.entity(), harness.now, anySight());
    }
    if (random.nextInt(15) == 0) {
      checks.history(
          harness.store, rows.entity(), Sight.at(anyInstant(), harness.loads), harness.loads);
      checks.scan(harness.store, rows.range(), anySight());
    }
  }

  /** The halves add up to their parent, before and after they drop each other's rows. */
  private void split() throws IOException {
    for (int step = 0; step < 12; step++) {
      change();
    }
    long end = harness.store.position();
    ShardMap map = new ShardMap(1, 1);
    Map<Integer, ShardStore> children = new HashMap<>();
    for (int child : map.ids()) {
      children.put(
          child,
          harness.fork(
              folder.resolve("child" + child),
              new Heritage(
                  map.rangeOf(child),
                  child == 1 ? Birth.LOWER_HALF : Birth.UPPER_HALF,
                  () -> end)));
    }
    for (int round = 0; round < 2; round++) {
      long at = anyInstant();
      assertThat(children.values().stream().mapToLong(child -> child.digest(at)).sum())
          .isEqualTo(harness.store.digest(at));
      assertThat(children.values().stream().mapToLong(child -> child.hiddenRows(TABLE)).sum())
          .isEqualTo(hiddenRows);
      for (int i = 0; i < 10; i++) {
        EntityKey entity = rows.entity();
        checks.events(children.get(map.shardOf(entity)), entity, TimeRange.ALL, anySight());
      }
      harness.flush();
      children.values().forEach(child -> child.flush().join());
      await()
          .atMost(Duration.ofMinutes(1))
          .pollInterval(Duration.ofMillis(2))
          .until(
              () ->
                  harness.storage.isIdle()
                      && children.values().stream()
                              .mapToLong(child -> child.stats().segmentRows())
                              .sum()
                          == harness.store.stats().segmentRows());
    }
    children.values().forEach(ShardStore::close);
  }

  private void finalChecks() {
    assertThat(harness.store.hiddenRows(TABLE)).isEqualTo(hiddenRows);
    ShardStore twin = harness.storage.open(folder.resolve("b"), harness.loads, harness.damage::add);
    harness.replayInto(twin);
    if (purges) {
      purge(twin);
    }
    harness.save();
    harness.restart();
    harness.store.scrub();
    assertThat(twin.digest(harness.now)).isEqualTo(harness.store.digest(harness.now));
    harness.flush();
    harness.store.compact().join();
    harness.store.scrub();
    for (long at : new long[] {anyInstant(), harness.now}) {
      assertThat(twin.digest(at)).isEqualTo(harness.store.digest(at));
    }
    for (int i = 0; i < 10; i++) {
      read();
    }
    assertThat(harness.damage).isEmpty();
  }
}
