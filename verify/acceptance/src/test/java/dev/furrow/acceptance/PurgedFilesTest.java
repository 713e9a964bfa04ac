package dev.furrow.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Request;
import dev.furrow.core.DataPlace;
import dev.furrow.core.Json;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.local.KafkaBroker;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Plants keys and rare texts by every way in, erases them, and searches every file. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PurgedFilesTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      TestCluster.of(
          LocalCluster.Options.defaults()
              .shards(1)
              .jvmOptions(
                  List.of("-Xmx512m", "-Dfurrow.simulateFrom=150d", "-Dfurrow.miniature=100000")));

  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** Every key and text of a borrower's starts with her name. */
  private static final List<String> NAMES = List.of("annq7x", "bobq7x", "cleq7x", "dotq7x");

  private static final String KEPT = "dotq7x";
  private static final String DEFINITIONS =
      """
      sources:
        - {name: taps, entity: borrower, FED}
        - {name: pairs, entity: [shop, borrower], FED}
        - {name: clicks, entity: borrower, FED, kafka: {brokers: "BROKER", topic: clicks}}
      views:
        - {name: recent, version: 1, team: cards, source: taps, readers: [],
           features: {spent: {agg: sum, of: cents, window: 5d}, usual: {agg: mode, of: note, window: 5d}}}
        - {name: bureau, version: 1, team: cards, entity: borrower, time: at, feed: batch, max_lag: 200d, features: {note: string}}
      """
          .replace(
              "FED",
              "team: cards, id: id, time: at, watermark: caught_up, complete_from: 2020-01-01T00:00:00Z, fields: {note: string, cents: long}");

  private static final Map<String, JsonNode> ANSWERS = new HashMap<>();
  private static KafkaBroker broker;
  private static FurrowClient client;
  private static long behind = 150 * Times.DAY;
  private static int events;

  @BeforeAll
  static void define() {
    broker = KafkaBroker.start(CLUSTER.dir().resolve("kafka"));
    broker.createTopic("clicks", 1);
    Owner owner = Owner.of(CLUSTER);
    client = owner.client();
    owner.apply(DEFINITIONS.replace("BROKER", broker.address()));
    owner.promote(
        "risk", "features: ['recent@v1:spent']\nmodel: {kind: linear, weights: [1], missing: 0}");
  }

  @AfterAll
  static void stop() {
    client.close();
    broker.close();
  }

  @AfterEach
  void noOtherAnswerHasChangedAndNoCopyWasDoubted() {
    for (String url : CLUSTER.nodes().urls()) {
      ANSWERS.forEach((asOf, values) -> assertThat(readKept(url, asOf)).isEqualTo(values));
    }
    assertThat(filesWith("will be rebuilt")).isEmpty();
    assertThat(filesWith("another copy's rows")).isEmpty();
    assertThat(filesWith("has other rows")).isEmpty();
  }

  @Test
  @Order(1)
  void withoutAnArchiveNightlyLeavesNoTraceEvenAfterASplit() {
    plant();
    CLUSTER.cli().text("shards", "split", "--to", "2");
    erase("annq7x");
    assertThat(newest().get("state").asString()).isEqualTo("erased");
    assertThat(filesWith("annq7x").toString())
        .contains(
            "wal/", ".dict", ".summary", "table1-", "table2-", "table5-", "table9-", "table10-");

    CLUSTER.cli().text("nightly");

    assertPurged("annq7x");
    assertThat(filesWith(KEPT).toString())
        .contains(".dict", ".summary", "table1-", "table2-", "table5-", "table10-");

    send(malformed("annq7x", now() - Times.MINUTE * 30), malformed(KEPT, now()));
    assertThat(filesWith("annq7x")).as("after her old record has come again").isEmpty();
  }

  @Test
  @Order(2)
  void aPendingLoadANodeThatIsDownAndAnUnreadableRecordEachHoldItUp() {
    Load pending =
        client.begin(LoadRequest.load("bureau@v1", new TimeRange(now() - Times.HOUR, now())));
    pending.stage(Body.json(List.of(row("bobq7x", now() - Times.MINUTE))));
    send("{\"borrower\": \"bobq7x-key\", \"note\": \"cut sho");
    long written = now();
    erase("bobq7x");
    nightly();
    assertThat(awaited()).contains("loads that began before it");

    pending.abandon();
    nightly();
    assertThat(awaited()).contains("rejects without an entity");

    CLUSTER.nodes().kill("n3");
    CLUSTER.cli().text("rejects", "discard", "clicks", "--reason", "cut short");
    await().atMost(PATIENCE).ignoreExceptions().untilAsserted(PurgedFilesTest::nightly);
    assertThat(awaited()).contains("every node to be up");
    assertThat(filesWith("bobq7x")).isNotEmpty().allMatch(file -> file.contains("n3"));

    CLUSTER.nodes().startMissing();
    await().atMost(PATIENCE).ignoreExceptions().until(() -> awaited().isEmpty());
    assertPurged("bobq7x");

    sendStamped(written, "{\"borrower\": \"bobq7x-key\", \"note\": \"sent aga");
    assertThat(filesWith("bobq7x")).as("files with an old record that came again").isEmpty();
    CLUSTER.cli().run("rejects", "replay", "clicks");
    assertThat(rejects()).isEqualTo(1);
    CLUSTER.cli().text("rejects", "discard", "clicks", "--reason", "cut short");
  }

  @Test
  @Order(3)
  void withAnArchiveItIsPurgedUnaskedOnceTheRestoreWindowHasPassed() throws IOException {
    CLUSTER.cli().text("archive", "set", "file://" + CLUSTER.dir().resolve("archive"));
    plant();
    String then = Times.format(now());
    pass(22 * Times.DAY);
    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              pass(3 * Times.HOUR);
              return filesWith("cleq7x").stream().filter(file -> file.endsWith(".carried")).count()
                  >= 3;
            });
    post(url(), "/v1/read", read("cleq7x", then));
    assertThat(filesWith("cleq7x").toString()).contains("archive/files/", "archive-scratch/cache");
    plant();
    await().atMost(PATIENCE).until(() -> filesWith("cleq7x").toString().contains("backup/logs/"));
    Path deadUpload =
        Files.writeString(CLUSTER.dir().resolve("archive/.unfinished/dead"), "cleq7x");
    Files.setLastModifiedTime(deadUpload, FileTime.from(Instant.now().minusSeconds(60)));
    erase("cleq7x");
    long erasedAt = now();

    pass(7 * Times.DAY + Times.MINUTE);
    await().atMost(PATIENCE).until(() -> awaited().contains("the archive"));
    nightly();
    assertThat(awaited()).contains("the archive");
    assertThat(filesWith("cleq7x")).isNotEmpty().allMatch(file -> file.contains("archive"));

    // Instants within the jump will rest on the last hour's restore points before it.
    pass(2 * Times.HOUR);
    long purgedAt = now();
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                Times.parse(client.get("/v1/status").at("/restore_point/as_of").asString())
                    > purgedAt + 5 * Times.SECOND);
    pass(14 * Times.DAY);
    await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofSeconds(2))
        .until(
            () -> {
              pass(12 * Times.HOUR);
              assertThat(now() - erasedAt).isLessThan(30 * Times.DAY);
              return awaited().isEmpty();
            });
    assertPurged("cleq7x");
  }

  private static String malformed(String name, long time) {
    return Json.MAPPER
        .writeValueAsString(row(name, time))
        .replaceFirst("\"cents\":\\d+", "\"cents\":\"none\"");
  }

  @Test
  @Order(4)
  void aDataFolderHasOnlyPlacesThatAPurgeKnowsOf() {
    Path folder = Path.of(CLUSTER.nodes().node("n1").dataDir());
    assertThat(List.of(folder.toFile().list()))
        .map(name -> folder.resolve(name.replaceFirst("\\.next$", "")))
        .isSubsetOf(Stream.of(DataPlace.values()).map(place -> place.in(folder)).toList());
  }

  private static void assertPurged(String name) {
    assertThat(newest().get("state").asString()).as(awaited()).isEqualTo("purged");
    assertThat(filesWith(name)).isEmpty();
  }

  private static void plant() {
    List<String> names =
        NAMES.subList(client.get("/v1/erasures").get("total").asInt(), NAMES.size());
    TimeRange hour = new TimeRange(now() - Times.HOUR, now());
    for (int again = 0; again < 2; again++) {
      Load load = client.begin(LoadRequest.load("bureau@v1", hour));
      load.stage(Body.json(names.stream().limit(3).map(name -> row(name, hour.from())).toList()));
      load.publish();
    }
    for (String name : names.reversed()) {
      client.write(
          "taps",
          Body.json(IntStream.range(0, 1_500).mapToObj(i -> row(name, hour.from() + i)).toList()));
      client.write("pairs", Body.json(List.of(row(name, hour.from()))));
      String good = Json.MAPPER.writeValueAsString(row(name, now()));
      send(good, good.replaceFirst("\"cents\":\\d+", "\"cents\":\"" + name + "-no-number\""));
      post(
          url(),
          "/v1/models/risk/score",
          Map.of(
              "entity",
              name + "-key",
              "reference",
              name + "-loan",
              "durable",
              true,
              "include_features",
              true));
    }
    String asOf = client.get("/v1/status").get("time").asString();
    ANSWERS.put(asOf, readKept(url(), asOf));
    nightly();
  }

  /** A short text gets a code, and a long one stays in its row. */
  private static Map<String, Object> row(String name, long time) {
    int id = events++;
    String note = name + "-note" + id % 7 + (id % 5 == 0 ? "-".repeat(64) : "");
    return Map.of(
        "borrower",
        name + "-key",
        "shop",
        "s",
        "id",
        id,
        "at",
        Times.format(time),
        "note",
        note,
        "cents",
        id * 7_919L % 99_991);
  }

  /** The last of them is rejected. */
  private static void send(String... records) {
    sendStamped(now(), records);
  }

  private static void sendStamped(long time, String... records) {
    int before = rejects();
    try (var producer = broker.producer(Map.of())) {
      for (String record : records) {
        var _ =
            producer.send(
                new ProducerRecord<>(
                    "clicks", 0, time / Times.MILLISECOND, null, record.getBytes(UTF_8)));
      }
    }
    await().atMost(PATIENCE).until(() -> rejects() > before);
  }

  private static int rejects() {
    return client.get("/v1/rejects").get("rejects").size();
  }

  private static void erase(String name) {
    CLUSTER.cli().text("erase", "borrower", name + "-key", "--reason", "a letter");
  }

  private static void nightly() {
    post(url(), "/v1/nightly", Map.of());
  }

  private static JsonNode newest() {
    return client.get("/v1/erasures").at("/erasures/0");
  }

  private static String awaited() {
    return newest().path("waiting_for").asString("");
  }

  private static JsonNode readKept(String url, String asOf) {
    return post(url, "/v1/read", read(KEPT, asOf)).required("values");
  }

  private static Object read(String name, String asOf) {
    return Map.of(
        "entity",
        name + "-key",
        "as_of",
        asOf,
        "features",
        List.of("recent@v1:spent", "recent@v1:usual", "bureau@v1:note"));
  }

  /** Among the nodes' data and logs and the archive. Rejects are in Base64, at any alignment. */
  private static List<String> filesWith(String text) {
    List<String> spellings = new ArrayList<>(List.of(text));
    for (int shift = 0; shift < 3; shift++) {
      spellings.add(
          Base64.getEncoder()
              .encodeToString((text + "-key").substring(shift, shift + 6).getBytes(UTF_8)));
    }
    return StoredFiles.withAny(spellings, CLUSTER);
  }

  private static long now() {
    return Times.wallClock() - behind;
  }

  private static void pass(long time) {
    behind -= time;
    CLUSTER.setClocksBehind(behind, client);
    CLUSTER.nodes().urls().forEach(url -> post(url, "/v1/simulation/wait", Map.of()));
  }

  private static String url() {
    return CLUSTER.nodes().urls().getFirst();
  }

  private static JsonNode post(String url, String path, Object body) {
    return client
        .send(Request.post(path, Body.json(body)).onlyTo(URI.create(url)).withTimeout(PATIENCE))
        .orThrow()
        .json();
  }
}
