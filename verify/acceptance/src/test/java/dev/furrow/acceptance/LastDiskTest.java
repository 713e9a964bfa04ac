package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.core.Times;
import dev.furrow.faults.nemesis.Disks;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/**
 * Two disks of three are lost, and the third has flushed rows and a table that its registry log
 * lacks.
 */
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
      owner.apply(view("grades"));
      nodes.process(SURVIVOR).stop();
      Disks.replace(older, timeline);
      nodes.startMissing();
      owner.apply(view("limits"));
      client.write("limits@v1", grade(1, 5));
      long accepted = client.write("grades@v1", grade(1, 7)).acceptedAt();
      await()
          .atMost(PATIENCE)
          .ignoreExceptions()
          .until(() -> hasApplied(client, survivor, accepted));
      // Every copy saves for a backup.
      CLUSTER.cli().text("backup", CLUSTER.dir().resolve("unused"));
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
  void itCarriesTheClusterOn() {
    assertThat(CLUSTER.nodes().process(SURVIVOR).isAlive()).as("the survivor runs").isTrue();
  }

  @Test
  void itNeverServesACopyThatOthersCouldContradict() {
    try (FurrowClient client = Owner.of(CLUSTER).client()) {
      long accepted = client.write("grades@v1", grade(3, 9)).acceptedAt();
      for (var node : CLUSTER.nodes().nodes()) {
        URI url = URI.create(node.url());
        await().atMost(PATIENCE).ignoreExceptions().until(() -> hasApplied(client, url, accepted));

        assertThat(
                IntStream.of(1, 2, 3).mapToObj(key -> read(client, url, "grades", key, accepted)))
            .as(node.name())
            .extracting(
                value -> value.path("value").asInt(0), value -> value.path("degraded").asBoolean())
            .containsExactly(tuple(7, true), tuple(8, true), tuple(9, true));
      }
    }
  }

  @Test
  void theTableIsKeptAndANewOneGetsNoneOfItsRows() {
    Owner owner = Owner.of(CLUSTER);
    try (FurrowClient client = owner.client()) {
      owner.apply(view("later"));
      long accepted = client.write("later@v1", grade(2, 6)).acceptedAt();
      URI survivor = URI.create(CLUSTER.nodes().node(SURVIVOR).url());
      await().atMost(PATIENCE).until(() -> hasApplied(client, survivor, accepted));

      assertThat(read(client, survivor, "limits", 1, accepted).path("value").asInt(0)).isEqualTo(5);
      assertThat(read(client, survivor, "later", 1, accepted).path("value").asInt(0)).isZero();
    }
  }

  private static String view(String name) {
    return """
        views: [{name: %s, version: 1, team: cards, entity: k, time: at, feed: stream,
                 watermark: caught_up, features: {grade: long}}]"""
        .formatted(name);
  }

  private static JsonNode read(FurrowClient client, URI node, String view, int key, long asOf) {
    Object body =
        Map.of("entity", key, "features", List.of(view + "@v1:grade"), "as_of", Times.format(asOf));
    return client
        .send(Request.post("/v1/read", Body.json(body)).onlyTo(node))
        .orThrow()
        .json()
        .requiredAt("/values/0");
  }

  private static Body grade(int key, int grade) {
    return Body.json(
        List.of(Map.of("k", key, "at", Times.format(Times.wallClock()), "grade", grade)));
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
    Request write = Request.post("/v1/views/grades@v1/rows", grade(2, 8));
    return client.send(write.withTimeout(Duration.ofSeconds(2))).succeeded();
  }
}
