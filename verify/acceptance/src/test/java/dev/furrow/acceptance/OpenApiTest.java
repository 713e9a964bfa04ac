package dev.furrow.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.core.ErrorCode;
import dev.furrow.local.KafkaBroker;
import dev.furrow.local.LocalCluster;
import io.swagger.v3.parser.OpenAPIV3Parser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Holds /openapi.json against a running cluster. A new route needs an entry in the server's {@code
 * openapi} folder, a row in docs/reference/api.md and a call here.
 */
class OpenApiTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(3);

  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final String MODEL = "/v1/models/risk";
  private static final String TOTAL = "spend@v1:total";
  private static final Map<String, Object> NOTHING = Map.of();

  private static final String DEFINITIONS =
      """
      sources:
        - {name: events, team: cards, entity: borrower, id: id, time: event_time,
           fields: {amount: decimal(2)}, complete_from: $START, watermark: caught_up}
        - {name: clicks, team: cards, entity: borrower, id: id, time: event_time, fields: {page: string}, readers: [],
           kafka: {brokers: "$BROKER", topic: clicks}, watermark: {producers: [web]}}
      views:
        - {name: spend, version: 1, team: cards, source: events,
           features: {total: {agg: sum, of: amount, where: "amount > 0", window: 1d}}}
        - {name: bureau, version: 1, team: cards, entity: borrower, time: event_time,
           features: {score: long}, ttl: 7d, readers: [risk], feed: batch, max_lag: 36h}
        - {name: profile, version: 1, team: cards, entity: borrower, time: event_time,
           features: {age: long}, feed: stream, watermark: event_time}
        - {name: ratios, version: 1, team: cards, uses: {spent: "spend@v1:total"},
           inputs: {requested: double}, features: {burden: {expr: "requested / (spent + 1.0)"}}}
      gates:
        - {model: risk, team: cards, holdout: {min_entities: 40}, checks: {auc: {min: 0.6}, forbidden: [profile], recorded: [review]}}
      policies:
        - {name: floor, holdout: {min_entities: 40}, checks: {ks: {min: 0.1}, recorded: [review]}}
      """;

  private static DocumentedApi api;

  private final Instant now = Instant.now();
  private final Instant lastWeek = now.minus(Duration.ofDays(7));

  @BeforeAll
  static void fetchTheDocument() {
    api = new DocumentedApi(CLUSTER.nodes().urls().getFirst(), CLUSTER.nodes().token(), "cards");
  }

  @Test
  void theDocumentIsValidOpenApi() {
    var parsed = new OpenAPIV3Parser().readContents(api.text());
    assertThat(parsed.getMessages()).isEmpty();
    assertThat(parsed.getOpenAPI().getOpenapi()).startsWith("3.1");
  }

  @Test
  void everyRouteAndErrorIsDescribedInTheDocumentAndTheManual() throws IOException {
    String manual = Files.readString(Path.of("../..", "docs", "reference", "api.md"));
    assertThat(
            api.operations().keySet().stream()
                .filter(name -> !api.operations().get(name).has("summary")))
        .as("routes missing from node/server/src/main/resources/openapi")
        .isEmpty();
    assertThat(
            api.operations().keySet().stream().filter(name -> !manual.contains("`" + name + "`")))
        .as("routes missing from docs/reference/api.md")
        .isEmpty();
    for (ErrorCode code : ErrorCode.values()) {
      assertThat(manual).contains("| %d | `%s` |".formatted(code.httpStatus(), code.code()));
      assertThat(api.text()).contains('"' + code.code() + '"');
    }
  }

  @Test
  void everyOperationAnswersAsDescribed() {
    try (KafkaBroker broker = KafkaBroker.start(CLUSTER.dir().resolve("kafka"))) {
      broker.createTopic("clicks", 1);
      define(broker);
      quarantine(broker);
      stream();
      Instant written = load();
      promote(written);
      serve(written);
      speakOtherProtocols();
      moveAliases();
      backUp();
      settleTheGapOfARestore();
      administer();
    }
    assertThat(api.operations().keySet().stream().filter(name -> !api.succeeded().contains(name)))
        .as("operations that this test does not call")
        .isEmpty();
  }

  private void define(KafkaBroker broker) {
    String text =
        DEFINITIONS.replace("$BROKER", broker.address()).replace("$START", lastWeek.toString());
    Object files = List.of(Map.of("name", "all.yaml", "text", text));
    api.call("POST /v1/apply", Map.of("files", files, "dry_run", true));
    api.call("POST /v1/apply", Map.of("files", files, "reason", "a test"));
    poll("GET /v1/backfills", answer -> answer.get("pending").isEmpty());
    api.call("POST /v1/views/ratios@v1/stop", Map.of("force", false, "reason", "unused"));
    api.call("GET /v1/catalog");
    api.call("POST /v1/views/ratios@v1/resume", NOTHING);
    api.expectFailure(400, "POST /v1/apply", Map.of("dryrun", true));
    api.expectFailure(404, "GET /v1/tables/nothing", null);
  }

  private void quarantine(KafkaBroker broker) {
    try (var producer = broker.producer(Map.of())) {
      var _ = producer.send(new ProducerRecord<>("clicks", "{\"borrower\":1}".getBytes(UTF_8)));
    }
    poll("GET /v1/rejects?target=clicks", answer -> !answer.get("rejects").isEmpty());
    assertThat(
            api.call("POST /v1/disclosures/search", Map.of("target", "clicks"))
                .findValuesAsString("way"))
        .containsOnly("reject");
    api.call("POST /v1/rejects/replay", Map.of("target", "clicks"));
    api.call("POST /v1/rejects/discard", Map.of("target", "clicks", "reason", "no row"));
    api.call("POST /v1/sources/clicks/heartbeat", Map.of("time", now, "producer", "web"));
    api.call("GET /v1/tables/clicks");
    Object click = Map.of("borrower", 1, "id", 1, "event_time", now, "page", "home");
    api.call("POST /v1/sources/clicks/events", List.of(click));
  }

  private void settleTheGapOfARestore() {
    Path backup = CLUSTER.dir().resolve("backup");
    CLUSTER.cli().json("backup", backup);
    LocalCluster restored =
        LocalCluster.start(
            CLUSTER.dir().resolve("restored"),
            LocalCluster.Options.defaults()
                .nodes(1)
                .jvmOptions(List.of("-Xmx1g"))
                .restore(backup, "a drill"));
    try {
      api.moveTo(restored.urls().getFirst());
      assertThat(api.call("GET /v1/gaps").findValuesAsString("target"))
          .containsExactlyInAnyOrder("events", "clicks", "profile@v1");
      api.call("GET /v1/catalog");
      String gap = "/v1/gaps/" + api.call("GET /v1/gaps?target=events").at("/gaps/0/id");
      api.call("POST " + gap + "/accept", Map.of("reason", "lost"));
      api.call("GET /v1/tables/events");
      api.call("POST /v1/read", Map.of("entity", 1, "features", List.of(TOTAL)));
      api.call("POST " + gap + "/reopen", Map.of("reason", "found"));
      api.call("POST " + gap + "/close", Map.of("reason", "sent again"));
    } finally {
      api.moveTo(CLUSTER.nodes().urls().getFirst());
      restored.stop();
    }
  }

  private void stream() {
    api.call(
        "POST /v1/views/profile@v1/rows",
        List.of(Map.of("borrower", 1, "event_time", now, "age", 30, "undeclared", true)));
    api.call("POST /v1/views/profile@v1/heartbeat", Map.of("time", now));
    Object events =
        IntStream.range(0, 40)
            .mapToObj(i -> Map.of("id", i, "borrower", i, "event_time", now, "amount", i))
            .toList();
    api.call("GET /v1/time");
    api.call("POST /v1/sources/events/events", events);
  }

  /** Returns an instant at which the loads are published. */
  private Instant load() {
    api.call("POST " + stage(600) + "/publish", Map.of("rows", 1));
    String second = stage(610);
    api.call("POST " + second + "/publish", Map.of("dry_run", true));
    api.call(
        "POST " + second + "/publish",
        Map.of("rows", 1, "max_removed", 0.5, "hide_patches", true, "keep_last_duplicate", true));
    api.call("GET " + second);
    api.call("POST " + second + "/revert", Map.of("reason", "the wrong file"));
    JsonNode last = api.call("POST " + stage(620) + "/abandon");
    api.call("GET /v1/loads?target=bureau@v1&limit=5");
    api.call("GET /v1/tables/bureau@v1");
    return Instant.parse(last.get("accepted_at").asString());
  }

  /** Returns the load's path. */
  private String stage(int score) {
    Object load =
        Map.of(
            "target",
            "bureau@v1",
            "kind",
            "load",
            "from",
            lastWeek,
            "to",
            now,
            "files",
            List.of(Map.of("name", "a.csv", "sha256", "0".repeat(64))));
    String path = "/v1/loads/" + api.call("POST /v1/loads", load).get("id");
    api.call(
        "POST " + path + "/rows",
        List.of(Map.of("borrower", 1, "event_time", lastWeek, "score", score)));
    return path;
  }

  private void promote(Instant written) {
    String text =
        """
        {name: risk, team: cards, features: [{name: total, ref: "spend@v1:total"}, "bureau@v1:score"],
         model: {kind: logistic, weights: [0.1, -0.001], missing: 0}, tags: {stage: test}}
        """;
    Object holdout =
        IntStream.range(0, 40)
            .mapToObj(i -> Map.of("borrower", i, "event_time", written, "label", i / 20))
            .toList();
    for (int version = 1; version <= 2; version++) {
      String path = MODEL + "/versions/" + version;
      api.call("POST /v1/models", Map.of("text", text, "file", "risk.yaml"));
      api.expectFailure(409, "POST " + MODEL + "/promote", Map.of("version", version));
      api.call("GET " + path + "/holdout");
      api.call("POST " + path + "/gate-runs", Map.of("holdout", holdout));
      api.call(
          "POST " + path + "/gate-results",
          Map.of("check", "review", "passed", true, "evidence", "read"));
      api.call("GET " + path + "/gate-results");
      api.call("POST " + MODEL + "/promote", Map.of("version", version, "expect", version - 1));
    }
  }

  private void serve(Instant written) {
    Object request =
        Map.of("entity", 1, "include_features", true, "reference", "loan-1", "durable", true);
    JsonNode decision = api.call("POST " + MODEL + "/score", request);
    api.call("POST " + MODEL + "/score", Map.of("entity", "1", "as_of", decision.get("as_of")));
    api.call("GET /v1/decisions/" + decision.get("decision_id").asString() + "?events=5");
    api.call(
        "POST /v1/decisions/search",
        Map.of("model", "risk", "outcomes", List.of("answered"), "limit", 1));
    api.call(
        "POST /v1/read",
        Map.of(
            "entity",
            2,
            "features",
            List.of(TOTAL, "bureau@v1:score", "ratios@v1:burden"),
            "inputs",
            Map.of("requested", 5)));
    api.call("POST /v1/history", Map.of("entity", 1));
    getAll("/v1/features/" + TOTAL + "/distribution?days=2");
    JsonNode snapshot =
        api.call("POST /v1/training-sets", Map.of("model", "risk", "version", 2)).get("snapshot");
    api.call(
        "POST /v1/training-sets/rows",
        Map.of(
            "features",
            List.of(TOTAL),
            "snapshot",
            snapshot,
            "labels",
            List.of(Map.of("borrower", 1, "event_time", written))));
    JsonNode begun =
        api.call("POST /v1/score-sets", Map.of("model", "risk", "version", 2, "all", "bureau@v1"));
    Map<String, Object> set =
        new HashMap<>(
            Map.of(
                "model",
                "risk",
                "version",
                2,
                "all",
                "bureau@v1",
                "as_of",
                begun.get("as_of"),
                "event_time",
                begun.get("event_time")));
    set.put("encoded_keys", api.call("POST /v1/score-sets/keys", set).at("/pieces/0"));
    api.call("POST /v1/score-sets/rows", set);
    JsonNode export = api.call("POST /v1/exports", Map.of("target", "bureau@v1"));
    api.call(
        "POST /v1/exports/rows",
        Map.of(
            "target",
            "bureau@v1",
            "as_of",
            export.get("as_of"),
            "fields",
            export.get("fields"),
            "cursor",
            export.at("/cursors/0")));
    String monitor =
        "monitors: [{name: watch, model: risk, team: cards, checks: {drift: {max_psi: 1}}}]";
    api.call("POST /v1/apply", Map.of("files", List.of(Map.of("name", "m.yaml", "text", monitor))));
    poll("GET /v1/monitors", answer -> !answer.at("/monitors/0/results").isEmpty());
    poll("POST /v1/disclosures/search", answer -> !answer.get("disclosures").isEmpty());
    api.expectFailure(413, "POST " + MODEL + "/score", Map.of("entity", "x".repeat(32 << 10)));
  }

  private void speakOtherProtocols() {
    api.call(
        "POST /get-online-features",
        Map.of(
            "entities", Map.of("borrower", List.of(1, 99)), "features", List.of("bureau:score")));
    Object frame = Map.of("borrower", List.of(2), "event_time", List.of(now), "age", List.of(40));
    api.call("POST /push", Map.of("push_source_name", "profile", "df", frame));
    api.call("POST /write-to-online-store", Map.of("feature_view_name", "profile", "df", frame));
    for (String model : List.of("/v2/models/risk", "/v2/models/risk/versions/2")) {
      api.call("GET " + model);
      api.call("GET " + model + "/ready");
      api.call(
          "POST " + model + "/infer",
          Map.of("id", "a", "inputs", List.of(Map.of("name", "entity", "data", List.of("1")))));
    }
    api.expectFailure(404, "GET /v2/models/nothing", null);
    getAll("/v2", "/v2/health/live", "/v2/health/ready");
  }

  private void moveAliases() {
    api.call(
        "POST " + MODEL + "/override",
        Map.of("tolerate_lag", "30m", "for", "1h", "reason", "an outage"));
    getAll("/v1/models", "/v1/manifests", "/v1/shortfalls", MODEL, MODEL + "/aliases/champion");
    api.call("POST " + MODEL + "/rollback", Map.of("dry_run", true));
    api.call("POST " + MODEL + "/rollback", Map.of("to", 1, "expect", 2, "reason", "worse"));
    api.call("POST " + MODEL + "/promote", Map.of("version", 2, "share", 0.05));
    getAll("/v1/models", "/v1/status", MODEL, MODEL + "/aliases/champion");
    api.call("POST " + MODEL + "/withdraw", Map.of("alias", "champion", "reason", "unused"));
    api.call("GET " + MODEL + "/history");
  }

  private void backUp() {
    JsonNode lease =
        api.call("POST /v1/backups")
            .get("leases")
            .valueStream()
            .filter(shard -> !shard.get("files").isEmpty())
            .findFirst()
            .orElseThrow();
    String path =
        "/v1/nodes/%s/leases/%s"
            .formatted(lease.get("node").asString(), lease.get("id").asString());
    api.call("POST " + path + "/renew");
    api.call("POST " + path + "/scrub");
    api.call("POST " + path + "/read", Map.of("file", 0, "offset", 0));
    api.call("POST /v1/nodes/n1/scrub", Map.of("shard", 0));
  }

  @TempDir static Path archive;

  private void administer() {
    api.call("POST /v1/upgrade/finish");
    api.call("POST /v1/shards/split", Map.of("to", api.call("GET /v1/shards").path("shards")));
    api.call("POST /v1/archive", Map.of("url", "file://" + archive, "restore_window", "7d"));
    api.call("POST /v1/archive/scrub");
    api.call(
        "POST /v1/erasures", Map.of("entity_type", "borrower", "entity", 1, "reason", "asked"));
    api.call("GET /v1/erasures?limit=5");
    api.call("POST /v1/nightly");
    api.call("POST /v1/restore/confirm", Map.of("reason", "there was none"));
    api.call("POST /v1/time/confirm", Map.of("reason", "the clocks are right"));
    api.call(
        "POST /v1/tokens",
        Map.of("name", "spare", "team", "cards", "roles", List.of("reader"), "expires", "90d"));
    api.call("POST /v1/tokens/spare/holder", Map.of("holder", "nightly_job"));
    api.call("POST /v1/tokens/spare/revoke", Map.of("reason", "lost"));
    getAll("/v1/tokens", "/v1/whoami", "/v1/audit?limit=50", "/v1/topology", "/health", "/ready");
    getAll("/metrics", "/openapi.json", "/", "/console/main.js", "/console/frame.css");
    api.expectFailure(404, "GET /console/..%2Flogback.xml", null);

    String added = CLUSTER.nodes().add("n4").name();
    api.call("POST /v1/nodes/" + added + "/drain", NOTHING);
    poll(
        "GET /v1/status",
        status ->
            status.at("/nodes/3/live").asBoolean(false) && status.at("/nodes/3/copies").isEmpty());
    api.call("POST /v1/nodes/" + added + "/remove");
  }

  private void getAll(String... paths) {
    for (String path : paths) {
      api.call("GET " + path);
    }
  }

  private void poll(String request, Predicate<JsonNode> done) {
    await().atMost(PATIENCE).until(() -> api.call(request), done);
  }
}
