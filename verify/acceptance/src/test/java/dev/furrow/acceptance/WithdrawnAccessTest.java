package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.FurrowClient;
import dev.furrow.core.Json;
import dev.furrow.local.LocalCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.function.Executable;

/** Values leave only for a token that is known to stand, and only once that is logged rightly. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class WithdrawnAccessTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      TestCluster.of(LocalCluster.Options.defaults().shards(2).jvmOptions(List.of("-Xmx512m")));

  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static FurrowClient client;

  @BeforeAll
  static void define() {
    Owner owner = Owner.of(CLUSTER);
    client = owner.client();
    owner.apply(
        """
        sources:
          - {name: taps, entity: borrower, FED}
          - {name: sales, entity: merchant, readers: [], FED}
        views:
          - {name: recent, version: 1, team: cards, source: taps, features: {n: {agg: count, window: 1d}}}
          - {name: trade, version: 1, team: cards, source: sales, features: {n: {agg: count, window: 1d}}}
          - {name: twice, version: 1, team: cards, readers: [], uses: {sold: 'trade@v1:n'}, features: {n: {expr: 2 * sold}}}
        """
            .replace(
                "FED",
                "team: cards, id: id, time: at, watermark: caught_up, complete_from: 2020-01-01T00:00:00Z, fields: {cents: long}"));
    owner.promote(
        "risk",
        "subject: borrower\nfeatures: ['recent@v1:n', 'twice@v1:n']\nmodel: {kind: linear, weights: [1, 1], missing: 0}");
  }

  @AfterAll
  static void close() {
    client.close();
  }

  @Test
  @Order(1)
  void aMerchantsDisclosuresNameNoBorrower() {
    List<String> features = List.of("recent@v1:n", "twice@v1:n");
    Object merchant = Map.of("merchant", 9);
    client.post("/v1/read", Map.of("entity", 42, "entities", merchant, "features", features));
    var decision =
        client.post(
            "/v1/models/risk/score",
            Map.of("entity", 42, "entities", merchant, "include_features", true, "durable", true));
    client.get("/v1/decisions/" + decision.get("decision_id").asString());

    for (String target : List.of("sales", "twice@v1")) {
      await()
          .untilAsserted(
              () ->
                  assertThat(ways(Map.of("target", target, "entity", 9)))
                      .containsOnly("read", "score", "explanation"));
    }
    assertThat(ways(Map.of("entity", 42))).isEmpty();
  }

  @Test
  void aRestrictedValueDoesNotLeaveBeforeItsDisclosureIsStored() throws Throwable {
    String token = CLUSTER.nodes().token();
    Object read = Map.of("entity", 8, "features", List.of("trade@v1:n"));
    Object history = Map.of("entity", 8, "target", "sales");
    Object score = Map.of("entity", 1, "entities", Map.of("merchant", 8), "include_features", true);
    Map<String, Object> calls =
        Map.of("/v1/read", read, "/v1/history", history, "/v1/models/risk/score", score);
    for (var call : calls.entrySet()) {
      await().atMost(PATIENCE).until(() -> status(call.getKey(), call.getValue(), token) == 200);
      whileAlone(
          () ->
              assertThat(status(call.getKey(), call.getValue(), token))
                  .as(call.getKey())
                  .isEqualTo(503));
    }
  }

  @Test
  void afterFiveSecondsAloneANodeGivesOnlyItsOwnView() throws Throwable {
    String token = CLUSTER.nodes().token();
    Object read =
        Map.of(
            "entity",
            1,
            "features",
            List.of("recent@v1:n"),
            "as_of",
            client.get("/v1/time").get("time"));
    Map<String, Object> calls =
        Map.of("/v1/read", read, "/v1/decisions/search", Map.of("entity", 1));
    calls.forEach(
        (path, body) -> await().atMost(PATIENCE).until(() -> status(path, body, token) == 200));

    Object watcher = Map.of("name", "watcher", "team", "cards", "roles", List.of("reader"));
    String other = client.post("/v1/tokens", watcher).get("token").asString();
    await().atMost(PATIENCE).until(() -> send(to("/v1/status", other)) == 200);

    whileAlone(
        () -> {
          Thread.sleep(5_100);
          assertThat(send(to("/v1/status", other))).as("another's status").isEqualTo(503);
          assertThat(send(to("/v1/topology", other))).as("another's topology").isEqualTo(503);
          assertThat(
                  HTTP.send(to("/metrics", token).build(), HttpResponse.BodyHandlers.ofString())
                      .body())
              .contains("furrow_")
              .doesNotContain("team=\"");
          calls.forEach(
              (path, body) -> assertThat(status(path, body, token)).as(path).isEqualTo(503));
          assertThat(send(to("/v1/status", token))).isEqualTo(200);
        });
  }

  /** For all that the first node can tell, the others revoke tokens and erase keys meanwhile. */
  private static void whileAlone(Executable check) throws Throwable {
    List<String> others = List.of("n2", "n3");
    others.forEach(CLUSTER.nodes()::pause);
    try {
      check.execute();
    } finally {
      others.forEach(CLUSTER.nodes()::resume);
      await().atMost(PATIENCE).ignoreExceptions().until(() -> client.get("/v1/catalog") != null);
    }
  }

  private static List<String> ways(Object search) {
    return client.post("/v1/disclosures/search", search).findValuesAsString("way");
  }

  private static int status(String path, Object body, String token) {
    return send(to(path, token).POST(HttpRequest.BodyPublishers.ofByteArray(Json.bytes(body))));
  }

  private static HttpRequest.Builder to(String path, String token) {
    return HttpRequest.newBuilder(URI.create(CLUSTER.nodes().node("n1").url() + path))
        .header("Authorization", "Bearer " + token);
  }

  private static int send(HttpRequest.Builder request) {
    return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
        .join()
        .statusCode();
  }
}
