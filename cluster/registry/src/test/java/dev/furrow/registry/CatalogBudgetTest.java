package dev.furrow.registry;

import static dev.furrow.registry.Harness.ADMIN;
import static dev.furrow.registry.RegistrySizeTest.patching;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.tables.Load;
import dev.furrow.core.FurrowException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogBudgetTest {
  private static final CatalogBudget BUDGET = new CatalogBudget(200_000);
  private static final Load.File FILE = new Load.File("f".repeat(900), "0".repeat(64));

  private final Harness cluster = Harness.lending();
  private final Actor loader = cluster.token("loader", "platform", Role.WRITER);

  @Test
  void aTeamThatFillsItsPartLeavesRoomForOthers() {
    Actor other = cluster.token("other", "risk", Role.WRITER);
    Command load = patching("events", Collections.nCopies(10, FILE));
    fill(loader, load);

    assertThat(cluster.catalog().size().total()).isBetween(150_000L, 220_000L);
    run(other, patching("bureau@v1", List.of(FILE)));
    run(loader, new Command.AbandonLoad(1));

    assertThat(Catalog.decode(cluster.catalog().encode()).size())
        .isEqualTo(cluster.catalog().size());
  }

  @Test
  void aFullCatalogStillTakesRollbacksAndRevocations() {
    Actor owner = cluster.token("owner", "cards", Role.MODEL_OWNER);
    cluster.promoteNew("spend@v1:purchases_1h");
    cluster.promoteNew("spend@v1:purchases_1h");
    fill(
        owner,
        new Command.OverrideLag(
            "risk", Duration.ofHours(1), Duration.ofHours(1), "r".repeat(2_000)));
    run(loader, patching("events", List.of()));
    fill(ADMIN, new Command.RecordResult("risk", 2, "load_test", true, "e".repeat(16_000)));

    run(owner, Harness.rollingBack(null, false));
    run(ADMIN, new Command.RevokeToken("owner", null));
  }

  @Test
  void aLargeCommandIsJudgedByWhatItWouldDo() {
    assertThatThrownBy(() -> admit(loader, patching("events", Collections.nCopies(300, FILE))))
        .hasMessageContaining("no room");
    assertThatThrownBy(() -> admit(loader, patching("n".repeat(100_000), List.of())))
        .hasMessageContaining("there is no source");
  }

  @Test
  void monitorsCountWithTheResultsThatTheyWillKeep() {
    Actor owner = cluster.token("owner", "cards", Role.MODEL_OWNER);

    assertThatThrownBy(() -> admit(owner, monitors(20))).hasMessageContaining("no room");
    run(owner, monitors(2));
  }

  @Test
  void youngMonitorsOfAnEarlierReleaseKeepOutOnlyFurtherMonitors() {
    Actor owner = cluster.token("owner", "cards", Role.MODEL_OWNER);
    cluster.run(owner, monitors(20));

    run(owner, monitors(20));
    run(
        owner,
        Harness.applying("gates: [{model: other, team: cards, checks: {recorded: [review]}}]"));
    assertThatThrownBy(() -> admit(owner, monitors(21))).hasMessageContaining("no room");
  }

  private static Command monitors(int count) {
    return Harness.applying(
        IntStream.range(0, count)
            .mapToObj(
                "{name: m%d, model: risk, team: cards, checks: {shadow: {min_requests: 1, max_error_rate: 0.1}}}"
                    ::formatted)
            .collect(Collectors.joining(", ", "monitors: [", "]")));
  }

  private void fill(Actor actor, Command command) {
    assertThatThrownBy(() -> Collections.nCopies(100, command).forEach(each -> run(actor, each)))
        .isInstanceOf(FurrowException.class)
        .hasMessageContaining("no room for more from team " + actor.team());
  }

  private void run(Actor actor, Command command) {
    admit(actor, command);
    cluster.run(actor, command);
  }

  private void admit(Actor actor, Command command) {
    BUDGET.admit(cluster.catalog(), cluster::catalog, cluster.now() + 1, actor, command);
  }
}
