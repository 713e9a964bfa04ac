package dev.furrow.faults.nemesis;

import java.util.EnumSet;
import java.util.Set;

/** What the {@link Nemesis} can do to a local cluster. */
public enum FaultKind {
  KILL,
  PAUSE,
  /** A clean shutdown and a start. */
  RESTART,
  KILL_ALL,
  PAUSE_ALL,
  /** One node is killed while another is paused, so a majority may be gone. */
  KILL_AND_PAUSE,
  /** A node is killed again while it recovers. */
  KILL_TWICE,
  OLD_DISK,
  EMPTY_DISK,
  FLIPPED_BYTES,
  /** A node restarts with a clock that is minutes off, and keeps it until its next restart. */
  WRONG_CLOCK,
  /** The same by seconds, which any number of clocks may be off in one direction. */
  DRIFTED_CLOCK,
  /** The largest minority of clocks are a day off, and as many other nodes are paused. */
  WRONG_CLOCKS_AND_PAUSE,
  /** Most clocks are far off for some seconds, and are then corrected. */
  WRONG_MAJORITY,
  /** The same, but they are corrected while all nodes are down, which must count as lag. */
  WRONG_MAJORITY_AND_OUTAGE,
  BROKER_KILL,
  BROKER_PAUSE,
  /** A node is drained, and any node is killed while the shards move. Needs four nodes. */
  KILL_DURING_MOVE,
  /** A node stays away until its copies are being rebuilt elsewhere. Needs four nodes. */
  LONG_OUTAGE,
  /** Two nodes are lost for good with their disks, and two new ones join. Needs five nodes. */
  LOST_NODES,
  /** A new node joins, any node is killed while shards move to it, and the new one is removed. */
  JOIN_AND_LEAVE,
  /** A node is killed or frozen under a backup. The run ends by restoring its last backup. */
  BACKUP,
  /** Four shards split, while a node is killed, frozen or emptied, or all are killed. */
  SPLIT,
  /** One node runs for only 6% or 25% of the time. */
  SLOW_NODE,
  /** Hundreds of callers flood one node, or all. */
  OVERLOAD,
  /** Needs the right to mount a small file system. */
  FULL_DISK,
  /** Two nodes lose each other, and nobody else. All of the run's traffic goes through proxies. */
  CUT_LINK,
  /** A second broker loses its controller, and still answers as the leader that it was. */
  DEPOSED_BROKER,
  /** Each sync of one node takes a second. Needs {@code strace}, and the right to trace. */
  SLOW_DISK,
  /** The archive is away while a node is killed. The run ends by restoring an instant from it. */
  ARCHIVE_AWAY,
  /** The next restart of a rolling upgrade, to the build in the run's {@code next-lib} folder. */
  UPGRADE;

  // The rest are off by default, since they need root or a second build, or put proxies, an archive
  // or a second broker into the whole run. They gain the faults of journal/bugs/072, 073 and 079,
  // a disk that fills and an absent archive; how much more they catch was not measured. Name them
  // in --kinds before a release.
  public static Set<FaultKind> usual() {
    return EnumSet.range(KILL, OVERLOAD);
  }
}
