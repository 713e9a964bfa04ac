package dev.furrow.faults.workload;

import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** Writes one table's records as Debezium's connector for PostgreSQL does. For one thread only. */
final class Connector implements AutoCloseable {
  private static final String TABLE = "public.loans";
  private static final int PARTITIONS = 4;
  private static final int UNCOMMITTED_CHANGES = 10;

  private record Change(int partition, Map<String, Object> envelope) {}

  private final String name;
  private final LongSupplier clock;
  private final KafkaProducer<byte[], byte[]> producer;
  private final Deque<Change> uncommitted = new ArrayDeque<>();
  private long position;
  private long millis;

  Connector(String brokers, String name, LongSupplier clock) {
    this.name = name;
    this.clock = clock;
    Topic.create(brokers, topic(), PARTITIONS);
    Topic.create(brokers, heartbeats(), 1);
    Topic.create(brokers, notifications(), 1);
    producer = Topic.producer(Map.of("bootstrap.servers", brokers));
  }

  /** The lines of a definition's {@code kafka} block, but for its brokers. */
  String lines() {
    return """
        topic: %s, format: debezium, connector: {topic.prefix: %s, heartbeat.interval.ms: 1000, \
        heartbeat.action.query: "SELECT furrow.heartbeat()", \
        exactly.once.support: required, producer.override.transactional.id: furrow, \
        notification.enabled.channels: sink, notification.sink.topic.name: %s, skipped.operations: none, \
        event.converting.failure.handling.mode: fail, decimal.handling.mode: string, \
        value.converter: org.apache.kafka.connect.json.JsonConverter, \
        value.converter.replace.null.with.default: false}"""
        .formatted(topic(), name, notifications());
  }

  /** The time of its last record. */
  long sentAt() {
    return millis * Times.MILLISECOND;
  }

  void beat() {
    Map<String, Object> beat = envelope("m", null, null);
    beat.put("message", Map.of("prefix", "{\"furrow\": {\"%s\": {}}}".formatted(TABLE)));
    send(heartbeats(), 0, beat);
  }

  void change(int id, @Nullable Map<String, ?> before, @Nullable Map<String, ?> after) {
    log(id, envelope(before == null ? "c" : after == null ? "d" : "u", before, after));
  }

  void truncate() {
    log(0, envelope("t", null, null));
  }

  /** As after a crash, when the offsets of its last changes had not been stored. */
  void repeat() {
    uncommitted.forEach(this::send);
  }

  void snapshot(Collection<? extends Map<String, ?>> rows) {
    uncommitted.clear();
    announce("STARTED");
    for (Map<String, ?> row : rows) {
      int id = row.get("id") instanceof Integer number ? number : 0;
      send(new Change(id % PARTITIONS, envelope("r", null, row)));
    }
    announce("TABLE_SCAN_COMPLETED");
    announce("COMPLETED");
  }

  private void log(int id, Map<String, Object> envelope) {
    uncommitted.addLast(new Change(id % PARTITIONS, envelope));
    send(uncommitted.getLast());
    if (uncommitted.size() > UNCOMMITTED_CHANGES) {
      uncommitted.removeFirst();
    }
  }

  private Map<String, Object> envelope(
      String op, @Nullable Map<String, ?> before, @Nullable Map<String, ?> after) {
    Map<String, Object> source =
        new HashMap<>(Map.of("connector", "postgresql", "name", name, "db", "bank"));
    source.putAll(Map.of("schema", "public", "table", "loans", "ts_ms", tick()));
    source.put("sequence", "[\"%d\",\"%d\"]".formatted(position, position + 1));
    source.putAll(Map.of("lsn", position + 1, "txId", position + 1));
    position += 2;
    source.put("snapshot", String.valueOf(op.equals("r")));
    Map<String, Object> envelope = new HashMap<>(Map.of("op", op, "source", source));
    envelope.put("ts_ms", millis);
    envelope.put("before", before);
    envelope.put("after", after);
    return envelope;
  }

  private void announce(String type) {
    Map<String, String> data =
        Map.of("connector_name", name, "scanned_collection", TABLE, "status", "SUCCEEDED");
    Map<String, Object> step = new HashMap<>(Map.of("aggregate_type", "Initial Snapshot"));
    step.putAll(Map.of("type", type, "additional_data", data, "timestamp", tick()));
    send(notifications(), 0, step);
  }

  private void send(Change change) {
    change.envelope().put("ts_ms", tick());
    send(topic(), change.partition(), change.envelope());
  }

  private void send(String topic, int partition, Map<String, ?> value) {
    Futures.await(producer.send(new ProducerRecord<>(topic, partition, null, Json.bytes(value))));
  }

  private long tick() {
    millis = Math.max(millis + 1, clock.getAsLong() / Times.MILLISECOND);
    return millis;
  }

  private String topic() {
    return name + "." + TABLE;
  }

  private String heartbeats() {
    return name + ".message";
  }

  private String notifications() {
    return name + ".notifications";
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
