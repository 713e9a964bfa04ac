package dev.furrow.timeline.raft;

import dev.furrow.timeline.recovery.LogPosition;
import java.util.function.Supplier;

/** What a {@link RaftGroup} keeps alike on all members. Calls come one at a time, in log order. */
public interface ReplicatedState {
  /** Applies a committed entry. */
  void apply(LogPosition at, byte[] entry);

  /** Quickly fixes the present state. The result encodes it, once, on any thread. */
  Supplier<byte[]> freeze();

  void restore(byte[] snapshot);

  /** A hint, on any thread, that this member has gained or lost the lead. Must not block. */
  void roleChanged();
}
