package dev.furrow.server.kafka.reader;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.definitions.Watermark;
import dev.furrow.catalog.tables.LostTimes;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Erasure;
import dev.furrow.core.Futures;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import dev.furrow.server.kafka.client.LogSampler;
import dev.furrow.server.node.Watermarks;
import dev.furrow.timeline.Timeline;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * A record that was sent before its entity's erasure may be read after it: by a reader that lags, a
 * new table or a restored cluster. If it is dated ahead, a store would take it for a new row.
 *
 * <p>Its place in the partition decides where that can, and only then its producer's clock. Since
 * that may be wrong, the erasure marks the values that lack a row which it takes.
 */
public record ErasedBacklog(Timeline timeline, Table table, TopicFacts watch) {
  /**
   * Returns true only once the values that lack the row are marked.
   *
   * @param eventTime {@link Times#NEVER} if it can't be read, or lies too far ahead to be true
   * @param watermark its partition's, before it
   */
  boolean takes(Erasure erasure, ConsumerRecord<?, ?> record, long eventTime, long watermark) {
    boolean isTaken =
        (timeline.catalog().cluster().level().isAtLeast(Level.V0_5) || wasRestored(erasure.at()))
            && wasSentBefore(erasure.at(), record, eventTime, watermark);
    if (isTaken) {
      long latest = eventTime == Times.NEVER ? LostTimes.lastDated(table, erasure.at()) : eventTime;
      markLack(timeline, erasure, latest);
    }
    return isTaken;
  }

  /** The erasure does the marking, since a mark of the row's own would store the key again. */
  public static void markLack(Timeline timeline, Erasure erasure, long eventTime) {
    if (timeline.catalog().cluster().level().isAtLeast(Level.V0_5)
        && !erasure.marksForGood(eventTime)) {
      Command widen = new Command.WidenErasure(erasure.at(), erasure.digest(), eventTime);
      Futures.await(timeline.submit(Actor.CLUSTER, null, widen));
    }
  }

  /** The one rule, whether the key is the row's entity or stands in it. */
  boolean wasSentBefore(
      long erasedAt, ConsumerRecord<?, ?> record, long eventTime, long watermark) {
    if (watch.cameAfterErasure(record.partition(), record.offset(), erasedAt)) {
      return false;
    }
    if (watch.cameBy(record.partition(), record.offset(), erasedAt)) {
      return true;
    }
    if (hasPassed(watermark, erasedAt)) {
      return false;
    }
    long stamp = LogSampler.timeOf(record);
    // Some producers stamp a record with its event time, or not at all.
    return stamp <= timeline.now() + Times.MINUTE
        ? stamp <= erasedAt
        : eventTime <= LostTimes.lastDated(table, erasedAt);
  }

  /** One that comes from the records may run ahead in a backlog. */
  private boolean hasPassed(long watermark, long erasedAt) {
    return Objects.requireNonNull(table.stream()).watermark().kind() == Watermark.Kind.CAUGHT_UP
        ? watermark >= erasedAt
        : watermark > erasedAt + Watermarks.CLOCK_SKEW
            && table.createdAt() < erasedAt
            && !wasRestored(erasedAt);
  }

  private boolean wasRestored(long erasedAt) {
    return timeline.catalog().restores().all().stream()
        .anyMatch(restore -> restore.backupAsOf() < erasedAt && erasedAt <= restore.confirmedAt());
  }
}
