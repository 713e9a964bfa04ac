package dev.furrow.server.kafka.changes;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.server.kafka.client.Assignment;
import dev.furrow.server.kafka.client.Clients;
import dev.furrow.server.kafka.client.Topic;
import dev.furrow.server.kafka.formats.SignalDecoder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * All the partitions of one of a connector's topics. Each call throws once it has been recreated.
 */
final class FollowedTopic implements AutoCloseable {
  static final Duration POLL = Duration.ofMillis(500);

  /** How far a record's timestamp may be behind the connector's clock. */
  private static final long SLACK = Times.MINUTE;

  /** What any topic of one table's connector is opened with. */
  record Access(Assignment assignment, Clients clients, Map<String, String> properties) {}

  final String name;
  final SignalDecoder decoder;
  private final Topic topic;
  private final List<TopicPartition> partitions;
  private final Consumer<ByteBuffer, ByteBuffer> consumer;
  private final Consumer<ByteBuffer, ByteBuffer> prober;

  FollowedTopic(Access access, String name) {
    this.name = name;
    TopicDescription found = describe(access.clients(), name);
    topic = Topic.of(access.assignment(), found.topicId(), found.partitions().size());
    partitions =
        IntStream.range(0, topic.partitionCount())
            .mapToObj(partition -> new TopicPartition(name, partition))
            .toList();
    consumer = access.clients().follower(topic);
    consumer.assign(partitions);
    prober = access.clients().sampler(topic);
    prober.assign(partitions);
    prober.pause(partitions);
    partitions.forEach(at -> prober.seek(at, 0));
    decoder = new SignalDecoder(access.assignment(), name, access.properties());
  }

  private static TopicDescription describe(Clients clients, String name) {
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

  String id() {
    return topic.id().toString();
  }

  boolean hasOnePartition() {
    return partitions.size() == 1;
  }

  List<Long> offsets() {
    return partitions.stream().map(consumer::position).toList();
  }

  /** With the records of open transactions. */
  List<Long> ends() {
    return partitions.stream().map(prober.endOffsets(partitions)::get).toList();
  }

  void seekToBeginning() {
    consumer.seekToBeginning(partitions);
  }

  void seekToEnd() {
    consumer.seekToEnd(partitions);
  }

  /** A partition that lacks its offset, or has none, is read from its beginning. */
  void seek(List<Long> offsets) {
    Map<TopicPartition, Long> ends = prober.endOffsets(partitions);
    prober
        .beginningOffsets(partitions)
        .forEach(
            (at, first) -> {
              long offset = at.partition() < offsets.size() ? offsets.get(at.partition()) : first;
              boolean isThere = first <= offset && offset <= ends.getOrDefault(at, first);
              consumer.seek(at, isThere ? offset : first);
            });
  }

  /** To somewhat before the first record that the connector sent at that time. */
  void seekBefore(long sentAt) {
    long millis = Math.max(0, (sentAt - SLACK) / Times.MILLISECOND);
    Map<TopicPartition, Long> starts = new HashMap<>(consumer.endOffsets(partitions));
    consumer
        .offsetsForTimes(partitions.stream().collect(Collectors.toMap(at -> at, _ -> millis)))
        .forEach(
            (at, found) -> {
              if (found != null) {
                starts.put(at, found.offset());
              }
            });
    starts.forEach(consumer::seek);
  }

  /** Reads no more of a partition. */
  void leave(int partition) {
    consumer.pause(List.of(partitions.get(partition)));
  }

  void leaveAll() {
    consumer.pause(partitions);
  }

  void poll(java.util.function.Consumer<ConsumerRecord<ByteBuffer, ByteBuffer>> reader) {
    for (ConsumerRecord<ByteBuffer, ByteBuffer> record : consumer.poll(POLL)) {
      if (record.value() != null) {
        reader.accept(record);
      }
    }
  }

  void pollOnly(
      int partition, java.util.function.Consumer<ConsumerRecord<ByteBuffer, ByteBuffer>> reader) {
    consumer.pause(partitions);
    consumer.resume(List.of(partitions.get(partition)));
    poll(reader);
    consumer.resume(partitions);
  }

  /**
   * Reads all that has been written, and waits for the open transactions among it, since a commit
   * reaches its partitions one by one.
   *
   * @param beforePoll may throw, to give up
   */
  void readToEnd(
      java.util.function.Consumer<ConsumerRecord<ByteBuffer, ByteBuffer>> reader,
      Runnable beforePoll) {
    List<Long> read = offsets();
    Map<TopicPartition, Long> ends = prober.endOffsets(partitions);
    if (prober.partitionsFor(name).size() != ends.size()) {
      throw FurrowException.unavailable(name + " has gained partitions");
    }
    // Ends are asked for by name, and only a poll shows that the name has a new topic.
    var _ = prober.poll(Duration.ZERO);
    if (partitions.stream().anyMatch(at -> read.get(at.partition()) > ends.getOrDefault(at, 0L))) {
      throw FurrowException.unavailable(name + " has lost records that were read");
    }
    while (ends.entrySet().stream().anyMatch(end -> isBefore(end.getKey(), end.getValue()))) {
      beforePoll.run();
      poll(reader);
    }
  }

  private boolean isBefore(TopicPartition at, long end) {
    return consumer.position(at) < end && !consumer.paused().contains(at);
  }

  @Override
  public void close() {
    decoder.close();
    consumer.close(CloseOptions.timeout(Duration.ZERO));
    prober.close(CloseOptions.timeout(Duration.ZERO));
  }
}
