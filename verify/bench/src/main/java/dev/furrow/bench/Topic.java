package dev.furrow.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.furrow.bench.workload.Definitions;
import dev.furrow.client.FurrowClient;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.local.Waiting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import tools.jackson.databind.JsonNode;

/** A writer of the benchmark's Kafka topic. What it sends to a partition arrives once, in order. */
final class Topic implements AutoCloseable {
  private static final Duration READERS_LIMIT = Duration.ofMinutes(3);

  private final KafkaProducer<byte[], byte[]> producer;
  private final AtomicReference<Exception> failure = new AtomicReference<>();
  private final Callback keepFailure = (_, error) -> failure.compareAndSet(null, error);

  private final String name;

  Topic(String brokers) {
    this(brokers, Definitions.TOPIC);
  }

  Topic(String brokers, String name) {
    this.name = name;
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            brokers,
            "enable.idempotence",
            true,
            "compression.type",
            "lz4",
            "linger.ms",
            5,
            "batch.size",
            128 << 10,
            "buffer.memory",
            128L << 20);
    producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    producer.partitionsFor(name);
  }

  static void create(String brokers, String name, int partitions) {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", brokers))) {
      if (Futures.await(admin.listTopics().names()).contains(name)) {
        throw FurrowException.refused(
            "topic " + name + " is left from another cluster's run; delete it first");
      }
      NewTopic topic = new NewTopic(name, Optional.of(partitions), Optional.empty());
      Futures.await(admin.createTopics(List.of(topic)).all());
    }
  }

  /** Whether every shard has all the events up to the given time. */
  static boolean isReadUpTo(FurrowClient client, long time) {
    return isReadUpTo(client, Definitions.SOURCE, time);
  }

  private static boolean isReadUpTo(FurrowClient client, String source, long time) {
    JsonNode watermark = client.get("/v1/tables/" + source).path("watermark");
    return watermark.isString() && Times.parse(watermark.asString()) >= time;
  }

  void send(int partition, long borrowerId, byte[] event) {
    send(partition, borrowerId, event, keepFailure);
  }

  void sendAndThen(int partition, long borrowerId, byte[] event, Runnable onceStored) {
    send(
        partition,
        borrowerId,
        event,
        (record, error) -> {
          keepFailure.onCompletion(record, error);
          onceStored.run();
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void send(int partition, long borrowerId, byte[] event, Callback done) {
    byte[] key = Long.toString(borrowerId).getBytes(US_ASCII);
    producer.send(new ProducerRecord<>(name, partition, key, event), done);
  }

  /** Says on every partition that nothing has happened up to now. */
  void heartbeat(int partitions) {
    heartbeat(IntStream.range(0, partitions), Clock.now());
  }

  void heartbeat(IntStream partitions, long upTo) {
    byte[] heartbeat = Json.bytes(Map.of("_heartbeat", Times.format(upTo)));
    partitions.forEach(partition -> send(partition, 0, heartbeat));
  }

  /** Nodes and a broker that have just started may take a while to find each other. */
  void awaitReaders(FurrowClient client, String source, int partitions) {
    long sentAt = Clock.now();
    boolean isRead =
        Waiting.until(
            () -> {
              heartbeat(partitions);
              return isReadUpTo(client, source, sentAt);
            },
            READERS_LIMIT);
    if (!isRead) {
      throw FurrowException.unavailable("the nodes do not read the topic; see `furrow table`");
    }
  }

  /** Returns once the broker has everything. The oracle relies on that, so a loss ends the run. */
  @Override
  public void close() {
    producer.close();
    if (failure.get() != null) {
      throw FurrowException.unavailable("Kafka did not take an event: " + failure.get());
    }
  }
}
