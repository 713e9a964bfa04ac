package dev.furrow.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.acceptance.Cli;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Promotion;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What a compliance team relies on. */
class GovernanceTest extends ModelFixture {
  private static String token(String name, String team, String... roles) {
    return owner
        .client()
        .post("/v1/tokens", Map.of("name", name, "team", team, "roles", roles))
        .get("token")
        .asString();
  }

  private static FurrowClient connect(String token) {
    return FurrowClient.connect(String.join(",", CLUSTER.nodes().urls()), token);
  }

  private static void assertFails(ErrorCode code, String text, ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasMessageContaining(text)
        .isInstanceOfSatisfying(FurrowException.class, e -> assertThat(e.code()).isEqualTo(code));
  }

  @Test
  void aPolicyIsMeasuredByItsOwnTeamUnderItsOwnRules() {
    List<?> payments =
        IntStream.range(1_000, 1_100)
            .mapToObj(i -> Map.of("borrower", i, "id", i, "at", Instant.now(), "amount", i))
            .toList();
    JsonNode at = owner.client().post("/v1/sources/payments/events", payments).get("accepted_at");
    List<?> rows =
        IntStream.range(0, 100)
            .mapToObj(
                i ->
                    Map.of(
                        "borrower",
                        1_000 + i,
                        "event_time",
                        at,
                        "label",
                        i / 50,
                        "sex",
                        "s" + i % 2))
            .toList();
    Object few = Map.of("holdout", rows.subList(49, 51));
    owner.client().register("name: floored\nteam: cards\n" + model("spend@v1:total"));
    String gate =
        "gates: [{model: floored, team: cards, checks: {auc: {min: 0.5}}, holdout: {min_entities: 1, min_each: 1%s}}]";
    String runs = "/v1/models/floored/versions/1/gate-runs";
    try (FurrowClient author = connect(token("author", "cards", "model_owner"));
        FurrowClient risk = connect(token("validator", "risk", "approver"))) {
      owner.apply(gate.formatted(""));
      owner.apply(gate.formatted(", digest: " + author.post(runs, few).at("/results/0/holdout")));
      owner.apply(
          "policies: [{name: floor, run_by: risk, checks: {auc: {min: 0.9}, adverse_impact: {column: sex, threshold: 1050}}}]");

      JsonNode small = risk.post(runs, few);
      assertThat(small.get("objections"))
          .as("the gate's pinned digest still holds")
          .hasSize(2)
          .allSatisfy(why -> assertThat(why.asString()).contains("policy floor", "too small"));
      assertThat(cli.refusal("promote", "floored", 1)).contains("policy floor: check auc failed");
      risk.post(runs, Map.of("holdout", rows));
      assertThat(author.post(runs, few).get("results")).hasSize(1);
      assertThat(cli.text("gate", "show", "floored", 1)).contains("pass  auc of policy floor");
      author.promote("floored", Promotion.of(1));
    } finally {
      owner.apply("policies: [{name: floor, retired: true}]");
    }
  }

  @Test
  void aTokenExpires() {
    String lasting =
        cli.text(
                "tokens",
                "create",
                "lasting",
                "--team",
                "t",
                "--roles",
                "reader",
                "--expires",
                "90d")
            .strip();
    Object order =
        Map.of("name", "brief", "team", "t", "roles", List.of("reader"), "expires", "1s");
    String brief = owner.client().post("/v1/tokens", order).get("token").asString();
    Cli expiring = cli.with("FURROW_TOKEN", brief);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> expiring.run("tokens", "whoami").err().contains("expired"));
    assertThat(cli.with("FURROW_TOKEN", lasting).text("tokens", "whoami")).contains("lasting");
  }
}
