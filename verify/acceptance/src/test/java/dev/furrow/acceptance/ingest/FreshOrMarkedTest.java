package dev.furrow.acceptance.ingest;

import static dev.furrow.acceptance.ingest.Payments.BORROWER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.furrow.acceptance.Cli;
import dev.furrow.acceptance.Owner;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Promotion;
import dev.furrow.client.ReadRequest;
import dev.furrow.client.Reading;
import dev.furrow.client.Request;
import dev.furrow.client.Score;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Feeds that are behind, or that lack a column, as scores, reads and training rows show them. */
class FreshOrMarkedTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);

  private static final long NOW = Times.wallClock();

  private static FurrowClient client;
  private static Cli cli;

  @BeforeAll
  static void connect() {
    client = FurrowClient.connect(CLUSTER.nodes().urls().getFirst(), CLUSTER.nodes().token());
    cli = CLUSTER.cli();
  }

  @AfterAll
  static void disconnect() {
    client.close();
  }

  @Test
  void aBatchViewThatWasLastLoadedWeeksAgoIsDegradedUntilItsNextLoad() {
    long end = NOW - 21 * Times.DAY;
    String amount = servedBatchView("idle", end);

    Score score = client.score(ScoreRequest.of("idle", BORROWER));
    assertThat(score.degraded()).isTrue();
    assertThat(score.lagMs()).isGreaterThan(21 * Times.DAY / Times.MILLISECOND);
    assertThat(read(amount).degraded()).isTrue();
    assertThat(feastLookup(List.of(1), amount, "idle:is_degraded").at("/results/2/values"))
        .hasToString("[true]");
    assertThat(train(amount, score.asOf()).path("degraded_rows").asInt()).isOne();

    publish(LoadRequest.load("idle@v1", new TimeRange(end, NOW)), Payments.events(0, 1, end));
    assertThat(train(amount, read(amount).asOf()).path("degraded_rows").asInt()).isZero();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !client.score(ScoreRequest.of("idle", BORROWER)).degraded());
    assertThat(client.score(ScoreRequest.of("idle", BORROWER).replaying(score.asOf())).degraded())
        .isTrue();
  }

  @Test
  void aStoppedBatchViewLagsFromItsStop() {
    String amount = servedBatchView("stopped", NOW);
    client.post("/v1/views/stopped@v1/stop", Map.of("force", true));
    long stopped = read(amount).asOf();

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> read(amount).asOf() > stopped + 5 * Times.SECOND);
    assertThatThrownBy(() -> client.score(ScoreRequest.of("stopped", BORROWER)))
        .hasMessageContainingAll("stopped@v1 is", "behind");
    assertThat(train(amount, read(amount).asOf()).path("stale_rows").asInt()).isOne();
  }

  @Test
  void aReadOfTheNewestInstantSaysHowFarItsStreamIsBehind() {
    long watermark = NOW - 20 * Times.MINUTE;
    String count = stalledSource("behind", watermark).count();
    ReadRequest request = ReadRequest.of(BORROWER, List.of(count));

    Reading present = client.read(request);
    assertThat(present.degraded()).isTrue();
    assertThat(present.lagMs()).isGreaterThan(20 * 60_000);
    assertThat(client.read(request.withEventTime(NOW)).degraded()).isTrue();
    assertThat(client.read(request.withEventTime(watermark - Times.MINUTE)).lagMs())
        .isGreaterThan(20 * 60_000);
    assertThat(client.read(request.withAsOf(present.asOf())).lagMs()).isNull();
    assertThat(feastLookup(count).at("/error/code").asString()).isEqualTo("stale");
  }

  /** That client drops the metadata, so only an error or a value's status reaches its caller. */
  @Test
  void aFeastLookupAcrossAnAcceptedGapDoesNotPassForAPlainOne() {
    JsonNode answer = feastLookup(viewWithAHole("holed"));

    assertThat(answer.at("/error/code").asString("")).as("%s", answer).isEqualTo("refused");
    assertThat(answer.at("/error/message").asString()).contains("is_degraded");
  }

  @Test
  void aFeastLookupCanAskForTheMark() {
    String amount = viewWithAHole("asked");

    JsonNode marked = feastLookup(List.of(1, 2), "asked:is_degraded", amount);
    assertThat(marked.at("/metadata/feature_names"))
        .hasToString("[\"borrower\",\"is_degraded\",\"amount\"]");
    assertThat(marked.at("/results/1/values")).hasToString("[true,false]");
    assertThat(marked.at("/results/2/statuses")).hasToString("[\"PRESENT\",\"PRESENT\"]");
  }

  /** Gives its feature, which is degraded for borrower 1 and whole for borrower 2. */
  private String viewWithAHole(String name) {
    apply(batchView(name));
    TimeRange first = new TimeRange(NOW - 3 * Times.DAY, NOW - 2 * Times.DAY);
    publish(LoadRequest.load(name + "@v1", first), Payments.events(0, 1, first.from()));
    Map<String, Object> other = Map.of("borrower", 2, "at", Times.format(NOW - 1), "amount", 5);
    publish(
        LoadRequest.load(name + "@v1", new TimeRange(NOW - Times.DAY, NOW)),
        Body.json(List.of(other)));
    assertThat(client.get("/v1/gaps?target=" + name + "@v1").at("/gaps/0/status").asString())
        .isEqualTo("accepted");
    String amount = name + "@v1:amount";
    await().atMost(Duration.ofMinutes(1)).until(() -> read(amount).get(amount).degraded());
    return amount;
  }

  @Test
  void aHoldersGapExcusesNoFaultOfThePromotedVersion() {
    servedBatchView("gapped", NOW);
    String whole = servedBatchView("whole", NOW);
    refuseUnknownKeyForAGap("gapped");
    Owner owner = new Owner(client);
    String sound =
        "features: ['%s']\nmodel: {kind: linear, weights: [1], missing: 0}".formatted(whole);
    int strict = owner.registerApproved("gapped", sound + "\nunknown_entity: refuse");

    assertThatThrownBy(() -> client.promote("gapped", Promotion.of(strict)))
        .hasMessageContaining("unknown_entity: refuse");
    owner.promote("gapped", sound);
  }

  @Test
  void aKeyThatBothVersionsWouldRefuseDoesNotBlockThePromotionOffAGap() {
    String strict =
        "features: ['%s']\nmodel: {kind: linear, weights: [1], missing: 0}\nunknown_entity: refuse";
    Owner owner = new Owner(client);
    owner.promote("mistyped", strict.formatted(servedBatchView("mistyped", NOW)));
    int sound = owner.registerApproved("mistyped", strict.formatted(servedBatchView("sound", NOW)));
    refuseUnknownKeyForAGap("mistyped");

    client.promote("mistyped", Promotion.of(sound));
  }

  private static void refuseUnknownKeyForAGap(String name) {
    TimeRange earlier = new TimeRange(NOW - 3 * Times.DAY, NOW - 2 * Times.DAY);
    publish(LoadRequest.load(name + "@v1", earlier), Payments.events(0, 1, earlier.from()));
    String gap = client.get("/v1/gaps?target=" + name + "@v1").at("/gaps/0/id").asString();
    client.post("/v1/gaps/" + gap + "/reopen", Map.of("reason", "the rows are lost"));
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> client.score(ScoreRequest.of(name, EntityKey.of(2))))
                    .hasMessageContaining("is not available"));
  }

  @Test
  void anImportOfAnOutageClearsStaleOnlyWhereTheValuesHaveItsRows() {
    long watermark = NOW - Times.HOUR;
    String served = stalledSource("outage", watermark).count();
    long label = read(served).asOf();
    apply(
        """
        views: [{name: later, version: 1, team: cards, source: outage,
                 features: {count: {agg: count, window: 30d}}}]
        """);
    long half = watermark + 30 * Times.MINUTE;

    importOutage(half, label + 1);
    assertThat(train("later@v1:count", label).path("stale_rows").asInt()).isOne();
    importOutage(watermark, half);
    assertThat(train("later@v1:count", label).path("stale_rows").asInt()).isZero();
    assertThat(train(served, label).path("stale_rows").asInt()).isOne();
  }

  @Test
  void noBatchMayLackAColumnThoughNothingReadsItYet() {
    apply(batchView("renamed"));
    TimeRange day = new TimeRange(NOW - Times.DAY, NOW);
    Map<String, Object> row = Map.of("borrower", 1, "at", Times.format(day.from()), "amt", 5);

    for (LoadRequest request :
        List.of(LoadRequest.load("renamed@v1", day), LoadRequest.patch("renamed@v1"))) {
      Load load = client.begin(request);
      assertThatThrownBy(() -> load.stage(Body.json(List.of(row))))
          .hasMessageContaining("does not name 'amount'");
    }
  }

  @Test
  void norMayItsLaterRowsRenameOne() {
    apply(batchView("halved"));
    TimeRange day = new TimeRange(NOW - Times.DAY, NOW);
    String at = Times.format(day.from());
    Map<String, Object> first = Map.of("borrower", 0, "at", at, "amount", 5);
    publish(
        LoadRequest.load("halved@v1", day),
        Body.json(List.of(first, Map.of("borrower", 1, "at", at, "amount", 5))));
    Body halfRenamed = Body.json(List.of(first, Map.of("borrower", 1, "at", at, "Amount", 6)));

    Throwable refusal = catchThrowable(() -> publish(LoadRequest.patch("halved@v1"), halfRenamed));

    assertThat(read("halved@v1:amount").values().getFirst().status())
        .as("the value after the patch that renames a field half-way")
        .isEqualTo(Reading.Status.PRESENT);
    assertThat(refusal).hasMessageContaining("row 2: the row does not name 'amount'");
  }

  private static void importOutage(long from, long to) {
    publish(
        LoadRequest.history("outage", new TimeRange(from, to), Duration.ZERO),
        Payments.events(0, 1, from));
  }

  private static Payments stalledSource(String name, long watermark) {
    Payments payments = new Payments(name);
    apply(payments.definition("event_time"));
    client.write(name, Payments.events(0, 1, watermark));
    client.post("/v1/sources/" + name + "/heartbeat", Map.of("time", Times.format(watermark)));
    return payments;
  }

  private static String batchView(String name) {
    return """
        views: [{name: %s, version: 1, team: cards, entity: borrower, time: at, features: {amount: long}}]
        gates: [{model: %s, team: cards, checks: {recorded: [review]}}]
        """
        .formatted(name, name);
  }

  /** Loads one day of it, and promotes a model of the same name. Returns its feature. */
  private static String servedBatchView(String name, long end) {
    apply(batchView(name));
    publish(
        LoadRequest.load(name + "@v1", new TimeRange(end - Times.DAY, end)),
        Payments.events(0, 1, end - Times.HOUR));
    String amount = name + "@v1:amount";
    client.register(
        "{name: %s, team: cards, features: ['%s'], model: {kind: linear, weights: [1], missing: 0}}"
            .formatted(name, amount));
    client.post(
        "/v1/models/%s/versions/1/gate-results".formatted(name),
        Map.of("check", "review", "passed", true, "evidence", "none needed"));
    if (end == NOW) {
      client.promote(name, Promotion.of(1));
      return amount;
    }
    // It must be current when it is promoted.
    Load recent = client.begin(LoadRequest.load(name + "@v1", new TimeRange(end, NOW)));
    recent.stage(Body.json(List.of(Map.of("borrower", 0, "at", Times.format(end), "amount", 1))));
    recent.publish();
    client.promote(name, Promotion.of(1));
    client.post("/v1/loads/" + recent.id() + "/revert", Map.of("reason", "a mistake"));
    return amount;
  }

  private static void apply(String yaml) {
    cli.write("definitions.yaml", yaml);
    cli.json("apply", "definitions.yaml");
  }

  private static void publish(LoadRequest request, Body rows) {
    Load load = client.begin(request);
    load.stage(rows);
    load.publish();
  }

  private static Reading read(String feature) {
    return client.read(ReadRequest.of(BORROWER, List.of(feature)));
  }

  private static JsonNode feastLookup(String feature) {
    return feastLookup(List.of(1), feature);
  }

  /** Names the node, since the client would otherwise retry a 503 until its time is up. */
  private static JsonNode feastLookup(List<Integer> borrowers, String... features) {
    Object feast = Map.of("features", List.of(features), "entities", Map.of("borrower", borrowers));
    Request lookup = Request.post("/get-online-features", Body.json(feast));
    return client.send(lookup.onlyTo(URI.create(CLUSTER.nodes().urls().getFirst()))).json();
  }

  private static JsonNode train(String feature, long label) {
    cli.write("labels.csv", "borrower,event_time\n1," + Times.format(label) + "\n");
    return cli.json("training-set", "labels.csv", "--features", feature, "--out", "set.jsonl");
  }
}
