package dev.furrow.features;

import static dev.furrow.core.Times.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.tables.Gap;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What reads and training rows make of a gap from hour 3 to hour 5. */
class GapsTest {
  private static final TimeRange LOST = new TimeRange(hour(3), hour(5));

  private Shard shard;
  private Plan counts;
  private Plan profile;

  @BeforeEach
  void define(@TempDir Path folder) {
    shard = new Shard(folder);
    shard.define(
        """
        sources:
          - {name: events, team: cards, entity: id, id: n, time: at, watermark: caught_up,
             complete_from: 2027-01-01T00:00:00Z, max_future: 0s}
        views:
          - {name: counts, version: 1, team: cards, source: events,
             features: {hour: {agg: count, window: 1h}, day: {agg: count, window: 1d}}}
          - {name: twice, version: 1, team: cards, uses: {day: "counts@v1:day"},
             features: {day: {expr: "day * 2"}}}
          - {name: profile, version: 1, team: cards, entity: id, time: at, feed: stream,
             watermark: caught_up, ttl: 2d, max_future: 0s, features: {age: long}}
        """);
    counts = shard.plan("counts@v1:hour", "counts@v1:day", "twice@v1:day");
    profile = shard.plan("profile@v1:age");
    shard.advanceTo(hour(7));
    shard.stream("events", event(1, hour(2)));
    shard.stream("profile@v1", age(1, hour(2), 30) + age(2, hour(6), 40));
    shard.advanceTo(hour(8));
  }

  @AfterEach
  void close() {
    shard.close();
  }

  @Test
  void onlyWindowsThatCrossAGapSufferAndOnlyFromWhenItIsKnown() {
    assertThat(read(counts, 1, hour(8))).containsExactly("0", "1", "2");
    long opened = open("events");
    long accepted = accept();

    assertThat(read(counts, 1, opened)).containsExactly("0", "not_available", "not_available");
    assertThat(read(counts, 1, accepted)).containsExactly("0", "1 degraded", "2 degraded");
    assertThat(read(counts, 1, shard.advanceTo(hour(29) - 2))).contains("0 degraded");
    assertThat(read(counts, 1, shard.advanceTo(hour(29) - 1))).containsExactly("0", "0", "0");
    assertThat(read(counts, 1, accepted)).contains("1 degraded");
    assertThat(read(counts, 1, hour(8))).containsExactly("0", "1", "2");
  }

  @Test
  void aStoredValueSuffersUnlessItsRowIsNewerThanTheGapOrALostOneWouldHaveExpired() {
    long opened = open("profile@v1");
    long accepted = accept();

    assertThat(read(profile, 1, opened)).containsExactly("not_available");
    assertThat(read(profile, 2, opened)).containsExactly("40");
    assertThat(read(profile, 3, opened)).containsExactly("not_available");
    assertThat(read(profile, 1, accepted)).containsExactly("30 degraded");
    assertThat(read(profile, 2, accepted)).containsExactly("40");
    assertThat(read(profile, 3, accepted)).containsExactly("missing degraded");
    assertThat(read(profile, 1, shard.advanceTo(hour(53)))).containsExactly("expired");
  }

  @Test
  void aRowThatWasServedBeforeTheGapWasFoundKeepsItsValueAndIsMarked() {
    long opened = open("events");
    long imported =
        shard.load("events", LoadState.Kind.IMPORT, LOST, Duration.ZERO, event(2, hour(4)));

    assertThat(train(counts, hour(8), hour(8))).containsExactly("0", "1", "2");
    assertThat(train(counts, hour(8), opened)).containsExactly("0", "1 degraded", "2 degraded");
    assertThat(train(counts, hour(8), imported)).containsExactly("0", "1 degraded", "2 degraded");
  }

  @Test
  void aRowThatWasRefusedIsSimulatedOnceTheGapIsAcceptedOrImported() {
    long refused = open("events");
    long accepted = accept();
    long imported =
        shard.load("events", LoadState.Kind.IMPORT, LOST, Duration.ZERO, event(2, hour(4)));

    assertThat(train(counts, refused, refused)).contains("not_available");
    assertThat(train(counts, refused, accepted)).containsExactly("0", "1 degraded", "2 degraded");
    assertThat(train(counts, refused, imported)).containsExactly("0", "2", "4");
  }

  @Test
  void aStoredRowThatWasRefusedIsSimulatedFromAnImport() {
    long refused = open("profile@v1");
    long imported =
        shard.load("profile@v1", LoadState.Kind.IMPORT, LOST, Duration.ZERO, age(1, hour(4), 31));

    assertThat(train(profile, refused, refused)).containsExactly("not_available");
    assertThat(train(profile, refused, imported)).containsExactly("31");
  }

  private long open(String target) {
    int table = shard.catalog().table(target).id();
    shard.submit(new Command.OpenGap(table, "lost", Gap.Cause.RETENTION, LOST, LOST.from(), ""));
    return shard.now();
  }

  private long accept() {
    shard.submit(new Command.AcceptGap(1, "gone for good"));
    return shard.now();
  }

  private List<String> read(Plan plan, long entity, long time) {
    return shown(shard.read(plan, entity, time, time));
  }

  private List<String> train(Plan plan, long time, long snapshot) {
    return shown(shard.train(plan, 1, time, snapshot));
  }

  private static List<String> shown(Values values) {
    List<String> plain = Shard.shown(values);
    return IntStream.range(0, plain.size())
        .mapToObj(i -> plain.get(i) + (values.isDegraded(i) ? " degraded" : ""))
        .toList();
  }

  private static String event(int id, long time) {
    return "{\"id\":1,\"n\":%d,\"at\":\"%s\"}\n".formatted(id, Times.format(time));
  }

  private static String age(int entity, long time, int age) {
    return "{\"id\":%d,\"at\":\"%s\",\"age\":%d}\n".formatted(entity, Times.format(time), age);
  }

  private static long hour(int hour) {
    return Shard.START + hour * HOUR;
  }
}
