package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.core.Json;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * One ledger is loaded whole, one lacks a day, and one is imported. A model reads a partner's week
 * from before a change of London's clocks, and each kind of answer is the calendar's or is marked.
 */
class ScoredTwinsTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);

  private static final ZoneId LONDON = ZoneId.of("Europe/London");

  @SuppressWarnings("TimeInStaticInitializer") // The class has a JVM of its own.
  private static final long TODAY = LocalDate.now(LONDON).toEpochDay();

  private static final long FIRST_DAY = TODAY - 500;

  private final Owner owner = Owner.of(CLUSTER);
  @AutoClose private final FurrowClient client = owner.client();
  private final Cli cli = CLUSTER.cli();

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("furrow.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void scoresScoreSetsAndTrainingRowsAreTheCalendarsOrMarked(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int ago = random.nextInt(20, 60);
    long day = lastChange(/* inSpring= */ seed % 2 == 0) + random.nextInt(1, 10);
    long hole = day - ago - random.nextInt(7);
    String whole = "whole" + seed;
    String holed = "holed" + seed;
    String imported = "imported" + seed;
    List.of(whole, holed, imported).forEach(this::define);
    publish(LoadRequest.load(whole, days(FIRST_DAY, TODAY)));
    publish(LoadRequest.load(holed, days(FIRST_DAY, hole)));
    publish(LoadRequest.load(holed, days(hole + 1, TODAY)));
    publish(LoadRequest.history(imported, days(FIRST_DAY, TODAY), Duration.ofHours(2)));
    List<Long> times = List.of(midnight(day), midnight(day + 1) - Times.MINUTE);

    for (String source : List.of(whole, holed)) {
      owner.promote(
          source,
          """
          features: [{name: before, ref: '%1$s_v@v1:week', ago: %2$dd, via: '%1$s_v@v1:partner'}]
          model: {kind: linear, weights: [1], missing: 0}
          """
              .formatted(source, ago));
      JsonNode live = client.post("/v1/models/" + source + "/score", Map.of("entity", 1));
      long lastDay = dayOf(Times.parse(live.get("as_of").asString())) - ago;
      boolean lacksADay = source.equals(holed) && hole <= lastDay && hole > lastDay - 7;
      assertThat(shown(live, "score", "degraded"))
          .isEqualTo(lacksADay ? "marked" : weekUpTo(lastDay));
    }
    for (long time : times) {
      assertThat(scoreSet(whole, time)).isEqualTo(weekUpTo(day - ago));
      assertThat(
              trained(
                  "%1$s_v@v1:week via %1$s_v@v1:partner ago %2$dd".formatted(imported, ago), time))
          .isEqualTo(weekUpTo(day - ago));
    }
    assertThat(scoreSet(holed, midnight(day))).isEqualTo("marked");
    assertThat(scoreSet(holed, midnight(hole + 8 + ago))).isEqualTo(weekUpTo(hole + 8));
    // The night's load comes at two.
    assertThat(times.stream().map(time -> trained(imported + "_v@v1:week", time)))
        .containsExactly(weekUpTo(day - 2), weekUpTo(day - 1));
  }

  private void define(String source) {
    owner.apply(
        """
        sources:
          - {name: %1$s, team: cards, entity: borrower, id: id, time: at, time_zone: Europe/London,
             feed: batch, max_lag: 3d, load_every: 1d, fields: {amount: long, partner: long}}
        views:
          - {name: %1$s_v, version: 1, team: cards, source: %1$s, features: {
              week: {agg: sum, of: amount, window: 7d}, partner: {agg: last, of: partner, window: 2d, hop: 1d}}}
        """
            .formatted(source));
  }

  /** Two partners have a row at each midnight, whose amount is the day's number. */
  private void publish(LoadRequest request) {
    Load load = client.begin(request);
    for (int borrower : List.of(1, 2)) {
      load.stage(
          Body.json(
              LongStream.range(dayOf(request.from()), dayOf(request.to()))
                  .mapToObj(
                      day ->
                          Map.of(
                              "borrower",
                              borrower,
                              "id",
                              day,
                              "at",
                              LocalDate.ofEpochDay(day).toString(),
                              "amount",
                              day,
                              "partner",
                              3 - borrower))
                  .toList()));
    }
    load.publish();
  }

  private String scoreSet(String model, long time) {
    Path keys = cli.write("keys.csv", "borrower\n1\n");
    Path out = keys.resolveSibling("%s-%d.jsonl".formatted(model, time));
    cli.json(
        "score-set",
        "keys.csv",
        "--model",
        model,
        "--event-time",
        Times.format(time),
        "--out",
        out);
    return shown(Json.MAPPER.readTree(out), "score", "_degraded");
  }

  private String trained(String ref, long label) {
    Path labels = cli.write("labels.csv", "borrower,event_time\n1," + Times.format(label) + "\n");
    Path out = labels.resolveSibling("rows%d-%d.jsonl".formatted(ref.hashCode(), label));
    cli.json("training-set", "labels.csv", "--features", "x=" + ref, "--out", out);
    return shown(Json.MAPPER.readTree(out), "x", "_degraded");
  }

  private static String shown(JsonNode answer, String value, String mark) {
    return answer.path(mark).asBoolean(false) || answer.path("_stale").asBoolean(false)
        ? "marked"
        : "" + answer.get(value).decimalValue().longValueExact();
  }

  private static String weekUpTo(long day) {
    return "" + LongStream.rangeClosed(day - 6, day).sum();
  }

  private static long lastChange(boolean inSpring) {
    long day = TODAY - 20;
    while (midnight(day + 1) - midnight(day) != (inSpring ? 23 : 25) * Times.HOUR) {
      day--;
    }
    return day;
  }

  private static TimeRange days(long from, long to) {
    return new TimeRange(midnight(from), midnight(to));
  }

  private static long midnight(long day) {
    return LocalDate.ofEpochDay(day).atStartOfDay(LONDON).toEpochSecond() * Times.SECOND;
  }

  private static long dayOf(long time) {
    return LocalDate.ofInstant(Instant.ofEpochSecond(time / Times.SECOND), LONDON).toEpochDay();
  }
}
