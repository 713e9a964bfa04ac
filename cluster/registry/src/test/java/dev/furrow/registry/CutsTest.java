package dev.furrow.registry;

import static dev.furrow.registry.Harness.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.ClusterRecord;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.shards.Cut;
import dev.furrow.catalog.shards.Epoch;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Json;
import dev.furrow.core.Level;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CutsTest {
  private static final List<String> FOUNDERS = List.of("a", "b", "c");
  private static final List<String> MOVED = List.of("a", "b", "d");

  private final Harness cluster = new Harness();

  @BeforeEach
  void placeTheFirstShard() {
    place(new PlacementStep.NewEpoch(0, 0, "a", 11, FOUNDERS));
    cluster.internal(new Command.JoinNode("d", "localhost", 7430, ""));
  }

  private ShardPlacement place(PlacementStep step) {
    cluster.internal(new Command.Place(List.of(step)));
    return cluster.catalog().placement(0);
  }

  private List<Cut> tick(int epoch, long durable, long timesSynced) {
    return cluster
        .internal(new Command.Tick(List.of(new ShardProgress(0, epoch, durable, timesSynced))))
        .cuts();
  }

  @Test
  void aFailoverIsRecordedAndIsNoDowntime() {
    place(new PlacementStep.NewEpoch(0, 1, "b", 22, FOUNDERS));

    ClusterRecord record = cluster.catalog().cluster();
    assertThat(record.outages()).containsExactly(new TimeRange(cluster.now(), cluster.now()));
    assertThat(record.downFor(cluster.now())).isZero();
  }

  @Test
  void timeRisesWhateverIsProposed() {
    long before = cluster.now();
    cluster.clock -= Times.HOUR;
    tick(1, 0, 0);
    assertThat(cluster.now()).isEqualTo(before + 1);
  }

  @Test
  void eachCutNamesThePositionBeforeItAndLeavesTheCatalogAlone() {
    Catalog before = cluster.registry.catalog();
    assertThat(tick(1, 5, 0)).containsExactly(new Cut(0, 0, 5, cluster.now()));
    assertThat(tick(1, 4, 0)).isEmpty();
    assertThat(tick(1, 9, 0)).containsExactly(new Cut(0, 5, 9, cluster.now()));
    assertThat(cluster.registry.catalog()).isSameAs(before);
  }

  @Test
  void aCutIsKeptUntilAMajorityHasAllOfItsTimes() {
    tick(1, 5, 0);
    tick(1, 9, 0);
    tick(1, 9, 8);
    assertThat(cluster.registry.retainedCuts(0)).extracting(Cut::to).containsExactly(9L);
    tick(1, 12, 12);
    assertThat(cluster.registry.retainedCuts(0)).extracting(Cut::to).containsExactly(12L);
  }

  @Test
  void anEpochStartsAtTheLastCutAndFencesThoseBeforeIt() {
    tick(1, 5, 0);
    assertThat(place(new PlacementStep.NewEpoch(0, 1, "b", 22, FOUNDERS)).epochs())
        .containsExactly(new Epoch(1, "a", 11, 0), new Epoch(2, "b", 22, 5));
    assertThat(tick(1, 8, 5)).isEmpty();
    assertThat(cluster.registry.retainedCuts(0)).hasSize(1);
    assertThat(tick(2, 6, 0)).hasSize(1);
  }

  @Test
  void newsOfUnplacedOrUnknownShardsIsIgnored() {
    var news = List.of(new ShardProgress(1, 0, 5, 0), new ShardProgress(2, 1, 5, 0));
    assertThat(cluster.internal(new Command.Tick(news)).cuts()).isEmpty();
  }

  @Test
  void lateAndUnsafeStepsAreSkipped() {
    ShardPlacement before = cluster.catalog().placement(0);
    assertThat(
            List.of(
                place(new PlacementStep.NewEpoch(0, 0, "b", 22, FOUNDERS)),
                place(new PlacementStep.NewEpoch(0, 1, "d", 22, FOUNDERS)),
                place(new PlacementStep.NewEpoch(0, 1, "a", 11, MOVED)),
                place(new PlacementStep.NewEpoch(0, 1, "a", 11, List.of("a", "a", "b"))),
                place(new PlacementStep.SetLearners(0, 1, List.of("stranger")))))
        .containsOnly(before);
  }

  @Test
  void aRetiringCopyStaysUntilAMajorityOfTheNewMembersHoldsTheEpochsStart() {
    tick(1, 5, 0);
    place(new PlacementStep.SetLearners(0, 1, List.of("d")));
    cluster.run(new Command.DrainNode("c", true));
    ShardPlacement moved = place(new PlacementStep.NewEpoch(0, 1, "a", 11, MOVED));
    assertThat(List.of(moved.learners(), moved.retiring()))
        .containsExactly(List.of(), List.of("c"));

    assertThat(place(new PlacementStep.ReleaseRetiring(0, 2, Map.of("a", 5L, "c", 5L, "d", 4L))))
        .isEqualTo(moved);
    assertThat(cluster.refused(new Command.RemoveNode("c")).message())
        .contains("still keeps 1 shards");
    assertThat(place(new PlacementStep.ReleaseRetiring(0, 2, Map.of("a", 5L, "d", 5L))).retiring())
        .isEmpty();
    cluster.run(new Command.RemoveNode("c"));
    assertThat(cluster.catalog().nodes()).extracting(NodeRecord::name).isEqualTo(MOVED);
  }

  @Test
  void onlyCopiesThatHoldTheLastCutReformAShard() {
    tick(1, 5, 0);
    ShardPlacement before = place(new PlacementStep.SetLearners(0, 1, List.of("d")));
    assertThat(
            List.of(
                place(reformLedByA(Map.of("a", 4L, "b", 5L, "d", 5L))),
                place(reformLedByA(Map.of("a", 5L, "c", 5L, "d", 4L)))))
        .containsOnly(before);

    tick(1, 6, 0);
    assertThat(place(reformLedByA(Map.of("a", 5L, "d", 5L)))).as("overtaken").isEqualTo(before);

    ShardPlacement reformed = place(reformLedByA(Map.of("a", 6L, "d", 6L)));
    assertThat(List.of(reformed.members(), reformed.retiring()))
        .containsExactly(MOVED, List.of("c"));
    assertThat(reformed.currentEpoch().start()).isEqualTo(6);
  }

  private static PlacementStep reformLedByA(Map<String, Long> heldThrough) {
    return new PlacementStep.Reform(0, 1, "a", 11, MOVED, heldThrough);
  }

  @Test
  void drainingLeavesEnoughNodesAndOutlastsARestart() {
    cluster.run(new Command.DrainNode("d", true));
    cluster.internal(new Command.JoinNode("d", "elsewhere", 7430, ""));
    assertThat(cluster.catalog().node("d").draining()).isTrue();
    assertThat(cluster.refused(new Command.DrainNode("a", true)).message())
        .contains("add a node first");
  }

  @Test
  void aClusterIsCreatedOnce() {
    assertThat(cluster.internal(new Command.CreateCluster("test", 9, 1, List.of(), "x")).changes())
        .isEmpty();
    cluster.refused(
        ErrorCode.REFUSED, Actor.CLUSTER, new Command.CreateCluster("other", 2, 3, List.of(), "x"));
    assertThat(
            new Registry().apply(1, ADMIN, null, new Command.RemoveNode("a")).result().toString())
        .contains("UNAVAILABLE");
  }

  @Test
  void partitionsOnlyGrowAndBelongToKnownNodes() {
    int table = applyATopic();
    cluster.internal(new Command.ReportPartitions(table, 3));
    cluster.internal(
        new Command.AssignPartitions(
            table,
            Map.of(0, "a", 1, "d", 2, "stranger", 3, "a"),
            Map.of(0, "b", 1, "d"),
            Map.of("stranger", 1L)));
    cluster.internal(new Command.ReportTrialPassed(table, "b", 7));
    cluster.internal(new Command.ReportTrialPassed(table, "c", 8));
    cluster.internal(new Command.ReportPartitions(table, 2));
    cluster.run(new Command.RemoveNode("d"));
    assertThat(cluster.catalog().findPartitions(table))
        .isEqualTo(
            Partitions.unowned(table, 3, Level.NEWEST)
                .withReaders(Map.of(0, "a"), Map.of(), Map.of("b", 7L)));
  }

  @Test
  void readsTheFirstReleasesRecordsOfPartitions() {
    Partitions assigned =
        Partitions.unowned(17, 2, Level.V0_5).withReaders(Map.of(0, "a"), Map.of(), Map.of());
    String record = "{'table_id': 17, 'count': 2, 'owners': {'0': 'a'}, 'mis_keyed_at': null}";
    assertThat(read(record, Partitions.class)).isEqualTo(assigned);

    int table = applyATopic();
    cluster.internal(new Command.ReportPartitions(table, 2));
    String entry = "{'type': 'AssignPartitions', 'table_id': %d, 'owners': {'0': 'a'}}";
    cluster.internal(read(entry.formatted(table), Command.AssignPartitions.class));
    assertThat(cluster.catalog().findPartitions(table).ownedBy("a")).containsExactly(0);
  }

  private static <T> T read(String json, Class<T> type) {
    return Json.MAPPER.readValue(json.replace('\'', '"'), type);
  }

  private int applyATopic() {
    cluster.apply(
        Harness.LENDING.replace(
            "watermark: event_time",
            "watermark: event_time\n    kafka: {brokers: 'localhost:1', topic: t}"));
    return cluster.catalog().table("events").id();
  }
}
