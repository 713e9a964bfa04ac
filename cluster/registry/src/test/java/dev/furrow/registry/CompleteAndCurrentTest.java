package dev.furrow.registry;

import static dev.furrow.core.LoadState.Kind.IMPORT;
import static dev.furrow.core.LoadState.Kind.LOAD;
import static dev.furrow.core.LoadState.Kind.PATCH;
import static dev.furrow.registry.Harness.NO_DIFFERENCE;
import static dev.furrow.registry.Harness.applying;
import static dev.furrow.registry.Harness.daysAgo;
import static dev.furrow.registry.Harness.gate;
import static dev.furrow.registry.Harness.passing;
import static dev.furrow.registry.Harness.rollingBack;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.definitions.Definitions;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.Times;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What promotion, rollback and the shortfalls make of a stored view's history. */
class CompleteAndCurrentTest {
  private static final String GRADE = "v@v1:grade";

  private final Harness cluster = Harness.lending();

  @Test
  void aViewThatHasMissedItsUsualLoadsIsNotPromotedUntilItsTeamStatesAMaxLag() {
    view("", "grade");
    for (int night = 24; night > 21; night--) {
      cluster.load("v@v1", LOAD, daysAgo(night), daysAgo(night - 1));
    }
    Command.Promote promote = promoting(GRADE);

    assertThat(objections(promote)).contains("not current", "expected every 1d");
    view("max_lag: 30d,", "grade");
    assertThat(warnings(promote)).isEmpty();
  }

  @Test
  void aRollbackOntoSuchAViewWarnsOfDegradedAnswers() {
    view("", "grade");
    for (int night = 3; night > 0; night--) {
      cluster.load("v@v1", LOAD, daysAgo(night), daysAgo(night - 1));
    }
    cluster.clock += 47 * Times.HOUR;
    assertThat(warnings(promoting(GRADE))).isEmpty();
    cluster.promoteNew("spend@v1:purchases_1h");
    cluster.clock += 2 * Times.HOUR;

    assertThat(warnings(rollingBack(null, false))).contains("degraded", "v@v1 is not current");
    assertThat(shortfall(GRADE).status()).isEqualTo(Shortfall.Status.DEGRADED);
  }

  @Test
  void untilLoadsShowAnIntervalATableMustBeANightOldOrStateItsMaxLag() {
    view("", "grade");
    cluster.load("v@v1", LOAD, daysAgo(400), daysAgo(13));
    var promote = promoting(GRADE);
    assertThat(objections(promote)).contains("not known to be current", "max_lag");

    cluster.load("v@v1", LOAD, daysAgo(13), daysAgo(3));
    assertThat(objections(promote)).contains("not known to be current");

    view("max_lag: 30d,", "grade");
    assertThat(warnings(promote)).isEmpty();
  }

  @Test
  void oneLoadUpToLastNightIsCurrent() {
    view("", "grade");
    cluster.load("v@v1", LOAD, daysAgo(400), daysAgo(1));

    assertThat(warnings(promoting(GRADE))).isEmpty();
  }

  @Test
  void aBackfillByMonthsDoesNotPassForAMonthlyJob() {
    view("", "grade");
    for (int day = 383; day > 23; day -= 30) {
      cluster.load("v@v1", LOAD, daysAgo(day), daysAgo(day - 30));
    }
    cluster.load("v@v1", LOAD, daysAgo(23), daysAgo(22));
    cluster.load("v@v1", LOAD, daysAgo(22), daysAgo(21));

    assertThat(objections(promoting(GRADE))).contains("expected every 1d");
  }

  @Test
  void aMonthlyJobIsCurrentBetweenItsLoads() {
    view("", "grade");
    for (int month = 0; month < 3; month++) {
      cluster.load("v@v1", LOAD, daysAgo(30 - 30 * month), daysAgo(-30 * month));
      cluster.clock += 30 * Times.DAY;
    }

    assertThat(warnings(promoting(GRADE))).isEmpty();
  }

  @Test
  void promotionNeedsHistoryForTheWholeTtlAndWithTheFeature() {
    view("ttl: 30d,", "grade");
    cluster.load("v@v1", LOAD, daysAgo(1), daysAgo(0));
    Command.Promote promote = promoting(GRADE);
    assertThat(objections(promote)).contains("it has no history from");
    cluster.load("v@v1", IMPORT, daysAgo(30), daysAgo(1));
    assertThat(warnings(promote)).isEmpty();

    view("ttl: 30d,", "limit");
    cluster.load("v@v1", LOAD, daysAgo(1), daysAgo(0));
    assertThat(objections(promoting("v@v1:limit"))).contains("stored without it");
  }

  @Test
  void aStreamedViewWithAHoleIsNotPromoted() {
    view("feed: stream, watermark: caught_up,", "grade");
    cluster.load("v@v1", IMPORT, daysAgo(10), daysAgo(3));
    Command.Promote promote = promoting(GRADE);

    assertThat(objections(promote)).contains("it has no history from");
    cluster.load("v@v1", IMPORT, daysAgo(3), cluster.now());
    assertThat(warnings(promote)).isEmpty();
  }

  @Test
  void aDerivedFeatureHasTheShortfallOfWhatItUses() {
    cluster.apply(
        """
        views: [{name: d, version: 1, team: cards, uses: {spent: "spend@v1:total_90d"},
                 features: {twice: {expr: "2 * spent"}}}]
        """);

    assertThat(shortfall("d@v1:twice")).isNotNull().isEqualTo(shortfall("spend@v1:total_90d"));
    assertThat(shortfall("ratios@v1:burden")).isNull();
  }

  @Test
  void aPatchIsNotPublishedOnceItsTableHasGainedAField() {
    view("", "grade");
    long patch = cluster.begin("v@v1", PATCH, 0, 1);
    view("", "limit");
    cluster.run(new Command.SealLoad(patch));

    assertThat(objections(cluster.publishing(patch, NO_DIFFERENCE))).contains("gained", "limit");
  }

  @Test
  void fieldsThatAreAddedApartAreWholeFromDifferentTimesThoughAnEventIsDatedAhead() {
    view("", "grade");
    int table = cluster.catalog().table("v@v1").id();
    for (String feature : List.of("limit", "rate")) {
      Definitions more = applying(viewWith("", feature)).definitions();
      cluster.run(new Command.Apply(more, null, Map.of(table, Harness.START + Times.HOUR)));
    }

    assertThat(cluster.catalog().table(table).fieldsAddedAt()).hasSize(3).doesNotHaveDuplicates();
  }

  private void view(String settings, String feature) {
    cluster.apply(viewWith(settings, feature));
  }

  private static String viewWith(String settings, String feature) {
    return "views: [{name: v, version: 1, team: t, entity: borrower_id, time: at, %s features: {%s: long}}]"
        .formatted(settings, feature);
  }

  private Command.Promote promoting(String feature) {
    cluster.apply(gate("recorded: [load_test]"));
    int version = cluster.register(feature);
    cluster.run(passing(version, "load_test"));
    return cluster.promoting(version);
  }

  private String objections(Command command) {
    return cluster.refused(command).message();
  }

  private String warnings(Command move) {
    return String.join("; ", cluster.run(move).as(Result.Moved.class).warnings());
  }

  private Shortfall shortfall(String feature) {
    return Shortfall.ofAll(cluster.catalog(), cluster.now()).get(FeatureRef.parse(feature));
  }
}
