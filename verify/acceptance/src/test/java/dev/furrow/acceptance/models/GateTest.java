package dev.furrow.acceptance.models;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import dev.furrow.acceptance.Cli;
import dev.furrow.acceptance.Owner;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Promotion;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Each bad model meets the same full gate, and is refused for its own reason. */
class GateTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(3);

  private static final String GATE =
      """
      gates:
        - model: %s
          team: cards
          checks:
            auc: {min: 0.70, max_drop: 0.01}
            ks: {min: 0.3}
            log_loss: {max: 0.6, max_drop: 0.02}
            brier: {max: 0.2}
            rmse: {max: 0.45}
            drift: {max_psi: 0.2, max_score_psi: 0.2}
            null_rate: {max_increase: 0.1}
            mismatch: {max: 0.02}
            shadow: {max_p99: 1s, max_shift: 0.1}
            adverse_impact: {column: region, threshold: 0.5}
            forbidden: ["bureau:postcode"]
            recorded: [{name: review, by: risk}]
      """;

  private static final Portfolio BOOK = new Portfolio();
  private static Owner owner;
  private static Cli reviewer;
  private static FurrowClient reviews;

  @BeforeAll
  static void promoteAGoodModel() {
    owner = Owner.of(CLUSTER);
    BOOK.loadInto(owner);
    owner.apply(GATE.formatted("credit"));
    String secret =
        owner
            .client()
            .post(
                "/v1/tokens", Map.of("name", "rita", "team", "risk", "roles", List.of("approver")))
            .get("token")
            .asString();
    reviewer = CLUSTER.cli().with("FURROW_TOKEN", secret);
    reviews = FurrowClient.connect(String.join(",", CLUSTER.nodes().urls()), secret);
    CLUSTER.cli().write("holdout.csv", BOOK.holdoutCsv());
    int first = good();
    for (int from = 0; from < Portfolio.BORROWERS; from += 50) {
      Futures.awaitAll(
          BOOK.borrowers.subList(from, from + 50).stream()
              .map(
                  b ->
                      owner
                          .client()
                          .sendAsync(
                              Request.score(ScoreRequest.of("credit", EntityKey.of(b.id())))))
              .toList());
    }
    await()
        .until(
            () ->
                owner
                        .client()
                        .post("/v1/decisions/search", Map.of("limit", 10_000))
                        .get("decisions")
                        .size()
                    >= Portfolio.BORROWERS);
    assertThat(failures(first)).isEmpty();
    owner.client().promote("credit", Promotion.of(first));
  }

  @AfterAll
  static void disconnect() {
    owner.client().close();
    reviews.close();
  }

  @Test
  void aGoodModelPassesOnceItIsMeasuredAndReviewed() {
    int version = good();
    assertThat(objections(version))
        .hasSize(11)
        .allMatch(reason -> reason.contains("has no result"));

    String report =
        CLUSTER.cli().text("gate", "run", "credit", version, "--holdout", "holdout.csv");
    assertThat(report)
        .contains("pass  auc", "800 holdout rows", "check review has no result")
        .doesNotContain("FAIL");
    assertThat(CLUSTER.cli().refusal("gate", "record", "credit", version, "review", "--pass"))
        .contains("only team risk");
    assertThat(reviewer.refusal("gate", "record", "credit", version, "auc", "--pass"))
        .contains("can't be recorded by hand");
    reviewer.text("gate", "record", "credit", version, "review", "--pass");

    assertThat(CLUSTER.cli().json("promote", "credit", version).get("version").asInt())
        .isEqualTo(version);
  }

  @Test
  void theAucIsThatOfTheBorrowersOwnValuesAndComesWithItsCurve() {
    ToDoubleFunction<Portfolio.Borrower> risk =
        b -> Portfolio.BIAS + -0.02 * b.score() + 0.03 * b.utilization() + 0.5 * b.latePayments();
    Map<Integer, List<Portfolio.Borrower>> byOutcome =
        BOOK.borrowers.stream().collect(Collectors.groupingBy(Portfolio.Borrower::defaulted));
    double rightlyRankedPairs =
        byOutcome.get(1).stream()
            .flatMapToDouble(
                bad ->
                    byOutcome.get(0).stream()
                        .mapToDouble(
                            fine ->
                                (1
                                        + Math.signum(
                                            risk.applyAsDouble(bad) - risk.applyAsDouble(fine)))
                                    / 2))
            .average()
            .orElseThrow();

    JsonNode auc =
        run(good())
            .get("results")
            .valueStream()
            .filter(result -> result.get("check").asString().equals("auc"))
            .findAny()
            .orElseThrow();

    assertThat(auc.at("/metrics/auc").asDouble()).isCloseTo(rightlyRankedPairs, within(1e-4));
    assertThat(auc.at("/charts/0/series")).hasSize(2);
    assertThat(auc.at("/charts/0/series/0/y").valueStream().map(JsonNode::asDouble).toList())
        .isSorted()
        .startsWith(0.0)
        .endsWith(1.0);
  }

  @Test
  void randomWeightsFailOnQuality() {
    String weights =
        new Random(1).doubles(3, -0.01, 0.01).mapToObj(Double::toString).collect(joining(", "));
    int version = register("credit", Portfolio.FEATURES, 0, weights);

    Cli.Result run =
        CLUSTER.cli().run("gate", "run", "credit", version, "--holdout", "holdout.csv");

    assertThat(run.exitCode()).isOne();
    assertThat(run.out()).contains("FAIL  auc");
    assertThat(CLUSTER.cli().refusal("promote", "credit", version))
        .contains("check auc failed", "under the min of 0.7", "over the max_drop of 0.01");
  }

  @Test
  void swappedColumnsFailOnQualityAndInTheShadow() {
    int version =
        register(
            "credit",
            "bureau@v1:utilization, bureau@v1:score, arrears@v1:late_30d",
            Portfolio.BIAS,
            Portfolio.WEIGHTS);

    Map<String, String> failures = failures(version);

    assertThat(failures.get("auc")).contains("under the min");
    assertThat(failures.get("shadow")).contains("over the max_shift");
    assertThat(objections(version)).anyMatch(reason -> reason.startsWith("check auc failed"));
  }

  @Test
  void nanScoresFailEveryCheckThatNeedsScores() {
    int version = register("credit", Portfolio.FEATURES, 0, "1e308, -1e308, 0");

    assertThat(failures(version))
        .containsOnlyKeys(
            "auc", "ks", "log_loss", "brier", "rmse", "drift", "shadow", "adverse_impact");
    assertThat(objections(version))
        .hasSize(8)
        .allMatch(reason -> reason.contains("scores are NaN or infinite"));
  }

  @Test
  void aLeakedLabelLooksPerfectButIsMissingFromLiveTraffic() {
    int version =
        register("credit", Portfolio.FEATURES + ", collections@v1:referred", -5, "0, 0, 0, 10");

    Map<String, String> failures = failures(version);

    assertThat(failures).doesNotContainKeys("auc", "log_loss");
    assertThat(failures.get("drift")).contains("the PSI of collections@v1:referred");
    assertThat(objections(version))
        .anyMatch(
            reason ->
                reason.contains(
                    "the rise in nulls of collections@v1:referred from the holdout to live traffic is 1"));
  }

  @Test
  void aHalfBackfilledVersionIsNeitherMeasuredNorComplete() {
    int version = goodWith("arrears@v2:late_180d", 0);

    assertThat(failures(version).get("auc"))
        .contains("can't be measured", "has no value of arrears@v2:late_180d")
        .as("no purge reaches it, so it names no key")
        .contains("measured: a label at ")
        .doesNotContain("entity");
    assertThat(objections(version))
        .anyMatch(
            reason ->
                reason.startsWith("arrears@v2:late_180d is not complete: its window has a gap"));
  }

  @Test
  void aLaggingVersionIsNotMeasuredOnLiveRequestsAndIsNotCurrent() {
    owner.client().heartbeat("logins", Times.wallClock() - 20 * Times.MINUTE);
    int version = goodWith("visits@v1:logins", 0);

    assertThat(failures(version))
        .containsOnlyKeys("drift", "null_rate", "shadow")
        .allSatisfy(
            (_, why) -> assertThat(why).contains("can't be measured", "logins was over 5s"));
    assertThat(objections(version))
        .hasSize(4)
        .anyMatch(reason -> reason.startsWith("logins is not current: its stream lags by 20m"));
  }

  @Test
  void aResultAgainstAnEarlierChampionNoLongerCounts() {
    int winner = good();
    int overtaken = good();
    assertThat(failures(winner)).isEmpty();
    assertThat(failures(overtaken)).isEmpty();
    owner.client().promote("credit", Promotion.of(winner));

    assertThat(objections(overtaken))
        .hasSize(3)
        .allMatch(reason -> reason.contains("was compared with an earlier champion"));

    assertThat(failures(overtaken)).isEmpty();
    assertThat(owner.client().promote("credit", Promotion.of(overtaken)).previous())
        .isEqualTo(winner);
  }

  @Test
  void aProxyForTheRegionHasAnAdverseImpactAndIsForbidden() {
    int version = goodWith("bureau@v1:postcode", 2);

    assertThat(failures(version).get("adverse_impact"))
        .containsPattern("under the min_ratio of 0.8.*'south' against .*'north'");
    assertThat(objections(version))
        .anyMatch(reason -> reason.contains("bureau@v1:postcode is forbidden"));
  }

  @Test
  void anInputThatCallersDoNotSendFailsTheShadow() {
    int version = goodWith("loan@v1:months", 0);

    String report =
        CLUSTER.cli().run("gate", "run", "credit", version, "--holdout", "holdout.csv").out();

    assertThat(report)
        .contains("pass  auc", "FAIL  shadow", "the error rate is 1", "inputs lacks 'term'");
  }

  @Test
  void aLoadThatContradictsTheStreamIsAMismatch() {
    var load = BOOK.reconcile(owner, 1, 10);
    try {
      assertThat(failures(good()))
          .containsOnlyKeys("mismatch")
          .extractingByKey("mismatch")
          .asString()
          .startsWith("the mismatch of payments is 0.05, over the max of 0.02");
    } finally {
      load.revert();
    }
  }

  @Test
  void whatCannotBeMeasuredFailsAndSaysWhy() {
    int version = register("untried", Portfolio.FEATURES, Portfolio.BIAS, Portfolio.WEIGHTS);
    assertThat(CLUSTER.cli().refusal("gate", "run", "untried", version)).contains("has no gate");
    owner.apply(GATE.formatted("untried"));

    String report = CLUSTER.cli().run("gate", "run", "untried", version).out();

    assertThat(report)
        .contains(
            "FAIL  auc",
            "the run had no holdout",
            "FAIL  shadow",
            "it needs 100 scoring requests",
            "pass  mismatch");
    CLUSTER
        .cli()
        .write(
            "unlabelled.csv", "borrower,event_time,label,region\n1,2020-01-01T00:00:00Z,,north\n");
    assertThat(
            CLUSTER.cli().refusal("gate", "run", "untried", version, "--holdout", "unlabelled.csv"))
        .contains("row 1", "label");
  }

  private static int good() {
    return register("credit", Portfolio.FEATURES, Portfolio.BIAS, Portfolio.WEIGHTS);
  }

  private static int goodWith(String feature, double weight) {
    return register(
        "credit",
        Portfolio.FEATURES + ", " + feature,
        Portfolio.BIAS,
        Portfolio.WEIGHTS + ", " + weight);
  }

  private static int register(String model, String features, double bias, String weights) {
    return owner
        .client()
        .register(
            "name: %s\nteam: cards\nfeatures: [%s]\nmodel: {kind: logistic, bias: %s, weights: [%s], missing: 0}"
                .formatted(model, features, bias, weights));
  }

  private static JsonNode run(int version) {
    return owner
        .client()
        .post(
            "/v1/models/credit/versions/" + version + "/gate-runs",
            Map.of("holdout", BOOK.holdout()));
  }

  /** Has the version reviewed and measured, and gives the evidence of each check that failed. */
  private static Map<String, String> failures(int version) {
    reviews.post(
        "/v1/models/credit/versions/" + version + "/gate-results",
        Map.of("check", "review", "passed", true));
    return run(version)
        .get("results")
        .valueStream()
        .filter(result -> !result.get("passed").asBoolean())
        .collect(
            Collectors.toMap(
                result -> result.get("check").asString(),
                result -> result.get("evidence").asString()));
  }

  /** Why a promotion, which must leave the alias alone, is refused. */
  private static List<String> objections(int version) {
    int champion = owner.client().resolve("credit", "champion");
    Response answer =
        owner
            .client()
            .send(Request.post("/v1/models/credit/promote", Body.json(Map.of("version", version))));
    assertThat(answer.status()).as(answer.text()).isEqualTo(409);
    assertThat(owner.client().resolve("credit", "champion")).isEqualTo(champion);
    return answer.json().at("/error/reasons").valueStream().map(JsonNode::asString).toList();
  }
}
