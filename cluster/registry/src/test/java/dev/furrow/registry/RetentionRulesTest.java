package dev.furrow.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.DefinitionDiff;
import dev.furrow.catalog.Purge;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.parse.ModelParser;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetentionRulesTest {
  private static final String HOURLY = "spend@v1:purchases_1h";
  private static final String MONTHLY = "spend@v1:total_30d";

  private final Harness cluster = Harness.lending();

  private static Command.Apply keeping(String period) {
    return Harness.applying(
        Harness.LENDING.replace("id: event_id", "id: event_id\n    retention: " + period));
  }

  private long horizon() {
    return cluster.catalog().horizon(cluster.catalog().table("events").id());
  }

  private void pass(long time) {
    cluster.clock += time;
    cluster.internal(new Command.MoveHorizons());
  }

  private int approved(String ref) {
    cluster.apply(Harness.gate("recorded: [load_test]"));
    String manifest = "{name: risk, team: cards, features: [%s], model: {kind: external}}";
    ModelSpec spec =
        ModelParser.parse(
            new SourceFile("m.yaml", manifest.formatted(ref)), null, cluster.catalog());
    int version =
        cluster.run(new Command.RegisterModel(spec)).as(Result.Registered.class).version();
    cluster.run(Harness.passing(version, "load_test"));
    return version;
  }

  @Test
  void noHorizonMovesUntilARestoreIsConfirmed() {
    cluster.run(keeping("32d"));
    pass(2 * Times.DAY);
    long before = horizon();
    cluster.internal(new Command.RecoverRegistry(cluster.now(), "two disks burned"));

    pass(2 * Times.DAY);
    assertThat(horizon()).isEqualTo(before);

    cluster.run(new Command.ConfirmRestore("all is repeated"));
    pass(0);
    assertThat(horizon()).isGreaterThan(before);
  }

  @Test
  void aPlanSaysWhatIsDeletedAndWhichFeaturesEnd() {
    Catalog before = cluster.catalog();
    List<String> changes = cluster.run(keeping("32d")).as(Result.Applied.class).changes();
    assertThat(horizon()).isEqualTo(cluster.now() - 32 * Times.DAY);
    assertThat(changes)
        .singleElement()
        .asString()
        .contains("DELETES its rows from before " + Times.format(horizon()), "spend@v1:total_90d")
        .doesNotContain(MONTHLY);
    assertThat(DefinitionDiff.between(before, cluster.catalog(), keeping("32d").definitions()))
        .extracting(one -> one.key() + "=" + one.after().asString())
        .containsExactly("retention=32d");
    assertThat(cluster.run(keeping("32d")).as(Result.Applied.class).changes()).isEmpty();
    assertThat(cluster.apply(Harness.LENDING).changes()).isEmpty();
    assertThat(Catalog.decode(cluster.catalog().encode()).retentions())
        .containsExactlyElementsOf(cluster.catalog().retentions());
  }

  @Test
  void itCannotCutAHolderOrARollbackTarget() {
    cluster.promoteNew(MONTHLY);
    assertThat(cluster.refused(keeping("30d")).message())
        .contains("risk version 1", "total_30d needs at least `retention: 31d`");
    cluster.promoteNew(HOURLY);
    cluster.promoteNew(HOURLY);
    assertThat(cluster.refused(keeping("30d")).message()).contains("risk version 1");
    cluster.run(keeping("31d"));
    cluster.run(Harness.rollingBack(1, false));
  }

  @Test
  void norACanaryWhoseAgoCounts() {
    cluster.promoteNew(HOURLY);
    int version = approved("{name: earlier, ref: '" + HOURLY + "', ago: 9d}");
    Map<Integer, Long> marks = cluster.promoting(version).watermarks();
    cluster.run(
        new Command.Promote(
            "risk", version, Alias.CHAMPION, null, null, false, 0.1, marks, null, null, null));
    assertThat(cluster.refused(keeping("9d")).message()).contains("version 2", "`retention: 9d1h`");
  }

  @Test
  void aVersionThatNeedsMoreWaitsUntilThatMuchHasBeenKept() {
    cluster.run(keeping("20d"));
    long horizon = horizon();
    int version = approved("'" + MONTHLY + "'");
    assertThat(cluster.refused(cluster.promoting(version)).message())
        .contains("needs at least `retention: 31d` in events");
    for (String longer : List.of("40d", "forever")) {
      cluster.run(keeping(longer));
      pass(5 * Times.DAY);
      assertThat(horizon()).isEqualTo(horizon);
      assertThat(cluster.refused(cluster.promoting(version)).message())
          .contains("which its retention has ended");
    }
    pass(2 * Times.DAY);
    cluster.run(Harness.passing(version, "load_test"));
    cluster.run(cluster.promoting(version));
  }

  @Test
  void theHorizonTrailsTheTimeByAtMostTwoSteps() {
    cluster.run(keeping("32d"));
    for (int hour = 0; hour < 100; hour++) {
      pass(Times.HOUR);
      assertThat(cluster.now() - horizon())
          .isBetween(32 * Times.DAY, 34 * Times.DAY + 2 * Times.HOUR);
    }
  }

  @Test
  void aLeapOfYearsTakesNothingAtFirstAndThenTwoStepsAtATime() {
    cluster.run(keeping("32d"));
    long horizon = horizon();
    pass(3_000 * Times.DAY);
    pass(23 * Times.HOUR);
    assertThat(horizon()).isEqualTo(horizon);
    pass(Times.HOUR);
    assertThat(horizon()).isEqualTo(horizon + 2 * Times.DAY);
  }

  @Test
  void nothingExpiresWhileTheClocksDisagree() {
    cluster.run(keeping("32d"));
    pass(2 * Times.DAY);
    long horizon = horizon();
    cluster.internal(new Command.RecordTimeAhead(Times.DAY));
    pass(2 * Times.DAY);
    assertThat(horizon()).isEqualTo(horizon);
    assertThat(cluster.refused(keeping("20d")).message()).contains("ahead of most nodes' clocks");
    cluster.run(keeping("forever"));
  }

  @Test
  void aBatchSourcesHorizonWaitsForItsHoldersNextLoad() {
    cluster.apply(
        """
        sources: [{name: ledger, team: cards, entity: e, id: i, time: t, feed: batch, retention: 8d}]
        views: [{name: v, version: 1, team: cards, source: ledger, features: {n: {agg: count, window: 7d}}}]
        """);
    cluster.internal(new Command.PublishBackfill(ViewId.parse("v@v1"), 1));
    cluster.load("ledger", LoadState.Kind.LOAD, Harness.daysAgo(30), Harness.START);
    cluster.promoteNew("v@v1:n");
    IntStream.range(0, 20).forEach(_ -> pass(7 * Times.HOUR));
    assertThat(cluster.catalog().horizon(cluster.catalog().table("ledger").id()))
        .isEqualTo(Harness.daysAgo(7));
  }

  @Test
  void anAggregateWithoutAWindowNeedsEverything() {
    String yaml =
        """
        sources: [{name: s, team: cards, entity: e, id: i, time: t, watermark: caught_up,
                   origin: 2027-02-01T00:00:00Z, complete_from: 2027-02-01T00:00:00Z, retention: %s}]
        views: [{name: v, version: 1, team: cards, source: s, features: {n: {agg: count}}}]
        """;
    cluster.apply(yaml.formatted("forever"));
    cluster.internal(new Command.PublishBackfill(ViewId.parse("v@v1"), 1));
    cluster.promoteNew("v@v1:n");
    assertThat(cluster.refused(Harness.applying(yaml.formatted("800d"))).message())
        .contains("v@v1:n has no window");
  }

  @Test
  void aViewsLoadStaysOnceAPurgeHasTakenTheRowsBeneathIt() {
    long old =
        cluster.load("bureau@v1", LoadState.Kind.LOAD, Harness.daysAgo(50), Harness.daysAgo(20));
    long recent =
        cluster.load("bureau@v1", LoadState.Kind.LOAD, Harness.daysAgo(20), Harness.START);
    var horizons = Map.of(cluster.catalog().table("bureau@v1").id(), Harness.daysAgo(30));
    cluster.internal(
        new Command.BeginPurge(
            new Purge(cluster.now(), cluster.now(), List.of(), horizons, Times.NEVER)));
    cluster.run(new Command.RevertLoad(recent, null));
    assertThat(cluster.refused(new Command.RevertLoad(old, null)).message()).contains("retention");
  }

  @Test
  void onlyATablesTeamSetsItAndOnlyOnATable() {
    Actor other = cluster.token("other", "cards", Role.WRITER, Role.MODEL_OWNER);
    cluster.refused(ErrorCode.FORBIDDEN, other, keeping("32d"));
    assertThatThrownBy(() -> keeping("0")).hasMessageContaining("defs.yaml:");
    assertThatThrownBy(
            () ->
                Harness.applying(
                    Harness.LENDING.replace("source: events", "source: events\n    retention: 9d")))
        .hasMessageContaining("put `retention` in the source");
  }
}
