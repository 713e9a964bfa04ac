package dev.furrow.bench;

import dev.furrow.client.FurrowClient;
import dev.furrow.client.Topology;
import dev.furrow.core.FurrowException;
import dev.furrow.local.Waiting;
import java.time.Duration;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Doubles a cluster's shards, and then its nodes. */
final class Growth implements Trouble {
  private static final Duration LIMIT = Duration.ofHours(1);

  private final Testbed testbed;
  private final OwnWrites writes;
  private final Progress progress;
  private double splitWriteMillis;
  private double splitSeconds;
  private double spreadSeconds;

  Growth(Testbed testbed, OwnWrites writes, Progress progress) {
    this.progress = progress;
    this.writes = writes;
    this.testbed = testbed;
  }

  @Override
  public void cause(long until) {
    FurrowClient client = testbed.client();
    Topology before = client.topology();
    long began = Clock.now();
    client.post("/v1/shards/split", Map.of("to", 2 * before.shards()));
    await("the shards to split", () -> !client.get("/v1/shards").path("splitting").asBoolean());
    long split = Clock.now();
    splitSeconds = Clock.seconds(split - began);
    splitWriteMillis = writes.longestMillis();
    progress.say("the shards have doubled");
    int nodes = before.nodes().size();
    Tasks.forEach(nodes, nodes, number -> testbed.addNode("added" + number));
    await("the copies to spread", () -> isEven(client.topology()));
    spreadSeconds = Clock.seconds(Clock.now() - split);
    progress.say("the new nodes have their share");
  }

  private static boolean isEven(Topology topology) {
    List<String> copies = topology.placement().stream().flatMap(List::stream).toList();
    IntSummaryStatistics held =
        topology.nodes().stream()
            .mapToInt(node -> Collections.frequency(copies, node.name()))
            .summaryStatistics();
    return held.getMax() - held.getMin() <= 1;
  }

  private static void await(String what, BooleanSupplier condition) {
    if (!Waiting.until(condition, LIMIT)) {
      throw FurrowException.unavailable("waited in vain for " + what);
    }
  }

  @Override
  public void report(Report report) {
    report
        .put("split_s", splitSeconds)
        .put("split_write_max_ms", splitWriteMillis)
        .put("spread_s", spreadSeconds);
  }
}
