package dev.furrow.acceptance.models;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.acceptance.Cli;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.client.Score;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Json;
import dev.furrow.core.ReasonCode;
import dev.furrow.core.Times;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Scoring a portfolio. */
class ScoreSetTest extends ModelFixture {
  /** More than a page of keys. */
  private static final int BORROWERS = 70_000;

  private static Instant yesterday;

  @BeforeAll
  static void fill() {
    yesterday = Instant.now().minus(Duration.ofDays(1));
    for (int from = 0; from < BORROWERS; from += 10_000) {
      owner
          .client()
          .post(
              "/v1/sources/payments/events",
              IntStream.range(from, from + 10_000)
                  .mapToObj(i -> Map.of("borrower", i, "id", 1, "at", yesterday, "amount", i))
                  .toList());
    }
  }

  private static List<JsonNode> rowsOf(String file) throws IOException {
    return Files.readAllLines(CLUSTER.dir().resolve(file)).stream()
        .map(Json.MAPPER::readTree)
        .toList();
  }

  @Test
  void everyKeyOfATableIsScoredOnceAsItStoodThoughANodeDies() throws Exception {
    FurrowClient client = owner.client();
    client.register("name: book\nteam: cards\n" + model("spend@v1:total"));
    String events = "/v1/sources/payments/events";
    client.post(
        events,
        List.of(Map.of("borrower", "too-recent", "id", 1, "at", Instant.now(), "amount", 1)));
    String asOf =
        client
            .post(
                events, List.of(Map.of("borrower", 0, "id", 1, "at", yesterday, "_deleted", true)))
            .get("accepted_at")
            .asString();
    client.post(
        events,
        List.of(
            Map.of("borrower", "too-late", "id", 1, "at", yesterday, "amount", 1),
            Map.of("borrower", 1, "id", 2, "at", yesterday, "amount", 1)));

    Process run =
        cli.command(
                "score-set",
                "--all",
                "payments",
                "--model",
                "book",
                "--version",
                1,
                "--as-of",
                asOf,
                "--event-time",
                yesterday.plusSeconds(60),
                "--out",
                "book.jsonl")
            .redirectErrorStream(true)
            .start();
    await().atMost(Duration.ofMinutes(1)).until(() -> !run.isAlive() || audited("book") > 0);
    String victim = CLUSTER.nodes().nodes().getLast().name();
    CLUSTER.nodes().kill(victim);
    try {
      String printed = new String(run.getInputStream().readAllBytes(), UTF_8);
      assertThat(run.waitFor()).as(printed).isZero();
    } finally {
      CLUSTER.nodes().startMissing();
    }
    List<JsonNode> rows = rowsOf("book.jsonl");
    assertThat(rows)
        .allMatch(
            row ->
                row.get("borrower").asString().equals(Integer.toString(row.get("score").asInt())));
    assertThat(rows.stream().mapToInt(row -> row.get("score").asInt()).sorted().toArray())
        .isEqualTo(IntStream.range(1, BORROWERS).toArray());
    assertThat(audited("book")).isOne();
    assertThat(client.post("/v1/decisions/search", Map.of("model", "book")).get("decisions"))
        .isEmpty();
  }

  private static int audited(String model) {
    return Collections.frequency(
        owner.client().get("/v1/audit?subject=" + model).findValuesAsString("action"), "score_set");
  }

  @Test
  void aFileOfSeveralEntitiesGetsWhatAReplayDoesAndOnlyReadersGetItsReasons() throws IOException {
    owner.apply(
        """
        views:
          - {name: pairs, version: 1, team: cards, readers: [], entity: [shop, borrower], time: at, feed: stream, watermark: caught_up,
             complete_from: 2020-01-01T00:00:00Z, features: {visits: long}}
        """);
    FurrowClient client = owner.client();
    client.write(
        "pairs@v1",
        Body.json(List.of(Map.of("borrower", 7, "shop", "a|b", "at", yesterday, "visits", 3))));
    owner.promote(
        "paired",
        """
        features: [{name: spent, ref: "spend@v1:total"}, {name: visits, ref: "pairs@v1:visits"}]
        unknown_entity: refuse
        model: {kind: logistic, weights: [0.01, 0.5], missing: 0}
        reasons: {baseline: {spent: 5, visits: 0}, codes: {SPENT: [spent], VISITS: [visits]}, adverse: higher}
        """);
    cli.write("keys.csv", "note,borrower,shop\nx,9,\ny,7,a|b\nz,nobody,c\nw,5,c\n");
    Object[] command = {
      "score-set", "keys.csv", "--model", "paired", "--reasons", 2, "--out", "paired.jsonl"
    };
    JsonNode summary = cli.json(command);
    assertThat(List.of("version", "rows", "refused_rows"))
        .map(name -> summary.get(name).asInt())
        .containsExactly(1, 4, 1);
    List<JsonNode> rows = new ArrayList<>(rowsOf("paired.jsonl"));
    assertThat(rows).map(row -> row.get("note").asString()).containsExactly("x", "y", "z", "w");
    assertThat(rows.remove(2).toString()).contains("\"score\":null", "unknown_entity: refuse");
    for (JsonNode row : rows) {
      Score replay =
          client.score(
              ScoreRequest.of("paired", EntityKey.of(row.get("borrower")))
                  .withEntity(
                      "shop",
                      row.path("shop").asString("").isEmpty()
                          ? null
                          : EntityKey.of(row.get("shop")))
                  .withReasons(2)
                  .replaying(Times.parse(summary.get("as_of").asString())));
      assertThat(row.get("score").asDouble()).isEqualTo(replay.score());
      assertThat(Json.MAPPER.treeToValue(row.get("reasons"), ReasonCode[].class))
          .containsExactlyElementsOf(replay.reasons());
    }
    assertThat(
            cli.json(
                    "score-set",
                    "--all",
                    "pairs@v1",
                    "--model",
                    "paired",
                    "--reasons",
                    1,
                    "--out",
                    "pairs.csv")
                .propertyNames())
        .containsExactly("as_of", "event_time", "version", "rows");
    assertThat(Files.readAllLines(CLUSTER.dir().resolve("pairs.csv")).getLast())
        .startsWith("7,a|b,0.")
        .contains("\"\"code\"\":\"\"VISITS\"\"");
    assertThat(
            cli.refusal("score-set", "--all", "payments", "--model", "paired", "--out", "no.csv"))
        .contains("takes [borrower, shop]");

    Cli ads =
        cli.with(
            "FURROW_TOKEN",
            cli.text("tokens", "create", "ads", "--team", "ads", "--roles", "reader,scorer")
                .strip());
    ads.text("score-set", "keys.csv", "--model", "paired", "--out", "plain.parquet");
    assertThat(ads.refusal(command)).contains("may not read pairs@v1");
    assertThat(
            ads.refusal("score-set", "--all", "pairs@v1", "--model", "paired", "--out", "no.csv"))
        .contains("may not read pairs@v1");
    assertThat(audited("paired")).isEqualTo(3);
  }

  @Test
  void noRowIsScoredButUnderAnAuditEntry() {
    owner
        .client()
        .register("name: termed\nteam: cards\nsubject: borrower\n" + model("loan@v1:months"));
    cli.write("terms.csv", "borrower,term\n");
    ObjectNode set =
        cli.json(
                "score-set",
                "terms.csv",
                "--model",
                "termed",
                "--version",
                1,
                "--out",
                "none.parquet")
            .asObject();
    assertThat(set.remove("rows").asInt()).isZero();
    set.put("model", "termed").putArray("keys").addObject().put("borrower", 1).put("term", 12);
    owner.client().send(Request.post("/v1/score-sets/rows", Body.json(set))).orThrow();
    set.put("event_time", yesterday.toString());
    assertThatThrownBy(() -> owner.client().post("/v1/score-sets/rows", set))
        .hasMessageContaining("no such score set");
  }
}
