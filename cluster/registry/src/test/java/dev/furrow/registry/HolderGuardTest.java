package dev.furrow.registry;

import static dev.furrow.registry.Harness.daysAgo;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import dev.furrow.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HolderGuardTest {
  private static final String BATCH = "feed: batch, max_lag: 30d";
  private static final String STREAM = "watermark: caught_up, complete_from: 2020-01-01T00:00:00Z";

  private final Harness cluster = new Harness();

  @Test
  void theNewestLoadCanBeRevertedUnderARetentionAndTheNextIsRefused() {
    define(BATCH);
    load(30, 3);
    long second = load(3, 2);
    long third = load(2, 1);
    cluster.promoteNew("v@v1:n");
    cluster.apply(source(BATCH + ", retention: 7d"));

    cluster.run(new Command.RevertLoad(third, null));

    assertThat(cluster.catalog().horizon(cluster.catalog().table("ledger").id()))
        .isEqualTo(daysAgo(9));
    assertThat(cluster.refused(new Command.RevertLoad(second, null)).message())
        .contains("risk version 1", "v@v1:n needs rows of ledger", "load the right rows");
  }

  @Test
  void aSourceBecomesBatchOnlyOnceItsLoadsHaveWhatARollbackTargetNeeds() {
    define(STREAM + ", retention: 7d");
    cluster.promoteNew("v@v1:n");
    cluster.promoteNew("v@v1:hourly");
    load(30, 1);
    assertThat(cluster.refused(Harness.applying(source(BATCH))).message())
        .contains("risk version 1", "which its retention has ended");

    cluster.load("ledger", LoadState.Kind.LOAD, daysAgo(1), cluster.now());
    cluster.apply(source(BATCH));
  }

  @Test
  void andOnlyOnceTheyCoverItsWindow() {
    define(STREAM);
    cluster.promoteNew("v@v1:n");
    load(3, 1);
    assertThat(cluster.refused(Harness.applying(source(BATCH))).message())
        .contains("risk version 1", "import that range");

    load(30, 3);
    cluster.apply(source(BATCH));
  }

  @Test
  void aPlanSaysThatAShorterMaxLagMakesScoresStale() {
    define(BATCH);
    load(30, 2);
    cluster.promoteNew("v@v1:n");

    assertThat(cluster.apply(source("feed: batch, max_lag: 3d")).changes()).hasSize(1);
    assertThat(cluster.apply(source("feed: batch, max_lag: 1d")).changes().getLast())
        .contains("STALE", "risk version 1");
  }

  @Test
  void formerHoldersAddNoPinsOfTheSameFeatures() {
    define(STREAM);
    for (int version = 0; version < 20; version++) {
      cluster.promoteNew("v@v1:n", "v@v1:hourly");
    }

    Catalog catalog = cluster.catalog();
    assertThat(PinsInUse.of(catalog, catalog.models())).hasSize(2);
  }

  @Test
  void aRevertThatLeavesAHolderWithoutHistorySaysSo() {
    define(BATCH);
    long only = load(30, 1);
    cluster.promoteNew("v@v1:n");

    Result result = cluster.run(Harness.ADMIN, new Command.RevertLoad(only, null));

    assertThat(result.toString()).contains("risk version 1 is serving", "not complete");
  }

  @Test
  void alsoIfAnotherVersionReadsTheFeatureFurtherBack() {
    define("watermark: caught_up, complete_from: " + Times.format(daysAgo(3)));
    cluster.internal(new Command.ReportHttpRows(cluster.catalog().table("ledger").id()));
    load(200, 8);
    long middle = load(8, 3);
    cluster.promoteNew("v@v1:n");
    cluster.promoteNew("v@v1:n ago 3mo");

    Result result = cluster.run(Harness.ADMIN, new Command.RevertLoad(middle, null));

    assertThat(result.toString()).contains("risk version 1 is serving", "v@v1:n is not complete");
  }

  @ParameterizedTest
  @ValueSource(strings = {"v@v1:n ago 1mo", "v@v1:months"})
  void aHoleThatAWindowHasYetToReachStopsAPromotionAndIsWarnedOf(String ref) {
    cluster.clock += 10 * Times.DAY;
    define("watermark: caught_up, complete_from: 2027-03-05T00:00:00Z");
    load(200, -1);
    cluster.apply(Harness.gate("recorded: [load_test]"));
    int version = cluster.register(ref);
    cluster.run(Harness.passing(version, "load_test"));
    assertThat(cluster.refused(cluster.promoting(version)).message())
        .contains(ref + " will not be complete once it reaches a gap", "import that range");

    long filling = load(-1, -4);
    cluster.run(cluster.promoting(version));

    assertThat(cluster.run(Harness.ADMIN, new Command.RevertLoad(filling, null)).toString())
        .contains("risk version 1 is serving", "will not be complete");
  }

  @Test
  void aRollbackGoesThroughAndWarnsOfIt() {
    define(STREAM);
    cluster.promoteNew("v@v1:n ago 1mo");
    cluster.promoteNew("v@v1:hourly");
    int table = cluster.catalog().table("ledger").id();
    TimeRange lost = new TimeRange(daysAgo(5), daysAgo(3));
    cluster.internal(
        new Command.OpenGap(table, "lost", Gap.Cause.REJECTS, lost, cluster.now(), "lost"));

    assertThat(cluster.run(Harness.rollingBack(null, false)).toString())
        .contains("v@v1:n ago 1mo will not be complete");
  }

  @Test
  void anOpenGapThereStopsAPromotionWhileAnAcceptedOneOnlyWarns() {
    define(STREAM);
    int table = cluster.catalog().table("ledger").id();
    TimeRange lost = new TimeRange(daysAgo(5), daysAgo(3));
    cluster.internal(
        new Command.OpenGap(table, "lost", Gap.Cause.REJECTS, lost, cluster.now(), "lost"));
    cluster.apply(Harness.gate("recorded: [load_test]"));
    int version = cluster.register("v@v1:n ago 1mo");
    cluster.run(Harness.passing(version, "load_test"));
    assertThat(cluster.refused(cluster.promoting(version)).message())
        .contains("will not be complete", "has a gap (1)");

    cluster.run(Harness.ADMIN, new Command.AcceptGap(1, "gone for good"));

    assertThat(cluster.run(cluster.promoting(version)).toString())
        .contains("will be degraded", "accepted gap (1)");
  }

  @Test
  @KnownBug(failsWith = "a promotion over an accepted gap")
  void aPromotionThatDoesNotNameAnAcceptedGapIsRefused() {
    define(STREAM);
    int table = cluster.catalog().table("ledger").id();
    TimeRange lost = new TimeRange(daysAgo(5), daysAgo(3));
    cluster.internal(
        new Command.OpenGap(table, "lost", Gap.Cause.REJECTS, lost, cluster.now(), "lost"));
    cluster.run(Harness.ADMIN, new Command.AcceptGap(1, "gone for good"));
    cluster.apply(Harness.gate("recorded: [load_test]"));
    int version = cluster.register("v@v1:n ago 1mo");
    cluster.run(Harness.passing(version, "load_test"));

    assertThat(catchThrowable(() -> cluster.run(cluster.promoting(version))))
        .as("the refusal of a promotion over an accepted gap")
        .isNotNull();
  }

  @Test
  void wholeMonthsHoldAHorizonBackOnlyToTheirStart() {
    cluster.clock += 26 * Times.DAY;
    define(STREAM);
    cluster.promoteNew("v@v1:months");

    cluster.apply(source(STREAM + ", retention: 62d"));

    assertThat(cluster.catalog().horizon(cluster.catalog().table("ledger").id()))
        .isEqualTo(cluster.now() - 62 * Times.DAY);
  }

  @Test
  void soDoesReopeningAGap() {
    define(STREAM);
    cluster.promoteNew("v@v1:n");
    int table = cluster.catalog().table("ledger").id();
    TimeRange lost = new TimeRange(daysAgo(5), daysAgo(3));
    cluster.internal(
        new Command.OpenGap(table, "lost", Gap.Cause.REJECTS, lost, cluster.now(), "lost"));
    Result accepted = cluster.run(Harness.ADMIN, new Command.AcceptGap(1, "gone for good"));
    assertThat(accepted.toString()).doesNotContain("risk");

    Result result = cluster.run(Harness.ADMIN, new Command.ReopenGap(1, "a mistake"));

    assertThat(result.toString()).contains("risk version 1 is serving", "gap");
  }

  private void define(String feed) {
    cluster.apply(source(feed));
    cluster.apply(
        """
        views: [{name: v, version: 1, team: cards, source: ledger,
                 features: {n: {agg: count, window: 7d}, hourly: {agg: count, window: 1h},
                            months: {agg: count, window: 1mo, align: month}}}]
        """);
    cluster.internal(new Command.PublishBackfill(ViewId.parse("v@v1"), 3));
  }

  private static String source(String feed) {
    return "sources: [{name: ledger, team: cards, entity: e, id: i, time: t, %s}]".formatted(feed);
  }

  private long load(int from, int to) {
    return cluster.load("ledger", LoadState.Kind.LOAD, daysAgo(from), daysAgo(to));
  }
}
