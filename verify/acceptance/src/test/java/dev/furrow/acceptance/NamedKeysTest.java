package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Request;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** A shop's rows name borrowers. The cluster begins under the rules of release 0.5.0. */
class NamedKeysTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      TestCluster.of(
          LocalCluster.Options.defaults()
              .nodes(1)
              .shards(2)
              .jvmOptions(List.of("-Xmx512m", "-Dfurrow.foundingLevel=5")));

  private static final String YESTERDAY = Times.format(Times.wallClock() - Times.DAY);
  private static final String DEFINITIONS =
      """
      sources:
        - {name: draws, entity: borrower, id: id, FED}
        - {name: sales, entity: shop, id: id, FED, fields: {borrower: string, payer: PAYER, amount: long}}
        - {name: visits, entity: shop, id: borrower, FED, fields: {amount: long}}
      views:
        - {name: seen, version: 1, team: cards, source: visits, features: {all: {agg: count, window: 5d}}}
        - {name: drawn, version: 1, team: cards, source: draws, features: {all: {agg: count, window: 5d}}}
        - {name: asked, version: 1, team: cards, inputs: {borrower: long}, features: {twice: {expr: 2 * borrower}}}
        - {name: sold, version: 1, team: cards, source: sales, features: {
            payers: {agg: count_distinct, of: payer, window: 5d},
            buyers: {agg: count_distinct, of: borrower, window: 5d},
            total: {agg: sum, of: amount, window: 5d}}}
      """
          .replace(
              "FED",
              "team: cards, time: at, watermark: caught_up, complete_from: 2020-01-01T00:00:00Z");

  private FurrowClient client;

  @Test
  void aPurgeTakesTheKeyOutOfOtherEntitiesRows() throws IOException {
    Owner owner = Owner.of(CLUSTER);
    try (FurrowClient admin = owner.client()) {
      client = admin;
      Eraser eraser = new Eraser(client);
      owner.apply(DEFINITIONS.replace("PAYER", "string"));
      client.write("sales", Body.json(sales("other")));
      Load patch = client.begin(LoadRequest.patch("sales"));
      patch.stage(Body.json(sales("annq7x")));
      patch.publish();
      assertThat(client.get("/v1/loads/" + patch.id()).toString()).contains("annq7x");
      client.write("visits", Body.json(sales("annq7x")));
      owner.promote(
          "both",
          "features: ['sold@v1:total', 'drawn@v1:all']\nmodel: {kind: linear, weights: [1, 1], missing: 0}");
      String decision = decide("annq7x");
      owner.promote(
          "counted",
          "features: ['sold@v1:total', 'asked@v1:twice']\nmodel: {kind: linear, weights: [1, 1], missing: 0}");
      Map<String, Object> mistaken =
          Map.of("entity", 0, "inputs", Map.of("borrower", "annq7x"), "durable", true);
      assertThatThrownBy(() -> client.post("/v1/models/counted/score", mistaken))
          .hasMessageContaining("annq7x");
      String innocent = decide("bob");
      String before = read("buyers", null).get("as_of").asString();
      eraser.purge("annq7x");
      String declared = DEFINITIONS.replace("PAYER", "{type: string, key_of: borrower}");
      assertThatThrownBy(() -> owner.apply(declared)).hasMessageContaining("upgrade finish");

      CLUSTER.cli().text("upgrade", "finish");
      assertThat(state()).as("after the upgrade").isEqualTo("erased");
      eraser.nightly();
      assertThat(client.get("/v1/erasures").at("/erasures/0/waiting_for").asString())
          .contains("payer of sales");
      owner.apply(DEFINITIONS.replace("PAYER", "{type: string, key_of: none}"));
      awaitPurged(eraser);

      assertThat(history().findValuesAsString("borrower")).doesNotContain("annq7x").contains("bob");
      assertThat(read("total", before).toString())
          .contains("\"value\":60")
          .doesNotContain("degraded\":true");
      assertThat(read("buyers", null).toString()).contains("\"value\":1", "\"degraded\":true");
      assertThatThrownBy(() -> read("buyers", before)).hasMessageContaining("erased");
      Body old = Body.json(Map.of("entity", 0, "target", "sales", "as_of", before));
      assertThat(client.send(Request.post("/v1/history", old)).status()).isEqualTo(410);

      assertThat(client.post("/v1/decisions/search", Map.of("model", "both")).toString())
          .contains("\"borrower\":\"(erased)\"", "\"till\":\"4\"");
      String row = "0,%s," + Times.format(Times.wallClock() - Times.SECOND) + "\n";
      Path labels =
          CLUSTER
              .cli()
              .write(
                  "labels.csv",
                  "shop,borrower,event_time\n" + row.formatted("(erased)") + row.formatted("bob"));
      Path built = labels.resolveSibling("built.csv");
      CLUSTER.cli().text("training-set", labels, "--model", "both", "--version", 1, "--out", built);
      assertThat(Files.readAllLines(built).get(1)).endsWith("true,false");
      assertThat(Files.readAllLines(built).get(2)).contains(",60,");
      assertAnErasedNumberTakesOnlyItsOwnRow(row);
      assertThat(client.send(Request.get("/v1/decisions/" + decision)).status()).isEqualTo(410);
      assertThat(client.get("/v1/decisions/" + innocent).toString())
          .contains("\"reproduced\":true");
      assertOnlyBobVisited();

      assertThatThrownBy(() -> owner.apply(declared.replace("key_of: borrower", "key_of: borower")))
          .hasMessageContaining("no entity type");
      owner.apply(declared);
      assertThat(state()).as("once another field is a key").isEqualTo("erased");
      awaitPurged(eraser);
      client.write("sales", Body.json(sales("annq7x")));
      client.write("visits", Body.json(sales("annq7x")));
      assertOnlyBobVisited();
      Load again = client.begin(LoadRequest.patch("visits"));
      again.stage(Body.json(sales("annq7x")));
      again.publish();
      assertOnlyBobVisited();

      assertThat(history().toString()).doesNotContain("annq7x");
      assertThat(StoredFiles.withAny(List.of("annq7x"), CLUSTER)).isEmpty();

      assertAPartMayBeStagedAgainAfterAnErasure(eraser);

      owner.apply(declared.replace("key_of: borrower", "key_of: shop"));
      assertThatThrownBy(() -> read("payers", before)).hasMessageContaining("erased");
      assertThat(read("payers", null).toString()).contains("\"value\":1", "\"degraded\":true");
      assertThat(read("total", null).toString()).doesNotContain("degraded\":true");
    }
  }

  private void assertAPartMayBeStagedAgainAfterAnErasure(Eraser eraser) {
    Map<String, Object> sale =
        new HashMap<>(Map.of("shop", 9, "id", 1, "at", YESTERDAY, "borrower", "bob", "amount", 1));
    sale.put("payer", "carlq7x");
    Load repeated = client.begin(LoadRequest.patch("sales"));
    Load contradicted = client.begin(LoadRequest.patch("sales"));
    repeated.stage(Body.json(List.of(sale)));
    contradicted.stage(Body.json(List.of(sale)));
    eraser.erase("carlq7x");
    repeated.stage(Body.json(List.of(sale)));
    sale.put("amount", 2);
    contradicted.stage(Body.json(List.of(sale)));

    Map<String, Object> one = Map.of("rows", 1);
    assertThatThrownBy(() -> client.post("/v1/loads/" + contradicted.id() + "/publish", one))
        .hasMessageContaining("differ from another");
    client.post("/v1/loads/" + repeated.id() + "/publish", one);
  }

  private static void assertAnErasedNumberTakesOnlyItsOwnRow(String row) throws IOException {
    String lines = "shop,borrower,event_time\n" + row.formatted("(erased)") + row.formatted(21);
    Path labels = CLUSTER.cli().write("numbers.csv", lines);
    Path built = labels.resolveSibling("counted.csv");
    CLUSTER
        .cli()
        .text("training-set", labels, "--model", "counted", "--version", 1, "--out", built);
    assertThat(Files.readAllLines(built).get(1)).doesNotContain(",60,").endsWith("true,false");
    assertThat(Files.readAllLines(built).get(2)).contains(",60,42,").endsWith("false,false");
  }

  private String decide(String borrower) {
    Map<String, Object> request =
        Map.of(
            "entity",
            0,
            "entities",
            Map.of("borrower", borrower, "till", 4),
            "inputs",
            Map.of("borrower", borrower),
            "durable",
            true);
    return client.post("/v1/models/both/score", request).get("decision_id").asString();
  }

  private void assertOnlyBobVisited() {
    assertThat(
            client
                .post("/v1/read", Map.of("entity", 0, "features", List.of("seen@v1:all")))
                .toString())
        .contains("\"value\":1,", "\"degraded\":true");
  }

  /** Of shops in both shards. */
  private static List<Map<String, Object>> sales(String borrower) {
    return IntStream.range(0, 12)
        .mapToObj(
            row -> {
              String who = row % 2 == 0 ? borrower : "bob";
              return Map.<String, Object>of(
                  "shop",
                  row / 2,
                  "id",
                  row,
                  "at",
                  YESTERDAY,
                  "borrower",
                  who,
                  "payer",
                  who,
                  "amount",
                  30);
            })
        .toList();
  }

  private void awaitPurged(Eraser eraser) {
    await()
        .atMost(Duration.ofMinutes(3))
        .ignoreExceptions()
        .until(
            () -> {
              eraser.nightly();
              return state().equals("purged");
            });
  }

  private String state() {
    return client.get("/v1/erasures").at("/erasures/0/state").asString();
  }

  private JsonNode history() {
    return client.post("/v1/history", Map.of("entity", 0, "target", "sales")).get("rows");
  }

  private JsonNode read(String feature, String asOf) {
    Map<String, Object> query =
        new HashMap<>(Map.of("entity", 0, "features", List.of("sold@v1:" + feature)));
    if (asOf != null) {
      query.put("as_of", asOf);
    }
    return client.post("/v1/read", query);
  }
}
