package dev.furrow.bench;

import dev.furrow.bench.workload.Definitions;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Promotion;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.Times;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The definitions, events and models of the team next door. */
final class NeighbourSetUp {
  static final String TEAM = "bench_neighbour";
  static final String SOURCE = "bench_neighbour_events";
  static final String WIDE_VIEW = "bench_neighbour_wide";
  static final int WIDE_FEATURES = 2_000;
  static final String SLOW_MODEL = "bench_neighbour_slow";
  static final String COUNTING_MODEL = "bench_neighbour_counting";

  /** Has a million events, each at a merchant of its own. */
  static final String BUSY_CARD = "busy";

  /** Has 20,000, as a busy borrower does in a month. */
  static final String USUAL_CARD = "usual";

  private static final long HISTORY = 20 * Times.DAY;

  private static final String DEFINITIONS =
      """
      sources:
        - {name: bench_neighbour_events, team: bench_neighbour, entity: card_id, id: id, time: time,
           fields: {merchant: string, amount: long}, watermark: caught_up,
           complete_from: 2020-01-01T00:00:00Z}
      gates:
        - {model: bench_neighbour_slow, team: bench_neighbour, checks: {recorded: [load_test]}}
        - {model: bench_neighbour_counting, team: bench_neighbour, checks: {recorded: [load_test]}}
      views:
        - {name: bench_neighbour_merchants, version: 1, team: bench_neighbour,
           source: bench_neighbour_events,
           features: {month: {agg: count_distinct, of: merchant, window: 30d}}}
        - {name: bench_neighbour_asked, version: 1, team: bench_neighbour,
           inputs: {x: double, y: double}, features: {a: {expr: x}, b: {expr: y}}}
      """;

  private final FurrowClient client;

  NeighbourSetUp(FurrowClient client) {
    this.client = client;
  }

  /** Does nothing if an earlier run has. */
  void ensure(Progress progress) {
    if (client.get("/v1/models").toString().contains(COUNTING_MODEL)) {
      return;
    }
    progress.say("setting the neighbour up");
    client.apply(Map.of("neighbour.yaml", DEFINITIONS + wideView(WIDE_VIEW)));
    SetUp.awaitBackfill(client);
    stream(BUSY_CARD, 1_000_000);
    stream(USUAL_CARD, 20_000);
    promote(
        client,
        TEAM,
        SLOW_MODEL,
        """
        features: ['bench_neighbour_asked@v1:a', 'bench_neighbour_asked@v1:b']
        model: {kind: onnx, file: slow.onnx}
        """,
        Map.of("artifact", slowGraph()));
    promote(
        client,
        TEAM,
        COUNTING_MODEL,
        """
        features: ['bench_neighbour_merchants@v1:month']
        model: {kind: linear, weights: [1], missing: 0}
        """,
        Map.of());
  }

  /** An item of {@code views}, each of whose features has a filter of its own. */
  static String wideView(String name) {
    return IntStream.range(0, WIDE_FEATURES)
        .mapToObj("f%1$d: {agg: sum, of: amount, where: 'amount > %1$d', window: 30d}"::formatted)
        .collect(
            Collectors.joining(
                ", ",
                "  - {name: %s, version: 1, team: %s, source: %s, features: {"
                    .formatted(name, TEAM, SOURCE),
                "}}\n"));
  }

  private void stream(String card, int events) {
    Stager out =
        new Stager(
            rows -> client.write(SOURCE, rows),
            List.of(new Field("merchant", FieldType.STRING), new Field("amount", FieldType.LONG)));
    long start = Clock.now() - HISTORY;
    for (int i = 0; i < events; i++) {
      out.add(
          out.newRow()
              .entity(EntityKey.of(card))
              .time(start + i * (HISTORY / events))
              .id(i)
              .setString(0, "merchant-" + i)
              .set(1, i % WIDE_FEATURES));
    }
    out.flush();
  }

  static void promote(
      FurrowClient client, String team, String model, String manifest, Map<String, ?> files) {
    Map<String, Object> body = new HashMap<>(files);
    body.put("text", "name: %s\nteam: %s\n%s".formatted(model, team, manifest));
    int version = client.post("/v1/models", body).path("version").asInt();
    client.post(
        "/v1/models/" + model + "/versions/" + version + "/gate-results",
        Map.of("check", Definitions.GATE_CHECK, "passed", true, "evidence", "furrow bench"));
    client.promote(model, Promotion.of(version));
  }

  /** It fills a table of x by y floats, and adds them up. */
  private static byte[] slowGraph() {
    try (InputStream in = NeighbourSetUp.class.getResourceAsStream("slow.onnx")) {
      return Objects.requireNonNull(in).readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
