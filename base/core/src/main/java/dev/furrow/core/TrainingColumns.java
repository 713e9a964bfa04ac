package dev.furrow.core;

/** The columns that follow the features in a training set. */
public final class TrainingColumns {
  /** How many of a row's values are what serving would have seen, not what it saw. */
  public static final String SIMULATED = "_simulated";

  /** Whether serving would have refused the row. */
  public static final String STALE = "_stale";

  /** Whether a value does without rows that a gap has lost. */
  public static final String DEGRADED = "_degraded";

  /** Whether the row is null because an erasure or a retention limit has taken what it needs. */
  public static final String GONE = "_gone";

  private TrainingColumns() {}
}
