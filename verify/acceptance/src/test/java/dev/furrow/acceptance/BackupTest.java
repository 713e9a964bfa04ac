package dev.furrow.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import dev.furrow.client.Score;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.files.Folders;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/**
 * A backup of three nodes, taken while events stream and patches are published, restored on two.
 */
class BackupTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(3);

  private static final int BORROWERS = 40;
  private static final String EVENT_TIME = Times.format(Times.wallClock() - Times.DAY);
  private static final List<String> FEATURES = List.of("spend@v1:events", "spend@v1:total");
  private static final ScoreRequest SCORE = ScoreRequest.of("risk", EntityKey.of(7));
  private static final String DEFINITIONS =
      """
      sources:
        - {name: payments, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
           complete_from: 2020-01-01T00:00:00Z, fields: {amount: long}}
      views:
        - {name: spend, version: 1, team: cards, source: payments,
           features: {events: {agg: count, window: 30d}, total: {agg: sum, of: amount, window: 30d}}}
      gates:
        - {model: risk, team: cards, checks: {recorded: [review]}}
      """;

  private static final AtomicInteger lastEvent = new AtomicInteger();
  private static final List<Long> oldInstants = new CopyOnWriteArrayList<>();
  private static FurrowClient original;
  private static FurrowClient restored;
  private static LocalCluster restoredNodes;
  private static Score oldScore;
  private static long unfinishedLoad;
  private static long backupTime;
  private static Path backup;

  @BeforeAll
  static void backUpUnderLoadAndRestore() {
    original =
        FurrowClient.connect(String.join(",", CLUSTER.nodes().urls()), CLUSTER.nodes().token());
    CLUSTER.cli().json("apply", CLUSTER.cli().write("definitions.yaml", DEFINITIONS));
    oldInstants.add(original.write("payments", eventForEveryone()).acceptedAt());
    original.register(
        "{name: risk, team: cards, features: ['spend@v1:total'], model: {kind: linear, bias: 0, weights: [2], missing: 0}}");
    CLUSTER.cli().json("gate", "record", "risk", 1, "review", "--pass");
    original.promote("risk", Promotion.of(1));
    oldScore = original.score(SCORE);
    Load unfinished = original.begin(LoadRequest.patch("payments"));
    unfinished.stage(eventForEveryone());
    unfinishedLoad = unfinished.id();

    AtomicBoolean busy = new AtomicBoolean(true);
    List<CompletableFuture<Void>> writers =
        List.of(
            repeat(
                busy,
                () -> oldInstants.add(original.write("payments", eventForEveryone()).acceptedAt())),
            repeat(busy, BackupTest::publishAPatch));
    backup = CLUSTER.dir().resolve("backup");
    backupTime = Times.parse(CLUSTER.cli().json("backup", backup).path("as_of").asString());
    await().until(() -> oldInstants.getLast() > backupTime);
    busy.set(false);
    Futures.awaitAll(writers);

    restoredNodes = restore("restored", backup, 2);
    restored = FurrowClient.connect(String.join(",", restoredNodes.urls()), restoredNodes.token());
  }

  @AfterAll
  static void stop() {
    Stream.of(original, restored).filter(client -> client != null).forEach(FurrowClient::close);
    if (restoredNodes != null) {
      restoredNodes.stop();
    }
  }

  @Test
  void everyReadUpToTheBackupsInstantIsTheSame() {
    List<Long> instants =
        Stream.concat(
                oldInstants.stream().filter(time -> time <= backupTime), Stream.of(backupTime))
            .sorted()
            .toList();

    assertThat(instants).hasSizeGreaterThan(5);
    for (long asOf : instants) {
      assertThat(readEveryone(restored, asOf)).isEqualTo(readEveryone(original, asOf));
    }
    Score replay = restored.score(SCORE.replaying(oldScore.asOf()));
    assertThat(replay.score()).isEqualTo(oldScore.score()).isEqualTo(2.0);
  }

  @Test
  void anInstantBetweenTheBackupAndTheRestoreIsRefused() {
    assertThatThrownBy(() -> readEveryone(restored, oldInstants.getLast()))
        .hasMessageContaining("not in this cluster's history");
    assertThatThrownBy(() -> restored.score(SCORE.replaying(backupTime + 1)))
        .hasMessageContaining("not in this cluster's history");
  }

  @Test
  void theNewClusterCarriesOnFromTheBackupAndNoLongerNeedsIt() throws IOException {
    List<Integer> atBackup = eventCounts(readEveryone(original, backupTime));
    Path away = Files.move(backup, CLUSTER.dir().resolve("moved-away"));
    try {
      long gap = restored.get("/v1/gaps").at("/gaps/0/id").asLong();
      restored.post(
          "/v1/gaps/" + gap + "/accept", Map.of("reason", "the later events are not needed"));
      restoredNodes.stop();
      restoredNodes.startMissing();
      long acceptedAt = restored.write("payments", eventForEveryone()).acceptedAt();

      assertThat(eventCounts(readEveryone(restored, acceptedAt)))
          .isEqualTo(atBackup.stream().map(count -> count + 1).toList());
    } finally {
      Files.move(away, backup);
    }
  }

  @Test
  void anUnfinishedLoadCanNotBePublished() {
    assertThatThrownBy(() -> restored.load(unfinishedLoad).publish())
        .hasMessageContaining("abandoned");
  }

  @Test
  void oldTokensWaitForTheConfirmationAndBothActsAreAudited() {
    assertThat(restored.get("/v1/audit").findValuesAsString("action"))
        .contains("backup", "restore");
    try (var old = FurrowClient.connect(restoredNodes.urls().getFirst(), CLUSTER.nodes().token())) {
      assertThatThrownBy(() -> old.get("/v1/audit")).hasMessageContaining("confirm-restore");
    }
  }

  @Test
  void onlyAnAdministratorMayTakeABackup() {
    JsonNode reader =
        original.post(
            "/v1/tokens", Map.of("name", "curious", "team", "cards", "roles", List.of("reader")));

    assertThat(
            CLUSTER
                .cli()
                .with("FURROW_TOKEN", reader.path("token").asString())
                .refusal("backup", "stolen"))
        .contains("administrator");
  }

  @Test
  void aFolderThatWasOpenToAllIsClosedToThem() throws IOException {
    Path shared = Files.createDirectory(CLUSTER.dir().resolve("shared"));
    Files.setPosixFilePermissions(shared, PosixFilePermissions.fromString("rwxr-xr-x"));

    CLUSTER.cli().json("backup", shared);

    assertThat(Files.getPosixFilePermissions(shared))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void aBackupIsNeverOverwrittenAndADamagedOrUnfinishedOneIsRefused() throws IOException {
    assertThat(CLUSTER.cli().refusal("backup", backup)).contains("not empty");
    Path second = CLUSTER.dir().resolve("second");
    CLUSTER.cli().json("backup", second);
    CLUSTER.cli().json("backup", second, "--verify");

    Path file = Folders.visibleFiles(second.resolve("shards")).getLast();
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertThat(CLUSTER.cli().refusal("backup", second, "--verify")).contains(file + " has changed");
    assertThatThrownBy(() -> restore("damaged", second, 1)).hasMessageContaining("has changed");

    Files.delete(second.resolve("backup.json"));
    assertThatThrownBy(() -> restore("unfinished", second, 1))
        .hasMessageContaining("no finished backup");
  }

  private static LocalCluster restore(String name, Path from, int nodes) {
    return LocalCluster.start(
        CLUSTER.dir().resolve(name),
        LocalCluster.Options.defaults().nodes(nodes).jvmOptions(List.of("-Xmx1g")).restore(from));
  }

  private static void publishAPatch() {
    Load patch = original.begin(LoadRequest.patch("payments"));
    patch.stage(eventForEveryone());
    patch.publish();
  }

  private static CompletableFuture<Void> repeat(AtomicBoolean busy, Runnable work) {
    return CompletableFuture.runAsync(
        () -> {
          while (busy.get()) {
            work.run();
          }
        },
        Thread::startVirtualThread);
  }

  private static Body eventForEveryone() {
    int id = lastEvent.incrementAndGet();
    String event = "{\"borrower\":%d,\"id\":%d,\"at\":\"%s\",\"amount\":%d}\n";
    return Body.jsonLines(
        IntStream.range(0, BORROWERS)
            .mapToObj(borrower -> event.formatted(borrower, id, EVENT_TIME, id))
            .collect(Collectors.joining())
            .getBytes(UTF_8));
  }

  private static List<Reading> readEveryone(FurrowClient client, long asOf) {
    return Futures.awaitAll(
        IntStream.range(0, BORROWERS)
            .mapToObj(key -> ReadRequest.of(EntityKey.of(key), FEATURES).withAsOf(asOf))
            .map(client::readAsync)
            .toList());
  }

  private static List<Integer> eventCounts(List<Reading> readings) {
    return readings.stream().map(reading -> reading.values().getFirst().value().asInt()).toList();
  }
}
