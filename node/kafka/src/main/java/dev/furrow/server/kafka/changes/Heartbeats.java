package dev.furrow.server.kafka.changes;

import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.catalog.shards.FeedProof;
import dev.furrow.server.kafka.formats.Heartbeat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Gives a connector's heartbeats in the order of its database's log, from however many partitions.
 */
final class Heartbeats implements AutoCloseable {
  private static final Comparator<Heartbeat> IN_ORDER =
      Comparator.comparingLong((Heartbeat beat) -> beat.link() == null ? 0 : beat.link().own())
          .thenComparingLong(Heartbeat::sentAt);

  private final Connector connector;
  private final FollowedTopic topic;
  private final Function<String, Runnable> patience;

  /** Those that are read, while an earlier one may still be on its way in another partition. */
  private final List<Heartbeat> waiting = new ArrayList<>();

  Heartbeats(FollowedTopic.Access access, Function<String, Runnable> patience) {
    this.patience = patience;
    connector = requireNonNull(access.assignment().table().connector());
    topic = new FollowedTopic(access, connector.heartbeats());
  }

  void startAtEnd() {
    topic.seekToEnd();
  }

  void startBefore(long sentAt) {
    topic.seekBefore(sentAt);
  }

  void startAt(FeedProof proof) {
    topic.seek(proof.topicId().equals(topic.id()) ? proof.offsets() : List.of());
  }

  String topicId() {
    return topic.id();
  }

  /** Where to start so as to get those that have not been given; null if there is no such place. */
  @Nullable List<Long> offsets() {
    return waiting.isEmpty() ? topic.offsets() : null;
  }

  /** All that the topic has. */
  List<Heartbeat> backlog() {
    readToEnd();
    return release();
  }

  /** Waits a little for some. */
  List<Heartbeat> next() {
    if (waiting.isEmpty()) {
      topic.poll(this::take);
    }
    return release();
  }

  private List<Heartbeat> release() {
    int count = waiting.size();
    if (count > 0 && !topic.hasOnePartition()) {
      Heartbeat newest = Collections.max(waiting, IN_ORDER);
      readToEnd();
      waiting.sort(IN_ORDER);
      count = waiting.lastIndexOf(newest) + 1;
    }
    List<Heartbeat> ready = List.copyOf(waiting.subList(0, count));
    waiting.subList(0, count).clear();
    return ready;
  }

  private void readToEnd() {
    topic.readToEnd(this::take, patience.apply(topic.name));
  }

  private void take(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    if (topic.decoder.heartbeat(record.value(), connector) instanceof Heartbeat beat) {
      waiting.add(beat);
    }
  }

  @Override
  public void close() {
    topic.close();
  }
}
