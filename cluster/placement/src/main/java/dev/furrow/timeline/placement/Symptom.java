package dev.furrow.timeline.placement;

import java.time.Duration;

/**
 * A kind of wait by which nodes are compared. Heartbeats name them by position, so add new ones at
 * the end.
 */
public enum Symptom {
  /** How late a thread wakes. The floor is a third of what a score may take. */
  CPU(5, "its threads wait for a core"),
  /** How long the sync under way has taken so far, of the shards' log or the registry's. */
  SYNCS(100, "its disk is slow to sync"),
  /** How long other copies have been answering before its disk could. */
  READS(500, "its disk is slow to read"),
  /** Since its last heartbeat. The verdict comes as it counts as dead, and outlasts its return. */
  SILENCE(1_200, "its heartbeats are late"),
  /**
   * Since its topics' readers last had everything stored. A backlog can happen to any node, so this
   * makes none slow. It only says whether one that is must give up its partitions.
   */
  STREAMS(Integer.MAX_VALUE, "its streams are behind"),
  /** A second while other programs crowd a node out, or it fails its trials of CPU. Else none. */
  CORES(500, "it gets only a part of its cores"),
  /** A second until a new process has warmed up. That makes none slow, but it is asked last. */
  COLD(Integer.MAX_VALUE, "it is warming up"),
  /** A second if it has just failed a trial of its link, or as a primary, and otherwise none. */
  LINK(500, "its writes do not get through in time");

  private final int floorMillis;
  private final String description;

  Symptom(int floorMillis, String description) {
    this.floorMillis = floorMillis;
    this.description = description;
  }

  /** A shorter wait harms nobody, however well the other nodes do. */
  Duration floor() {
    return Duration.ofMillis(floorMillis);
  }

  /** Whether requests add to it. Streams may then still pass in time, once those have left. */
  boolean growsWithRequests() {
    return this == CPU || this == CORES || this == READS;
  }

  public String description() {
    return description;
  }
}
