package dev.furrow.timeline.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.shards.DiskRoom;
import dev.furrow.registry.Command;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes have run out of room together, and empty ones join. */
class RescueTest {
  private static final List<String> OLD = List.of("n0", "n1", "n2");

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void twoNodesGiveEveryShardAMajorityAfterAllDisksHaveFailed(int zones) {
    PlacedCluster cluster = new PlacedCluster(3, zones, 12);
    cluster.write();
    cluster.unhealthy.addAll(OLD);

    grow(cluster, zones);

    assertThat(cluster.placements())
        .allMatch(cluster::takesWrites)
        .allMatch(shard -> shard.retiring().isEmpty());
    assertThat(cluster.isAtRest()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void andAfterAllHaveReachedTheirReserve(int zones) {
    PlacedCluster cluster = new PlacedCluster(3, zones, 12);
    OLD.forEach(node -> cluster.apply(new Command.ReportDisk(node, DiskRoom.FULL)));
    assertThat(cluster.placements())
        .allMatch(shard -> cluster.catalog().lacksRoom(shard, DiskRoom.LOW));

    grow(cluster, zones);

    assertThat(cluster.placements())
        .noneMatch(shard -> cluster.catalog().lacksRoom(shard, DiskRoom.LOW));
    assertThat(cluster.isAtRest()).isTrue();
  }

  private static void grow(PlacedCluster cluster, int zones) {
    cluster.run(Duration.ofSeconds(20));
    cluster.join("n3", zones == 0 ? "" : "z0");
    cluster.join("n4", zones == 0 ? "" : "z1");
    cluster.run(Duration.ofMinutes(3));
  }
}
