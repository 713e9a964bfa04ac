package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Promotion;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.InflaterInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** With this heap, half a megabyte of each kind of record stays in the catalog. */
class AnnexTest {
  private static final LocalCluster.Options SMALL =
      LocalCluster.Options.defaults().shards(3).jvmOptions(List.of("-Xmx256m"));

  @RegisterExtension static final TestCluster CLUSTER = TestCluster.of(SMALL.nodes(3));

  private static final String MODEL =
      "features: ['spend@v1:total']\nmodel: {kind: linear, bias: 0, weights: [2], missing: 0}";

  private static final List<String> OLD_TEXTS = List.of("fast enough", "resume here");

  private int backups;

  @Test
  void whatHasLeftTheCatalogIsGivenAsBeforeAndAfterARestore() throws IOException {
    Owner owner = Owner.of(CLUSTER);
    try (FurrowClient client = owner.client()) {
      Map<String, JsonNode> answers = new LinkedHashMap<>();
      makeRecords(owner).forEach(path -> answers.put(path, client.get(path)));
      String explain =
          "/v1/decisions/" + client.score(ScoreRequest.of("risk", EntityKey.of(7))).decisionId();
      JsonNode provenance =
          await()
              .ignoreExceptions()
              .until(() -> client.get(explain), JsonNode::isObject)
              .get("provenance");
      List<JsonNode> audit = audit(client, "limit=10000");

      addNewerRecords(owner);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> OLD_TEXTS.stream().noneMatch(backedUpCatalog()::contains));

      answers.forEach((path, answer) -> assertThat(client.get(path)).as(path).isEqualTo(answer));
      assertThat(client.get(explain).get("provenance")).isEqualTo(provenance);
      assertThat(client.get("/v1/models/risk").get("results"))
          .isEqualTo(client.get("/v1/models/risk/versions/1/gate-results").get("results"));
      List<JsonNode> all = audit(client, "limit=10000");
      assertThat(all.subList(all.size() - audit.size(), all.size())).isEqualTo(audit);
      for (int skip = 0; skip < all.size(); skip += 97) {
        assertThat(audit(client, "limit=150&skip=" + skip))
            .isEqualTo(all.subList(skip, Math.min(all.size(), skip + 150)));
      }

      CLUSTER.nodes().stop();
      LocalCluster nodes =
          LocalCluster.start(
              CLUSTER.dir().resolve("restored"), SMALL.nodes(3).copies(1).restore(backup()));
      try (FurrowClient restored =
          FurrowClient.connect(String.join(",", nodes.urls()), nodes.token())) {
        answers.forEach(
            (path, answer) -> assertThat(restored.get(path)).as(path).isEqualTo(answer));

        nodes.kill(holderOfResults(restored));
        JsonNode model =
            await()
                .atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .until(() -> restored.get("/v1/models/risk"), JsonNode::isObject);
        assertThat(model.at("/results/0/annex").isString()).isTrue();
      } finally {
        nodes.stop();
      }
    }
  }

  /** Returns the calls that give them. */
  private List<String> makeRecords(Owner owner) throws IOException {
    FurrowClient client = owner.client();
    owner.apply(
        """
        sources:
          - {name: payments, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
             complete_from: 2020-01-01T00:00:00Z, fields: {amount: long}}
        views:
          - {name: spend, version: 1, team: cards, source: payments,
             features: {total: {agg: sum, of: amount, window: 30d}}}
        """);
    int version = owner.registerApproved("risk", MODEL);
    review(client, "risk", false, "too slow. ".repeat(99));
    review(client, "risk", true, "fast enough");
    client.promote("risk", Promotion.of(version));

    client.write("payments", payment(1));
    Load patch = client.begin(LoadRequest.patch("payments"));
    patch.stage(payment(2));
    patch.publish();
    assertThat(client.get("/v1/loads/1").at("/report/fields/0/examples/0/entity").asString())
        .isEqualTo("ada-lovelace");
    String abandoned = abandonedLoad(client, "resume here");
    assertThat(backedUpCatalog()).contains(OLD_TEXTS).doesNotContain("ada-lovelace");
    return List.of(
        "/v1/loads/1",
        abandoned,
        "/v1/models/risk/history",
        "/v1/models/risk/versions/1/gate-results",
        "/v1/audit?subject=risk");
  }

  private static void addNewerRecords(Owner owner) {
    owner.registerApproved("other", MODEL);
    for (int n = 0; n < 50; n++) {
      review(owner.client(), "other", true, "e".repeat(16_000));
    }
    for (int n = 0; n < 360; n++) {
      abandonedLoad(owner.client(), "o".repeat(2_000));
    }
  }

  private String backedUpCatalog() throws IOException {
    backups++;
    CLUSTER.cli().json("backup", backup());
    return catalogOfBackup();
  }

  private String holderOfResults(FurrowClient client) throws IOException {
    Matcher page = Pattern.compile("AddGateResult.*?\"annex\":\"(\\w+)").matcher(catalogOfBackup());
    assertThat(page.find()).isTrue();
    int shard = EntityKey.of(page.group(1)).shard(SMALL.shards());
    return client
        .get("/v1/status")
        .get("nodes")
        .valueStream()
        .filter(
            node ->
                node.get("copies")
                    .valueStream()
                    .anyMatch(copy -> copy.get("shard").asInt() == shard))
        .findAny()
        .orElseThrow()
        .get("name")
        .asString();
  }

  private String catalogOfBackup() throws IOException {
    try (InputStream file = Files.newInputStream(backup().resolve("catalog"))) {
      file.skipNBytes(1);
      return new String(new InflaterInputStream(file).readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private Path backup() {
    return CLUSTER.dir().resolve("backup-" + backups);
  }

  private static String abandonedLoad(FurrowClient client, String text) {
    List<?> files = List.of(Map.of("name", "day.csv", "sha256", "0".repeat(64)));
    Map<String, ?> begin =
        Map.of(
            "target", "payments", "kind", "patch", "files", files, "options", text, "reason", text);
    String path = "/v1/loads/" + client.post("/v1/loads", begin).get("id").asLong();
    client.post(path + "/abandon", Map.of());
    return path;
  }

  private static void review(FurrowClient client, String model, boolean passed, String evidence) {
    client.post(
        "/v1/models/" + model + "/versions/1/gate-results",
        Map.of("check", "review", "passed", passed, "evidence", evidence));
  }

  private static Body payment(int amount) {
    return Body.json(
        List.of(
            Map.of(
                "borrower",
                "ada-lovelace",
                "id",
                1,
                "at",
                "2021-01-01T00:00:00Z",
                "amount",
                amount)));
  }

  private static List<JsonNode> audit(FurrowClient client, String query) {
    return client.get("/v1/audit?" + query).get("entries").valueStream().toList();
  }
}
