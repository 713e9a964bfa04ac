package dev.furrow.timeline.wire;

import dev.furrow.timeline.recovery.LogPosition;

/**
 * The finding that a registry has carried on without entries that were committed.
 *
 * @param last the newest entry of that registry
 * @param alone whether it had a single member
 * @param witness the node that showed it
 * @param sharedThrough the time of the last entry before the two histories part
 * @param floor for every gate that hears of this; only a recovery reaches it
 */
public record Dispute(
    Bookmark last, boolean alone, String witness, long sharedThrough, LogPosition floor) {
  /** It weighs as much as an entry of that registry, and no more. */
  public Heartbeat.Claim asClaim() {
    return new Heartbeat.Claim(last, floor.term() - 1, alone, /* disputed= */ true);
  }
}
