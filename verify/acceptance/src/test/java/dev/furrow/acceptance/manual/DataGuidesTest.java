package dev.furrow.acceptance.manual;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.Futures;
import dev.furrow.local.KafkaBroker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataGuidesTest extends FromFirstModel {
  @ParameterizedTest
  @ValueSource(
      strings = {"concepts", "streaming", "batch", "gaps", "training", "entities", "credit"})
  void theExampleRunsAsShown(String guide) throws IOException {
    newcomer.follow(guide);
  }

  @ParameterizedTest
  @ValueSource(strings = "kafka")
  void theExampleRunsWithItsFirstFileInATopic(String guide, @TempDir Path dir) throws IOException {
    Page.SavedFile records = (Page.SavedFile) Page.guide(guide).steps().getFirst();
    String topic = records.name().replace(".jsonl", "");
    try (KafkaBroker broker = KafkaBroker.start(dir);
        KafkaProducer<byte[], byte[]> producer = broker.producer(Map.of())) {
      broker.createTopic(topic, 1);
      for (String line : records.content().lines().toList()) {
        Futures.await(producer.send(new ProducerRecord<>(topic, line.getBytes(UTF_8))));
      }
      newcomer.follow(guide, Map.of("localhost:9092", broker.address()));
    }
  }
}
