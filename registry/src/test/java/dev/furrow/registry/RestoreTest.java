package dev.furrow.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.Changes;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreTest {
  private static final Command.CreateCluster CREATE =
      new Command.CreateCluster(
          "new", 2, 1, List.of(new NodeRecord("only", "host", 1, "", false)), "1".repeat(64));

  private final Harness origin = Harness.lending();

  @Test
  void aLargeCatalogArrivesWholeThoughEveryEntryIsRepeated() {
    for (int note = 0; note < 10_000; note++) {
      origin.run(new Command.Note("note", "number " + note, "", null));
    }
    Catalog backup = origin.catalog();

    Registry registry = restore(backup, origin.now());

    Catalog catalog = registry.catalog();
    assertThat(catalog.audit().subList(0, backup.audit().size())).isEqualTo(backup.audit());
    assertThat(catalog.audit()).hasSize(backup.audit().size() + 4);
    assertThat(catalog.gaps())
        .extracting(gap -> gap.latest().range())
        .containsExactly(
            new TimeRange(
                Times.parse("2027-01-01T00:00:00Z"), catalog.cluster().lost().getFirst().to()));
    assertThat(catalog.tables()).isEqualTo(backup.tables());
    assertThat(catalog.nodes()).isEqualTo(CREATE.founders());
    assertThat(List.of(registry.position(0), registry.position(1))).containsExactly(5L, 0L);
  }

  @Test
  void aSecondRestoreRemembersTheFirstGap() {
    long firstBackup = origin.now();
    Registry first = restore(origin.catalog(), firstBackup);

    Registry second = restore(first.catalog(), first.time());

    assertThat(second.catalog().cluster().lost())
        .extracting(TimeRange::from)
        .containsExactly(firstBackup + 1, first.time() + 1);
  }

  @Test
  void aRecoveryFromOneDiskMarksWhatMayBeLostAndStopsNoScore() {
    long last = origin.now();
    origin.run(Actor.CLUSTER, new Command.RecoverRegistry(last - Times.SECOND, "two disks burned"));

    Catalog catalog = origin.catalog();
    assertThatThrownBy(() -> catalog.cluster().requireKnown(last)).hasMessageContaining("history");
    assertThat(catalog.gaps())
        .singleElement()
        .satisfies(gap -> assertThat(gap.latest().accepted()).isEqualTo(gap.latest().range()));
  }

  @Test
  void noLoadTakesTheIdOfOneThatARecoveryLost() {
    long lost = Harness.lending().begin("events", LoadState.Kind.PATCH, 0, 1);
    Harness survivor = Harness.lending();
    survivor.run(Actor.CLUSTER, new Command.RecoverRegistry(survivor.now(), "two disks burned"));

    long next = survivor.begin("events", LoadState.Kind.PATCH, 0, 1);

    assertThat(survivor.catalog().findLoad(lost)).isNull();
    assertThat(survivor.catalog().load(next).id()).isEqualTo(next);
    assertThat(survivor.begin("events", LoadState.Kind.PATCH, 0, 1)).isEqualTo(next + 1);
  }

  @Test
  @KnownBug(failsWith = "the number of a lost version")
  void noVersionTakesTheNumberOfOneThatARecoveryLost() {
    int lost = Harness.lending().register("spend@v1:total_30d");
    Harness survivor = Harness.lending();
    survivor.run(Actor.CLUSTER, new Command.RecoverRegistry(survivor.now(), "two disks burned"));

    assertThat(survivor.register("spend@v1:purchases_1h"))
        .as("the number of a lost version")
        .isNotEqualTo(lost);
  }

  /** The survivor can't know whether the table got its first rows over HTTP in the lost time. */
  @Test
  @KnownBug(failsWith = "the gaps of a table with a topic")
  void aRecoveryMarksATableWithATopicToo() {
    Harness survivor = new Harness();
    survivor.apply(
        """
        sources: [{name: fed, team: risk, entity: k, id: id, time: at, fields: {amount: long},
                   watermark: caught_up, kafka: {brokers: 'localhost:9092', topic: fed}}]""");
    survivor.run(Actor.CLUSTER, new Command.RecoverRegistry(survivor.now(), "two disks burned"));

    assertThat(survivor.catalog().gaps()).as("the gaps of a table with a topic").isNotEmpty();
  }

  @Test
  void timeNeverGoesBackBehindTheBackup() {
    RestorePlan plan = new RestorePlan(CREATE, origin.catalog(), origin.now(), List.of(5L, 0L));
    Registry registry = new Registry();
    registry.apply(origin.now() - Times.DAY, Actor.CLUSTER, null, plan.next(registry.catalog()));

    Outcome early =
        registry.apply(
            origin.now() - Times.HOUR, Actor.CLUSTER, null, plan.next(registry.catalog()));

    assertThat(early.result()).asString().contains("clocks are before the backup");
    assertThat(registry.catalog().created()).isFalse();
  }

  private static Registry restore(Catalog backup, long time) {
    RestorePlan plan = new RestorePlan(CREATE, backup, time, List.of(5L, 0L));
    Registry registry = new Registry();
    while (!registry.catalog().created()) {
      Command next = plan.next(registry.catalog());
      byte[] entry = new Proposal(time + Times.HOUR, Actor.CLUSTER, null, next).encode();
      registry.apply(Proposal.decode(entry)).result(Result.Done.class);
      registry.apply(Proposal.decode(entry)).result(Result.Done.class);
    }
    return registry;
  }

  @Test
  void changesThatFitNoCatalogAreRefusedAndDoNotStopTheLog() {
    Harness origin = Harness.lending();
    long id = origin.begin("events", LoadState.Kind.PATCH, 0, 1);
    byte[] withoutItsTable = Changes.encode(List.of(new Change.PutLoad(origin.catalog().load(id))));
    Registry registry = new Registry();
    Outcome outcome =
        registry.apply(1, Actor.CLUSTER, null, new Command.RestorePart(0, withoutItsTable));
    assertThat(outcome.result()).isInstanceOf(Result.Refused.class);
    assertThat(registry.catalog()).isSameAs(Catalog.EMPTY);
  }
}
