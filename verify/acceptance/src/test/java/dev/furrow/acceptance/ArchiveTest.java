package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.client.Rollback;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.RestoreOptions;
import dev.furrow.files.Folders;
import dev.furrow.local.LocalCluster;
import dev.furrow.testing.S3Server;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Three months pass on a cluster whose archive is a real S3 server. The tests go on from there. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ArchiveTest {
  private static final S3Server S3 = S3Server.inScratchFolder();

  @RegisterExtension
  static final TestCluster CLUSTER =
      TestCluster.of(
          LocalCluster.Options.defaults()
              .shards(2)
              .jvmOptions(
                  Stream.concat(
                          S3.jvmOptions().stream(),
                          Stream.of(
                              "-Xmx512m",
                              TestCluster
                                  .LEVEL_5, // Only then can a source become a flattened feed.
                              "-Dfurrow.simulateFrom=150d",
                              "-Dfurrow.miniature=100000"))
                      .toList()));

  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int BUSY = 1;
  private static final int ACTIVE = 8;
  private static final int DORMANT = 98;
  private static final int ONLY_EVER_TAPPED = 99;
  private static final int UNKNOWN = 100;
  private static final String DEFINITIONS =
      """
      sources:
        - {name: taps, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
           complete_from: 2020-01-01T00:00:00Z, fields: {shop: string, cents: long}%s}
      views:
        - {name: recent, version: 1, team: cards, source: taps,
           features: {spent: {agg: sum, of: cents, where: "shop != 'b'", window: 10d}}}
        - {name: lasting, version: 1, team: cards, source: taps, features: {taps: {agg: count, window: 45d}}}
        - {name: bureau, version: 1, team: cards, entity: borrower, time: at, feed: batch, max_lag: 60d, features: {grade: long}}
      """;

  private static final String FEES =
      "sources: [{name: fees, team: cards, entity: account, id: id, time: at, watermark: caught_up, complete_from: 2020-01-01T00:00:00Z%s}]";

  private static final List<JsonNode> ANSWERS = new ArrayList<>();
  private static Owner owner;
  private static FurrowClient client;
  private static long behind = 150 * Times.DAY;
  private static long writtenTo;
  private static int events;
  private static int tapsMade;

  @BeforeAll
  static void passThreeMonths() {
    owner = Owner.of(CLUSTER);
    client = owner.client();
    CLUSTER.cli().text("archive", "set", S3.url("history"), "--restore-window=1d");
    owner.apply(DEFINITIONS.formatted(""));
    writtenTo = now() - Times.DAY;
    write(true);
    owner.apply(FEES.formatted(""));
    client.write(
        "fees", Body.json(IntStream.range(0, 500).mapToObj(id -> fee(id, writtenTo)).toList()));
    for (String features : List.of("lasting@v1:taps", "recent@v1:spent", "recent@v1:spent")) {
      owner.promote(
          "risk",
          "features: [{name: tapped, ref: '%s'}, {name: grade, ref: 'bureau@v1:grade'}]\nmodel: {kind: linear, weights: [1, 0.001], missing: 0, bias: %d}"
              .formatted(features, events++));
    }
    client.post("/v1/views/lasting@v1/stop", Map.of("force", true));
    for (int step = 0; step < 18; step++) {
      pass(5 * Times.DAY);
      write(false);
      ANSWERS.add(score(urls().getFirst(), Map.of("entity", BUSY, "durable", true)).json());
    }
    pass(Times.DAY);
  }

  @AfterAll
  static void stop() {
    client.close();
    S3.close();
  }

  @Test
  @Order(1)
  void oldRunsLeaveEveryNodeForOneObjectEachAndNothingSoFarHasReadThem() {
    awaitArchivedByEveryNode();
    List<String> files =
        S3.keys("history/files/").stream().map(key -> key.split("/", -1)[2]).toList();
    assertThat(files).isNotEmpty().doesNotHaveDuplicates();
    assertThat(CLUSTER.cli().text("status")).contains(S3.url("history"));
    assertScoresOfNow();
    assertThat(reads()).isZero();
  }

  @Test
  @Order(2)
  void whileItIsSilentOnlyOldReadsAndFarRollbacksAreRefused() {
    S3.pause();
    try {
      Response old = replay(urls().getFirst(), ANSWERS.getFirst());
      assertThat(old.status()).isEqualTo(503);
      assertThat(old.text()).contains("old history from the archive");

      client.write("taps", Body.json(List.of(tap(BUSY, now() - 80 * Times.DAY))));
      moveClocks(Times.DAY);
      write(false);
      client.post("/v1/nightly", Map.of());
      assertScoresOfNow();

      Response far = post(urls().getFirst(), "/v1/models/risk/rollback", Map.of("to", 1));
      assertThat(far.status()).isEqualTo(503);
      assertThat(far.text()).contains("still fetching from the archive");
      assertThat(client.rollback("risk", Rollback.toPrevious()).version()).isEqualTo(2);
      assertThat(post(urls().getFirst(), "/v1/models/risk/rollback", Map.of()).text())
          .contains("still fetching from the archive");
      client.post("/v1/nightly", Map.of());
      assertScoresOfNow();
    } finally {
      S3.resume();
    }
  }

  @Test
  @Order(3)
  void aNodeWithAnEmptyDiskComesBackAndAllGiveTheOldBits() {
    CLUSTER.nodes().kill("n3");
    Folders.delete(Path.of(CLUSTER.nodes().node("n3").dataDir()).resolve("shards"));
    CLUSTER.nodes().startMissing();
    awaitArchivedByEveryNode();
    assertReplays(client, urls());
    assertThat(reads()).isPositive();

    JsonNode first = ANSWERS.getFirst();
    JsonNode explained = client.get("/v1/decisions/" + first.get("decision_id").asString());
    assertThat(explained.get("reproduced").asBoolean()).isTrue();
    assertThat(explained.at("/decision/score")).isEqualTo(first.get("score"));
  }

  @Test
  @Order(4)
  void aTrainingSetHasWhatWasServed() throws IOException {
    Cli cli = CLUSTER.cli();
    cli.write(
        "labels.csv",
        ANSWERS.stream()
            .map(answer -> BUSY + "," + answer.get("as_of").asString())
            .collect(Collectors.joining("\n", "borrower,event_time\n", "\n")));
    cli.text("training-set", "labels.csv", "--model=risk", "--version=3", "--out=set.csv");
    List<String> rows = Files.readAllLines(CLUSTER.dir().resolve("set.csv"));
    for (int i = 0; i < ANSWERS.size(); i++) {
      JsonNode served = ANSWERS.get(i).get("features");
      assertThat(rows.get(i + 1))
          .contains(",%s,%s,".formatted(served.get("tapped"), served.get("grade")));
    }
  }

  @Test
  @Order(5)
  void aRollbackFurtherBackFindsItsWindowsOnTheNodesWhereTheyStayForWeeks() {
    await()
        .atMost(PATIENCE)
        .until(() -> tended("furrow_archive_lacking_bytes").allMatch(bytes -> bytes == 0));
    assertThat(client.rollback("risk", Rollback.toVersion(1)).version()).isEqualTo(1);
    S3.pause();
    try {
      for (String url : urls()) {
        JsonNode answer = score(url, Map.of("entity", ACTIVE)).orThrow().json();
        assertThat(answer.at("/features/tapped").asInt()).isBetween(8 * 3, 11 * 3);
      }
    } finally {
      S3.resume();
    }

    for (int bias : List.of(-1, -2)) {
      owner.promote(
          "risk",
          "features: [{name: tapped, ref: 'recent@v1:spent'}]\nmodel: {kind: linear, weights: [1], missing: 0, bias: %d}"
              .formatted(bias));
    }
    for (int step = 0; step < 3; step++) {
      pass(5 * Times.DAY);
      write(false);
    }
    awaitArchivedByEveryNode();
    S3.pause();
    try {
      post(urls().getFirst(), "/v1/models/risk/rollback", Map.of("to", 1)).orThrow();
      urls().forEach(url -> score(url, Map.of("entity", BUSY)).orThrow());
    } finally {
      S3.resume();
    }
  }

  @Test
  @Order(6)
  void aBackupInAFolderNeedsNoArchive() {
    Path backup = CLUSTER.dir().resolve("backup");
    CLUSTER.cli().text("backup", backup);
    S3.pause();
    LocalCluster restored =
        LocalCluster.start(
            CLUSTER.dir().resolve("restored"),
            LocalCluster.Options.defaults()
                .nodes(1)
                .jvmOptions(S3.jvmOptions())
                .restore(backup, "a drill"));
    try (FurrowClient other = FurrowClient.connect(restored.urls().getFirst(), restored.token())) {
      assertReplays(other, restored.urls());
    } finally {
      restored.stop();
      S3.resume();
    }
  }

  @Test
  @Order(6)
  void aRestoreFromTheArchiveLeavesTheOldRunsThere() {
    long now = now();
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                Times.parse(
                        client
                            .get("/v1/status")
                            .at("/restore_point/as_of")
                            .asString(Times.format(0)))
                    >= now);
    LocalCluster restored =
        LocalCluster.start(
            CLUSTER.dir().resolve("drill"),
            LocalCluster.Options.defaults()
                .nodes(1)
                .jvmOptions(S3.jvmOptions())
                .restore(new RestoreOptions(S3.url("history"), null, null, "a drill")));
    try (FurrowClient other = FurrowClient.connect(restored.urls().getFirst(), restored.token())) {
      assertReplays(other, restored.urls());
      assertThat(other.send(Request.get("/metrics")).text())
          .containsPattern("furrow_archive_reads_total [1-9]");
    } finally {
      restored.stop();
    }
  }

  @Test
  @Order(7)
  void aRestoreIntoAnotherArchiveTakesTheOldRunsAlong() {
    LocalCluster.Options elsewhere =
        LocalCluster.Options.defaults()
            .restore(new RestoreOptions(S3.url("history"), null, null, "a move"))
            .archive(ArchiveSettings.parse("file://" + CLUSTER.dir().resolve("other"), null));
    LocalCluster moved =
        LocalCluster.start(
            CLUSTER.dir().resolve("moved"), elsewhere.nodes(1).jvmOptions(S3.jvmOptions()));
    S3.pause();
    try (FurrowClient other = FurrowClient.connect(moved.urls().getFirst(), moved.token())) {
      assertReplays(other, moved.urls());
    } finally {
      moved.stop();
      S3.resume();
    }
  }

  @Test
  @Order(7)
  void anOldSourceBecomesAChangeFeedOnlyOnceItsHistoryIsBack() {
    String changeFeed = FEES.formatted(", fixed_entity: true");
    S3.pause();
    try {
      assertThatThrownBy(() -> owner.apply(changeFeed))
          .hasMessageContaining("still fetching from the archive");
    } finally {
      S3.resume();
    }
    await().atMost(PATIENCE).ignoreExceptions().untilAsserted(() -> owner.apply(changeFeed));
    S3.pause();
    try {
      client.write("fees", Body.json(List.of(fee(0, now() - Times.HOUR))));
      assertThat(CLUSTER.cli().json("history", 0, "fees").path("rows"))
          .as("the old row, its retraction and the new one")
          .hasSize(3);
    } finally {
      S3.resume();
    }
    CLUSTER.cli().text("upgrade", "finish");
  }

  @Test
  @Order(8)
  void anExportHasTheArchivedRows() {
    assertThat(CLUSTER.cli().json("export", "taps", "--out", "exported").get("rows").asInt())
        .isEqualTo(tapsMade);
  }

  @Test
  @Order(8)
  void anErasureIsPurgedOnlyOnceNoDrillKeepsTheOldFiles() {
    // The restores' holds expire by the real clock.
    S3.keys("history/backup/holds/").forEach(S3::delete);
    CLUSTER.cli().text("erase", "borrower", DORMANT, "--reason", "a letter");
    post(urls().getFirst(), "/v1/nightly", Map.of()).orThrow();
    String own = "history/roots/" + client.get("/v1/status").get("cluster").asString();
    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              pass(12 * Times.HOUR);
              return CLUSTER.nodes().nodes().stream()
                  .anyMatch(
                      node -> contentOf(new File(node.log())).contains("another cluster's roots"));
            });
    post(urls().getFirst(), "/v1/nightly", Map.of()).orThrow();
    assertThat(CLUSTER.cli().text("erasures")).doesNotContain("purged");

    S3.keys("history/roots/").stream().filter(key -> !key.startsWith(own)).forEach(S3::delete);
    post(urls().getFirst(), "/v1/nightly", Map.of()).orThrow();

    assertThat(CLUSTER.cli().text("erasures")).contains("purged");
    assertReplays(client, urls());
  }

  @Test
  @Order(9)
  void aScrubFindsWhatWasLost() {
    assertThat(CLUSTER.cli().json("archive", "scrub").get("files").asInt()).isPositive();
    S3.keys("history/files/").forEach(S3::delete);
    pass(7 * Times.DAY);
    assertThat(tended("furrow_archive_lost_files")).as("unasked").anyMatch(files -> files > 0);
    assertThat(CLUSTER.cli().refusal("archive", "scrub")).contains("lost or damaged");
    assertThat(client.get("/v1/status").at("/archive/problems/0").asString()).contains("has lost");
  }

  @Test
  @Order(10)
  void nothingIsHandedToAPlaceThatIsNotTheArchive() {
    S3.delete("history/furrow-archive");
    assertThat(tended("furrow_archive_failing")).containsOnly(1.0);
    assertThat(client.get("/v1/status").at("/archive/problems").toString()).contains("unmounted");

    // Changing the window must not make that place the archive.
    CLUSTER.cli().json("archive", "set", S3.url("history"), "--restore-window", "15d");
    assertThat(S3.keys("history/")).doesNotContain("history/furrow-archive");
    await()
        .atMost(PATIENCE)
        .until(
            () -> client.get("/v1/status").at("/restore_point").toString().contains("unmounted"));
  }

  /** A copy whose files differ from the primary's waits for a round. */
  private static void awaitArchivedByEveryNode() {
    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              pass(2 * Times.HOUR);
              return ofEachNode("furrow_archive_bytes").allMatch(bytes -> bytes > 100_000);
            });
  }

  private static void assertScoresOfNow() {
    for (String url : urls()) {
      assertThat(
              score(url, Map.of("entity", BUSY)).orThrow().json().at("/features/tapped").asLong())
          .isPositive();
      JsonNode dormant = score(url, Map.of("entity", DORMANT)).orThrow().json();
      assertThat(dormant.at("/features/grade").asLong()).isEqualTo(DORMANT);
      for (int key : List.of(ONLY_EVER_TAPPED, UNKNOWN)) {
        assertThat(score(url, Map.of("entity", key)).orThrow().json().has("unknown_entity"))
            .isEqualTo(key == UNKNOWN);
      }
    }
  }

  private static void assertReplays(FurrowClient through, List<String> urls) {
    for (String url : urls) {
      for (JsonNode answer : ANSWERS) {
        Request replay = Request.post("/v1/models/risk/score", Body.json(replayOf(answer)));
        JsonNode again = through.send(replay.onlyTo(URI.create(url))).orThrow().json();
        assertThat(again.get("score")).isEqualTo(answer.required("score"));
      }
    }
  }

  private static void write(boolean isFirst) {
    TimeRange range = new TimeRange(writtenTo, now());
    writtenTo = range.to();
    List<Map<String, Object>> taps = new ArrayList<>();
    List<Map<String, Object>> grades = new ArrayList<>();
    for (int borrower = BUSY; borrower <= ACTIVE; borrower++) {
      int count = borrower == BUSY ? 1_500 : 3;
      for (int i = 0; i < count; i++) {
        taps.add(tap(borrower, range.from() + (range.to() - range.from()) / count * i));
      }
      grades.add(Map.of("borrower", borrower, "at", Times.format(range.from()), "grade", events));
    }
    if (isFirst) {
      taps.add(tap(ONLY_EVER_TAPPED, range.from()));
      grades.add(Map.of("borrower", DORMANT, "at", Times.format(range.from()), "grade", DORMANT));
    }
    IntStream.range(1_000, 1_400)
        .forEach(
            key ->
                grades.add(
                    Map.of("borrower", key, "at", Times.format(range.from()), "grade", key)));
    client.write("taps", Body.json(taps));
    Load load = client.begin(LoadRequest.load("bureau@v1", range));
    load.stage(Body.json(grades));
    load.publish();
  }

  private static Map<String, Object> fee(int id, long time) {
    return Map.of("account", id, "id", id, "at", Times.format(time));
  }

  private static Map<String, Object> tap(int borrower, long time) {
    int id = events++;
    tapsMade++;
    String shop = String.valueOf((char) ('a' + id % 3));
    return Map.of(
        "borrower",
        borrower,
        "id",
        id,
        "at",
        Times.format(time),
        "shop",
        shop,
        "cents",
        id * 31L % 9_973);
  }

  private static long now() {
    return Times.wallClock() - behind;
  }

  private static void pass(long time) {
    moveClocks(time);
    urls().forEach(url -> post(url, "/v1/simulation/wait", Map.of()).orThrow());
  }

  private static void moveClocks(long time) {
    behind -= time;
    CLUSTER.setClocksBehind(behind, client);
  }

  private static Map<String, Object> replayOf(JsonNode answer) {
    return Map.of("entity", BUSY, "as_of", answer.get("as_of").asString());
  }

  private static Response replay(String url, JsonNode answer) {
    return score(url, replayOf(answer));
  }

  private static Response score(String url, Map<String, Object> request) {
    Map<String, Object> withFeatures = new HashMap<>(request);
    withFeatures.put("include_features", true);
    return post(url, "/v1/models/risk/score", withFeatures);
  }

  private static Response post(String url, String path, Object body) {
    return client.send(
        Request.post(path, Body.json(body)).onlyTo(URI.create(url)).withTimeout(PATIENCE));
  }

  private static double reads() {
    return ofEachNode("furrow_archive_reads_total").mapToDouble(Double::doubleValue).sum();
  }

  private static Stream<Double> tended(String series) {
    pass(Times.SECOND);
    return ofEachNode(series);
  }

  private static Stream<Double> ofEachNode(String series) {
    return urls().stream()
        .map(url -> client.send(Request.get("/metrics").onlyTo(URI.create(url))).text())
        .map(page -> page.lines().filter(line -> line.startsWith(series + " ")).findAny())
        .map(line -> Double.parseDouble(line.orElseThrow().substring(series.length())));
  }

  private static List<String> urls() {
    return CLUSTER.nodes().urls();
  }
}
