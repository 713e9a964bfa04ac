package dev.furrow.server.serving;

import static dev.furrow.core.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Restores;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.parse.DefinitionParser;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Level;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import dev.furrow.registry.PlacementStep;
import dev.furrow.registry.Proposal;
import dev.furrow.registry.Registry;
import dev.furrow.registry.Result;
import dev.furrow.registry.Validity;
import dev.furrow.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** Times are in seconds. */
class InterruptionsTest {
  private final List<TimeRange> outages = new ArrayList<>();
  private Restores restores = Restores.NONE;

  private void outage(int from, int to) {
    outages.add(new TimeRange(from * SECOND, to * SECOND));
  }

  private void failover(int at) {
    outage(at, at);
  }

  /** For a feed that was current until it stopped. */
  private boolean excusesAt(int now, int stoppedAt) {
    return excusesAt(now, 5, time -> Math.min(time, stoppedAt));
  }

  private boolean excusesAt(int now, int tolerated, LongUnaryOperator watermarkAt) {
    long lag = now - watermarkAt.applyAsLong(now);
    assertThat(lag).isGreaterThan(tolerated);
    return Interruptions.explain(
        Interruptions.recorded(outages, restores),
        time -> watermarkAt.applyAsLong(time / SECOND) * SECOND,
        now * SECOND,
        lag * SECOND,
        tolerated * SECOND);
  }

  @Test
  void anOutageExcusesOnlyTheFeedsThatItStoppedAndNotForLong() {
    assertThat(excusesAt(1_000, 990)).isFalse();

    outage(1_000, 1_014);
    assertThat(excusesAt(1_014, 999)).isTrue();
    assertThat(excusesAt(1_022, 999)).isTrue();
    assertThat(excusesAt(1_022, 990)).as("stopped before").isFalse();
    assertThat(excusesAt(1_022, 1_016)).as("stopped afterwards").isFalse();
    assertThat(excusesAt(1_050, 999)).as("never came back").isFalse();
  }

  @Test
  void theRegistrysRecordOfAnOutageExcusesALag() {
    recordAnOutageAt(Level.V0_5);

    assertThat(excusesAt(1_022, 999)).isTrue();
  }

  @Test
  @KnownBug(failsWith = "an outage before the upgrade was finished")
  void evenIfTheUpgradeWasNotFinished() {
    recordAnOutageAt(Level.V0_4);

    assertThat(excusesAt(1_022, 999)).as("an outage before the upgrade was finished").isTrue();
  }

  @Test
  void theLossOfAReaderThatLeadsNoShardExcusesALag() {
    Registry registry = withATopicThatBReads();

    submit(registry, 1_002, readBy(registry, "a", Map.of("a", 1L)));

    assertThat(recordExcusesAt(registry, 1_010)).isTrue();
  }

  @Test
  void soDoesItsRestart() {
    Registry registry = withATopicThatBReads();

    submit(registry, 1_002, readBy(registry, "b", Map.of("a", 1L, "b", 3L)));

    assertThat(recordExcusesAt(registry, 1_010)).isTrue();
  }

  @Test
  void aPartitionThatMovesForBalanceExcusesNothing() {
    Registry registry = withATopicThatBReads();

    submit(registry, 1_002, readBy(registry, "a", Map.of("a", 1L, "b", 2L)));

    assertThat(recordExcusesAt(registry, 1_010)).isFalse();
  }

  @Test
  void norDoesOneThatMovesSinceItsBrokersAreSilent() {
    Registry registry = withATopicThatBReads();

    submit(registry, 1_001, new Command.ReportReach(topicIn(registry), "b", false));
    submit(registry, 1_002, readBy(registry, "a", Map.of("a", 1L)));

    assertThat(recordExcusesAt(registry, 1_010)).isFalse();
  }

  @Test
  void aShardThatLackedAMajorityExcusesALag() {
    Registry registry = withATopicThatBReads(Level.V0_6);
    List<String> members = List.of("a", "b");
    submit(
        registry,
        1_000,
        new Command.Place(List.of(new PlacementStep.NewEpoch(0, 0, "b", 2, members))));
    submit(
        registry,
        1_002,
        new Command.Place(List.of(new PlacementStep.NewEpoch(0, 1, "a", 1, members))));
    for (int second = 1_003; second <= 1_060; second++) {
      submit(
          registry,
          second,
          new Command.RecordStalledShards(second < 1_005 ? List.of() : List.of(0)));
    }
    assertThat(stallExcusesAt(registry, 1_060, 1_001)).as("while it lasts").isTrue();
    var reform = new PlacementStep.Reform(0, 2, "a", 1, List.of("a"), Map.of("a", 0L));
    submit(registry, 1_060, new Command.Place(List.of(reform)));
    assertThat(registry.catalog().placement(0).members()).containsExactly("a");

    submit(registry, 1_061, new Command.RecordStalledShards(List.of()));

    assertThat(stallExcusesAt(registry, 1_062, 1_001)).as("a minute without a majority").isTrue();
    assertThat(stallExcusesAt(registry, 1_062, 980)).as("stopped before").isFalse();
    assertThat(stallExcusesAt(registry, 1_200, 1_001)).as("never came back").isFalse();
    assertThat(registry.catalog().cluster().downFor(1_030 * SECOND)).as("marks no value").isZero();
  }

  @Test
  void butNotThatOfAnotherShardsEntity() {
    Registry registry = withATopicThatBReads(Level.V0_6);
    for (int second = 1_001; second <= 1_060; second++) {
      submit(registry, second, new Command.RecordStalledShards(List.of(1)));
    }

    assertThat(stallExcusesAt(registry, 1_060, 1_001)).isFalse();
  }

  private boolean stallExcusesAt(Registry registry, int now, int stoppedAt) {
    Catalog catalog = registry.catalog();
    outages.clear();
    outages.addAll(
        Interruptions.interruptionsOf(
            catalog, catalog.table("taps"), EntityKey.of(1), now * SECOND));
    return excusesAt(now, stoppedAt);
  }

  /** For a feed that stopped at 1,000. */
  private boolean recordExcusesAt(Registry registry, int now) {
    outages.addAll(registry.catalog().cluster().outages());
    return excusesAt(now, 1_000);
  }

  private static Registry withATopicThatBReads() {
    return withATopicThatBReads(Level.V0_5);
  }

  private static Registry withATopicThatBReads(Level level) {
    Registry registry = new Registry();
    List<NodeRecord> founders =
        List.of(
            new NodeRecord("a", "localhost", 1, "a", false),
            new NodeRecord("b", "localhost", 3, "b", false));
    Command create = new Command.CreateCluster("test", 1, 2, founders, "0".repeat(64));
    registry.apply(new Proposal(1_000 * SECOND, Actor.CLUSTER, null, create, level));
    String source =
        """
        sources:
          - {name: taps, team: cards, entity: borrower, id: id, time: at, fields: {cents: long},
             watermark: caught_up, kafka: {brokers: "localhost:9092", topic: taps}}
        """;
    submit(
        registry,
        1_000,
        new Command.Apply(DefinitionParser.parse(List.of(new SourceFile("t.yaml", source))), null));
    submit(registry, 1_000, new Command.ReportPartitions(topicIn(registry), 1));
    submit(registry, 1_000, readBy(registry, "b", Map.of("a", 1L, "b", 2L)));
    return registry;
  }

  private static int topicIn(Registry registry) {
    return registry.catalog().table("taps").id();
  }

  private static Command readBy(Registry registry, String owner, Map<String, Long> proven) {
    return new Command.AssignPartitions(topicIn(registry), Map.of(0, owner), Map.of(), proven);
  }

  /** A node is down from 1,000 to 1,014, and then finishes any upgrade. */
  private void recordAnOutageAt(Level level) {
    Registry registry = new Registry();
    List<NodeRecord> founders = List.of(new NodeRecord("a", "localhost", 1, "a", false));
    Command create = new Command.CreateCluster("test", 1, 1, founders, "0".repeat(64));
    registry
        .apply(new Proposal(1_000 * SECOND, Actor.CLUSTER, null, create, level))
        .result(Result.class);
    Level proposed = level.isAtLeast(Level.OLDEST_RUN) ? Level.NEWEST : level;
    submit(registry, 1_000, new Command.ReportLevels(Map.of("a", Level.V0_5.number())), proposed);
    submit(registry, 1_014, new Command.Tick(List.of()), proposed);
    assertThat(registry.catalog().cluster().level()).isEqualTo(level);
    if (level != Level.V0_5) {
      submit(registry, 1_015, new Command.RaiseLevel(Level.V0_5.number()));
    }
    outages.addAll(registry.catalog().cluster().outages());
  }

  private static void submit(Registry registry, int at, Command command) {
    submit(registry, at, command, Level.NEWEST);
  }

  private static void submit(Registry registry, int at, Command command, Level level) {
    registry
        .apply(
            new Proposal(
                at * SECOND,
                Actor.CLUSTER,
                null,
                command,
                level,
                Validity.UNLIMITED,
                /* isTimed= */ true,
                0))
        .result(Result.class);
  }

  @Test
  void aLaterOutageExcusesNoEarlierLag() {
    outage(1_000, 1_014);

    assertThat(excusesAt(990, 5, time -> time < 995 ? Math.min(time, 980) : time)).isFalse();
  }

  @Test
  void aNodeThatKeepsFailingExcusesNoFeedForLong() {
    for (int second = 1_000; second < 1_080; second += 8) {
      failover(second);
    }
    assertThat(excusesAt(1_079, 1_070)).isTrue();
    assertThat(excusesAt(1_079, 1_020)).as("dead for a minute").isFalse();
  }

  @Test
  void aSecondOutageDoesNotUseUpAFeedsTime() {
    outage(1_000, 1_010);
    outage(1_015, 1_600);

    assertThat(excusesAt(1_800, 999)).isTrue();
    assertThat(excusesAt(1_950, 999)).isFalse();
  }

  @Test
  void aLongOutageExcusesNoFeedThatWasNotDelivering() {
    outage(400, 930);

    assertThat(excusesAt(940, 400)).isTrue();
    assertThat(excusesAt(940, 300)).as("stopped before").isFalse();
    assertThat(Interruptions.explain(outages, _ -> Long.MIN_VALUE, 940 * SECOND, Long.MAX_VALUE, 0))
        .as("never delivered")
        .isFalse();
    assertThat(Interruptions.explain(outages, time -> time, 940 * SECOND, 640 * SECOND, 0))
        .as("a view that stopped before")
        .isFalse();
  }

  @Test
  void aFailoverExcusesAFeedThatStoppedJustThen() {
    failover(1_002);

    assertThat(excusesAt(1_003, 996)).isTrue();
    assertThat(excusesAt(1_010, 1_000)).isTrue();
    assertThat(excusesAt(1_100, 1_000)).as("never came back").isFalse();
  }

  @Test
  void aRollingRestartExcusesNoFeedThatDiedBefore() {
    List.of(1_020, 1_030, 1_040).forEach(this::failover);

    assertThat(excusesAt(1_041, 1_000)).isFalse();
  }

  @Test
  void aFeedThatUsuallyUsesMostOfItsToleranceIsExcusedWhileItCatchesUp() {
    outage(1_000, 1_025);

    for (int delay = 1; delay <= 30; delay++) {
      long usual = delay;
      LongUnaryOperator feed =
          time -> Math.min(time, 1_000 + 2 * Math.max(0, time - 1_035)) - usual;
      for (int now = 1_035; now <= 1_055 && now - feed.applyAsLong(now) > 30; now++) {
        assertThat(excusesAt(now, 30, feed)).as("%d s behind, at %d", delay, now).isTrue();
      }
    }
  }

  @Test
  void aRestoreLastsFromItsBackupToItsConfirmation() {
    restores = restores.plus(new Restores.Restore(1_000 * SECOND, 2_000 * SECOND, Times.NEVER));
    outage(2_100, 2_110);
    assertThat(excusesAt(4_000, 999)).isTrue();

    restores = restores.allConfirmed(5_000 * SECOND, /* withoutArchive= */ false);
    assertThat(excusesAt(5_290, 999)).isTrue();
    assertThat(excusesAt(5_001, 990)).as("stopped before the backup").isFalse();
    assertThat(excusesAt(5_310, 999)).as("never came back").isFalse();
  }
}
