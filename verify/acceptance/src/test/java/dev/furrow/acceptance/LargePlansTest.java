package dev.furrow.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.ReadRequest;
import dev.furrow.client.Request;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Reads whose plans are far larger than the lists of names that they ask for. */
class LargePlansTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      TestCluster.of(
          LocalCluster.Options.defaults().nodes(1).shards(1).jvmOptions(List.of("-Xmx128m")));

  private static final int SUMS = 1600;
  private static final int GROUPS = 8;
  private static final int READS = 100;
  private static final Duration HANG = Duration.ofSeconds(10);

  @AutoClose private static FurrowClient client;

  @BeforeAll
  static void define() {
    Owner owner = Owner.of(CLUSTER);
    client = owner.client();
    int each = SUMS / GROUPS;
    String sum = "s%1$d: {agg: sum, of: amount, window: 30d, where: 'amount == %1$d'}";
    IntFunction<String> group =
        g -> "g%d: {expr: 'max(%s)'}".formatted(g, list(each, n -> "s" + (g * each + n)));
    owner.apply(
        """
        sources:
          - {name: payments, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
             complete_from: 2020-01-01T00:00:00Z, fields: {amount: long, note: string}, optional: [note]}
        views:
          - {name: sums, version: 1, team: cards, source: payments, features: {%s}}
          - {name: groups, version: 1, team: cards, uses: {%s}, features: {%s}}
          - {name: all, version: 1, team: cards, uses: {%s}, features: {most: {expr: 'max(%s)'}}}
          - {name: wordy, version: 1, team: cards, source: payments,
             features: {n: {agg: count, window: 30d, where: "note == '%s'"}}}
        """
            .formatted(
                list(SUMS, sum::formatted),
                list(SUMS, "s%1$d: 'sums@v1:s%1$d'"::formatted),
                list(GROUPS, group),
                list(GROUPS, "g%1$d: 'groups@v1:g%1$d'"::formatted),
                list(GROUPS, g -> "g" + g),
                "x".repeat(1900)));
    String at = Times.format(Times.wallClock() - Times.HOUR);
    client.write(
        "payments", Body.json(List.of(Map.of("borrower", 1, "id", 1, "at", at, "amount", 7))));
  }

  @Test
  void theNodeKeepsOnlyAsManyAsFit() {
    for (int sum = 0; sum < READS; sum++) {
      assertThat(firstValue(List.of("all@v1:most", "sums@v1:s" + sum))).isEqualTo(7);
    }
  }

  @Test
  void oneWithTooMuchTextIsRefused() {
    assertThatThrownBy(() -> firstValue(Collections.nCopies(600, "wordy@v1:n")))
        .hasMessageContaining("characters of filters and expressions");
    assertThat(firstValue(Collections.nCopies(500, "wordy@v1:n"))).isZero();
  }

  @Test
  void smallDraftsOverALargePlanHoldUpNoWriteAndEndWithTheirCallers() {
    String draft =
        "views: [{name: ideas, version: 1, team: lab, uses: {a: 'all@v1:most'}, features: {%s}}]"
            .formatted(list(1_000, "g%1$d: {expr: 'a > %1$d'}"::formatted));
    Object files = List.of(Map.of("name", "ideas.yaml", "text", draft));
    Request training =
        Request.post(
            "/v1/training-sets",
            Body.json(Map.of("features", List.of("ideas@v1:g0"), "definitions", files)));
    Request dryRun = Request.post("/v1/apply", Body.json(Map.of("files", files, "dry_run", true)));
    URI node = URI.create(CLUSTER.nodes().urls().getFirst());
    try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < 2 * Runtime.getRuntime().availableProcessors(); i++) {
        Request request = (i % 2 == 0 ? training : dryRun).withTimeout(Duration.ofSeconds(2));
        var _ =
            callers.submit(
                () -> {
                  try (FurrowClient leaving = Owner.of(CLUSTER).client()) {
                    leaving.send(request.onlyTo(node));
                  }
                });
      }
    }

    String at = Times.format(Times.wallClock() - Times.HOUR);
    Body row = Body.json(List.of(Map.of("borrower", 2, "id", 1, "at", at, "amount", 7)));
    Request write = Request.post("/v1/sources/payments/events", row);
    assertThat(client.send(write.onlyTo(node).withTimeout(HANG)).status()).isEqualTo(200);
    Object nothing = Map.of("files", List.of(Map.of("name", "a.yaml", "text", "views: []")));
    Request behindThem = Request.post("/v1/apply", Body.json(nothing));
    assertThat(client.send(behindThem.onlyTo(node).withTimeout(HANG)).status()).isEqualTo(200);
  }

  @Test
  void aMonthsDistributionOfLongTextsFitsTheHeapAndLeavesOtherTeamsTheirTurn() {
    new Owner(client)
        .apply(
            "views: [{name: notes, version: 1, team: cards, entity: borrower, time: at,"
                + " features: {text: string}}]");
    long day = Times.wallClock() / Times.DAY * Times.DAY - 40 * Times.DAY;
    String rows =
        IntStream.range(0, 1_000)
            .mapToObj(i -> "%d,%s,%s\n".formatted(i, Times.format(day), i + "x".repeat(7_000)))
            .collect(joining("", "borrower,at,text\n", ""));
    Cli cli = CLUSTER.cli();
    cli.text(
        "import",
        "notes@v1",
        cli.write("notes.csv", rows),
        "--from",
        Times.format(day),
        "--to",
        Times.format(day + 39 * Times.DAY),
        "--available-after",
        "1h");

    Request month = Request.get("/v1/features/notes@v1:text/distribution?days=31");
    JsonNode days =
        client.send(month.withTimeout(Duration.ofMinutes(2))).orThrow().json().path("days");
    assertThat(days).hasSize(32).allMatch(one -> one.path("entities").asInt() == 1_000);

    Object order = Map.of("name", "curious", "team", "lab", "roles", List.of("reader"));
    HttpRequest greedy =
        HttpRequest.newBuilder(URI.create(CLUSTER.nodes().urls().getFirst() + month.path()))
            .header(
                "Authorization",
                "Bearer " + client.post("/v1/tokens", order).path("token").asString())
            .build();
    try (HttpClient crowd = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var calls =
          IntStream.range(0, 30)
              .mapToObj(_ -> crowd.sendAsync(greedy, HttpResponse.BodyHandlers.discarding()))
              .toList();
      await().atMost(Duration.ofMinutes(2)).until(() -> calls.stream().anyMatch(Future::isDone));
      Request small = Request.get("/v1/features/sums@v1:s7/distribution?days=1");
      client.send(small.withTimeout(Duration.ofMinutes(2))).orThrow();

      long served = calls.stream().filter(Future::isDone).count();
      crowd.shutdownNow();
      assertThat(served).isLessThan(calls.size() / 2);
    }
  }

  @Test
  void manyAggregatesOfABusyKeysNewestEventsFitTheHeap() {
    int aggregates = 150;
    String sum =
        "n%1$d: {agg: sum, of: amount, newest: 1000, window: 30d, where: 'amount != -%1$d'}";
    new Owner(client)
        .apply(
            """
            sources:
              - {name: taps, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
                 complete_from: 2020-01-01T00:00:00Z, fields: {amount: long}}
            views: [{name: lately, version: 1, team: cards, source: taps, features: {%s}}]
            """
                .formatted(list(aggregates, sum::formatted)));
    long start = Times.wallClock() - Times.DAY;
    client.write(
        "taps",
        Body.json(
            IntStream.range(0, 5_000)
                .mapToObj(
                    id ->
                        Map.of(
                            "borrower",
                            1,
                            "id",
                            id,
                            "at",
                            Times.format(start + id * Times.SECOND),
                            "amount",
                            2))
                .toList()));
    List<String> features =
        IntStream.range(0, aggregates).mapToObj("lately@v1:n%d"::formatted).toList();

    // The first read finds the key busy, and the next begins to keep its folds.
    for (int read = 0; read < 3; read++) {
      assertThat(firstValue(features)).isEqualTo(2_000);
    }
  }

  private static long firstValue(List<String> features) {
    // A cold or busy node may take longer over a large plan than a client waits.
    return await()
        .atMost(Duration.ofMinutes(1))
        .pollDelay(Duration.ZERO)
        .ignoreExceptionsMatching(e -> e instanceof FurrowException f && f.code().retryable())
        .until(() -> client.read(ReadRequest.of(EntityKey.of(1), features)), Objects::nonNull)
        .values()
        .getFirst()
        .value()
        .asLong();
  }

  private static String list(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(","));
  }
}
