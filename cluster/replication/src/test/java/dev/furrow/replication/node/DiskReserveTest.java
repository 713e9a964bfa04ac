package dev.furrow.replication.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.shards.DiskRoom;
import dev.furrow.core.Futures;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.registry.Command;
import dev.furrow.replication.simulation.Events;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskReserveTest {
  /**
   * No fuller state follows, so whatever may be written in this one can take the registry's room.
   */
  @Test
  void theFullestDiskKeepsItsLastRoomForTheRegistry(@TempDir Path folder) throws IOException {
    try (HostCluster cluster = new HostCluster(folder)) {
      cluster.found(1, 1, "a");
      DiskRoom fullest = List.of(DiskRoom.values()).getLast();
      long time = cluster.commit(new Command.ReportDisk("a", fullest)).time();
      Futures.await(cluster.host("a").awaitReadable(0, time, Duration.ofSeconds(30)));

      assertThat(outcome(cluster, Events.SCHEMA.id())).contains("too full");
      assertThat(outcome(cluster, TableSchema.DECISIONS_ID))
          .as("decisions are refused")
          .contains("too full");
    }
  }

  @Test
  void decisionsHaveThreeQuartersOfTheReserve() {
    long reserve = 1L << 30;
    long capacity = 100 * reserve;
    assertThat(DiskRoom.FULL.next(reserve / 4, 0, capacity)).isEqualTo(DiskRoom.FULL);
    assertThat(DiskRoom.FULL.next(reserve / 5, 0, capacity)).isEqualTo(DiskRoom.EXHAUSTED);
    assertThat(DiskRoom.EXHAUSTED.next(reserve / 4, 0, capacity)).isEqualTo(DiskRoom.EXHAUSTED);
    assertThat(DiskRoom.EXHAUSTED.next(reserve, 0, capacity)).isEqualTo(DiskRoom.FULL);
  }

  private static String outcome(HostCluster cluster, int table) {
    return cluster
        .host("a")
        .write(0, ShardWrite.streamed(table, ShardHostTest.rows(0, 1), List.of()))
        .handle((receipt, failure) -> String.valueOf(failure == null ? receipt : failure))
        .join();
  }
}
