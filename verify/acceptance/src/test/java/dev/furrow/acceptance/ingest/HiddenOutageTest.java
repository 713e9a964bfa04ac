package dev.furrow.acceptance.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.Score;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** The registry is down for longer than the limit on lag, and its clock hides most of that. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HiddenOutageTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);

  private static final Duration OUTAGE = Duration.ofSeconds(5);

  @Test
  void aTrainingRowFromAnOutageIsStale() throws InterruptedException, IOException {
    try (Accounts accounts = new Accounts(CLUSTER, "posted", "watermark: caught_up")) {
      long before = accounts.now();
      CLUSTER.nodes().kill("n1");
      Thread.sleep(OUTAGE.plusSeconds(2));
      CLUSTER.nodes().startMissing();
      long during = before + Times.of(OUTAGE) + Times.SECOND;
      Accounts.eventually().until(() -> accounts.now() > during);

      List<Long> times = List.of(before, during, accounts.now());
      Path labels =
          CLUSTER
              .cli()
              .write(
                  "labels.csv",
                  times.stream()
                      .map(time -> "1," + Times.format(time) + "\n")
                      .collect(Collectors.joining("", "borrower,event_time\n", "")));
      Path set = labels.resolveSibling("set.jsonl");
      JsonNode report =
          CLUSTER
              .cli()
              .json(
                  "training-set",
                  "labels.csv",
                  "--features=posted_totals@v1:events",
                  "--out=" + set);

      assertThat(report.path("stale_rows").asInt()).as("stale rows").isOne();
      assertThat(Files.readAllLines(set))
          .map(Json.MAPPER::readTree)
          .map(
              row ->
                  Map.entry(
                      Times.parse(row.get("event_time").asString()), row.get("_stale").asBoolean()))
          .containsExactly(
              Map.entry(before, false), Map.entry(during, true), Map.entry(times.getLast(), false));
    }
  }

  @Test
  @Order(1)
  void aWatermarkFromBeforeTheOutageIsStale() throws InterruptedException {
    try (Accounts accounts = new Accounts(CLUSTER, "events", "watermark: event_time")) {
      accounts.register("strict");
      accounts.register("tolerant");
      accounts.client.heartbeat("events", accounts.now());
      accounts.promote("strict");
      accounts.promote("tolerant");
      accounts.client.heartbeat("events", accounts.now());

      CLUSTER.nodes().kill("n1");
      long killedAt = System.nanoTime();
      Thread.sleep(OUTAGE);
      CLUSTER.nodes().launch("n1", "-Dfurrow.clockSkewSeconds=" + -OUTAGE.toSeconds());
      CLUSTER.nodes().startMissing();

      assertThatThrownBy(() -> accounts.score("strict", 1))
          .isInstanceOfSatisfying(
              FurrowException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.STALE));
      Duration sinceKill = Duration.ofNanos(System.nanoTime() - killedAt);
      Score tolerant = accounts.score("tolerant", 1);
      assertThat(tolerant.degraded()).isTrue();
      // The outage is timed from when an entry reached the node, a moment after it was stamped.
      assertThat(tolerant.lagMs()).isGreaterThan(sinceKill.toMillis() - 500.0);

      accounts.client.heartbeat("events", accounts.now());
      assertThat(accounts.score("strict", 1).degraded()).isFalse();
    }
  }
}
