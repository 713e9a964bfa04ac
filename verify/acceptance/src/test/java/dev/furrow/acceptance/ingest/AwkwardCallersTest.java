package dev.furrow.acceptance.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.furrow.acceptance.Owner;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.files.Folders;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Callers whose retries, keys, addresses and decisions meet those of others. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AwkwardCallersTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(3);

  private static final String AT = Times.format(Times.wallClock() - Times.DAY);
  private static final int CARDS = 600_000;
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  @AutoClose private static FurrowClient admin;

  @BeforeAll
  static void define() {
    Owner owner = Owner.of(CLUSTER);
    admin = owner.client();
    owner.apply(
        """
        sources:
          - {name: fees, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
             complete_from: 2020-01-01T00:00:00Z, fields: {amount: long}}
          - {name: sales, team: cards, entity: merchant, id: id, time: at, watermark: caught_up,
             complete_from: 2020-01-01T00:00:00Z, fields: {card: string}}
        views:
          - {name: paid, version: 1, team: cards, source: fees, features: {total: {agg: sum, of: amount, window: 30d}}}
          - {name: shop, version: 1, team: cards, source: sales, features: {cards: {agg: count_distinct, of: card, window: 30d}}}
        """);
    owner.promote("plain", "features: ['paid@v1:total']\nmodel: {kind: external}");
  }

  @Test
  void aClientsOwnRetryLeavesAnotherClientsCorrection() {
    AtomicInteger borrower = new AtomicInteger(100);
    // An attempt that expires on its way shows nothing.
    patiently().until(() -> isCorrectedBetweenTwoAttempts(borrower.incrementAndGet()));

    JsonNode read =
        ask("/v1/read", Map.of("entity", borrower.get(), "features", List.of("paid@v1:total")));
    assertThat(read.findValue("value").asInt()).as("the corrected amount").isEqualTo(49);
  }

  private static boolean isCorrectedBetweenTwoAttempts(int borrower) throws IOException {
    try (LateCourier courier = new LateCourier(CLUSTER.nodes().node("n1"));
        FurrowClient first = FurrowClient.connect(courier.url(), CLUSTER.nodes().token())) {
      CompletableFuture<Integer> lost =
          courier.loseFirstAnswerAfter(() -> admin.write("fees", fee(borrower, 49)));
      first.write("fees", fee(borrower, 490));
      return lost.join() == 200;
    }
  }

  @Test
  void aMerchantsErasureIsNotItsNamesakes() {
    admin.write("fees", fee(13, 1));
    JsonNode before = ask("/v1/history", Map.of("entity", 13));
    ask("/v1/erasures", Map.of("entity_type", "merchant", "entity", 13, "reason", "asked"));
    ask("/v1/erasures", Map.of("entity_type", "merchant", "entity", 14, "reason", "asked"));

    JsonNode borrower = ask("/v1/history", Map.of("entity", 13));
    assertThat(borrower.get("rows")).hasSize(1);
    assertThat(ask("/v1/history", Map.of("entity", 13, "as_of", before.get("as_of"))))
        .isEqualTo(before);
    assertThat(borrower.has("erased_at")).as("the borrower's erasure").isFalse();
    assertThat(ask("/v1/history", Map.of("entity", 13, "entity_type", "merchant")).has("erased_at"))
        .isTrue();
    assertThat(ask("/v1/history", Map.of("entity", 14)).has("erased_at")).isTrue();
  }

  @Test
  void noNodeCallsAnAddressThatOnlyAWriterHasNamed() throws IOException {
    JsonNode made =
        ask("/v1/tokens", Map.of("name", "feeder", "team", "cards", "roles", List.of("writer")));
    try (ServerSocket named = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        FurrowClient writer =
            FurrowClient.connect(CLUSTER.nodes().urls().getFirst(), made.get("token").asString())) {
      String file =
          """
          sources:
            - {name: elsewhere, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
               fields: {amount: long}, kafka: {brokers: '127.0.0.1:%d', topic: any}}
          """
              .formatted(named.getLocalPort());
      Body files = Body.json(Map.of("files", List.of(Map.of("name", "a.yaml", "text", file))));
      Response applied = writer.send(Request.post("/v1/apply", files).withTimeout(PATIENCE));
      assertThat(applied.status()).as(applied.text()).isEqualTo(403);

      named.setSoTimeout(60_000);
      assertThat(catchThrowable(() -> named.accept().close()))
          .as("the wait for a node's call")
          .isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  @Order(Integer.MAX_VALUE - 1)
  void anotherEntitysHeavyAggregateHasALiveScoresLimit() {
    new Owner(admin)
        .promote("both", "features: ['paid@v1:total', 'shop@v1:cards']\nmodel: {kind: external}");
    long start = Times.wallClock() - 20 * Times.DAY;
    IntStream.range(0, CARDS)
        .mapToObj(
            id ->
                Map.of(
                    "merchant",
                    9,
                    "id",
                    id,
                    "at",
                    Times.format(start + id * Times.SECOND),
                    "card",
                    "card %030d".formatted(id)))
        .gather(Gatherers.windowFixed(20_000))
        .forEach(rows -> patiently().untilAsserted(() -> admin.write("sales", Body.json(rows))));
    Map<String, ?> keys = Map.of("entity", 1, "entities", Map.of("merchant", 9));
    // Each from a team of its own, since one team's would share a single evaluation.
    List<HttpRequest> scores =
        IntStream.range(0, 48)
            .mapToObj(
                n -> Map.of("name", "crowd" + n, "team", "crowd" + n, "roles", List.of("scorer")))
            .map(holder -> ask("/v1/tokens", holder).required("token").asString())
            .map(
                token ->
                    HttpRequest.newBuilder(
                            URI.create(CLUSTER.nodes().urls().getFirst() + "/v1/models/both/score"))
                        .header("Authorization", "Bearer " + token)
                        .POST(HttpRequest.BodyPublishers.ofByteArray(Json.bytes(keys)))
                        .build())
            .toList();

    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var answers =
          scores.stream()
              .map(score -> http.sendAsync(score, HttpResponse.BodyHandlers.ofString()))
              .toList();
      assertThat(answers.stream().map(answer -> answer.join().body()).distinct())
          .as("scores refused as too heavy")
          .anyMatch(body -> body.contains("many different values"));
    }
    patiently().untilAsserted(() -> ask("/v1/models/both/score", keys));
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void decisionsThatMayHaveGoneWithADiskAreAudited() {
    LocalCluster nodes = CLUSTER.nodes();
    Request score =
        Request.post("/v1/models/plain/score", Body.json(Map.of("entity", 1)))
            .onlyTo(URI.create(nodes.node("n3").url()));
    patiently().until(() -> admin.send(score).succeeded());
    nodes.kill("n3");
    Folders.delete(Path.of(nodes.node("n3").dataDir()));
    nodes.launch("n3");
    patiently().until(() -> admin.send(score).succeeded());

    await("the audit log after a lost disk")
        .atMost(Duration.ofSeconds(10))
        .until(() -> admin.get("/v1/audit").findValuesAsString("action").contains("unclean_stop"));
  }

  private static Body fee(int borrower, int amount) {
    return Body.json(List.of(Map.of("borrower", borrower, "id", 1, "at", AT, "amount", amount)));
  }

  private static JsonNode ask(String path, Object body) {
    return admin.send(Request.post(path, Body.json(body)).withTimeout(PATIENCE)).orThrow().json();
  }

  private static ConditionFactory patiently() {
    return await().atMost(PATIENCE).pollInSameThread().ignoreExceptions();
  }
}
