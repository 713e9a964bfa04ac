package dev.furrow.server.kafka.client;

import java.util.Collection;
import java.util.Iterator;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.internals.CompletedFetch;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Kafka's consumer allocates whatever size a packed record claims, and a megabyte can claim two
 * gigabytes. This takes its queue of fetches, and has an {@link Unpacker} unpack their batches.
 */
final class BoundedBatches extends ConcurrentLinkedQueue<CompletedFetch> {
  private static final long serialVersionUID = 1;

  /** One is enough, since the consumer finishes or drops a fetch before it begins the next. */
  private final transient Unpacker unpacker;

  private final transient TransactionOffsets transactions;
  private boolean hasNews;

  private BoundedBatches(Unpacker unpacker, TransactionOffsets transactions) {
    this.transactions = transactions;
    this.unpacker = unpacker;
  }

  static BoundedBatches install(
      KafkaConsumer<?, ?> consumer, Unpacker unpacker, TransactionOffsets transactions) {
    BoundedBatches queue = new BoundedBatches(unpacker, transactions);
    Innards.set(
        Innards.get(consumer, "delegate", "fetcher", "fetchBuffer"), "completedFetches", queue);
    return queue;
  }

  /** Whether a fetch has come since this was last asked. */
  boolean takeNews() {
    boolean had = hasNews;
    hasNews = false;
    return had;
  }

  @Override
  public boolean addAll(Collection<? extends CompletedFetch> fetches) {
    hasNews = true;
    fetches.forEach(this::bound);
    return super.addAll(fetches);
  }

  private void bound(CompletedFetch fetch) {
    Iterator<?> batches = (Iterator<?>) Innards.get(fetch, "batches");
    int partition = ((TopicPartition) Innards.get(fetch, "partition")).partition();
    Iterator<Object> bounded =
        new Iterator<>() {
          private boolean isWithinBatch;

          @Override
          public boolean hasNext() {
            return isWithinBatch || batches.hasNext();
          }

          @Override
          public Object next() {
            if (!isWithinBatch) {
              Object next = batches.next();
              transactions.note(partition, (RecordBatch) next);
              if (!(next instanceof DefaultRecordBatch batch) || !batch.isCompressed()) {
                return next;
              }
              isWithinBatch = true;
              unpacker.begin(batch);
            }
            Object piece = unpacker.nextPiece();
            isWithinBatch = unpacker.hasMore();
            return piece;
          }
        };
    Innards.set(fetch, "batches", bounded);
  }
}
