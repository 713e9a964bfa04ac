package dev.furrow.acceptance;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.faults.nemesis.Disks;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A cluster's only machine is put back, identity and all, so that only the archive knows better.
 */
class ArchiveAsWitnessTest {
  private static final String DEFINITIONS =
      """
      sources:
        - {name: taps, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
           complete_from: 2020-01-01T00:00:00Z}
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private LocalCluster nodes;
  private FurrowClient client;

  @AfterEach
  void stop() {
    client.close();
    nodes.stop();
  }

  @Test
  void theOldStateIsNotServedAndARecoveryRepeatsTheErasure() throws IOException {
    putBackBeforeAnErasure();
    nodes.launch("n1");
    awaitInLog("the members' newest disks are gone or away");
    assertNothingIsServed();

    recoverAndConfirm();
  }

  @Test
  void anArchiveThatIsAwayAtTheStartStopsTheNodeOnceItIsBack() throws IOException {
    putBackBeforeAnErasure();
    Files.move(dir.resolve("archive"), dir.resolve("away"));
    nodes.startMissing();
    assertThat(rows()).as("as after a power cut").isOne();

    Files.move(dir.resolve("away"), dir.resolve("archive"));
    eventually(() -> !nodes.process("n1").isAlive());
    nodes.launch("n1");
    awaitInLog("the members' newest disks are gone or away");
    assertNothingIsServed();

    recoverAndConfirm();
  }

  @Test
  void aFounderThatHasLostAllButItsFirstIdentityFoundsNothing() throws IOException {
    nodes = LocalCluster.create(dir.resolve("nodes"), options().archive(archive()), null);
    Disks.replace(dir.resolve("identity"), nodes.identityFolder());
    nodes.startMissing();
    client = FurrowClient.connect(nodes.urls().getFirst(), nodes.token());
    awaitTheArchive();
    nodes.stop();
    Disks.empty(data());
    Disks.replace(nodes.identityFolder(), dir.resolve("identity"));

    Files.move(dir.resolve("archive"), dir.resolve("away"));
    nodes.launch("n1");
    awaitInLog("founds no cluster until it can read the archive");
    Files.move(dir.resolve("away"), dir.resolve("archive"));
    awaitInLog("This cluster was founded before");
    assertNothingIsServed();
  }

  /** The archive is set late, so the identity does not name it. */
  private void putBackBeforeAnErasure() throws IOException {
    nodes = LocalCluster.start(dir.resolve("nodes"), options());
    client = FurrowClient.connect(nodes.urls().getFirst(), nodes.token());
    client.post("/v1/archive", Map.of("url", archive().url().text()));
    client.apply(Map.of("all.yaml", DEFINITIONS));
    String now = Times.format(Times.wallClock());
    client.write("taps", Body.json(List.of(Map.of("borrower", 7, "id", 1, "at", now))));
    awaitTheArchive();
    eventually(() -> Files.exists(data().resolve("timeline/archive")));
    nodes.kill("n1");
    Disks.replace(dir.resolve("data"), data());
    Disks.replace(dir.resolve("identity"), nodes.identityFolder());

    nodes.startMissing();
    assertThat(rows()).as("after a mere crash").isOne();
    client.post("/v1/erasures", Map.of("entity_type", "borrower", "entity", 7, "reason", "asked"));
    awaitTheArchive();
    nodes.kill("n1");
    Disks.replace(data(), dir.resolve("data"));
    Disks.replace(nodes.identityFolder(), dir.resolve("identity"));
  }

  private void recoverAndConfirm() throws IOException {
    Files.writeString(data().resolve("timeline/disk-is-intact"), "this is all that we have");
    eventually(() -> client.get("/v1/audit").toString().contains("recover_registry"));
    client.post("/v1/restore/confirm", Map.of("reason", "the rest is repeated"));
    assertThat(client.get("/v1/erasures").required("erasures")).hasSize(1);
    eventually(() -> rows() == 0);
    awaitTheArchive();
  }

  private void assertNothingIsServed() {
    Request erasures = Request.get("/v1/erasures").withTimeout(Duration.ofSeconds(2));
    assertThatThrownBy(() -> client.send(erasures).orThrow()).isInstanceOf(FurrowException.class);
  }

  private int rows() {
    return client
        .post("/v1/history", Map.of("entity", 7, "target", "taps"))
        .required("rows")
        .size();
  }

  private void awaitTheArchive() {
    long now = Times.parse(client.get("/v1/time").path("time").asString());
    eventually(
        () -> Times.parse(client.get("/v1/status").at("/restore_point/as_of").asString()) > now);
  }

  private void awaitInLog(String text) {
    eventually(() -> Files.readString(Path.of(nodes.node("n1").log())).contains(text));
  }

  private Path data() {
    return Path.of(nodes.node("n1").dataDir());
  }

  private ArchiveSettings archive() {
    return ArchiveSettings.parse("file://" + dir.resolve("archive"), "1h");
  }

  private static LocalCluster.Options options() {
    return LocalCluster.Options.defaults().nodes(1).shards(1).jvmOptions(List.of("-Xmx512m"));
  }

  private static void eventually(Callable<Boolean> condition) {
    await().atMost(2, MINUTES).ignoreExceptions().until(condition);
  }
}
