package dev.furrow.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.furrow.client.FurrowClient;
import dev.furrow.client.Promotion;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.local.KafkaBroker;
import dev.furrow.local.LocalCluster;
import dev.furrow.testing.TestPorts;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/**
 * The alert rules over real nodes' series. {@code verify/alerts.yaml} fires each over made-up ones.
 */
class AlertsTest {
  @RegisterExtension
  static final TestCluster CLUSTER = TestCluster.of(LocalCluster.Options.defaults().shards(1));

  private static final Path RULES = Path.of("../../deploy/alerts.yaml").toAbsolutePath();
  private static final Pattern SELECTOR =
      Pattern.compile("(furrow|disk)_\\w+(\\{(\"[^\"]*\"|[^\"}])*})?");

  private final int port = TestPorts.claim();

  @Test
  void everyRuleHasACaseThatFiresIt() throws IOException {
    assertThat(Files.readString(Path.of("../alerts.yaml")))
        .contains(
            Pattern.compile("alert: (\\w+)")
                .matcher(Files.readString(RULES))
                .results()
                .map(rule -> "name: " + rule.group(1) + "\n")
                .toList());
  }

  @Test
  void theRulesFindTheirSeriesAndFireAsNodesDie() throws Exception {
    Process prometheus = startPrometheus();
    try (KafkaBroker broker = KafkaBroker.start(CLUSTER.dir().resolve("kafka"))) {
      use(broker);
      soon(
          () ->
              assertThat(selectors())
                  .hasSizeGreaterThan(20)
                  .filteredOn(selector -> !has(selector))
                  .isEmpty());
      awaitAlert("FurrowRecordsQuarantined", "firing");
      soon(() -> assertThat(has("ALERTS{severity='page'}")).isFalse());

      broker.process().kill();
      awaitAlert("FurrowStreamLagging", "pending|firing");
      CLUSTER.nodes().kill("n3");
      awaitAlert("FurrowNodeDown", "pending|firing");
      CLUSTER.nodes().kill("n2");
      awaitAlert("FurrowRegistryDown", "firing");
      assertThat(has("ALERTS{alertname='FurrowStreamLagging'}"))
          .as("for a node out of touch")
          .isFalse();
      CLUSTER.nodes().kill("n1");
      awaitAlert("FurrowUnreachable", "pending|firing");
    } finally {
      prometheus.destroyForcibly().waitFor();
    }
  }

  private Process startPrometheus() throws IOException {
    List<String> targets =
        CLUSTER.nodes().urls().stream().map(url -> URI.create(url).getAuthority()).toList();
    Path settings =
        Files.writeString(
            CLUSTER.dir().resolve("prometheus.yaml"),
            """
            global: {scrape_interval: 2s, evaluation_interval: 1s}
            rule_files: ['%s']
            scrape_configs:
              - {job_name: furrow, authorization: {credentials: '%s'}, static_configs: [{targets: %s}]}
            """
                .formatted(
                    RULES, CLUSTER.nodes().token(), Json.MAPPER.writeValueAsString(targets)));
    try {
      return new ProcessBuilder(
              "prometheus",
              "--config.file=" + settings,
              "--storage.tsdb.path=" + CLUSTER.dir().resolve("series"),
              "--web.listen-address=127.0.0.1:" + port)
          .redirectError(CLUSTER.dir().resolve("prometheus.log").toFile())
          .start();
    } catch (IOException e) {
      return abort("it needs prometheus: " + e.getMessage());
    }
  }

  /** Some series appear only with a score, a monitor or a reject. */
  private static void use(KafkaBroker broker) {
    broker.createTopic("taps", 1);
    Owner owner = Owner.of(CLUSTER);
    try (FurrowClient client = owner.client();
        var producer = broker.producer(Map.of())) {
      owner.apply(
          """
          sources:
            - {name: taps, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
               complete_from: 2020-01-01T00:00:00Z, fields: {cents: long}, kafka: {brokers: '%s', topic: taps}}
          views:
            - {name: recent, version: 1, team: cards, source: taps, features: {n: {agg: count, window: 1d}}}
          """
              .formatted(broker.address()));
      int version =
          owner.registerApproved(
              "risk", "features: ['recent@v1:n']\nmodel: {kind: linear, weights: [1], missing: 0}");
      soon(() -> client.promote("risk", Promotion.of(version))); // once the stream has caught up
      owner.apply(
          "monitors: [{name: live, model: risk, team: cards, checks: {shadow: {min_requests: 1000, max_error_rate: 0.5}}}]");
      soon(() -> client.post("/v1/models/risk/score", Map.of("entity", 1)));
      Futures.await(
          producer.send(new ProducerRecord<>("taps", "{\"borrower\": 2}".getBytes(UTF_8))));
    }
  }

  /**
   * Bar those of refusals, which have yet to happen, and of certificates, which this cluster lacks.
   */
  private List<String> selectors() {
    return ask("rules").findValuesAsString("query").stream()
        .flatMap(query -> SELECTOR.matcher(query).results())
        .map(MatchResult::group)
        .map(selector -> selector.replaceFirst(",status=~\"[^\"]*\"", ""))
        .filter(selector -> !selector.startsWith("furrow_certificate_"))
        .toList();
  }

  private void awaitAlert(String name, String states) {
    soon(
        () ->
            assertThat(has("ALERTS{alertname='%s', alertstate=~'%s'}".formatted(name, states)))
                .as(name)
                .isTrue());
  }

  private boolean has(String selector) {
    return !ask("query?query=" + URLEncoder.encode(selector, UTF_8)).required("result").isEmpty();
  }

  private JsonNode ask(String path) {
    URI address = URI.create("http://127.0.0.1:" + port + "/api/v1/" + path);
    try (InputStream answer = address.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
      return Json.MAPPER.readTree(answer).required("data");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void soon(ThrowingRunnable check) {
    await()
        .atMost(Duration.ofMinutes(2))
        .pollInterval(Duration.ofMillis(500))
        .ignoreExceptions()
        .untilAsserted(check);
  }
}
