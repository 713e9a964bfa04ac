package dev.furrow.timeline.member;

import dev.furrow.timeline.recovery.Standing;
import dev.furrow.timeline.recovery.Voter;

/**
 * All that a member had promised when it stopped as planned. One other member keeps it in memory,
 * and hands it to the next process that starts as that voter, and to no later one.
 */
record Farewell(Voter voter, long process, Standing standing) {
  /** Whether a disk that holds this much has forgotten nothing. */
  boolean isKeptBy(Standing disk) {
    return disk.term() >= standing.term() && !disk.last().isBefore(standing.last());
  }
}
