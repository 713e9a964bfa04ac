package dev.furrow.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.acceptance.Owner;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** A change is made, and by the time of its retry it would be refused. */
class RetriedChangesTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);

  private static final String GATE = "gates: [{model: gated, team: cards, checks: {recorded: %s}}]";
  private static final String MODEL =
      "{name: handed, team: %s, features: ['asked@v1:a'], model: {kind: linear, weights: [1], missing: 0}}";

  private static Owner admin;
  private static FurrowClient owner;

  @BeforeAll
  static void connect() {
    admin = Owner.of(CLUSTER);
    admin.apply(
        "views: [{name: asked, version: 1, team: cards, inputs: {x: double}, features: {a: {expr: x}}}]");
    Object olga = Map.of("name", "olga", "team", "cards", "roles", List.of("model_owner"));
    owner =
        FurrowClient.connect(
            CLUSTER.nodes().urls().getFirst(),
            admin.client().post("/v1/tokens", olga).get("token").asString());
  }

  @AfterAll
  static void disconnect() {
    owner.close();
    admin.client().close();
  }

  @Test
  void anApplyGetsItsFirstAnswer() {
    Object files = List.of(Map.of("name", "gate.yaml", "text", GATE.formatted("[review]")));

    assertRetryGetsTheFirstAnswer(
        Request.post("/v1/apply", Body.json(Map.of("files", files))),
        () -> admin.apply(GATE.formatted("[review, load_test]")));
  }

  @Test
  void aRegistrationGetsItsFirstAnswer() {
    assertRetryGetsTheFirstAnswer(
        Request.post("/v1/models", Body.json(Map.of("text", MODEL.formatted("cards")))),
        () -> admin.client().register(MODEL.formatted("loans")));
  }

  @Test
  void aGateRunIsRecordedOnce() {
    admin.apply("gates: [{model: measured, team: cards, checks: {shadow: {}}}]");
    owner.register(MODEL.formatted("cards").replace("handed", "measured"));
    Request run = Request.post("/v1/models/measured/versions/1/gate-runs", Body.json(Map.of()));
    JsonNode first = owner.send(run).orThrow().json().get("results");

    assertThat(owner.send(run).orThrow().json().get("results")).hasSize(1).isEqualTo(first);
  }

  private static void assertRetryGetsTheFirstAnswer(Request change, Runnable meanwhile) {
    Request once = change.withIdempotencyKey(change.path());
    JsonNode first = owner.send(once).orThrow().json();
    meanwhile.run();

    assertThat(owner.send(once).json()).isEqualTo(first);
    assertThat(owner.send(change.withIdempotencyKey("another")).status()).isEqualTo(403);
  }
}
