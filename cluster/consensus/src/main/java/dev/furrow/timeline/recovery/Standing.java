package dev.furrow.timeline.recovery;

import java.util.List;

/**
 * What a member's disk holds.
 *
 * @param voters the newest membership in its log; during a change, the old and the new together
 */
public record Standing(long term, LogPosition last, List<Voter> voters) {
  /** The answer for a disk that is empty, unreadable or gone. */
  public static final Standing NOTHING = new Standing(0, LogPosition.START, List.of());

  public Standing {
    voters = List.copyOf(voters);
  }
}
