package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Request;
import dev.furrow.client.Rollback;
import dev.furrow.core.Json;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.local.Ports;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Each fixture is the folder of a node that a release wrote and that was then killed, with the
 * answers that it gave. Never replace one: a release that changes a format adds its own, with
 * {@code -Dfurrow.writeFixture=VERSION}. A build without a number is named by its commit. To have
 * another build write it, name that build's {@code furrow} script in {@code -Dfurrow.writtenBy}.
 */
class ReleasedFormatsTest {
  private static final Path FIXTURES = Path.of("src", "test", "resources", "released");
  private static final List<String> BEFORE_POSTS_WERE_NOTED =
      List.of("0.1.0.zip", "0.2.0.zip", "7a663c9.zip", "0.3.0.zip");
  private static final long START = Times.parse("2026-12-01T00:00:00Z");
  private static final List<String> FEATURES =
      List.of(
          "spend@v1:total",
          "spend@v1:decade",
          "spend@v1:fees",
          "spend@v1:spread",
          "spend@v1:shop",
          "spend@v1:shops",
          "bureau@v1:grade");
  private static final String DEFINITIONS =
      """
      sources:
        - {name: payments, team: cards, entity: k, id: id, time: t, watermark: caught_up, origin: 2026-12-01T00:00:00Z,
           complete_from: 2026-12-11T00:00:00Z, fields: {amount: decimal(2), rate: double, shop: string}}
      views:
        - name: spend
          version: 1
          team: cards
          source: payments
          features:
            total: {agg: sum, of: amount}
            decade: {agg: sum, of: amount, window: 3650d}
            fees: {agg: count, where: "shop == 's1' && amount > 20"}
            spread: {agg: stddev, of: rate}
            shop: {agg: last, of: shop}
            shops: {agg: count_distinct, of: shop, window: 3650d}
        - {name: bureau, version: 1, team: cards, entity: k, time: t, feed: stream, watermark: caught_up,
           complete_from: 2026-12-01T00:00:00Z, features: {grade: long}}
      """;
  private static final String OPTIONAL_LOANS =
      "sources: [{name: loans, team: t, entity: borrower_id, id: event_id, time: event_time, watermark: caught_up, optional: [type, amount]}]";

  private record Exchange(String path, JsonNode request, JsonNode answer) {}

  private record Script(String token, List<Exchange> exchanges) {}

  @TempDir Path folder;
  private final SplittableRandom random = new SplittableRandom(1);
  private final String address = "127.0.0.1:" + Ports.freeRange(2);

  static List<Path> fixtures() throws IOException {
    try (Stream<Path> files = Files.list(FIXTURES)) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void opensAndAnswersTheSame(Path fixture) throws Exception {
    Script script = unpack(fixture);
    Process node = startNode();
    try (FurrowClient client = connect(script.token())) {
      assertThat(script.exchanges()).hasSizeGreaterThan(50);
      assertAnswers(client, script);
      client.post("/v1/nightly", Map.of());
      assertAnswers(client, script);
      JsonNode unposted =
          await()
              .until(() -> client.get("/v1/catalog").at("/tables/0/unposted"), JsonNode::isObject);
      assertThat(unposted.get("to").isString()).as("payments has had posts").isTrue();
      if (BEFORE_POSTS_WERE_NOTED.contains(fixture.getFileName().toString())) {
        assertThat(unposted.get("to")).isEqualTo(unposted.get("from"));
      }
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  /** In this fixture, 0.2.0 scored once with a Dropout in training mode, which is now refused. */
  @Test
  void explainsADecisionOfAModelThatNoLongerLoads() throws Exception {
    Script script = unpack(FIXTURES.resolveSibling("dropout-0.2.0.zip"));
    JsonNode answer = script.exchanges().getFirst().answer();
    String id = answer.get("decision_id").asString();
    Process node = startNode();
    try (FurrowClient client = connect(script.token())) {
      JsonNode explained = client.get("/v1/decisions/" + id);

      assertThat(explained.at("/decision/score")).isEqualTo(answer.get("score"));
      assertThat(explained.at("/provenance/promotion/reason").asString()).isEqualTo("launch");
      assertThat(
              explained.get("features").valueStream().map(line -> line.at("/then/value").asInt()))
          .containsExactly(36, 1);
      assertThat(explained.at("/rows/0/seen_count").asInt()).isOne();
      assertThat(explained.get("reproduced").asBoolean()).isFalse();
      assertThat(explained.get("not_replayed").asString()).contains("training mode");
      assertThat(explained.has("corrected_score")).isFalse();
      assertThat(cli(script).text("explain", id))
          .contains("spend@v1:n", "The score could not be replayed", "training mode")
          .doesNotContain("does NOT");
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  /**
   * In this fixture, 7a663c9 replayed a score from just before it was killed, with a lag of 11 ms.
   * After 16 more heartbeats it gives 1,000 itself, for good.
   */
  @Test
  void aReplayFromJustBeforeTheUpgradeHasItsLastingLagFromTheStart() throws Exception {
    Script script = unpack(FIXTURES.resolveSibling("lag-7a663c9.zip"));
    script.exchanges().getFirst().answer().asObject().put("lag_ms", 1_000);
    Process node = startNode();
    try (FurrowClient client = connect(script.token())) {
      assertAnswers(client, script);
      for (int beat = 0; beat < 20; beat++) {
        client.heartbeat("beats", Times.wallClock());
      }
      assertAnswers(client, script);
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  /**
   * In this fixture, 0.3.0 stored an event for each of borrowers 0 to 4 and rejected one more of 1,
   * 2 and 3. A flood in "junk" named no borrower, and its gap had no end yet. Their broker is gone.
   */
  @Test
  void rejectsThatWereStoredWithoutMarksGetThemFromTheUpgradeOn() throws Exception {
    Script script = unpack(FIXTURES.resolveSibling("rejects-0.3.0.zip"));
    Process node = startNode();
    try (FurrowClient client = connect(script.token())) {
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () -> {
                assertThat(marked(client, "loans")).containsExactly(1, 2, 3);
                assertThat(gapsOf(client, "junk", "rejects"))
                    .hasSize(2)
                    .allMatch(gap -> gap.get("to").isString());
                assertThat(client.get("/v1/rejects?target=loans").findValuesAsString("entity"))
                    .containsExactly("1", "2", "3");
              });
      assertAnswers(client, script);

      client.post("/v1/rejects/discard", Map.of("target", "loans", "entity", 2));
      assertThat(marked(client, "loans")).containsExactly(1, 3);
      client.post("/v1/rejects/discard", Map.of("target", "junk"));
      assertThat(gapsOf(client, "junk", "rejects"))
          .allMatch(gap -> gap.get("status").asString().equals("closed"));
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  @Test
  void rejectsThatWereStoredWithoutMarksCountAtTheUpgradesOwnInstant() throws Exception {
    Script script = unpack(FIXTURES.resolveSibling("rejects-0.3.0.zip"));
    Process node = startNode();
    try (FurrowClient client = connect(script.token())) {
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> assertThat(marked(client, "loans")).containsExactly(1, 2, 3));
      JsonNode upgrade = audited(client, "upgrade");

      assertThat(marked(client, "loans", Map.of("as_of", upgrade.get("time").asString())))
          .as("the marked borrowers at the upgrade's instant")
          .contains(1, 2, 3);

      long began = Times.parse(upgrade.get("time").asString());
      long closed = Times.parse(audited(client, "close_gap").get("time").asString());
      assertThat(markedAt(client, began - 1)).isEmpty();
      assertThat(markedAt(client, closed - 1)).contains(1, 2, 3);
      assertThat(markedAt(client, closed)).containsExactly(1, 2, 3);
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  /**
   * Too few rows were streamed into "loans" to learn from, so the upgrade makes its fields
   * optional.
   */
  @Test
  void aLoadStillNeedsAColumnThatOnlyTheUpgradeMadeOptional() throws Exception {
    Script script = unpack(FIXTURES.resolveSibling("rejects-0.3.0.zip"));
    Process node = startNode();
    try (FurrowClient client = connect(script.token())) {
      Cli cli = cli(script);
      String row =
          "{\"borrower_id\":9,\"event_id\":%d,\"event_time\":\"2027-01-02T00:00:00Z\",\"type\":\"buy\",\"%s\":5}\n";
      cli.write("renamed.jsonl", row.formatted(1, "sum"));
      cli.write("sparse.jsonl", row.formatted(1, "sum") + row.formatted(2, "amount"));
      Load patch = client.begin(LoadRequest.patch("loans"));
      Body renamed = Body.jsonLines(Files.readAllBytes(folder.resolve("renamed.jsonl")));

      Body sparse = Body.jsonLines(Files.readAllBytes(folder.resolve("sparse.jsonl")));
      for (Body rows : List.of(sparse, renamed)) {
        assertThatThrownBy(() -> patch.stage(rows)).hasMessageContaining("optional: [..., amount]");
      }
      for (String file : List.of("renamed.jsonl", "sparse.jsonl")) {
        assertThat(cli.refusal("patch", "loans", file)).contains(file, "--null-column amount");
      }
      cli.text("patch", "loans", "renamed.jsonl", "--null-column=amount");
      cli.text("ingest", "loans", "renamed.jsonl");

      new Owner(client).apply(OPTIONAL_LOANS);
      assertThat(patch.stage(renamed).rows()).isOne();
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  @Test
  void aCorrectionDoesNotEraseAFieldThatOnlyTheUpgradeMadeOptional() throws Exception {
    Script script = unpack(FIXTURES.resolveSibling("rejects-0.3.0.zip"));
    Process node = startNode();
    try (FurrowClient client = connect(script.token())) {
      String row =
          "{\"borrower_id\":9,\"event_id\":%d,\"event_time\":\"2027-01-02T00:00:00Z\",\"type\":\"buy\"%s}\n";
      String five = ",\"amount\":5";
      String bare = row.formatted(1, "");
      client.write("loans", lines(row.formatted(1, five)));

      for (String rows :
          List.of(bare, row.formatted(3, ",\"_deleted\":true") + row.formatted(2, five) + bare)) {
        assertThatThrownBy(() -> client.write("loans", lines(rows)))
            .hasMessageContainingAll("entity 9", "'amount'", "`optional: [type, amount]`");
        Cli cli = cli(script);
        assertThat(cli.refusal("ingest", "loans", cli.write("rows.jsonl", rows)))
            .contains("would erase");
      }
      assertThat(
              client
                  .post("/v1/history", Map.of("entity", 9, "target", "loans"))
                  .findValues("amount"))
          .as("the corrected row's amount")
          .hasSize(1)
          .noneMatch(JsonNode::isNull);

      String erasing = row.formatted(2, "") + row.formatted(1, ",\"amount\":null");
      assertThat(client.write("loans", lines(erasing)).rows()).isEqualTo(2);
      client.write("loans", lines(row.formatted(1, five)));
      new Owner(client).apply(OPTIONAL_LOANS);
      assertThat(client.write("loans", lines(bare)).rows()).isOne();
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  @Test
  void norDoesAViewsLaterRow() throws Exception {
    Script script = unpack(FIXTURES.resolve("0.3.0.zip"));
    Process node = startNode();
    try (FurrowClient client = connect(script.token())) {
      String row = "{\"k\":%d,\"t\":\"2026-12-02T00:00:00Z\"%s}\n";
      assertThatThrownBy(() -> client.write("bureau@v1", lines(row.formatted(0, ""))))
          .hasMessageContainingAll("would erase", "`optional: [grade]`");
      String harmless = row.formatted(1, "") + row.formatted(0, ",\"__deleted\":true");
      assertThat(client.write("bureau@v1", lines(harmless)).rows()).isEqualTo(2);
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  private static JsonNode audited(FurrowClient client, String action) {
    return client
        .get("/v1/audit?subject=loans")
        .get("entries")
        .valueStream()
        .filter(entry -> entry.get("action").asString().equals(action))
        .findFirst()
        .orElseThrow();
  }

  private static IntStream markedAt(FurrowClient client, long asOf) {
    return marked(client, "loans", Map.of("as_of", Times.format(asOf)));
  }

  private static Stream<JsonNode> gapsOf(FurrowClient client, String source, String cause) {
    return client
        .get("/v1/gaps?target=" + source)
        .get("gaps")
        .valueStream()
        .filter(gap -> gap.get("cause").asString().equals(cause));
  }

  private static IntStream marked(FurrowClient client, String source) {
    return marked(client, source, Map.of());
  }

  private static IntStream marked(FurrowClient client, String source, Map<String, String> options) {
    return IntStream.range(0, 5)
        .filter(
            borrower -> {
              Map<String, Object> read = new HashMap<>(options);
              read.put("entity", borrower);
              read.put("features", List.of(source + "_v@v1:n"));
              return client.post("/v1/read", read).at("/values/0/degraded").asBoolean(false);
            });
  }

  private Script unpack(Path fixture) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(fixture)) {
      copy(zip.getPath("/"), folder);
    }
    return Json.read(Files.readAllBytes(folder.resolve("answers.json")), Script.class);
  }

  private static void assertAnswers(FurrowClient client, Script script) {
    for (Exchange then : script.exchanges()) {
      assertThat(ask(client, then.path(), then.request()).answer())
          .as("%s", then.request())
          .isEqualTo(expected(then));
    }
  }

  /** Releases up to 0.2.0 did not say that no table knew a key. */
  private static JsonNode expected(Exchange then) {
    boolean scoresNobody =
        then.path().endsWith("/score") && then.request().get("entity").asString().equals("nobody");
    return scoresNobody
        ? then.answer().deepCopy().asObject().put("unknown_entity", true)
        : then.answer();
  }

  @Test
  @EnabledIfSystemProperty(named = "furrow.writeFixture", matches = ".+")
  void writesThisReleasesFixture() throws Exception {
    String token =
        launcher()
            .json("init", "--dir", "identity", "--nodes", "a=" + address, "--shards", 2)
            .get("token")
            .asString();
    Process node = startNode();
    try (FurrowClient client = connect(token)) {
      FixtureTails tails = new FixtureTails(client, START);
      List<Long> instants = fill(client, tails);
      tails.fillSpillsAndLog();
      instants.add(client.write("payments", payments(100, 10, 20)).acceptedAt());
      List<Exchange> exchanges = questions(client, instants);
      tails.questions().forEach(it -> exchanges.add(ask(client, it.path(), it.request())));
      Script script = new Script(token, exchanges);
      Files.write(folder.resolve("answers.json"), Json.bytes(script));
    } finally {
      node.destroyForcibly().waitFor();
    }
    Path fixture =
        Files.createDirectories(FIXTURES)
            .resolve(System.getProperty("furrow.writeFixture") + ".zip");
    assertThat(fixture).doesNotExist();
    try (FileSystem zip = FileSystems.newFileSystem(fixture, Map.of("create", true))) {
      for (String part : List.of("identity", "data", "answers.json")) {
        copy(folder.resolve(part), zip.getPath(part));
      }
    }
  }

  /** Leaves rows in segments and in the tails, and returns instants between the steps. */
  private List<Long> fill(FurrowClient client, FixtureTails tails) {
    Owner owner = new Owner(client);
    owner.apply(DEFINITIONS);
    tails.fillRuns();
    TimeRange history = new TimeRange(START, START + 10 * Times.DAY);
    publish(
        client,
        LoadRequest.history("payments", history, Duration.ofHours(1)),
        payments(3_000, 0, 10));
    owner.promote(
        "risk",
        "features: [spend@v1:total, bureau@v1:grade]\nmodel: {kind: linear, weights: [0.5, 2], missing: 0}");
    List<Long> instants = new ArrayList<>();
    instants.add(client.write("payments", payments(1_500, 5, 20)).acceptedAt());
    instants.add(
        client
            .write(
                "bureau@v1",
                Body.json(List.of(Map.of("k", 0, "t", Times.format(START), "grade", 700))))
            .acceptedAt());
    owner.promote(
        "risk", "features: [spend@v1:fees]\nmodel: {kind: logistic, weights: [0.01], missing: 0}");
    Load patch = publish(client, LoadRequest.patch("payments"), payments(50, 0, 20));
    instants.add(client.write("payments", payments(20, 10, 20)).acceptedAt());
    client.post("/v1/nightly", Map.of());
    patch.revert();
    instants.add(client.rollback("risk", Rollback.toPrevious()).acceptedAt());
    publish(
        client,
        LoadRequest.load("payments", new TimeRange(history.to(), history.to() + Times.DAY)),
        payments(90, 10, 11));
    instants.add(client.write("payments", payments(100, 10, 20)).acceptedAt());
    return instants;
  }

  private static List<Exchange> questions(FurrowClient client, List<Long> instants) {
    List<Exchange> exchanges = new ArrayList<>();
    for (long instant : instants) {
      String asOf = Times.format(instant);
      for (String entity : List.of("0", "1", "4", "žena 7", "nobody")) {
        exchanges.add(
            ask(client, "/v1/read", Map.of("entity", entity, "features", FEATURES, "as_of", asOf)));
        exchanges.add(
            ask(
                client,
                "/v1/models/risk/score",
                Map.of("entity", entity, "as_of", asOf, "include_features", true)));
      }
      exchanges.add(
          ask(
              client,
              "/v1/history",
              Map.of("entity", 4, "entity_type", "k", "as_of", asOf, "limit", 20)));
    }
    return exchanges;
  }

  private static Exchange ask(FurrowClient client, String path, Object request) {
    ObjectNode answer = (ObjectNode) client.post(path, request);
    JsonNode asked = Json.MAPPER.valueToTree(request);
    boolean scoresNow = path.endsWith("/score") && !asked.has("as_of");
    return new Exchange(
        path,
        asked,
        scoresNow ? answer.retain("score", "features") : answer.without("decision_id"));
  }

  private static Load publish(FurrowClient client, LoadRequest request, Body rows) {
    Load load = client.begin(request);
    load.stage(rows);
    load.publish(new Load.Options(false, 1.0, true));
    return load;
  }

  private Body payments(int count, int firstDay, int endDay) {
    return Body.json(
        IntStream.range(0, count)
            .mapToObj(
                id ->
                    Map.of(
                        "k",
                        id % 50 == 0 ? "žena 7" : (int) (Math.pow(random.nextDouble(), 4) * 5),
                        "id",
                        id % 3 == 0 ? "e" + id : id,
                        "t",
                        Times.format(
                            START + random.nextLong(firstDay * Times.DAY, endDay * Times.DAY)),
                        "amount",
                        BigDecimal.valueOf(random.nextInt(10_000), 2),
                        "rate",
                        random.nextGaussian(),
                        "shop",
                        "s" + random.nextInt(9)))
            .toList());
  }

  private Cli cli(Script script) {
    return Cli.in(folder)
        .with("FURROW_URL", "http://" + address)
        .with("FURROW_TOKEN", script.token());
  }

  private static Body lines(String rows) {
    return Body.jsonLines(rows.getBytes(StandardCharsets.UTF_8));
  }

  private Cli launcher() {
    String writtenBy = System.getProperty("furrow.writtenBy");
    return writtenBy == null ? Cli.in(folder) : Cli.in(folder).through(Path.of(writtenBy));
  }

  private Process startNode() throws IOException {
    return launcher()
        .with("FURROW_NODE_JAVA_OPTS", "-Xmx512m")
        .command(
            "node",
            "--identity",
            "identity",
            "--data",
            "data",
            "--name",
            "a",
            "--advertise",
            address)
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("node.log").toFile())
        .start();
  }

  private FurrowClient connect(String token) {
    FurrowClient client = FurrowClient.connect("http://" + address, token);
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .until(() -> client.send(Request.get("/ready")).succeeded());
    return client;
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      // Lent files are second links to a shard's, and would triple a fixture's size.
      for (Path path : paths.filter(it -> !it.toString().contains("shards/lent")).toList()) {
        Path target = to.resolve(from.relativize(path).toString());
        if (Files.isDirectory(path)) {
          Files.createDirectories(target);
        } else {
          Files.copy(path, target);
        }
      }
    }
  }
}
