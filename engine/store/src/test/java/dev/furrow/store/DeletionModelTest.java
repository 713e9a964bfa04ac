package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.LoadState;
import dev.furrow.core.LoadState.Kind;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Stamp;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random histories of a view, against the rule in docs/reference/streams.md. A deleted entity has
 * no values until it is inserted again, or is in a load that runs past the deletion. From then on
 * the usual rules apply, as if it had no past.
 */
class DeletionModelTest {
  private static final int TABLE = 16;
  private static final List<FieldType> TYPES = List.of(FieldType.LONG);
  private static final int ENTITIES = 40;
  private static final int STEPS = 40;

  /** What happened to one entity, in the user's terms. */
  private sealed interface Event {
    long at();
  }

  /** A value of null is the nulls that take a deleted row's place. */
  private record Insert(long at, long time, Long value, boolean isKeyed) implements Event {}

  /** A tombstone names no row, and has a {@code rowTime} of NEVER. */
  private record Delete(long at, long writtenAt, long rowTime, boolean wholeEntity)
      implements Event {}

  /** A patch has no range, and retracts with a null. */
  private record Batch(long at, long id, TimeRange range, Map<Long, Long> rows) implements Event {}

  private final List<List<Event>> histories =
      IntStream.range(0, ENTITIES).<List<Event>>mapToObj(_ -> new ArrayList<>()).toList();
  private final List<Long> published = new ArrayList<>();
  private final Set<Long> reverted = new HashSet<>();
  private Harness harness;
  private Random random;
  private long serial;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void readsFollowTheRuleAndNeverChange(long seed, @TempDir Path folder) {
    random = new Random(seed);
    Map<Long, List<Object>> answers = new LinkedHashMap<>();
    try (Harness opened = new Harness(folder)) {
      harness = opened;
      for (int step = 0; step < STEPS; step++) {
        harness.tick(1_000);
        step();
        List<Object> values = valuesAt(harness.now);
        for (int entity = 0; entity < ENTITIES; entity++) {
          assertThat(values.get(entity))
              .as("%s without %s", histories.get(entity), reverted)
              .isEqualTo(expected(histories.get(entity)));
        }
        answers.put(harness.now, values);
      }
      answers.forEach((at, values) -> assertThat(valuesAt(at)).isEqualTo(values));
      harness.flush();
      harness.store.compact().join();
      harness.restart();
      answers.forEach((at, values) -> assertThat(valuesAt(at)).isEqualTo(values));
    }
  }

  /** The last deletion decides, but that of one row has no say in a later row. */
  private Long expected(List<Event> all) {
    List<Event> history =
        all.stream().filter(e -> !(e instanceof Batch b && reverted.contains(b.id))).toList();
    Map.Entry<Long, Long> row = latest(history);
    int first = history.size() - 1;
    while (first >= 0 && !(history.get(first) instanceof Delete delete && hits(delete, row))) {
      first--;
    }
    // A later deletion may be of the very row that came back.
    for (int i = first; i >= 0 && i < history.size(); i++) {
      if (history.get(i) instanceof Delete delete
          && (i == first || row != null)
          && hits(delete, row)) {
        row = latestAfter(delete, history.subList(i + 1, history.size()));
      }
    }
    return row == null ? null : row.getValue();
  }

  private static boolean hits(Delete delete, Map.Entry<Long, Long> row) {
    return row == null || row.getKey() <= (delete.wholeEntity ? delete.writtenAt : delete.rowTime);
  }

  private static Map.Entry<Long, Long> latestAfter(Delete delete, List<Event> since) {
    long backAt =
        IntStream.range(0, since.size())
            .filter(first -> startsWithAReturn(since.subList(first, since.size()), delete))
            .mapToLong(first -> since.get(first).at())
            .findFirst()
            .orElse(Times.NEVER);
    return latest(since.stream().filter(e -> e.at() >= backAt && isKnownAfter(e, delete)).toList());
  }

  /** A row that a later load past the deletion has replaced or removed is no return. */
  private static boolean startsWithAReturn(List<Event> events, Delete delete) {
    List<Long> times =
        switch (events.getFirst()) {
          case Insert row
              when row.value != null
                  && (row.time >= delete.rowTime || (row.isKeyed && delete.wholeEntity)) ->
              List.of(row.time);
          case Batch patch when patch.range == null ->
              patch.rows.keySet().stream()
                  .filter(time -> time >= delete.rowTime && patch.rows.get(time) != null)
                  .toList();
          case Batch load when runsPast(load, delete) -> List.copyOf(load.rows.keySet());
          default -> List.of();
        };
    return times.stream()
        .anyMatch(
            time ->
                events.stream()
                    .skip(1)
                    .noneMatch(
                        e ->
                            e instanceof Batch b && runsPast(b, delete) && b.range.contains(time)));
  }

  /** Nothing orders an earlier row that shares the deletion's instant, unless it is keyed. */
  private static boolean isKnownAfter(Event event, Delete delete) {
    return !(event instanceof Insert row && row.at == delete.at)
        || row.time >= delete.rowTime
        || row.isKeyed;
  }

  private static boolean runsPast(Batch batch, Delete delete) {
    return batch.range != null && batch.range.to() > delete.writtenAt;
  }

  /** The usual rules of docs/reference/reads.md: the stream first, and then each batch on top. */
  private static Map.Entry<Long, Long> latest(List<Event> events) {
    TreeMap<Long, Long> rows = new TreeMap<>();
    for (Event event : events) {
      if (event instanceof Insert row) {
        rows.put(row.time, row.value);
      }
    }
    for (Event event : events) {
      if (event instanceof Batch batch) {
        rows.keySet().removeIf(time -> batch.range != null && batch.range.contains(time));
        rows.putAll(batch.rows);
        rows.entrySet()
            .removeIf(row -> row.getValue() == null && batch.rows.containsKey(row.getKey()));
      }
    }
    return rows.lastEntry();
  }

  private void step() {
    switch (random.nextInt(12)) {
      case 0, 1 -> {
        long from = oldTime();
        batch(
            new TimeRange(
                from, random.nextBoolean() ? harness.now : Math.max(from, oldTime()) + 1));
      }
      case 2 -> batch(null);
      case 3 -> {
        if (!published.isEmpty()) {
          long id = published.remove(random.nextInt(published.size()));
          harness.loads.revert(id, harness.tick(1));
          reverted.add(id);
        }
      }
      case 4 -> {
        harness.flush();
        if (random.nextBoolean()) {
          harness.store.compact().join();
        }
      }
      default -> {
        List<Written> rows = new ArrayList<>();
        for (int entity = 0; entity < ENTITIES; entity++) {
          stream(entity, rows);
        }
        harness.write(TABLE, LoadState.STREAMED, TYPES, rows);
      }
    }
  }

  /** Several records may share an instant. Some entities are never deleted. */
  private void stream(int entity, List<Written> rows) {
    List<Event> history = histories.get(entity);
    long at = harness.now + 1;
    boolean isKeyed = entity % 2 == 1;
    boolean mayDelete = entity % 10 != 0;
    long clock = harness.now - 100;
    int count = random.nextInt(4);
    for (int i = 0; i < count; i++) {
      long offset = ++serial;
      clock++;
      if (!mayDelete || random.nextInt(5) < 3) {
        long time = random.nextInt(12) == 0 ? clock : oldTime();
        long value = random.nextBoolean() ? offset : 0;
        // An HTTP row has no order with the records of its instant, so it gets one of its own.
        boolean stamped = isKeyed && (count > 1 || random.nextBoolean());
        long stamp = stamped ? stamp(Stamp.Kind.RECORD, i + 1, true) : Times.NEVER;
        rows.add(written(entity, time, stamp, value));
        history.add(new Insert(at, time, value, stamped));
      } else if (isKeyed && random.nextBoolean()) {
        rows.add(written(entity, clock, stamp(Stamp.Kind.TOMBSTONE, i + 1, true), null));
        history.add(new Delete(at, clock, Times.NEVER, true));
      } else {
        // As the topic's reader writes it, which nulls an entity's later rows too.
        long time = oldTime();
        long stamp =
            stamp(isKeyed ? Stamp.Kind.ENTITY_DELETED : Stamp.Kind.ROW_DELETED, i + 1, isKeyed);
        if (history.stream().anyMatch(e -> e instanceof Insert r && r.at == at && r.time > time)) {
          continue;
        }
        rows.add(written(entity, time, Times.NEVER, null));
        rows.add(written(entity, clock, stamp, null));
        history.add(new Insert(at, time, null, false));
        history.add(new Delete(at, clock, time, isKeyed));
      }
    }
  }

  /** {@code place} orders the records of an instant, which count as written at that instant. */
  private long stamp(Stamp.Kind kind, int place, boolean hasKey) {
    long writtenAt = harness.now + place * Times.MILLISECOND;
    return Stamp.of(kind, writtenAt, hasKey ? Stamp.key(0) : Stamp.NO_KEY);
  }

  private void batch(TimeRange range) {
    long id =
        range == null
            ? harness.loads.begin(TABLE, Kind.PATCH, TimeRange.ALL, null)
            : harness.loads.begin(TABLE, Kind.LOAD, range, null);
    List<Written> rows = new ArrayList<>();
    for (int entity = 0; entity < ENTITIES; entity++) {
      Map<Long, Long> own = new TreeMap<>();
      for (int left = random.nextInt(3); left > 0; left--) {
        long time = oldTime();
        if (range == null || range.contains(time)) {
          own.put(time, range == null && random.nextInt(3) == 0 ? null : Long.valueOf(++serial));
        }
      }
      for (Map.Entry<Long, Long> row : own.entrySet()) {
        Written written = written(entity, row.getKey(), Times.NEVER, row.getValue());
        rows.add(row.getValue() == null ? written.retracted() : written);
      }
      histories.get(entity).add(new Batch(harness.now + 2, id, range, own));
    }
    harness.write(TABLE, id, TYPES, rows);
    harness.loads.publish(id, harness.tick(1));
    published.add(id);
  }

  /** One of a few, so that rows often meet. */
  private long oldTime() {
    return 10L * (1 + random.nextInt(4));
  }

  private static Written written(int entity, long time, long stamp, Long value) {
    List<Object> values = value == null ? List.of() : List.of(value);
    return new Written(EntityKey.of(Integer.toString(entity)), time, 0L, false, stamp, values);
  }

  private List<Object> valuesAt(long at) {
    Sight sight = Sight.at(at, harness.loads);
    return IntStream.range(0, ENTITIES)
        .mapToObj(i -> harness.store.latest(TABLE, EntityKey.of(Integer.toString(i)), at, sight))
        .map(row -> row == null ? null : row.value(0))
        .toList();
  }
}
