package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Long batch work on nodes of two cores leaves room for other batch work. Each has half of the
 * shards.
 */
class BatchThreadsTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      TestCluster.of(
          LocalCluster.Options.defaults()
              .nodes(2)
              .copies(1)
              .shards(32)
              .jvmOptions(List.of("-Xmx512m", "-XX:ActiveProcessorCount=2")));

  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final int BORROWERS = 48;
  private static final int BUSY = 6;
  private static final int COUNTS = 4;
  private static final long START = Times.wallClock() - Times.DAY;

  private static FurrowClient client;

  @BeforeAll
  static void fill() {
    Owner owner = Owner.of(CLUSTER);
    client = owner.client();
    String sums =
        IntStream.range(0, 200)
            .mapToObj(
                i ->
                    "s%d: {agg: sum, of: amount, where: 'amount > %d', window: 30d}"
                        .formatted(i, i))
            .collect(Collectors.joining(", "));
    String counts =
        IntStream.range(0, COUNTS)
            .mapToObj(
                i ->
                    "n%d: {agg: count_distinct, of: shop, latest_per: amount, window: %dd}"
                        .formatted(i, 2 + i))
            .collect(Collectors.joining(", "));
    owner.apply(
        """
        sources:
          - {name: visits, team: cards, entity: k, id: id, time: at, watermark: caught_up,
             complete_from: 2020-01-01T00:00:00Z, fields: {shop: string, amount: long}}
        views:
          - {name: shops, version: 1, team: cards, source: visits,
             features: {n: {agg: count_distinct, of: shop, window: 30d}, %s}}
          - {name: costly, version: 1, team: cards, source: visits, features: {%s}}
        """
            .formatted(sums, counts));
    for (int borrower = 0; borrower < BORROWERS; borrower++) {
      int k = borrower;
      client.write(
          "visits",
          Body.json(
              IntStream.range(0, k < BUSY ? 40_000 : 4_000).mapToObj(i -> visit(k, i)).toList()));
    }
  }

  @Test
  void aTrainingCallHoldsUpNobodyAndEndsWithItsCaller() {
    Object analyst = Map.of("name", "analyst", "team", "analysts", "roles", List.of("reader"));
    String token = client.post("/v1/tokens", analyst).path("token").asString();
    HttpRequest large =
        HttpRequest.newBuilder(
                URI.create(CLUSTER.nodes().urls().getFirst() + "/v1/training-sets/rows"))
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(Json.bytes(order(100_000))))
            .build();
    HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    try {
      var training = http.sendAsync(large, HttpResponse.BodyHandlers.ofString());
      await().atMost(PATIENCE).until(() -> analystsSeconds() > 3 || training.isDone());
      assertThat(training.thenApply(HttpResponse::body)).isNotDone();

      Load patch = client.begin(LoadRequest.patch("visits"));
      patch.stage(Body.json(List.of(visit(0, 0))));
      patch.publish();
      client.send(Request.post("/v1/training-sets/rows", Body.json(order(1)))).orThrow();
      assertThat(training).isNotDone();
    } finally {
      http.shutdownNow();
    }

    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              double before = analystsSeconds();
              Thread.sleep(Duration.ofSeconds(1));
              return analystsSeconds() == before;
            });
  }

  @Test
  void rowsAreStagedWhileTheNightlyJobRuns() {
    Load patch = client.begin(LoadRequest.patch("visits"));
    Body row = Body.json(List.of(visit(0, 0)));
    patch.stage(row);

    CompletableFuture<Response> nightly =
        client.sendAsync(
            Request.post("/v1/nightly", Body.json(Map.of())).withTimeout(PATIENCE.multipliedBy(5)));
    await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofMillis(10))
        .until(() -> metric("furrow_upkeep_jobs") > 1);
    for (int call = 0; call < 5; call++) {
      patch.stage(row);
    }

    assertThat(nightly).isNotDone();
    nightly.join().orThrow();
  }

  private static Map<String, Object> visit(int borrower, int id) {
    String at = Times.format(START + id * Times.SECOND);
    return Map.of("k", borrower, "id", id, "at", at, "shop", "a shop, number " + id, "amount", id);
  }

  /**
   * No label shares work with another: each chooses among all the visits of a busy borrower, once
   * for each window. So 100,000 of them take many minutes, and only their caller can end that call.
   */
  private static Map<String, Object> order(int count) {
    List<String> features = IntStream.range(0, COUNTS).mapToObj(i -> "costly@v1:n" + i).toList();
    String snapshot =
        client.post("/v1/training-sets", Map.of("features", features)).path("snapshot").asString();
    long end = Times.parse(snapshot);
    List<?> labels =
        IntStream.range(0, count)
            .mapToObj(i -> Map.of("k", i % BUSY, "event_time", Times.format(end - i)))
            .toList();
    return Map.of("features", features, "snapshot", snapshot, "labels", labels);
  }

  private static double analystsSeconds() {
    return metric("furrow_team_busy_seconds_total{team=\"analysts\"}");
  }

  private static double metric(String series) {
    return CLUSTER.nodes().urls().stream()
        .flatMap(url -> client.send(Request.get("/metrics").onlyTo(URI.create(url))).text().lines())
        .filter(line -> line.startsWith(series + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
        .sum();
  }
}
