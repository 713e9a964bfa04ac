package dev.furrow.faults.workload;

import dev.furrow.client.FurrowPartitioner;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Op;
import dev.furrow.faults.history.Row;
import dev.furrow.faults.history.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Produces events to Kafka. One in ten is an earlier event again, in any partition. With ranges,
 * only an occasional stray is, and they are soon declared anew.
 */
final class Topic implements AutoCloseable {
  private static final int PARTITIONS = 6;
  private static final long PHASE_NANOS = Duration.ofSeconds(8).toNanos();

  private final Session session;
  private final String name;
  private final KafkaProducer<byte[], byte[]> producer;
  private final List<Row> sent = new ArrayList<>();

  private final SetUp setUp;
  private long phaseBeganAt = System.nanoTime();
  private boolean hasStrayed;

  Topic(Session session, String brokers, SetUp setUp) {
    this.setUp = setUp;
    this.session = session;
    name = Table.TOPIC.nameIn(session.run);
    create(brokers, name, PARTITIONS);
    producer = producer(Map.of("bootstrap.servers", brokers));
  }

  static void create(String brokers, String name, int partitions) {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", brokers))) {
      Futures.await(
          admin
              .createTopics(List.of(new NewTopic(name, Optional.of(partitions), Optional.empty())))
              .all());
    }
  }

  static KafkaProducer<byte[], byte[]> producer(Map<String, Object> settings) {
    return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  /** For one thread only. */
  void produce(RandomGenerator random) {
    Row row =
        !sent.isEmpty() && random.nextInt(10) == 0
            ? Session.pick(sent, random)
            : new Row(
                random.nextInt(Session.ENTITIES),
                session.newest() - random.nextLong(3 * Times.SECOND),
                sent.size() + 1,
                Session.amount(random));
    sent.add(row);
    int partition = setUp.ranged ? partitionByRange(row) : random.nextInt(PARTITIONS);
    long start = session.recorder.now();
    Fact fact = new Fact.Produce(row);
    byte[] value = Json.bytes(Session.json(row));
    try {
      Futures.await(producer.send(new ProducerRecord<>(name, partition, null, value)));
      session.recorder.add(start, fact);
    } catch (FurrowException e) {
      long end = session.recorder.now();
      session.recorder.add(
          new Op<>(start, end, null, ErrorCode.OUTCOME_UNKNOWN, e.getMessage(), fact));
    }
  }

  private int partitionByRange(Row row) {
    int own = FurrowPartitioner.partitionOf(EntityKey.of(row.entity()), PARTITIONS);
    if (System.nanoTime() - phaseBeganAt < (hasStrayed ? 1 : 2) * PHASE_NANOS) {
      return own;
    }
    phaseBeganAt = System.nanoTime();
    hasStrayed = !hasStrayed;
    if (hasStrayed) {
      return (own + PARTITIONS / 2) % PARTITIONS;
    }
    try {
      setUp.declareRangesAnew();
    } catch (FurrowException _) {
      hasStrayed = true;
    }
    return own;
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
