package dev.furrow.server.kafka;

import java.time.Duration;

/** What the brokers tell a reader about its topic, apart from the records. */
interface TopicFacts {
  /** A topic's {@code cleanup.policy}, which the account may not be allowed to see. */
  enum Cleanup {
    DELETE,
    COMPACT,
    UNKNOWN
  }

  Topic topic();

  Confirmations confirmations();

  /**
   * Brokers before Kafka 3.1 fetch by name, so what a consumer shows counts only while this holds.
   */
  boolean isSameTopic();

  /** Waits for the broker. To a consumer, a recreated topic looks like a truncated one. */
  void requireSameTopic();

  /** Waits for the broker. */
  Cleanup cleanup();

  /** How long compaction keeps a tombstone; Kafka's default if the broker does not say. Waits. */
  Duration tombstoneLife();

  /** Whether the broker remembers a producer that has ended a transaction there; waits. */
  boolean hasTransactions(int partition);

  /** A time by which the partition was seen to have reached an offset, or {@code Times.NEVER}. */
  long reachedBy(int partition, long offset);

  /** Where a partition starts, with the epoch that a consumer's own lookup leaves out; waits. */
  Position oldest(int partition);

  /** Whether there is nothing to do before the next probes. */
  boolean isSettled();

  /** When the next probes should have their answers. Their marks are then in time for a beat. */
  long answerTimeAfter(long now);
}
