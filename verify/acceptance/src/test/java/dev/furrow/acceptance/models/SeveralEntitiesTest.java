package dev.furrow.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.acceptance.Owner;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Promotion;
import dev.furrow.client.ReadRequest;
import dev.furrow.client.Reading;
import dev.furrow.client.Request;
import dev.furrow.client.Rollback;
import dev.furrow.client.Score;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Models and reads over several entity types. Each shard has one copy, so most keys are remote. */
class SeveralEntitiesTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      TestCluster.of(
          LocalCluster.Options.defaults().nodes(3).copies(1).jvmOptions(List.of("-Xmx1g")));

  private record Served(int card, Integer merchant, Score answer) {}

  private static final List<Served> SERVED = new ArrayList<>();

  private static Owner owner;
  private static FurrowClient client;
  private static Cards cards;

  @BeforeAll
  static void scoreWhileRowsChange() {
    owner = Owner.of(CLUSTER);
    client = owner.client();
    cards = new Cards(client);
    owner.apply(Cards.DEFINITIONS);
    owner.promote("fraud", Cards.MANIFEST);
    owner.promote(
        "side",
        """
        features: [{name: f0, ref: "card@v1:sum"}, {name: f1, ref: "shop@v1:sum"}]
        model: {kind: external}
        """);
    Random random = new Random(37);
    for (int round = 0; round < 30; round++) {
      cards.write(random);
      for (int i = 0; i < 10; i++) {
        int card = random.nextInt(Cards.KEYS);
        Integer merchant = i == 0 ? null : Integer.valueOf(random.nextInt(Cards.KEYS));
        SERVED.add(new Served(card, merchant, client.score(request("fraud", card, merchant))));
      }
    }
    Object all = Map.of("model", "fraud", "limit", 1000);
    List<String> ids = SERVED.stream().map(one -> one.answer().decisionId()).toList();
    await()
        .untilAsserted(
            () ->
                assertThat(client.post("/v1/decisions/search", all).findValuesAsString("id"))
                    .containsAll(ids));
  }

  @AfterAll
  static void disconnect() {
    client.close();
  }

  private static ScoreRequest request(String model, int card, Integer merchant) {
    return ScoreRequest.of(model, EntityKey.of(card))
        .withEntity("merchant_id", keyOf(merchant))
        .withFeatures();
  }

  private static EntityKey keyOf(Integer number) {
    return number == null ? null : EntityKey.of(number);
  }

  private static List<Long> longs(Stream<JsonNode> values) {
    return values.map(value -> value == null || value.isNull() ? null : value.asLong()).toList();
  }

  private static List<Long> expected(Served one) {
    return cards.expected(one.card(), one.merchant(), one.answer().asOf(), one.answer().asOf());
  }

  @Test
  void everyScoreAndItsReplayEqualTheNaiveModel() {
    for (Served one : SERVED) {
      assertThat(longs(one.answer().features().valueStream())).isEqualTo(expected(one));
      Score replay =
          client.score(request("fraud", one.card(), one.merchant()).replaying(one.answer().asOf()));
      assertThat(replay.features()).isEqualTo(one.answer().features());
      assertThat(replay.score()).isEqualTo(one.answer().score());
    }
    assertThat(SERVED).anyMatch(one -> !expected(one).contains(null));
  }

  @Test
  void aWritersNextScoreSeesItsRowOfAnotherEntity() {
    for (int sales = 1; sales <= 20; sales++) {
      String at = Times.format(Times.wallClock() - Times.MINUTE);
      Object sale =
          Map.of("id", "own" + sales, "at", at, "merchant_id", 500, "amount", 1, "kind", "k0");
      client.write("by_shop", Body.json(sale));

      assertThat(scoreOnTheSide(sales, 500).features().get("f1").asLong()).isEqualTo(sales);
    }
  }

  @Test
  void aBusyMerchantIsEvaluatedOnceATickAndAskedForOnceByEachNode() {
    scoreOnTheSide(0, 501);
    double evaluations = metric("furrow_part_evaluations_total");
    double calls = metric("furrow_part_calls_total");

    long ticks =
        IntStream.range(0, 300)
            .mapToLong(card -> scoreOnTheSide(card, 501).asOf())
            .distinct()
            .count();

    // A node that hears two ticks at once shares nothing at the first.
    assertThat(metric("furrow_part_evaluations_total") - evaluations).isBetween(1.0, 2.0 * ticks);
    assertThat(metric("furrow_part_calls_total") - calls).isBetween(1.0, 4.0 * ticks);
  }

  /** With a model of its own, since other tests count the decisions of `fraud`. */
  private static Score scoreOnTheSide(int card, int merchant) {
    return client.score(request("side", card, merchant));
  }

  private static double metric(String name) {
    return CLUSTER.nodes().urls().stream()
        .flatMap(url -> client.send(Request.get("/metrics").onlyTo(URI.create(url))).text().lines())
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .sum();
  }

  @Test
  void readsAtAnyPairOfTimesEqualTheNaiveModel() {
    Random random = new Random(1);
    for (Served one : SERVED) {
      // Between writes, since an acknowledgement only bounds when each shard accepted its rows.
      long asOf = SERVED.get(random.nextInt(SERVED.size())).answer().asOf();
      long time = asOf - random.nextLong(3 * Times.DAY);
      Reading reading =
          client.read(
              ReadRequest.of(EntityKey.of(one.card()), Cards.REFS)
                  .withEntity("merchant_id", keyOf(one.merchant()))
                  .withEventTime(time)
                  .withAsOf(asOf));
      assertThat(longs(reading.values().stream().map(Reading.Value::value)))
          .isEqualTo(
              cards.expected(one.card(), one.merchant(), time, asOf).subList(0, Cards.REFS.size()));
      assertThat(reading.values())
          .allMatch(
              value ->
                  value.status()
                      == (value.value().isNull()
                          ? Reading.Status.MISSING
                          : Reading.Status.PRESENT));
    }
  }

  @Test
  void aTrainingSetOfLabelsAsPandasSavesThemEqualsServing() throws IOException {
    CLUSTER
        .cli()
        .write(
            "labels.csv",
            SERVED.stream()
                .map(
                    one ->
                        "%d,%s,%s\n"
                            .formatted(
                                one.card(),
                                one.merchant() == null ? "" : one.merchant() + ".0",
                                Times.format(one.answer().asOf())))
                .collect(Collectors.joining("", "card_id,merchant_id,event_time\n", "")));
    assertThat(train("labels.csv").stream().map(SeveralEntitiesTest::featuresOf))
        .containsExactlyElementsOf(SERVED.stream().map(SeveralEntitiesTest::expected).toList());

    CLUSTER.cli().write("few.csv", "card_id,event_time\n1,2026-01-01T00:00:00Z\n");
    assertThat(
            CLUSTER
                .cli()
                .refusal(
                    "training-set",
                    "few.csv",
                    "--model",
                    "fraud",
                    "--version",
                    1,
                    "--out",
                    "few.jsonl"))
        .contains("there is no column merchant_id");
  }

  @Test
  void decisionsBecomeLabelsWithAColumnForEachType() throws IOException {
    CLUSTER.cli().text("decisions", "--model", "fraud", "--out", "decided.parquet");
    Map<String, JsonNode> rows =
        train("decided.parquet").stream()
            .collect(Collectors.toMap(row -> row.get("decision_id").asString(), row -> row));
    SERVED.forEach(
        one ->
            assertThat(featuresOf(rows.get(one.answer().decisionId()))).isEqualTo(expected(one)));
  }

  @Test
  void oneColumnOfTheLabelsMayBeAKeyAndAnInput() throws IOException {
    Served one = SERVED.getLast();
    Object label =
        Map.of(
            "card_id",
            one.card(),
            "merchant_id",
            one.merchant(),
            "event_time",
            Times.format(one.answer().asOf()));
    CLUSTER.cli().write("both.jsonl", Json.MAPPER.writeValueAsString(label));
    CLUSTER
        .cli()
        .text(
            "training-set",
            "both.jsonl",
            "--features",
            "f0=card@v1:sum,f1=shop@v1:sum,f2=mixed@v1:echo",
            "--out",
            "both-out.jsonl");
    assertThat(featuresOf(rowsOf("both-out.jsonl").getFirst()))
        .startsWith(expected(one).get(0), expected(one).get(1), (long) one.merchant());
  }

  @Test
  void aDraftGivesWhatApplyingItGivesAndStoresNothing() throws IOException {
    CLUSTER.cli().text("decisions", "--model", "fraud", "--out", "tried.parquet");
    String draft =
        """
        views:
          - {name: shop, version: 1, team: cards, source: by_shop, features: {tried: {agg: sum, of: %1$s, window: 2d}}}
          - {name: conduct, version: 2, team: cards, source: by_borrower, features: {tried: {agg: sum, of: %1$s, window: 2d}}}
          - {name: own, version: 1, team: cards, source: by_card, features: {tried: {agg: sum, of: %1$s, window: 2d}}}
          - {name: linked, version: 1, team: cards, uses: {x: {ref: "conduct@v2:tried", via: "cards@v1:owner_id"}}, features: {tried: {expr: x}}}
        """;
    String command =
        "training-set tried.parquet --out tried.jsonl --features f0=own@v1:tried,f1=shop@v1:tried,f2=pair@v1:sum,f3=linked@v1:tried";
    for (int factor : List.of(2, 3)) {
      CLUSTER.cli().write("draft.yaml", draft.formatted("amount * " + factor));
      CLUSTER.cli().text((Object[]) (command + " --definitions draft.yaml").split(" "));
      Map<String, JsonNode> rows =
          rowsOf("tried.jsonl").stream()
              .collect(Collectors.toMap(row -> row.get("decision_id").asString(), row -> row));
      for (Served one : SERVED) {
        List<Long> applied = expected(one);
        for (int column : List.of(0, 1, 3)) {
          assertThat(featuresOf(rows.get(one.answer().decisionId())).get(column))
              .isEqualTo(
                  applied.get(column) == null ? null : (Long) (factor * applied.get(column)));
        }
      }
    }
    List<JsonNode> tried = rowsOf("tried.jsonl");
    assertThat(client.get("/v1/catalog").toString()).doesNotContain("tried");
    assertThat(CLUSTER.cli().refusal((Object[]) command.split(" "))).contains("own@v1");

    owner.apply(draft.formatted("amount * 3"));
    CLUSTER.cli().text((Object[]) command.split(" "));
    assertThat(rowsOf("tried.jsonl")).isEqualTo(tried);
  }

  private static List<JsonNode> train(String labels) throws IOException {
    CLUSTER
        .cli()
        .text(
            "training-set", labels, "--model", "fraud", "--version", 1, "--out", labels + ".jsonl");
    return rowsOf(labels + ".jsonl");
  }

  private static List<JsonNode> rowsOf(String file) throws IOException {
    return Files.readAllLines(CLUSTER.dir().resolve(file)).stream()
        .map(Json.MAPPER::readTree)
        .toList();
  }

  private static List<Long> featuresOf(JsonNode row) {
    return longs(IntStream.range(0, 8).mapToObj(i -> row.get("f" + i)));
  }

  @Test
  void anExplanationReplaysEveryKeyAndShowsItsRows() {
    Served one =
        SERVED.stream().filter(any -> !expected(any).contains(null)).findFirst().orElseThrow();
    JsonNode why = client.get("/v1/decisions/" + one.answer().decisionId());

    assertThat(why.get("reproduced").asBoolean()).isTrue();
    assertThat(why.at("/decision/entities/merchant_id").asInt()).isEqualTo(one.merchant());
    assertThat(longs(why.get("features").valueStream().map(line -> line.at("/then/value"))))
        .isEqualTo(expected(one));
    assertThat(longs(why.get("features").valueStream().map(line -> line.at("/corrected/value"))))
        .isEqualTo(cards.expected(one.card(), one.merchant(), one.answer().asOf(), Times.NEVER))
        .isNotEqualTo(expected(one));
    JsonNode linked =
        why.get("rows")
            .valueStream()
            .filter(rows -> rows.path("whose").has("via") && !rows.path("whose").has("ago"))
            .findFirst()
            .orElseThrow();
    assertThat(linked.get("seen").findValues("amount").stream().mapToLong(JsonNode::asLong).sum())
        .isEqualTo(expected(one).get(3));
    assertThat(CLUSTER.cli().text("explain", one.answer().decisionId()))
        .contains("of by_shop (merchant_id " + one.merchant() + ")");
  }

  @Test
  void agoMovesTheEventTimeOfAnExpression() {
    Reading reading =
        client.read(ReadRequest.of(EntityKey.of(1), List.of("mixed@v1:at ago 3h", "mixed@v1:at")));
    assertThat(reading.values())
        .map(one -> Times.parse(one.value().asString()))
        .containsExactly(reading.eventTime() - 3 * Times.HOUR, reading.eventTime());
  }

  @Test
  void aRestrictedValueIsLoggedUnderItsOwnKey() {
    owner.apply(
        """
        views: [{name: secret, version: 1, team: cards, readers: [risk], source: by_shop,
                 features: {n: {agg: count, window: 1d}}}]
        """);
    client.read(
        ReadRequest.of(EntityKey.of(1), List.of("card@v1:sum", "secret@v1:n"))
            .withEntity("merchant_id", EntityKey.of(77)));
    await()
        .untilAsserted(
            () ->
                assertThat(client.post("/v1/disclosures/search", Map.of("entity", 77)).toString())
                    .contains("secret@v1"));
  }

  @Test
  void aKeyThatIsLeftOutOrContradictedIsRefused() {
    ScoreRequest bare = ScoreRequest.of("fraud", EntityKey.of(1));
    assertBad(() -> client.score(bare), "entities lacks the key of merchant_id");
    assertBad(
        () -> client.score(request("fraud", 1, 1).withEntity("card_id", EntityKey.of(2))),
        "entity is the key of card_id");
    assertBad(
        () -> client.read(ReadRequest.of(EntityKey.of(1), List.of("pair@v1:sum"))),
        "lacks the key of merchant_id");
  }

  private static void assertBad(ThrowingCallable call, String message) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            FurrowException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_INPUT))
        .hasMessageContaining(message);
  }

  @Test
  void theCommandLineAndOtherProtocolsTakeTheKeys() {
    Score own = client.score(request("fraud", 1, 2));
    assertThat(
            CLUSTER
                .cli()
                .json("score", "fraud", 1, "--entity", "merchant_id=2")
                .get("score")
                .asDouble())
        .isEqualTo(own.score());
    assertThat(
            CLUSTER
                .cli()
                .json("read", 1, "pair@v1:sum", "--entity", "merchant_id=null")
                .at("/values/0/status")
                .asString())
        .isEqualTo("missing");
    assertThat(CLUSTER.cli().json("history", 1, "by_pair", "--entity", "merchant_id=2").get("rows"))
        .isNotEmpty()
        .isEqualTo(client.post("/v1/history", Map.of("entity", "1|2")).get("rows"));

    Object tensors =
        List.of(
            Map.of("name", "entity", "data", List.of(1)),
            Map.of("name", "merchant_id", "data", List.of(2)));
    assertThat(
            client
                .post("/v2/models/fraud/infer", Map.of("inputs", tensors))
                .at("/outputs/0/data/0")
                .asDouble())
        .isEqualTo(own.score());
    assertThat(client.get("/v2/models/fraud").get("inputs").findValuesAsString("name"))
        .containsExactly("entity", "merchant_id");

    Object keys = Map.of("card_id", List.of(1), "merchant_id", List.of(2));
    for (Object lookup :
        List.of(
            Map.of("entities", keys, "feature_service", "fraud"),
            Map.of(
                "entities",
                keys,
                "features",
                List.of("card:sum", "shop:sum"),
                "full_feature_names",
                true))) {
      JsonNode answer = client.post("/get-online-features", lookup);
      assertThat(longs(answer.get("results").valueStream().map(column -> column.at("/values/0"))))
          .startsWith(1L, 2L, own.features().get("f0").asLong(), own.features().get("f1").asLong());
    }
  }

  @Test
  void theSubjectNamesTheEntityAndKeepsTheDecision() {
    String features =
        "features: ['card@v1:sum', 'shop@v1:sum']\nmodel: {kind: linear, weights: [0, 1]}";
    owner.promote("shops", "subject: merchant_id\n" + features);
    Object request = Map.of("entity", 2, "entities", Map.of("card_id", 1), "durable", true);
    JsonNode answer = client.post("/v1/models/shops/score", request);
    long asOf = Times.parse(answer.get("as_of").asString());

    assertThat(answer.get("score").asDouble())
        .isEqualTo((double) cards.expected(1, 2, asOf, asOf).get(1));
    assertThat(
            client
                .post("/v1/decisions/search", Map.of("entity", 2, "entity_type", "merchant_id"))
                .get("decisions")
                .findValuesAsString("model"))
        .containsExactly("shops");
    assertThat(
            client
                .score(
                    ScoreRequest.of("shops", EntityKey.of(99))
                        .withEntity("card_id", EntityKey.of(1)))
                .unknownEntity())
        .isTrue();
    int ofCards = owner.registerApproved("shops", features);
    assertThatThrownBy(() -> client.promote("shops", Promotion.of(ofCards)))
        .hasMessageContaining("keys of merchant_id for keys of card_id");
  }

  @Test
  void aMoveToAVersionThatNeedsAKeyWhichCallersDoNotSendIsRefused() {
    String both =
        "features: ['card@v1:sum', 'shop@v1:sum']\nmodel: {kind: linear, weights: [1, 1]}";
    owner.promote("moving", both);
    owner.promote("moving", ModelFixture.model("card@v1:sum"));
    client.score(ScoreRequest.of("moving", EntityKey.of(1)));

    int third = owner.registerApproved("moving", both);
    assertThatThrownBy(() -> client.promote("moving", Promotion.of(third)))
        .hasMessageContaining("lacks the key of merchant_id");
    assertThatThrownBy(() -> client.rollback("moving", Rollback.toPrevious()))
        .hasMessageContaining("lacks the key of merchant_id");

    owner.promote("ready", both);
    owner.promote("ready", ModelFixture.model("card@v1:sum"));
    client.score(request("ready", 1, 2));
    client.rollback("ready", Rollback.toPrevious());
    await().until(() -> client.score(request("ready", 1, 2)).version() == 1);
  }

  @Test
  void aGateMeasuresAHoldoutAndLiveTrafficWithTheirKeys() {
    owner.apply(
        """
        gates:
          - {model: fraud, team: cards, holdout: {min_entities: 5, min_each: 1},
             checks: {rmse: {max: 0.000001}, shadow: {min_requests: 100, max_shift: 0.000001}}}
        """);
    int version = client.register("name: fraud\nteam: cards\n" + Cards.MANIFEST);
    CLUSTER
        .cli()
        .write(
            "holdout.csv",
            SERVED.stream()
                .map(
                    one ->
                        "%d,%s,%s,%s\n"
                            .formatted(
                                one.card(),
                                Objects.toString(one.merchant(), ""),
                                Times.format(one.answer().asOf()),
                                one.answer().score()))
                .collect(Collectors.joining("", "card_id,merchant_id,event_time,label\n", "")));
    assertThat(
            CLUSTER
                .cli()
                .json("gate", "run", "fraud", version, "--holdout", "holdout.csv")
                .get("results"))
        .hasSize(2)
        .allMatch(result -> result.get("passed").asBoolean());
  }

  @Test
  void anotherEntitysLagOrMissingHistoryRefusesTheWhole() {
    long start = Times.wallClock();
    owner.apply(
        """
        sources: [{name: logins, team: cards, entity: device_id, id: id, time: at, watermark: event_time,
                   complete_from: '%s', fields: {card: long}}]
        views: [{name: device, version: 1, team: cards, source: logins,
                 features: {n: {agg: count, window: 1d}, card: {agg: last, of: card, window: 9d}}}]
        """
            .formatted(Times.format(start - 3 * Times.DAY)));
    client.heartbeat("logins", start - Times.HOUR);
    Function<String, ReadRequest> read =
        ref ->
            ReadRequest.of(EntityKey.of(1), List.of("card@v1:sum", ref))
                .withEntity("device_id", EntityKey.of(3));
    assertThat(client.read(read.apply("device@v1:n")).lagMs()).isGreaterThan(3_000_000);
    assertThat(client.read(read.apply("device@v1:n ago 1d")).lagMs()).isGreaterThan(3_000_000);
    for (String ref : List.of("device@v1:n ago 3d", "card@v1:sum via device@v1:card")) {
      assertThat(client.read(read.apply(ref)).get(ref).status())
          .isEqualTo(Reading.Status.NOT_AVAILABLE);
    }

    String model =
        "features: ['card@v1:sum', {ref: 'device@v1:n', ago: %s}]\ntolerate_lag: 3s\nmodel: {kind: external}";
    assertThatThrownBy(() -> owner.promote("devices", model.formatted("3d")))
        .hasMessageContaining("device@v1:n ago 3d is not complete");
    int version = owner.registerApproved("devices", model.formatted("1ms"));
    await()
        .ignoreExceptions()
        .until(
            () -> {
              client.heartbeat("logins", Times.wallClock());
              return client.promote("devices", Promotion.of(version)) != null;
            });
    ScoreRequest request = ScoreRequest.of("devices", EntityKey.of(1));
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThatThrownBy(
                        () -> client.score(request.withEntity("device_id", EntityKey.of(3))))
                    .hasMessageContaining("logins is"));
    assertThat(
            client
                .score(request.withEntity("device_id", null))
                .features()
                .get("device@v1:n ago 1ms")
                .isNull())
        .isTrue();
  }

  @Test
  void aScoreWhoseOwnFeedIsStaleAsksForNoParts() {
    owner.apply(
        """
        sources:
          - {name: taps, team: cards, entity: phone_id, id: id, time: at, watermark: event_time,
             complete_from: '%1$s', fields: {n: long}}
          - {name: pings, team: cards, entity: mast_id, id: id, time: at, watermark: event_time,
             complete_from: '%1$s', fields: {n: long}}
        views:
          - {name: phone, version: 1, team: cards, source: taps, features: {n: {agg: count, window: 1d}}}
          - {name: mast, version: 1, team: cards, source: pings, features: {n: {agg: count, window: 1d}}}
        """
            .formatted(Times.format(Times.wallClock() - 3 * Times.DAY)));
    int version =
        owner.registerApproved(
            "phones", "features: ['phone@v1:n', 'mast@v1:n']\nmodel: {kind: external}");
    await()
        .ignoreExceptions()
        .until(
            () -> {
              client.heartbeat("pings", Times.wallClock() - Times.SECOND);
              client.heartbeat("taps", Times.wallClock());
              return client.promote("phones", Promotion.of(version)) != null;
            });
    EntityKey one = EntityKey.of(1);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> client.read(ReadRequest.of(one, List.of("phone@v1:n"))).lagMs() > 6_000);

    // The part's feed is further behind, so an answer from it would have been named.
    await()
        .untilAsserted(
            () ->
                assertThatThrownBy(
                        () ->
                            client.score(ScoreRequest.of("phones", one).withEntity("mast_id", one)))
                    .hasMessageContaining("taps is"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {ref: "card@v1:sum", via: "cards@v1:nobody"}       | there is no feature cards@v1:nobody
          {ref: "pair@v1:sum", via: "cards@v1:owner_id"}     | `via` gives only one
          {ref: "mixed@v1:all", via: "cards@v1:owner_id"}    | only one hop
          {ref: "card@v1:sum", via: "mixed@v1:echo"}         | uses no input
          {ref: "card@v1:sum", via: "mixed@v1:all"}          | a feature of one entity
          {ref: "card@v1:sum", categories: [a]}              | `categories` is for a string
          {ref: "shop@v1:kind", categories: [a, a]}          | appears twice
          {ref: "shop@v1:kind", categories: ["1.0", 7995.0]} | write 7995 for that number
          {ref: "card@v1:sum", ago: -1d}                     | is not a duration
          """)
  void anEntryThatCannotBeReadIsNotRegistered(String entry, String message) {
    assertBad(
        () ->
            client.register(
                "{name: bad, team: cards, features: [%s], model: {kind: external}}"
                    .formatted(entry)),
        message);
  }
}
