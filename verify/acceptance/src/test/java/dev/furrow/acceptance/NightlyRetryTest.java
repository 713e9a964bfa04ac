package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import dev.furrow.local.LocalNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a nightly run has done outlasts its node. */
class NightlyRetryTest {
  @RegisterExtension
  static final TestCluster CLUSTER = TestCluster.of(LocalCluster.Options.defaults().shards(2));

  private static final int EVENTS = 1_100;

  private final Owner owner = Owner.of(CLUSTER);
  @AutoClose private final FurrowClient client = owner.client();
  private final long start = Times.wallClock() - Times.DAY;

  @Test
  void aRetryOnAnotherNodeDoesOnlyTheShardsThatAreLeft() throws IOException {
    owner.apply(
        """
        sources:
          - {name: taps, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
             complete_from: 2020-01-01T00:00:00Z, fields: {shop: string}}
        views:
          - {name: shops, version: 1, team: cards, source: taps, features: {taps: {agg: count, window: 30d}}}
        """);
    write(0, EVENTS);
    LocalNode first = CLUSTER.nodes().nodes().getFirst();
    int busy = EntityKey.of(1).shard(2);
    Path data = CLUSTER.nodes().dir().resolve(first.dataDir());
    StuckStore.obstruct(data.resolve("shards/" + (1 - busy) + "/1/manifest"));
    Request run = Request.post("/v1/nightly", Body.json(Map.of()));
    var _ = client.sendAsync(run.onlyTo(urlOf(0)).withTimeout(Duration.ofMinutes(5)));
    String done = "Shard " + busy + ": the nightly run has checked";
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> Files.readString(Path.of(first.log())).contains(done));
    write(EVENTS, 4 * EVENTS);
    CLUSTER.nodes().kill(first.name());

    long byTheRetry = checkedBy(run);
    long byTheNextRun = checkedBy(run);

    assertThat(byTheRetry).isPositive().isLessThan(byTheNextRun);
  }

  private long checkedBy(Request run) {
    return client.send(run.onlyTo(urlOf(1))).orThrow().json().required("checked").asLong();
  }

  private static URI urlOf(int node) {
    return URI.create(CLUSTER.nodes().urls().get(node));
  }

  private void write(int from, int to) {
    client.write(
        "taps",
        Body.json(
            IntStream.range(from, to)
                .mapToObj(
                    id ->
                        Map.of(
                            "borrower", 1, "id", id, "at", Times.format(start + id), "shop", "a"))
                .toList()));
  }
}
