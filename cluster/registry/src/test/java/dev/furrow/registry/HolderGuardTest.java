package dev.furrow.registry;

import static dev.furrow.registry.Harness.daysAgo;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.ViewId;
import org.junit.jupiter.api.Test;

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
                 features: {n: {agg: count, window: 7d}, hourly: {agg: count, window: 1h}}}]
        """);
    cluster.internal(new Command.PublishBackfill(ViewId.parse("v@v1"), 2));
  }

  private static String source(String feed) {
    return "sources: [{name: ledger, team: cards, entity: e, id: i, time: t, %s}]".formatted(feed);
  }

  private long load(int from, int to) {
    return cluster.load("ledger", LoadState.Kind.LOAD, daysAgo(from), daysAgo(to));
  }
}
