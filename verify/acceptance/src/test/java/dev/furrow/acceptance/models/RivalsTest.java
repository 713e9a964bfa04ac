package dev.furrow.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Promotion;
import dev.furrow.client.Request;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Gates and monitors count the refusals that only this version gives, and no others. */
class RivalsTest extends ModelFixture {
  private static final int REQUESTS = 100;
  private static final String PLAIN = model("spend@v1:n");
  private static final String LAGGING = model("visits@v1:n");
  private static final String WITH_INPUT = model("loan@v1:months");
  private static final String WITH_REASONS =
      PLAIN
          + "\nreasons: {baseline: {'spend@v1:n': 0}, adverse: higher, codes: {COUNT: ['spend@v1:n']}}";
  private static final Map<String, ?> TERM = Map.of("inputs", Map.of("term", 1));

  private static void serve(String name, String... manifests) {
    for (String manifest : manifests) {
      beat();
      owner.promote(name, manifest);
    }
  }

  private static void beat() {
    owner.client().heartbeat("logins", Times.wallClock());
  }

  private static int ask(FurrowClient caller, String name, int key, Map<String, ?> more) {
    Map<String, Object> body = new HashMap<>(more);
    body.put("entity", key);
    return caller
        .send(
            Request.lookup("/v1/models/" + name + "/score", EntityKey.of(key), Body.json(body))
                .onlyTo(URI.create(CLUSTER.nodes().urls().getFirst()))
                .withTimeout(Duration.ofMinutes(1)))
        .status();
  }

  private static List<Integer> statuses(String name, Map<String, ?> more) {
    return IntStream.range(0, REQUESTS)
        .mapToObj(key -> ask(owner.client(), name, key, more))
        .distinct()
        .sorted()
        .toList();
  }

  private static void awaitLag(String name) {
    Map<String, ?> noLiveTraffic = Map.of("batch", true, "inputs", Map.of("term", 1));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> statuses(name, noLiveTraffic).equals(List.of(503)));
  }

  /** The result for the newest version, once a run has seen so many requests. */
  private static JsonNode watch(String name, String check, int requests) {
    owner.apply(
        "monitors: [{name: %s, model: %s, team: cards, every: 1s, checks: {%s}}]"
            .formatted(name, name, check));
    JsonNode found =
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () ->
                    owner
                        .client()
                        .get("/v1/monitors?model=" + name)
                        .at("/monitors/0/results")
                        .valueStream()
                        .filter(
                            result ->
                                result.get("version").asInt() == 2
                                    && result.get("requests").asInt() >= requests)
                        .findFirst(),
                Optional::isPresent)
            .orElseThrow();
    owner.apply(
        "monitors: [{name: %s, model: %s, team: cards, checks: {%s}, retired: true}]"
            .formatted(name, name, check));
    return found;
  }

  private static void assertVerdict(JsonNode result, boolean passed, String... evidence) {
    assertThat(result.get("evidence").asString()).contains(evidence);
    assertThat(result.get("passed").asBoolean()).isEqualTo(passed);
  }

  @Test
  void aLagThatOnlyThisVersionMeetsCounts() {
    serve("stale", PLAIN, LAGGING);
    awaitLag("stale");
    assertThat(statuses("stale", Map.of())).containsExactly(503);

    assertVerdict(
        watch("stale", "shadow: {}", REQUESTS), false, "100 of 100", "logins was over 5s behind");
  }

  @Test
  void aLagThatBothMeetCountsNeitherAsErrorsNorAsNulls() {
    owner.apply(
        "views: [{name: terms, version: 1, team: cards, inputs: {term: long}, uses: {n: 'visits@v1:n'}, features: {sum: {expr: term + n}}}]");
    serve("shared", model("terms@v1:sum"), model("terms@v1:sum").replace("[1]", "[2]"));
    for (int key = 0; key < REQUESTS; key++) {
      beat();
      assertThat(ask(owner.client(), "shared", key, TERM)).isEqualTo(200);
    }
    awaitLag("shared");
    // A malformed request gets 400 instead while its copy is behind, and is then not even counted.
    IntStream.range(0, REQUESTS)
        .forEach(
            key ->
                await()
                    .pollDelay(Duration.ZERO)
                    .until(() -> ask(owner.client(), "shared", key, Map.of()) == 503));
    assertThat(statuses("shared", Map.of("inputs", Json.MAPPER.createObjectNode().putNull("term"))))
        .containsExactly(503);

    assertVerdict(
        watch("shared", "shadow: {}", 3 * REQUESTS),
        true,
        "0 of 100",
        "200 requests were left out");
    assertVerdict(
        watch("shared", "null_rate: {max: 0.1}", 3 * REQUESTS), true, "in 100 recent requests");
  }

  @Test
  void missingReasonsCountIfTheRivalHasThem() {
    serve("letters", WITH_REASONS, PLAIN);
    assertThat(statuses("letters", Map.of("reasons", 1))).containsExactly(409);

    assertVerdict(
        watch("letters", "shadow: {}", REQUESTS), false, "100 of 100", "asks for reasons");
  }

  @Test
  void aCanaryAnswersForAnInputThatOnlyItNeeds() {
    serve("inputs", PLAIN);
    owner
        .client()
        .promote(
            "inputs", Promotion.of(owner.registerApproved("inputs", WITH_INPUT)).withShare(0.5));
    assertThat(statuses("inputs", Map.of())).containsExactly(200, 400);

    assertVerdict(watch("inputs", "shadow: {min_requests: 20}", 20), false, "inputs lacks 'term'");
  }

  @Test
  void aRivalThatIsBrokenInAnotherWayExcusesNothing() {
    serve("picky", WITH_INPUT, PLAIN + "\nunknown_entity: refuse");
    assertThat(statuses("picky", Map.of())).containsExactly(409);

    assertVerdict(watch("picky", "shadow: {}", REQUESTS), false, "100 of 100");
  }

  @Test
  void aCallerWhoMayReadOnlyTheRivalsFeaturesCounts() {
    owner.apply(
        "views: [{name: closed, version: 1, team: cards, source: payments, readers: [], features: {n: {agg: count, window: 1d}}}]");
    serve("secret", PLAIN, model("closed@v1:n"));
    String token =
        owner
            .client()
            .post("/v1/tokens", Map.of("name", "ads", "team", "ads", "roles", List.of("scorer")))
            .get("token")
            .asString();
    try (FurrowClient caller = FurrowClient.connect(CLUSTER.nodes().urls().getFirst(), token)) {
      assertThat(
              IntStream.range(0, REQUESTS)
                  .map(key -> ask(caller, "secret", key, Map.of("include_features", true))))
          .containsOnly(403);
    }

    assertVerdict(watch("secret", "shadow: {}", REQUESTS), false, "100 of 100", "may not read");
  }

  @Test
  void theAttemptsAtOneRequestCountOnce() throws Exception {
    serve("hedged", PLAIN, WITH_INPUT);
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (int call = 0; call < REQUESTS; call++) {
        Map<String, ?> inputs = call % 2 == 0 ? Map.of() : Map.of("term", 1);
        byte[] body = Json.bytes(Map.of("entity", call / 10, "inputs", inputs));
        for (String url : CLUSTER.nodes().urls()) {
          http.send(
              HttpRequest.newBuilder(URI.create(url + "/v1/models/hedged/score"))
                  .header("Authorization", "Bearer " + CLUSTER.nodes().token())
                  .header("Furrow-Call-Id", "call " + call)
                  .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                  .build(),
              HttpResponse.BodyHandlers.discarding());
        }
      }
    }

    assertVerdict(watch("hedged", "shadow: {}", REQUESTS), false, "50 of 100");
  }

  @Test
  void aGateCountsALagThatItsChampionDoesNotMeet() {
    serve("flaky", PLAIN);
    serve("witness", LAGGING);
    owner.registerApproved("flaky", LAGGING);
    owner.apply("gates: [{model: flaky, team: cards, checks: {shadow: {}}}]");
    awaitLag("witness");
    assertThat(statuses("flaky", Map.of("durable", true))).containsExactly(200);

    assertVerdict(
        owner.client().post("/v1/models/flaky/versions/2/gate-runs", Map.of()).at("/results/0"),
        false,
        "logins was over 5s behind");
  }

  @Test
  void aGateKnowsThatRefusedCallersAskedForReasons() {
    owner.registerApproved("first", PLAIN);
    owner.apply("gates: [{model: first, team: cards, checks: {shadow: {}}}]");
    assertThat(statuses("first", Map.of("reasons", 1))).containsExactly(404);

    JsonNode result =
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () ->
                    owner
                        .client()
                        .post("/v1/models/first/versions/1/gate-runs", Map.of())
                        .at("/results/0"),
                found -> found.toString().contains("of 100 recent"));
    assertVerdict(result, false, "asks for reasons");
  }
}
