package dev.furrow.registry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.AliasMove;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CanariesTest {
  private static final String HOURLY = "spend@v1:purchases_1h";
  private static final Command WITHDRAW =
      new Command.Withdraw("risk", Alias.CHAMPION, null, null, null);

  private final Harness cluster = Harness.lending();

  @BeforeEach
  void promoteTwoVersionsAndApproveTwoMore() {
    cluster.promoteNew(HOURLY);
    cluster.promoteNew(HOURLY);
    cluster.run(Harness.passing(cluster.register("spend@v1:total_30d"), "load_test"));
    cluster.run(Harness.passing(cluster.register(HOURLY), "load_test"));
  }

  private Command sharing(int version, double share) {
    return new Command.Promote(
        "risk",
        version,
        Alias.CHAMPION,
        null,
        null,
        false,
        share,
        cluster.promoting(version).watermarks(),
        null,
        null,
        null);
  }

  private Alias alias() {
    return cluster.catalog().model("risk").alias(Alias.CHAMPION);
  }

  private Set<Integer> keysOf(int version, long asOf) {
    AliasMove move = alias().moveAt(asOf);
    return IntStream.range(0, 20_000)
        .filter(key -> move.versionFor(EntityKey.of(key)) == version)
        .boxed()
        .collect(Collectors.toSet());
  }

  @Test
  void raisingOnlyAddsKeysAndEachCandidateHasItsOwn() {
    cluster.run(sharing(3, 0.05));
    long started = cluster.now();
    cluster.run(sharing(3, 0.5));
    Set<Integer> first = keysOf(3, started);
    assertThat(first).as("replays depend on exactly these keys").hasSize(1_037);
    assertThat(first.stream().map(key -> EntityKey.of(key).shard(16)).distinct()).hasSize(16);
    assertThat(keysOf(3, cluster.now())).hasSizeBetween(9_700, 10_300).containsAll(first);

    cluster.run(sharing(3, 0));
    cluster.run(sharing(4, 0.05));
    assertThat(keysOf(4, cluster.now()).stream().filter(first::contains)).hasSizeLessThan(100);
  }

  @Test
  void onlyMoreKeysNeedTheGate() {
    cluster.run(sharing(3, 0.2));
    cluster.run(new Command.RecordResult("risk", 3, "load_test", false, ""));
    cluster.refused(sharing(3, 0.3));
    cluster.refused(sharing(3, 1));
    cluster.run(sharing(3, 0.1));
    cluster.refused(sharing(3, 0.2));
    cluster.run(sharing(3, 0));
    assertThat(alias().serving()).containsExactly(2);
    cluster.refused(sharing(3, 0.01));
  }

  @Test
  void thereIsOneAtATimeBesideAnotherHolder() {
    cluster.refused(sharing(2, 0.5));
    cluster.refused(ErrorCode.BAD_INPUT, Harness.ADMIN, sharing(3, 5));
    cluster.run(sharing(3, 0.5));
    cluster.refused(sharing(4, 0.1));
    cluster.refused(sharing(4, 0));
    assertThat(alias().inService()).containsExactly(2, 3, 1);
    assertThat(cluster.run(sharing(4, 1)).as(Result.Moved.class).warnings())
        .contains("this ends the canary, version 3 for 50% of keys");
    assertThat(alias().rollbackTargets()).containsExactly(2, 1);
  }

  @Test
  void aRollbackOnlyEndsItAndNeverReturnsToIt() {
    cluster.run(sharing(3, 0.5));
    cluster.refused(Harness.rollingBack(1, true));
    Command ofTheCanary =
        new Command.Rollback("risk", Alias.CHAMPION, null, 3, null, false, null, null);
    cluster.run(ofTheCanary);
    cluster.refused(ofTheCanary);
    assertThat(alias().serving()).containsExactly(2);
    cluster.refused(Harness.rollingBack(3, true));
    assertThat(cluster.run(Harness.rollingBack(null, false)).as(Result.Moved.class).version())
        .isEqualTo(1);
  }

  @Test
  void aRollbackThatExpectsTheHolderDoesNotEndIt() {
    cluster.run(sharing(3, 0.5));
    Command ofTheHolder =
        new Command.Rollback("risk", Alias.CHAMPION, null, 2, null, false, null, null);
    assertThat(cluster.refused(ofTheHolder).message()).contains("--expect 3");
  }

  @Test
  void onlyAPromotionFollowsAWithdrawal() {
    cluster.run(sharing(3, 0.5));
    cluster.refused(ErrorCode.FORBIDDEN, cluster.token("eve", "ads", Role.MODEL_OWNER), WITHDRAW);
    cluster.run(WITHDRAW);
    assertThat(alias().inService()).isEmpty();
    assertThat(RollbackReadiness.ofAll(cluster.catalog(), cluster.now())).isEmpty();
    assertThat(cluster.submit(Harness.ADMIN, null, WITHDRAW).changes()).isEmpty();
    cluster.refused(Harness.rollingBack(null, true));
    cluster.refused(sharing(3, 0.5));
    cluster.run(cluster.promoting(4));
    cluster.refused(Harness.rollingBack(null, true));
    cluster.refused(Harness.rollingBack(2, true));
  }

  @Test
  void aWithdrawnChampionStillSetsTheBar() {
    cluster.apply(Harness.gate("auc: {min: 0.5, max_drop: 0.01}"));
    cluster.run(WITHDRAW);
    var pass =
        new Command.RecordGateRun.Finding("auc", true, "", Map.of(), List.of(), null, Map.of());
    cluster.run(new Command.RecordGateRun("risk", 3, 2, Alias.NONE, List.of(pass)));
    assertThat(cluster.refused(cluster.promoting(3)).message())
        .contains("compared with no champion");
  }
}
