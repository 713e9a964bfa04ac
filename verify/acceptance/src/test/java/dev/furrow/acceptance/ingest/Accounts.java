package dev.furrow.acceptance.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Promotion;
import dev.furrow.client.ReadRequest;
import dev.furrow.client.Reading;
import dev.furrow.client.Score;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;
import tools.jackson.databind.JsonNode;

/** A source of account events with a count and a sum over it, for tests of what brings rows in. */
final class Accounts implements AutoCloseable {
  record Event(int borrower, long id, long time, long cents) {
    String json() {
      return "{\"borrower\":%d,\"id\":%d,\"at\":\"%s\",\"amount\":%s}"
          .formatted(borrower, id, Times.format(time), BigDecimal.valueOf(cents, 2));
    }
  }

  record Totals(long count, long cents) {
    static Totals of(Collection<Event> events) {
      return new Totals(events.size(), events.stream().mapToLong(Event::cents).sum());
    }
  }

  final FurrowClient client;
  final String name;
  private final long completeFrom = Times.wallClock() - 2 * Times.DAY;

  /** {@code stream} is the source's YAML for its watermark and topic, on one line. */
  Accounts(TestCluster cluster, String name, String stream) {
    this.client =
        FurrowClient.connect(String.join(",", cluster.nodes().urls()), cluster.nodes().token());
    this.name = name;
    define(stream);
    eventually()
        .untilAsserted(() -> assertThat(client.get("/v1/backfills").path("pending")).isEmpty());
  }

  /** Polls through failovers. The limit only ends a test that would hang. */
  static ConditionFactory eventually() {
    return await()
        .atMost(Duration.ofSeconds(90))
        .pollDelay(Duration.ZERO)
        .ignoreExceptionsInstanceOf(FurrowException.class);
  }

  static Body lines(Collection<Event> events) {
    return lines(events.stream().map(Event::json).collect(Collectors.joining("\n")));
  }

  static Body lines(String text) {
    return Body.jsonLines(text.getBytes(UTF_8));
  }

  void define(String stream) {
    define("decimal(2)", stream);
  }

  void define(String amount, String stream) {
    client.apply(
        Map.of(
            "accounts.yaml",
            """
            sources:
              - {name: NAME, team: cards, entity: borrower, id: id, time: at,
                 fields: {amount: %s}, complete_from: %s, %s}
            views:
              - name: NAME_totals
                version: 1
                team: cards
                source: NAME
                features:
                  events: {agg: count, window: 1d}
                  total: {agg: sum, of: amount, window: 1d}
            gates:
              - {model: NAME_strict, team: cards, checks: {recorded: [load_test]}}
              - {model: NAME_tolerant, team: cards, checks: {recorded: [load_test]}}
            """
                .replace("NAME", name)
                .formatted(amount, Times.format(completeFrom), stream)));
  }

  /** Registers the model "strict", or "tolerant", which accepts 30 minutes of lag. */
  void register(String model) {
    client.register(
        "{name: %s_%s, team: cards, features: ['%s'], %s model: {kind: linear, bias: 0, weights: [1], missing: 0}}"
            .formatted(
                name,
                model,
                features().getLast(),
                model.equals("strict") ? "" : "tolerate_lag: 30m,"));
    client.post(
        "/v1/models/%s_%s/versions/1/gate-results".formatted(name, model),
        Map.of("check", "load_test", "passed", true, "evidence", "none needed"));
  }

  void promote(String model) {
    client.promote(name + "_" + model, Promotion.of(1));
  }

  Score score(String model, int borrower) {
    return client.score(ScoreRequest.of(name + "_" + model, EntityKey.of(borrower)).withFeatures());
  }

  ReadRequest reading(int borrower) {
    return ReadRequest.of(EntityKey.of(borrower), features());
  }

  Totals totals(int borrower) {
    return totals(client.read(reading(borrower)));
  }

  /** The sum over borrowers 0 to {@code borrowers - 1}. */
  Totals totalsOfAll(int borrowers) {
    List<Totals> each =
        Futures.awaitAll(
                IntStream.range(0, borrowers)
                    .mapToObj(this::reading)
                    .map(client::readAsync)
                    .toList())
            .stream()
            .map(Accounts::totals)
            .toList();
    return new Totals(
        each.stream().mapToLong(Totals::count).sum(), each.stream().mapToLong(Totals::cents).sum());
  }

  static Totals totals(Reading reading) {
    assertThat(reading.values()).allMatch(value -> value.status() == Reading.Status.PRESENT);
    return new Totals(
        reading.values().getFirst().value().asLong(),
        reading.values().getLast().value().decimalValue().movePointRight(2).longValueExact());
  }

  void awaitTotals(int borrowers, Collection<Event> events) {
    eventually()
        .untilAsserted(() -> assertThat(totalsOfAll(borrowers)).isEqualTo(Totals.of(events)));
  }

  JsonNode table() {
    return client.get("/v1/tables/" + name);
  }

  long watermark() {
    return Times.parse(table().path("watermark").asString(""));
  }

  void awaitWatermark(long time) {
    eventually().untilAsserted(() -> assertThat(watermark()).isEqualTo(time));
  }

  void awaitCaughtUp() {
    long moment = Times.wallClock();
    eventually().pollInterval(Duration.ofMillis(5)).until(() -> watermark() > moment);
  }

  /** The gap must be there by the time that the stream looks fresh. */
  void assertGapOnceCaughtUp() {
    awaitCaughtUp();
    assertThat(client.read(reading(0)).values())
        .allMatch(value -> value.status() == Reading.Status.NOT_AVAILABLE);
  }

  /** Likewise borrower 0's mark. */
  void assertMarkOnceCaughtUp() {
    awaitCaughtUp();
    assertThat(client.read(reading(0)).values()).allMatch(Reading.Value::degraded);
  }

  JsonNode rejects() {
    return client.get("/v1/rejects?target=" + name).path("rejects");
  }

  JsonNode replay() {
    return client.post("/v1/rejects/replay", Map.of("target", name));
  }

  JsonNode replayOverwriting() {
    return client.post("/v1/rejects/replay", Map.of("target", name, "overwrite", true));
  }

  JsonNode discard() {
    return client.post("/v1/rejects/discard", Map.of("target", name));
  }

  JsonNode gaps() {
    return client.get("/v1/gaps?target=" + name).path("gaps");
  }

  /** Those of borrowers 0 to {@code borrowers - 1} whose values are degraded. */
  List<Integer> marked(int borrowers) {
    return IntStream.range(0, borrowers)
        .filter(
            borrower ->
                client.read(reading(borrower)).values().stream().anyMatch(Reading.Value::degraded))
        .boxed()
        .toList();
  }

  void awaitProblem(String text) {
    eventually()
        .untilAsserted(() -> assertThat(table().at("/kafka/problems").toString()).contains(text));
  }

  /** The cluster's newest instant. */
  long now() {
    return client.read(reading(0)).asOf();
  }

  private List<String> features() {
    return List.of(name + "_totals@v1:events", name + "_totals@v1:total");
  }

  @Override
  public void close() {
    client.close();
  }
}
