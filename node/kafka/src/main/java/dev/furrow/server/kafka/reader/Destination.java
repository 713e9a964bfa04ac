package dev.furrow.server.kafka.reader;

import dev.furrow.catalog.shards.FeedKey;
import dev.furrow.catalog.tables.UnnamedFields;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.Erasure;
import dev.furrow.core.rows.Row;
import dev.furrow.server.kafka.rejects.Reject;
import dev.furrow.server.kafka.rejects.RejectGap;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Where a reader puts what it reads. */
interface Destination {
  /** Waits, and throws while the shard cannot take writes. Any thread may call it. */
  ShardFeed open(ShardFeed.Part part);

  /** A feed for a {@link Scout}. It fails unless a copy of the shard is up, with cleared lanes. */
  default CompletableFuture<ShardFeed> openStandIn(ShardFeed.Part part) {
    return CompletableFuture.failedFuture(new UnsupportedOperationException());
  }

  /** Completes once the bad records are durable, and gaps cover those that marked no entity. */
  CompletableFuture<?> quarantine(List<Reject> rejects, List<RejectGap.Untraced> untraced);

  /** Whether {@link #lose} would have anything to record. */
  boolean minds(Loss loss);

  /** Returns once the loss is a gap in the catalog. */
  void lose(Loss loss);

  /** Hears of a record outside its partition's range. It throws if no offset may pass that. */
  default void noteStray() {}

  default ErasedRows erased() {
    return ErasedRows.NONE;
  }

  /** See {@link ErasedBacklog#takes}. */
  default boolean isTakenBy(
      Erasure erasure, ConsumerRecord<?, ?> record, long eventTime, long watermark) {
    return false;
  }

  /**
   * Takes out of a row the keys that were erased after its record was sent. Returns false if the
   * whole row goes.
   */
  default boolean siftKeys(Row row, ConsumerRecord<?, ?> record, ShardFeed feed) {
    return true;
  }

  /** Notes that so many new rows went to the feeds. */
  void count(int rows);

  UnnamedFields unnamedFields();

  /** Returns once the catalog knows that rows have named these fields. */
  default void noteNamed(BitSet fields, boolean withUndeclared) {}

  /** Whether a record's key has been something else than its entity. */
  default boolean hasOtherKeys() {
    return false;
  }

  /** See {@link FlattenedGap#open}. */
  default boolean openFlattenedGap() {
    return true;
  }

  /** A mirror's, as far as any reader has seen it. */
  default @Nullable FeedKey feedKey() {
    return null;
  }

  /** Returns once the catalog has it, with a gap if rows are stored under another. */
  default void noteFeedKey(FeedKey seen) {}

  /** Returns once every later reader will know. */
  default void noteOtherKey() {}
}
