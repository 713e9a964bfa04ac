package dev.furrow.server.kafka.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.ShardMap;
import dev.furrow.core.rows.LaneMark;
import dev.furrow.server.kafka.client.Topic;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class WideningTest {
  private static final Topic HALVES = new Topic(Uuid.ONE_UUID, 0, 7, 2, List.of(0));
  private static final StoredLane CLEARED = lane(200, HALVES.clearedLineage(3));

  private static StoredLane lane(long offset, long lineage) {
    return new StoredLane(offset, lineage, offset, LaneMark.NO_PRINT);
  }

  private static Map<Integer, List<LaneMark>> marks(Topic topic, int shard, StoredLane lane) {
    return Widening.marks(
        topic, ShardMap.of(4), Map.of(0, Map.of(0, CLEARED), shard, Map.of(0, lane)));
  }

  @Test
  void aShardSkipsOnlyIfItWasOutsideTheRangeAsThatWasCleared() {
    Topic grown = new Topic(Uuid.ONE_UUID, 0, 7, 4, List.of(0));
    StoredLane behind = lane(100, HALVES.lineage(3));

    assertThat(marks(grown, 1, behind)).isEmpty();
    assertThat(marks(grown, 2, behind).get(2))
        .containsExactly(new LaneMark(0, 4, 100, 200, 200, HALVES.clearedLineage(3)));
  }

  @Test
  void aLaneThatHasMovedOnIsLeftAlone() {
    Topic recreated = new Topic(Uuid.ONE_UUID, 0, 8, 2, List.of(0));

    assertThat(marks(HALVES, 2, lane(300, HALVES.lineage(3)))).as("further on").isEmpty();
    assertThat(marks(HALVES, 2, lane(150, HALVES.lineage(4)))).as("truncated").isEmpty();
    assertThat(marks(recreated, 2, lane(5, recreated.lineage(0)))).as("recreated").isEmpty();
  }
}
