package dev.furrow.store;

/** What a store knows of the other attempts at a write. */
public sealed interface EarlierAttempt {
  /** None was stored. */
  record None() implements EarlierAttempt {}

  /**
   * One was stored.
   *
   * @param hiddenRows of this attempt's rows, those that a batch kept from every read then
   */
  record Stored(long acceptedAt, int hiddenRows) implements EarlierAttempt {}

  /** The store no longer has the ids of writes as old as the first. */
  record Forgotten() implements EarlierAttempt {}
}
