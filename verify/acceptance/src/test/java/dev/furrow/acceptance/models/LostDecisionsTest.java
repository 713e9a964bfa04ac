package dev.furrow.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.acceptance.Owner;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.files.Folders;
import dev.furrow.local.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A kill loses no decision. A power cut may lose the newest, but not in silence. */
class LostDecisionsTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);

  private int crashes;

  @Test
  void aKillLosesNoneAnIdThatIsLostIsSaidToBeAndOnlyACrashIsAudited() {
    Owner owner = Owner.of(CLUSTER);
    try (FurrowClient client = owner.client()) {
      owner.apply(
          """
          views:
            - {name: limits, version: 1, team: cards, entity: borrower, time: at, feed: stream, watermark: caught_up,
               complete_from: 2020-01-01T00:00:00Z, features: {amount: long}}
            - {name: tills, version: 1, team: cards, entity: shop, time: at, feed: stream, watermark: caught_up,
               complete_from: 2020-01-01T00:00:00Z, features: {amount: long}}
          """);
      owner.promote("doomed", "features: ['limits@v1:amount']\nmodel: {kind: external}");
      owner.promote("trade", "features: ['tills@v1:amount']\nmodel: {kind: external}");
      CLUSTER.nodes().stop();
      CLUSTER.nodes().startMissing();

      for (int kill = 0; kill < 2; kill++) {
        List<String> given = idsBeforeACrash(client, /* losesPages= */ false);
        patiently()
            .untilAsserted(() -> assertThat(logged(client)).containsOnlyOnceElementsOf(given));
      }

      // A crash just after a write of the log loses nothing.
      String lost =
          patiently()
              .until(
                  () -> idsBeforeACrash(client, /* losesPages= */ true).getLast(),
                  id -> isMissing(client, id));

      assertThat(CLUSTER.cli().refusal("explain", lost)).contains("may be lost");
      assertThat(CLUSTER.cli().refusal("explain", "0".repeat(44))).doesNotContain("lost");
      patiently().untilAsserted(() -> assertThat(uncleanStops(client)).isEqualTo(crashes));

      erase(client, "shop");
      assertThat(CLUSTER.cli().refusal("explain", lost))
          .contains("may be lost")
          .doesNotContain("erased");
      assertAnErasureTakesOnlyEarlierDecisions(client, lost);
    }
  }

  private static void assertAnErasureTakesOnlyEarlierDecisions(
      FurrowClient client, String earlier) {
    String erasedAt = erase(client, "borrower");
    String atItsInstant =
        client
            .post(
                "/v1/models/doomed/score", Map.of("entity", 1, "as_of", erasedAt, "durable", true))
            .get("decision_id")
            .asString();

    assertThat(CLUSTER.cli().refusal("explain", earlier))
        .contains("was erased with its entity")
        .doesNotContain("lost");
    assertThat(client.get("/v1/decisions/" + atItsInstant).at("/decision/as_of").asString())
        .isEqualTo(erasedAt);
  }

  private static String erase(FurrowClient client, String type) {
    return client
        .post("/v1/erasures", Map.of("entity_type", type, "entity", 1, "reason", "asked"))
        .get("accepted_at")
        .asString();
  }

  private static List<String> logged(FurrowClient client) {
    patiently().until(() -> client.send(Request.get("/v1/audit")).succeeded());
    return client.post("/v1/decisions/search", Map.of("limit", 10_000)).findValuesAsString("id");
  }

  private List<String> idsBeforeACrash(FurrowClient client, boolean losesPages) {
    LocalCluster nodes = CLUSTER.nodes();
    ScoreRequest request = ScoreRequest.of("doomed", EntityKey.of(1));
    patiently().until(() -> uncleanStops(client) >= crashes);
    patiently().until(() -> client.send(Request.score(request)).succeeded());
    List<String> ids = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> killed = new CompletableFuture<>();
    CompletableFuture<Void> scoring =
        CompletableFuture.runAsync(
            () -> {
              while (!killed.isDone()) {
                try {
                  ids.add(client.score(request).decisionId());
                } catch (FurrowException expected) {
                  // The node is gone.
                }
              }
            },
            Thread::startVirtualThread);
    patiently().until(() -> !ids.isEmpty());
    nodes.kill("n1");
    crashes++;
    killed.complete(null);
    scoring.join();
    if (losesPages) {
      Folders.delete(Path.of(nodes.node("n1").dataDir(), "decision-spool"));
    }
    nodes.startMissing();
    return ids;
  }

  private static long uncleanStops(FurrowClient client) {
    return client.get("/v1/audit").findValuesAsString("action").stream()
        .filter("unclean_stop"::equals)
        .count();
  }

  private static boolean isMissing(FurrowClient client, String id) {
    return client.send(Request.get("/v1/decisions/" + id)).status() == 404;
  }

  private static ConditionFactory patiently() {
    return await().atMost(Duration.ofMinutes(3)).pollInSameThread();
  }
}
