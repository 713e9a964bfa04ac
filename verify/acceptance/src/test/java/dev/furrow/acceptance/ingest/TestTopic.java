package dev.furrow.acceptance.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.acceptance.ingest.Accounts.Event;
import dev.furrow.client.FurrowPartitioner;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.local.KafkaBroker;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** A new topic, and a producer for it whose calls return once the broker has the records. */
final class TestTopic implements AutoCloseable {
  static final String RANGED = "partitioner: furrow";

  final String name;
  private final KafkaBroker broker;
  private final int partitions;
  private final KafkaProducer<byte[], byte[]> producer;

  TestTopic(KafkaBroker broker, String name, int partitions) {
    this(broker, name, partitions, false);
  }

  TestTopic(KafkaBroker broker, String name, int partitions, boolean ranged) {
    this.broker = broker;
    this.name = name;
    this.partitions = partitions;
    broker.createTopic(name, partitions);
    Map<String, Object> settings =
        new HashMap<>(Map.of("metadata.max.age.ms", 500, "compression.type", "zstd"));
    if (ranged) {
      settings.put("partitioner.class", FurrowPartitioner.class.getName());
    }
    producer = broker.producer(settings);
  }

  /** The YAML of a source that reads this topic; {@code more} goes inside {@code kafka}. */
  String stream(String watermark, String more) {
    return streamAt(broker.address(), watermark, more);
  }

  String changeFeed() {
    return stream("caught_up", "") + ", fixed_entity: true";
  }

  String streamAt(String address, String watermark, String more) {
    return "watermark: %s, kafka: {brokers: '%s', topic: %s, %s}"
        .formatted(watermark, address, name, more);
  }

  ProducerRecord<byte[], byte[]> record(Event event) {
    return new ProducerRecord<>(
        name, Integer.toString(event.borrower()).getBytes(UTF_8), event.json().getBytes(UTF_8));
  }

  /** Keyed by borrower. */
  void send(Collection<Event> events) {
    events.stream().map(this::record).map(producer::send).toList().forEach(Futures::await);
  }

  void send(int partition, String value) {
    send(partition, value.getBytes(UTF_8));
  }

  void send(int partition, byte[] value) {
    Futures.await(producer.send(new ProducerRecord<>(name, partition, null, value)));
  }

  /** Records that were written at that time. */
  void sendDated(int partition, long time, Collection<String> values) {
    long millis = time / Times.MILLISECOND;
    values.stream()
        .map(value -> value.getBytes(UTF_8))
        .map(value -> new ProducerRecord<byte[], byte[]>(name, partition, millis, null, value))
        .map(producer::send)
        .toList()
        .forEach(Futures::await);
  }

  /** A null value is a tombstone. */
  void sendKeyed(String key, String value) {
    sendKeyed(key, Times.wallClock(), value);
  }

  void sendKeyed(String key, long writtenAt, String value) {
    byte[] bytes = value == null ? null : value.getBytes(UTF_8);
    long millis = writtenAt / Times.MILLISECOND;
    Futures.await(
        producer.send(new ProducerRecord<>(name, null, millis, key.getBytes(UTF_8), bytes)));
  }

  void heartbeat(int partition, long time, String from) {
    send(
        partition,
        "{\"_heartbeat\":\"%s\",\"producer\":\"%s\"}".formatted(Times.format(time), from));
  }

  void heartbeatEverywhere(long time, String from) {
    IntStream.range(0, partitions).forEach(partition -> heartbeat(partition, time, from));
  }

  @Override
  public void close() {
    producer.close();
  }
}
