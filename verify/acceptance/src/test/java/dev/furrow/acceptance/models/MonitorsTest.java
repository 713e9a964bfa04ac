package dev.furrow.acceptance.models;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.FurrowClient;
import dev.furrow.client.Promotion;
import dev.furrow.client.Request;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Monitors, on real traffic. */
class MonitorsTest extends ModelFixture {
  private static final int BORROWERS = 600;

  private static JsonNode pay(int id, int extra) {
    return owner
        .client()
        .post(
            "/v1/sources/payments/events",
            IntStream.range(0, BORROWERS)
                .mapToObj(
                    i ->
                        Map.of(
                            "borrower",
                            i,
                            "id",
                            id,
                            "at",
                            Instant.now().minusSeconds(60),
                            "amount",
                            i + extra))
                .toList())
        .get("accepted_at");
  }

  private static void scoreEveryone() {
    IntStream.range(0, BORROWERS)
        .forEach(
            i ->
                owner
                    .client()
                    .score(ScoreRequest.of("watched", EntityKey.of(i * 367L % BORROWERS))));
  }

  private static JsonNode monitor() {
    return owner.client().get("/v1/monitors").at("/monitors/0");
  }

  private static JsonNode awaitMonitor(Predicate<JsonNode> condition) {
    return await().atMost(Duration.ofMinutes(2)).until(MonitorsTest::monitor, condition);
  }

  private static void awaitStatus(String status) {
    awaitMonitor(monitor -> monitor.get("status").asString().equals(status));
  }

  private static List<String> moves() {
    return owner
        .client()
        .get("/v1/models/watched/history")
        .get("moves")
        .valueStream()
        .map(move -> move.get("kind").asString())
        .toList();
  }

  @Test
  void driftEndsACanaryOrRollsAHolderBackOnceThoughTheLeaderDies() {
    FurrowClient client = owner.client();
    JsonNode then = pay(1, 0);
    owner.apply(
        """
        gates: [{model: watched, team: cards, checks: {auc: {min: 0.6}}}]
        monitors:
          - {name: live, model: watched, team: cards, every: 1s, window: 1h, on_fail: rollback,
             checks: {drift: {max_psi: 0.5, max_score_psi: 0.5}, null_rate: {max_increase: 0.1}, shadow: {max_shift: 1}}}
        """);
    Object holdout =
        IntStream.range(0, BORROWERS)
            .mapToObj(i -> Map.of("borrower", i, "event_time", then, "label", 2 * i / BORROWERS))
            .toList();
    for (int version = 1; version <= 3; version++) {
      client.register("name: watched\nteam: cards\n" + model("spend@v1:total"));
      client.post(
          "/v1/models/watched/versions/" + version + "/gate-runs", Map.of("holdout", holdout));
    }
    String outsider =
        client
            .post("/v1/tokens", Map.of("name", "ads", "team", "ads", "roles", List.of("approver")))
            .get("token")
            .asString();
    try (FurrowClient other = FurrowClient.connect(CLUSTER.nodes().urls().getFirst(), outsider)) {
      other.post("/v1/models/watched/versions/3/gate-runs", Map.of("holdout", holdout));
    }
    assertThat(client.get("/v1/audit?subject=watched").get("entries"))
        .filteredOn(entry -> entry.get("action").asString().equals("keep_baseline"))
        .extracting(entry -> entry.get("author").asString())
        .containsExactly("admin", "admin", "admin");
    awaitStatus("idle");
    client.promote("watched", Promotion.of(1));
    client.promote("watched", Promotion.of(2));
    assertThat(awaitMonitor(one -> one.at("/results/0/version").asInt(0) == 2).toString())
        .contains("unmeasured", "needs 100 live requests");
    cli.text("promote", "watched", 3, "--share", "50%");
    scoreEveryone();
    JsonNode both =
        awaitMonitor(
            one ->
                one.at("/results/0/requests").asInt(0) + one.at("/results/3/requests").asInt(0)
                    >= BORROWERS);
    assertThat(both.get("status").asString()).isEqualTo("passing");
    assertThat(both.at("/results/3/requests").asInt()).as("only the canary keys").isLessThan(450);

    pay(2, 10_000);
    scoreEveryone();
    awaitMonitor(one -> one.at("/results/0/action").asString("").contains("once already"));
    assertThat(moves()).containsExactly("promote", "promote", "canary", "end_canary");

    client.promote("watched", Promotion.of(3));
    scoreEveryone();
    String leader = RegistryLeader.of(client);
    CLUSTER.nodes().kill(leader);
    CLUSTER.nodes().startMissing();
    scoreEveryone();
    awaitMonitor(one -> one.toString().contains("rolled back to version 2"));
    scoreEveryone();
    awaitStatus("failing");
    assertThat(moves())
        .containsExactly("promote", "promote", "canary", "end_canary", "promote", "rollback");
    assertThat(client.score(ScoreRequest.of("watched", EntityKey.of(1))).version()).isEqualTo(2);
    assertThat(cli.text("monitors", "--model", "watched"))
        .contains("failing", "the PSI of the score");
    assertThat(cli.text("model", "history", "watched")).contains("(monitor live)");
    assertThat(new String(client.send(Request.get("/metrics")).body(), UTF_8))
        .containsPattern("furrow_monitor_failing\\{.*monitor=\"live\".*} 1")
        .containsPattern("furrow_monitor_rolled_back\\{.*} 1");
  }
}
