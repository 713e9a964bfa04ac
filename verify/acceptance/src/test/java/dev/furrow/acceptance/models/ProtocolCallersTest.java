package dev.furrow.acceptance.models;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.client.Body;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Feast's and the inference protocol's callers say more than a key and values. A move heeds it. */
class ProtocolCallersTest extends ModelFixture {
  @BeforeAll
  static void defineForms() {
    owner.apply(
        """
        views:
          - {name: form, version: 1, team: cards, inputs: {sum: double}, features: {asked: {expr: sum}}}
          - {name: form, version: 2, team: cards, inputs: {sum: decimal(2)}, features: {asked: {expr: sum}}}
        """);
  }

  @Test
  void theKeysColumnOutlastsAMoveToOrFromAVersionThatReadsOnlyInputs() {
    String feast = "{\"feature_service\": \"keys\", \"entities\": {\"%s\": [1], \"term\": [36]}}";
    String tensors =
        """
        {"inputs": [{"name": "borrower", "data": [1]}, {"name": "term", "data": [36]}]}""";
    owner.promote("keys", model("loan@v1:months"));
    post("/get-online-features", feast.formatted("entity"));

    owner.promote("keys", model("spend@v1:n"));
    post("/get-online-features", feast.formatted("entity"));

    cli.text("rollback", "keys");
    post("/get-online-features", feast.formatted("borrower"));
    assertThat(post("/v2/models/keys/infer", tensors).at("/outputs/0/data/0").asInt())
        .isEqualTo(36);
  }

  @ParameterizedTest
  @CsvSource({"FP32, 250000", "FP16, 100", "BF16, 4", "FP64, 10000000000000000"})
  void aVersionForWhichATensorIsTooCoarseIsNotPromoted(String datatype, String value) {
    String name = datatype.toLowerCase(Locale.ROOT);
    owner.promote(name, model("form@v1:asked"));
    infer(name, datatype, value, "");
    infer(name, "INT64", "1", "");
    owner.registerApproved(name, model("form@v2:asked"));

    assertThat(cli.refusal("promote", name, 2)).contains("would refuse", "'sum'");
  }

  @Test
  void theShadowCheckKnowsWhichInputsWereShortFloats() {
    owner.promote("shadowed", model("form@v1:asked"));
    String durable = ", \"parameters\": {\"durable\": true}";
    infer("shadowed", "FP32", "250000", durable);
    infer("shadowed", "FP64", "1e16", durable);
    infer("shadowed", "FP64", "250000", durable);
    post(
        "/v1/models/shadowed/score",
        """
        {"entity": 1, "inputs": {"sum": 250000}, "float32": ["sum"], "durable": true}""");
    owner.registerApproved("shadowed", model("form@v2:asked"));
    owner.apply(
        "gates: [{model: shadowed, team: cards, callers: [admin], checks: {shadow: {min_requests: 4}}}]");

    assertThat(post("/v1/models/shadowed/versions/2/gate-runs", "{}").toString())
        .contains("3 of 4 recent requests failed");
  }

  @Test
  void anFp32CountsByItsShortestDigitsLiveAndInAReplay() {
    owner.promote("digits", model("form@v1:asked"));
    String widened = Double.toString(0.1f);
    JsonNode live = infer("digits", "FP32", widened, ", \"parameters\": {\"durable\": true}");
    String asOf = ", \"parameters\": {\"as_of\": %s}".formatted(live.at("/outputs/1/data/0"));

    assertThat(scoreOf(live)).isEqualTo(0.1);
    assertThat(scoreOf(infer("digits", "FP32", widened, asOf))).isEqualTo(0.1);
    JsonNode explained = cli.json("explain", live.at("/outputs/2/data/0").asString());
    assertThat(explained.get("reproduced").asBoolean()).isTrue();
    assertThat(scoreOf(infer("digits", "FP64", widened, ""))).isEqualTo((double) 0.1f);
    assertThat(scoreOf(infer("digits", "FP32", "1234567.89", "")))
        .as("digits that no float has")
        .isEqualTo(1234567.89);
  }

  @Test
  void allEntitiesOfACallAreReadAtOneInstant() {
    owner.promote("many", model("spend@v1:n"));
    List<Integer> keys = IntStream.range(0, 1_000).boxed().toList();
    String feast = "{\"entities\": {\"borrower\": %s}, %s}";
    String tensors = "{\"inputs\": [{\"name\": \"borrower\", \"data\": %s}]}".formatted(keys);
    Object row = Map.of("borrower", 1, "id", 1, "at", "2021-01-01T00:00:00Z", "amount", 1);
    for (int round = 0; round < 10; round++) {
      // A write makes time move on while the calls run.
      var write = owner.client().writeAsync("payments", Body.json(List.of(row)));
      assertOneTime(post("/v2/models/many/infer", tensors).at("/outputs/1/data"));
      for (String what :
          List.of(
              "\"feature_service\": \"many\"",
              "\"features\": [\"spend@v1:n\", \"spend@v1:is_degraded\"]")) {
        JsonNode results = post("/get-online-features", feast.formatted(keys, what)).get("results");
        assertOneTime(results.get(results.size() - 1).get("event_timestamps"));
      }
      write.join();
    }
  }

  private static void assertOneTime(JsonNode times) {
    assertThat(times).hasSize(1_000);
    assertThat(times.valueStream().distinct()).as("the call's instants").hasSize(1);
  }

  private static double scoreOf(JsonNode inferred) {
    return inferred.at("/outputs/0/data/0").asDouble();
  }

  private static JsonNode infer(String model, String datatype, String value, String more) {
    return post(
        "/v2/models/" + model + "/infer",
        """
        {"inputs": [{"name": "entity", "data": [1]}, {"name": "sum", "datatype": "%s", "data": [%s]}]%s}"""
            .formatted(datatype, value, more));
  }

  private static JsonNode post(String path, String body) {
    return send(path, body).orThrow().json();
  }

  private static Response send(String path, String body) {
    return owner
        .client()
        .send(Request.post(path, new Body("application/json", body.getBytes(UTF_8))));
  }
}
