package dev.furrow.server.kafka;

import dev.furrow.catalog.definitions.Watermark;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.server.ingest.Heartbeat;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Keeps asking the broker about a topic, beside the reading: what partitions it has, and where they
 * end. A consumer's own lag figure will not do, since it stays at zero when the broker is cut off.
 */
final class TopicWatch {
  private static final long DESCRIBE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long PROBE_NANOS = Duration.ofMillis(400).toNanos();

  private final Assignment assignment;
  private final Admin admin;
  private final LongSupplier committedTime;
  private final ReaderStatus status;
  private final Confirmations confirmations = new Confirmations();
  private final Topic topic;
  private final long[] relayed;
  private @Nullable Future<TopicDescription> description;
  private @Nullable Probe probe;
  private @Nullable CompletableFuture<Map<Integer, Start>> starts;
  private long[] lastConfirmed = {};
  private long describedAt = System.nanoTime();
  private long probedAt = describedAt - PROBE_NANOS;

  /** An offset, and the timestamp of the record there: {@link Times#NEVER} if there is none yet. */
  record Start(long offset, long time) {}

  private record Probe(long[] promised, Future<Map<TopicPartition, ListOffsetsResultInfo>> ends) {}

  /** Waits for the broker's first description of the topic. */
  TopicWatch(Assignment assignment, Admin admin, LongSupplier committedTime, ReaderStatus status) {
    this.assignment = assignment;
    this.admin = admin;
    this.committedTime = committedTime;
    this.status = status;
    topic = topicOf(Futures.await(describe()));
    relayed = new long[Heartbeat.slots(assignment.rule())];
    Arrays.fill(relayed, Times.BEGINNING);
  }

  Topic topic() {
    return topic;
  }

  Confirmations confirmations() {
    return confirmations;
  }

  /** Takes a heartbeat that came over HTTP. It counts once all that was in the topic is read. */
  void relay(Heartbeat beat) {
    if (beat.slot() < relayed.length) {
      relayed[beat.slot()] = Math.max(relayed[beat.slot()], beat.time());
    }
  }

  /** Never waits. Returns false once the topic has been replaced or has gained partitions. */
  boolean advance() {
    long now = System.nanoTime();
    advanceProbe(now);
    if (description == null && now - describedAt >= DESCRIBE_NANOS) {
      description = describe();
      describedAt = now;
    }
    if (description == null || !description.isDone()) {
      return true;
    }
    Future<TopicDescription> answer = description;
    description = null;
    try {
      boolean same = topicOf(Futures.await(answer)).equals(topic);
      status.connected();
      return same;
    } catch (FurrowException e) {
      status.failed(e);
      return true;
    }
  }

  /**
   * Where each of the node's partitions starts under {@code start_from}; waits for the broker.
   * {@code latest} means the table's creation, so that every shard and every later partition agree.
   */
  Map<Integer, Start> starts() {
    return Futures.await(sharedStarts());
  }

  /** Every shard asks at about the same moment, and one answer does for all that are waiting. */
  private synchronized CompletableFuture<Map<Integer, Start>> sharedStarts() {
    if (starts == null || starts.isDone()) {
      starts = CompletableFuture.supplyAsync(this::askForStarts, Thread::startVirtualThread);
    }
    return starts;
  }

  private Map<Integer, Start> askForStarts() {
    // Asked first: a record that arrives between the two calls then lies after this end.
    Map<TopicPartition, ListOffsetsResultInfo> ends = Futures.await(offsets(OffsetSpec.latest()));
    OffsetSpec start =
        switch (assignment.kafka().startFrom()) {
          case "earliest" -> OffsetSpec.earliest();
          case "latest" -> atTime(assignment.table().createdAt());
          default -> atTime(Times.parse(assignment.kafka().startFrom()));
        };
    Map<Integer, Start> answer = new HashMap<>();
    Map<TopicPartition, ListOffsetsResultInfo> found = Futures.await(offsets(start));
    // The broker gives a timestamp only when it is asked by time.
    Map<TopicPartition, ListOffsetsResultInfo> timed =
        start instanceof OffsetSpec.EarliestSpec ? Futures.await(offsets(atTime(0))) : found;
    ends.forEach(
        (partition, end) -> {
          long offset = found.getOrDefault(partition, end).offset();
          long millis = timed.getOrDefault(partition, end).timestamp();
          answer.put(
              partition.partition(),
              new Start(
                  offset < 0 ? end.offset() : offset,
                  millis < 0 ? Times.NEVER : Times.of(Duration.ofMillis(millis))));
        });
    return answer;
  }

  /** Each of the node's partitions so many records before its end, or at its oldest; waits. */
  long[] nearEnds(long records) {
    long[] offsets = new long[topic.partitionCount()];
    Futures.await(offsets(OffsetSpec.latest()))
        .forEach((at, end) -> offsets[at.partition()] = end.offset() - records);
    Futures.await(offsets(OffsetSpec.earliest()))
        .forEach(
            (at, oldest) ->
                offsets[at.partition()] = Math.max(offsets[at.partition()], oldest.offset()));
    return offsets;
  }

  private static OffsetSpec atTime(long micros) {
    return OffsetSpec.forTimestamp(Math.max(0, micros / Times.MILLISECOND));
  }

  private void advanceProbe(long now) {
    if (probe != null && probe.ends().isDone()) {
      Probe answered = probe;
      probe = null;
      if (answered.ends().state() == Future.State.SUCCESS) {
        lastConfirmed = answered.promised();
        Futures.await(answered.ends())
            .forEach(
                (partition, end) ->
                    confirmations.add(partition.partition(), end.offset(), answered.promised()));
      }
    }
    if (probe != null || now - probedAt < PROBE_NANOS || topic.own().isEmpty()) {
      return;
    }
    long[] promised =
        assignment.rule().kind() == Watermark.Kind.CAUGHT_UP
            ? new long[] {committedTime.getAsLong()}
            : relayed.clone();
    if (!Arrays.equals(promised, lastConfirmed)) {
      probe = new Probe(promised, offsets(OffsetSpec.latest()));
      probedAt = now;
    }
  }

  /** The latest offset counts uncommitted records too: what waits behind them is still waiting. */
  private Future<Map<TopicPartition, ListOffsetsResultInfo>> offsets(OffsetSpec which) {
    return admin
        .listOffsets(
            topic.own().stream().collect(Collectors.toMap(assignment::topicPartition, _ -> which)))
        .all()
        .toCompletionStage()
        .toCompletableFuture();
  }

  private Future<TopicDescription> describe() {
    String name = assignment.kafka().topic();
    return admin.describeTopics(List.of(name)).topicNameValues().values().iterator().next();
  }

  private Topic topicOf(TopicDescription found) {
    return Topic.of(assignment, String.valueOf(found.topicId()), found.partitions().size());
  }
}
