package dev.furrow.net;

/**
 * A kind of message between nodes.
 *
 * @param id 1 to 31 for the timeline, 32 to 63 for replication, 64 to 127 for the server
 */
public record MessageType(int id, Lane lane) {
  /** Each has its own connection, and CONTROL its own thread, so no file delays a heartbeat. */
  public enum Lane {
    CONTROL,
    DATA,
    BULK,
    /**
     * For what a client waits for. From a loop that serves clients it goes straight to such a loop
     * of the other node, which spares four wake-ups, and from elsewhere as DATA. So it has no
     * order.
     */
    REQUESTS
  }
}
