package dev.furrow.acceptance.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.core.Times;
import dev.furrow.testing.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** A load's call succeeds, and the load or its table has changed by the time of its retry. */
class RetriedLoadsTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);

  private static final String FIRST_ANSWER = "the retry's answer";

  private static FurrowClient admin;
  private static FurrowClient writer;

  @BeforeAll
  static void connect() {
    String url = CLUSTER.nodes().urls().getFirst();
    admin = FurrowClient.connect(url, CLUSTER.nodes().token());
    Object wanda = Map.of("name", "wanda", "team", "cards", "roles", List.of("writer"));
    writer = FurrowClient.connect(url, admin.post("/v1/tokens", wanda).get("token").asString());
  }

  @AfterAll
  static void disconnect() {
    writer.close();
    admin.close();
  }

  @Test
  @KnownBug(failsWith = FIRST_ANSWER)
  void aBeginningGetsItsFirstAnswerOnceTheLoadHasEnded() {
    define("begun", "cards");
    Request begin = once("/v1/loads", Map.of("target", "begun", "kind", "patch"));
    JsonNode first = writer.send(begin).orThrow().json();
    writer.post("/v1/loads/" + first.get("id") + "/abandon", Map.of());

    assertThat(writer.send(begin).json().toString()).as(FIRST_ANSWER).isEqualTo(first.toString());
  }

  @Test
  @KnownBug(failsWith = FIRST_ANSWER)
  void aPublishGetsItsFirstAnswerAfterAHandover() {
    assertRetryOutlastsAHandover(
        "published", once(staged("published") + "/publish", Map.of("rows", 1)));
  }

  @Test
  @KnownBug(failsWith = FIRST_ANSWER)
  void soDoesARevert() {
    String load = staged("reverted");
    writer.post(load + "/publish", Map.of("rows", 1));

    assertRetryOutlastsAHandover("reverted", once(load + "/revert", Map.of("reason", "wrong")));
  }

  private static void assertRetryOutlastsAHandover(String source, Request change) {
    JsonNode first = writer.send(change).orThrow().json();
    define(source, "loans");

    assertThat(writer.send(change).json().toString()).as(FIRST_ANSWER).isEqualTo(first.toString());
  }

  /** The path of a patch of one row. */
  private static String staged(String source) {
    define(source, "cards");
    String load =
        "/v1/loads/"
            + writer.post("/v1/loads", Map.of("target", source, "kind", "patch")).get("id");
    String at = Times.format(Times.wallClock() - Times.HOUR);
    writer.post(load + "/rows", List.of(Map.of("borrower", 1, "id", 1, "at", at, "amount", 5)));
    return load;
  }

  private static Request once(String path, Object body) {
    return Request.post(path, Body.json(body)).withIdempotencyKey(path);
  }

  private static void define(String source, String team) {
    admin.apply(
        Map.of(
            "source.yaml",
            "sources: [{name: %s, team: %s, entity: borrower, id: id, time: at, watermark: caught_up, complete_from: 2020-01-01T00:00:00Z, fields: {amount: long}}]"
                .formatted(source, team)));
  }
}
