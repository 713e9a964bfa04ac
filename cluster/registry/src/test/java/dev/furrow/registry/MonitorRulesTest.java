package dev.furrow.registry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.monitors.Monitor;
import dev.furrow.catalog.monitors.MonitorAttempt;
import dev.furrow.catalog.monitors.MonitorResult;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MonitorRulesTest {
  private static final String HOURLY = "spend@v1:purchases_1h";
  private static final String MONITOR =
      "monitors: [{name: %s, model: %s, team: %s, checks: {drift: {max_psi: 0.2}}, on_fail: %s}]";

  private final Harness cluster = Harness.lending();

  @BeforeEach
  void promoteThreeVersions() {
    IntStream.range(0, 3).forEach(_ -> cluster.promoteNew(HOURLY));
    cluster.apply(MONITOR.formatted("one", "risk", "cards", "rollback"));
    cluster.apply(MONITOR.formatted("two", "risk", "risk", "rollback"));
  }

  private Alias alias() {
    return cluster.catalog().model("risk").alias(Alias.CHAMPION);
  }

  private Command run(String name, @Nullable Boolean passed, int... versions) {
    cluster.internal(new Command.Tick(List.of()));
    List<MonitorResult> results =
        IntStream.of(versions)
            .mapToObj(
                version ->
                    new MonitorResult(
                        "drift",
                        version,
                        passed,
                        100,
                        Map.of(),
                        "x".repeat(4_000),
                        null,
                        cluster.now(),
                        null))
            .toList();
    return new Command.RecordMonitorRun(
        name,
        cluster.catalog().findMonitor(name).touchedAt(),
        alias().moves().size(),
        results,
        ArtifactCheck.NOT_ASKED,
        null,
        null);
  }

  private String fail(String name, int... versions) {
    cluster.internal(run(name, false, versions));
    return cluster.catalog().findMonitor(name).results().getFirst().action();
  }

  @Test
  void aRollbackHappensOnceWhoeverReportsTheFailureAndHoweverOften() {
    List<Command> runs = List.of(run("one", false, 3), run("one", false, 3), run("two", false, 3));
    runs.forEach(cluster::internal);
    runs.forEach(cluster::internal);
    assertThat(cluster.catalog().findMonitor("one").results()).hasSize(1);
    assertThat(fail("two", 2)).contains("once already");
    cluster.apply(MONITOR.formatted("one", "risk", "risk", "rollback"));
    assertThat(fail("one", 2)).contains("once already");
    assertThat(alias().version()).isEqualTo(2);

    cluster.promoteNew(HOURLY);
    assertThat(fail("two", 4)).isEqualTo("rolled back to version 2");
  }

  @Test
  void onlyAFailingCanaryIsEndedAndItsHolderStays() {
    cluster.run(Harness.passing(cluster.register(HOURLY), "load_test"));
    cluster.run(
        new Command.Promote(
            "risk",
            4,
            Alias.CHAMPION,
            null,
            null,
            false,
            0.5,
            cluster.promoting(4).watermarks(),
            null,
            null,
            null));
    fail("one", 3);
    assertThat(alias().serving()).containsExactly(3, 4);
    fail("one", 3, 4);
    fail("one", 3);
    assertThat(alias().serving()).containsExactly(3);
  }

  @Test
  void aPersonsMoveIsNeverUndoneForWhatCameBeforeIt() {
    Command late = run("one", false, 3);
    cluster.promoteNew(HOURLY);
    cluster.internal(late);
    cluster.internal(run("one", null, 4));
    assertThat(alias().version()).isEqualTo(4);
    cluster.run(Harness.rollingBack(null, false));
    assertThat(fail("one", 3)).contains("brought this version back");
  }

  @Test
  void anotherTeamMayWatchButNotRollBack() {
    Actor eve = cluster.token("eve", "ads", Role.MODEL_OWNER);
    cluster.refused(
        ErrorCode.FORBIDDEN,
        eve,
        Harness.applying(MONITOR.formatted("m", "risk", "ads", "rollback")));
    cluster.refused(
        ErrorCode.FORBIDDEN,
        eve,
        Harness.applying(MONITOR.formatted("one", "risk", "ads", "alert, retired: true")));
    cluster.run(eve, Harness.applying(MONITOR.formatted("m", "risk", "ads", "alert")));
    cluster.refused(
        ErrorCode.FORBIDDEN,
        eve,
        Harness.applying(MONITOR.formatted("m", "later", "cards", "rollback")));
    assertThat(fail("m", 3)).isNull();
    assertThat(alias().version()).isEqualTo(3);
  }

  @Test
  void runsThatNeverEndAreKeptAndWaitEverLonger() {
    cluster.internal(run("one", true, 3));
    List<Long> pauses = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      Monitor monitor = Catalog.decode(cluster.catalog().encode()).findMonitor("one");
      MonitorAttempt begun = MonitorAttempt.begunAfter(monitor.attempt(), cluster.now());
      cluster.internal(Command.RecordMonitorRun.of(monitor, begun.lost()));
      pauses.add((begun.nextAt() - begun.at()) / Times.SECOND);
    }
    assertThat(pauses).containsExactly(30L, 600L, 7_200L);
    assertThat(cluster.catalog().findMonitor("one").status(cluster.catalog()))
        .isEqualTo(Monitor.Status.UNMEASURED);

    Command overtaken = run("one", true, 3);
    cluster.promoteNew(HOURLY);
    cluster.internal(overtaken);
    assertThat(cluster.catalog().findMonitor("one").attempt()).isNull();
  }

  @Test
  void aMonitorThatKeepsFailingStopsGrowingTheCatalog() {
    cluster.apply(MONITOR.formatted("one", "risk", "cards", "alert"));
    IntStream.range(0, Monitor.RESULTS_KEPT).forEach(_ -> fail("one", 3));
    long full = cluster.catalog().size().total();
    IntStream.range(0, 20).forEach(_ -> fail("one", 3));
    assertThat(cluster.catalog().size().total()).isEqualTo(full).isLessThan(109_000);
    cluster.apply(MONITOR.formatted("two", "risk", "risk", "rollback, retired: true"));
    assertThat(cluster.catalog().size().total()).isLessThan(70_000);
    assertThat(Catalog.decode(cluster.catalog().encode()).monitors()).hasSize(1);
    cluster.apply(MONITOR.formatted("one", "risk", "cards", "alert, retired: true"));
    assertThat(Catalog.decode(cluster.catalog().encode()).monitors()).isEmpty();
  }
}
