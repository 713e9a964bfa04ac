package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.ReadRequest;
import dev.furrow.client.Request;
import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.files.Folders;
import dev.furrow.local.LocalCluster;
import dev.furrow.local.LocalNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a long correction's publication waits for, and what it takes from a node. */
class LongCorrectionTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      TestCluster.of(
          LocalCluster.Options.defaults()
              .nodes(3)
              .shards(12)
              .jvmOptions(List.of("-XX:ActiveProcessorCount=2")));

  private static final int EVENTS = 2_000;
  private static final long NEWEST = Times.wallClock() - Times.HOUR;

  @AutoClose private static FurrowClient client;

  @BeforeAll
  static void writeAWeek() {
    Owner owner = Owner.of(CLUSTER);
    client = owner.client();
    owner.apply(
        """
        sources:
          - {name: payments, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
             complete_from: 2020-01-01T00:00:00Z, fields: {amount: long}}
        views:
          - {name: spend, version: 1, team: cards, source: payments, features: {total: {agg: sum, of: amount, window: 30d}}}
        """);
    client.write("payments", events(1));
  }

  @Test
  void aNodeWhoseUpkeepIsStuckDoesNotHoldItUp() throws IOException {
    LocalNode stuck = CLUSTER.nodes().nodes().getLast();
    Request nightly =
        Request.post("/v1/nightly", Body.json(Map.of()))
            .onlyTo(URI.create(CLUSTER.nodes().urls().getLast()))
            .withTimeout(Duration.ofMinutes(10));
    client.send(nightly);
    // Another shard can't write its manifest, so the one thread of upkeep waits for its flush.
    int other = (EntityKey.of(1).shard(12) + 1) % 12;
    Path data = CLUSTER.nodes().dir().resolve(stuck.dataDir());
    Path obstacle = StuckStore.obstruct(data.resolve("shards/" + other + "/1/manifest"));
    CompletableFuture<?> upkeep = client.sendAsync(nightly);
    try {
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> Files.readString(Path.of(stuck.log())).contains("A flush failed"));

      correct(3);

      assertThat(upkeep).isNotDone();
      var read = client.read(ReadRequest.of(EntityKey.of(1), List.of("spend@v1:total")));
      assertThat(read.values().getFirst().value().asLong()).isEqualTo(3 * EVENTS);
    } finally {
      Folders.delete(obstacle);
    }
    upkeep.join();
  }

  @Test
  void itIsComparedOnFewThreads() throws IOException {
    correct(5);

    long comparing = 0;
    for (LocalNode node : CLUSTER.nodes().nodes()) {
      comparing = Math.max(comparing, threadsNamed(node, "compare-"));
    }
    assertThat(comparing).as("one for the team, and a spare for others").isBetween(1L, 2L);
  }

  private static long threadsNamed(LocalNode node, String start) throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + node.pid() + "/task"))) {
      return threads.filter(thread -> nameOf(thread).startsWith(start)).count();
    }
  }

  private static String nameOf(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException _) {
      return ""; // It has just ended.
    }
  }

  private static void correct(int amount) {
    TimeRange range = new TimeRange(NEWEST - 20 * Times.DAY, NEWEST + 1);
    Load correction = client.begin(LoadRequest.load("payments", range));
    correction.stage(events(amount));
    correction.publish();
  }

  private static Body events(int amount) {
    return Body.json(
        IntStream.range(0, EVENTS)
            .mapToObj(id -> event(id, Times.format(NEWEST - 5 * Times.MINUTE * id), amount))
            .toList());
  }

  private static Map<String, Object> event(int id, String at, int amount) {
    return Map.of("borrower", 1, "id", id, "at", at, "amount", amount);
  }
}
