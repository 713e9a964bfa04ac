package dev.furrow.replication;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.store.Heritage;
import dev.furrow.store.Progress;
import dev.furrow.store.ShardStore;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A shard as a restored cluster starts with it: a store's files, and any log after those. */
public interface Seed {
  interface Source {
    /** Null if the shard starts empty, or must come from a peer. It may block. */
    @Nullable Seed of(int shard);

    /** What an operator can do for a node that fails to get a seed. */
    String remedy();
  }

  interface Replay {
    void apply(long position, long acceptedAt, byte[] payload);
  }

  /** Fills an empty folder with synced files, and says how far they reach. */
  Progress copyTo(Path folder) throws IOException;

  /** The entries from there to the {@link #end}, in order. */
  default void replay(Replay to) {}

  /** The files and the first entries may be those of an ancestor, from before it split. */
  default Heritage whileReplaying(Heritage usual) {
    return usual;
  }

  /** Takes the store of those files to the {@link #end}, and saves it. */
  default void replayInto(ShardStore store, Replay applier) {
    replay(
        (position, acceptedAt, payload) -> {
          requireAt(store, position - 1);
          store.advance(acceptedAt - 1);
          applier.apply(position, acceptedAt, payload);
        });
    requireAt(store, end().position());
    store.advance(end().time());
    Futures.await(store.save());
  }

  private static void requireAt(ShardStore store, long position) {
    if (store.position() != position) {
      throw FurrowException.refused("its log breaks off after entry " + store.position());
    }
  }

  /** The restored instant, and the position there. */
  Progress end();
}
