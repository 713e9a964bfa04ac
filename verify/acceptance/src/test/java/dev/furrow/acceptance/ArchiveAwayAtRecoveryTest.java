package dev.furrow.acceptance;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.faults.nemesis.Disks;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The last disk of three missed an erasure, and the archive is away at the confirmation. */
class ArchiveAwayAtRecoveryTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private LocalCluster nodes;
  private FurrowClient client;

  @BeforeEach
  void start() {
    var archive = ArchiveSettings.parse("file://" + dir.resolve("archive"), "1h");
    nodes =
        LocalCluster.start(
            dir.resolve("nodes"),
            LocalCluster.Options.defaults()
                .shards(1)
                .archive(archive)
                .jvmOptions(List.of("-Xmx512m")));
    client = FurrowClient.connect(String.join(",", nodes.urls()), nodes.token());
  }

  @AfterEach
  void stop() {
    client.close();
    nodes.stop();
  }

  @Test
  void theBorrowerIsErasedAgainOnceTheArchiveIsBack() throws IOException {
    String definitions =
        """
        sources:
          - {name: taps, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
             complete_from: 2020-01-01T00:00:00Z, fields: {cents: long}}
        """;
    client.apply(Map.of("all.yaml", definitions));
    client.write(
        "taps",
        Body.json(
            List.of(
                Map.of(
                    "borrower", 7, "id", 1, "at", Times.format(Times.wallClock()), "cents", 5))));
    eventually(() -> rowsOnN1() == 1);
    awaitTheArchive();
    nodes.process("n1").stop();
    client.post("/v1/erasures", Map.of("entity_type", "borrower", "entity", 7, "reason", "asked"));
    awaitTheArchive();
    nodes.stop();
    Files.move(dir.resolve("archive"), dir.resolve("away"));
    recoverFromN1();
    client.post("/v1/restore/confirm", Map.of("reason", "without the archive: it is away"));
    assertThat(client.get("/v1/erasures").required("erasures")).isEmpty();
    eventually(() -> rowsOnN1() == 1);

    Files.move(dir.resolve("away"), dir.resolve("archive"));

    eventually(() -> rowsOnN1() == 0);
    eventually(() -> client.get("/v1/erasures").required("erasures").size() == 1);
  }

  private void recoverFromN1() throws IOException {
    for (String lost : List.of("n2", "n3")) {
      Disks.empty(Path.of(nodes.node(lost).dataDir()));
    }
    nodes.nodes().forEach(node -> nodes.launch(node.name()));
    Files.writeString(
        Path.of(nodes.node("n1").dataDir(), "timeline", "disk-is-intact"), "two burned down");
    eventually(() -> client.get("/v1/audit").toString().contains("recover_registry"));
  }

  private void awaitTheArchive() {
    long now = Times.parse(client.get("/v1/time").path("time").asString());
    eventually(
        () -> Times.parse(client.get("/v1/status").at("/restore_point/as_of").asString()) > now);
  }

  private int rowsOnN1() {
    Body asked = Body.json(Map.of("entity", 7, "target", "taps"));
    return client
        .send(Request.post("/v1/history", asked).onlyTo(URI.create(nodes.node("n1").url())))
        .orThrow()
        .json()
        .required("rows")
        .size();
  }

  private static void eventually(Callable<Boolean> condition) {
    await().atMost(2, MINUTES).ignoreExceptions().until(condition);
  }
}
