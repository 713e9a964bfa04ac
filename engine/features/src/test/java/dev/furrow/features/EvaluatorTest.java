package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.core.Times.HOUR;
import static dev.furrow.features.Shard.START;
import static dev.furrow.features.Shard.shown;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.Json;
import dev.furrow.core.LoadState.Kind;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.core.JsonGenerator;

/** What a read means, case by case. These results are frozen. */
class EvaluatorTest {
  private static final String SOURCE =
      """
      sources:
        - {name: events, team: cards, entity: id, id: n, time: at, watermark: caught_up,
           complete_from: 2027-03-01T00:00:00Z, fields: {amount: decimal(2), kind: string%s}}
      """;

  private Shard shard;

  @BeforeEach
  void define(@TempDir Path folder) {
    shard = new Shard(folder);
    shard.define(
        SOURCE.formatted("")
            + """
            views:
              - name: spend
                version: 1
                team: cards
                source: events
                features:
                  hour: {agg: count, window: 1h}
                  day: {agg: sum, of: amount, window: 1d}
                  hopped: {agg: sum, of: amount, window: 1d, hop: 1d}
              - {name: bureau, version: 1, team: risk, entity: id, time: at, feed: batch,
                 ttl: 2d, max_lag: 36h, features: {score: long, grade: string}}
              - name: ratios
                version: 1
                team: cards
                uses: {spent: "spend@v1:day", score: "bureau@v1:score"}
                inputs: {requested: double}
                features:
                  burden: {expr: "requested / (spent + 1.0)"}
                  band: {expr: "score >= 700 ? 'prime' : 'other'"}
            """);
  }

  @AfterEach
  void close() {
    shard.close();
  }

  @Test
  void everyAggregateOverSomeEventsAndOverNone() {
    List<String> aggs =
        List.of(
            "count",
            "sum",
            "avg",
            "min",
            "max",
            "first",
            "last",
            "variance",
            "stddev",
            "count_distinct");
    StringBuilder features = new StringBuilder("since: {agg: time_since_last, window: 1d}");
    aggs.forEach(
        agg -> features.append(", %s: {agg: %1$s, of: amount, window: 1d}".formatted(agg)));
    shard.define(view("all", features.toString()));
    shard.advanceTo(START + 2 * DAY);
    long at = START + 2 * DAY - HOUR;
    shard.stream(
        "events",
        event(10, at, "0.10")
            + event(9, at, "0.20")
            + event(1, at + 1, "0.10")
            + event(2, at + 1, "-7.35")
            + event(3, at + 2, "null"));
    Plan plan =
        Plan.compile(
            shard.catalog(),
            shard.catalog().view(ViewId.parse("all@v1")).definition().featureNames().stream()
                .map(name -> FeatureRef.parse("all@v1:" + name))
                .toList());
    assertThat(json(shard.read(plan, 1, START + 2 * DAY, shard.now())))
        .isEqualTo(
            "[3599.999998,4,-6.95,-1.7375,-7.35,0.20,0.20,-7.35,14.002291666666666,"
                + "3.7419636110826446,3]");
    assertThat(json(shard.read(plan, 2, shard.now(), shard.now())))
        .isEqualTo("[null,0,0.00,null,null,null,null,null,null,null,0]");
  }

  @Test
  void aWindowLeavesOutItsStartUnlessItHops() {
    shard.advanceTo(START + 3 * DAY);
    shard.stream("events", event(1, START + DAY - 1, "1") + event(2, START + DAY, "20"));
    Plan plan = shard.plan("spend@v1:day", "spend@v1:hopped");
    assertThat(read(plan, START + 2 * DAY - 1)).containsExactly("20.00", "21.00");
    assertThat(read(plan, START + 2 * DAY)).containsExactly("0.00", "20.00");
    assertThat(read(plan, START + 3 * DAY - 1)).containsExactly("0.00", "20.00");
    assertThat(read(plan, START + 3 * DAY)).containsExactly("0.00", "0.00");
  }

  @Test
  void aSumMayOutgrowALong() {
    String most = "92233720368547758.07";
    shard.advanceTo(START + DAY);
    shard.stream("events", event(1, START + DAY, most) + event(2, START + DAY, most));
    Values values = shard.read(shard.plan("spend@v1:day"), 1, shard.now(), shard.now());
    assertThat(json(values)).isEqualTo("[184467440737095516.14]");
    assertThat(values.number(0)).isEqualTo(Double.parseDouble("184467440737095516.14"));
  }

  @Test
  void aTruncatedWindowIsNotAvailableForeverAtThatTime() {
    long before = shard.advanceTo(START + 2 * HOUR);
    Plan plan = shard.plan("spend@v1:hour", "spend@v1:day", "ratios@v1:burden");
    assertThat(read(plan, before)).containsExactly("0", "not_available", "not_available");
    importEvents(event(1, START - HOUR, "5"));
    assertThat(read(plan, before)).containsExactly("0", "5.00", "missing");
    assertThat(shard.read(plan, 1, before, before).firstNotAvailable()).isOne();
  }

  @Test
  void aFeatureIsAvailableFromItsBackfillAndItsFieldsFirstDay() {
    shard.advanceTo(START + 5 * DAY);
    List<ViewId> waiting =
        shard.apply(
            SOURCE.formatted(", fee: long")
                + view(
                    "later",
                    "old: {agg: count, window: 1d},"
                        + " fees: {agg: count, where: 'fee > 0', window: 1d}"));
    Plan plan = shard.plan("later@v1:old", "later@v1:fees");
    assertThat(read(plan, shard.now())).containsOnly("not_available");
    waiting.forEach(shard::publish);
    assertThat(read(plan, shard.now())).containsExactly("0", "not_available");
    assertThat(read(plan, shard.advanceTo(START + 7 * DAY))).containsExactly("0", "0");
  }

  @Test
  void aStoredValueIsPresentUpToItsTtl() {
    TimeRange range = new TimeRange(START - 5 * DAY, START);
    long published = shard.load("bureau@v1", Kind.LOAD, range, null, score(START - 4 * DAY, 710));
    Plan plan = shard.plan("bureau@v1:score", "bureau@v1:grade", "ratios@v1:band");
    assertThat(read(plan, START - 6 * DAY)).containsOnly("not_available");
    assertThat(read(plan, START - 5 * DAY)).containsExactly("missing", "missing", "other");
    assertThat(read(plan, START - 2 * DAY + 1)).containsExactly("expired", "expired", "other");
    Plan withTimes = Plan.compileWithTimes(shard.catalog(), plan.refs());
    Values values = shard.read(withTimes, 1, START - 2 * DAY, published);
    assertThat(json(values)).isEqualTo("[710,null,\"prime\"]");
    assertThat(values.eventTime(2)).isEqualTo(START - 4 * DAY);
    assertThat(values.acceptedAt(2)).isEqualTo(published);
  }

  @Test
  void derivedFeaturesTakeInputsAndFeaturesThatWereNotAskedFor() {
    shard.advanceTo(START + DAY);
    shard.stream("events", event(1, START + DAY, "3"));
    Plan plan = shard.plan("ratios@v1:burden");
    assertThat(readWith(plan, "{\"requested\": 10, \"other\": 1}")).containsExactly("2.5");
    assertThat(readWith(plan, "{\"requested\": null}")).containsExactly("missing");
    assertThatThrownBy(() -> readWith(plan, "{}")).hasMessageContaining("lacks 'requested'");
    assertThatThrownBy(() -> readWith(plan, "{\"requested\": \"lots\"}"))
        .hasMessageContaining("requested");
  }

  @Test
  void trainingSeesWhatServingSawOrElseWouldHaveSeen() {
    shard.advanceTo(START + HOUR);
    shard.stream("events", event(1, START + HOUR, "1"));
    long decided = shard.advanceTo(START + HOUR + HOUR / 2);
    shard.stream("events", event(2, START + HOUR, "20"));
    long beforeImport = shard.now();
    importEvents(event(3, START - 3 * HOUR, "300") + event(4, START - 1, "4000"));
    Plan plan = shard.plan("spend@v1:hour", "spend@v1:day", "ratios@v1:burden");

    // The late event is out, and so is the imported one that took two hours to be known.
    Values row = shard.train(plan, 1, decided, shard.now());
    assertThat(shown(row)).containsExactly("1", "301.00", "missing");
    assertThat(IntStream.range(0, 3).mapToObj(row::isSimulated)).containsExactly(false, true, true);
    assertThat(shown(shard.train(plan, 1, decided, beforeImport)))
        .containsExactly("1", "not_available", "not_available");

    row = shard.train(plan, 1, shard.now(), shard.now());
    assertThat(shown(row)).containsExactly("2", "4321.00", "missing");
    assertThat(row.isSimulated(1)).isFalse();
  }

  @Test
  void anEarlierValueTrainsOnWhatWasKnownAtTheLabelsTime() {
    long earlier = shard.advanceTo(START + HOUR + HOUR / 2);
    shard.stream("events", event(1, START + HOUR, "1"));
    long decided = shard.advanceTo(START + 3 * DAY);
    shard.stream("events", event(2, START + HOUR, "20"));
    importEvents(event(3, START - 3 * HOUR, "300") + event(4, START - 1, "4000"));
    Plan plan = shard.plan("spend@v1:hour", "spend@v1:day");

    // Events 1 and 4 were unknown at the earlier time, but known to the decision.
    Values row =
        shard.evaluator.train(
            plan,
            shard.catalog(),
            shard.store,
            EntityKey.of(1),
            earlier,
            decided,
            shard.now(),
            Inputs.NONE,
            null);
    assertThat(shown(row)).containsExactly("1", "4301.00");
    assertThat(IntStream.range(0, 2).mapToObj(row::isSimulated)).containsExactly(false, true);
  }

  @Test
  void aDerivedValueHasTheStatusAndMarksOfWhatWasGathered() {
    long decided = shard.advanceTo(START + 3 * HOUR);
    long beforeImport = shard.advanceTo(decided + 1);
    importEvents(event(3, START - 3 * HOUR, "299"));
    Plan plan = shard.plan("ratios@v1:burden ago 1h");
    Plan part = PlanPart.compile(shard.catalog(), plan.parts().getFirst().spec());
    LongFunction<Values> train =
        snapshot -> {
          Gathered gathered =
              new Gathered(List.of(Gathered.encode(shard.train(part, 1, decided, snapshot))));
          Inputs inputs = Inputs.parse(plan, Json.MAPPER.readTree("{\"requested\": 600}"), false);
          return shard.evaluator.train(
              plan,
              shard.catalog(),
              shard.store,
              EntityKey.of(1),
              decided,
              snapshot,
              inputs.with(gathered));
        };

    assertThat(shown(train.apply(beforeImport))).containsExactly("not_available");
    Values row = train.apply(shard.now());
    assertThat(shown(row)).containsExactly("2.0");
    assertThat(row.simulatedCount()).isOne();
  }

  @Test
  void aVersionDefinedTodayTrainsOnWhatHadArrivedThen() {
    shard.advanceTo(START + 2 * DAY);
    long decided = shard.stream("events", event(1, START + 2 * DAY, "1"));
    long snapshot = shard.stream("events", event(1, START + 2 * DAY, "2"));
    shard.define(view("today", "total: {agg: sum, of: amount, window: 1d}"));
    Plan plan = shard.plan("today@v1:total");
    assertThat(shown(shard.train(plan, 1, decided, shard.now()))).containsExactly("1.00");
    assertThat(shown(shard.train(plan, 1, decided, snapshot))).containsExactly("not_available");
  }

  @Test
  void applyNamesEveryBadExpressionAndItsLine() {
    String features =
        "a: {agg: count, where: 'amont > 1', window: 1d},\n b: {agg: max, of: kind, window: 1d}";
    assertThatThrownBy(() -> shard.apply(view("bad", features)))
        .hasMessageContaining("bad@v1:a: events has no field 'amont'; it has amount, kind")
        .hasMessageContaining("test.yaml:3")
        .hasMessageContaining("max can't be taken of 'kind'");
  }

  @Test
  void applyRefusesACommentThatReadsAsADivision() {
    String count = "n: {agg: count, window: 1d, where: \"%s\"}";
    shard.apply(view("link", count.formatted("kind == 'http://a'")));
    shard.apply(view("noted", count.formatted("amount > 1 // the large ones")));
    String bad = view("bad", count.formatted("1 < amount // 100"));
    assertThatThrownBy(() -> shard.apply(bad)).hasMessageContaining("floor(a / b)");
    // This shard checks after it applies, so it now has the feature, as an earlier release might.
    shard.apply(bad);
  }

  private void importEvents(String json) {
    shard.load(
        "events", Kind.IMPORT, new TimeRange(START - 9 * DAY, START), Duration.ofHours(2), json);
  }

  private List<String> read(Plan plan, long eventTime) {
    return shown(shard.read(plan, 1, eventTime, shard.now()));
  }

  private List<String> readWith(Plan plan, String json) {
    Inputs inputs = Inputs.parse(plan, Json.MAPPER.readTree(json), false);
    long now = shard.now();
    return shown(
        shard.evaluator.read(
            plan, shard.catalog(), shard.store, EntityKey.of(1), now, now, inputs));
  }

  private static String view(String name, String features) {
    return "views:\n- {name: %s, version: 1, team: cards, source: events, features: {%s}}\n"
        .formatted(name, features);
  }

  private static String event(int id, long time, String amount) {
    return "{\"id\": 1, \"n\": %d, \"at\": \"%s\", \"amount\": %s}\n"
        .formatted(id, Times.format(time), amount);
  }

  private static String score(long time, int score) {
    return "{\"id\": 1, \"at\": \"%s\", \"score\": %d}\n".formatted(Times.format(time), score);
  }

  private static String json(Values values) {
    StringWriter text = new StringWriter();
    try (JsonGenerator out = Json.MAPPER.createGenerator(text)) {
      out.writeStartArray();
      for (int index = 0; index < values.size(); index++) {
        values.write(index, out);
      }
      out.writeEndArray();
    }
    return text.toString();
  }
}
