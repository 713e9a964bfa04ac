package dev.furrow.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.acceptance.Cli;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Promotion;
import dev.furrow.client.Score;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ReasonCode;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The reasons that a declined borrower is owed. */
class ReasonsTest extends ModelFixture {
  private static final String MANIFEST =
      """
      features:
        - {name: a, ref: "form@v1:x"}
        - {name: b, ref: "form@v1:y"}
        - "form@v1:z"
        - {name: home, ref: "form@v1:housing", categories: [owner, tenant, none]}
      model: {kind: linear, weights: [1, 2, -1, 3], missing: 5}
      """;
  private static final String REASONS =
      """
      reasons:
        baseline: {a: 1, b: null, "form@v1:z": true, home: tenant}
        codes: {TIED_FIRST: [home], A_TIE: [a], BOTH: [a, b], HELPS: ["form@v1:z"]}
        adverse: %s
      """;

  @BeforeAll
  static void defineForm() {
    owner.apply(
        """
        views:
          - {name: form, version: 1, team: cards, inputs: {a: double, b: double, c: double, home: string},
             features: {x: {expr: a}, y: {expr: b}, z: {expr: c}, housing: {expr: home}}}
          - {name: private, version: 1, team: cards, readers: [], source: payments, features: {n: {agg: count, window: 1d}}}
        """);
  }

  private static ScoreRequest request(String model, double a, double b, double c) {
    return ScoreRequest.of(model, EntityKey.of(1))
        .withInputs(Map.of("a", a, "b", b, "c", c, "home", "none"));
  }

  @Test
  void adverseReasonsComeLargestFirstAndAreKeptAndReplayed() {
    FurrowClient client = owner.client();
    owner.promote("declines", MANIFEST + REASONS.formatted("higher"));
    ScoreRequest request = request("declines", 4, 7, 3);
    List<ReasonCode> all =
        List.of(
            new ReasonCode("BOTH", 7), new ReasonCode("TIED_FIRST", 3), new ReasonCode("A_TIE", 3));
    assertThat(client.score(request).reasons()).isNull();
    assertThat(client.score(request.withReasons(4)).reasons()).isEqualTo(all);
    Score first = client.score(request.withReasons(2));
    assertThat(first.reasons()).isEqualTo(all.subList(0, 2));

    owner.promote("declines", MANIFEST + REASONS.formatted("lower"));
    assertThat(client.score(request.withReasons(4)).reasons())
        .containsExactly(new ReasonCode("HELPS", -2));
    assertThat(client.score(request.withReasons(4).replaying(first.asOf())).reasons())
        .isEqualTo(all);
    JsonNode explained =
        await()
            .ignoreExceptions()
            .until(() -> client.get("/v1/decisions/" + first.decisionId()), Objects::nonNull);
    assertThat(explained.at("/decision/reasons").findValuesAsString("code"))
        .containsExactly("BOTH", "TIED_FIRST");
    assertThat(explained.get("reproduced").asBoolean()).isTrue();
    assertThat(cli.text("explain", first.decisionId())).contains("A_TIE");

    client.score(request);
    assertThatThrownBy(() -> owner.promote("declines", MANIFEST))
        .hasMessageContaining("has no `reasons`");
    assertThatThrownBy(() -> client.score(request.withReasons(-1)))
        .hasMessageContaining("from 0 to 100");
  }

  @Test
  void aTreeModelsWeightIsTheDifferenceOfTwoScores() {
    Path trees =
        Path.of("../../engine/scorers/src/test/resources/onnx/xgboost.onnx").toAbsolutePath();
    cli.write(
        "trees.yaml",
        """
        name: trees
        team: cards
        features: [{name: a, ref: "form@v1:x"}, {name: b, ref: "form@v1:y"}, {name: c, ref: "form@v1:z"}]
        model: {kind: onnx, file: "%s", output: probabilities, index: 1}
        reasons: {baseline: {a: 0, b: 0, c: 0}, codes: {A: [a], REST: [b, c]}, adverse: higher}
        """
            .formatted(trees));
    cli.text("model", "register", "trees.yaml");
    owner.apply("gates: [{model: trees, team: cards, checks: {recorded: [review]}}]");
    FurrowClient client = owner.client();
    client.post(
        "/v1/models/trees/versions/1/gate-results", Map.of("check", "review", "passed", true));
    client.promote("trees", Promotion.of(1));
    Random random = new Random(1);
    int given = 0;
    for (int round = 0; round < 50; round++) {
      double[] row = random.doubles(3, -3, 3).toArray();
      Score answer = client.score(request("trees", row[0], row[1], row[2]).withReasons(2));
      assertThat(answer.reasons())
          .isEqualTo(
              Stream.of(
                      new ReasonCode(
                          "A",
                          answer.score()
                              - client.score(request("trees", 0, row[1], row[2])).score()),
                      new ReasonCode(
                          "REST",
                          answer.score() - client.score(request("trees", row[0], 0, 0)).score()))
                  .filter(reason -> reason.weight() > 0)
                  .sorted(Comparator.comparingDouble(reason -> -reason.weight()))
                  .toList());
      given += answer.reasons().size();
    }
    assertThat(given).isGreaterThan(10);
  }

  @Test
  void weightsGoOnlyToWhoMayReadTheValues() {
    owner.promote(
        "discreet",
        model("private@v1:n")
            + "\nreasons: {baseline: {'private@v1:n': 1}, codes: {FEW: ['private@v1:n']}, adverse: lower}");
    Cli ads =
        cli.with(
            "FURROW_TOKEN",
            cli.text("tokens", "create", "ads", "--team", "ads", "--roles", "reader,scorer")
                .strip());
    assertThat(cli.text("score", "discreet", 1, "--reasons", 1, "--durable")).contains("FEW");
    assertThat(ads.refusal("score", "discreet", 1, "--reasons", 1))
        .contains("may not read")
        .doesNotContain("tokens create");
    assertThat(cli.json("decisions", "--model", "discreet").toString()).contains("FEW");
    assertThat(ads.json("decisions", "--model", "discreet").toString())
        .contains("answered")
        .doesNotContain("FEW");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "baseline: {a: 1}, codes: {X: [b]}, adverse: higher | to `baseline`",
        "baseline: {q: 1}, codes: {X: [q]}, adverse: higher | has no feature 'q'",
        "baseline: {home: 1}, codes: {X: [home]}, adverse: higher | categories",
        "baseline: {a: low}, codes: {X: [a]}, adverse: higher | expected a number",
        "baseline: {a: 1}, codes: {X: []}, adverse: higher | at least one",
        "baseline: {a: 1}, codes: {X: [a]} | 'adverse' is required"
      },
      quoteCharacter = '"')
  void aMistakeInTheManifestIsNamed(String reasons, String message) {
    assertThatThrownBy(
            () ->
                owner
                    .client()
                    .register(
                        "name: bad\nteam: cards\n%sreasons: {%s}".formatted(MANIFEST, reasons)))
        .hasMessageContaining(message);
  }
}
