package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.core.Times;
import dev.furrow.faults.nemesis.Disks;
import dev.furrow.local.LocalCluster;
import dev.furrow.testing.KnownBug;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two disks of three are lost, and the third's shards hold a row that its registry log lacks. */
class LastDiskTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(3);

  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String SURVIVOR = "n1";

  @BeforeAll
  static void loseTheOthers() throws IOException {
    LocalCluster nodes = CLUSTER.nodes();
    Path timeline = Path.of(nodes.node(SURVIVOR).dataDir(), "timeline");
    Path older = CLUSTER.dir().resolve("older");
    URI survivor = URI.create(nodes.node(SURVIVOR).url());
    Owner owner = Owner.of(CLUSTER);
    try (FurrowClient client = owner.client()) {
      owner.apply(
          """
          views: [{name: grades, version: 1, team: cards, entity: k, time: at, feed: stream,
                   watermark: caught_up, features: {grade: long}}]""");
      nodes.process(SURVIVOR).stop();
      Disks.replace(older, timeline);
      nodes.startMissing();
      Object row = Map.of("k", 1, "at", Times.format(Times.wallClock()), "grade", 7);
      long accepted = client.write("grades@v1", Body.json(List.of(row))).acceptedAt();
      await()
          .atMost(PATIENCE)
          .ignoreExceptions()
          .until(() -> hasApplied(client, survivor, accepted));
    }
    nodes.stop();
    Disks.replace(timeline, older);
    for (String lost : List.of("n2", "n3")) {
      Disks.empty(Path.of(nodes.node(lost).dataDir()));
    }
    nodes.nodes().forEach(node -> nodes.launch(node.name()));
    Files.writeString(timeline.resolve("disk-is-intact"), "two burned down");
    try (FurrowClient client = Owner.of(CLUSTER).client()) {
      await()
          .atMost(PATIENCE)
          .ignoreExceptions()
          .until(() -> !nodes.process(SURVIVOR).isAlive() || isWritable(client));
    }
  }

  @Test
  void itNeverServesACopyThatOthersCouldContradict() {
    assertThat(Path.of(CLUSTER.nodes().node(SURVIVOR).log()))
        .content()
        .contains("which the registry lost with most of its disks");
  }

  @Test
  @KnownBug(failsWith = "the survivor runs")
  void itCarriesTheClusterOn() {
    assertThat(CLUSTER.nodes().process(SURVIVOR).isAlive()).as("the survivor runs").isTrue();
  }

  private static boolean hasApplied(FurrowClient client, URI node, long instant) {
    return client
        .send(Request.get("/v1/status").onlyTo(node))
        .orThrow()
        .json()
        .requiredAt("/nodes/0/copies")
        .valueStream()
        .allMatch(copy -> Times.parse(copy.path("readable_at").asString()) >= instant);
  }

  private static boolean isWritable(FurrowClient client) {
    Object row = Map.of("k", 1, "at", Times.format(Times.wallClock()), "grade", 8);
    Request write = Request.post("/v1/views/grades@v1/rows", Body.json(List.of(row)));
    return client.send(write.withTimeout(Duration.ofSeconds(2))).succeeded();
  }
}
