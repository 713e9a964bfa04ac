package dev.furrow.server.kafka.changes;

import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;

/**
 * Says how far a connector's heartbeat counts for a partition of a mirror. Heartbeats overtake the
 * changes that wait in its producer.
 */
public final class ConnectorLag {
  /** A producer that has records for a partition sends some far more often than this. */
  private static final long QUIET = 500 * Times.MILLISECOND;

  // By partition, when its last record was read, and how far that shows it to be complete.
  private final long[] readAt;
  private final long[] shown;

  public ConnectorLag(int partitionCount) {
    readAt = new long[partitionCount];
    shown = new long[partitionCount];
  }

  public void note(ChangeStamp stamp, long now) {
    readAt[stamp.partition()] = now;
    // More of its transaction may follow.
    shown[stamp.partition()] =
        (stamp.isLogged() ? Math.min(stamp.madeAt(), stamp.sentAt()) : stamp.sentAt()) - 1;
  }

  /** The partition's watermark, given that it is read as far as it went after a heartbeat. */
  public long watermark(int partition, long heartbeat) {
    return heartbeat < readAt[partition] + QUIET
        ? Math.min(heartbeat, shown[partition])
        : heartbeat;
  }
}
