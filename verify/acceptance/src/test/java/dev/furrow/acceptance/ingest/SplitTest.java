package dev.furrow.acceptance.ingest;

import static dev.furrow.acceptance.ingest.Accounts.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.acceptance.TestCluster;
import dev.furrow.acceptance.ingest.Accounts.Event;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Reading;
import dev.furrow.client.Score;
import dev.furrow.client.Topology;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.local.KafkaBroker;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Shards split beside everything else that a cluster does, and no answer changes. */
class SplitTest {
  private static final LocalCluster.Options SMALL =
      LocalCluster.Options.defaults().jvmOptions(List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"));

  @RegisterExtension static final TestCluster CLUSTER = TestCluster.of(SMALL.shards(3));

  private static final int BORROWERS = 100;

  /** More than a page of keys. */
  private static final int LOADED = 40_000;

  private final long start = Times.wallClock() - Times.HOUR;
  private final List<Event> sent = Collections.synchronizedList(new ArrayList<>());
  private final LocalCluster nodes = CLUSTER.nodes();
  private Accounts accounts;
  private FurrowClient client;
  private volatile boolean done;

  @Test
  void everythingCarriesOver() throws IOException {
    try (KafkaBroker broker = KafkaBroker.start(CLUSTER.dir().resolve("broker"));
        TestTopic topic = new TestTopic(broker, "events", 6);
        Accounts opened = new Accounts(CLUSTER, "events", topic.stream("caught_up", ""))) {
      accounts = opened;
      client = accounts.client;
      accounts.register("tolerant");
      eventually().untilAsserted(() -> accounts.promote("tolerant"));
      Load load = client.begin(LoadRequest.patch("events"));
      load.stage(Accounts.lines(loaded(0, LOADED / 2)));
      topic.send(
          0, new Event(LOADED, 0, start, 1).json().replace("0.01", '"' + "x".repeat(2000) + '"'));
      eventually().until(() -> accounts.rejects().size() == 1);
      JsonNode rejects = accounts.rejects();
      long before = client.write("events", Accounts.lines(forEveryone(-1))).acceptedAt();
      Score decided = accounts.score("tolerant", 7);

      List<CompletableFuture<Void>> traffic =
          List.of(
              repeat(round -> topic.send(forEveryone(2L * round))),
              repeat(round -> client.write("events", Accounts.lines(forEveryone(2L * round + 1)))),
              repeat(round -> accounts.score("tolerant", round % BORROWERS)));
      try {
        assertThat(CLUSTER.cli().text("shards", "split", "--to", 4)).contains("has 4 shards");
        publishBesideSplits(load);
        listKeysAcrossSplits();
        splitBesideMovesAndABackup(before);
        sleepThroughSplits();
      } finally {
        done = true;
      }
      Futures.awaitAll(traffic);

      accounts.awaitTotals(BORROWERS, sent);
      assertOneEventEach(client, before);
      assertThat(
              client.get("/v1/decisions/" + decided.decisionId()).at("/decision/score").asDouble())
          .isEqualTo(decided.score());
      assertThat(accounts.rejects()).isEqualTo(rejects);
      assertThat(client.read(accounts.reading(LOADED)).values()).allMatch(Reading.Value::degraded);
      assertThat(accounts.discard().path("discarded").asInt()).isOne();
      assertThat(accounts.rejects()).isEmpty();
      assertThat(client.read(accounts.reading(LOADED)).values()).noneMatch(Reading.Value::degraded);
      assertThatThrownBy(() -> split(3)).hasMessageContaining("never merged");
      loseAMajorityJustAfterASplit(before);
    }
  }

  private void publishBesideSplits(Load load) {
    split(6);
    load.stage(Accounts.lines(loaded(LOADED / 2, LOADED)));
    assertThat(load.publish().added()).isEqualTo(LOADED);
    sent.addAll(loaded(0, BORROWERS));
    awaitSplits();
  }

  private void listKeysAcrossSplits() {
    ObjectNode set =
        Json.MAPPER.createObjectNode().put("model", "events_tolerant").put("all", "events");
    set.setAll(
        client.post("/v1/score-sets", set).asObject().retain("version", "event_time", "as_of"));
    JsonNode first = client.post("/v1/score-sets/keys", set);
    set.put("cursor", first.required("next").stringValue());
    JsonNode second = client.post("/v1/score-sets/keys", set);
    split(8);
    awaitSplits();
    assertThat(second.path("pieces")).isNotEmpty().isNotEqualTo(first.path("pieces"));
    assertThat(client.post("/v1/score-sets/keys", set).equals(second)).isTrue();
  }

  /** New nodes are also handed some of the topic's partitions. */
  private void splitBesideMovesAndABackup(long before) {
    Stream.of("n4", "n5").parallel().forEach(nodes::add);
    eventually().until(() -> client.topology().placement().toString().contains("n4"));
    split(11);
    Path backup = CLUSTER.dir().resolve("backup");
    long asOf = Times.parse(CLUSTER.cli().json("backup", backup).path("as_of").asString());
    LocalCluster restored =
        LocalCluster.start(
            CLUSTER.dir().resolve("restored"), SMALL.nodes(1).restore(backup, "a drill"));
    try (FurrowClient other = FurrowClient.connect(restored.urls().getFirst(), restored.token())) {
      other.post("/v1/shards/split", Map.of("to", 13));
      eventually().until(() -> other.topology().shards() == 13);
      assertOneEventEach(other, before);
      assertThat(totalsAt(other, asOf)).isEqualTo(totalsAt(client, asOf));
    } finally {
      restored.stop();
    }
    awaitSplits();
  }

  /** The last of the six shards has children, and one of those has too. */
  private void sleepThroughSplits() {
    Topology topology = client.topology();
    String sleeper = topology.placement().getLast().getLast();
    nodes.pause(sleeper);
    split(23);
    eventually().until(() -> client.get("/v1/status").path("splitting_to").asInt(0) == 23);
    awaitSplits();
    nodes.resume(sleeper);
    eventually()
        .untilAsserted(
            () -> {
              assertThat(client.get("/v1/status").path("shard_problems")).isEmpty();
              assertThat(Path.of(nodes.node(sleeper).dataDir(), "shards", "" + topology.splits()))
                  .doesNotExist();
            });
  }

  private void loseAMajorityJustAfterASplit(long before) {
    eventually()
        .until(
            () ->
                client.get("/v1/status").findValues("seated").stream()
                    .allMatch(JsonNode::asBoolean));
    split(24);
    eventually().until(() -> client.topology().shards() == 24);
    client.topology().placement().getLast().subList(0, 2).forEach(nodes::kill);
    List<Event> last = forEveryone(-2);
    eventually().untilAsserted(() -> client.write("events", Accounts.lines(last)));
    awaitSplits();
    accounts.awaitTotals(BORROWERS, sent);
    assertOneEventEach(client, before);
  }

  private void split(int count) {
    client.post("/v1/shards/split", Map.of("to", count));
  }

  private void awaitSplits() {
    eventually().until(() -> !client.get("/v1/shards").required("splitting").asBoolean());
  }

  private List<Event> forEveryone(long id) {
    List<Event> events =
        IntStream.range(0, BORROWERS).mapToObj(key -> new Event(key, id, start, key)).toList();
    sent.addAll(events);
    return events;
  }

  private List<Event> loaded(int from, int to) {
    return IntStream.range(from, to).mapToObj(key -> new Event(key, -3, start, 5)).toList();
  }

  private void assertOneEventEach(FurrowClient cluster, long asOf) {
    assertThat(totalsAt(cluster, asOf))
        .isEqualTo(
            IntStream.range(0, BORROWERS).mapToObj(key -> new Accounts.Totals(1, key)).toList());
  }

  private List<Accounts.Totals> totalsAt(FurrowClient cluster, long asOf) {
    return IntStream.range(0, BORROWERS)
        .mapToObj(key -> Accounts.totals(cluster.read(accounts.reading(key).withAsOf(asOf))))
        .toList();
  }

  private CompletableFuture<Void> repeat(IntConsumer step) {
    return CompletableFuture.runAsync(
        () -> {
          for (int round = 0; !done; round++) {
            step.accept(round);
            LockSupport.parkNanos(100_000_000);
          }
        },
        Thread::startVirtualThread);
  }
}
