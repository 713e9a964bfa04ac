package dev.furrow.server.kafka.reader;

import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.LostTimes;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Erasure;
import dev.furrow.core.Futures;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.RejectMark;
import dev.furrow.server.kafka.client.LogSampler;
import dev.furrow.server.kafka.formats.ChangeDecoder;
import dev.furrow.server.kafka.formats.Provenances;
import dev.furrow.server.kafka.rejects.Reject;
import dev.furrow.server.kafka.rejects.RejectGap;
import dev.furrow.server.kafka.rejects.RejectGap.Untraced;
import dev.furrow.server.kafka.rejects.RejectTally;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Takes one cursor's bad records to the quarantine, and marks the values that lack them.
 *
 * <p>No offset passes a bad record before it is in the quarantine, and either its {@link
 * RejectMark} is in that very write, or a {@linkplain RejectGap gap} covers it.
 */
final class BadRecords {
  /** Gives the feed of an entity's hash, if that has yet to get the record. */
  interface Feeds {
    @Nullable ShardFeed of(long hash, ConsumerRecord<?, ?> record);
  }

  private final Cursor.Context context;
  private final Bookmarks place;
  private final Feeds feeds;
  private final RejectTally tally;
  private final List<Reject> rejects = new ArrayList<>();

  /** Those of {@link #rejects} whose entity can't be read. */
  private final Map<Gap.Cause, Untraced> untraced = new EnumMap<>(Gap.Cause.class);

  /** By partition, where it ended when an old record was first rejected. */
  private final Map<Integer, Long> backlogEnds = new HashMap<>();

  /** What has been rejected since the cursor last waited for the quarantine. */
  private long bytes;

  private CompletableFuture<?> stored = CompletableFuture.completedFuture(null);

  BadRecords(Cursor.Context context, Bookmarks place, Feeds feeds) {
    this.context = context;
    this.place = place;
    this.feeds = feeds;
    tally = new RejectTally(context.topic().partitionCount());
  }

  void countGood(ConsumerRecord<?, ?> record) {
    var _ = tally.count(record.partition(), record.offset());
  }

  void add(ConsumerRecord<ByteBuffer, ByteBuffer> record, String reason, long now) {
    long watermark = place.watermark(record.partition());
    add(
        record,
        reason,
        null,
        now,
        reject -> context.decoder().tracer().trace(reject, record.value(), watermark, now));
  }

  void add(
      ConsumerRecord<ByteBuffer, ByteBuffer> record,
      ChangeDecoder.Fault fault,
      @Nullable ChangeStamp stamp,
      long now) {
    add(
        record,
        fault.reason(),
        stamp == null ? null : stamp.inTurnOf(record.partition()),
        now,
        reject -> fault.markFor(reject, context.assignment().table(), now));
  }

  private void add(
      ConsumerRecord<ByteBuffer, ByteBuffer> record,
      String reason,
      @Nullable ChangeStamp stamp,
      long now,
      Function<Reject, @Nullable RejectMark> tracer) {
    long watermark = place.watermark(record.partition());
    Provenance source = Provenances.of(record, context.topic().identity(), watermark, now);
    if (!context.assignment().level().isAtLeast(Level.V0_5)) {
      // A node of that level replays a reject's provenance as it is.
      source = Provenances.notBefore(source, Math.min(LogSampler.timeOf(record), now));
    }
    Reject reject = Reject.of(record, source, reason);
    bytes += reject.value().length + reject.reason().length();
    if ((isNoRow(record) ? reject : mark(reject, tracer.apply(reject), stamp, record, now))
        instanceof Reject filing) {
      rejects.add(filing);
    }
  }

  private boolean isNoRow(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    ByteBuffer value = record.value();
    return context.decoder().isHeartbeat(value)
        || (record.key() == null && (value == null || !value.hasRemaining()));
  }

  /**
   * Returns the reject as it is to be filed, or null if that falls to whoever feeds its entity's
   * shard, or an erasure has taken it.
   */
  private @Nullable Reject mark(
      Reject reject,
      @Nullable RejectMark traced,
      @Nullable ChangeStamp stamp,
      ConsumerRecord<ByteBuffer, ByteBuffer> record,
      long now) {
    long watermark = place.watermark(record.partition());
    RejectMark mark = traced;
    // A view serves a row of any age.
    boolean isView = context.assignment().table().kind() == Table.Kind.STORED_VIEW;
    if (mark == null) {
      if (reject.mayMoveRow() || (isView && mayDelete(reject)) || !isBeforeTheTable(record)) {
        noteUntraced(reject, watermark, now);
      }
      return reject;
    }
    countGood(record);
    Erasure erasure = context.destination().erased().findLast(mark.entity());
    if (erasure != null && !outlives(erasure, mark, record, now)) {
      return null;
    }
    Reject kept = reject;
    if (erasure != null) {
      kept = reject.sentAfter(erasure.at());
      mark = mark.sentAfter(erasure.at());
    }
    context.checkPlace(mark.entity(), record.partition());
    long completeFrom =
        Objects.requireNonNull(context.assignment().table().stream()).completeFrom();
    boolean isDatedWithin =
        mark.row() == null ? mark.earliest() >= completeFrom : mark.row().time() >= completeFrom;
    if (!isView && !isDatedWithin && isBeforeTheTable(record)) {
      return kept;
    }
    if (feeds.of(mark.entity().hash(), record) instanceof ShardFeed feed) {
      feed.mark(mark, reject.provenance().key(), stamp);
      return kept.markedBy(mark);
    }
    return null;
  }

  /** It is judged as its row would have been. */
  private boolean outlives(
      Erasure erasure, RejectMark mark, ConsumerRecord<?, ?> record, long now) {
    long dated = mark.row() == null ? mark.latest() : mark.row().time();
    // A later change may move a row that came since, however far back it is dated.
    if (mark.latest() <= erasure.at()
        || Math.max(dated, LogSampler.timeOf(record)) <= erasure.at()) {
      return false;
    }
    long eventTime =
        dated < LostTimes.lastDated(context.assignment().table(), now) ? dated : Times.NEVER;
    return feeds.of(mark.entity().hash(), record) instanceof ShardFeed feed
        && !context
            .destination()
            .isTakenBy(erasure, record, eventTime, feed.watermark(record.partition()));
  }

  /** Whether it may be meant for a stored row, which may have any time. */
  private boolean mayDelete(Reject reject) {
    return reject.isDeletion()
        || context.assignment().table().isMirror()
        || reject.mayMoveRow()
        || context.assignment().table().hasFixedEntity();
  }

  private void noteUntraced(Reject reject, long watermark, long now) {
    // A whole change feed lacks its declaration after an upgrade, which must not stop its scores.
    boolean isFlood =
        !reject.mayMoveRow() && tally.countUntraced(reject.partition(), reject.offset());
    long from =
        mayDelete(reject) ? Times.BEGINNING : context.assignment().earliestEventAfter(watermark);
    Gap.Cause cause =
        (reject.isDeletion() || reject.mayMoveRow()) && !isFlood
            ? Gap.Cause.DELETION
            : Gap.Cause.REJECTS;
    long last =
        cause == Gap.Cause.DELETION ? LostTimes.lastDated(context.assignment().table(), now) : now;
    untraced.merge(cause, new Untraced(cause, from, last, isFlood), Untraced::plus);
  }

  /** Completes once the records that were {@linkplain #file filed} are durable and in any gap. */
  CompletableFuture<?> stored() {
    return stored;
  }

  boolean isFull() {
    return bytes > ShardFeed.LARGE_WRITE;
  }

  void awaitStored() {
    Futures.await(stored);
    bytes = 0;
  }

  void file() {
    if (!rejects.isEmpty()) {
      stored =
          CompletableFuture.allOf(
              stored,
              context
                  .destination()
                  .quarantine(List.copyOf(rejects), List.copyOf(untraced.values())));
      rejects.clear();
      untraced.clear();
    }
  }

  /**
   * A table claims nothing of a backlog from before its {@code complete_from}. A timestamp alone
   * does not show that, since a producer's clock may be wrong.
   */
  private boolean isBeforeTheTable(ConsumerRecord<?, ?> record) {
    Table table = context.assignment().table();
    long completeFrom = Objects.requireNonNull(table.stream()).completeFrom();
    long writtenBefore =
        completeFrom >= table.createdAt()
            ? table.createdAt()
            : completeFrom - Times.of(table.schema().maxFuture());
    int partition = record.partition();
    return !table.isMirror()
        && LogSampler.timeOf(record) < writtenBefore
        && place.watermark(partition) < table.createdAt()
        && record.offset() < backlogEnds.computeIfAbsent(partition, context.sampler()::endOffset);
  }
}
