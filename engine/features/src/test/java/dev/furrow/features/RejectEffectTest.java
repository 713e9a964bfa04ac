package dev.furrow.features;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.EntityKey;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.RejectMark;
import dev.furrow.core.rows.Row;
import dev.furrow.registry.Command;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which values a reject's mark touches, at which instants, wherever the store keeps it. */
class RejectEffectTest {
  private static final long NOON = Shard.START + 12 * Times.HOUR;
  private static final long MORNING = NOON - 3 * Times.HOUR;
  private static final EntityKey ENTITY = EntityKey.of(1);

  private Shard shard;
  private Plan plan;

  @BeforeEach
  void define(@TempDir Path folder) {
    shard = new Shard(folder);
    shard.define(
        """
        sources:
          - {name: events, team: cards, entity: id, id: n, time: at, watermark: caught_up,
             complete_from: 2027-01-01T00:00:00Z, kafka: {brokers: "kafka:9092", topic: events}}
        views:
          - {name: counts, version: 1, team: cards, source: events,
             features: {hour: {agg: count, window: 1h}, day: {agg: count, window: 1d}}}
          - {name: twice, version: 1, team: cards, uses: {day: "counts@v1:day"},
             features: {day: {expr: "day * 2"}}}
          - {name: profile, version: 1, team: cards, entity: id, time: at, feed: stream,
             watermark: caught_up, complete_from: 2027-01-01T00:00:00Z, ttl: 2d, features: {age: long}}
        """);
    plan = shard.plan("counts@v1:hour", "counts@v1:day", "twice@v1:day", "profile@v1:age");
    shard.advanceTo(NOON);
  }

  @AfterEach
  void close() {
    shard.close();
  }

  @Test
  void aMarkHoldsFromItsInstantUntilItsRetractionWhateverTheStoreDoes() {
    long before = shard.now();
    long put = shard.mark(mark("events", MORNING, MORNING, null));
    shard.flush();
    long cleared = shard.mark(RejectMark.retraction(ENTITY, MORNING, 1));

    for (Runnable upkeep :
        List.<Runnable>of(() -> {}, shard::flush, shard::compact, shard::restart)) {
      upkeep.run();
      assertThat(marked(before)).isEmpty();
      assertThat(marked(put)).containsExactly("counts@v1:day", "twice@v1:day");
      assertThat(marked(cleared)).isEmpty();
      assertThat(shard.read(plan, 2, put, put).isDegraded()).isFalse();
      assertThat(marked(shard.train(plan, 1, put, cleared)))
          .containsExactly("counts@v1:day", "twice@v1:day");
    }
  }

  @Test
  void aMarkWithoutATimeTouchesEveryWindowUntilThatHasPassedIt() {
    shard.mark(mark("events", Times.BEGINNING, NOON + Times.HOUR, null));
    assertThat(marked(shard.now()))
        .containsExactly("counts@v1:hour", "counts@v1:day", "twice@v1:day");
    assertThat(marked(shard.advanceTo(NOON + 2 * Times.HOUR - 1))).contains("counts@v1:hour");
    assertThat(marked(shard.advanceTo(NOON + 2 * Times.HOUR + 1))).doesNotContain("counts@v1:hour");
    assertThat(marked(shard.advanceTo(NOON + 2 * Times.DAY))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"7", "seven", "123e4567-e89b-12d3-a456-426614174000"})
  void onlyALaterVersionOfTheSameRowMakesUpForIt(String id) {
    shard.stream("events", event(id));
    shard.mark(mark("events", MORNING, MORNING, id));
    long withAnother = shard.stream("events", event("8"));
    long withIt = shard.stream("events", event(id));

    for (Runnable upkeep : List.<Runnable>of(() -> {}, shard::flush, shard::compact)) {
      upkeep.run();
      assertThat(marked(withAnother)).isNotEmpty();
      assertThat(marked(withIt)).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(LoadState.Kind.class)
  void soDoesABatchUntilItIsReverted(LoadState.Kind kind) {
    shard.mark(mark("events", MORNING, MORNING, "7"));
    Duration delay = kind == LoadState.Kind.IMPORT ? Duration.ZERO : null;
    long load = shard.seal("events", kind, new TimeRange(MORNING, NOON), delay, event("7"));
    assertThat(marked(shard.now())).isNotEmpty();
    assertThat(marked(shard.publishLoad(load))).isEmpty();
    shard.submit(new Command.RevertLoad(load, null));
    assertThat(marked(shard.now())).isNotEmpty();
  }

  @Test
  void aViewsValueIsMarkedWhileTheRejectCouldBeItsNewestRow() {
    shard.mark(mark("profile@v1", MORNING, MORNING, "0"));
    assertThat(marked(shard.now())).containsExactly("profile@v1:age");
    assertThat(marked(shard.stream("profile@v1", age(MORNING - 1))))
        .containsExactly("profile@v1:age");
    assertThat(marked(shard.read(plan, 1, MORNING - 1, shard.now()))).isEmpty();
    assertThat(marked(shard.read(plan, 1, MORNING + 3 * Times.DAY, shard.now()))).isEmpty();
    assertThat(marked(shard.stream("profile@v1", age(MORNING + 1)))).isEmpty();
  }

  /** A purge takes it at each copy's own time. */
  @Test
  void aMarkEndsWithItsEntitysErasure() {
    shard.mark(mark("profile@v1", Times.BEGINNING, NOON + Times.HOUR, null));
    shard.erase("id", 1);
    shard.advanceTo(NOON + Times.MINUTE);

    assertThat(marked(shard.stream("profile@v1", age(shard.now()))))
        .doesNotContain("profile@v1:age");
  }

  private Row mark(String target, long earliest, long latest, String id) {
    RejectMark.Identity row =
        id == null ? null : RejectMark.Identity.of(new Row(0).entity(ENTITY).time(latest).id(id));
    int tableId = shard.catalog().table(target).id();
    return new RejectMark(
            tableId, ENTITY, 1, earliest, latest, false, row, shard.now(), Times.NEVER, null)
        .toRow();
  }

  private static String event(String id) {
    return "{\"id\":1,\"n\":\"%s\",\"at\":\"%s\"}".formatted(id, Times.format(MORNING));
  }

  private static String age(long time) {
    return "{\"id\":1,\"age\":30,\"at\":\"%s\"}".formatted(Times.format(time));
  }

  private List<String> marked(long instant) {
    return marked(shard.read(plan, 1, instant, instant));
  }

  private List<String> marked(Values values) {
    return IntStream.range(0, values.size())
        .filter(values::isDegraded)
        .mapToObj(i -> plan.refs().get(i).toString())
        .toList();
  }
}
