package dev.furrow.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.acceptance.Owner;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.Body;
import dev.furrow.client.Promotion;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Graphs that crash, circle, fill memory or roll dice in ONNX Runtime; see {@code unruly.py}. */
class UnrulyModelsTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      TestCluster.of(LocalCluster.Options.defaults().nodes(1).jvmOptions(List.of("-Xmx512m")));

  private static final Path GRAPHS = Path.of("../../engine/scorers/src/test/resources/onnx");
  private static Owner owner;

  @BeforeAll
  static void define() {
    owner = Owner.of(CLUSTER);
    owner.apply(
        """
        views:
          - {name: asked, version: 1, team: cards, inputs: {x: double, y: double},
             features: {a: {expr: x}, b: {expr: y}, c: {expr: "x + y"}}}
        """);
    owner.promote(
        "steady", "features: ['asked@v1:a']\nmodel: {kind: linear, weights: [2], missing: 0}");
  }

  @AfterEach
  void theNodeStillScores() {
    assertThat(score("steady", 4.0, 0).join().orThrow().json().get("score").asInt()).isEqualTo(8);
  }

  @AfterAll
  static void disconnect() {
    owner.client().close();
  }

  @Test
  @EnabledOnOs(architectures = {"amd64", "x86_64"})
  void aRowThatTrapsTheProcessorIsRefusedAndTheNextIsScored() throws IOException {
    promote("dividing");

    assertRefused(score("dividing", null, -1).join(), 409, "crashed");
    assertThat(score("dividing", 12.0, 4).join().json().get("score").asInt()).isEqualTo(3);
  }

  @Test
  void aFailureQuotesNoValue() throws IOException {
    promote("indexing");

    Response failed = score("indexing", 73_519.0, 0).join();

    assertRefused(failed, 409, "failed on these values");
    assertThat(failed.text()).doesNotContain("73519");
    assertThat(score("indexing", 3.0, 0).join().json().get("score").asInt()).isEqualTo(3);
  }

  @Test
  void aRowThatCirclesInATreeIsEndedAndHoldsUpNoOtherModel() throws IOException {
    promote("circling");

    CompletableFuture<Response> circling = score("circling", -5.0, 0);

    assertThat(score("steady", 1.0, 0).join().status()).isEqualTo(200);
    assertRefused(circling.join(), 409, "too long");
    assertThat(score("circling", 5.0, 0).join().json().get("score").asInt()).isEqualTo(7);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aRowThatAsksForGigabytesIsRefused() throws IOException {
    promote("growing");

    assertRefused(score("growing", 30_000.0, 30_000).join(), 409, "alloc");
    assertThat(score("growing", 2.0, 3).join().json().get("score").asInt()).isEqualTo(12);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aModelThatAlwaysAsksForGigabytesIsNotRegistered() throws IOException {
    assertRefused(register("huge", "a, b", "", null), 400, "alloc");
  }

  @Test
  void dropoutIsRegisteredOnlyOutsideTraining() throws IOException {
    assertRefused(register("dropping", "a, b", "", null), 400, "training mode");
    register("not-dropping", "a, b", "", null).orThrow();
  }

  @Test
  void aForestWhoseExportLostItsNullsIsNotRegistered() throws IOException {
    String output = ", output: output_probability, index: 1";
    String[] cells = Files.readAllLines(GRAPHS.resolve("forest.csv")).getFirst().split(",", -1);
    Map<String, Double> row = new HashMap<>();
    for (String column : List.of("a", "b", "c", "prediction")) {
      row.put(column, Double.valueOf(cells[row.size()]));
    }

    assertRefused(register("forest", "a, b, c", output, null), 409, "SimpleImputer");
    assertRefused(register("forest", "a, b, c", output, List.of(row)), 409, "SimpleImputer");
  }

  private static void assertRefused(Response answer, int status, String why) {
    assertThat(answer.text()).containsIgnoringCase(why);
    assertThat(answer.status()).isEqualTo(status);
  }

  private static Response register(String graph, String columns, String output, Object verify)
      throws IOException {
    Map<String, Object> body = new HashMap<>();
    body.put(
        "text",
        "name: %s\nteam: cards\nfeatures: [%s]\nmodel: {kind: onnx, file: model.onnx%s}"
            .formatted(
                graph.replace('-', '_'),
                columns.replaceAll("\\w", "{name: $0, ref: 'asked@v1:$0'}"),
                output));
    body.put("artifact", Files.readAllBytes(GRAPHS.resolve(graph + ".onnx")));
    body.put("verify", verify);
    return owner.client().send(Request.post("/v1/models", Body.json(body)));
  }

  private static void promote(String graph) throws IOException {
    owner.apply("gates: [{model: %s, team: cards, checks: {recorded: [review]}}]".formatted(graph));
    register(graph, "a, b", "", null).orThrow();
    owner
        .client()
        .post(
            "/v1/models/" + graph + "/versions/1/gate-results",
            Map.of("check", "review", "passed", true));
    owner.client().promote(graph, Promotion.of(1));
  }

  private static CompletableFuture<Response> score(String model, Double x, double y) {
    Map<String, Object> inputs = new HashMap<>(Map.of("y", y));
    inputs.put("x", x);
    ScoreRequest request = ScoreRequest.of(model, EntityKey.of(1)).withInputs(inputs);
    return owner
        .client()
        .sendAsync(
            Request.score(request)
                .onlyTo(URI.create(CLUSTER.nodes().urls().getFirst()))
                .withTimeout(Duration.ofSeconds(30)));
  }
}
