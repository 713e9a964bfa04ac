package dev.furrow.timeline.raft;

import dev.furrow.timeline.recovery.Voter;
import java.util.concurrent.CompletableFuture;

/** Carries a message to another member's {@link RaftGroup#receive}, and the reply back. */
@FunctionalInterface
public interface RaftLink {
  /** The future must fail, in bounded time, if there is no reply. */
  CompletableFuture<byte[]> call(Voter to, byte[] message);
}
