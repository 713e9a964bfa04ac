package dev.furrow.catalog.parse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.catalog.definitions.AggregatedView;
import dev.furrow.catalog.definitions.Definitions;
import dev.furrow.catalog.definitions.StoredView;
import dev.furrow.catalog.definitions.WindowLength;
import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.Predictor;
import dev.furrow.core.FurrowException;
import dev.furrow.core.ViewId;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParserTest {
  private static final String YAML =
      """
      sources:
        - name: events
          team: platform
          entity: borrower_id
          id: event_id
          time: event_time
          fields: {type: string, amount: decimal(2)}
          kafka: {brokers: "localhost:9092", topic: account-events}
          watermark: {producers: [a, b]}
      views:
        - name: spend
          version: 1
          team: cards
          source: events
          features:
            total: {agg: sum, of: amount, window: 30d, hop: 1d}
        - name: bureau
          version: 1
          team: risk
          entity: borrower_id
          time: event_time
          features: {score: long}
          feed: batch
      gates:
        - model: risk
          team: cards
          checks:
            auc: {min: 0.70, max_drop: 0.01}
            recorded: [load_test, {name: review, by: risk}]
      """;

  private static final String MODEL =
      """
      name: risk
      team: cards
      features:
        - spend@v1:purchases
        - {name: total, ref: "spend@v1:total"}
      model: {kind: linear, bias: 0.5, weights: [0.1, -2e-3], missing: 0}
      """;

  private static Definitions parse(String text) {
    return DefinitionParser.parse(List.of(new SourceFile("d.yaml", text)));
  }

  private static ModelSpec model(String text) {
    return ModelParser.parse(new SourceFile("m.yaml", text), null, Catalog.EMPTY);
  }

  @Test
  void readsEachKindOfDefinition() {
    Definitions definitions = parse(YAML);
    assertThat(definitions.sources().getFirst().stream().watermark().producers())
        .containsExactly("a", "b");
    assertThat(definitions.views().getFirst())
        .isEqualTo(
            new AggregatedView(
                new ViewId("spend", 1),
                "cards",
                "events",
                List.of(
                    new Aggregate(
                        "total",
                        Aggregate.Agg.SUM,
                        "amount",
                        null,
                        WindowLength.parse("30d"),
                        Duration.ofDays(1),
                        null,
                        null,
                        null,
                        null))));
    assertThat(definitions.views().getLast()).isInstanceOf(StoredView.class);
    assertThat(definitions.gates().getFirst().checks())
        .containsExactly(
            new Check.Quality(Check.Metric.AUC, 0.7, null, 0.01),
            new Check.Recorded("load_test", null),
            new Check.Recorded("review", "risk"));
  }

  @Test
  void readsFilesAsEditorsSaveThem() {
    assertThat(parse("\uFEFF---\n" + YAML.replace("\n", "\r\n") + "---\n# the end\n").views())
        .isEqualTo(parse(YAML).views());
    String json =
        "{\n\t\"gates\":[{\"model\":\"m\",\"team\":\"t\",\n\t\t\"checks\":{\"forbidden\":[\"a\\/b\"]}}]}";
    assertThat(parse(json).gates().getFirst().checks())
        .containsExactly(new Check.Forbidden(List.of("a/b")));
  }

  private static String withFilter(String where) {
    return YAML.replace(
        "{agg: sum, of: amount, window: 30d, hop: 1d}",
        "\n        agg: count\n        where: " + where + "\n        window: 30d");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "!refunded",
        "! refunded",
        "!!refunded",
        "!(refunded)",
        "!refunded && amount > 5",
        "!refunded || amount > 5",
        "!(type == 'fee')",
        "!type.startsWith('a')",
        "! 'refunded'",
        "!\n          refunded",
        "&refunded",
        "#refunded",
        "",
        "type == 'a: b'",
        "\"type != '\\N'\"",
        "\"type.contains('a\\_b')\""
      })
  void anExpressionThatYamlWouldChangeIsRefused(String where) {
    assertThatThrownBy(() -> parse(withFilter(where)))
        .isInstanceOf(FurrowException.class)
        .hasMessageContainingAll("d.yaml:18:", "quotes");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
      "!refunded"           ; !refunded
      '! refunded'          ; ! refunded
      a && !refunded # why  ; a && !refunded
      &same a != 5          ; a != 5
      "a == '😀\\\\N\\u00e9'" ; a == '😀\\Né'
      null                  ;
      """)
  void otherExpressionsStayAsWritten(String where, String meant) {
    AggregatedView view = (AggregatedView) parse(withFilter(where)).views().getFirst();
    assertThat(view.features().getFirst().where()).isEqualTo(meant);
  }

  @Test
  void aCommentDoesNotSwallowTheLinesThatYamlJoinsToIt() {
    String lines = "amount > 0 // no fees\n          && !refunded";
    String block = "\n          " + lines;
    for (String where : List.of(lines, '"' + lines + '"', ">" + block, ">-" + block)) {
      assertThatThrownBy(() -> parse(withFilter(where)))
          .hasMessageContainingAll("d.yaml:18:", "`|`");
    }
    for (String where :
        List.of("|" + block, lines.replace("// no fees", "&& url != 'a://b'") + " // why")) {
      AggregatedView view = (AggregatedView) parse(withFilter(where)).views().getFirst();
      assertThat(view.features().getFirst().where()).contains("&& !refunded");
    }
  }

  @Test
  void aTagIsRefusedWhereverItStandsAndIsNotEchoed() {
    for (String place : List.of("events", "{type:", "type:", "[a, b]", "sources:")) {
      assertThatThrownBy(() -> parse(YAML.replace(place, "!hunter2 " + place)))
          .hasMessageContaining("takes a leading ! for a tag")
          .hasMessageNotContaining("hunter2");
    }
    assertThatThrownBy(() -> model(MODEL.replace("0.5", "!!float 0.5")))
        .hasMessageContainingAll("m.yaml:6", "for a tag");
  }

  @Test
  void aTabInAnExpressionDoesNotBecomeASpace() {
    String text =
        "{views: [{name: v, version: 1, team: t, inputs: {a: string}, features: {f: {expr: \"a == '\t'\"}}}]}";
    assertThatThrownBy(() -> parse(text)).hasMessageContaining("write a tab as");
  }

  @Test
  void anchorsAreResolved() {
    String text =
        YAML.replace("total: {", "total: &same {")
            .replace("hop: 1d}", "hop: 1d}\n      again: *same");
    assertThat(parse(text).views().getFirst().featureNames()).containsExactly("total", "again");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      window: 30d                      | windw: 30d                               | d.yaml:16: unknown key 'windw'
      views:                           | view:                                    | d.yaml:10: unknown key 'view'
      source: events                   | sorce: events                            | d.yaml:14: unknown key 'sorce'
      agg: sum                         | agg: total                               | d.yaml:16: agg: 'total' is not one of count, sum
      of: amount,                      | ``                                       | d.yaml:16: total: 'of' is required
      window: 30d                      | window: 30                               | d.yaml:16: window: '30' is not a duration
      window: 30d,                     | ``                                       | d.yaml:16: total: a hop needs a window
      sum, of: amount, window: 30d, hop: 1d | mode, of: amount                         | d.yaml:16: total: mode needs a window
      sum, of: amount, window: 30d, hop: 1d | percentile, p: 1, of: amount             | d.yaml:16: total: percentile needs a window
      window: 30d, hop: 1d             | newest: 5                                | d.yaml:16: total: `newest` needs a window
      hop: 1d                          | newest: 1001                             | d.yaml:16: newest: at most 1000
      hop: 1d                          | newest: 0                                | d.yaml:16: newest: expected a whole number
      agg: sum                         | agg: percentile                          | d.yaml:16: total: add `p`
      agg: sum                         | agg: approx_percentile, p: 90            | d.yaml:16: p: expected a number from 0 to 1
      hop: 1d                          | p: 0.5                                   | d.yaml:16: p: only for percentile
      decimal(2)                       | money                                    | d.yaml:7: amount: 'money' is not a type
      type: string                     | amount: string                           | d.yaml:7: amount: this key appears twice
      type: string                     | event_id: string                         | d.yaml:7: event_id: this column has another use
      `watermark: {producers: [a, b]}` | ``                                       | d.yaml:2: sources: 'watermark' is required
      name: bureau                     | name: spend                              | d.yaml:17: views: spend@v1 is declared already, at d.yaml:11
      name: spend                      | name: sp@nd                              | d.yaml:11: name: 'sp@nd' is not a name
      feed: batch                      | complete_from: 2027-01-01T00:00:00Z      | d.yaml:23: complete_from: not for a view with
      feed: batch                      | time_zone: Mars                          | d.yaml:23: time_zone:
      min: 0.70                        | min: 70                                  | d.yaml:28: min: expected a number from 0 to 1
      min: 0.70, max_drop: 0.01        | ``                                       | d.yaml:28: auc: give at least one of
      [load_test,                      | [auc,                                    | d.yaml:29: recorded: two checks are named auc
      {score: long}                    | {score: long                             | d.yaml:23: not valid YAML or JSON
      """)
  void aMistakeNamesItsFileAndLine(String right, String wrong, String message) {
    assertThatThrownBy(() -> parse(YAML.replace(right, wrong)))
        .isInstanceOf(FurrowException.class)
        .hasMessageStartingWith(message);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ssl.key.password: '%s'", "sasl.password: '%s'"})
  void secretsAreTakenOnlyAsReferencesAndNeverEchoed(String property) {
    String text = YAML.replace("topic: account-events", "topic: t, properties: {" + property + "}");
    assertThat(
            parse(text.formatted("${secret:PASSWORD}")).sources().getFirst().stream()
                .kafka()
                .properties())
        .hasSize(1);
    assertThatThrownBy(() -> parse(text.formatted("hunter2")))
        .hasMessageContaining("reference to the secret")
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void credentialsInAUrlAreRefusedAndNotEchoed() {
    String text = YAML.replace("topic:", "schema_registry: 'https://me:hunter2@localhost', topic:");
    assertThatThrownBy(() -> parse(text))
        .hasMessageStartingWith("d.yaml:8: schema_registry")
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void inputPastALimitIsRefused() {
    assertThatThrownBy(() -> parse("[".repeat(100_000))).hasMessageContaining("nested more than");
    assertThatThrownBy(() -> parse(" ".repeat(ElementReader.MAX_CHARACTERS + 1)))
        .hasMessageContaining("over the limit");
    assertThatThrownBy(() -> parse("a: &a [*a]")).hasMessageContaining("no anchor");
    String doubling =
        IntStream.range(1, 40)
            .mapToObj(i -> "k%d: &a%d [*a%d, *a%d]".formatted(i, i, i - 1, i - 1))
            .collect(Collectors.joining("\n", "k0: &a0 x\n", ""));
    assertThatThrownBy(() -> parse(doubling)).hasMessageContaining("counting those of aliases");
  }

  @Test
  void readsAModel() {
    ModelSpec spec = model(MODEL);
    assertThat(spec.features())
        .extracting(ModelSpec.Input::label)
        .containsExactly("spend@v1:purchases", "total");
    assertThat(spec.model()).isEqualTo(new Predictor.Linear(0.5, List.of(0.1, -0.002), 0));
    assertThat(spec.tolerateLag()).isEqualTo(Duration.ofSeconds(5));
  }

  @Test
  void aDigestFollowsWhatDecidesTheAnswers() {
    assertThat(model(MODEL + "tags: {owner: someone}").digest()).isEqualTo(model(MODEL).digest());
    assertThat(
            Stream.of(
                    MODEL,
                    MODEL.replace("0.1", "0.11"),
                    MODEL.replace("linear", "logistic"),
                    MODEL.replace("v1:total", "v2:total"))
                .map(text -> model(text).digest()))
        .doesNotHaveDuplicates();
  }

  @Test
  void aModelsMistakesNameTheirLine() {
    assertThatThrownBy(() -> model(MODEL.replace("0.1, ", "")))
        .hasMessage("m.yaml:6: weights: 1 weights for 2 features");
    assertThatThrownBy(() -> model(MODEL.replace("0.5", "NaN")))
        .hasMessageStartingWith("m.yaml:6: bias: expected a number");
    assertThatThrownBy(() -> model(MODEL.replace("spend@v1:purchases", "purchases")))
        .hasMessageStartingWith("m.yaml:4: features: 'purchases' is not a feature version");
  }
}
