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
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The topic of {@link Table#LOSSY}. Each call is repeated until the broker has confirmed it. */
final class LossyTopic implements AutoCloseable {
  static final int PARTITIONS = 2;

  private final Session session;
  private final String brokers;
  private final String name;
  private final KafkaProducer<byte[], byte[]> producer;
  private final Admin admin;

  private final boolean ranged;

  LossyTopic(Session session, String brokers, boolean ranged) {
    this.ranged = ranged;
    this.session = session;
    this.brokers = brokers;
    name = Table.LOSSY.nameIn(session.run);
    Topic.create(brokers, name, PARTITIONS);
    producer = Topic.producer(Map.of("bootstrap.servers", brokers));
    admin = Admin.create(Map.of("bootstrap.servers", brokers));
  }

  int partitionOf(int entity) {
    return ranged
        ? FurrowPartitioner.partitionOf(EntityKey.of(entity), PARTITIONS)
        : entity % PARTITIONS;
  }

  /** Sends the rows together, with their times in the given pattern or else in RFC 3339. */
  void emit(List<Row> rows, @Nullable String timeFormat) {
    insist(
        "the broker to take records",
        () -> {
          long start = session.recorder.now();
          ErrorCode error = ErrorCode.OUTCOME_UNKNOWN;
          try {
            rows.stream().map(row -> send(row, timeFormat)).toList().forEach(Futures::await);
            error = null;
          } finally {
            long end = session.recorder.now();
            for (Row row : rows) {
              Fact fact = new Fact.Emit(row, timeFormat != null);
              session.recorder.add(new Op<>(start, end, null, error, null, fact));
            }
          }
        });
  }

  private Future<RecordMetadata> send(Row row, @Nullable String timeFormat) {
    Map<String, Object> json = Session.json(row);
    if (timeFormat != null) {
      var formatter = DateTimeFormatter.ofPattern(timeFormat, Locale.ROOT).withZone(ZoneOffset.UTC);
      json.put("event_time", formatter.format(Times.instant(row.time())));
    }
    return producer.send(
        new ProducerRecord<>(name, partitionOf(row.entity()), null, Json.bytes(json)));
  }

  /** Deletes all that a partition holds, as retention would. */
  void trim(int partition) {
    var all = Map.of(new TopicPartition(name, partition), RecordsToDelete.beforeOffset(-1));
    insist("the broker to delete records", () -> Futures.await(admin.deleteRecords(all).all()));
  }

  /** Keeps readers from what is written meanwhile, by leaving a transaction open before it. */
  void holdReadersBack(int partition, Runnable meanwhile) {
    var blocker = new ProducerRecord<byte[], byte[]>(name, partition, null, new byte[1]);
    insist(
        "an open transaction",
        () -> {
          var holder = transactionalProducer();
          try {
            holder.initTransactions();
            holder.beginTransaction();
            Futures.await(holder.send(blocker));
          } finally {
            holder.close(Duration.ZERO);
          }
        });
    meanwhile.run();
    insist(
        "the transaction to be aborted",
        () -> {
          try (var successor = transactionalProducer()) {
            successor.initTransactions();
          }
          abortHanging(new TopicPartition(name, partition));
        });
  }

  /**
   * A broker that wakes from a pause can lose an abort's marker, and readers would wait for good.
   */
  private void abortHanging(TopicPartition partition) {
    var state = admin.describeProducers(List.of(partition)).partitionResult(partition);
    for (ProducerState open : Futures.await(state).activeProducers()) {
      if (open.currentTransactionStartOffset().isPresent()) {
        var abort =
            new AbortTransactionSpec(
                partition,
                open.producerId(),
                (short) open.producerEpoch(),
                open.coordinatorEpoch().orElse(0));
        Futures.await(admin.abortTransaction(abort).all());
      }
    }
  }

  private KafkaProducer<byte[], byte[]> transactionalProducer() {
    return Topic.producer(Map.of("bootstrap.servers", brokers, "transactional.id", name));
  }

  private static void insist(String what, Runnable call) {
    SetUp.await(
        what,
        () -> {
          try {
            call.run();
            return true;
          } catch (KafkaException | FurrowException brokerIsAway) {
            return false;
          }
        });
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
    admin.close(Duration.ZERO);
  }
}
