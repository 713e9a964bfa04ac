package dev.furrow.server.kafka.changes;

import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.catalog.shards.FeedProof;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.server.kafka.formats.Heartbeat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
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

  private final Map<Integer, Heartbeat> newest = new HashMap<>();
  private @Nullable List<Long> startingEnds;
  private @Nullable String fault;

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

  /** Whether the next ones may have been sent before it started. */
  boolean areOld() {
    return !behind().isEmpty();
  }

  private List<Integer> behind() {
    if (startingEnds == null) {
      startingEnds = topic.ends();
    }
    List<Long> ends = startingEnds;
    List<Long> offsets = topic.offsets();
    return IntStream.range(0, ends.size())
        .filter(at -> offsets.get(at) < ends.get(at))
        .boxed()
        .toList();
  }

  /** Waits a little for some. */
  List<Heartbeat> next() {
    if (areOld()) {
      // A backlog may be of years, so the partitions are merged as they are read.
      topic.pollOnly(Collections.min(behind(), byNewest()), this::take);
      waiting.removeIf(beat -> beat.link() == null && beat.unlogged() == null);
      if (areOld() && !topic.hasOnePartition()) {
        return newest.get(Collections.min(behind(), byNewest())) instanceof Heartbeat reached
            ? releaseThrough(reached)
            : List.of();
      }
    } else if (waiting.isEmpty()) {
      topic.poll(this::take);
    }
    if (waiting.isEmpty() || topic.hasOnePartition()) {
      return release(waiting.size());
    }
    Heartbeat reached = Collections.max(waiting, IN_ORDER);
    readToEnd();
    return releaseThrough(reached);
  }

  private Comparator<Integer> byNewest() {
    return Comparator.comparing(newest::get, Comparator.nullsFirst(IN_ORDER));
  }

  private List<Heartbeat> releaseThrough(Heartbeat last) {
    waiting.sort(IN_ORDER);
    return release((int) waiting.stream().filter(one -> IN_ORDER.compare(one, last) <= 0).count());
  }

  private List<Heartbeat> release(int count) {
    List<Heartbeat> ready = List.copyOf(waiting.subList(0, count));
    waiting.subList(0, count).clear();
    return ready;
  }

  /** Why the last record was no heartbeat, if it could not be read. */
  @Nullable String fault() {
    return fault;
  }

  private void readToEnd() {
    topic.readToEnd(this::take, patience.apply(topic.name));
  }

  private void take(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    try {
      if (topic.decoder.heartbeat(record.value(), connector) instanceof Heartbeat beat) {
        waiting.add(beat);
        newest.merge(record.partition(), beat, BinaryOperator.maxBy(IN_ORDER));
      }
      fault = null;
    } catch (FurrowException e) {
      if (e.code() != ErrorCode.BAD_INPUT) {
        throw e;
      }
      fault = e.getMessage(); // If it was one, the next shows a hole.
    }
  }

  @Override
  public void close() {
    topic.close();
  }
}
