package dev.furrow.acceptance.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.acceptance.TestCluster;
import dev.furrow.acceptance.ingest.Accounts.Event;
import dev.furrow.acceptance.ingest.Accounts.Totals;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import dev.furrow.local.LocalNode;
import dev.furrow.testing.KnownBug;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A job that runs its nodes out of memory is paused, and later finishes with nothing lost. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CrashingJobsTest {
  @RegisterExtension
  static final KafkaCluster KAFKA =
      new KafkaCluster(
          TestCluster.of(LocalCluster.Options.defaults().nodes(3).jvmOptions(List.of("-Xmx384m"))));

  private static String agent;
  private static boolean hasAgent;

  private final LocalCluster nodes = KAFKA.cluster.nodes();
  private final List<Event> events = List.of(new Event(0, 0, Times.wallClock() - Times.HOUR, 100));

  @BeforeAll
  static void buildAgent() {
    agent = Poison.agentIn(KAFKA.cluster.dir());
  }

  @Test
  @Order(1)
  void killsPauseNothing() {
    try (TestTopic topic = KAFKA.topic("sound", 3);
        Accounts accounts = KAFKA.reading(topic)) {
      accounts.awaitCaughtUp();
      restartWithAgent();
      topic.send(events);
      accounts.awaitTotals(1, events);
      superviseUntil(() -> problems(accounts.client).size() == 3);
      assertThat(problems(accounts.client)).containsOnly("[]");
    }
  }

  @Test
  @Order(2)
  void aRecordThatEndsItsReadersWaitsOnEveryNodeAndIsNotLost() throws IOException {
    restartWithAgent();
    try (TestTopic topic = KAFKA.topic("deadly", 1);
        Accounts accounts = KAFKA.reading(topic)) {
      accounts.awaitCaughtUp();
      Path poison = Files.createFile(KAFKA.cluster.dir().resolve("row"));
      try {
        topic.send(events);
        superviseUntil(() -> waitsEverywhere(accounts.client, "topic of deadly, partition 0"));
        superviseUntil(() -> accounts.table().at("/kafka/problems").toString().contains("waits"));
      } finally {
        Files.delete(poison);
      }
      superviseUntil(() -> accounts.totals(0).equals(Totals.of(events)));
      superviseUntil(() -> !problems(accounts.client).toString().contains("topic of"));
    }
  }

  @Test
  @Order(3)
  void aPurgeThatEndsItsNodesWaitsAndThenFinishes() throws IOException {
    restartWithAgent();
    try (TestTopic topic = KAFKA.topic("erased", 1);
        Accounts accounts = KAFKA.reading(topic)) {
      topic.send(events);
      accounts.awaitTotals(1, events);
      KAFKA.cluster.cli().text("erase", "borrower", "0", "--reason", "a letter");
      Path poison = Files.createFile(KAFKA.cluster.dir().resolve("readable"));
      try {
        var _ =
            accounts.client.sendAsync(
                Request.post("/v1/nightly", Body.json(Map.of()))
                    .withTimeout(Duration.ofMinutes(3)));
        superviseUntil(() -> waitsEverywhere(accounts.client, "purge-node"));
      } finally {
        Files.delete(poison);
      }
      superviseUntil(() -> accounts.client.get("/v1/erasures").toString().contains(":\"purged\""));
    }
  }

  @Test
  @Order(4)
  @KnownBug(failsWith = "the next reader crashed too")
  void aRecordEndsOnlyItsFirstReader() throws IOException {
    restartWithAgent();
    try (TestTopic topic = KAFKA.topic("twice", 1);
        Accounts accounts = KAFKA.reading(topic)) {
      accounts.awaitCaughtUp();
      Files.createFile(KAFKA.cluster.dir().resolve("row"));
      topic.send(List.of(new Event(1, 1, events.getFirst().time(), 1)));
      Accounts.eventually()
          .failFast("the next reader crashed too", () -> dead().size() > 1)
          .until(() -> accounts.table().at("/kafka/problems").toString().contains("waits"));
    }
  }

  private void restartWithAgent() {
    for (LocalNode node : nodes.nodes()) {
      if (!hasAgent) {
        nodes.kill(node.name());
      }
    }
    hasAgent = true;
    superviseUntil(() -> dead().isEmpty());
    nodes.startMissing();
  }

  private List<String> dead() {
    return nodes.nodes().stream()
        .map(LocalNode::name)
        .filter(name -> !nodes.process(name).isAlive())
        .toList();
  }

  /** Restarts each node that dies meanwhile. The limit only ends a test that would hang. */
  private void superviseUntil(Callable<Boolean> condition) {
    Accounts.eventually()
        .atMost(Duration.ofMinutes(11))
        .pollInSameThread()
        .until(
            () -> {
              dead().forEach(name -> nodes.launch(name, agent));
              return condition.call();
            });
  }

  private boolean waitsEverywhere(FurrowClient client, String job) {
    return problems(client).stream().allMatch(all -> all.matches(".*" + job + "[^}]*it waits.*"));
  }

  /** As each node reports them. */
  private List<String> problems(FurrowClient client) {
    return nodes.urls().stream()
        .map(
            url ->
                client.send(
                    Request.get("/v1/status")
                        .onlyTo(URI.create(url))
                        .withTimeout(Duration.ofSeconds(4))))
        .map(answer -> answer.orThrow().json().path("job_problems").toString())
        .toList();
  }
}
