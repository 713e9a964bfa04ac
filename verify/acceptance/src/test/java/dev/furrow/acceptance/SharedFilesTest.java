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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A shard's copies share one summary a round and end with the same runs, as days pass. */
class SharedFilesTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      TestCluster.of(
          LocalCluster.Options.defaults()
              .shards(1)
              .jvmOptions(List.of("-Dfurrow.simulateFrom=10d")));

  private static final int BATCH = 1_700;
  private static final String DEFINITIONS =
      """
      sources:
        - {name: taps, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
           complete_from: 2020-01-01T00:00:00Z, fields: {shop: string}}
      views:
        - {name: shops, version: 1, team: cards, source: taps, features: {taps: {agg: count, where: "shop == 'a'", window: 30d}}}
      """;

  private final Owner owner = Owner.of(CLUSTER);
  @AutoClose private final FurrowClient client = owner.client();
  private final List<String> live = new ArrayList<>(CLUSTER.nodes().urls());
  private final long start = Times.wallClock() - 11 * Times.DAY;
  private long behind = 10 * Times.DAY;
  private int events;

  @Test
  void oneCopyBuildsWhileItLivesAndAnotherAfterwards() {
    owner.apply(DEFINITIONS);
    owner.promote(
        "taps", "features: [shops@v1:taps]\nmodel: {kind: linear, weights: [1], missing: 0}");
    // The nightly job flushes only one copy, which so cuts its blocks elsewhere.
    for (int i = 0; i < 2; i++) {
      write();
      client.send(
          Request.post("/v1/nightly", Body.json(Map.of())).onlyTo(URI.create(live.getFirst())));
    }
    write();
    pass(6 * Times.HOUR);

    assertThat(fetchedInRounds(3)).isEqualTo(3 * 2);

    pass(2 * Times.DAY);
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofSeconds(1))
        .until(
            () -> {
              pass(2 * Times.HOUR);
              return sum("furrow_runs_fetched_total") > 0 && sum("furrow_runs_unagreed") == 0;
            });

    assertThat(sum("furrow_checkpoints_fetched_total")).isPositive();

    CLUSTER.nodes().kill(CLUSTER.nodes().nodes().getLast().name());
    live.removeLast();
    assertThat(fetchedInRounds(3)).isPositive();
  }

  private double fetchedInRounds(int rounds) {
    double fetched = sum("furrow_summaries_fetched_total");
    for (int round = 0; round < rounds; round++) {
      write();
      pass(6 * Times.HOUR);
      double scans = sum("furrow_summary_scans_total");
      for (String url : live) {
        Request score =
            Request.post("/v1/models/taps/score", Body.json(Map.of("entity", 1)))
                .onlyTo(URI.create(url));
        assertThat(client.send(score).json().required("score").asDouble()).isEqualTo(events);
      }
      assertThat(sum("furrow_summary_scans_total")).isGreaterThanOrEqualTo(scans + live.size());
    }
    return sum("furrow_summaries_fetched_total") - fetched;
  }

  private void write() {
    client.write(
        "taps",
        Body.json(
            IntStream.range(events, events + BATCH)
                .mapToObj(
                    id ->
                        Map.of(
                            "borrower", 1, "id", id, "at", Times.format(start + id), "shop", "a"))
                .toList()));
    events += BATCH;
  }

  private void pass(long time) {
    behind -= time;
    postToAll("/v1/simulation/clock", Map.of("behind_micros", behind));
    postToAll("/v1/simulation/wait", Map.of());
  }

  private void postToAll(String path, Object body) {
    live.forEach(url -> client.send(Request.post(path, Body.json(body)).onlyTo(URI.create(url))));
  }

  private double sum(String series) {
    return live.stream()
        .flatMap(url -> client.send(Request.get("/metrics").onlyTo(URI.create(url))).text().lines())
        .map(line -> line.split(" ", 2))
        .filter(parts -> parts[0].equals(series))
        .mapToDouble(parts -> Double.parseDouble(parts[1]))
        .sum();
  }
}
