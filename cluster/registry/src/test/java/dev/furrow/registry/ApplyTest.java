package dev.furrow.registry;

import static dev.furrow.registry.Harness.ADMIN;
import static dev.furrow.registry.Harness.LENDING;
import static dev.furrow.registry.Harness.applying;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.catalog.views.Feature;
import dev.furrow.catalog.views.FeatureState;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ApplyTest {
  private static final String SOURCE =
      "sources: [{name: events, team: platform, entity: borrower_id, id: event_id, time: event_time, watermark: event_time, %s}]";

  private final Harness cluster = new Harness();

  private Feature feature(String ref) {
    return cluster.catalog().feature(FeatureRef.parse(ref));
  }

  @Test
  void theSameTextAgainChangesNothing() {
    String text = LENDING.replace("complete_from: 2027-01-01T00:00:00Z", "");
    Result.Applied first = cluster.apply(text);
    assertThat(first.changes()).hasSize(4);
    assertThat(cluster.catalog().table("events").stream().completeFrom())
        .isEqualTo(first.acceptedAt());

    Catalog before = cluster.registry.catalog();
    Result.Applied second = cluster.apply(text);
    assertThat(second.changes()).isEmpty();
    assertThat(second.backfilling()).containsExactly(ViewId.parse("spend@v1"));
    assertThat(cluster.registry.catalog()).isSameAs(before);
  }

  @Test
  void whatAFileLeavesOutIsLeftAlone() {
    cluster.apply(LENDING);
    cluster.apply(
        SOURCE.formatted("max_future: 2h, time_unit: ms, kafka: {brokers: 'b:1', topic: t}"));
    assertThat(
            cluster
                .apply(
                    SOURCE.formatted("fields: {}")
                        + "\nviews: [{name: bureau, version: 1, team: risk, entity: borrower_id, time: event_time, features: {score: long}}]")
                .changes())
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      window: 1h           | window: 2h           | defs.yaml:23: spend@v1:purchases_1h
      amount: decimal(2)   | amount: double       | defs.yaml:7: events.amount
      {score: long}        | {score: double}      | defs.yaml:31: bureau@v1:score
      ttl: 45d             | ttl: 46d             | defs.yaml:26: bureau@v1: changing ttl
      spent + 1.0          | spent + 2.0          | defs.yaml:17: ratios@v1:burden
      :total_30d"          | :total_90d"          | defs.yaml:11: ratios@v1: changing what spent
      requested: double    | requested: long      | ratios@v1:requested
      id: event_id         | id: uuid             | defs.yaml:2: events: changing id
      2027-01-01T00:00:00Z | 2026-01-01T00:00:00Z | defs.yaml:2: events: changing complete_from
      complete_from        | origin               | defs.yaml:2: events: changing origin
      """)
  void aChangeOfMeaningIsRefusedWithItsPlace(String before, String after, String place) {
    cluster.apply(LENDING);
    assertThat(cluster.refused(applying(LENDING.replace(before, after))).message())
        .contains(place, "raise the");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      source: events  | source: evnts    | there is no source evnts
      of: amount      | of: amont        | defs.yaml:24: spend@v1:total_30d: source events has no field amont
      of: amount      | of: type         | needs a number
      ', window: 90d' | ''               | must declare its origin
      bureau@v1:score | ratios@v1:burden | uses ratios@v1:burden, which is not defined
      """)
  void oneBadDefinitionStopsThemAll(String before, String after, String problem) {
    assertThat(
            cluster
                .refused(ErrorCode.BAD_INPUT, ADMIN, applying(LENDING.replace(before, after)))
                .message())
        .contains(problem);
  }

  @Test
  void teamsConnectionsAndLagLimitsChangeAndAreAudited() {
    cluster.apply(LENDING);
    cluster.apply(SOURCE.formatted("kafka: {brokers: 'old:1', topic: t}"));
    cluster.apply(SOURCE.formatted("kafka: {brokers: 'new:1', topic: t}"));
    cluster.apply(LENDING.replace("team: risk", "team: data").replace("36h", "2d"));

    assertThat(cluster.catalog().table("events").kafka().brokers()).isEqualTo("new:1");
    assertThat(cluster.catalog().table("bureau@v1").team()).isEqualTo("data");
    assertThat(cluster.catalog().audit().getLast().detail())
        .isEqualTo("max_lag changed to \"2d\"; team changed to data");
    assertThat(
            cluster
                .refused(applying(SOURCE.formatted("kafka: {brokers: 'new:1', topic: u}")))
                .message())
        .contains("topic can't change");
  }

  @Test
  void aNewFieldGoesLastAndIsCompleteFromItsOwnTime() {
    cluster.apply(LENDING);
    cluster.clock += Times.DAY;
    long added =
        cluster
            .apply(
                LENDING
                    .replace("fields: {", "fields: {channel: string, ")
                    .replace("total_90d: {", "web: {where: \"channel == 'web'\", ")
                    .replace(
                        "purchases_1h: {agg: count, where: \"type == 'purchase'\"",
                        "quoted: {agg: count, where: \"type == 'channel'\""))
            .acceptedAt();

    assertThat(feature("spend@v1:web").state().lastField()).isEqualTo(2);
    assertThat(feature("spend@v1:quoted").state().lastField()).isEqualTo(0);
    TableHistory events = cluster.catalog().history(cluster.catalog().table("events").id());
    assertThat(events.coverage(added, 1).start()).isEqualTo(Times.parse("2027-01-01T00:00:00Z"));
    assertThat(events.coverage(added, 2).start())
        .as("a node that lags may drop the field for a second more")
        .isEqualTo(added + Times.SECOND);
  }

  @Test
  void aBackfillPublishesOnlyTheFeaturesThatItCoveredAndOnlyOnce() {
    cluster.apply(LENDING);
    long first = cluster.internal(new Command.PublishBackfill(ViewId.parse("spend@v1"), 2)).time();
    assertThat(feature("spend@v1:total_90d").state().publishedAt()).isEqualTo(Times.NEVER);
    long second = cluster.internal(new Command.PublishBackfill(ViewId.parse("spend@v1"), 3)).time();
    assertThat(feature("spend@v1:total_30d").view().states())
        .extracting(FeatureState::publishedAt)
        .containsExactly(first, first, second);
  }

  @Test
  void aDerivedFeaturePinsOnlyWhatItsExpressionNames() {
    cluster.apply(LENDING);
    assertThat(cluster.catalog().tablesBehind(List.of(FeatureRef.parse("ratios@v1:burden"))))
        .extracting(Table::name)
        .containsExactly("events");
  }

  @Test
  void twoThousandFeaturesApplyInOneEntry() {
    cluster.apply(LENDING);
    StringBuilder text = new StringBuilder("views:\n");
    for (int view = 0; view < 100; view++) {
      text.append(
          "- {name: v%d, version: 1, team: t, source: events, features: {\n".formatted(view));
      IntStream.range(0, 20)
          .forEach(
              i ->
                  text.append(
                      "  f%d: {agg: sum, of: amount, where: 'amount > %d', window: 7d},\n"
                          .formatted(i, i)));
      text.append("  }}\n");
    }
    assertThat(cluster.apply(text.toString()).backfilling()).hasSize(100);
    assertThat(feature("v99@v1:f19").aggregate().where()).isEqualTo("amount > 19");
  }

  @Test
  void aTeamCannotAimAnotherTeamsSecretAtItsOwnBroker() {
    Actor writer = cluster.token("writer", "platform", Role.WRITER);
    String stream =
        "kafka: {brokers: 'b:1', topic: t, properties: {sasl.password: '${secret:password}'}}";
    String view =
        "views: [{name: v, version: %d, team: %s, entity: e, time: t, features: {x: long}, feed: stream, watermark: caught_up, %s}]";
    cluster.apply(view.formatted(1, "platform", stream).replace("name: v,", "name: vetted,"));
    cluster.run(writer, applying(SOURCE.formatted(stream)));
    cluster.run(writer, applying(view.formatted(1, "platform", stream)));

    String handOver = SOURCE.formatted("fields: {}").replace("platform", "risk");
    cluster.refused(ErrorCode.FORBIDDEN, writer, applying(handOver));
    cluster.refused(ErrorCode.FORBIDDEN, writer, applying(view.formatted(2, "risk", stream)));
    assertThat(cluster.apply(handOver).changes()).as("by an administrator").hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "// it's never negative\nscore > 0 // isn't it",
        "size(r'\\') + score + size('')",
        "size('''it's''') + score + size('')"
      })
  void aQuoteInACommentOrATextHidesNoFeature(String expression) {
    cluster.apply(
        LENDING.replace(
            "\"requested / (spent + 1.0)\"", Json.MAPPER.writeValueAsString(expression)));
    assertThat(feature("ratios@v1:burden").state().uses())
        .containsExactly(FeatureRef.parse("bureau@v1:score"));
  }
}
