package dev.furrow.registry;

import static dev.furrow.registry.Harness.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.GapStanding;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An upgrade leaves the tables with a topic in doubt until their old rejects are marked. */
class UpgradeGapTest {
  private static final String SOURCES =
      """
      sources:
        - {name: posted, team: t, entity: k, id: id, time: at, fields: {amount: long}, watermark: caught_up}
        - {name: fed, team: t, entity: k, id: id, time: at, fields: {amount: long}, watermark: caught_up,
           kafka: {brokers: 'localhost:9092', topic: fed}}
      """;

  private final Registry registry = new Registry();
  private long clock = Harness.START;

  @BeforeEach
  void upgrade() {
    var nodes = List.of(new NodeRecord("only", "host", 1, "", false));
    submit(
        Actor.CLUSTER, new Command.CreateCluster("test", 1, 1, nodes, "1".repeat(64)), Level.V0_3);
    submit(ADMIN, Harness.applying(SOURCES), Level.V0_3).result(Result.Applied.class);
    submit(Actor.CLUSTER, new Command.Tick(List.of()), Level.V0_4);
  }

  @Test
  void onlyATableWithATopicIsInDoubtAndOnlyFromTheUpgradeOn() {
    assertThat(registry.catalog().gaps()).hasSize(1).isEqualTo(fed().gaps());
    assertThat(fed().standings(clock).getFirst().status()).isEqualTo(GapStanding.Status.ACCEPTED);
    assertThat(fed().inHindsight(clock - 1, clock).losses().isEmpty()).isTrue();
  }

  @Test
  void onlyTheClusterEndsTheDoubtAndNoLaterRowPaysForIt() {
    Gap gap = fed().gaps().getFirst();
    Command close = new Command.CloseGap(gap.id(), gap.latest().range(), "done");

    assertThat(submit(ADMIN, close, Level.V0_4).result()).asString().contains("closes by itself");
    submit(Actor.CLUSTER, close, Level.V0_4).result(Result.Done.class);

    assertThat(fed().inHindsight(clock - 1, clock).losses().isEmpty()).isFalse();
    assertThat(fed().losses(clock).isEmpty()).isTrue();
    assertThat(fed().hasHindsightOf(clock)).isFalse();
  }

  private TableHistory fed() {
    return registry.catalog().history(registry.catalog().table("fed").id());
  }

  private Outcome submit(Actor actor, Command command, Level level) {
    clock += Times.SECOND;
    return registry.apply(new Proposal(clock, actor, null, command, level));
  }
}
