package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Provenance;
import dev.furrow.store.TopicRig.TopicRecord;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An event ends as its last record says, whichever look-ups the store has spared itself. */
class PlainEventsModelTest {
  /** More than clocks may differ by, so that the records' order is never in doubt. */
  private static final long APART = 5 * Times.SECOND;

  @ParameterizedTest
  @CsvSource({
    "1, 3, 0.5, 1",
    "2, 40, 0.5, 1",
    "3, 400, 0.1, 1",
    "4, 1, 0.05, 1",
    "5, 400, 0.5, 0.03",
    "6, 8000, 0.2, 0.1",
    "7, 40, 0.3, 0.02"
  })
  void theLastRecordWinsInAnyOrderOfPartitions(
      int seed, int entities, double chanceToRead, double chanceToStray, @TempDir Path folder) {
    Random random = new Random(seed);
    List<Deque<TopicRecord>> partitions =
        Stream.<Deque<TopicRecord>>generate(ArrayDeque::new).limit(3).toList();
    Map<String, Object> truth = new HashMap<>();
    try (Harness harness = new Harness(folder)) {
      TopicRig rig = new TopicRig(harness, random);
      long offset = 0;
      for (int step = 0; step < 60; step++) {
        long now = harness.tick(APART);
        for (int i = 0; i < 120; i++) {
          // Each event is written again for a few steps, and then no more.
          int event = 120 * (step / 4) + i;
          if (random.nextInt(2) == 0) {
            Written row = Written.row(event % entities, event / 2, (long) event, ++offset);
            int partition =
                random.nextDouble() < chanceToStray
                    ? random.nextInt(partitions.size())
                    : event % entities % partitions.size();
            partitions.get(partition).add(new TopicRecord(row, record(partition, offset, now)));
            truth.put(row.id().toString(), offset);
          }
        }
        harness.tick(1_000);
        rig.read(take(partitions, step == 59 ? 1 : chanceToRead, random), 0);
      }

      Map<String, Object> stored = new HashMap<>();
      harness.store.scan(
          TopicRig.TABLE,
          TimeRange.ALL,
          harness.sight(),
          row -> stored.put(row.id().toString(), row.value(0)) == null);
      assertThat(stored).isEqualTo(truth);
    }
  }

  private static List<TopicRecord> take(
      List<Deque<TopicRecord>> partitions, double chance, Random random) {
    List<TopicRecord> taken = new ArrayList<>();
    for (Deque<TopicRecord> partition : partitions) {
      if (random.nextDouble() < chance) {
        taken.addAll(partition);
        partition.clear();
      }
    }
    return taken;
  }

  private static Provenance record(int partition, long offset, long writtenAt) {
    return new Provenance(Provenance.Kind.ROW, 1, partition, 0, offset, writtenAt, 0)
        .judged(Provenance.Clock.TRUSTED, Provenance.KeyRole.NONE)
        .inTurn(true)
        .asPlain(Provenance.Kind.EVENT);
  }
}
