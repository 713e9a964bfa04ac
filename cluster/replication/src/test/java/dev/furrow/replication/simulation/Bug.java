package dev.furrow.replication.simulation;

/** A mistake planted around the protocol, to show that the simulation would catch its like. */
enum Bug {
  NONE,
  /** The journal calls a record synced as soon as it is appended. */
  ACKNOWLEDGE_BEFORE_SYNC,
  /** A restarted node keeps its process id, and so goes on leading its old epoch. */
  PROCESS_ID_SURVIVES_RESTART,
  /** A deposed primary's report counts for the current epoch. */
  OLD_EPOCHS_ARE_HEARD,
  /** Retiring copies are deleted without waiting for the new members. */
  RETIRE_AT_ONCE,
  /** A shard that has split is deleted without waiting for its children. */
  RETIRE_PARENTS_AT_ONCE,
  /** The registry forgets a cut before any disk has its time. */
  FORGET_CUTS_AT_ONCE,
  /** The store claims to have flushed all that it applied, so the journal is trimmed too soon. */
  TRIM_BEFORE_FLUSH,
  /** A copy holds a write's deadline against the present, and not against the cut. */
  DEADLINES_ARE_JUDGED_AT_APPLY,
  /** Whichever copies are left are taken to hold everything. */
  REFORM_ON_TRUST,
  /** Only what members hold counts toward re-forming a shard. */
  LEARNERS_ARE_NOT_HEARD,
  /** One follower's acknowledgement counts for all, so that none is waited for. */
  FIRST_FOLLOWER_IS_ENOUGH
}
