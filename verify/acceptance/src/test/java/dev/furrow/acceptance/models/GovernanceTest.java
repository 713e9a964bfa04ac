package dev.furrow.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.acceptance.Cli;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Promotion;
import dev.furrow.client.Request;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What a compliance team relies on. */
class GovernanceTest extends ModelFixture {
  private static final String SECRET = "078051120";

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

  @Test
  void aDraftOpensNothingThatItsAuthorMayNotRead() {
    String source =
        "sources: [{name: wages, team: hr, entity: borrower, id: id, time: at, fields: {pay: long}, watermark: caught_up,"
            + " complete_from: 2020-01-01T00:00:00Z, readers: [payroll]}]\n";
    String view =
        "views: [{name: %s, version: 1, team: %s, source: %s, readers: %s, features: {n: {agg: count, window: 1d}}}]";
    owner.apply(source + view.formatted("private", "hr", "payments", "[]"));
    String paid = view.formatted("paid", "hr", "wages", "'*'");
    try (FurrowClient outsider = connect(token("drafter", "outsiders", "reader"));
        FurrowClient insider = connect(token("clerk", "payroll", "reader"))) {
      assertFails(
          ErrorCode.FORBIDDEN,
          "may not read wages",
          () -> tryDraft(outsider, "paid", source.replace("[payroll]", "'*'") + paid));
      assertFails(
          ErrorCode.BAD_INPUT,
          "can't add or change a source",
          () -> tryDraft(outsider, "paid", (source + paid).replace("team: hr", "team: outsiders")));
      assertFails(
          ErrorCode.FORBIDDEN,
          "may not read private@v1",
          () -> tryDraft(outsider, "private", view.formatted("private", "hr", "payments", "'*'")));
      assertFails(
          ErrorCode.BAD_INPUT,
          "can't change its team",
          () ->
              tryDraft(
                  outsider, "private", view.formatted("private", "outsiders", "payments", "[]")));
      tryDraft(insider, "paid", source + paid);
    }
    assertThat(
            owner
                .client()
                .post("/v1/disclosures/search", Map.of("target", "wages"))
                .findValuesAsString("caller"))
        .containsExactly("clerk");
  }

  private static void tryDraft(FurrowClient client, String view, String draft) {
    JsonNode now =
        owner
            .client()
            .post("/v1/training-sets", Map.of("features", List.of("private@v1:n")))
            .get("snapshot");
    Object order =
        Map.of(
            "features", List.of(view + "@v1:n"),
            "definitions", List.of(Map.of("name", "draft.yaml", "text", draft)),
            "snapshot", now,
            "labels", List.of(Map.of("borrower", 424_242, "event_time", now)));
    client.send(Request.post("/v1/training-sets/rows", Body.json(order))).orThrow();
  }

  private static JsonNode loadApplicants(FurrowClient client, String ssn) {
    Object range =
        Map.of(
            "target",
            "applicants@v1",
            "from",
            "2020-01-01T00:00:00Z",
            "to",
            "2020-01-02T00:00:00Z");
    String load = "/v1/loads/" + client.post("/v1/loads", range).get("id");
    client.post(
        load + "/rows",
        IntStream.range(0, 100)
            .mapToObj(
                i ->
                    Map.of(
                        "borrower",
                        i,
                        "at",
                        "2020-01-01T00:00:00Z",
                        "ssn",
                        ssn,
                        "income",
                        7_000 + i))
            .toList());
    return client.post(load + "/publish", Map.of("rows", 100));
  }

  @Test
  void restrictedValuesGoOnlyToTheirReadersAndAreLogged() {
    String applicants =
        "views: [{name: applicants, version: 1, team: kyc, entity: borrower, time: at, features: {ssn: string, income: long}, max_lag: 36500d, readers: %s}]";
    owner.apply(applicants.formatted("[cards, ads]"));
    owner.apply(
        """
        views:
          - {name: means, version: 1, team: cards, uses: {income: "applicants@v1:income"}, features: {twice: {expr: "income * 2"}}}
          - {name: form, version: 1, team: cards, readers: [], inputs: {debts: long}, features: {owed: {expr: debts}}}
        """);
    FurrowClient admin = owner.client();
    loadApplicants(admin, SECRET);
    JsonNode load = loadApplicants(admin, "retracted");
    owner.promote("means", model("means@v1:twice"));
    owner.promote("outside", "features: ['means@v1:twice']\nmodel: {kind: external}");
    owner.promote("form", model("form@v1:owed"));
    Object form = Map.of("entity", 7, "durable", true, "inputs", Map.of("debts", 1));
    admin.post("/v1/models/form/score", form);
    JsonNode decision = admin.post("/v1/models/means/score", Map.of("entity", 7, "durable", true));
    JsonNode then = decision.get("as_of");
    List<String> twice = List.of("means@v1:twice");
    Object keys = Map.of("borrower", List.of(7));
    Object labels = List.of(Map.of("borrower", 7, "event_time", then));
    List<Request> calls =
        List.of(
            post("/v1/read", Map.of("entity", 7, "features", twice, "as_of", then)),
            post("/get-online-features", Map.of("entities", keys, "features", twice)),
            post("/v1/models/means/score", Map.of("entity", 7, "include_features", true)),
            post("/v1/models/outside/score", Map.of("entity", 7)),
            post("/get-online-features", Map.of("entities", keys, "feature_service", "means")),
            post("/v1/history", Map.of("entity", 7, "target", "applicants@v1")),
            post("/v1/decisions/search", Map.of("model", "form")),
            post(
                "/v1/training-sets/rows",
                Map.of("features", twice, "snapshot", then, "labels", labels)),
            Request.get("/v1/decisions/" + decision.get("decision_id").asString()));

    assertFails(
        ErrorCode.REFUSED, "team cards must stay", () -> owner.apply(applicants.formatted("[]")));
    owner.apply(applicants.formatted("[cards]"));
    try (FurrowClient ads = connect(token("campaigns", "ads", "reader", "scorer"));
        FurrowClient cards = connect(token("analyst", "cards", "reader", "scorer"))) {
      List<String> ways =
          List.of(
              "read",
              "read",
              "score",
              "score",
              "score",
              "history",
              "decision",
              "training_set",
              "explanation");
      assertThat(ways).hasSameSizeAs(calls);
      for (int i = 0; i < calls.size(); i++) {
        Request call = calls.get(i);
        assertFails(ErrorCode.FORBIDDEN, "may not read", () -> ads.send(call).orThrow());
        // A caller of its own, so that no other call's entry can pass for this one's.
        try (FurrowClient caller = connect(token("analyst" + i, "cards", "reader", "scorer"))) {
          caller.send(call).orThrow();
        }
      }
      for (int key = 0; key < 100; key++) {
        assertThat(
                ads.post("/v1/models/means/score", Map.of("entity", key, "durable", true))
                    .get("score")
                    .asInt())
            .isEqualTo(14_000 + 2 * key);
      }
      JsonNode history = ads.post("/v1/history", Map.of("entity", 7));
      assertThat(history.toString())
          .doesNotContain(SECRET)
          .contains("\"withheld\":[\"applicants@v1\"]");
      assertThat(ads.post("/v1/decisions/search", Map.of("entity", 7)).toString())
          .doesNotContain("debts")
          .contains("means", "\"withheld\":[\"form\"]");
      assertThat(admin.get("/v1/loads/" + load.get("id")).toString()).contains(SECRET);
      assertThat(ads.get("/v1/loads/" + load.get("id")).toString()).doesNotContain(SECRET);
      onlyReadersSeeDeciles(ads, cards, then);

      Object search = Map.of("entity", 7, "caller", "analyst");
      for (int i = 0; i < calls.size(); i++) {
        assertDisclosed("analyst" + i, ways.get(i));
      }
      assertThat(admin.post("/v1/disclosures/search", Map.of("team", "ads")).get("disclosures"))
          .isEmpty();
      assertThat(cli.text("disclosures", "--target", "applicants@v1", "--caller", "admin"))
          .contains("load_report");
      assertThat(
              cards.post("/v1/disclosures/search", Map.of("target", "form@v1")).get("disclosures"))
          .hasSize(1);
      assertFails(
          ErrorCode.FORBIDDEN, "its own team", () -> cards.post("/v1/disclosures/search", search));
    }
  }

  private static void assertDisclosed(String caller, String way) {
    // A slow copy is raced against the other two, and each that answers logs it.
    int most = List.of("read", "score", "history").contains(way) ? 3 : 1;
    Object search = Map.of("entity", 7, "caller", caller);
    await()
        .untilAsserted(
            () ->
                assertThat(
                        owner
                            .client()
                            .post("/v1/disclosures/search", search)
                            .findValuesAsString("way"))
                    .as(caller)
                    .containsOnly(way)
                    .hasSizeBetween(1, most));
  }

  private static void onlyReadersSeeDeciles(FurrowClient ads, FurrowClient cards, JsonNode then) {
    owner.apply("gates: [{model: means, team: cards, checks: {drift: {max_psi: 1}}}]");
    Object holdout =
        IntStream.range(0, 100).mapToObj(i -> Map.of("borrower", i, "event_time", then)).toList();
    owner.client().post("/v1/models/means/versions/1/gate-runs", Map.of("holdout", holdout));
    owner.client().promote("means", Promotion.of(1).withAlias("second"));
    for (String page : List.of("", "/history", "/versions/1/gate-results")) {
      assertThat(cards.get("/v1/models/means" + page).findValuesAsString("title"))
          .contains("means@v1:twice");
      assertThat(ads.get("/v1/models/means" + page).findValuesAsString("title")).isEmpty();
    }
  }

  private static Request post(String path, Object body) {
    return Request.post(path, Body.json(body));
  }

  private static List<Integer> versions(Object parameters) {
    List<Integer> keys = IntStream.range(0, 200).boxed().toList();
    Object call =
        Map.of(
            "inputs",
            List.of(Map.of("name", "entity", "data", keys)),
            "outputs",
            List.of(Map.of("name", "version")),
            "parameters",
            parameters);
    return owner
        .client()
        .post("/v2/models/tried/infer", call)
        .at("/outputs/0/data")
        .valueStream()
        .map(JsonNode::asInt)
        .toList();
  }

  private static JsonNode scoreTried(int key) {
    return owner.client().post("/v1/models/tried/score", Map.of("entity", key));
  }

  @Test
  void aCanaryKeepsItsKeysAndReplaysAfterARollbackAndAWithdrawal() {
    owner.promote("tried", model("spend@v1:n"));
    owner.registerApproved("tried", model("spend@v2:total"));
    assertThat(cli.text("promote", "tried", 2, "--share", "25%"))
        .contains("v2 for 25% of keys, and v1 for the rest");
    List<Integer> picked = versions(Map.of());
    assertThat(Collections.frequency(picked, 2)).isBetween(30, 70);
    JsonNode ofCanary = scoreTried(picked.indexOf(2));
    JsonNode ofHolder = scoreTried(picked.indexOf(1));
    assertThat(List.of(ofHolder, ofCanary))
        .map(answer -> answer.get("version").asInt())
        .containsExactly(1, 2);
    assertThat(readiness("tried").at("/canary/version").asInt()).isEqualTo(2);
    assertThat(cli.text("status")).contains("0.25");
    Object both =
        Map.of(
            "feature_service",
            "tried",
            "entities",
            Map.of("borrower", List.of(picked.indexOf(1), picked.indexOf(2))));
    assertFails(
        ErrorCode.REFUSED,
        "other features",
        () -> owner.client().post("/get-online-features", both));

    cli.text("rollback", "tried");
    assertThat(versions(Map.of())).containsOnly(1);
    assertThat(cli.refusal("withdraw", "tried")).contains("--alias");
    assertThat(cli.text("withdraw", "tried", "--alias", "champion")).contains("is now withdrawn");
    assertFails(ErrorCode.REFUSED, "withdrawn", () -> scoreTried(1));
    assertThatThrownBy(() -> versions(Map.of())).hasMessageContaining("withdrawn");
    assertThat(cli.json("model", "show", "tried").get("aliases")).isEmpty();

    assertThat(versions(Map.of("as_of", ofCanary.get("as_of")))).isEqualTo(picked);
    assertThat(cli.text("explain", ofCanary.get("decision_id").asString()))
        .contains("made a canary");
    assertThat(cli.text("explain", ofHolder.get("decision_id").asString()))
        .contains("promoted")
        .doesNotContain("canary", "rolled back");
  }
}
