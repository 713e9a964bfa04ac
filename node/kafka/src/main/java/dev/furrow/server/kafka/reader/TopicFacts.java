package dev.furrow.server.kafka.reader;

import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.server.kafka.client.Position;
import dev.furrow.server.kafka.client.Topic;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the brokers tell a reader about its topic, apart from the records. */
interface TopicFacts {

  Topic topic();

  PendingPromises confirmations();

  /**
   * Brokers before Kafka 3.1 fetch by name, so what a consumer shows counts only while this holds.
   */
  boolean isSameTopic();

  /** Waits for the broker. To a consumer, a recreated topic looks like a truncated one. */
  void requireSameTopic();

  /** Where the partitions' leaders last said that they start. Each answer is a new map. */
  Map<Integer, Long> logStarts();

  /** How long compaction keeps a tombstone; Kafka's default if the broker does not say. Waits. */
  Duration tombstoneLife();

  /** A time by which the partition was seen to have reached an offset, or {@code Times.NEVER}. */
  long reachedBy(int partition, long offset);

  /** Whether the partition was seen to end before a record, after an erasure at that time. */
  boolean cameAfterErasure(int partition, long offset, long erasedAt);

  /** Whether the partition was seen to have a record by that time. */
  boolean cameBy(int partition, long offset, long time);

  /** Where a partition starts, with the epoch that a consumer's own lookup leaves out; waits. */
  Position oldest(int partition);

  /** A mirror's last snapshot. It is at least as new as the {@link #confirmations}. */
  @Nullable ChangeStamp snapshot();

  /**
   * Takes each change of a mirror as it is read. For a snapshot's row, it returns once {@link
   * #snapshot} is that row's or a later one, or a gap says that none is.
   */
  void notice(ChangeStamp change);

  /** Whether there is nothing to do before the next probes. */
  boolean isSettled();

  /** When the next probes should have their answers. Their marks are then in time for a beat. */
  long answerTimeAfter(long now);

  /** Where each of the node's partitions starts under {@code start_from}; waits for the broker. */
  Map<Integer, TopicWatch.Start> starts();
}
