package dev.furrow.store;

import static dev.furrow.store.TopicRig.TABLE;
import static dev.furrow.store.TopicRig.TYPES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.EntityKey;
import dev.furrow.core.LoadState;
import dev.furrow.core.LoadState.Kind;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.store.TopicRig.TopicRecord;
import dev.furrow.store.engine.Reader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a change feed, an id's newer version replaces the older, whatever its time. */
class ChangeFeedTest {
  private static final List<Object> IDS =
      List.of(0L, 7L, -3L, "a", "b", "123e4567-e89b-12d3-a456-426614174000");

  private Harness harness;
  private long offset;

  @BeforeEach
  void open(@TempDir Path folder) {
    harness = new Harness(folder);
  }

  @AfterEach
  void close() {
    harness.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void theEventsAreTheLastRecordOfEachId(int seed, @TempDir Path other) {
    Random random = new Random(seed);
    TopicRig rig = new TopicRig(harness, random);
    Map<Long, List<Written>> expected = new LinkedHashMap<>();
    for (int round = 0; round < 40; round++) {
      if (round % 3 == 2) {
        rig.replay(0.5);
      } else {
        rig.read(Stream.generate(() -> record(random)).limit(30).toList(), 0.3);
      }
      Map<List<Object>, Written> table = new HashMap<>();
      rig.stored()
          .forEach(one -> table.put(List.of(one.row().entity(), one.row().id()), one.row()));
      expected.put(harness.now, table.values().stream().filter(row -> !row.retraction()).toList());
    }

    expected.forEach(
        (at, rows) -> assertThat(events(at)).containsExactlyInAnyOrderElementsOf(rows));
    try (ShardStore copy = harness.storage.open(other, harness.loads, _ -> {})) {
      harness.replayInto(copy);
      assertThat(copy.digest(harness.now)).isEqualTo(harness.store.digest(harness.now));
    }
  }

  @Test
  void otherFeedsKeepAnIdAtEachOfItsTimesUntilAChangeComes() {
    harness.write(TABLE, LoadState.STREAMED, TYPES, List.of(event(10), event(20)));
    assertThat(events(harness.now)).containsExactly(event(10), event(20));
    post(event(30));
    assertThat(events(harness.now)).containsExactly(event(30));
  }

  @ParameterizedTest
  @ValueSource(strings = {"published", "staged", "not begun"})
  void aLoadedEventThatTheFeedMovesIsFoundUntilItIsPutRight(String loadIs) {
    long load = harness.loads.begin(TABLE, Kind.LOAD, new TimeRange(0, 20), null);
    List<Runnable> steps = new ArrayList<>();
    steps.add(() -> harness.write(TABLE, load, TYPES, List.of(event(10))));
    steps.add(() -> harness.loads.publish(load, harness.tick(1)));
    steps.add(List.of("not begun", "staged", "published").indexOf(loadIs), () -> post(event(30)));
    steps.forEach(Runnable::run);
    long doubled = harness.now;
    assertThat(moved(0, doubled)).isEqualTo(10);
    assertThat(moved(11, doubled)).isEqualTo(Times.BEGINNING);

    post(event(10));
    assertThat(moved(0, harness.now)).as("moved back").isEqualTo(Times.BEGINNING);
    post(event(40).retracted());
    assertThat(moved(0, harness.now)).as("moved and deleted").isEqualTo(10);
    publishEmptyLoad();
    harness.flush();
    harness.restart();
    assertThat(moved(0, harness.now)).as("loaded again").isEqualTo(Times.BEGINNING);
    assertThat(moved(0, doubled)).isEqualTo(10);
  }

  @Test
  void soIsOneThatItMovesIntoAnEarlierLoadsRange() {
    publishEmptyLoad();
    post(event(30));
    post(event(10));
    assertThat(events(harness.now)).isEmpty();
    assertThat(moved(0, harness.now)).isEqualTo(10);
    post(event(40));
    assertThat(moved(0, harness.now)).as("moved out").isEqualTo(Times.BEGINNING);
    post(event(11));
    post(event(11).retracted());
    assertThat(moved(0, harness.now)).as("deleted").isEqualTo(Times.BEGINNING);
    post(event(40));
    post(event(12));
    assertThat(moved(0, harness.now)).isEqualTo(12);
    publishEmptyLoad();
    assertThat(moved(0, harness.now)).as("loaded again").isEqualTo(Times.BEGINNING);
  }

  private void publishEmptyLoad() {
    harness.loads.publish(
        harness.loads.begin(TABLE, Kind.LOAD, new TimeRange(0, 20), null), harness.tick(1));
  }

  @Test
  void anUpgradeDoubtsNoTimeThatAPlainFeedHadCorrected() {
    harness.write(TABLE, LoadState.STREAMED, TYPES, List.of(event(20)));
    harness.write(TABLE, LoadState.STREAMED, TYPES, List.of(event(20).retracted(), event(10)));
    long upgradedAt = harness.tick(1);
    Sight sight = Sight.at(upgradedAt, harness.loads);

    assertThat(events(upgradedAt)).containsExactly(event(10));
    assertThat(
            Reader.waiting()
                .newestDoubled(
                    harness.store, TABLE, EntityKey.of(1), 0, Times.NEVER, upgradedAt, true, sight))
        .as("an event that counted once")
        .isEqualTo(Times.BEGINNING);
  }

  @Test
  void purgingTheOnlyChangeLeavesAnotherKeysMark() {
    harness.write(TABLE, LoadState.STREAMED, TYPES, List.of(event(10)));
    long upgradedAt = harness.tick(1);
    harness.tick(1);
    harness.write(TABLE, LoadState.STREAMED, TYPES, List.of(event(20)));
    post(Written.row(2, 10, "b", 5L));
    Sight sight = harness.sight();
    LongSupplier doubled =
        () ->
            Reader.waiting()
                .newestDoubled(
                    harness.store, TABLE, EntityKey.of(1), 0, Times.NEVER, upgradedAt, true, sight);
    assertThat(doubled.getAsLong()).isEqualTo(20);

    Removal erased = _ -> entity -> _ -> entity.equals(EntityKey.of(2));
    harness.store.purge(
        new PurgeOrder(
            harness.now, erased, Map.of(), _ -> LocalNeed.EVERYTHING, _ -> false, () -> {}));
    harness.restart();

    assertThat(doubled.getAsLong()).as("after the purge").isEqualTo(20);
  }

  @Test
  void aLoadThatAgreesWithTheFeedHasNothingMoved() {
    post(event(5));
    post(event(10));
    long load = harness.loads.begin(TABLE, Kind.LOAD, new TimeRange(0, 20), null);
    harness.write(TABLE, load, TYPES, List.of(event(10)));
    harness.loads.publish(load, harness.tick(1));
    post(event(10));
    assertThat(moved(0, harness.now)).isEqualTo(Times.BEGINNING);
    assertThat(events(harness.now)).containsExactly(event(10));
  }

  private TopicRecord record(Random random) {
    Object id = IDS.get(random.nextInt(IDS.size()));
    Written row = Written.row(random.nextInt(8), random.nextInt(5) * Times.DAY, id, offset);
    Provenance record = new Provenance(Provenance.Kind.CHANGE, 1, 0, 0, offset++, 0, -1);
    return new TopicRecord(random.nextInt(5) == 0 ? row.retracted() : row, record);
  }

  private static Written event(long time) {
    return Written.row(1, time, "a", 5L);
  }

  private void post(Written row) {
    harness.apply(
        ShardWrite.streamed(
            TABLE, Written.batch(TYPES, List.of(row), _ -> Provenance.POSTED), List.of()));
    harness.tick(1);
  }

  private long moved(long from, long at) {
    Sight sight = Sight.at(at, harness.loads);
    return Reader.waiting()
        .newestMoved(harness.store, TABLE, EntityKey.of(1), from, Times.NEVER, sight);
  }

  private List<Written> events(long at) {
    List<Written> found = new ArrayList<>();
    harness.store.scan(
        TABLE,
        TimeRange.ALL,
        Sight.at(at, harness.loads),
        row -> found.add(Written.row(row.entity(), row.eventTime(), row.id(), row.value(0))));
    return found;
  }
}
