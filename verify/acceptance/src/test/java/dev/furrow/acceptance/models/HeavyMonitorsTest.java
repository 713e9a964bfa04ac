package dev.furrow.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.acceptance.Owner;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Promotion;
import dev.furrow.client.Request;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Monitors of large requests and wide models, on a small heap. */
class HeavyMonitorsTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      TestCluster.of(LocalCluster.Options.defaults().nodes(1).jvmOptions(List.of("-Xmx384m")));

  private static final int REQUESTS = 5_000;
  private static final int FEATURES = 4_000;

  private static String repeated(String form) {
    return IntStream.range(0, FEATURES)
        .mapToObj(i -> form.replace("#", "" + i))
        .collect(Collectors.joining(", "));
  }

  private static JsonNode awaitMonitor(
      FurrowClient client, String model, Predicate<JsonNode> condition) {
    return await()
        .atMost(Duration.ofMinutes(5))
        .until(() -> client.get("/v1/monitors?model=" + model).at("/monitors/0"), condition);
  }

  private static int ask(FurrowClient client, String model, Map<String, ?> body) {
    return client
        .send(
            Request.lookup("/v1/models/" + model + "/score", EntityKey.of(1), Body.json(body))
                .onlyTo(URI.create(CLUSTER.nodes().urls().getFirst()))
                .withTimeout(Duration.ofMinutes(1)))
        .status();
  }

  @Test
  void aRunKeepsToItsMemory() {
    Owner owner = Owner.of(CLUSTER);
    try (FurrowClient client = owner.client()) {
      owner.apply(
          "views: [{name: wide, version: 1, team: cards, inputs: {x: double}, features: {%s}}]"
              .formatted(repeated("f#: {expr: x}")));
      owner.promote(
          "wide",
          "features: [%s]\nmodel: {kind: linear, weights: [%s], missing: 0}"
              .formatted(repeated("'wide@v1:f#'"), repeated("1")));
      Map<String, Object> form = new HashMap<>(Map.of("x", 1));
      IntStream.range(0, 800).forEach(i -> form.put("field_" + i, "v" + i));
      for (int key = 0; key < REQUESTS; key++) {
        assertThat(
                ask(
                    client,
                    "wide",
                    Map.of("entity", key, "inputs", form, "durable", key % 50 == 49)))
            .isEqualTo(200);
      }

      owner.apply(
          "monitors: [{name: wide, model: wide, team: forms, checks: {shadow: {}, null_rate: {max: 0}}}]");

      JsonNode monitor = awaitMonitor(client, "wide", one -> !one.get("results").isEmpty());
      assertThat(monitor.get("status").asString()).isEqualTo("passing");
      assertThat(monitor.at("/results/0/requests").asInt()).isGreaterThan(REQUESTS / 2);
    }
  }

  @Test
  void aLongRunHoldsUpNoOtherTeamAndWaitsIfItsNodeDies() {
    Owner owner = Owner.of(CLUSTER);
    try (FurrowClient client = owner.client()) {
      owner.apply(
          """
          sources:
            - {name: sales, team: cards, entity: merchant, id: id, time: at, watermark: event_time,
               complete_from: 2020-01-01T00:00:00Z, fields: {card: string}}
          views:
            - {name: shop, version: 1, team: cards, source: sales,
               features: {cards: {agg: count_distinct, of: card, window: 30d}}}
          """);
      Instant now = Instant.now();
      for (int from = 0; from < 200_000; from += 20_000) {
        client.write(
            "sales",
            Body.json(
                IntStream.range(from, from + 20_000)
                    .mapToObj(
                        i ->
                            Map.of(
                                "merchant",
                                1,
                                "id",
                                i,
                                "at",
                                now.minusSeconds(60 + i),
                                "card",
                                "card " + i))
                    .toList()));
      }
      int version = owner.registerApproved("busy", ModelFixture.model("shop@v1:cards"));
      client.heartbeat("sales", Times.wallClock());
      client.promote("busy", Promotion.of(version));
      // A stale request is refused at once, and yet takes long to replay.
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> ask(client, "busy", Map.of("entity", 1)) == 503);
      IntStream.range(0, REQUESTS).forEach(_ -> ask(client, "busy", Map.of("entity", 1)));
      owner.apply("monitors: [{name: busy, model: busy, team: cards, checks: {shadow: {}}}]");
      for (String team : List.of("fraud", "loans", "risk")) {
        owner.apply(
            "monitors: [{name: busy_%s, model: busy, team: %<s, checks: {shadow: {}}}]"
                .formatted(team));
      }

      owner.apply(
          "views: [{name: asked, version: 1, team: cards, inputs: {x: double}, features: {a: {expr: x}}}]");
      owner.promote("quiet", ModelFixture.model("asked@v1:a"));
      owner.apply(
          "monitors: [{name: quiet, model: quiet, team: ads, every: 1s, checks: {shadow: {}}}]");
      awaitMonitor(client, "quiet", one -> one.get("results").size() >= 3);
      assertThat(awaitMonitor(client, "busy", _ -> true).get("results")).isEmpty();

      CLUSTER.nodes().kill(CLUSTER.nodes().nodes().getFirst().name());
      CLUSTER.nodes().startMissing();
      assertThat(awaitMonitor(client, "busy", one -> one.has("trouble")).get("trouble").asString())
          .contains("never ended");
      assertThat(CLUSTER.cli().text("status")).contains("never ended");
    }
  }
}
