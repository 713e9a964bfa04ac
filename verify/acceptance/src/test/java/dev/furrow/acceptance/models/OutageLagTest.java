package dev.furrow.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.acceptance.Owner;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.Body;
import dev.furrow.client.Promotion;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** The lag that an outage leaves counts against no version. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OutageLagTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);

  private static final String EXCUSE = "the cluster itself was just interrupted";

  private static Owner owner;
  private static Map<String, String> refusals;

  /**
   * `visits` dies early. `logins` and `clicks` stop with the node. Then only `clicks` gets past the
   * outage, and still lags. All requests are made here, since an excuse runs out.
   */
  @BeforeAll
  static void interrupt() {
    owner = Owner.of(CLUSTER);
    define("payments", "borrower", "caught_up");
    define("sales", "merchant", "caught_up");
    define("logins", "borrower", "event_time");
    define("clicks", "borrower", "event_time");
    define("visits", "borrower", "event_time");
    serve("dead", "visits", "payments");
    long diedAt = Times.wallClock();
    serve("several", "logins", "sales");
    serve("gradual", "clicks", "payments");
    serve("gated", "payments", "sales");
    owner.registerApproved("gated", manifest("logins", "payments"));
    owner.apply("gates: [{model: gated, team: cards, checks: {shadow: {min_requests: 1}}}]");
    beat();
    score("gated").orThrow();
    awaitGateRunOn(1);

    awaitClock(diedAt + 12 * Times.SECOND);
    beat();
    restart();
    await().atMost(Duration.ofMinutes(1)).until(() -> score("gradual").text().contains(EXCUSE));
    long pastTheOutage = Times.wallClock() + Times.SECOND;
    await().atMost(Duration.ofMinutes(1)).until(() -> score("gated").succeeded());
    awaitClock(pastTheOutage + 7 * Times.SECOND);
    owner.client().heartbeat("clicks", pastTheOutage);
    refusals =
        Stream.of("gradual", "several", "dead")
            .collect(Collectors.toMap(model -> model, model -> score(model).text()));
  }

  @AfterAll
  static void disconnect() {
    owner.client().close();
  }

  @Test
  void aModelOfSeveralEntitiesIsExcused() {
    assertThat(refusals.get("several")).contains(EXCUSE);
  }

  @Test
  void aFeedIsExcusedUntilItHasCaughtUp() {
    assertThat(refusals.get("gradual")).contains(EXCUSE);
  }

  @Test
  void aFeedThatDiedBeforeTheRestartIsNotExcused() {
    assertThat(refusals.get("dead")).contains("visits is").doesNotContain(EXCUSE);
  }

  @Test
  void aCandidateIsExcusedThoughTheHolderAnswered() {
    JsonNode result = awaitGateRunOn(2);

    assertThat(result.get("evidence").asString()).contains("0 of 1 recent requests failed");
    assertThat(result.get("passed").asBoolean()).isTrue();
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void thatOutlastsARestart() {
    awaitGateRunOn(2);
    restart();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> score("several").text().contains("logins is"));

    assertThat(awaitGateRunOn(2).get("passed").asBoolean())
        .as("the gate after a second restart")
        .isTrue();
  }

  private static void restart() {
    CLUSTER.nodes().kill(CLUSTER.nodes().nodes().getFirst().name());
    // So that no earlier request can pass for one at the outage's end.
    awaitClock(Times.wallClock() + 3 * Times.SECOND);
    CLUSTER.nodes().startMissing();
  }

  private static void awaitClock(long time) {
    await().atMost(Duration.ofMinutes(1)).until(() -> Times.wallClock() > time);
  }

  private static void define(String source, String entity, String watermark) {
    owner.apply(
        """
        sources: [{name: %1$s, team: cards, entity: %2$s, id: id, time: at, watermark: %3$s, complete_from: 2020-01-01T00:00:00Z}]
        views: [{name: of_%1$s, version: 1, team: cards, source: %1$s, features: {n_%1$s: {agg: count, window: 1d}}}]
        """
            .formatted(source, entity, watermark));
  }

  private static String manifest(String source, String other) {
    return "features: ['of_%s@v1:n_%<s', 'of_%s@v1:n_%<s']\nmodel: {kind: linear, weights: [1, 1], missing: 0}"
        .formatted(source, other);
  }

  private static void serve(String model, String source, String other) {
    int version = owner.registerApproved(model, manifest(source, other));
    beat();
    if (source.equals("visits")) {
      owner.client().heartbeat(source, Times.wallClock());
    }
    owner.client().promote(model, Promotion.of(version));
  }

  private static void beat() {
    owner.client().heartbeat("logins", Times.wallClock());
    owner.client().heartbeat("clicks", Times.wallClock());
  }

  private static Response score(String model) {
    Body body = Body.json(Map.of("entity", 1, "entities", Map.of("merchant", 2)));
    return owner
        .client()
        .send(
            Request.lookup("/v1/models/" + model + "/score", EntityKey.of(1), body)
                .withTimeout(Duration.ofMinutes(1)));
  }

  private static JsonNode awaitGateRunOn(int requests) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(500))
        .until(
            () ->
                owner
                    .client()
                    .post("/v1/models/gated/versions/2/gate-runs", Map.of())
                    .at("/results/0"),
            result ->
                result.at("/metrics/requests").asInt(0) + result.at("/metrics/left_out").asInt(0)
                    >= requests);
  }
}
