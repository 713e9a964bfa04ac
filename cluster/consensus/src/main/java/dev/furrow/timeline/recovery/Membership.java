package dev.furrow.timeline.recovery;

import java.util.List;

/**
 * The voters of a history as of a committed entry. Every node remembers the newest that it was
 * told, so even one with no seat can point an old disk to the present members.
 */
public record Membership(long history, LogPosition at, List<Voter> voters) {
  /** What a log that ends at that entry says of them. */
  public Standing asStanding() {
    return new Standing(at.term(), at, voters);
  }
}
