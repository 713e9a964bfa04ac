package dev.furrow.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.acceptance.Cli;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Promotion;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Plans that CI can read, descriptions and retirement. */
class DefinitionsInGitTest extends ModelFixture {
  @Test
  void aReaderOfAnyTeamLearnsWhatWouldChangeAndChangesNothing() {
    String text =
        """
        sources:
          - {name: fees, team: cards, entity: borrower, id: id, time: at, feed: batch, max_lag: %s,
             description: Fees, fields: {amount: {type: long, description: In cents}}}
        views:
          - {name: fees, version: 1, team: cards, source: fees, features: {n: {agg: count, window: 1d, description: "%s"}%s}}
        gates: [{model: planned, team: cards, checks: {auc: {min: %s}}}]
        """;
    cli.write("old.yaml", text.formatted("1d", "=How many", "", 0.7));
    cli.write("new.yaml", text.formatted("2d", "", ", m: {agg: count, window: 2d}", 0.6));
    cli.write(
        "bad.yaml", text.formatted("1d", "", ", m: {agg: sum, of: nothing, window: 2d}", 0.7));
    cli.text("apply", "old.yaml");
    Cli ci =
        cli.with(
            "FURROW_TOKEN",
            cli.text("tokens", "create", "ci", "--team", "ci", "--roles", "reader").strip());

    assertThat(ci.json("apply", "old.yaml", "--dry-run", "--exit-code").get("diff")).isEmpty();
    Cli.Result plan = ci.run("apply", "new.yaml", "--dry-run", "--exit-code", "--json");
    assertThat(plan.exitCode()).as(plan.toString()).isEqualTo(3);
    assertThat(Json.MAPPER.readTree(plan.out()).get("diff"))
        .isEqualTo(
            Json.MAPPER.readTree(
                """
            [{"object": "fees", "key": "max_lag", "old": "1d", "new": "2d"},
             {"object": "fees@v1", "key": "features.m", "old": null, "new": {"agg": "count", "window": "2d"}},
             {"object": "fees@v1", "key": "features.n.description", "old": "=How many", "new": null},
             {"object": "gate planned", "key": "checks.auc", "old": {"min": 0.7}, "new": {"min": 0.6}}]
            """));
    assertThat(ci.run("apply", "bad.yaml", "--dry-run", "--exit-code").exitCode()).isOne();
    assertThat(ci.refusal("apply", "new.yaml")).contains("lacks the role");
    assertThat(ci.text("catalog", "fees@v1")).contains("=How many");
    assertThat(ci.json("catalog").at("/descriptions/fees:amount").asString()).isEqualTo("In cents");
  }

  @Test
  void aModelsDescriptionIsEditedWithoutANewVersion() {
    String file = "name: told\nteam: cards\ndescription: %s\n" + model("spend@v1:n");
    assertThat(List.of("First", "Second", "Second"))
        .map(text -> owner.client().register(file.formatted(text)))
        .containsExactly(1, 1, 2);
    assertThat(owner.client().get("/v1/models/told").findValuesAsString("description"))
        .containsExactly("Second");
  }

  @Test
  void aRetiredSourceKeepsItsPastAndItsSilenceIsNoValue() {
    FurrowClient client = owner.client();
    String source =
        "sources: [{name: calls, team: cards, entity: borrower, id: id, time: at, watermark: caught_up, complete_from: 2020-01-01T00:00:00Z, retired: %s}]\n";
    String view =
        "views: [{name: calls, version: %d, team: cards, source: calls, features: {n: {agg: count, window: 1d}}%s}]";
    owner.apply(source.formatted(false) + view.formatted(1, ""));
    Body event =
        Body.json(List.of(Map.of("borrower", 1, "id", 1, "at", Instant.now().minusSeconds(9))));
    long then = client.write("calls", event).acceptedAt();
    owner.promote("caller", model("calls@v1:n"));
    owner.promote("caller", model("spend@v1:n"));
    assertThatThrownBy(() -> owner.apply(source.formatted(true)))
        .hasMessageContaining("caller version 1 pins it");
    client.post("/v1/models/caller/withdraw", Map.of("alias", "champion"));
    owner.apply(source.formatted(true) + view.formatted(1, ", retired: true"));

    List<ThrowingCallable> refused =
        List.of(
            () -> client.write("calls", event),
            () -> client.post("/v1/loads", Map.of("target", "calls", "kind", "patch")),
            () -> client.post("/v1/views/calls@v1/resume", Map.of()),
            () -> client.promote("caller", Promotion.of(1)),
            () -> owner.registerApproved("caller", model("calls@v1:n")),
            () -> owner.apply(view.formatted(2, "")));
    refused.forEach(call -> assertThatThrownBy(call).hasMessageContaining("is retired"));
    Map<String, Object> read =
        new HashMap<>(Map.of("entity", 1, "features", List.of("calls@v1:n")));
    await()
        .until(
            () ->
                client
                    .post("/v1/read", read)
                    .at("/values/0/status")
                    .asString()
                    .equals("not_available"));
    read.put("event_time", Times.format(then));
    assertThat(client.post("/v1/read", read).at("/values/0").toString())
        .contains("\"value\":1,")
        .doesNotContain("degraded");

    owner.apply(source.formatted(false) + view.formatted(1, ", retired: false"));
    client.write("calls", event);
    cli.text(
        "gaps",
        "close",
        client.get("/v1/gaps?target=calls").at("/gaps/0/id"),
        "--reason",
        "None came");
    client.promote("caller", Promotion.of(1));
  }
}
