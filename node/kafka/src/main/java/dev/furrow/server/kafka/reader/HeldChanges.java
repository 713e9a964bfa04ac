package dev.furrow.server.kafka.reader;

import static java.util.Objects.requireNonNull;

import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.core.rows.Row;
import dev.furrow.server.kafka.client.Position;
import dev.furrow.server.kafka.formats.ChangeDecoder;
import dev.furrow.server.kafka.formats.ChangeDecoder.Fault;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a mirror that one cursor has read, and that no shard may have yet, since the rest
 * of their transactions may still be on its way in any partition.
 */
final class HeldChanges {
  /** Of the heap, what a change takes besides its rows and its record's bytes. */
  private static final int OVERHEAD = 400;

  /**
   * One that outlasts its poll.
   *
   * @param record with its value only if it has a fault
   * @param fault one that marks an entity, in the write that passes the record
   * @param before where its partition is to be read from, to get it again
   */
  record Change(
      ConsumerRecord<ByteBuffer, ByteBuffer> record,
      ChangeStamp stamp,
      List<Row> rows,
      @Nullable Fault fault,
      long readAt,
      Position before) {
    static Change of(
        ConsumerRecord<ByteBuffer, ByteBuffer> record,
        ChangeDecoder.Decoded decoded,
        long readAt,
        Position before) {
      Fault fault = decoded.isUntraced() ? null : decoded.fault();
      return new Change(
          new ConsumerRecord<>(
              record.topic(),
              record.partition(),
              record.offset(),
              record.timestamp(),
              record.timestampType(),
              record.serializedKeySize(),
              record.serializedValueSize(),
              copy(record.key()),
              fault == null ? null : copy(record.value()),
              new RecordHeaders(),
              record.leaderEpoch()),
          requireNonNull(decoded.stamp()).inTurnOf(record.partition()),
          decoded.rows().stream()
              .map(row -> row.copy().stamp(row.stamp().inTurnOf(record.partition())))
              .toList(),
          fault == null ? null : fault.copy(),
          readAt,
          before);
    }

    private static @Nullable ByteBuffer copy(@Nullable ByteBuffer bytes) {
      return bytes == null
          ? null
          : ByteBuffer.allocate(bytes.remaining()).put(bytes.duplicate()).flip();
    }

    long sentAt() {
      return stamp.sentAt();
    }

    private long bytes() {
      long bytes = OVERHEAD + sizeOf(record.key()) + sizeOf(record.value());
      for (Row row : rows) {
        bytes += row.heapBytes();
      }
      return bytes;
    }

    private static long sizeOf(@Nullable ByteBuffer bytes) {
      return bytes == null ? 0 : bytes.capacity();
    }
  }

  private final List<Deque<Change>> byPartition;
  private long bytes;

  HeldChanges(int partitionCount) {
    byPartition = Stream.<Deque<Change>>generate(ArrayDeque::new).limit(partitionCount).toList();
  }

  /** How much of the heap they take. */
  long bytes() {
    return bytes;
  }

  void add(Change change) {
    byPartition.get(change.record().partition()).addLast(change);
    bytes += change.bytes();
  }

  /** Forgets those that the cursor has stepped back over, and will read again. */
  void dropFrom(int partition, long offset) {
    Deque<Change> line = byPartition.get(partition);
    while (!line.isEmpty() && line.getLast().record().offset() >= offset) {
      bytes -= line.removeLast().bytes();
    }
  }

  @Nullable Change first(int partition) {
    return byPartition.get(partition).peekFirst();
  }

  /**
   * Gives each partition's up to the first that fails the test, in the order in which the connector
   * sent them.
   */
  void release(Predicate<ChangeStamp> isDue, Consumer<Change> taker) {
    Queue<Change> firsts = new PriorityQueue<>(Comparator.comparingLong(Change::sentAt));
    byPartition.stream().filter(line -> !line.isEmpty()).map(Deque::getFirst).forEach(firsts::add);
    while (firsts.poll() instanceof Change next) {
      if (isDue.test(next.stamp())) {
        Deque<Change> line = byPartition.get(next.record().partition());
        bytes -= line.removeFirst().bytes();
        taker.accept(next);
        if (!line.isEmpty()) {
          firsts.add(requireNonNull(line.peekFirst()));
        }
      }
    }
  }
}
