package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.client.Body;
import dev.furrow.client.ClientConfig;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Score;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Futures;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** P8: what serving answered while rows changed under it, against a set built much later. */
class TrainingEqualsServingTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(3);

  private static final int ROUNDS = 200;
  private static final int ANSWERS_PER_ROUND = 500;
  private static final int BORROWERS = 300;
  private static final long START = Times.wallClock() / Times.SECOND * Times.SECOND;
  private static final List<String> AGGREGATES =
      List.of(
          "total", "fees", "mean", "spread", "low", "newest", "shops", "quiet", "drift", "high",
          "hour", "amounts", "middle", "lag");
  private static final String DEFINITIONS =
      """
      sources:
        - {name: payments, team: cards, entity: borrower, id: id, time: event_time, watermark: caught_up,
           complete_from: 2020-01-01T00:00:00Z, fields: {amount: decimal(2), rate: double, shop: string}}
      views:
        - name: spend
          version: 1
          team: cards
          source: payments
          features:
            total: {agg: sum, of: amount, window: 30d, hop: 1d}
            fees: {agg: count, where: "shop == 's1' && amount > 20", window: 7d}
            mean: {agg: avg, of: amount, window: 24h}
            spread: {agg: stddev, of: rate, window: 30d}
            low: {agg: min, of: amount, window: 1h}
            newest: {agg: last, of: rate, window: 7d}
            shops: {agg: count_distinct, of: shop, window: 7d}
            quiet: {agg: time_since_last, window: 30d}
            drift: {agg: sum, of: rate, window: 30d}
            high: {agg: percentile, p: 0.9, of: "amount * rate", window: 30d}
            hour: {agg: mode, of: "event_time.getHours()", window: 7d}
            amounts: {agg: approx_distinct, of: amount, window: 30d}
            middle: {agg: approx_percentile, p: 0.5, of: rate, window: 30d}
            lag: {agg: first, of: amount, newest: 3, window: 7d}
        - {name: bureau, version: 1, team: cards, entity: borrower, time: event_time, feed: stream,
           watermark: caught_up, complete_from: 2020-01-01T00:00:00Z, ttl: 2d, features: {grade: long}}
        - name: ratios
          version: 1
          team: cards
          uses: {spent: "spend@v1:total"}
          inputs: {requested: double}
          features: {burden: {expr: "requested / (spent + 1.0) + event_time.getMilliseconds()"}}
      """;

  private record Served(int borrower, double requested, Score answer) {}

  private final SplittableRandom random = new SplittableRandom(20270105);

  /**
   * A round's scores are all sent at once, the first to cold nodes. Their speed is not at issue.
   */
  private final FurrowClient client =
      new FurrowClient(
          ClientConfig.of(String.join(",", CLUSTER.nodes().urls()), CLUSTER.nodes().token())
              .withLookupTimeout(Duration.ofMinutes(1)));

  private final Owner owner = new Owner(client);

  @Test
  void noBitDiffersAfterCorrectionsCompactionAndARestart() throws SQLException {
    owner.apply(DEFINITIONS);
    List<String> manifest = new ArrayList<>();
    AGGREGATES.forEach(
        name -> manifest.add("{name: %s, ref: 'spend@v1:%s'}".formatted(name, name)));
    manifest.addAll(
        List.of(
            "{name: grade, ref: 'bureau@v1:grade'}", "{name: burden, ref: 'ratios@v1:burden'}"));
    owner.promote("risk", "features: " + manifest + "\ntolerate_lag: 1h\nmodel: {kind: external}");
    client.write("payments", payments(40_000));

    List<Served> served = new ArrayList<>();
    for (int round = 0; round < ROUNDS; round++) {
      List<CompletableFuture<?>> writes =
          List.of(
              client.writeAsync("payments", payments(100)),
              client.writeAsync("bureau@v1", grades()));
      served.addAll(
          Futures.awaitAll(IntStream.range(0, ANSWERS_PER_ROUND).mapToObj(_ -> ask()).toList()));
      writes.forEach(Futures::await);
      if (round % 50 == 25) {
        correct();
      }
    }
    correct();
    client.post("/v1/nightly", Map.of());
    client.close();
    CLUSTER.nodes().nodes().forEach(node -> CLUSTER.nodes().kill(node.name()));
    CLUSTER.nodes().startMissing();

    StringBuilder labels = new StringBuilder("borrower,event_time,requested\n");
    served.forEach(
        one ->
            labels.append(
                "%d,%s,%s\n"
                    .formatted(
                        one.borrower(), Times.format(one.answer().asOf()), one.requested())));
    CLUSTER.cli().write("labels.csv", labels.toString());
    JsonNode summary =
        CLUSTER
            .cli()
            .json(
                "training-set",
                "labels.csv",
                "--model",
                "risk",
                "--version",
                1,
                "--out",
                "set.parquet");

    assertThat(summary.get("rows").asInt()).isEqualTo(100_000);
    assertThat(summary.get("simulated_values").asInt()).isZero();
    assertEqualBits(served, CLUSTER.dir().resolve("set.parquet"));
  }

  private static void assertEqualBits(List<Served> served, Path file) throws SQLException {
    Set<Double> totals = new HashSet<>();
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        PreparedStatement query = duck.prepareStatement("SELECT * FROM read_parquet(?)")) {
      query.setString(1, file.toString());
      ResultSet rows = query.executeQuery();
      for (Served one : served) {
        assertThat(rows.next()).isTrue();
        for (Map.Entry<String, JsonNode> feature : one.answer().features().properties()) {
          Double trained =
              rows.getObject(feature.getKey()) instanceof Number value ? value.doubleValue() : null;
          Double seen = feature.getValue().isNull() ? null : feature.getValue().doubleValue();
          assertThat(trained).as("%s of %s", feature.getKey(), one).isEqualTo(seen);
        }
        totals.add(rows.getDouble("total"));
      }
    }
    assertThat(totals)
        .as("the values changed while they were served")
        .hasSizeGreaterThan(10 * BORROWERS);
  }

  private CompletableFuture<Served> ask() {
    int borrower = borrower();
    double requested = random.nextInt(1, 100_000) / 8.0;
    return client
        .scoreAsync(
            ScoreRequest.of("risk", EntityKey.of(borrower))
                .withInputs(Map.of("requested", requested)))
        .thenApply(answer -> new Served(borrower, requested, answer));
  }

  /** A load that replaces one day, and a patch of rows anywhere. */
  private void correct() {
    long from = START - random.nextInt(2, 20) * Times.DAY;
    Load load = client.begin(LoadRequest.load("payments", new TimeRange(from, from + Times.DAY)));
    load.stage(
        Body.json(
            IntStream.range(0, 2_000)
                .mapToObj(_ -> payment(from + random.nextLong(Times.DAY)))
                .toList()));
    load.publish(new Load.Options(false, 1.0, true));
    Load patch = client.begin(LoadRequest.patch("payments"));
    patch.stage(payments(500));
    patch.publish(new Load.Options(false, null, false, true));
  }

  /** Nearly all late, and on so coarse a grid that many repeat an identity with other values. */
  private Body payments(int count) {
    return Body.json(
        IntStream.range(0, count)
            .mapToObj(
                _ ->
                    payment(
                        START
                            - ((long) (Math.pow(random.nextDouble(), 3) * 4_500))
                                * 10
                                * Times.MINUTE))
            .toList());
  }

  private Map<String, Object> payment(long time) {
    return Map.of(
        "borrower", borrower(),
        "id", random.nextInt(4),
        "event_time", Times.format(time),
        "amount", BigDecimal.valueOf(random.nextInt(10_000), 2),
        "rate", random.nextGaussian() * Math.pow(10, random.nextInt(-6, 7)),
        "shop", "s" + random.nextInt(12));
  }

  private Body grades() {
    String time = Times.format(START - random.nextInt(72) * Times.HOUR);
    return Body.json(
        IntStream.range(0, 5)
            .mapToObj(
                _ ->
                    Map.of(
                        "borrower", borrower(), "event_time", time, "grade", random.nextInt(900)))
            .toList());
  }

  /** Skewed, so that the busiest have blocks large enough for checkpoints. */
  private int borrower() {
    return (int) (Math.pow(random.nextDouble(), 3) * BORROWERS);
  }
}
