package dev.furrow.store;

import static dev.furrow.store.TopicRig.TABLE;
import static dev.furrow.store.TopicRig.TYPES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.EntityKey;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.Provenance.Kind;
import dev.furrow.store.TopicRig.TopicRecord;
import dev.furrow.store.engine.Reader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view has what a naive reading of its topic gives, however the records reach it. */
class TopicModelTest {
  private static final int ENTITIES = 40;
  private static final int TIMES = 6;

  private record Answer(Long value, boolean isInDoubt) {}

  private record Question(int entity, long time, long asOf) {}

  private final StoreReader reader = Reader.waiting().staying();
  private final Map<Question, Answer> answers = new LinkedHashMap<>();
  private Harness harness;
  private long offset;

  @BeforeEach
  void open(@TempDir Path folder) {
    harness = new Harness(folder);
  }

  @AfterEach
  void noAnswerChangesWithLaterRowsOrOnDisk() {
    try (Harness _ = harness) {
      harness.flush();
      harness.store.compact().join();
      harness.restart();
      answers.forEach((question, answer) -> assertThat(read(question)).isEqualTo(answer));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aPartitionsOrderHoldsWhateverItsTimestampsAndReplays(int seed) {
    Random random = new Random(seed);
    TopicRig rig = new TopicRig(harness, random);
    for (int round = 0; round < 24; round++) {
      if (round % 3 == 2) {
        rig.replay(0.5);
      } else {
        rig.read(
            Stream.generate(() -> record(random, 0, harness.now + random.nextInt(-99_000, 9_000)))
                .limit(ENTITIES)
                .toList(),
            0.3);
      }
      List<TopicRecord> topic = rig.stored();
      for (int entity = 0; entity < ENTITIES; entity++) {
        for (long time : List.of(random.nextLong(TIMES), Times.NEVER)) {
          List<TopicRecord> own = recordsOf(entity, time, topic);
          assertThat(ask(entity, time)).as("%s", own).isEqualTo(new Answer(naive(own), false));
        }
      }
    }
  }

  /** Across partitions, only one of a record's two times need be true. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withoutAnOrderAValueIsRightOrInDoubt(boolean lags) {
    Random random = new Random(5);
    TopicRig rig = new TopicRig(harness, random);
    List<TopicRecord> topic = new ArrayList<>();
    for (int i = 0; i < 8 * ENTITIES; i++) {
      TopicRecord record =
          record(random, random.nextInt(3), harness.tick(1) - (lags ? 0 : random.nextInt(999_000)));
      topic.add(record);
      if (!lags) {
        rig.read(List.of(record), 0);
      }
    }
    for (int partition : lags ? List.of(2, 0, 1) : List.<Integer>of()) {
      rig.read(topic.stream().filter(one -> one.provenance().partition() == partition).toList(), 0);
    }

    List<Integer> plain =
        IntStream.range(0, ENTITIES)
            .filter(entity -> !ask(entity, Times.NEVER).isInDoubt())
            .boxed()
            .toList();
    assertThat(plain).hasSizeBetween(ENTITIES / 4, ENTITIES - 1);
    for (int entity : plain) {
      List<TopicRecord> own = recordsOf(entity, Times.NEVER, topic);
      // Two rows of one time that no deletion parts count in the order of their acceptance.
      if (!lags || hasNoRivalRows(own)) {
        assertThat(ask(entity, Times.NEVER).value()).as("%s", own).isEqualTo(naive(own));
      }
    }
  }

  @Test
  void aLoadBringsAnEntityBackOnlyIfItRunsPastTheDeletion() {
    stream(Kind.ROW, 10, 5L, harness.now);
    stream(Kind.ROW_DELETED, 10, null, harness.now);
    load(20, 5);
    assertThat(ask(0, Times.NEVER)).isEqualTo(new Answer(null, false));
    long snapshot = load(harness.now, 6);
    assertThat(ask(0, Times.NEVER)).isEqualTo(new Answer(6L, false));
    harness.loads.revert(snapshot, harness.tick(1));
    assertThat(ask(0, Times.NEVER)).isEqualTo(new Answer(null, false));
  }

  @Test
  void aReturnBeatsAnEarlierLoadButNotALaterOne() {
    load(20, 5);
    stream(Kind.ENTITY_DELETED, 30, null, harness.now);
    stream(Kind.ROW, 10, 6L, harness.now);
    assertThat(ask(0, Times.NEVER)).isEqualTo(new Answer(6L, false));
    assertThat(ask(0, 29)).isEqualTo(new Answer(5L, false));
    load(20, 7);
    assertThat(ask(0, Times.NEVER)).isEqualTo(new Answer(7L, false));
    stream(Kind.ROW, 10, 8L, harness.now);
    assertThat(ask(0, Times.NEVER)).isEqualTo(new Answer(7L, false));
  }

  @Test
  void aLoadThatComesWhileADeletionIsOnItsWayIsInDoubtUntilSomethingNewer() {
    long written = harness.tick(1);
    load(harness.tick(1), 5);
    stream(Kind.ENTITY_DELETED, 10, null, written);
    assertThat(ask(0, Times.NEVER)).isEqualTo(new Answer(5L, true));
    stream(Kind.ROW, 11, 6L, harness.now);
    load(harness.now, 7);
    assertThat(ask(0, Times.NEVER)).isEqualTo(new Answer(7L, false));
  }

  @Test
  void aTruncatedPartitionsRecordFollowsAHigherOffsetOfAnEarlierLeader() {
    TopicRig rig = new TopicRig(harness, new Random(1));
    Provenance deleted = new Provenance(Kind.ROW_DELETED, 1, 0, 3, 50, harness.now, -1);
    Provenance back = new Provenance(Kind.ROW, 1, 0, 4, 2, 0, -1);
    rig.read(List.of(new TopicRecord(Written.row(0, 10, 0L), deleted)), 0);
    rig.read(List.of(new TopicRecord(Written.row(0, 9, 0L, 6L), back)), 0);
    assertThat(ask(0, Times.NEVER)).isEqualTo(new Answer(6L, false));
  }

  /**
   * A deletion leaves nulls in the place of the rows up to its time, or of all. The first record
   * after it that is of its key or entity takes them away again, with what lies below.
   */
  private static Long naive(List<TopicRecord> records) {
    List<TopicRecord> rows = new ArrayList<>();
    List<TopicRecord> waiting = new ArrayList<>();
    for (TopicRecord record : records) {
      long time = record.row().time();
      Kind kind = record.provenance().kind();
      if (kind != Kind.ROW) {
        rows.removeIf(row -> kind == Kind.ENTITY_DELETED || row.row().time() <= time);
        waiting.add(record);
      } else {
        for (TopicRecord nulls : List.copyOf(waiting)) {
          if (nulls.provenance().kind() == Kind.ENTITY_DELETED
              || nulls.provenance().key() == record.provenance().key()) {
            waiting.remove(nulls);
            if (rows.contains(nulls) && time <= nulls.row().time()) {
              rows.removeIf(row -> row.row().time() <= nulls.row().time());
            }
          }
        }
        rows.removeIf(row -> row.row().time() == time);
      }
      rows.add(record);
    }
    return rows.stream()
        .max(Comparator.comparingLong(row -> row.row().time()))
        .flatMap(row -> row.row().values().stream().findFirst())
        .map(Long.class::cast)
        .orElse(null);
  }

  private static boolean hasNoRivalRows(List<TopicRecord> records) {
    List<TopicRecord> rows =
        records.stream().filter(one -> !one.provenance().isDeletion()).toList();
    return rows.stream()
        .allMatch(
            one ->
                rows.stream()
                    .filter(other -> other.row().time() == one.row().time())
                    .allMatch(other -> other.provenance().sharesPartitionWith(one.provenance())));
  }

  private static List<TopicRecord> recordsOf(int entity, long time, List<TopicRecord> topic) {
    return topic.stream()
        .filter(one -> one.row().entity().equals(EntityKey.of(entity)) && one.row().time() <= time)
        .toList();
  }

  private TopicRecord record(Random random, int partition, long writtenAt) {
    Kind kind =
        List.of(
                Kind.ROW,
                Kind.ROW,
                Kind.ROW,
                Kind.ROW,
                Kind.ROW_DELETED,
                Kind.ROW_DELETED,
                Kind.ENTITY_DELETED)
            .get(random.nextInt(7));
    Object[] values = kind == Kind.ROW ? new Object[] {offset} : new Object[0];
    Written row = Written.row(random.nextInt(ENTITIES), random.nextInt(TIMES), 0L, values);
    // These keys have one short hash.
    long key = -1 - random.nextInt(3) * ((1L << 18) - 1);
    return new TopicRecord(row, new Provenance(kind, 1, partition, 0, offset++, writtenAt, key));
  }

  private void stream(Kind kind, long time, Long value, long writtenAt) {
    Provenance record = new Provenance(kind, 1, 0, 0, offset++, writtenAt, -1);
    new TopicRig(harness, new Random(offset))
        .read(List.of(new TopicRecord(Written.row(0, time, 0L, value), record)), 0);
  }

  /** Of the event times up to an end, with one row at 10. */
  private long load(long end, long value) {
    long id = harness.loads.begin(TABLE, LoadState.Kind.LOAD, new TimeRange(0, end), null);
    harness.write(TABLE, id, TYPES, List.of(Written.row(0, 10, 0L, value)));
    harness.loads.publish(id, harness.tick(1));
    return id;
  }

  private Answer ask(int entity, long time) {
    return answers.computeIfAbsent(new Question(entity, time, harness.now), this::read);
  }

  private Answer read(Question question) {
    EntityKey entity = EntityKey.of(question.entity());
    Sight sight = Sight.at(question.asOf(), harness.loads);
    Slice found = reader.latest(harness.store, TABLE, entity, question.time(), sight);
    boolean isNull = found == null || found.block().isNull(0, found.from());
    Long value = isNull ? null : found.block().value(0, found.from());
    RowVersion copy = harness.store.latest(TABLE, entity, question.time(), sight);
    assertThat(copy == null ? null : copy.value(0)).isEqualTo(value);
    return new Answer(value, reader.isOrderInDoubt());
  }
}
