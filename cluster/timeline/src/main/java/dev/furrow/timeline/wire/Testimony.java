package dev.furrow.timeline.wire;

import dev.furrow.timeline.recovery.LogPosition;
import java.util.List;

/**
 * The newest entry that a node knows to be committed.
 *
 * @param at the start of the log, if release 0.3.0 kept the entry
 * @param alone whether the registry had a single member then
 * @param liveNodes those that were up then and not drained, and so may know of later entries
 */
public record Testimony(Bookmark entry, LogPosition at, boolean alone, List<String> liveNodes) {
  /** Only members name the nodes, or a large cluster's answers would grow with its square. */
  public Testimony brief() {
    return new Testimony(entry, at, alone, List.of());
  }

  public Heartbeat.Claim asClaim() {
    return new Heartbeat.Claim(entry, at.term(), alone, /* disputed= */ false);
  }
}
