package dev.furrow.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import dev.furrow.local.LocalNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes whose files are several times their cache, and start with nothing in memory. */
@EnabledOnOs(OS.LINUX)
class ColdScoresTest {
  /** Each shard has one copy, so a node passes half of its requests on. */
  @RegisterExtension
  static final TestCluster CLUSTER =
      TestCluster.of(
          LocalCluster.Options.defaults()
              .nodes(2)
              .copies(1)
              .shards(2)
              .jvmOptions(List.of("-Xmx256m", "-Dfurrow.cacheBytes=262144")));

  private static final int BORROWERS = 16_000;
  private static final int SCORED = 2000;

  /** Too few for checkpoints, which a starting node would read the table to build. */
  private static final int EVENTS = 25;

  @Test
  void scoresFromDiskAreRightAndNeedNoWorker() throws Exception {
    try (FurrowClient client = fill(Owner.of(CLUSTER))) {
      restartWithNothingCached();
      assertThatEachNodeWarmedUpBeforeItWasReady();
      List<URI> nodes = CLUSTER.nodes().urls().stream().map(URI::create).toList();
      for (URI node : nodes) {
        await()
            .atMost(Duration.ofMinutes(1))
            .ignoreExceptions()
            .until(() -> IntStream.range(0, 10).allMatch(i -> score(client, i, node) == total(i)));
      }

      IntStream.range(0, 2 * SCORED)
          .parallel()
          .forEach(
              i ->
                  assertThat(score(client, i % SCORED, nodes.get(i / 7 % 2)))
                      .isEqualTo(total(i % SCORED)));

      for (URI node : nodes) {
        String metrics = client.send(Request.get("/metrics").onlyTo(node)).text();
        double fromDisk = metric(metrics, "furrow_disk_requests_total");
        assumeTrue(fromDisk > 0, "this file system keeps everything in memory");
        assertThat(metric(metrics, "furrow_disk_restarts_total")).isLessThan(fromDisk / 10);
        assertThat(metric(metrics, "furrow_cache_bytes")).isPositive();
      }
    }
    assertThatANewNodeWarmsUpOnItsFirstCopy();
  }

  private static void assertThatEachNodeWarmedUpBeforeItWasReady() throws IOException {
    for (LocalNode node : CLUSTER.nodes().nodes()) {
      String log = Files.readString(Path.of(node.log()));
      assertThat(log.substring(log.lastIndexOf("has started"))).contains("Warming up");
    }
  }

  private static void assertThatANewNodeWarmsUpOnItsFirstCopy() {
    Path log = Path.of(CLUSTER.nodes().add("n3").log());
    CLUSTER.cli().text("node", "drain", "n2");
    await().atMost(Duration.ofMinutes(1)).until(() -> Files.readString(log).contains("Warming up"));
  }

  private static FurrowClient fill(Owner owner) {
    owner.apply(
        """
        sources:
          - {name: payments, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
             complete_from: 2020-01-01T00:00:00Z, fields: {cents: long}}
        views:
          - {name: paid, version: 1, team: cards, source: payments,
             features: {sum_30d: {agg: sum, of: cents, window: 30d}}}
        """);
    // Recent, so that the warm-up finds its rows without reading the whole table.
    long start = Times.wallClock() - 10 * Times.HOUR;
    for (int from = 0; from < BORROWERS; from += 1000) {
      StringBuilder lines = new StringBuilder();
      for (int borrower = from; borrower < from + 1000; borrower++) {
        for (int id = 0; id < EVENTS; id++) {
          String at = Times.format(start + id * Times.MINUTE + borrower);
          lines.append(
              "{\"borrower\": %d, \"id\": %d, \"at\": \"%s\", \"cents\": %d}\n"
                  .formatted(borrower, id, at, cents(borrower, id)));
        }
      }
      owner.client().write("payments", Body.jsonLines(lines.toString().getBytes(UTF_8)));
    }
    owner.promote(
        "risk", "features: ['paid@v1:sum_30d']\nmodel: {kind: linear, weights: [1], missing: 0}");
    owner.client().post("/v1/nightly", Map.of());
    return owner.client();
  }

  private static void restartWithNothingCached() throws IOException, InterruptedException {
    CLUSTER.nodes().stop();
    try (Stream<Path> files = Files.walk(CLUSTER.nodes().dir())) {
      for (Path file : files.filter(path -> path.toString().contains("/table")).toList()) {
        new ProcessBuilder("dd", "of=" + file, "oflag=nocache", "conv=notrunc,fdatasync", "count=0")
            .start()
            .waitFor();
      }
    }
    CLUSTER.nodes().startMissing();
  }

  private static long cents(int borrower, int id) {
    return (borrower * 1_000_003L + id) * 2_654_435_761L % (1L << 40);
  }

  private static long total(int borrower) {
    return IntStream.range(0, EVENTS).mapToLong(id -> cents(borrower, id)).sum();
  }

  private static long score(FurrowClient client, int borrower, URI node) {
    Request request = Request.score(ScoreRequest.of("risk", EntityKey.of(borrower))).onlyTo(node);
    return client.send(request).orThrow().json().get("score").asLong();
  }

  private static double metric(String metrics, String name) {
    String line = metrics.lines().filter(one -> one.startsWith(name)).findFirst().orElseThrow();
    return Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1));
  }
}
