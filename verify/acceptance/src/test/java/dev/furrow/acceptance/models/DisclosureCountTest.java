package dev.furrow.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.acceptance.Owner;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Each copy that answers logs a disclosure, so only with one copy is their number exact. */
class DisclosureCountTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);

  @Test
  void eachCallLeavesExactlyOne() {
    Owner owner = Owner.of(CLUSTER);
    try (FurrowClient admin = owner.client()) {
      owner.apply(
          """
          sources:
            - {name: payments, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
               complete_from: 2020-01-01T00:00:00Z, fields: {amount: long}, readers: []}
          views:
            - {name: spend, version: 1, team: cards, source: payments, features: {n: {agg: count, window: 1d}}}
            - {name: form, version: 1, team: cards, readers: [], inputs: {debts: long}, features: {owed: {expr: debts}}}
          """);
      Object row = Map.of("borrower", 7, "id", 1, "at", "2021-01-01T00:00:00Z", "amount", 1);
      admin.post("/v1/sources/payments/events", List.of(row));
      owner.promote("spend", ModelFixture.model("spend@v1:n"));
      owner.promote("outside", "features: ['spend@v1:n']\nmodel: {kind: external}");
      owner.promote("form", ModelFixture.model("form@v1:owed"));
      admin.post(
          "/v1/models/form/score",
          Map.of("entity", 7, "durable", true, "inputs", Map.of("debts", 1)));
      JsonNode decision =
          admin.post("/v1/models/spend/score", Map.of("entity", 7, "durable", true));
      Object token =
          Map.of("name", "analyst", "team", "cards", "roles", List.of("reader", "scorer"));
      askInEveryWay(admin.post("/v1/tokens", token).path("token").asString(), decision);

      Object search = Map.of("entity", 7, "caller", "analyst");
      await()
          .during(Duration.ofSeconds(1))
          .untilAsserted(
              () ->
                  assertThat(admin.post("/v1/disclosures/search", search).findValuesAsString("way"))
                      .containsExactlyInAnyOrder(
                          "read",
                          "read",
                          "score",
                          "score",
                          "score",
                          "history",
                          "decision",
                          "training_set",
                          "explanation"));
    }
  }

  private static void askInEveryWay(String token, JsonNode decision) {
    JsonNode then = decision.get("as_of");
    List<String> features = List.of("spend@v1:n");
    Object keys = Map.of("borrower", List.of(7));
    Object labels = List.of(Map.of("borrower", 7, "event_time", then));
    try (FurrowClient analyst = FurrowClient.connect(CLUSTER.nodes().urls().getFirst(), token)) {
      analyst.post("/v1/read", Map.of("entity", 7, "features", features, "as_of", then));
      analyst.post("/get-online-features", Map.of("entities", keys, "features", features));
      analyst.post("/v1/models/spend/score", Map.of("entity", 7, "include_features", true));
      analyst.post("/v1/models/outside/score", Map.of("entity", 7));
      analyst.post("/get-online-features", Map.of("entities", keys, "feature_service", "spend"));
      analyst.post("/v1/history", Map.of("entity", 7, "target", "payments"));
      analyst.post("/v1/decisions/search", Map.of("model", "form"));
      Body order = Body.json(Map.of("features", features, "snapshot", then, "labels", labels));
      analyst.send(Request.post("/v1/training-sets/rows", order)).orThrow();
      analyst.get("/v1/decisions/" + decision.get("decision_id").asString());
    }
  }
}
