package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Request;
import dev.furrow.client.Score;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** One stream is current, its twin is an hour behind, and a batch source has missed its loads. */
class EarlierTimesTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);

  private static final long START = Times.wallClock();

  private static Owner owner;
  private static FurrowClient client;

  @BeforeAll
  static void define() {
    owner = Owner.of(CLUSTER);
    client = owner.client();
    owner.apply(
        """
        sources:
          - {name: current, id: id, %1$s, watermark: caught_up, %2$s}
          - {name: behind, id: id, %1$s, watermark: event_time, %2$s}
          - {name: ledger, id: id, %1$s, feed: batch, load_every: 1d}
        views:
          - {name: links, version: 1, %1$s, feed: stream, watermark: caught_up, %2$s, features: {partner: long}}
          - {name: current_v, source: current, %3$s}
          - {name: behind_v, source: behind, %3$s}
          - {name: ledger_v, source: ledger, %3$s}
        """
            .formatted(
                "team: cards, entity: borrower, time: at",
                "complete_from: 2020-01-01T00:00:00Z",
                "version: 1, team: cards, features: {n: {agg: count, window: 7d}}"));
    String anHourAgo = Times.format(START - Times.HOUR);
    client.post("/v1/sources/behind/heartbeat", Map.of("time", anHourAgo));
    client.write(
        "links@v1", Body.json(List.of(Map.of("borrower", 1, "at", anHourAgo, "partner", 2))));
    Load load = client.begin(LoadRequest.load("ledger", daysAgo(60, 20)));
    load.stage(Body.json(List.of(Map.of("borrower", 1, "id", 1, "at", daysAgo(33)))));
    load.publish();
    owner.apply(
        "sources: [{name: ledger, id: id, team: cards, entity: borrower, time: at, feed: batch, max_lag: 1d}]");
  }

  @AfterAll
  static void close() {
    client.close();
  }

  @ParameterizedTest
  @CsvSource({"current, false", "current, true", "behind, false", "behind, true"})
  void agoHidesNoStreamsLagFromAnyKindOfAnswer(String source, boolean linked) {
    String model = source + "_" + linked;
    owner.promote(
        model,
        """
        features: [{name: before, ref: '%s_v@v1:n', ago: 1d%s}]
        tolerate_lag: 3h
        model: {kind: linear, weights: [1], missing: 0}
        """
            .formatted(source, linked ? ", via: 'links@v1:partner'" : ""));
    String path = "/v1/models/" + model + "/score";
    boolean lags = source.equals("behind");

    await()
        .atMost(Duration.ofSeconds(20))
        .until(() -> client.post(path, Map.of("entity", 1)).has("degraded") == lags);
    JsonNode asOf = client.post(path, Map.of("entity", 1)).get("as_of");
    assertThat(client.post(path, Map.of("entity", 1, "as_of", asOf)).has("degraded"))
        .isEqualTo(lags);

    Cli cli = CLUSTER.cli();
    JsonNode scores =
        cli.json("score-set", "--all=links@v1", "--model", model, "--out", model + ".csv");
    assertThat(scores.path("degraded_rows").asInt()).isEqualTo(lags ? 1 : 0);
    cli.write("labels.csv", "borrower,event_time\n1," + asOf.asString() + "\n");
    String ref = source + "_v@v1:n" + (linked ? " via links@v1:partner" : "") + " ago 1d";
    JsonNode rows =
        cli.json("training-set", "labels.csv", "--features", ref, "--out", model + ".jsonl");
    assertThat(rows.path("stale_rows").asInt()).isEqualTo(lags ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"current, false", "current, true", "behind, false", "behind, true"})
  void norDoesAnEarlierEventTime(String source, boolean linked) throws IOException {
    String model = "dated_" + source + "_" + linked;
    String ref = source + "_v@v1:n" + (linked ? " via links@v1:partner" : "");
    owner.promote(
        model,
        """
        features: [{name: n, ref: '%s_v@v1:n'%s}]
        tolerate_lag: 3h
        model: {kind: linear, weights: [1], missing: 0}
        """
            .formatted(source, linked ? ", via: 'links@v1:partner'" : ""));
    boolean lags = source.equals("behind");
    // The link has a row by then, and the stream's watermark has all but reached it.
    String time = Times.format(START - Times.HOUR);
    Map<String, ?> read = Map.of("entity", 1, "features", List.of(ref), "event_time", time);

    await()
        .atMost(Duration.ofSeconds(20))
        .until(() -> client.post("/v1/read", read).has("degraded") == lags);
    Cli cli = CLUSTER.cli();
    JsonNode scores =
        cli.json(
            "score-set",
            "--all=links@v1",
            "--model",
            model,
            "--event-time",
            time,
            "--out",
            model + ".csv");
    assertThat(scores.path("degraded_rows").asInt()).isEqualTo(lags ? 1 : 0);
    Map<String, Object> order = new HashMap<>(Map.of("features", List.of(ref), "hindsight", true));
    order.put("snapshot", client.post("/v1/training-sets", order).get("snapshot"));
    order.put("labels", List.of(Map.of("borrower", 1, "event_time", time)));
    byte[] rows =
        client.send(Request.post("/v1/training-sets/rows", Body.json(order))).orThrow().body();
    try (RootAllocator memory = new RootAllocator();
        ArrowStreamReader reader = new ArrowStreamReader(new ByteArrayInputStream(rows), memory)) {
      reader.loadNextBatch();
      assertThat(reader.getVectorSchemaRoot().getVector("_stale").getObject(0)).isEqualTo(lags);
    }
  }

  /** Each stream was some seconds behind at its end, and the time since then is not added. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStreamThatHasEndedKeepsTheLagThatItHadThen(boolean isView) {
    String name = isView ? "stopping" : "retiring";
    String table =
        "name: %s, team: cards, entity: borrower, time: at, watermark: event_time, complete_from: 2020-01-01T00:00:00Z"
            .formatted(name);
    String counted =
        "{name: retiring_v, version: 1, team: cards, source: retiring, features: {n: {agg: count, window: 7d}}}";
    owner.apply(
        isView
            ? "views: [{%s, version: 1, feed: stream, features: {n: long}}]".formatted(table)
            : "{sources: [{%s, id: id}], views: [%s]}".formatted(table, counted));
    String ref = isView ? "stopping@v1:n" : "retiring_v@v1:n";
    client.heartbeat(isView ? "stopping@v1" : name, Times.wallClock() - 10 * Times.SECOND);
    if (isView) {
      CLUSTER.cli().text("view", "stop", "stopping@v1");
    } else {
      owner.apply("sources: [{%s, id: id, retired: true}]".formatted(table));
    }
    Object read =
        Map.of(
            "entity",
            1,
            "features",
            List.of(ref, ref + " via links@v1:partner"),
            "event_time",
            Times.format(START - Times.HOUR));
    long atItsEnd = client.post("/v1/read", read).get("lag_ms").asLong();

    await().atMost(Duration.ofSeconds(30)).until(() -> lagOf(ref).toMillis() > atItsEnd + 2_000);

    assertThat(client.post("/v1/read", read).get("lag_ms").asLong())
        .isEqualTo(atItsEnd)
        .isGreaterThan(9_000);
  }

  @Test
  void itExcusesABatchSourcesAgeButNotTheStreamThatIsReadWithIt() {
    assertThat(lagOf("ledger_v@v1:n")).isGreaterThan(Duration.ofDays(19));
    Object dated =
        Map.of("entity", 1, "features", List.of("ledger_v@v1:n"), "event_time", daysAgo(30));
    assertThat(client.post("/v1/read", dated).get("lag_ms").asLong()).isZero();
    assertThat(lagOf("ledger_v@v1:n ago 30d")).isLessThan(Duration.ofMinutes(30));
    assertThat(lagOf("ledger_v@v1:n ago 30d", "behind_v@v1:n ago 30d"))
        .isBetween(Duration.ofHours(1), Duration.ofHours(2));
  }

  @Test
  void noImportLeavesABatchSourcesWindowsShortOfRows() {
    assertThatThrownBy(() -> client.begin(LoadRequest.history("ledger", daysAgo(90, 60), null)))
        .hasMessageContaining("--available-after");

    Load load = client.begin(LoadRequest.history("ledger", daysAgo(90, 60), Duration.ofDays(1)));
    long loadsEnd = (START / Times.DAY - 80) * Times.DAY;
    long due = loadsEnd + Times.DAY;
    for (long dated : List.of(loadsEnd - Times.DAY, loadsEnd - 1)) {
      load.stage(available(dated, due));
      assertThatThrownBy(() -> load.stage(available(dated, due + 1)))
          .hasMessageContainingAll("available_at", "--available-after");
      assertThatThrownBy(() -> load.stage(available(dated, due + Times.DAY)))
          .hasMessageContainingAll(
              "available_at", "2d after the end of the row's load", "--available-after");
    }
  }

  @Test
  void anExplanationEndsWhereItsWindowDoes() {
    owner.apply(
        """
        sources: [{name: hourly, id: id, team: cards, entity: borrower, time: at, feed: batch, time_zone: UTC}]
        views: [{name: days, version: 1, team: cards, source: hourly, features: {n: {agg: count, window: 7d, hop: 1d}}}]
        """);
    long midnight = (START / Times.DAY - 1) * Times.DAY;
    TimeRange range = new TimeRange(midnight - 30 * Times.DAY, midnight + 6 * Times.HOUR);
    Load load = client.begin(LoadRequest.load("hourly", range));
    for (long time : List.of(midnight - Times.HOUR, midnight + Times.HOUR)) {
      load.stage(Body.json(List.of(Map.of("borrower", 1, "id", 1, "at", Times.format(time)))));
    }
    load.publish();
    owner.promote(
        "week", "features: ['days@v1:n']\nmodel: {kind: linear, weights: [1], missing: 0}\n");

    Score score = client.score(ScoreRequest.of("week", EntityKey.of(1)));

    assertThat(score.score()).isEqualTo(1.0);
    assertThat(CLUSTER.cli().json("explain", score.decisionId()).at("/rows/0/seen_count").asInt())
        .isEqualTo(1);
  }

  private static Body available(long dated, long availableAt) {
    return Body.json(
        List.of(
            Map.of(
                "borrower",
                1,
                "id",
                dated,
                "at",
                Times.format(dated),
                "available_at",
                Times.format(availableAt))));
  }

  private static Duration lagOf(String... features) {
    JsonNode answer = client.post("/v1/read", Map.of("entity", 1, "features", List.of(features)));
    return Duration.ofMillis(answer.get("lag_ms").asLong());
  }

  private static TimeRange daysAgo(int from, int to) {
    return new TimeRange(START - from * Times.DAY, START - to * Times.DAY);
  }

  private static String daysAgo(int days) {
    return Times.format(START - days * Times.DAY);
  }
}
