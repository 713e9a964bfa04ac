package dev.furrow.server.kafka.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.Metadata.LeaderAndEpoch;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.internals.CompletedFetch;
import org.apache.kafka.clients.consumer.internals.FetchBuffer;
import org.apache.kafka.clients.consumer.internals.Fetcher;
import org.apache.kafka.clients.consumer.internals.SubscriptionState;
import org.apache.kafka.clients.consumer.internals.SubscriptionState.FetchPosition;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Has a consumer that is behind fetch its next records while these are read. By itself it asks a
 * broker only once all of that broker's are taken, so the link and the reader would each idle while
 * the other works. See journal/stream-readers.md.
 *
 * <p>A wrong guess costs only a fetch: the consumer drops any that does not start at its position.
 */
final class FetchAhead {
  private final Fetcher<?, ?> fetcher;
  private final SubscriptionState positions;
  private final FetchBuffer buffer;
  private final FetchBuffer emptyBuffer = new FetchBuffer(new LogContext());
  private final BoundedBatches queued;
  private final Fetches fetches;

  FetchAhead(KafkaConsumer<?, ?> consumer, BoundedBatches queued, Fetches fetches) {
    this.queued = queued;
    this.fetches = fetches;
    fetcher = (Fetcher<?, ?>) Innards.get(consumer, "delegate", "fetcher");
    positions = (SubscriptionState) Innards.get(fetcher, "subscriptions");
    buffer = (FetchBuffer) Innards.get(fetcher, "fetchBuffer");
  }

  /** Call this after each poll. The next one transmits what it asks for. */
  void askIfBehind() {
    if (!queued.takeNews()) {
      return;
    }
    Map<TopicPartition, Long> ends = new HashMap<>();
    boolean isBehind = false;
    for (CompletedFetch fetch : unread()) {
      TopicPartition partition = (TopicPartition) Innards.get(fetch, "partition");
      if (ends.containsKey(partition)) {
        return; // One fetch ahead is all that there is room for.
      }
      long from = (long) Innards.get(fetch, "nextFetchOffset");
      if (positions.hasValidPosition(partition) && positions.position(partition).offset == from) {
        PartitionData answer = (PartitionData) Innards.get(fetch, "partitionData");
        long end = endOf(answer, from);
        ends.put(partition, end);
        isBehind |= from < end && end < answer.lastStableOffset();
      }
    }
    if (isBehind) {
      askFrom(ends);
    }
  }

  private List<CompletedFetch> unread() {
    List<CompletedFetch> unread = new ArrayList<>(queued);
    if (Innards.get(buffer, "nextInLineFetch") instanceof CompletedFetch begun
        && !begun.isConsumed()) {
      unread.addFirst(begun);
    }
    return unread;
  }

  /** Where the consumer will stand once it has given these records. */
  private static long endOf(PartitionData answer, long from) {
    long end = from;
    try {
      for (RecordBatch batch : FetchResponse.recordsOrFail(answer).batches()) {
        end = Math.max(end, batch.nextOffset());
      }
      return end;
    } catch (KafkaException _) {
      return from; // The poll that gets to the damage reports it.
    }
  }

  /** For a moment, the consumer seems to have given all that it holds. */
  private void askFrom(Map<TopicPartition, Long> ends) {
    Map<TopicPartition, FetchPosition> real = new HashMap<>();
    ends.keySet().forEach(partition -> real.put(partition, positions.position(partition)));
    Innards.set(fetcher, "fetchBuffer", emptyBuffer);
    try {
      ends.forEach((partition, end) -> positions.position(partition, movedTo(partition, end)));
      fetches.liftLimit();
      fetcher.sendFetches();
    } finally {
      real.forEach(positions::position);
      Innards.set(fetcher, "fetchBuffer", buffer);
    }
  }

  private FetchPosition movedTo(TopicPartition partition, long offset) {
    var leader = (LeaderAndEpoch) Innards.get(positions.position(partition), "currentLeader");
    return new FetchPosition(offset, Optional.empty(), leader);
  }
}
