package dev.furrow.acceptance;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Request;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.RestoreOptions;
import dev.furrow.faults.nemesis.Disks;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with archived history gets an old disk back, and is then stopped and restored. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ArchiveRepairsTest {
  private static final int BORROWERS = 20;
  private static final int OLD_ROWS_EACH = 200;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static LocalCluster nodes;
  private static FurrowClient client;

  @BeforeAll
  static void archiveALoad() {
    start("original", null);
    String definitions =
        """
        sources:
          - {name: taps, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
             complete_from: 2020-01-01T00:00:00Z, fields: {cents: long}}
        """;
    client.apply(Map.of("all.yaml", definitions));
    client.write("taps", rows(BORROWERS, Times.wallClock()));
    long old = Times.wallClock() - 90 * Times.DAY;
    Load load = client.begin(LoadRequest.load("taps", new TimeRange(old, old + Times.DAY)));
    load.stage(rows(BORROWERS * OLD_ROWS_EACH, old));
    load.publish();
    eventually(() -> client.get("/v1/status").at("/archive/archived_bytes").asLong() > 0);
  }

  @AfterAll
  static void stop() {
    client.close();
    nodes.stop();
  }

  @Order(1)
  @Test
  void aStoreFromBeforeAPurgeIsRebuiltThoughItLacksNoWrite() throws IOException {
    purge(0);
    Path disk = Path.of(nodes.node("n1").dataDir());
    nodes.process("n1").stop();
    Disks.replace(dir.resolve("snapshot"), disk);
    nodes.startMissing();
    purge(1);

    nodes.kill("n1");
    Disks.replace(disk, dir.resolve("snapshot"));
    nodes.startMissing();

    purge(2);
    eventually(() -> client.get("/v1/status").at("/archive/problems").isEmpty());
    eventually(() -> rowsAt("n1") == OLD_ROWS_EACH + 1);
  }

  @Order(2)
  @Test
  void aPlannedStopShipsTheLastWrite() {
    String now = client.get("/v1/time").path("time").asString();
    eventually(
        () -> client.get("/v1/status").at("/restore_point/as_of").asString("").compareTo(now) > 0);
    client.write("taps", rows(BORROWERS, Times.wallClock()));
    stop();

    start("restored", new RestoreOptions(url(), null, null, "a planned move"));

    assertThat(rowsAt("n1")).isEqualTo(OLD_ROWS_EACH + 2);
  }

  @Order(3)
  @Test
  void aRestoreLetsItsFilesGoOnceTheStoresHoldTheirOwn() {
    String cluster = client.get("/v1/status").path("cluster").asString();

    eventually(() -> Files.notExists(dir.resolve("archive/roots/" + cluster + "/restored")));

    assertThat(client.post("/v1/archive/scrub", Map.of()).required("lost")).isEmpty();
  }

  @Order(4)
  @Test
  void anEmptyDiskThenComesFromPeersWhileTheArchiveIsAway() throws IOException {
    Files.move(dir.resolve("archive"), dir.resolve("away"));
    nodes.kill("n2");
    Disks.empty(Path.of(nodes.node("n2").dataDir()));

    nodes.launch("n2");

    eventually(() -> client.send(Request.get("/ready").onlyTo(urlOf("n2"))).succeeded());
  }

  private static void purge(int borrower) {
    client.post(
        "/v1/erasures", Map.of("entity_type", "borrower", "entity", borrower, "reason", "asked"));
    eventually(
        () -> {
          client.post("/v1/nightly", Map.of());
          return client.get("/v1/erasures").at("/erasures/0/state").asString().equals("purged");
        });
  }

  private static int rowsAt(String node) {
    Body last = Body.json(Map.of("entity", BORROWERS - 1, "target", "taps"));
    return client
        .send(Request.post("/v1/history", last).onlyTo(urlOf(node)))
        .orThrow()
        .json()
        .required("rows")
        .size();
  }

  private static URI urlOf(String node) {
    return URI.create(nodes.node(node).url());
  }

  private static Body rows(int count, long from) {
    Random random = new Random(1);
    return Body.json(
        IntStream.range(0, count)
            .mapToObj(
                i ->
                    Map.of(
                        "borrower",
                        i % BORROWERS,
                        "id",
                        from + i,
                        "at",
                        Times.format(from + i * Times.SECOND),
                        "cents",
                        random.nextLong()))
            .toList());
  }

  private static void eventually(Callable<Boolean> condition) {
    await().atMost(2, MINUTES).ignoreExceptions().until(condition);
  }

  private static String url() {
    return "file://" + dir.resolve("archive");
  }

  /** A round takes two seconds. */
  private static void start(String name, RestoreOptions from) {
    var options =
        LocalCluster.Options.defaults()
            .shards(1)
            .restore(from)
            .archive(ArchiveSettings.parse(url(), "10s"))
            .jvmOptions(
                List.of("-Xmx512m", "-Dfurrow.fasterRounds=10000", "-Dfurrow.miniature=100000"));
    nodes = LocalCluster.start(dir.resolve(name), options);
    client = FurrowClient.connect(String.join(",", nodes.urls()), nodes.token());
  }
}
