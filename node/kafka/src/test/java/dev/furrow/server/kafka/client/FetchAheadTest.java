package dev.furrow.server.kafka.client;

import static dev.furrow.server.kafka.client.BacklogBroker.BATCH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.definitions.KafkaSettings;
import dev.furrow.core.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class FetchAheadTest {
  private static final List<TopicPartition> PARTITIONS =
      List.of(
          new TopicPartition(BacklogBroker.TOPIC, 0), new TopicPartition(BacklogBroker.TOPIC, 1));

  private final long[] next = new long[PARTITIONS.size()];

  @Test
  void aConsumerThatIsBehindAsksForEachFetchBeforeTheLastIsRead() throws IOException {
    try (BacklogBroker broker = new BacklogBroker(4);
        PinnedConsumer consumer = consumerOf(broker)) {
      for (int fetch = 0; fetch < 3; fetch++) {
        readUntil(consumer, 2 * BATCH * fetch + 1);
        assertThat(consumer.fetches()).as("brokers with a fetch under way").hasSize(1);
      }
      readUntil(consumer, 8 * BATCH);

      assertThat(broker.fetches.stream().distinct().limit(4))
          .containsExactlyElementsOf(
              LongStream.range(0, 4).mapToObj(n -> Map.of(0, n * BATCH, 1, n * BATCH)).toList());
    }
  }

  @Test
  void oneThatHasAllThereIsAsksForNothingAhead() throws IOException {
    try (BacklogBroker broker = new BacklogBroker(1);
        PinnedConsumer consumer = consumerOf(broker)) {
      readUntil(consumer, 1);
      assertThat(consumer.fetches()).isEmpty();
    }
  }

  @Test
  void aStepBackOrForwardGetsNoRecordOfTheFetchAheadOutOfTurn() throws IOException {
    try (BacklogBroker broker = new BacklogBroker(100);
        PinnedConsumer consumer = consumerOf(broker)) {
      Random random = new Random(1);
      for (int step = 0; step < 40; step++) {
        readUntil(consumer, next[0] + next[1] + 1 + random.nextLong(3 * BATCH));
        int moved = random.nextInt(PARTITIONS.size());
        next[moved] = random.nextLong(8) * BATCH / 2;
        consumer.seek(PARTITIONS.get(moved), next[moved]);
      }
      readUntil(consumer, next[0] + next[1] + 6 * BATCH);
    }
  }

  private static PinnedConsumer consumerOf(BacklogBroker broker) {
    Map<String, Object> kafka =
        Map.of("brokers", broker.address(), "properties", Map.of(), "keyed_by_entity", false);
    Clients clients = new Clients(Json.read(Json.bytes(kafka), KafkaSettings.class), Map.of());
    clients.startFrom(clients.namedBrokers());
    PinnedConsumer consumer =
        clients.consumer(new Topic(BacklogBroker.TOPIC_ID, 0, 1, PARTITIONS.size(), List.of(0, 1)));
    consumer.assign(PARTITIONS);
    PARTITIONS.forEach(partition -> consumer.seek(partition, 0));
    return consumer;
  }

  /** Checks that each record is the next of its partition. */
  private void readUntil(PinnedConsumer consumer, long sumOfOffsets) {
    while (next[0] + next[1] < sumOfOffsets) {
      consumer.fetches().beginRound(/* limited= */ true);
      for (ConsumerRecord<ByteBuffer, ByteBuffer> record : consumer.poll(Duration.ofMillis(20))) {
        assertThat(record.offset()).isEqualTo(next[record.partition()]++);
        assertThat(record.value())
            .isEqualTo(BacklogBroker.valueAt(record.partition(), record.offset()));
      }
    }
  }
}
