package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import java.net.URI;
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
  void aRetryAfterARestartRedoesNoShard() {
    owner.apply(
        """
        sources:
          - {name: taps, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
             complete_from: 2020-01-01T00:00:00Z, fields: {shop: string}}
        views:
          - {name: shops, version: 1, team: cards, source: taps, features: {taps: {agg: count, window: 30d}}}
        """);
    write(1);
    long checked = checkedBy("first", 0);
    assertThat(checked).isPositive();

    write(2);
    CLUSTER.nodes().kill(CLUSTER.nodes().nodes().getFirst().name());
    assertThat(checkedBy("first", 1)).isEqualTo(checked);
    CLUSTER.nodes().startMissing();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> client.send(Request.get("/ready").onlyTo(urlOf(0))).succeeded());
    assertThat(checkedBy("first", 0)).isEqualTo(checked);

    assertThat(checkedBy("second", 0)).isGreaterThan(checked);
  }

  private long checkedBy(String key, int node) {
    Request run = Request.post("/v1/nightly", Body.json(Map.of())).withIdempotencyKey(key);
    return client.send(run.onlyTo(urlOf(node))).orThrow().json().required("checked").asLong();
  }

  private static URI urlOf(int node) {
    return URI.create(CLUSTER.nodes().urls().get(node));
  }

  private void write(int borrower) {
    client.write(
        "taps",
        Body.json(
            IntStream.range(0, EVENTS)
                .mapToObj(
                    id ->
                        Map.of(
                            "borrower",
                            borrower,
                            "id",
                            id,
                            "at",
                            Times.format(start + id),
                            "shop",
                            "a"))
                .toList()));
  }
}
