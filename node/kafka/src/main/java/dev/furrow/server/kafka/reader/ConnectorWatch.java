package dev.furrow.server.kafka.reader;

import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.server.kafka.client.Assignment;
import dev.furrow.server.kafka.client.Clients;
import dev.furrow.server.kafka.client.Topic;
import dev.furrow.server.kafka.formats.Heartbeat;
import dev.furrow.server.kafka.formats.SignalDecoder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/**
 * Follows the heartbeats and notifications of a mirror's connector, on a thread of its own. A
 * heartbeat counts only once the notifications and DDL that were sent before it are read.
 */
final class ConnectorWatch implements AutoCloseable {
  private static final String SUBJECT = "connector";
  private static final Duration POLL = Duration.ofMillis(500);
  private static final long SILENCE_NANOS = Duration.ofSeconds(5).toNanos();

  private final Assignment assignment;
  private final Connector connector;
  private final Clients clients;
  private final Map<String, String> properties;
  private final LongSupplier clock;
  private final ReaderStatus status;
  private final SnapshotLog log;
  private final UnloggedChanges unlogged;
  private volatile @Nullable ChangeStamp snapshot;
  private volatile long vouchedThrough = Times.BEGINNING;
  private volatile boolean closed;
  private boolean isStarted;

  /** When the last heartbeat that reported on the table was sent. */
  private long reportedAt = Times.BEGINNING;

  private @Nullable String objection;

  ConnectorWatch(
      Assignment assignment,
      Clients clients,
      Map<String, String> properties,
      LongSupplier clock,
      ReaderStatus status) {
    this.assignment = assignment;
    this.clients = clients;
    this.properties = properties;
    this.clock = clock;
    this.status = status;
    connector = requireNonNull(assignment.table().connector());
    log = new SnapshotLog(connector);
    unlogged = new UnloggedChanges(assignment.table());
  }

  /** Call it once the clients know some brokers. A repeat does nothing. */
  void start() {
    if (!isStarted) {
      isStarted = true;
      Thread.ofPlatform()
          .name("kafka-connector-" + assignment.table().name())
          .daemon()
          .start(this::run);
    }
  }

  /** The table's last. It is at least as new as what {@link #promises} gave before. */
  @Nullable ChangeStamp snapshot() {
    return snapshot;
  }

  /** The connector has sent every change that was committed by this time. */
  long[] promises() {
    return new long[] {vouchedThrough};
  }

  private void run() {
    while (!closed) {
      try {
        follow();
      } catch (RuntimeException e) {
        report(
            "the connector's heartbeats or notifications can't be read: "
                + ReaderStatus.explain(e));
        LockSupport.parkNanos(POLL.toNanos());
      }
    }
  }

  private void follow() {
    try (SignalTopic beats = new SignalTopic(connector.heartbeats());
        SignalTopic notes = new SignalTopic(connector.notifications());
        SignalTopic ddl =
            connector.schemaChanges() instanceof String topic ? new SignalTopic(topic) : null) {
      // An old heartbeat that is dated ahead would pass for a new one.
      beats.open().seekToEnd(List.of());
      notes.open().seekToBeginning(List.of());
      if (ddl != null) {
        ddl.open().seekToBeginning(List.of());
      }
      for (long heardAt = System.nanoTime(); !closed; ) {
        List<Heartbeat> heard = new ArrayList<>();
        for (ByteBuffer value : beats.poll()) {
          if (beats.decoder.heartbeat(value, connector) instanceof Heartbeat beat) {
            heard.add(beat);
            heardAt = System.nanoTime();
          }
        }
        long now = clock.getAsLong();
        readToEnd(
            notes,
            value -> {
              if (notes.decoder.notification(value) instanceof SignalDecoder.Notification step) {
                log.add(step);
              }
            });
        if (ddl != null) {
          readToEnd(ddl, value -> unlogged.add(ddl.decoder.schemaChange(value)));
        }
        ChangeStamp last = log.last();
        snapshot = last;
        // Nothing else shows that the connector follows this table, and has sent its older rows.
        if (last != null || connector.hasSwept()) {
          long resetAt = Math.max(connector.sweptAt(), last == null ? 0 : last.sentAt());
          heard.forEach(beat -> take(beat, resetAt, now));
        }
        report(problem(last, System.nanoTime() - heardAt > SILENCE_NANOS));
      }
    }
  }

  private void take(Heartbeat beat, long resetAt, long now) {
    String doubt = unlogged.objection(beat, resetAt);
    if (beat.unlogged() != null) {
      reportedAt = beat.sentAt();
    } else if (beat.sentAt() - SILENCE_NANOS / 1_000 < reportedAt) {
      return; // Other programs' messages share the topic.
    }
    objection = doubt;
    if (doubt == null) {
      long through = Math.min(Math.min(beat.committedAt(), beat.sentAt()), now);
      vouchedThrough = Math.max(vouchedThrough, through);
    }
  }

  private void readToEnd(SignalTopic topic, java.util.function.Consumer<ByteBuffer> reader) {
    Consumer<ByteBuffer, ByteBuffer> consumer = topic.open();
    Map<TopicPartition, Long> ends = topic.ends();
    if (consumer.partitionsFor(topic.name).size() != ends.size()) {
      throw FurrowException.unavailable(topic.name + " has gained partitions");
    }
    long begunAt = System.nanoTime();
    while (ends.entrySet().stream()
        .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
      if (closed) {
        throw FurrowException.unavailable("the reader has stopped");
      }
      if (System.nanoTime() - begunAt > SILENCE_NANOS) {
        report(
            "the table is stale until %s is read, and its open transactions have ended"
                .formatted(topic.name));
      }
      topic.poll().forEach(reader);
    }
  }

  private @Nullable String problem(@Nullable ChangeStamp last, boolean isSilent) {
    if (last == null && !connector.hasSwept()) {
      return "%s shows no snapshot of %s by connector %s, so the table is stale; check that the connector follows it, and have it take one"
          .formatted(connector.notifications(), connector.table(), connector.name());
    }
    if (last != null && last.endsAt() == Times.NEVER) {
      return "the table is stale until the connector ends the snapshot that it began at %s, or takes another"
          .formatted(Times.format(last.sentAt()));
    }
    return isSilent
        ? "%s gets no heartbeats, so the table is stale; check that the connector runs, is not behind its database, and can run its heartbeat.action.query"
            .formatted(connector.heartbeats())
        : objection;
  }

  private void report(@Nullable String problem) {
    if (closed) {
      return;
    }
    if (problem == null) {
      status.solved(SUBJECT);
    } else {
      status.problem(SUBJECT, problem);
    }
  }

  @Override
  public void close() {
    closed = true;
  }

  private final class SignalTopic implements AutoCloseable {
    final SignalDecoder decoder;
    private final String name;
    private @Nullable Consumer<ByteBuffer, ByteBuffer> consumer;
    private @Nullable Consumer<ByteBuffer, ByteBuffer> prober;
    private @Nullable Topic topic;

    SignalTopic(String name) {
      this.name = name;
      decoder = new SignalDecoder(assignment, name, properties);
    }

    Consumer<ByteBuffer, ByteBuffer> open() {
      if (consumer == null) {
        TopicDescription found = describe();
        topic = Topic.of(assignment, found.topicId(), found.partitions().size());
        consumer = clients.follower(topic);
        consumer.assign(
            found.partitions().stream()
                .map(one -> new TopicPartition(name, one.partition()))
                .toList());
      }
      return consumer;
    }

    /** With uncommitted records, since a heartbeat's commit may reach its own partition first. */
    Map<TopicPartition, Long> ends() {
      Set<TopicPartition> partitions = open().assignment();
      if (prober == null) {
        prober = clients.sampler(requireNonNull(topic));
        prober.assign(partitions);
      }
      return prober.endOffsets(partitions);
    }

    private TopicDescription describe() {
      Admin admin = clients.admin();
      var answer = admin.describeTopics(List.of(name)).topicNameValues().values().iterator().next();
      try {
        return Futures.await(answer);
      } catch (FurrowException e) {
        throw answer.exceptionNow() instanceof UnknownTopicOrPartitionException
            ? FurrowException.unavailable("the topic %s does not exist".formatted(name))
            : e;
      } finally {
        admin.close(Duration.ZERO);
      }
    }

    List<ByteBuffer> poll() {
      List<ByteBuffer> values = new ArrayList<>();
      for (ConsumerRecord<ByteBuffer, ByteBuffer> record : open().poll(POLL)) {
        if (record.value() != null) {
          values.add(record.value());
        }
      }
      return values;
    }

    @Override
    public void close() {
      decoder.close();
      Stream.of(consumer, prober)
          .filter(Objects::nonNull)
          .forEach(client -> client.close(CloseOptions.timeout(Duration.ZERO)));
    }
  }
}
