package dev.furrow.faults.check;

/** What a violation breaks. The first nine are those of docs/reference/guarantees.md. */
public enum Promise {
  P1_DURABLE_WRITES,
  P2_STABLE_READS,
  P3_ATOMIC_BATCHES,
  P4_FRESH_UNMIXED_SCORES,
  P5_LINEARIZABLE_ALIAS,
  P6_GATED_PROMOTION,
  P7_PROMPT_ROLLBACK,
  P8_TRAINING_EQUALS_SERVING,
  P9_STREAM_EQUALS_BATCH,
  DURABLE_DECISIONS,
  /** A committed record is stored or quarantined once, and an aborted one never. */
  KAFKA_TRANSACTIONS,
  /** What lacks a lost record says so, until a load or a replay. No other stream has a gap. */
  GAPS,
  /** The cluster's time stays near the real one, whatever a minority of clocks say. */
  CLUSTER_TIME,
  /** Once a write through the Java client has ended, none of its attempts takes effect. */
  WRITE_DEADLINES,
  /** Writes of one row take effect in order, on one connection and through one Java client. */
  WRITE_ORDER,
  /** A shard that has lost its majority takes writes again, if one copy is whole. */
  REFORMED_SHARDS,
  /** A promotion or rollback is refused only for a reason that the docs give. */
  JUSTIFIED_REFUSALS,
  /** Each change is logged once, at its instant, and no entry is edited or dropped. */
  AUDIT_LOG,
  /**
   * A restored cluster has what was backed up, takes writes, and resumes Kafka where that ended.
   */
  RESTORE,
  /** An erased entity's past is gone within 5 s, and its old events never count again. */
  ERASURE,
  /** Once an erasure is called purged, no file has its key or its texts. */
  PURGED_BYTES,
  /** Within 5 s, a table's features are given to its {@code readers} and to no other team. */
  READERS,
  /** What needs rows from before the horizon is gone, and all else keeps its value. */
  RETENTION,
  /** A deletion from a view's topic takes the entity's value, and no older one comes back. */
  VIEW_DELETIONS,
  /** A table under {@code format: debezium} follows its database, row by row. */
  CHANGE_FEEDS,
  /** An export has each row that stood at its instant once, or with versions at any before. */
  EXPORTS,
  /** A monitor rolls each failing version back once, and never a sound one. */
  MONITORS,
  /** An error code means what the docs say: nothing stored, or the caller's own mistake. */
  HONEST_ERRORS,
  /** No node crashes, and the cluster recovers from every fault with no operator. */
  RECOVERY,
  AVAILABILITY,
  /** The run never reached one of the store's ways to an answer, so it says nothing about that. */
  COVERAGE
}
