package dev.furrow.acceptance;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.core.DataPlace;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PausedBackupsTest {
  /** Enough for a pause of five minutes. */
  private static final int CRASHES = 3;

  @RegisterExtension
  static final TestCluster CLUSTER =
      TestCluster.of(LocalCluster.Options.defaults().nodes(1).shards(1));

  @Test
  void aNewLeaderSaysThatBackupsWaitAndTheirAgeGrows() throws IOException {
    LocalCluster nodes = CLUSTER.nodes();
    CLUSTER.cli().text("archive", "set", "file://" + CLUSTER.dir().resolve("archive"));
    Path data = Path.of(nodes.node("n1").dataDir());
    for (int crash = 0; crash < CRASHES; crash++) {
      nodes.kill("n1");
      Files.createFile(DataPlace.CRASHED.in(data));
      Files.writeString(
          DataPlace.JOBS.in(data).resolve("running-0"), "[{\"name\": \"restore-points\"}]");
      nodes.startMissing();
    }

    try (FurrowClient client = Owner.of(CLUSTER).client()) {
      await("an age")
          .atMost(1, MINUTES)
          .ignoreExceptions()
          .until(() -> client.get("/v1/status").at("/restore_point/age_ms").asLong() > 1_000);
      assertThat(client.get("/v1/status").at("/restore_point/problem").asString())
          .contains("it waits until");
      assertThat(client.send(Request.get("/metrics")).text().lines())
          .anyMatch(line -> line.matches("furrow_restore_point_age_seconds\\S* [1-9].*"));
    }
  }
}
