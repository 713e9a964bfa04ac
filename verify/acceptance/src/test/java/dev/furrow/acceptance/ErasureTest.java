package dev.furrow.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Promotion;
import dev.furrow.client.ReadRequest;
import dev.furrow.client.Request;
import dev.furrow.client.Score;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.RestoreOptions;
import dev.furrow.local.Cable;
import dev.furrow.local.Cables;
import dev.furrow.local.KafkaBroker;
import dev.furrow.local.LocalCluster;
import dev.furrow.local.LocalNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A borrower is erased. A card is linked to her, and a merchant happens to have her key. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ErasureTest {
  private static final String ANN = "ann-4711";
  private static final List<String> BORROWERS =
      Stream.concat(Stream.of(ANN), IntStream.range(1, 60).mapToObj(i -> "b" + i)).toList();
  private static final long YESTERDAY = Times.wallClock() - Times.DAY;
  private static final TimeRange THAT_HOUR = new TimeRange(YESTERDAY, YESTERDAY + Times.HOUR);
  private static final List<String> OWN =
      List.of("spend@v1:sum", "pair@v1:sum", "clicked@v1:sum", "bureau@v1:amount");
  private static final List<String> NOTHING_LEFT = List.of("0?", "0?", "0?", "null?");
  private static final String DEFINITIONS =
      """
      sources:
        - {name: draws, entity: borrower, id: id, FED, fields: {amount: long}}
        - {name: pairs, entity: [borrower, merchant], id: id, FED, fields: {amount: long}}
        - {name: sales, entity: merchant, id: id, FED, fields: {amount: long}}
        - {name: clicks, entity: borrower, id: id, FED, fields: {amount: long},
           kafka: {brokers: "BROKER", topic: clicks}}
      views:
        - {name: spend, source: draws, SUM}
        - {name: pair, source: pairs, SUM}
        - {name: sold, source: sales, SUM}
        - {name: clicked, source: clicks, SUM}
        - {name: bureau, version: 1, entity: borrower, feed: stream, FED, features: {amount: long}}
        - {name: cards, version: 1, entity: card, feed: stream, FED, features: {borrower: string}}
      gates:
        - {model: risk, team: cards, checks: {recorded: [review]}}
        - {model: fraud, team: cards, checks: {recorded: [review]}}
      """
          .replace(
              "FED",
              "team: cards, time: at, watermark: caught_up, complete_from: 2020-01-01T00:00:00Z")
          .replace(
              "SUM",
              "version: 1, team: cards, features: {sum: {agg: sum, of: amount, window: 7d}}");
  private static final ScoreRequest HER_CARD = ScoreRequest.of("fraud", EntityKey.of("c0"));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static final Cables CABLES = new Cables();
  private static KafkaBroker broker;
  private static LocalCluster nodes;
  private static FurrowClient client;
  private static Cli cli;
  private static Score hers;
  private static Score anothers;
  private static Score ofHerCard;
  private static Load patch;
  private static Load staged;
  private static long erasedAt;

  @BeforeAll
  static void scoreAndErase() {
    broker = KafkaBroker.start(dir.resolve("kafka"));
    broker.createTopic("clicks", 1);
    nodes =
        LocalCluster.start(
            dir.resolve("cluster"),
            options(3).shards(2).archive(ArchiveSettings.parse(archive(), null)),
            CABLES);
    String urls = String.join(",", nodes.urls());
    client = FurrowClient.connect(urls, nodes.token());
    cli = Cli.in(dir).with("FURROW_URL", urls).with("FURROW_TOKEN", nodes.token());
    client.apply(Map.of("all.yaml", DEFINITIONS.replace("BROKER", broker.address())));
    await().atMost(1, MINUTES).until(() -> client.get("/v1/backfills").get("pending").isEmpty());
    sendEverything(1);
    promote("risk", "'spend@v1:sum'");
    promote("fraud", "{ref: 'spend@v1:sum', via: 'cards@v1:borrower'}");
    Object till = Map.of("name", "till", "team", "cards", "roles", List.of("scorer"));
    try (FurrowClient caller =
        FurrowClient.connect(urls, client.post("/v1/tokens", till).get("token").asString())) {
      hers = caller.score(riskOf(ANN));
      anothers = caller.score(riskOf("b1"));
      ofHerCard = caller.score(HER_CARD);
      List<String> ids =
          Stream.of(
                  hers,
                  anothers,
                  ofHerCard,
                  caller.score(ScoreRequest.of("fraud", EntityKey.of("c1"))))
              .map(Score::decisionId)
              .toList();
      await().untilAsserted(() -> assertThat(decisionsOf(Map.of())).containsAll(ids));
    }
    try (var producer = broker.producer(Map.of())) {
      String bad = row(0, YESTERDAY, 77).replace(":77", ":\"much\"");
      var _ = producer.send(new ProducerRecord<>("clicks", bad.getBytes(UTF_8)));
    }
    await().until(() -> client.get("/v1/rejects").toString().contains(ANN));
    patch = client.begin(LoadRequest.patch("pairs"));
    patch.stage(Body.jsonLines(row(0, YESTERDAY, 9).getBytes(UTF_8)));
    patch.publish();
    assertThat(client.get("/v1/loads/" + patch.id()).toString()).contains(ANN);
    staged = client.begin(LoadRequest.load("draws", THAT_HOUR));
    staged.stage(rowsOfAll(1));
    erasedAt =
        Times.parse(
            cli.json("erase", "borrower", ANN, "--reason", "letter of " + ANN + " from May")
                .get("accepted_at")
                .asString());
  }

  @AfterAll
  static void stop() throws IOException {
    try (KafkaBroker _ = broker;
        Cables _ = CABLES;
        FurrowClient _ = client) {
      nodes.stop();
    }
  }

  @Order(1)
  @Test
  void herPastIsGoneOnEveryNodeAndNobodyElses() {
    for (String url : nodes.urls()) {
      for (String feature : OWN) {
        assertThat(statusOfOldRead(url, ANN, feature)).isEqualTo(410);
        assertThat(statusOfOldRead(url, "b1", feature)).isEqualTo(200);
      }
    }
    assertGone(() -> client.score(riskOf(ANN).replaying(erasedAt - 1)));
    assertGone(() -> client.score(HER_CARD.replaying(ofHerCard.asOf())));
    assertGone(() -> history(Times.format(hers.asOf())));
    assertThat(client.score(riskOf("b1").replaying(anothers.asOf())).score()).isEqualTo(1);
    ReadRequest merchant = ReadRequest.of(EntityKey.of(ANN), List.of("sold@v1:sum"));
    assertThat(shown(client, merchant.withAsOf(hers.asOf()))).containsExactly("1");
    assertThat(shown(client, merchant)).containsExactly("1");
  }

  @Order(2)
  @Test
  void herDecisionsAreGoneAndOneThatReadHerKeepsItsRecord() {
    assertThat(cli.refusal("explain", hers.decisionId())).contains("erased");
    assertGone(() -> client.get("/v1/decisions/" + ofHerCard.decisionId()));
    assertGone(() -> decisionsOf(Map.of("entity", ANN, "entity_type", "borrower")));
    assertThat(decisionsOf(Map.of()))
        .contains(ofHerCard.decisionId(), anothers.decisionId())
        .doesNotContain(hers.decisionId());
  }

  @Order(3)
  @Test
  void onlyAdministratorsEraseAndNothingThatTheyLeaveNamesHer() throws IOException {
    JsonNode listed = cli.json("erasures").at("/erasures/0");
    assertThat(listed.get("accepted_at").asString()).isEqualTo(Times.format(erasedAt));
    assertThat(listed.get("reason").asString()).isEqualTo("letter of (the key) from May");
    assertThat(cli.text("audit")).contains("erase", "from May").doesNotContain(ANN);
    assertThat(client.get("/v1/rejects").get("rejects")).isEmpty();
    assertThat(client.get("/v1/loads/" + patch.id()).toString()).doesNotContain(ANN);
    assertThat(cli.refusal("erase", ANN, "borrower", "--reason", "swapped"))
        .contains("borrower, card, merchant");
    assertThat(cli.refusal("erase", "borrower", "b1", "--reason", " ")).contains("reason");
    Object owner = Map.of("name", "owner", "team", "cards", "roles", List.of("model_owner"));
    Cli others = cli.with("FURROW_TOKEN", client.post("/v1/tokens", owner).get("token").asString());
    assertThat(others.refusal("erase", "borrower", "b1", "--reason", "asked"))
        .contains("administrator");
    for (LocalNode node : nodes.nodes()) {
      assertThat(Files.readString(Path.of(node.log()))).doesNotContain(ANN);
    }
  }

  @Order(4)
  @Test
  void bulkWorkLosesOnlyTheRowsThatReadHer() throws IOException {
    String then = Times.format(hers.asOf());
    cli.write(
        "labels.csv",
        IntStream.range(0, BORROWERS.size())
            .mapToObj(i -> "%s,c%d,%s,%d\n".formatted(BORROWERS.get(i), i, then, i % 2))
            .collect(joining("", "borrower,card,event_time,label\n", "")));
    for (String model : List.of("risk", "fraud")) {
      String command = "training-set labels.csv --version 1 --out rows.jsonl --model " + model;
      assertThat(cli.json((Object[]) command.split(" ", -1)).get("gone_rows").asInt()).isOne();
      List<String> rows = Files.readAllLines(dir.resolve("rows.jsonl"));
      assertThat(rows.getFirst()).contains("\":null", "\"_gone\":true");
      assertThat(rows.getLast()).contains("\"_gone\":false").doesNotContain("null");
    }

    cli.text(
        "score-set",
        "--model",
        "fraud",
        "--all",
        "cards@v1",
        "--as-of",
        Times.format(ofHerCard.asOf()),
        "--out",
        "s.jsonl");
    assertThat(Files.readAllLines(dir.resolve("s.jsonl")))
        .hasSameSizeAs(BORROWERS)
        .filteredOn(row -> row.contains("\"score\":null"))
        .singleElement()
        .asString()
        .contains("\"c0\"", "gone: ");

    client.apply(
        Map.of(
            "gates.yaml",
            """
            gates:
              - {model: fraud, team: cards, holdout: {min_entities: 50, min_each: 20},
                 checks: {auc: {min: 0.5}, shadow: {min_requests: 1, max_error_rate: 0}}}
            """));
    assertThat(cli.text("gate", "run", "fraud", 1, "--holdout", "labels.csv"))
        .contains("without 1 that are gone", "requests were left out");
  }

  @Order(5)
  @Test
  void herOldEventsNeverCountAgainWhoeverSendsThem() {
    staged.publish();
    sendEverything(2);
    for (String target : List.of("draws", "bureau@v1")) {
      for (LoadRequest again :
          List.of(LoadRequest.load(target, THAT_HOUR), LoadRequest.patch(target))) {
        Load load = client.begin(again);
        load.stage(rowsOfAll(2));
        load.publish();
      }
    }
    assertThat(shown(client, ownOf(ANN))).isEqualTo(NOTHING_LEFT);
    assertThat(shown(client, ownOf("b1"))).containsOnly("2");
    JsonNode history = history(Times.format(client.score(riskOf("b1")).asOf()));
    assertThat(history.get("rows")).isEmpty();
    assertThat(history.get("erased_at").asString()).isEqualTo(Times.format(erasedAt));
    assertThat(client.score(riskOf(ANN)).degraded()).isTrue();
    assertThat(client.score(HER_CARD).degraded()).isTrue();
    Object feast =
        Map.of("features", List.of("spend:sum"), "entities", Map.of("borrower", List.of(ANN)));
    assertThatThrownBy(() -> client.post("/get-online-features", feast))
        .hasMessageContaining("is_degraded");
  }

  @Order(6)
  @Test
  void aNodeThatIsCutOffStopsAnsweringForThePastAndAnOldDiskLearnsOfIt() throws Exception {
    LocalNode lonely = nodes.nodes().getLast();
    List<Cable> all = nodes.nodes().stream().map(node -> CABLES.ofPeers(node.port())).toList();
    assertThat(statusOfOldRead(lonely.url(), "b2", OWN.getFirst())).isEqualTo(200);
    all.forEach(cable -> cable.cutFrom(lonely.name()));
    all.getLast().cut();
    try (FurrowClient others = FurrowClient.connect(nodes.urls().getFirst(), nodes.token())) {
      others.post(
          "/v1/erasures", Map.of("entity_type", "borrower", "entity", "b2", "reason", "asked"));
      Thread.sleep(5_000);
      assertThat(statusOfOldRead(lonely.url(), "b2", OWN.getFirst())).isEqualTo(503);
    } finally {
      nodes.kill(lonely.name());
      for (Cable cable : all) {
        cable.mend();
      }
      nodes.startMissing();
    }
    assertThat(statusOfOldRead(lonely.url(), "b2", OWN.getFirst())).isEqualTo(410);
  }

  @Order(7)
  @Test
  void sheStaysErasedThroughASplitAndMayComeBack() {
    client.post("/v1/shards/split", Map.of("to", 4));
    await().atMost(2, MINUTES).until(() -> client.get("/v1/shards").get("shards").asInt() == 4);
    assertGone(() -> client.read(ownOf(ANN).withAsOf(hers.asOf())));
    assertThat(shown(client, ownOf(ANN))).isEqualTo(NOTHING_LEFT);

    Body anew = Body.jsonLines(row(0, erasedAt + 1, 5).getBytes(UTF_8));
    List.of("draws", "bureau@v1").forEach(target -> client.write(target, anew));
    assertThat(shown(client, ownOf(ANN))).containsExactly("5?", "0?", "0?", "5");
  }

  @Order(8)
  @Test
  void aRestoreToAnEarlierInstantKeepsHerErased() {
    await()
        .atMost(2, MINUTES)
        .ignoreExceptions()
        .until(
            () ->
                Times.parse(client.get("/v1/status").at("/restore_point/as_of").asString())
                    > erasedAt);
    LocalCluster drill =
        LocalCluster.start(
            dir.resolve("drill"),
            options(1).restore(new RestoreOptions(archive(), erasedAt - 1, null, null)));
    try (FurrowClient restored = FurrowClient.connect(drill.urls().getFirst(), drill.token())) {
      assertGone(() -> restored.read(ownOf(ANN).withAsOf(hers.asOf())));
      assertThat(shown(restored, ownOf("b1").withAsOf(hers.asOf()))).containsOnly("1");
      assertThat(restored.post("/v1/history", Map.of("entity", ANN, "target", "draws")).get("rows"))
          .isEmpty();
      assertThat(restored.get("/v1/erasures").findValuesAsString("accepted_at"))
          .contains(Times.format(erasedAt));
    } finally {
      drill.stop();
    }
  }

  private static LocalCluster.Options options(int count) {
    return LocalCluster.Options.defaults().nodes(count).jvmOptions(List.of("-Xmx1g"));
  }

  private static String archive() {
    return "file://" + dir.resolve("archive");
  }

  private static void promote(String model, String feature) {
    client.register(
        "{name: %s, team: cards, features: [%s], model: {kind: linear, bias: 0, weights: [1], missing: 0}}"
            .formatted(model, feature));
    cli.json("gate", "record", model, 1, "review", "--pass");
    client.promote(model, Promotion.of(1));
  }

  /** Every table takes the columns that it knows. */
  private static String row(int borrower, long time, int amount) {
    return Json.MAPPER.writeValueAsString(
        Map.ofEntries(
            Map.entry("borrower", BORROWERS.get(borrower)),
            Map.entry("card", "c" + borrower),
            Map.entry("merchant", ANN),
            Map.entry("id", 1),
            Map.entry("at", Times.format(time)),
            Map.entry("amount", amount)));
  }

  private static Stream<String> linesOfAll(int amount) {
    return IntStream.range(0, BORROWERS.size()).mapToObj(i -> row(i, YESTERDAY, amount));
  }

  private static Body rowsOfAll(int amount) {
    return Body.jsonLines(linesOfAll(amount).collect(joining("\n")).getBytes(UTF_8));
  }

  private static void sendEverything(int amount) {
    for (String target : List.of("draws", "pairs", "sales", "bureau@v1", "cards@v1")) {
      client.write(target, rowsOfAll(amount));
    }
    try (var producer = broker.producer(Map.of())) {
      for (String line : linesOfAll(amount).toList()) {
        var _ = producer.send(new ProducerRecord<>("clicks", line.getBytes(UTF_8)));
      }
    }
    await()
        .atMost(1, MINUTES)
        .untilAsserted(
            () ->
                assertThat(BORROWERS.stream().skip(1).map(key -> shown(client, ownOf(key)).get(2)))
                    .containsOnly("" + amount));
  }

  private static ScoreRequest riskOf(String borrower) {
    return ScoreRequest.of("risk", EntityKey.of(borrower));
  }

  private static ReadRequest ownOf(String borrower) {
    return ReadRequest.of(EntityKey.of(borrower), OWN).withEntity("merchant", EntityKey.of(ANN));
  }

  /** Each value, with a question mark if it is degraded. */
  private static List<String> shown(FurrowClient of, ReadRequest request) {
    return of.read(request).values().stream()
        .map(value -> value.value() + (value.degraded() ? "?" : ""))
        .toList();
  }

  private static int statusOfOldRead(String url, String borrower, String feature) {
    Object read =
        Map.of(
            "entity", borrower,
            "entities", Map.of("merchant", ANN),
            "features", List.of(feature),
            "as_of", Times.format(hers.asOf()));
    return client.send(Request.post("/v1/read", Body.json(read)).onlyTo(URI.create(url))).status();
  }

  private static JsonNode history(String asOf) {
    return client.post(
        "/v1/history", Map.of("entity", ANN, "entity_type", "borrower", "as_of", asOf));
  }

  private static List<String> decisionsOf(Map<String, String> search) {
    return client.post("/v1/decisions/search", search).findValuesAsString("id");
  }

  private static void assertGone(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            FurrowException.class,
            e -> assertThat(e.code()).as(e.getMessage()).isEqualTo(ErrorCode.GONE));
  }
}
