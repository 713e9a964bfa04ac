package dev.furrow.replication.protocol;

import dev.furrow.replication.Receipt;
import dev.furrow.store.Progress;
import java.io.IOException;

/**
 * Where a replica applies its log. The methods that declare {@link IOException} block, and run in
 * the background, one at a time. The others return at once.
 *
 * <p>A store that was just opened or restored is shown to readers only at the next {@link
 * #advance}, because it may be newer than the node's catalog.
 */
public interface CopyStore {
  /** Opens what is on disk. A damaged store is set aside, and an empty one takes its place. */
  Progress open() throws IOException;

  /** True before the first {@link #open}, and again after damage or a {@link #delete}. */
  boolean needsOpening();

  /** Returns the store's verdict on the write. Stores nothing if it throws. */
  Receipt apply(long position, long acceptedAt, byte[] payload) throws IOException;

  /** Lets readers see everything up to {@code time}. */
  void advance(long time);

  /** The position through which the store no longer needs the journal. */
  long flushed();

  /** The position of the oldest snapshot that a peer is copying, or {@link Long#MAX_VALUE}. */
  long lent();

  /** Starts a flush. */
  void requestFlush();

  /** Replaces the store with a peer's, if that reaches beyond {@code position}. */
  Progress restore(String peer, long position) throws IOException;

  /** The same with this node's copy of the shard's parent, as far as that has been applied. */
  Progress fork(CopyStore parent, long position) throws IOException;

  /** Whether a damaged or superseded store still lies on disk. */
  boolean hasLeftovers();

  void deleteLeftovers() throws IOException;

  /** Removes the copy and its leftovers. */
  void delete() throws IOException;
}
