package dev.furrow.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.acceptance.Owner;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.core.Times;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** No check measures a row that serving would have refused, and such a row ends no other. */
class RefusedRowsTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);

  private static final int BORROWERS = 200;
  private static final int BUSY_SHOP = 7;
  private static final String YESTERDAY = Times.format(Times.wallClock() - Times.DAY);
  private static final String BY_SPENDING =
      "features: ['spend@v1:total']\nmodel: {kind: linear, weights: [1], missing: 0}";
  private static final String BY_FEES =
      "tolerate_lag: 1h\nfeatures: ['%s_v@v1:total']\nmodel: {kind: linear, weights: [0], missing: 0}";

  private static Owner owner;
  private static FurrowClient client;
  private static FurrowClient service;

  @BeforeAll
  static void define() {
    owner = Owner.of(CLUSTER);
    client = owner.client();
    Object scorer = Map.of("name", "app", "team", "cards", "roles", List.of("scorer"));
    service =
        FurrowClient.connect(
            CLUSTER.nodes().urls().getFirst(),
            client.post("/v1/tokens", scorer).get("token").asString());
    owner.apply(
        """
        sources:
          - {name: payments, entity: borrower, watermark: caught_up, FED}
          - {name: fees, entity: borrower, watermark: {producers: [p]}, FED}
          - {name: dues, entity: borrower, watermark: {producers: [p]}, FED}
          - {name: sales, entity: shop, watermark: caught_up, FED}
        views:
          - {name: spend, version: 1, team: cards, source: payments, features: {total: {agg: sum, of: amount, window: 30d}}}
          - {name: fees_v, version: 1, team: cards, source: fees, features: {total: {agg: sum, of: amount, window: 30d}}}
          - {name: dues_v, version: 1, team: cards, source: dues, features: {total: {agg: sum, of: amount, window: 30d}}}
          - {name: trade, version: 1, team: cards, source: sales, features: {cards: {agg: count, latest_per: amount, window: 30d}}}
        """
            .replace(
                "FED",
                "team: cards, id: id, time: at, complete_from: 2020-01-01T00:00:00Z, fields: {amount: long}"));
    client.write("payments", Body.json(ofOddBorrowers(10)));
  }

  @AfterAll
  static void disconnect() {
    service.close();
    client.close();
  }

  /** The fees turn the ranking round, and move half of the scores. */
  @Test
  void valuesThatAFeedHadYetToDeliverPassNoCheck() {
    owner.promote("risk", BY_SPENDING);
    String unread = scoreAll("risk");
    client.write("fees", Body.json(ofOddBorrowers(-5_000)));
    int version =
        client.register(
            """
            name: risk
            team: cards
            tolerate_lag: 1h
            features: ['spend@v1:total', 'fees_v@v1:total']
            model: {kind: linear, weights: [1, 1], missing: 0}
            """);
    gate("risk", "auc: {min: 0.7}, shadow: {max_shift: 0.5}");

    Map<String, JsonNode> early = run("risk", version, unread);

    assertThat(early.values()).noneMatch(result -> result.get("passed").asBoolean());
    assertThat(evidence(early, "auc")).contains("serving would have refused 200 of its rows");
    assertThat(evidence(early, "shadow")).contains("0 are left", "200 requests were left out");

    heartbeat("fees");
    String read = scoreAll("risk");
    Map<String, JsonNode> current = run("risk", version, read);

    assertThat(current.get("auc").at("/metrics/auc").asDouble()).isZero();
    assertThat(current.get("shadow").at("/metrics/shift").asDouble()).isEqualTo(-2_500);
    assertThat(current.get("shadow").at("/metrics/requests").asInt()).isEqualTo(BORROWERS);
    assertNoGroupIsHidden(unread, read);
  }

  private static void assertNoGroupIsHidden(String unread, String read) {
    int version = client.register("name: fair\nteam: cards\n" + BY_FEES.formatted("fees"));
    gate("fair", "adverse_impact: {column: group, threshold: 1}");
    for (String ofThird : List.of(read, unread)) {
      List<?> holdout =
          IntStream.range(0, BORROWERS)
              .mapToObj(
                  id ->
                      Map.of(
                          "borrower",
                          id,
                          "group",
                          "g" + id % 3,
                          "event_time",
                          id % 3 == 2 ? ofThird : read))
              .toList();
      JsonNode result = run("fair", version, holdout).get("adverse_impact");
      assertThat(result.get("passed").asBoolean()).as("%s", result).isEqualTo(ofThird.equals(read));
    }
  }

  /** The champion's feed was unread during the first requests. */
  @Test
  void aShiftIsJudgedOnlyOnEnoughRequestsThatBothVersionsScore() {
    owner.promote("limit", BY_SPENDING);
    scoreAll("limit");
    heartbeat("dues");
    owner.promote("limit", BY_FEES.formatted("dues"));
    int version = client.register("name: limit\nteam: cards\n" + BY_SPENDING);
    gate("limit", "shadow: {max_shift: 10}");
    service.post("/v1/models/limit/score", Map.of("entity", 0, "durable", true));

    assertThat(evidence(run("limit", version, List.of()), "shadow"))
        .contains("both it and the champion score, and has 1");

    scoreAll("limit");
    assertThat(run("limit", version, List.of()).get("shadow").get("passed").asBoolean()).isTrue();
  }

  private static void heartbeat(String source) {
    client.post(
        "/v1/sources/" + source + "/heartbeat",
        Map.of("producer", "p", "time", Times.format(Times.wallClock())));
  }

  @Test
  void aSecondEntityThatIsTooBusyCostsOnlyItsOwnRows() throws IOException {
    owner.promote("fraud", BY_SPENDING);
    int version =
        client.register(
            """
            name: fraud
            team: cards
            features: ['spend@v1:total', 'trade@v1:cards']
            model: {kind: linear, weights: [1, 0], missing: 0}
            """);
    client.write(
        "sales", Body.json(IntStream.range(0, BORROWERS).mapToObj(shop -> sale(shop, 0)).toList()));
    for (int from = 0; from <= 200_000; from += 50_000) {
      client.write(
          "sales",
          Body.json(
              IntStream.range(from, from + 50_000).mapToObj(id -> sale(BUSY_SHOP, id)).toList()));
    }
    String asked = scoreAll("fraud");
    owner.apply(
        "gates: [{model: fraud, team: cards, holdout: {min_entities: 150}, checks: {auc: {min: 0.7}, shadow: {max_error_rate: 0}}}]");

    Map<String, JsonNode> results = run("fraud", version, asked);

    assertThat(results.get("auc").at("/metrics/rows").asInt()).isEqualTo(BORROWERS - 1);
    assertThat(evidence(results, "auc")).contains("without 1 that serving would have refused");
    assertThat(results.get("shadow").get("passed").asBoolean()).isFalse();
    assertThat(evidence(results, "shadow")).contains("1 of 200 recent requests failed");

    Path keys = CLUSTER.cli().write("keys.csv", "borrower,shop\n1,1\n3,7\n5,5\n");
    Path out = keys.resolveSibling("scores.csv");
    CLUSTER.cli().run("score-set", keys, "--model", "fraud", "--version", version, "--out", out);
    assertThat(Files.readAllLines(out).subList(1, 4))
        .satisfiesExactly(
            line -> assertThat(line).startsWith("1,1,10"),
            line -> assertThat(line).startsWith("3,7,,").contains("too_large"),
            line -> assertThat(line).startsWith("5,5,10"));
  }

  private static Map<String, Object> sale(int shop, int id) {
    return Map.of("shop", shop, "id", id, "at", YESTERDAY, "amount", id);
  }

  private static List<?> ofOddBorrowers(int amount) {
    return IntStream.range(0, BORROWERS)
        .mapToObj(
            id -> Map.of("borrower", id, "id", id, "at", YESTERDAY, "amount", id % 2 * amount))
        .toList();
  }

  /** Each borrower has the shop of its number. Returns an instant after those requests. */
  private static String scoreAll(String model) {
    List<String> instants =
        IntStream.range(0, BORROWERS)
            .mapToObj(id -> Map.of("entity", id, "entities", Map.of("shop", id), "durable", true))
            .map(body -> Request.post("/v1/models/" + model + "/score", Body.json(body)))
            .map(
                score ->
                    await()
                        .atMost(Duration.ofMinutes(1))
                        .pollDelay(Duration.ZERO)
                        .until(() -> service.send(score), answer -> answer.succeeded()))
            .map(answer -> answer.json().get("as_of").asString())
            .toList();
    return instants.getLast();
  }

  private static void gate(String model, String checks) {
    owner.apply("gates: [{model: %s, team: cards, checks: {%s}}]".formatted(model, checks));
  }

  private static Map<String, JsonNode> run(String model, int version, String time) {
    List<?> holdout =
        IntStream.range(0, BORROWERS)
            .mapToObj(id -> Map.of("borrower", id, "shop", id, "event_time", time, "label", id % 2))
            .toList();
    return run(model, version, holdout);
  }

  private static Map<String, JsonNode> run(String model, int version, List<?> holdout) {
    Stream<JsonNode> results =
        client
            .post(
                "/v1/models/%s/versions/%d/gate-runs".formatted(model, version),
                holdout.isEmpty() ? Map.of() : Map.of("holdout", holdout))
            .get("results")
            .valueStream();
    return results.collect(Collectors.toMap(result -> result.get("check").asString(), it -> it));
  }

  private static String evidence(Map<String, JsonNode> results, String check) {
    return results.get(check).get("evidence").asString();
  }
}
