package dev.furrow.acceptance.ingest;

import static dev.furrow.acceptance.ingest.Accounts.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** The registry changes its leader while time runs at half speed, and so lags count double. */
class SlowElectionTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(3);

  /** A fifth of the shortest election after a freeze, all of which would count twice. */
  private static final long SLACK_MILLIS = 200;

  private final LocalCluster nodes = CLUSTER.nodes();

  @Test
  void theTimeWithoutALeaderCountsOnceInALag() {
    try (Accounts accounts = new Accounts(CLUSTER, "events", "watermark: event_time")) {
      for (String node : List.of("n1", "n2", "n3")) {
        nodes.kill(node);
        nodes.launch(node, "-Dfurrow.clockSkewSeconds=-3600");
        nodes.startMissing();
      }
      eventually().until(() -> accounts.client.get("/v1/status").has("time_problem"));
      String leader = CabledCluster.leaderSeenBy(accounts.client);
      String other = nodes.node(leader.equals("n1") ? "n2" : "n1").url();

      try (FurrowClient client = FurrowClient.connect(other, nodes.token())) {
        long began = System.nanoTime();
        // A node's newest time may be from long before, and a later one is cut to its estimate.
        long promised = client.heartbeat("events", time(client, other)).acceptedAt();
        // A heartbeat does not wait long for a shard that is still starting.
        eventually()
            .until(
                () -> {
                  client.heartbeat("events", promised);
                  return accounts.watermark() == promised;
                });
        nodes.pause(leader);
        long frozenAt = eventually().until(() -> time(client, other), time -> time >= promised);
        eventually().until(() -> time(client, other) > frozenAt + Times.SECOND / 2);
        long lag =
            eventually()
                .until(() -> get(client, other, "/v1/tables/events"), table -> table.has("lag_ms"))
                .get("lag_ms")
                .asLong();
        long real = Duration.ofNanos(System.nanoTime() - began).toMillis();

        assertThat(lag).isBetween(1_000L, real + SLACK_MILLIS);
      } finally {
        nodes.resume(leader);
      }
    }
  }

  private static long time(FurrowClient client, String node) {
    return Times.parse(get(client, node, "/v1/time").path("time").asString());
  }

  /** Another node may not have heard of the same time yet. */
  private static JsonNode get(FurrowClient client, String node, String path) {
    return client.send(Request.get(path).onlyTo(URI.create(node))).orThrow().json();
  }
}
