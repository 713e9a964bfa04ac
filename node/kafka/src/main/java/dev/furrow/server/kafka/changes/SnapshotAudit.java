package dev.furrow.server.kafka.changes;

import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import java.nio.ByteBuffer;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Reads one snapshot's stretch of a table's topic. The readers can't count it themselves, since
 * each has only some partitions, and may take over in the middle.
 */
final class SnapshotAudit implements AutoCloseable {
  /**
   * @param rows of the snapshot, in the topic
   * @param firstMadeAt when the database made the oldest change that was sent after the snapshot
   *     began, or {@link Times#NEVER}
   * @param truncatedAt when the last truncation was sent in the minute or so before the snapshot,
   *     or {@link Times#BEGINNING}
   */
  record Census(long rows, long firstMadeAt, long truncatedAt) {}

  final long startedAt;
  private final FollowedTopic topic;
  private final Connector connector;
  private long rows;
  private long firstMadeAt = Times.NEVER;
  private long truncatedAt = Times.BEGINNING;
  private boolean isPlaced;

  SnapshotAudit(FollowedTopic.Access access, long startedAt) {
    this.startedAt = startedAt;
    connector = requireNonNull(access.assignment().table().connector());
    topic = new FollowedTopic(access, access.assignment().kafka().topic());
  }

  /** Of all that the topic has by now. */
  Census readOn(ChangeStamp snapshot, Runnable beforePoll) {
    if (!isPlaced) {
      topic.seekBefore(startedAt);
      isPlaced = true;
    }
    topic.readToEnd(record -> take(record, snapshot), beforePoll);
    return new Census(rows, firstMadeAt, truncatedAt);
  }

  private void take(ConsumerRecord<ByteBuffer, ByteBuffer> record, ChangeStamp snapshot) {
    if (!(topic.decoder.stamp(record.value(), connector) instanceof ChangeStamp stamp)) {
      return;
    }
    if (stamp.sentAt() < startedAt) {
      if (stamp.kind() == ChangeStamp.Kind.TRUNCATION) {
        truncatedAt = Math.max(truncatedAt, stamp.sentAt());
      }
    } else if (stamp.kind() == ChangeStamp.Kind.SNAPSHOT_ROW) {
      rows++;
    } else if (stamp.isLogged()) {
      firstMadeAt = Math.min(firstMadeAt, stamp.madeAt());
      if (stamp.sentAt() - Times.MILLISECOND > snapshot.endsAt()) {
        topic.leave(record.partition());
      }
    }
  }

  @Override
  public void close() {
    topic.close();
  }
}
