package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** A hundred days of history are cut to thirty. The tests go on from there. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RetentionTest {
  @RegisterExtension
  static final TestCluster CLUSTER = TestCluster.of(LocalCluster.Options.defaults().shards(2));

  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final long START = Times.wallClock() - Times.HOUR;
  private static final int ACTIVE = 1;
  private static final int DORMANT = 98;
  private static final int ONLY_EVER_TAPPED = 99;
  private static final int UNKNOWN = 100;
  private static final String EXPIRED = "long-forgotten";
  private static final String DEFINITIONS =
      """
      sources:
        - {name: taps, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
           complete_from: 2020-01-01T00:00:00Z, origin: 2020-01-01T00:00:00Z,
           fields: {shop: string, cents: long}, retention: %s}
      views:
        - {name: spend, version: 1, team: cards, source: taps,
           features: {recent: {agg: sum, of: cents, window: 10d}, ever: {agg: count}}}
        - {name: bureau, version: 1, team: cards, entity: borrower, time: at, max_lag: 60d,
           features: {grade: long, remark: string}, retention: %<s}
      """;

  private static Owner owner;
  private static FurrowClient client;
  private static JsonNode decision;

  @BeforeAll
  static void writeHistory() {
    owner = Owner.of(CLUSTER);
    client = owner.client();
    CLUSTER.cli().text("archive", "set", archive(), "--restore-window=5s");
    owner.apply(DEFINITIONS.formatted("forever"));
    List<Map<String, Object>> taps = new ArrayList<>(List.of(tap(ONLY_EVER_TAPPED, 90)));
    List<Map<String, Object>> grades =
        new ArrayList<>(List.of(grade(DORMANT, 90, EXPIRED), grade(DORMANT, 80, "last")));
    for (int age = 0; age < 100; age++) {
      for (int borrower = ACTIVE; borrower < 9; borrower++) {
        taps.add(tap(borrower, age));
        grades.add(grade(borrower, age, age > 30 ? EXPIRED : "kept"));
      }
    }
    client.write("taps", Body.json(taps));
    Load load =
        client.begin(
            LoadRequest.load("bureau@v1", new TimeRange(START - 100 * Times.DAY, START + 1)));
    load.stage(Body.json(grades));
    load.publish();
    owner.promote(
        "risk",
        "features: ['spend@v1:recent', 'bureau@v1:grade']\nmodel: {kind: linear, weights: [1, 1000], missing: 0}");
    decision = client.post("/v1/models/risk/score", Map.of("entity", ACTIVE, "durable", true));
  }

  @AfterAll
  static void close() {
    client.close();
  }

  @Test
  @Order(1)
  void aPlanWarnsAndTheHoldersWindowIsSafe() {
    Cli cli = CLUSTER.cli();
    cli.write("short.yaml", DEFINITIONS.formatted("9d"));
    assertThat(cli.refusal("apply", "short.yaml")).contains("short.yaml:2", "`retention: 10d`");
    cli.write("month.yaml", DEFINITIONS.formatted("30d"));
    assertThat(cli.text("apply", "month.yaml", "--dry-run")).contains("DELETES");
    assertThat(read(client, "spend@v1:recent", ACTIVE, 50).status()).isEqualTo(200);
    await()
        .atMost(PATIENCE)
        .until(
            () -> StoredFiles.withAny(List.of(EXPIRED), CLUSTER).toString().contains("archive/"));
    cli.text("apply", "month.yaml");
    assertThat(client.get("/v1/tables/taps").get("retention").asString()).isEqualTo("30d");
    assertThatThrownBy(
            () -> owner.promote("risk", "features: ['spend@v1:ever']\nmodel: {kind: external}"))
        .hasMessageContaining("has no window");
  }

  @Test
  @Order(2)
  void whatNeedsOlderRowsIsGoneAndTheRestStays() throws IOException {
    assertReads(client);
    JsonNode history = client.post("/v1/history", Map.of("entity", ACTIVE));
    assertThat(history.get("rows")).hasSize(2 * 30);
    assertThat(history.get("retained_from").propertyNames()).containsExactly("bureau@v1", "taps");
    assertThat(post(client, "/v1/history", Map.of("entity", ACTIVE, "from", daysAgo(40))).status())
        .isEqualTo(410);

    Cli cli = CLUSTER.cli();
    cli.write(
        "labels.csv", "borrower,event_time\n1,%s\n".formatted(decision.get("as_of").asString()));
    cli.text("training-set", "labels.csv", "--features=spend@v1:ever", "--out=gone.csv");
    cli.text("training-set", "labels.csv", "--features=spend@v1:recent", "--out=kept.csv");
    assertThat(Files.readAllLines(CLUSTER.dir().resolve("gone.csv")).getLast())
        .endsWith(",true,false")
        .doesNotContain(",100,");
    assertThat(Files.readAllLines(CLUSTER.dir().resolve("kept.csv")).getLast())
        .endsWith(",false,false")
        .contains(",45,");

    assertThat(
            cli.json("score-set", "--all=taps", "--model=risk", "--out=now.csv")
                .get("rows")
                .asInt())
        .isEqualTo(8);
    assertThat(
            cli.refusal(
                "score-set",
                "--all=taps",
                "--model=risk",
                "--out=then.csv",
                "--as-of",
                decision.get("as_of").asString()))
        .contains("retention");
  }

  @Test
  @Order(3)
  void theRowsLeaveTheNodesAndTheArchive() {
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () -> {
              CLUSTER.cli().text("nightly");
              assertThat(StoredFiles.withAny(List.of(EXPIRED), CLUSTER)).isEmpty();
            });
    assertThat(StoredFiles.withAny(List.of("corner-shop"), CLUSTER))
        .anyMatch(file -> file.startsWith("archive"));
    assertReads(client);
    String explanation = "/v1/decisions/" + decision.get("decision_id").asString();
    assertThat(client.get(explanation).get("reproduced").asBoolean()).isTrue();
  }

  @Test
  @Order(4)
  void aKeyWhoseRowsArePurgedKeepsItsType() {
    owner.apply(
        "sources: [{name: sales, team: cards, entity: merchant, id: id, time: at, watermark: caught_up}]");
    client.write(
        "sales",
        Body.json(List.of(Map.of("merchant", ONLY_EVER_TAPPED, "id", 1, "at", daysAgo(0)))));

    assertThatThrownBy(() -> client.post("/v1/history", Map.of("entity", ONLY_EVER_TAPPED)))
        .hasMessageContaining("several entity types");
  }

  @Test
  @Order(4)
  void aSplitAndARestoreKeepAllThat() {
    CLUSTER.cli().text("shards", "split", "--to=4");
    CLUSTER.cli().text("nightly");
    assertReads(client);
    Path backup = CLUSTER.dir().resolve("backup");
    CLUSTER.cli().text("backup", backup);
    LocalCluster restored =
        LocalCluster.start(
            CLUSTER.dir().resolve("restored"),
            LocalCluster.Options.defaults().nodes(1).restore(backup, "a drill"));
    try (FurrowClient other = FurrowClient.connect(restored.urls().getFirst(), restored.token())) {
      // A restore can't vouch for a table that takes posted rows.
      String gap = other.get("/v1/tables/taps").at("/stream_gaps/0/id").asString();
      other.post("/v1/gaps/" + gap + "/accept", Map.of("reason", "nothing followed"));
      assertReads(other);
    } finally {
      restored.stop();
    }
  }

  @Test
  @Order(4)
  void aRowThatHasEndedCannotBeRetracted() {
    for (String target : List.of("taps", "bureau@v1")) {
      int key = target.equals("taps") ? ONLY_EVER_TAPPED : DORMANT;
      CLUSTER
          .cli()
          .write(
              "late.jsonl",
              "{\"borrower\": %d, \"id\": 90, \"at\": \"%s\", \"_deleted\": true}\n"
                  .formatted(key, daysAgo(90)));
      assertThat(CLUSTER.cli().refusal("patch", target, "late.jsonl", "--reason=wrong"))
          .contains("has already ended it");
    }
    Object late =
        Map.of("borrower", ONLY_EVER_TAPPED, "id", 90, "at", daysAgo(90), "_deleted", true);
    assertThatThrownBy(() -> client.write("taps", Body.json(List.of(late))))
        .hasMessageContaining("has already ended it");
  }

  @Test
  @Order(4)
  void aPatchCannotBeRevertedOnceTheRowsBeneathItArePurged() {
    String view =
        "views: [{name: limits, version: 1, team: cards, entity: borrower, time: at, max_lag: 60d, features: {grade: long, remark: string}, retention: %s}]";
    owner.apply(view.formatted("forever"));
    List<Long> patches = new ArrayList<>();
    for (int[] row : new int[][] {{201, 90}, {202, 90}, {202, 80}, {201, 80}, {202, 5}}) {
      Load patch = client.begin(LoadRequest.patch("limits@v1"));
      patch.stage(Body.json(List.of(grade(row[0], row[1], "some"))));
      patch.publish();
      patches.add(patch.id());
    }
    owner.apply(view.formatted("30d"));
    CLUSTER.cli().text("nightly");

    assertThatThrownBy(() -> client.post("/v1/loads/" + patches.get(3) + "/revert", Map.of()))
        .hasMessageContaining("deleted rows beneath it");
    client.post("/v1/loads/" + patches.get(4) + "/revert", Map.of());
    for (int key : List.of(201, 202)) {
      assertThat(read(client, "limits@v1:grade", key, 0).status()).isEqualTo(200);
    }
  }

  @Test
  @Order(5)
  void nothingComesBack() {
    owner.apply(DEFINITIONS.formatted("forever"));
    client.write("taps", Body.json(List.of(tap(ACTIVE, 50))));
    assertReads(client);
    CLUSTER
        .cli()
        .write(
            "retraction.jsonl",
            "{\"borrower\": %d, \"at\": \"%s\", \"_deleted\": true}\n"
                .formatted(DORMANT, daysAgo(80)));
    JsonNode made =
        client.post("/v1/models/risk/score", Map.of("entity", DORMANT, "durable", true));
    CLUSTER.cli().text("patch", "bureau@v1", "retraction.jsonl", "--reason=wrong");
    assertThat(read(client, "bureau@v1:grade", DORMANT, 0).status()).isEqualTo(410);

    JsonNode explained = client.get("/v1/decisions/" + made.get("decision_id").asString());
    assertThat(explained.get("reproduced").asBoolean()).isTrue();
    assertThat(explained.at("/features/1/then/value").asInt()).isEqualTo(80);
    assertThat(explained.at("/features/1/corrected/status").asString()).isEqualTo("not_available");
    assertThat(explained.at("/features/1/now/status").asString()).isEqualTo("not_available");
    assertThat(explained.hasNonNull("corrected_score")).isFalse();
  }

  @Test
  @Order(6)
  void anErasureLeavesNoTraceOfWhatExpired() {
    for (int key : List.of(DORMANT, ONLY_EVER_TAPPED)) {
      CLUSTER.cli().text("erase", "borrower", key, "--reason=asked");
      assertThat(client.post("/v1/models/risk/score", Map.of("entity", key)).has("unknown_entity"))
          .isTrue();
    }
  }

  @Test
  @Order(7)
  void theHorizonMovesByItself() {
    owner.apply(
        "sources: [{name: pings, team: cards, entity: e, id: i, time: t, watermark: caught_up, retention: 2s}]");
    long applied = Times.wallClock();
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                Times.parse(client.get("/v1/tables/pings").get("retained_from").asString())
                    > applied);
  }

  private static void assertReads(FurrowClient through) {
    for (int age : List.of(0, 20)) {
      assertThat(value(read(through, "spend@v1:recent", ACTIVE, age))).isEqualTo(10 * age + 45);
    }
    assertThat(value(read(through, "bureau@v1:grade", ACTIVE, 29.5))).isEqualTo(30);
    assertThat(value(read(through, "bureau@v1:grade", DORMANT, 0))).isEqualTo(80);
    assertThat(
            List.of(
                read(through, "spend@v1:recent", ACTIVE, 21),
                read(through, "spend@v1:ever", ACTIVE, 0),
                read(through, "bureau@v1:grade", ACTIVE, 31)))
        .extracting(Response::status)
        .containsOnly(410);
    for (int key : List.of(ACTIVE, ONLY_EVER_TAPPED, UNKNOWN)) {
      JsonNode replay =
          through.post(
              "/v1/models/risk/score", Map.of("entity", key, "as_of", decision.get("as_of")));
      assertThat(replay.get("score").asInt()).isEqualTo(key == ACTIVE ? 45 : 0);
      assertThat(replay.has("unknown_entity")).isEqualTo(key == UNKNOWN);
    }
  }

  private static Response read(FurrowClient through, String feature, int key, double age) {
    return post(
        through,
        "/v1/read",
        Map.of("entity", key, "features", List.of(feature), "event_time", daysAgo(age - 0.1)));
  }

  private static int value(Response read) {
    assertThat(read.orThrow().text()).contains("present");
    return read.json().findValue("value").asInt();
  }

  private static Response post(FurrowClient through, String path, Object body) {
    return through.send(Request.post(path, Body.json(body)));
  }

  private static Map<String, Object> tap(int borrower, int age) {
    String shop = age >= 30 ? EXPIRED : "corner-shop";
    return Map.of("borrower", borrower, "id", age, "at", daysAgo(age), "shop", shop, "cents", age);
  }

  private static Map<String, Object> grade(int borrower, int age, String remark) {
    return Map.of("borrower", borrower, "at", daysAgo(age), "grade", age, "remark", remark);
  }

  private static String daysAgo(double days) {
    return Times.format(START - (long) (days * Times.DAY));
  }

  private static String archive() {
    return "file://" + CLUSTER.dir().resolve("archive");
  }
}
