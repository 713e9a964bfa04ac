package dev.furrow.replication;

import dev.furrow.store.Progress;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Whole cuts of a shard's log, from the position that was asked for.
 *
 * @param reachesBack if false there are no entries, and {@code end} is where the shard is now
 * @param end where they stop. Its time is 0 if that is not known.
 */
public record AcceptedLog(boolean reachesBack, List<Entry> entries, Progress end) {
  /** No log reaches back to this. */
  public static final long NO_POSITION = -1;

  public record Entry(long acceptedAt, Payload payload) {}

  /** May wait for the disk. */
  public interface Payload {
    byte[] read() throws IOException;
  }

  public interface Source {
    /**
     * What this node has of the cuts after a position and by a time. It stops with the cut that
     * reaches {@code maxBytes}. Empty while the node does not follow the shard. The node then keeps
     * those entries for at least five minutes after their acceptance.
     */
    CompletableFuture<Optional<AcceptedLog>> after(
        int shard, long position, long time, long maxBytes);
  }
}
