package dev.furrow.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Request;
import dev.furrow.core.Times;
import dev.furrow.files.Folders;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * The real builds of earlier releases read what this one writes before {@code upgrade finish}: in
 * their own folders, from upgraded peers and in a backup. It needs the checkout's history.
 */
class GoingBackTest {
  private static final List<String> NODES = List.of("n1", "n2", "n3");
  private static final List<Integer> WIDTHS = List.of(1, 6, 70);

  /** Around the sizes of a spill's batches and of a block, for one shard. */
  private static final List<Integer> SIZES = List.of(1, 127, 128, 129, 256, 257, 1_025, 3_000);

  private static final long START = Times.wallClock() - 3 * Times.DAY;
  private static final String ERASED = "annq7x";
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path dir;

  private final List<LocalCluster> clusters = new ArrayList<>();
  private final Map<Integer, Long> sums = new HashMap<>();
  private FurrowClient client;
  private int rows;

  @AfterEach
  void stop() {
    clusters.forEach(LocalCluster::stop);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({"0.5.0, c1bf624f", "0.6.0, 2bb77eaae"})
  void anEarlierReleaseReadsWhatThisOneWrote(String release, String commit) throws IOException {
    Path earlier = build(commit);
    Path lib = earlier.resolve("target/builds/current").toRealPath();
    LocalCluster cluster =
        LocalCluster.create(
            dir.resolve("cluster"),
            LocalCluster.Options.defaults().nodes(3).shards(2).jvmOptions(List.of("-Xmx1g")),
            null);
    clusters.add(cluster);
    NODES.forEach(node -> cluster.useBuild(node, lib));
    cluster.startMissing();
    try (FurrowClient admin = connect(cluster)) {
      client = admin;
      define();
      writeEveryShape(List.of(300));
      NODES.forEach(node -> cluster.useBuild(node, null));
      cluster.stop();
      cluster.startMissing();

      writeEveryShape(SIZES);
      client.post("/v1/nightly", Map.of());
      writeEveryShape(SIZES);
      long asOf = patch();
      String decision = decide("busy", /* durable= */ true);
      cliOf(cluster).text("backup", dir.resolve("backup"));
      List<JsonNode> answers = answers(cluster.urls().getFirst(), asOf);
      for (int i = 0; i < WIDTHS.size(); i++) {
        assertThat(answers.getFirst().get(2 * i).get("value").asLong())
            .isEqualTo(sums.get(WIDTHS.get(i)));
      }

      cluster.process("n1").stop();
      Folders.delete(Path.of(cluster.node("n1").dataDir()));
      cluster.useBuild("n1", lib);
      cluster.startMissing();
      assertThat(answers(cluster.node("n1").url(), asOf)).isEqualTo(answers);

      // Some of these are answered by the nodes that are killed next.
      IntStream.range(0, 20).forEach(_ -> decide(ERASED, /* durable= */ false));
      for (String node : List.of("n2", "n3")) {
        cluster.kill(node);
        cluster.useBuild(node, lib);
        cluster.startMissing();
      }
      for (String url : cluster.urls()) {
        assertThat(answers(url, asOf)).isEqualTo(answers);
      }
      assertThat(client.get("/v1/decisions/" + decision).get("reproduced").asBoolean()).isTrue();
      if (release.equals("0.5.0")) {
        NODES.forEach(node -> assertThat(spoolOf(cluster, node)).doesNotContain(ERASED));
      }

      cluster.stop();
      assertThat(restoredBy(earlier, asOf)).isEqualTo(answers);
    }
  }

  private static Path build(String commit) throws IOException {
    Process git = new ProcessBuilder("git", "cat-file", "-e", commit + "^{commit}").start();
    assumeTrue(git.onExit().join().exitValue() == 0, "this checkout lacks " + commit);
    Process build =
        new ProcessBuilder("../../scripts/released", commit)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String folder = new String(build.getInputStream().readAllBytes(), UTF_8).strip();
    assertThat(build.onExit().join().exitValue()).as("the exit code of scripts/released").isZero();
    return Path.of(folder);
  }

  private static FurrowClient connect(LocalCluster cluster) {
    return FurrowClient.connect(String.join(",", cluster.urls()), cluster.token());
  }

  private Cli cliOf(LocalCluster cluster) {
    return Cli.in(dir)
        .with("FURROW_URL", String.join(",", cluster.urls()))
        .with("FURROW_TOKEN", cluster.token());
  }

  private void define() {
    String fed =
        "team: cards, entity: k, time: t, watermark: caught_up, complete_from: 2020-01-01T00:00:00Z";
    Owner owner = new Owner(client);
    for (int width : WIDTHS) {
      owner.apply(
          """
          sources:
            - {name: eventsWIDTH, id: id, FED, fields: {FIELDS}}
          views:
            - {name: spendWIDTH, version: 1, team: cards, source: eventsWIDTH, features: {
                total: {agg: sum, of: f0, window: 30d}, top: {agg: max, of: f0, newest: 4, window: 30d}}}
            - {name: stateWIDTH, version: 1, feed: stream, FED, features: {FIELDS}}
          """
              .replace("WIDTH", String.valueOf(width))
              .replace("FED", fed)
              .replace("FIELDS", join(width, i -> "f" + i + (isText(i) ? ": string" : ": long"))));
    }
    owner.promote(
        "risk", "features: ['spend6@v1:total']\nmodel: {kind: linear, weights: [1], missing: 0}");
  }

  private static String join(int count, IntFunction<String> part) {
    return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining(", "));
  }

  private static boolean isText(int field) {
    return field % 3 == 2;
  }

  /** One key takes each write whole, so that its shard gets exactly that many rows. */
  private void writeEveryShape(List<Integer> sizes) {
    for (int width : WIDTHS) {
      for (int size : sizes) {
        client.write("events" + width, Body.json(rows(width, size, "busy", /* hasIds= */ true)));
        client.write("state" + width + "@v1", Body.json(rows(width, size, "busy", false)));
      }
      client.write("events" + width, Body.json(rows(width, 1_000, null, /* hasIds= */ true)));
    }
  }

  /** Ids are numbers, UUIDs or other texts, and a write's texts are few or many. */
  private List<Map<String, Object>> rows(int width, int count, String key, boolean hasIds) {
    List<Map<String, Object>> all = new ArrayList<>();
    while (all.size() < count) {
      long number = ++rows;
      Map<String, Object> row = new HashMap<>();
      row.put("k", key == null ? "key" + number % 400 : key);
      row.put("t", Times.format(START + number * Times.SECOND));
      if (hasIds) {
        row.put("id", List.of(number, new UUID(7, number), "id " + number).get(count % 3));
      }
      for (int field = 0; field < width; field++) {
        long text = count % 2 == 0 ? number % 5 : number;
        row.put("f" + field, isText(field) ? "é".repeat(field) + text : number);
      }
      if (hasIds && key != null) {
        sums.merge(width, number, Long::sum);
      }
      all.add(row);
    }
    return all;
  }

  private long patch() {
    Load patch = client.begin(LoadRequest.patch("events6"));
    patch.stage(Body.json(rows(6, 500, "busy", /* hasIds= */ true)));
    patch.publish();
    return client.write("events1", Body.json(rows(1, 1, "busy", true))).acceptedAt();
  }

  private String decide(String key, boolean durable) {
    return client
        .post("/v1/models/risk/score", Map.of("entity", key, "durable", durable))
        .get("decision_id")
        .asString();
  }

  private List<JsonNode> answers(String url, long asOf) {
    List<String> features = new ArrayList<>();
    WIDTHS.forEach(
        w -> features.addAll(List.of("spend" + w + "@v1:total", "spend" + w + "@v1:top")));
    WIDTHS.forEach(width -> features.add("state" + width + "@v1:f" + (width - 1)));
    features.add("state70@v1:f68");
    return Stream.concat(Stream.of("busy"), IntStream.range(0, 10).mapToObj(i -> "key" + i))
        .map(key -> Map.of("entity", key, "features", features, "as_of", Times.format(asOf)))
        .map(read -> Request.post("/v1/read", Body.json(read)).onlyTo(URI.create(url)))
        .map(
            read ->
                await()
                    .atMost(PATIENCE)
                    .pollDelay(Duration.ZERO)
                    .until(() -> client.send(read), answer -> answer.status() != 503))
        .map(answer -> answer.orThrow().json().get("values"))
        .toList();
  }

  private static String spoolOf(LocalCluster cluster, String node) {
    try (Stream<Path> files = Files.list(Path.of(cluster.node(node).dataDir(), "decision-spool"))) {
      StringBuilder all = new StringBuilder();
      for (Path file : files.toList()) {
        all.append(Files.readString(file, ISO_8859_1).replace("\0", ""));
      }
      return all.toString();
    } catch (NoSuchFileException _) {
      return "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<JsonNode> restoredBy(Path earlier, long asOf) {
    Path folder = dir.resolve("restored");
    try {
      Cli.in(dir)
          .through(earlier.resolve("furrow"))
          .with("FURROW_NODE_JAVA_OPTS", "-Xmx1g")
          .text(
              "cluster",
              "start",
              "--dir=" + folder,
              "--nodes=1",
              "--copies=1",
              "--port=0",
              "--restore=" + dir.resolve("backup"),
              "--nothing-lost=a drill");
    } finally {
      if (LocalCluster.exists(folder)) {
        clusters.add(LocalCluster.open(folder));
      }
    }
    try (FurrowClient restored = connect(clusters.getLast())) {
      client = restored;
      return answers(clusters.getLast().urls().getFirst(), asOf);
    }
  }
}
