package dev.furrow.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Promotion;
import dev.furrow.client.ReadRequest;
import dev.furrow.client.Reading;
import dev.furrow.client.Request;
import dev.furrow.client.Score;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.RestoreOptions;
import dev.furrow.local.LocalCluster;
import dev.furrow.testing.S3Server;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Three nodes play a seeded history into a real S3 server, through the death of their leader, an
 * outage of the archive in which shards split twice, and a stop of all. It is restored beside them,
 * and after they are gone.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ContinuousBackupTest {
  private static final int BORROWERS = 24;
  private static final String EVENT_TIME = Times.format(Times.wallClock() - Times.DAY);
  private static final List<String> FEATURES = List.of("use@v1:draws", "use@v1:drawn");
  private static final ScoreRequest SCORE = ScoreRequest.of("limit", EntityKey.of(7));
  private static final String DEFINITIONS =
      """
      sources:
        - {name: draws, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
           complete_from: 2020-01-01T00:00:00Z, fields: {amount: double}}
      views:
        - {name: use, version: 1, team: cards, source: draws,
           features: {draws: {agg: count, window: 30d}, drawn: {agg: sum, of: amount, window: 30d}}}
      gates:
        - {model: limit, team: cards, checks: {recorded: [review]}}
      """;

  /** What the original had and answered at an instant. */
  private record Moment(long time, List<Reading> readings, Score score, int version, int shards) {}

  private static final Random RANDOM = new Random(35);
  private static final List<Moment> HISTORY = new ArrayList<>();
  private static final List<LocalCluster> RUNNING = new ArrayList<>();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static S3Server s3;
  private static LocalCluster nodes;
  private static FurrowClient original;
  private static String leaversToken;

  @BeforeAll
  static void playAHistory() throws IOException {
    s3 = new S3Server(dir.resolve("s3"));
    nodes = start("original", options(3).shards(2).archive(ArchiveSettings.parse(url(), null)));
    original = clientOf(nodes);
    original.apply(Map.of("definitions.yaml", DEFINITIONS));
    Map<String, Object> leaver =
        Map.of("name", "leaver", "team", "cards", "roles", List.of("reader"));
    leaversToken = original.post("/v1/tokens", leaver).path("token").asString();
    awaitPoint(original, write(original));
    playAMoment();

    String leader =
        original
            .get("/v1/status")
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("leader").asBoolean())
            .findAny()
            .orElseThrow()
            .path("name")
            .asString();
    nodes.kill(leader);
    await().atMost(1, MINUTES).ignoreExceptions().until(() -> write(original) > 0);
    playAMoment();
    nodes.startMissing();

    // No child can upload a base, so each must be restored from its ancestors'.
    s3.pause();
    playAMoment();
    original.post("/v1/shards/split", Map.of("to", 6));
    await().atMost(1, MINUTES).until(() -> shardCount(original) > 2);
    playAMoment();
    await().atMost(2, MINUTES).until(() -> shardCount(original) == 6);
    playAMoment();
    assertThat(newestPoint(original)).isLessThan(HISTORY.getLast().time());
    s3.resume();
    awaitPoint(original, write(original));

    s3.pause();
    playAMoment();
    nodes.stop();
    s3.resume();
    nodes.startMissing();
    cliOf(nodes).json("tokens", "revoke", "leaver");
    original.apply(
        Map.of("definitions.yaml", DEFINITIONS.replace("id: id,", "id: id, readers: [risk],")));
    playAMoment();
    awaitPoint(original, HISTORY.getLast().time());
  }

  @AfterEach
  void stopTheRestored() {
    while (RUNNING.size() > 1) {
      RUNNING.removeLast().stop();
    }
  }

  @AfterAll
  static void stop() {
    try (S3Server _ = s3;
        FurrowClient _ = original) {
      RUNNING.forEach(LocalCluster::stop);
    }
  }

  @Order(1)
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void aNamedInstantHasAllThatCameBeforeItAndOnlyRevocationsFromAfter(int index) {
    Moment wanted = HISTORY.get(index);
    LocalCluster drill =
        start(
            "at-" + index,
            options(1).restore(new RestoreOptions(url(), wanted.time(), null, null)));
    try (FurrowClient restored = clientOf(drill);
        FurrowClient leaver = FurrowClient.connect(drill.urls().getFirst(), leaversToken)) {
      assertRemembers(restored, HISTORY.subList(0, index + 1));
      assertThatThrownBy(() -> readEveryone(restored, wanted.time() + 1))
          .hasMessageContaining("not in this cluster's history");
      assertThatThrownBy(() -> leaver.get("/v1/status"))
          .isInstanceOfSatisfying(
              FurrowException.class,
              e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAUTHENTICATED));

      Map<String, Object> outsider =
          Map.of("name", "outsider", "team", "ads", "roles", List.of("reader"));
      String token = restored.post("/v1/tokens", outsider).path("token").asString();
      try (FurrowClient ads = FurrowClient.connect(drill.urls().getFirst(), token)) {
        assertThatThrownBy(() -> readEveryone(ads, wanted.time())).hasMessageContaining("readers");
      }

      JsonNode status = restored.get("/v1/status");
      assertThat(shardCount(restored)).isEqualTo(wanted.shards());
      assertThat(status.has("restore_problem")).isFalse();
      assertThat(status.at("/restore_point/problem").asString()).contains("furrow archive set");
      assertThat(restored.send(Request.get("/metrics")).text().lines())
          .anyMatch(line -> line.matches("furrow_restore_point_age_seconds\\S* .*[1-9].*"));

      long gap = restored.get("/v1/gaps").at("/gaps/0/id").asLong();
      restored.post("/v1/gaps/" + gap + "/close", Map.of("reason", "the later rows were wrong"));
      long now = restored.heartbeat("draws", Times.wallClock()).acceptedAt();
      assertThat(readEveryone(restored, now))
          .map(Reading::values)
          .isEqualTo(wanted.readings().stream().map(Reading::values).toList());
    }
  }

  @Order(2)
  @Test
  void theCommandLineSaysWhatCanNotBeRestored() {
    assertThat(refusalOf("--restore", url(), "--at", "2020-01-01T00:00:00Z"))
        .contains("before the restore window of 14d");
    assertThat(refusalOf("--restore", url(), "--at", "2099-01-01T00:00:00Z"))
        .contains("after the archive's newest instant");
    assertThat(refusalOf("--restore", s3.url("elsewhere"))).contains("has no restore point");
    assertThat(refusalOf("--restore", "monday", "--at", EVENT_TIME)).contains("has one instant");
    assertThat(dir.resolve("refused")).doesNotExist();
  }

  @Order(3)
  @Test
  void afterEveryDiskIsLostASuccessorTakesOverTheArchive() {
    long shown = newestPoint(original);
    write(original);
    nodes.nodes().forEach(node -> nodes.kill(node.name()));

    LocalCluster.Options newest = options(1).restore(new RestoreOptions(url(), null, null, null));
    LocalCluster successor =
        start("successor", newest.nodes(2).archive(ArchiveSettings.parse(url(), null)));
    long later;
    List<Reading> answered;
    String successorsId;
    try (FurrowClient restored = clientOf(successor)) {
      assertRemembers(restored, HISTORY);
      assertThat(readEveryone(restored, shown)).hasSize(BORROWERS);
      assertThat(restored.get("/v1/status").path("restore_problem").asString())
          .contains("confirm-restore");
      later = write(restored);
      answered = readEveryone(restored, later);
      awaitPoint(restored, later);
      successorsId = restored.get("/v1/status").path("cluster").asString();
    }
    successor.stop();

    assertThat(refusalOf("--restore", url()))
        .contains("--from-cluster " + successorsId + " (restored from cluster ");
    var named = new RestoreOptions(url(), null, successorsId, null);
    try (FurrowClient third = clientOf(start("third", options(1).restore(named)))) {
      assertThat(readEveryone(third, later)).isEqualTo(answered);
    }
  }

  private static void assertRemembers(FurrowClient restored, List<Moment> moments) {
    for (Moment moment : moments) {
      assertThat(readEveryone(restored, moment.time())).isEqualTo(moment.readings());
      assertThat(restored.score(SCORE.replaying(moment.score().asOf())).score())
          .isEqualTo(moment.score().score());
      assertThat(isLogged(restored, moment.score())).isTrue();
    }
    assertThat(restored.resolve("limit", "champion")).isEqualTo(moments.getLast().version());
  }

  private static void playAMoment() {
    for (int i = 0; i < 6; i++) {
      if (RANDOM.nextBoolean()) {
        write(original);
        continue;
      }
      Load patch = original.begin(LoadRequest.patch("draws"));
      patch.stage(someRows());
      patch.publish();
      if (RANDOM.nextInt(3) == 0) {
        original.post("/v1/loads/" + patch.id() + "/revert", Map.of("reason", "the wrong file"));
      }
    }
    int version =
        original.register(
            "{name: limit, team: cards, features: ['use@v1:drawn'], model: {kind: linear, bias: %d, weights: [0.3], missing: 0}}"
                .formatted(HISTORY.size()));
    cliOf(nodes).json("gate", "record", "limit", version, "review", "--pass");
    original.promote("limit", Promotion.of(version));
    Score score = original.score(SCORE);
    await().atMost(1, MINUTES).ignoreExceptions().until(() -> isLogged(original, score));
    // Shards may be splitting, so an instant's count is known only between two equal ones.
    int shards;
    long time;
    do {
      shards = shardCount(original);
      time = write(original);
    } while (shards != shardCount(original));
    HISTORY.add(new Moment(time, readEveryone(original, time), score, version, shards));
  }

  private static int shardCount(FurrowClient client) {
    return client.get("/v1/shards").path("shards").asInt();
  }

  private static boolean isLogged(FurrowClient client, Score score) {
    return client
        .get("/v1/decisions/" + score.decisionId())
        .toString()
        .contains(Times.format(score.asOf()));
  }

  private static long write(FurrowClient client) {
    return client.write("draws", someRows()).acceptedAt();
  }

  /** Some correct earlier ones. */
  private static Body someRows() {
    StringBuilder lines = new StringBuilder();
    for (int borrower = 0; borrower < BORROWERS; borrower++) {
      lines
          .append(
              Json.MAPPER.writeValueAsString(
                  Map.of(
                      "borrower",
                      borrower,
                      "id",
                      RANDOM.nextInt(40),
                      "at",
                      EVENT_TIME,
                      "amount",
                      RANDOM.nextDouble())))
          .append('\n');
    }
    return Body.jsonLines(lines.toString().getBytes(UTF_8));
  }

  private static List<Reading> readEveryone(FurrowClient client, long asOf) {
    return IntStream.range(0, BORROWERS)
        .mapToObj(key -> client.read(ReadRequest.of(EntityKey.of(key), FEATURES).withAsOf(asOf)))
        .toList();
  }

  private static long newestPoint(FurrowClient client) {
    JsonNode asOf = client.get("/v1/status").at("/restore_point/as_of");
    return asOf.isMissingNode() ? 0 : Times.parse(asOf.asString());
  }

  private static void awaitPoint(FurrowClient client, long time) {
    await().atMost(2, MINUTES).until(() -> newestPoint(client) >= time);
  }

  private static String refusalOf(String... options) {
    Cli cli = Cli.in(dir);
    for (var variable : s3.environment().entrySet()) {
      cli = cli.with(variable.getKey(), variable.getValue());
    }
    return cli.refusal(
        Stream.concat(
                Stream.of("init", "--dir", "refused", "--nodes", "a=127.0.0.1:7400"),
                Stream.of(options))
            .toArray());
  }

  private static String url() {
    return s3.url("prod");
  }

  /** A round takes a minute, so there is a new base every ten seconds. */
  private static LocalCluster.Options options(int count) {
    List<String> jvm = new ArrayList<>(s3.jvmOptions());
    jvm.addAll(List.of("-Xmx1g", "-Dfurrow.fasterRounds=360"));
    return LocalCluster.Options.defaults().nodes(count).jvmOptions(jvm);
  }

  private static LocalCluster start(String name, LocalCluster.Options options) {
    RUNNING.add(LocalCluster.start(dir.resolve(name), options));
    return RUNNING.getLast();
  }

  private static FurrowClient clientOf(LocalCluster cluster) {
    return FurrowClient.connect(String.join(",", cluster.urls()), cluster.token());
  }

  private static Cli cliOf(LocalCluster cluster) {
    return Cli.in(dir)
        .with("FURROW_URL", String.join(",", cluster.urls()))
        .with("FURROW_TOKEN", cluster.token());
  }
}
